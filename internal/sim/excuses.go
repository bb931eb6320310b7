package sim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// faultEchoes is how long a client may still be shown an error after the disk has stopped giving it.
const faultEchoes = time.Second

// excuses reports whether a fault accounts for an error from the head. Each error has its own fault,
// and one that has passed excuses nothing.
func (s *session) excuses(err error) bool {
	p, n, db := s.p, s.p.node, s.db
	rot, outdated, failed := n.mayFindDamage(db), n.lacks == newDelta, p.recent(p.faulty[db])
	switch {
	case errors.Is(err, pages.ErrDamaged):
		return rot
	case isAny(err, failed), errors.Is(err, pages.ErrScratch) && isAny(err, p.recent(p.shared)):
		return true
	case errors.Is(err, syscall.ENOSPC):
		return n.full
	case errors.Is(err, syscall.ENOENT):
		return db.fileLost[n.index] && !n.hasRebuilt(db)
	case errors.Is(err, pages.ErrStale):
		return db.hotLost[n.index] && !n.hasRebuilt(db)
	case errors.Is(err, disk.ErrUnknownFormat):
		return outdated
	case errors.Is(err, pages.ErrClosed): // all that a head says which has failed while it opened
		return rot || outdated || len(failed) > 0 || p.hasPanicked(db)
	}
	return false
}

// recent returns those of some errors that the process's disk has only just given.
func (p *process) recent(errs []error) []error {
	return slices.DeleteFunc(slices.Clone(errs), func(err error) bool {
		return p.node.w.now-p.failedAt[err] > faultEchoes
	})
}
