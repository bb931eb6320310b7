package files

import (
	"cmp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// PageCache shares out the memory that is left for pages. In order of claim:
//
//	in the process      the hot pages of leaders, then those of heirs (standby.go)
//	in the page cache   leaders' name.db, then the hot files that the process does not hold, then all else
//	in the process      those of databases that have fallen asleep (sleep.go)
type PageCache struct {
	s *Scheduler
	// room is for the pages in the process, and size is that of the page cache.
	room, size int64
	// The last survey found these sizes among the dirty files: of all with their hot files, of the leaders' name.db,
	// and of the hot files of followers that do not stand by.
	all, led, unheld int64
	// coldHeirs says that it found some busy file that should stand by, and does not.
	coldHeirs bool
	// sleepers are the quiet files that still stand by.
	sleepers loop.Set[*File]
}

// RehearseWith is [pages.Pool.RehearseWith].
func (c *PageCache) RehearseWith(read func(*pages.Rehearsal)) { c.s.pool.RehearseWith(read) }

// tick gives back the pages for which the node no longer has room.
func (c *PageCache) tick() {
	s := c.s
	leaders, heirs := s.pool.Kept()
	if c.room, c.size = s.limits.Pending, s.limits.Cache; s.limits.Account != nil {
		c.room, c.size = s.limits.Account.Share(leaders + heirs)
	}
	s.pool.SetKeepRoom(c.room)
	if c.evictSleepers(); c.free() >= 0 {
		return
	}
	// The largest have the least to show for each page.
	open := slices.DeleteFunc(slices.Clone(s.Dirty()), func(f *File) bool { return f.store == nil })
	slices.SortStableFunc(open, func(a, b *File) int { return cmp.Compare(b.unfolded, a.unfolded) })
	for _, giveBack := range []func(*pages.Store){(*pages.Store).StandDown, (*pages.Store).Shed} {
		for i := 0; i < len(open) && c.free() < 0; i++ {
			giveBack(open[i].store)
		}
	}
}

// free returns how much more the process may keep.
func (c *PageCache) free() int64 {
	leaders, heirs := c.s.pool.Kept()
	return c.room - leaders - heirs
}

func (c *PageCache) beginSurvey() { c.all, c.led, c.unheld, c.coldHeirs = 0, 0, 0, false }

// HasColdHeirs reports whether the node is the heir of a busy database whose pages it lacks.
func (c *PageCache) HasColdHeirs() bool { return c.coldHeirs }

func (c *PageCache) count(f *File) {
	if c.all += f.size + f.unfolded; f.owner.Role() == Leader {
		c.led += f.size
	} else if !f.standsBy() {
		c.unheld += f.unfolded
		c.coldHeirs = c.coldHeirs || f.owner.Heir() && f.pending > c.s.standbyStep()
	}
}

// caching says how much of a file the page cache should keep.
func (c *PageCache) caching(f *File) pages.Caching {
	switch {
	case c.all <= c.size:
		return pages.CacheAll
	case f.owner.Role() == Leader:
		return pages.CacheUsed
	case c.led+c.unheld <= c.size:
		return pages.CacheHot
	}
	return pages.CacheNothing
}
