package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// hungStore answers no listing.
type hungStore struct{ store.Store }

func (hungStore) List(ctx context.Context, _ string) ([]store.Item, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A log on a full disk refuses writes until such a caller has given up.
func TestAViewKeepsItsDeadlineBehindOneThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		packs := (&Archive{store: hungStore{}}).Packs(nil)
		go packs.View(t.Context(), time.Now())
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := packs.View(ctx, time.Now()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
