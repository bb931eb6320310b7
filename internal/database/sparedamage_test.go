package database

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A spareFaultFS spoils the first read that the look for a missed PRAGMA makes, which is on the spare connection.
type spareFaultFS struct {
	disk.FS
	spoil func(block []byte) error
	met   atomic.Bool
}

type spareFaultFile struct {
	disk.File
	fs *spareFaultFS
}

func (fs *spareFaultFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return spareFaultFile{f, fs}, nil
}

func (f spareFaultFile) ReadCached([]byte, int64) bool { return false }

func (f spareFaultFile) ReadAt(p []byte, off int64) (int, error) {
	n, err := f.File.ReadAt(p, off)
	if bytes.Contains(debug.Stack(), []byte("(*executor).ActionRefusal")) && !f.fs.met.Swap(true) {
		err = f.fs.spoil(p)
	}
	return n, err
}

func TestACallIsSentOnIfOnlyTheSpareConnectionMeetsDamage(t *testing.T) {
	for name, spoil := range map[string]func([]byte) error{
		"a flipped bit": func(block []byte) error { block[0] ^= 1; return nil },
		"a read error":  func([]byte) error { return syscall.EIO },
	} {
		t.Run(name, func(t *testing.T) {
			fs := &spareFaultFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2))), spoil: spoil}
			h := familyOn(newFakeOn(t, fs, Options{IdleTimeout: time.Hour}), "CASCADE")
			keyed := &client{h: h, call: Call{Key: "makes the table of keys"}}
			keyed.expect("ok ok", "INSERT INTO c VALUES (1)", closeStream)
			h.depose(nil, false) // so that the table must be read from the disk

			r := <-h.client().send("DELETE FROM p WHERE id = 1")
			if !fs.met.Load() {
				t.Fatal("the spare connection read nothing from the disk")
			}
			if r.Status != NotLeader || bytes.Contains(r.Body, []byte("SQLITE_IOERR")) {
				t.Errorf("got %v, want %v: %s", r.Status, NotLeader, r.Body)
			}
			h.expect("1 2", "SELECT count(*) FROM p", "SELECT count(*) FROM c")
		})
	}
}
