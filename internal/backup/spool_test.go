package backup

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

type countsListings struct {
	store.Store
	listings int
}

func (c *countsListings) List(ctx context.Context, prefix string) ([]store.Item, error) {
	c.listings++
	return c.Store.List(ctx, prefix)
}

func TestABacklogTakesOneListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newCatalog(t)
		counted := &countsListings{Store: a.store}
		a.store = counted
		s := a.Spool("n1", SpoolDisk{FS: disk.NewMem(nil), Pacer: pages.FlatOut{}, Guard: func(w io.Writer) io.Writer { return w }})
		for range 5 {
			p, err := s.Add(nil)
			must(t, err)
			time.Sleep(2 * lateAfter)
			_, err = s.Upload(t.Context(), p)
			must(t, err)
		}
		if counted.listings != 1 {
			t.Errorf("it took %d", counted.listings)
		}
	})
}
