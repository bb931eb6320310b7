package pages

import (
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/offheap"
	"github.com/flotilla-db/flotilla/internal/prefetch"
)

const (
	// A head caches between these many blocks, depending on how full the pool is. It needs the
	// old image of each block that SQLite writes, which SQLite may have read long ago.
	minCached = 16
	maxCached = 64
	// maxRegular bounds the blocks that are remembered for Prefetch. Later ones are not.
	maxRegular = 40
	// maxPrefetchedBuckets are fetched in the time that it takes to wait for two of them.
	maxPrefetchedBuckets = 512
)

// A block is a head's record of one block, outside Go's heap. It is cached, and may be dropped at any
// time, exactly when it is neither dirty nor held.
type block struct {
	no   int64
	now  *frame // what the head shows
	hash uint64 // as of the last Seal
	next *block // in its bucket of the table

	sealed *frame // while dirty: as of the last Seal
	mark   uint64 // equals Head.mark if Undo already knows how to restore it
	seal   uint64 // the last that changed it

	dirty  bool // written since the last Seal
	held   bool // no checkpoint has seal, or it is kept
	kept   bool // held only because it will be wanted again: see keep.go
	lent   bool // to slot: see lend.go
	slot   uint8
	usedIn uint32 // the last visit that used it

	older, newer *block // in the cache; nil otherwise
}

// A batch of records is allocated together, and freed with its overlay.
type batch [2 * minCached]block

// An overlay is the blocks that a head has in memory.
type overlay struct {
	pool    *Pool
	holding *holding // of the snapshots that may pin its frames
	blocks  table
	dirty   []*block // in order of first write
	held    []*block
	cache   *block // sentinel of a ring: cache.newer is the oldest block
	cached  int
	loans   loans
	batches []*batch
	spare   *block // the unused records, chained by next

	// kept counts the held blocks that are. A line of the node's account has booked blocks for the overlay.
	kept, booked int
	line         *atomic.Int64
	// The last checkpoint had the seal called landed, came in the visit sweptIn, and said whether it keeps blocks.
	landed  uint64
	sweptIn uint32
	keeps   bool

	// A visit lasts from one Prefetch to the next. These are only hints: records and images may
	// have gone to other blocks meanwhile.
	visit    uint32
	regular  []*block        // used in this visit and the last
	expected []prefetch.Span // images that are not asked for yet, the next one last
}

func (o *overlay) init(s *Store) {
	o.pool, o.holding = s.pool, &s.holding
	o.cache = o.newRecord()
	o.cache.older, o.cache.newer = o.cache, o.cache
}

func (o *overlay) newRecord() *block {
	if o.spare == nil {
		records := offheap.New[batch](o.pool.arena)
		o.batches = append(o.batches, records)
		for i := range records {
			records[i].next, o.spare = o.spare, &records[i]
		}
	}
	b := o.spare
	o.spare = b.next
	return b
}

// add records a block that the caller will make dirty or cache.
func (o *overlay) add(no int64, f *frame, hash uint64) *block {
	b := o.newRecord()
	*b = block{no: no, now: f, hash: hash, usedIn: o.visit}
	o.blocks.add(b)
	return b
}

func (o *overlay) drop(b *block) {
	o.release(b.now)
	o.blocks.remove(b)
	b.now, b.next, o.spare = nil, o.spare, b
}

// release gives up a frame. If snapshots keep it, it now counts as theirs.
func (o *overlay) release(f *frame) {
	if o.pool.frames.release(f) > 0 {
		o.holding.images.Add(1)
	}
}

// keep caches a block if nothing else keeps it, and drops others to make room.
func (o *overlay) keep(b *block) {
	switch {
	case b.dirty || b.held:
		return
	case b.now == nil || b.now == unread:
		o.drop(b)
		return
	}
	o.link(b)
	o.cached++
	o.pool.cached.Add(blockSize)
	o.evict()
}

func (o *overlay) crowded() bool {
	return o.cached > maxCached || o.cached > minCached && o.pool.cached.Load() > o.pool.options.MaxCacheBytes
}

// evict drops cached blocks while there are too many, but not the newest, nor any that are lent.
func (o *overlay) evict() {
	for o.crowded() && o.cache.newer != o.cache.older {
		if oldest := o.cache.newer; oldest.lent {
			oldest.unlink()
			oldest.older, oldest.newer = oldest, oldest // it still counts, and endLoan puts it back
		} else {
			o.uncache(oldest)
			o.drop(oldest)
		}
	}
}

func (o *overlay) uncache(b *block) {
	if b.older != nil {
		b.unlink()
		o.cached--
		o.pool.cached.Add(-blockSize)
	}
}

// refresh notes that a block is in use, and makes it the last to be dropped.
func (o *overlay) refresh(b *block) {
	if !b.lent && o.visit != b.usedIn && (o.loans.of != nil || o.visit-b.usedIn > 1) {
		b.now.read()
	}
	if b.older != nil && b.usedIn != o.visit {
		o.promote(b)
	}
	o.noteUse(b)
	if b.older != nil {
		b.unlink()
		o.link(b)
	}
}

func (o *overlay) noteUse(b *block) {
	if o.visit-b.usedIn == 1 && len(o.regular) < maxRegular {
		o.regular = append(o.regular, b)
	}
	b.usedIn = o.visit
}

// prefetch begins a visit. It asks for the way to each regular block, one step of all at a time.
func (o *overlay) prefetch() {
	for _, b := range o.regular {
		prefetch.Value(b)
	}
	prefetch.Value(o.cache.newer) // the next to be dropped
	if o.loans.of != nil {        // the writer has the images, and asks for them itself
		prefetch.Value(o.loans.of)
		o.visit, o.regular = o.visit+1, o.regular[:0]
		return
	}
	if len(o.blocks.buckets) <= maxPrefetchedBuckets {
		prefetch.Slice(o.blocks.buckets)
	}
	o.expected = o.expected[:0]
	for _, b := range slices.Backward(o.regular) {
		prefetch.Value(o.blocks.bucket(b.no))
		o.expected = append(o.expected, b.now.span())
	}
	o.visit, o.regular = o.visit+1, o.regular[:0]
	o.prefetchImage()
	o.prefetchImage()
}

// prefetchImage asks for the next image that is expected. One at a time, they arrive while SQLite
// works on the one before.
func (o *overlay) prefetchImage() {
	if n := len(o.expected) - 1; n >= 0 {
		o.expected[n].Fetch()
		o.expected = o.expected[:n]
	}
}

func (o *overlay) link(b *block) {
	b.older, b.newer = o.cache.older, o.cache
	b.older.newer, b.newer.older = b, b
}

func (b *block) unlink() {
	b.older.newer, b.newer.older = b.newer, b.older
	b.older, b.newer = nil, nil
}

// free gives back all memory.
func (o *overlay) free() {
	for b := range o.blocks.all {
		o.release(b.now)
		o.release(b.sealed)
	}
	for _, records := range o.batches {
		offheap.Delete(o.pool.arena, records)
	}
	o.pool.cached.Add(-int64(o.cached) * blockSize)
	o.unbook()
	*o = overlay{pool: o.pool}
}
