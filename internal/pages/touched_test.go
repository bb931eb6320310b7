package pages

import (
	"bytes"
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestNoCheckpointHidesAFileThatWasPutBack(t *testing.T) {
	content := bytes.Repeat([]byte{1}, 3*blockSize)
	for _, c := range []struct {
		putBack []byte
		want    error
	}{{content, nil}, {append(bytes.Clone(content[1:]), 2), ErrDamaged}} {
		mem := disk.NewMem(nil)
		pool, version := installAcme(t, mem, content)
		must(t, disk.WriteFile(mem, "dir/acme.db", c.putBack))
		// Like a chown, this changes the manifest without writing to it.
		must(t, errors.Join(mem.Rename("dir/hashes", "dir/other"), mem.Rename("dir/other", "dir/hashes")))
		store := pool.Store("dir", "acme", Position{Version: version})
		if _, err := store.Checkpoint(1, CacheAll); !errors.Is(err, c.want) || pool.Touched("dir", "acme") != (c.want != nil) {
			t.Errorf("a checkpoint gives %v, not %v, or has not vouched for a sound file alone", err, c.want)
		}
		store.Close()
		pool.Close()
	}
}

func TestACheckpointVouchesOnlyForAFileThatWasVouchedFor(t *testing.T) {
	for _, touched := range []bool{false, true} {
		mem := disk.NewMem(nil)
		pool, version := installAcme(t, mem, bytes.Repeat([]byte{1}, 3*blockSize))
		if touched {
			must(t, disk.WriteFile(mem, "dir/acme.db", make([]byte, 3*blockSize)))
			_, changed, err := mem.Times("dir/acme.db")
			must(t, errors.Join(err, mem.SetWritten("dir/hashes", changed)))
		}
		store := pool.Store("dir", "acme", Position{Version: version})
		if _, err := store.Checkpoint(1, CacheAll); err != nil || pool.Touched("dir", "acme") != touched {
			t.Errorf("both files were touched: %v, and a checkpoint fails (%v) or says otherwise", touched, err)
		}
		store.Close()
		pool.Close()
	}
}

func installAcme(t *testing.T, fsys disk.FS, content []byte) (*Pool, Version) {
	t.Helper()
	pool := NewPool(fsys, Options{})
	stage, err := pool.Stage("dir")
	must(t, err)
	_, err = stage.Write(content)
	must(t, err)
	version, err := stage.Finish()
	must(t, errors.Join(err, pool.Install("dir", "acme", version)))
	if pool.Touched("dir", "acme") {
		t.Error("a file that has just been installed would be read again")
	}
	return pool, version
}
