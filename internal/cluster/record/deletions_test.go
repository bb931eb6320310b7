package record

import (
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestAllDeletionsAreKeptAndRotMakesNoneUp(t *testing.T) {
	fsys := disk.NewMem(nil)
	var all []Deletion
	for i := range uint64(SpareDeletions + 10) {
		all = append(all, Deletion{Number: i, Group: 1000 + i, Rescues: i % 3})
	}
	if err := WriteDeletions(fsys, all); err != nil {
		t.Fatal(err)
	}
	f, err := fsys.Open(DeletionsFile, disk.Existing)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.WriteAt([]byte{7}, 8); err != nil { // the group of the oldest
		t.Fatal(err)
	}
	if got, err := ReadDeletions(fsys); err != nil || !slices.Equal(got, all[1:]) {
		t.Errorf("it read %d, and %v", len(got), err)
	}
}
