//go:build amd64 || arm64

package disk

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"
	"time"
)

// syncPiece returns how a Syncer ends a write.
func syncPiece(t *testing.T, p Piece) (outcome error) {
	s, err := NewSyncer()
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Start(p, func(err error) { outcome = err })
	runtime.GC() // which must not wait for its thread
	return errors.ErrUnsupported
}

func TestASyncerReportsOnlyWhatIsDurable(t *testing.T) {
	real, err := NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	fs := Count(real)
	open := func(fs FS, name string) File {
		f, err := fs.Open(name, Create|Direct)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		return f
	}
	device := func(name string) File {
		f, err := os.OpenFile(name, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		return &osFile{File: f, fd: f.Fd()}
	}
	data, back := Aligned(Alignment), Aligned(Alignment)
	copy(data, "durable")
	sound, removed := open(Watch(fs), "sound"), open(real, "removed")
	if err := real.RemoveAll("removed"); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		file File
		want error
	}{
		"a sound file":                  {sound, nil},
		"a removed file":                {removed, ErrUnwritten},
		"a full disk":                   {device("/dev/full"), ErrUnwritten},
		"a sync that fails":             {device("/dev/null"), ErrSync},
		"a wrapper that must see calls": {open(SlowSync(fs, time.Second), "slow"), errors.ErrUnsupported},
	} {
		if got := syncPiece(t, Piece{c.file, data, Alignment}); !errors.Is(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
	if _, err := sound.ReadAt(back, Alignment); err != nil || !bytes.Equal(back, data) {
		t.Errorf("the file has %q: %v", back[:8], err)
	}
	if fs.Syncs() != 1 || fs.BytesWritten() != Alignment {
		t.Errorf("%d syncs and %d bytes were counted", fs.Syncs(), fs.BytesWritten())
	}
}
