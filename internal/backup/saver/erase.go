package saver

import (
	"context"
	"slices"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// takeBack follows every upload with a listing of the erasures, and removes what one of them has overtaken. The uploads
// of a second share a listing, and none waits for it. It goes on while the node may not write, since the marks are the archive's own.
func (s *Saver) takeBack(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.archive.Uploaded():
		case <-s.takeBackNow:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		packs := s.uploaded
		s.mu.Unlock()
		erased, err := s.archive.Catalog().TakeBack(ctx)
		if anyHolds(packs, erased) {
			s.tidyNow.ring()
		}
		if err != nil { // other chores report a store that fails
			s.takeBackNow.ring()
			sleep(ctx, packEvery)
		} else {
			sleep(ctx, retryAfter)
		}
	}
}

func anyHolds(packs []*backup.Pack, groups map[uint64]bool) bool {
	return slices.ContainsFunc(packs, func(p *backup.Pack) bool { return p.Holds(groups) })
}
