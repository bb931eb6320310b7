package spool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

func TestAFileExpiresUnlessItIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "t", pages.Position{}).Head()
		var fs Files
		var ids []string
		for group := range uint64(2) {
			f, err := fs.Create(group, head.Scratch(func(int64) bool { return true }))
			if err != nil {
				t.Fatal(err)
			}
			f.Offer()
			ids = append(ids, f.ID)
		}
		for range 5 {
			time.Sleep(unclaimedFor / 2)
			fs.Keep(1)
		}
		for group, want := range []error{ErrGone, nil} {
			if _, _, err := fs.Open(ids[group]); err != want {
				t.Errorf("opening that of group %d: %v", group, err)
			}
		}
	})
}
