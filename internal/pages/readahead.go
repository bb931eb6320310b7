package pages

import (
	"sync"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A source is a file that blocks are read from, and what is guessed of the next reads.
type source struct {
	disk.File
	*guesses
}

const (
	// maxReadAhead bounds what one read fetches on the guess that a scan is under way.
	maxReadAhead = 1 << 20
	// A disk moves about 40 KiB in the time of one operation. A file in which a head has missed the page
	// cache busyMisses times will be wanted all over, so from then on it is fetched a region at a time.
	// A region that was in the cache takes hitWeight misses back, since to ask for it has cost a turn its place.
	hitWeight               = 2
	busyMisses, regionBytes = 8, 12 * blockSize
)

type guesses struct {
	mu sync.Mutex
	// scanEnd is the offset after the last read that missed, and after what was fetched with it;
	// scanned is the length of that.
	scanEnd, scanned int64
	misses           int
	// fetched has the regions that were. None is fetched twice: if the cache has let it go, then memory
	// is too short for the neighbours of a block.
	fetched blockSet
}

// wantsRegion is asked before a head's read, and says yes once for each region. Afterwards would be too
// late: asking the cache for a block starts reading that alone, and the region would take three operations.
func (f *source) wantsRegion(off int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.misses < busyMisses || f.fetched.has(off/regionBytes) {
		return false
	}
	f.fetched.add(off / regionBytes)
	return true
}

func (f *source) fetchRegion(off int64) { f.Prefetch(off-off%regionBytes, regionBytes) }

// noteMiss counts one of a head's.
func (f *source) noteMiss() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.misses = min(f.misses+1, 2*busyMisses)
}

// noteHit counts a region that the cache had.
func (f *source) noteHit() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.misses -= hitWeight
}

// readAhead follows a read that has missed, if that looks like part of a scan. A scan of one table
// skips the pages of the others, and those that are in memory.
func (f *source) readAhead(off int64) {
	f.mu.Lock()
	length, last := int64(blockSize), f.scanned
	if gap := off - f.scanEnd; gap >= -last && gap <= max(last, 4*blockSize) {
		length = max(length, min(4*last, maxReadAhead))
	}
	f.scanEnd, f.scanned = off+length, length
	f.mu.Unlock()
	if length > blockSize {
		f.Prefetch(off, length)
	}
}
