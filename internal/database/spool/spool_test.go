package spool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

func TestAFileExpiresOnlyOnceItIsOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "t", pages.Position{}).Head()
		var fs Files
		var files []*File
		for group := range uint64(2) {
			f, err := fs.Create(group, head.Scratch(func(int64) bool { return true }))
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, f)
		}
		files[0].Offer()
		time.Sleep(2 * unclaimedFor)
		files[1].Offer()
		time.Sleep(unclaimedFor / 2)
		for group, want := range []error{ErrGone, nil} {
			if _, _, err := fs.Open(files[group].ID); err != want {
				t.Errorf("opening that of group %d: %v", group, err)
			}
		}
	})
}
