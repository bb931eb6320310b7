package pages

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

const (
	// A head caches between these many blocks, depending on how full the pool is. It needs the
	// old image of each block that SQLite writes, which SQLite may have read long ago.
	minCached = 16
	maxCached = 64
	// maxRecent bounds the blocks that are remembered for Prefetch. Later ones are not.
	maxRecent = 40
)

// A block is a head's record of one block. It is cached, and may be dropped at any time, exactly
// when it is neither dirty nor held.
type block struct {
	no   int64
	now  *frame // what the head shows
	hash uint64 // as of the last Seal
	next *block // in its bucket of the table

	sealed *frame // while dirty: as of the last Seal
	mark   uint64 // equals Head.mark if Undo already knows how to restore it
	seal   uint64 // the last that changed it

	dirty  bool // written since the last Seal
	held   bool // the file does not have seal
	recent bool // in overlay.recent

	older, newer *block // in the cache; nil otherwise
}

// An overlay is the blocks that a head has in memory.
type overlay struct {
	pool   *Pool
	blocks table
	dirty  []*block // in order of first write
	held   []*block
	cache  block // sentinel of a ring: cache.newer is the oldest block
	cached int
	spare  []*block // unused records, which like frames are made many at a time

	// These are only hints. Their records and images may have gone to other blocks meanwhile.
	recent   []*block        // used since the last Prefetch
	expected []prefetch.Span // images that are not asked for yet, the next one last
}

func (o *overlay) init(pool *Pool) {
	o.pool = pool
	o.cache.older, o.cache.newer = &o.cache, &o.cache
}

// add records a block that the caller will make dirty or cache.
func (o *overlay) add(no int64, f *frame, hash uint64) *block {
	if len(o.spare) == 0 {
		records := make([]block, min(max(o.blocks.len/2, minCached), 256))
		for i := range records {
			o.spare = append(o.spare, &records[i])
		}
	}
	n := len(o.spare) - 1
	b := o.spare[n]
	o.spare = o.spare[:n]
	*b = block{no: no, now: f, hash: hash}
	o.blocks.add(b)
	return b
}

func (o *overlay) drop(b *block) {
	o.pool.frames.release(b.now)
	o.blocks.remove(b)
	b.now, o.spare = nil, append(o.spare, b)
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
	for o.cached > maxCached ||
		o.cached > minCached && o.pool.cached.Load() > o.pool.options.MaxCacheBytes {
		oldest := o.cache.newer
		o.uncache(oldest)
		o.drop(oldest)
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
	if !b.recent && len(o.recent) < maxRecent {
		b.recent, o.recent = true, append(o.recent, b)
	}
	if b.older != nil {
		b.unlink()
		o.link(b)
	}
}

// prefetch asks for the way to each recent block, one step of all of them at a time.
func (o *overlay) prefetch() {
	for _, b := range o.recent {
		prefetch.Value(b)
	}
	prefetch.Value(o.cache.newer) // the next to be dropped
	for _, b := range o.recent {
		prefetch.Value(o.blocks.bucket(b.no))
		prefetch.Value(b.now)
	}
	o.expected = o.expected[:0]
	for _, b := range slices.Backward(o.recent) {
		if b.recent = false; b.now != nil && b.now != unread {
			prefetch.Value(&b.now.slab.inUse)
			o.expected = append(o.expected, prefetch.Of(b.now.data))
		}
	}
	o.recent = o.recent[:0]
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
	b.older, b.newer = o.cache.older, &o.cache
	b.older.newer, b.newer.older = b, b
}

func (b *block) unlink() {
	b.older.newer, b.newer.older = b.newer, b.older
	b.older, b.newer = nil, nil
}

// releaseThrough lets go of the blocks that the file has once it has a seal.
func (o *overlay) releaseThrough(seal uint64) {
	held := o.held[:0]
	for _, b := range o.held {
		if b.held = b.seal > seal; b.held {
			held = append(held, b)
		} else {
			o.keep(b)
		}
	}
	clear(o.held[len(held):])
	o.held = held
}

// free gives back all memory.
func (o *overlay) free() {
	for b := range o.blocks.all {
		o.pool.frames.release(b.now)
		o.pool.frames.release(b.sealed)
	}
	o.pool.cached.Add(-int64(o.cached) * blockSize)
	*o = overlay{pool: o.pool}
}
