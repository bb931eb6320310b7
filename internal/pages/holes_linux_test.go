package pages

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestAFileTakesItsWholeSizeOnDisk(t *testing.T) {
	const size = 8 << 20
	dir := t.TempDir()
	fs, err := disk.NewOS(dir)
	if err != nil {
		t.Fatal(err)
	}
	store := NewPool(fs, Options{}).Store("replica", "db", Position{})
	defer store.Close()
	head := store.Head()
	if _, err := head.WriteAt([]byte{1}, size-1); err != nil {
		t.Fatal(err)
	}
	store.Commit(1, head.Seal())
	if _, err := store.Checkpoint(1, CacheAll); err != nil {
		t.Fatal(err)
	}
	var stat syscall.Stat_t
	if err := syscall.Stat(filepath.Join(dir, "replica", "db.db"), &stat); err != nil {
		t.Fatal(err)
	}
	if stat.Size != size || stat.Blocks*512 < size {
		t.Errorf("a file of %d bytes takes %d", stat.Size, stat.Blocks*512)
	}
}
