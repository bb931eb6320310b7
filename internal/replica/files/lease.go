package files

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
)

// leaseTime is how long snapshots may keep the room that a replica had before it was moved or replaced,
// however full the disk is. Without a bound, one tenant's transaction could keep all others from writing.
const leaseTime = 5 * time.Minute

// lease looks after the snapshots of a store that has been discarded, for as long as it has any. A database
// that has been deleted takes no further call, so its snapshots are kept only for the queries under way.
func (s *Scheduler) lease(store *pages.Store, deleted bool) {
	until := s.loop.Now() + leaseTime
	var review func()
	review = func() {
		if deleted {
			store.EndIdle()
		}
		lasts := store.Pinned() && s.loop.Now() < until
		if store.Lease(lasts); lasts {
			s.housekeeper.later(review)
		}
	}
	review()
}
