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
	busyMisses, regionBytes = 8, 12 * blockSize
	// So are, from the first, the files of a database that has been busy enough to have so many hot blocks.
	busyBlocks = 256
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

// firstGuesses returns those for a file of a checkpoint that has just been opened.
func firstGuesses(m *manifest) *guesses {
	return &guesses{misses: busyMisses * count(len(m.hot) >= busyBlocks)}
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

var regionBuffers = sync.Pool{New: func() any { return new([regionBytes]byte) }}

// readRegion fills a block, and leaves its neighbours in the page cache. It reports false after an error, which may be theirs.
func (f *source) readRegion(block *[blockSize]byte, off int64, await func(func() error) error) bool {
	region, start := regionBuffers.Get().(*[regionBytes]byte), off-off%regionBytes
	defer regionBuffers.Put(region)
	if !f.ReadCached(region[:], start) && await(func() error { return readPadded(f, region[:], start) }) != nil {
		return false
	}
	copy(block[:], region[off-start:])
	return true
}

// noteMiss counts one of a head's.
func (f *source) noteMiss() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.misses++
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
