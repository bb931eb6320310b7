package node

import (
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

func TestAStartKeepsTheLogsOutlines(t *testing.T) {
	dir := t.TempDir()
	put(t, dir, datadir.Outlines+"/0")
	put(t, dir, "tmp/import-1")
	fsys, err := disk.NewOS(dir)
	if err == nil {
		err = emptyTempDir(fsys)
	}
	if names, _ := fsys.List(tempDir); err != nil || !slices.Equal(names, []string{"outlines"}) {
		t.Fatal(names, err)
	}
}
