package volume

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mounted returns a volume, and checks after the test that nothing of it is left.
func mounted(t *testing.T) *Volume {
	harness.NeedRoot(t)
	v, err := New(Options{
		Dir: filepath.Join(t.TempDir(), "disk"), Size: 256 << 20, Dirty: 100 << 20, Log: "log*"})
	check(t, err)
	t.Cleanup(func() {
		check(t, v.Close())
		for _, path := range []string{v.o.Dir, "/sys/block/" + v.device} {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s is left: %v", path, err)
			}
		}
	})
	return v
}

var block = bytes.Repeat([]byte{1}, 4096)

// appendSynced appends so many blocks to a file, and syncs each.
func appendSynced(t *testing.T, path string, blocks int) {
	t.Helper()
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	check(t, err)
	defer f.Close()
	for range blocks {
		_, err := f.Write(block)
		check(t, err)
	}
}

func TestALossOfPowerKeepsOnlyWhatWasSynced(t *testing.T) {
	v := mounted(t)
	path := filepath.Join(v.o.Dir, "file")
	for round := 1; round <= 3; round++ {
		appendSynced(t, path, 1)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(t, err)
		check(t, v.PowerOff())
		_, _ = f.WriteAt([]byte("lost"), 0) // it fails only if ext4 has noticed
		if f.Sync() == nil {
			t.Error("a sync succeeded without power")
		}
		check(t, errors.Join(f.Close(), v.PowerOn()))
		if got, err := os.ReadFile(path); !bytes.Equal(got, bytes.Repeat(block, round)) {
			t.Fatalf("after loss %d: %d bytes, beginning %.4q; %v", round, len(got), got, err)
		}
	}
}

// A busy machine can only make these slower, so they are safe to time.
func TestEachLimitHoldsTheFileSystemBack(t *testing.T) {
	const blocks, least = 10, 200 * time.Millisecond
	v := mounted(t)
	for _, l := range []Limits{
		{Operations: 40}, {Bytes: 40 * 4096}, {WriteLatency: 40 * time.Millisecond},
	} {
		check(t, v.Limit(l))
		f, err := os.Create(filepath.Join(v.o.Dir, "file"))
		check(t, err)
		start := time.Now()
		for range blocks / 2 { // each sync writes the block, and then ext4's journal
			_, err := f.Write(block)
			check(t, errors.Join(err, f.Sync()))
		}
		if took := time.Since(start); took < least {
			t.Errorf("with %+v, %d writes took only %v", l, blocks, took)
		}
		check(t, f.Close())
	}
}

func TestTheLogIsCountedApart(t *testing.T) {
	const logged, others = 20, 30
	v := mounted(t)
	before, err := v.Counts()
	check(t, err)
	appendSynced(t, filepath.Join(v.o.Dir, "other"), others)
	appendSynced(t, filepath.Join(v.o.Dir, "log1"), logged)
	check(t, v.Sync())
	c, err := v.Counts()
	check(t, err)
	c = c.Plus(-1, before)
	if c.LogOperations != logged || c.LogBytes != logged*4096 ||
		c.Writes < logged+others || c.WrittenBytes < (logged+others)*4096 {
		t.Errorf("%+v", c)
	}
}

func TestAVolumeThatCannotBeMadeLeavesNothing(t *testing.T) {
	harness.NeedRoot(t)
	parent := t.TempDir()
	if _, err := New(Options{Dir: filepath.Join(parent, "disk"), Size: 8192}); err == nil {
		t.Fatal("ext4 fitted two blocks")
	}
	check(t, os.Remove(parent))
}
