package saver

import (
	"context"
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// SavedAt returns a time before which all of a database's writes are in the archive, and the point that
// they lead to, if the node leads it. It waits until that is no earlier than want, or ctx ends.
func (s *Saver) SavedAt(ctx context.Context, group uint64, want time.Time) (at time.Time, head backup.Point, ok bool) {
	if s.Archive() == nil || !sleep(ctx, min(time.Until(want), time.Second)) {
		return at, head, false
	}
	s.scan()
	hurried := false
	s.await(ctx, func() bool {
		d := s.databases[group]
		if ok = d != nil; !ok {
			return true
		}
		if at, head = d.savedAt(), d.head; !hurried && at.Before(want) {
			s.packNow.ring()
			hurried = true
		}
		return !at.Before(want) && d.base != noBase || !s.mayWrite()
	})
	return at, head, ok
}

// Flush waits until the changes that the node has applied so far, and the deletions that it has seen, are
// in the archive. It knows nothing of those that were dropped.
func (s *Saver) Flush(ctx context.Context) error {
	asked := time.Now()
	s.packNow.ring()
	var packed time.Time // when the first pack was begun that is late enough
	var flushed bool
	s.await(ctx, func() bool {
		if !packed.After(asked) {
			packed = s.packedAt
		}
		resent := !s.chores[resending].ended.IsZero() && s.chores[resending].err == nil
		flushed = resent && packed.After(asked) && len(s.departed) == 0 &&
			(len(s.queue) == 0 || s.queue[0].began.After(packed))
		return flushed || !s.mayWrite()
	})
	if !flushed {
		return errors.New("its latest changes cannot be saved now; see `flotilla backup status`")
	}
	return nil
}
