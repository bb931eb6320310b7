package files

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

// The disk's free space is looked at this often, by an idle node and by one with files to write.
const idleSpaceCheck, busySpaceCheck = time.Second, 4 * loop.Tick

// Space is what is known of the disk's free space. Full may be called off the loop.
type Space struct {
	free     int64
	full     atomic.Bool
	checkAt  time.Duration
	checking bool
}

// Free returns the free bytes, as last seen.
func (s *Space) Free() int64 { return s.free }

// Full reports whether they are fewer than the reserve.
func (s *Space) Full() bool { return s.full.Load() }

func (s *Scheduler) watchSpace() {
	space, now := s.space, s.loop.Now()
	if space.checking || now < space.checkAt || s.loop.Draining() {
		return
	}
	space.checking, space.checkAt = true, now+idleSpaceCheck
	if s.dirty.Len() > 0 {
		space.checkAt = now + busySpaceCheck
	}
	var free int64
	s.loop.Go(func() (err error) {
		free, _, err = s.fs.Space()
		return err
	}, func(err error) {
		space.checking = false
		if err != nil {
			s.loop.Fail("measuring the disk's free space", err)
		} else {
			s.SetFreeSpace(free)
		}
	})
}

// SetFreeSpace records a measurement.
func (s *Scheduler) SetFreeSpace(free int64) {
	s.space.free = free
	// What is pending has been promised its place.
	full := free-s.memory.pending < s.limits.Reserve
	if s.space.full.Swap(full) != full {
		s.loop.Logger.Warn("free disk space crossed the reserve", "free", free, "refusing_writes", full)
		s.node.SpaceChanged()
	}
}
