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
		pool := NewPool(mem, Options{})
		stage, err := pool.Stage("dir")
		must(t, err)
		_, err = stage.Write(content)
		must(t, err)
		version, err := stage.Finish()
		must(t, errors.Join(err, pool.Install("dir", "acme", version)))
		if pool.Touched("dir", "acme") {
			t.Error("a file that has just been installed would be read again")
		}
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
