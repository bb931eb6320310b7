package files

import (
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/pages"
)

// PageCache decides how much of each file the kernel's page cache should hold, and reads that in (warm.go).
type PageCache struct {
	s *Scheduler
	// dirtyBytes and dirtyHot are the sizes of the dirty files, and of their hot files.
	dirtyBytes, dirtyHot int64
	// maxCached is the size of the largest hot file that a follower keeps there.
	maxCached int64
	// queue has the files that the last survey found in need of warming.
	queue    queue
	rehearse func(*pages.Snapshot)
}

// share keeps as many of the followers' hot files in the page cache as fit, the small ones first.
// If all were kept and did not fit, each would be pushed out just before its turn came again.
func (c *PageCache) share() {
	excess := c.dirtyHot - c.s.limits.Cache*7/8
	if c.maxCached = math.MaxInt64; excess <= 0 {
		return
	}
	var sizes []int64
	for _, f := range c.s.Dirty() {
		if f.unfolded > 0 && f.owner.Role() != Leader {
			sizes = append(sizes, f.unfolded)
		}
	}
	slices.Sort(sizes)
	for i := len(sizes) - 1; i >= 0 && excess > 0; i-- {
		excess, c.maxCached = excess-sizes[i], sizes[i]-1
	}
}

// caching says how much of a file the page cache should keep. A leader's comes first, and the hot
// files of followers next, since they may have to lead at any moment.
func (c *PageCache) caching(f *File) pages.Caching {
	switch {
	case c.dirtyBytes+c.dirtyHot <= c.s.limits.Cache:
		return pages.CacheAll
	case f.owner.Role() == Leader:
		return pages.CacheUsed
	case f.unfolded <= c.maxCached:
		return pages.CacheHot
	}
	return pages.CacheNothing
}
