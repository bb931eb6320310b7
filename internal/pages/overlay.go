package pages

const (
	// A head caches between these many blocks, depending on how full the pool is. It needs the
	// old image of each block that SQLite writes, which SQLite may have read long ago.
	minCached = 16
	maxCached = 64
)

// A block is a head's record of one block. It is cached, and may be dropped at any time, exactly
// when it is neither dirty nor held.
type block struct {
	no   int64
	now  *frame // what the head shows
	hash uint64 // as of the last Seal

	dirty  bool   // written since the last Seal
	sealed *frame // while dirty: as of the last Seal
	mark   uint64 // equals Head.mark if Undo already knows how to restore it

	held bool   // the file does not have the last seal that changed it,
	seal uint64 // which is this one

	older, newer *block // in the cache; nil otherwise
}

// An overlay is the blocks that a head has in memory.
type overlay struct {
	pool   *Pool
	blocks map[int64]*block
	dirty  []*block // in order of first write
	held   []*block
	cache  block // sentinel of a ring: cache.newer is the oldest block
	cached int
	spare  []*block // unused records, which like frames are made many at a time
}

func (o *overlay) init(pool *Pool) {
	o.pool, o.blocks = pool, make(map[int64]*block)
	o.cache.older, o.cache.newer = &o.cache, &o.cache
}

// add records a block that the caller will make dirty or cache.
func (o *overlay) add(no int64, f *frame, hash uint64) *block {
	if len(o.spare) == 0 {
		records := make([]block, min(max(len(o.blocks)/2, minCached), 256))
		for i := range records {
			o.spare = append(o.spare, &records[i])
		}
	}
	n := len(o.spare) - 1
	b := o.spare[n]
	o.spare = o.spare[:n]
	*b = block{no: no, now: f, hash: hash}
	o.blocks[no] = b
	return b
}

func (o *overlay) drop(b *block) {
	o.pool.frames.release(b.now)
	delete(o.blocks, b.no)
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

// refresh makes a cached block the last to be dropped.
func (o *overlay) refresh(b *block) {
	if b.older != nil {
		b.unlink()
		o.link(b)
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
	for _, b := range o.blocks {
		o.pool.frames.release(b.now)
		o.pool.frames.release(b.sealed)
	}
	o.pool.cached.Add(-int64(o.cached) * blockSize)
	*o = overlay{pool: o.pool}
}
