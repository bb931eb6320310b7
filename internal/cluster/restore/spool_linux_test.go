package restore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestTheNodeHearsOfAFailedSyncInItsSpool(t *testing.T) {
	var heard error
	dir := t.TempDir()
	fs, err := Options{SyncFailed: func(err error) { heard = err }}.openSpool(dir)
	if err := errors.Join(err, os.Symlink(os.DevNull, filepath.Join(dir, "pack"))); err != nil { // which cannot be synced
		t.Fatal(err)
	}
	f, err := fs.Open("pack", disk.Existing)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := f.Sync(); !errors.Is(heard, disk.ErrSync) {
		t.Errorf("the sync gave %v, and the node heard %v", err, heard)
	}
}
