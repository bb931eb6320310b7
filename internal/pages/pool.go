package pages

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/offheap"
)

// Options bound what all the replicas of a node use together. Zero means the default.
type Options struct {
	// MaxOpenStores bounds the stores whose files are open, at most two each (2,048). Those of the
	// least recently used are closed, unless something holds them.
	MaxOpenStores int
	// MaxCacheBytes bounds the blocks that heads keep although a checkpoint has them too (128 MiB).
	// Above it, a head gives up its own oldest block for each new one.
	MaxCacheBytes int64
	// MaxReplayBytes bounds the blocks that one checkpoint keeps in memory, those that all snapshots
	// for copying do, and all that the other snapshots keep (128 MiB each). The checkpoint stops at an
	// earlier delta. Snapshots fail with ErrTooOld.
	MaxReplayBytes int64
	// MaxGatherBytes bounds the blocks that all checkpoints together hold, so as to apply deltas in order
	// (128 MiB). Those that find no room make one block at a time.
	MaxGatherBytes int64
	// MaxRereadBytes bounds the blocks that all queries keep because they have read them twice (64 MiB).
	// Beyond it they read them again.
	MaxRereadBytes int64
	// MaxOldImages bounds the blocks whose old image a head keeps for Seal although the file has it
	// too (4,096). Those of the rest of a large transaction are read again.
	MaxOldImages int
	// MaxWriteBytes bounds the memory of all large writes but one, until they are in a checkpoint
	// (256 MiB).
	MaxWriteBytes int64
	// Node, if set, lends that memory. When it has none, large writes go one at a time. Frames and
	// pending deltas are in its arena.
	Node *memory.Account
	// Pacer keeps the work on files out of the way of what is more urgent. By default nothing does.
	Pacer Pacer
}

// A Pacer may hold up the work on files. It is called with no lock held.
type Pacer interface {
	// Yield is called every few microseconds of a checkpoint.
	Yield()
	// Occupy runs work that keeps the disk busy for a moment, such as writing 256 KiB.
	Occupy(work func() error) error
	// Supply is Occupy for a read that a replica on another node lacks.
	Supply(read func() error) error
	// Await runs a read that a client waits for, as soon as the disk's queue has room.
	Await(read func() error) error
}

// FlatOut is the Pacer that holds nothing up.
type FlatOut struct{}

// Yield implements Pacer.
func (FlatOut) Yield() {}

// Occupy implements Pacer.
func (FlatOut) Occupy(work func() error) error { return work() }

// Supply implements Pacer.
func (FlatOut) Supply(read func() error) error { return read() }

// Await implements Pacer.
func (FlatOut) Await(read func() error) error { return read() }

// A Pool holds what a node's stores share: descriptors and memory. It is safe for concurrent use.
type Pool struct {
	fs         disk.FS
	options    Options
	arena      *offheap.Arena
	frames     frames
	cached     atomic.Int64 // bytes in heads' caches
	replayed   atomic.Int64 // bytes that the replays of snapshots for copying keep
	gathered   atomic.Int64 // bytes, of MaxGatherBytes
	keeping    keeping
	rehearse   atomic.Pointer[func(*Rehearsal)]
	rereadRoom atomic.Int64
	scratches  atomic.Int64 // numbers their files
	holdings   holdings
	account    account

	mu   sync.Mutex // never held over I/O
	open list.List  // of each store's latest *checkpoint, the most recently used first
}

// NewPool returns a pool for stores in fs.
func NewPool(fs disk.FS, o Options) *Pool {
	o.MaxOpenStores = cmp.Or(o.MaxOpenStores, 2048)
	o.MaxCacheBytes = cmp.Or(o.MaxCacheBytes, 128<<20)
	o.MaxReplayBytes = cmp.Or(o.MaxReplayBytes, 128<<20)
	o.MaxGatherBytes = cmp.Or(o.MaxGatherBytes, 128<<20)
	o.MaxOldImages = cmp.Or(o.MaxOldImages, 4096)
	if o.Pacer == nil {
		o.Pacer = FlatOut{}
	}
	p := &Pool{fs: fs, options: o, arena: o.Node.Arena()}
	p.frames.arena = p.arena
	p.account.size, p.account.node = cmp.Or(o.MaxWriteBytes, 256<<20), o.Node
	p.account.open = map[*claim]struct{}{}
	p.account.free = int(min(p.account.size/freeShare, maxFree))
	p.holdings.maxMemory, p.holdings.little = o.MaxReplayBytes, o.MaxReplayBytes
	p.holdings.maxDisk.Store(math.MaxInt64)
	p.rereadRoom.Store(cmp.Or(o.MaxRereadBytes, 64<<20))
	return p
}

// OffHeap returns the bytes of its arena that are in use. With no Options.Node, none are once all is closed.
func (p *Pool) OffHeap() int64 { return p.arena.InUse() }

// Close frees what the pool keeps for reuse, since the arena may outlive it. What is still open may be
// closed later.
func (p *Pool) Close() { p.frames.close() }

// hold returns a store's latest checkpoint, which may not be open yet. The caller must release it.
func (p *Pool) hold(s *Store) *checkpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.latest == nil {
		s.latest = &checkpoint{store: s}
		s.latest.element = p.open.PushFront(s.latest)
	}
	s.latest.holders++
	p.open.MoveToFront(s.latest.element)
	return s.latest
}

// release also closes what is of no more use, or has no more room.
func (p *Pool) release(c *checkpoint) {
	var unused []*checkpoint
	p.mu.Lock()
	if c.holders--; c.holders == 0 && (c.element == nil || c.store.closed.Load()) {
		unused = append(unused, p.detach(c))
	}
	for e := p.open.Back(); e != nil && p.open.Len() > p.options.MaxOpenStores; {
		old := e.Value.(*checkpoint)
		if e = e.Prev(); old.holders == 0 {
			unused = append(unused, p.detach(old))
		}
	}
	p.mu.Unlock()
	for _, c := range unused {
		c.close()
	}
}

// shut closes a store's files, unless something holds them.
func (p *Pool) shut(s *Store) {
	p.mu.Lock()
	c := s.latest
	if c == nil || c.holders > 0 {
		p.mu.Unlock()
		return
	}
	p.detach(c)
	p.mu.Unlock()
	c.close()
}

func (p *Pool) detach(c *checkpoint) *checkpoint {
	if s := c.store; c.element != nil {
		p.open.Remove(c.element)
		s.latest, c.element = nil, nil
	} else {
		s.older = slices.DeleteFunc(s.older, func(other *checkpoint) bool { return other == c })
	}
	return c
}

// succeed makes next the latest checkpoint of its store. The caller holds the last, and now holds both.
func (p *Pool) succeed(next *checkpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := next.store
	last := s.latest
	next.holders, next.element, last.element = 1, last.element, nil
	next.element.Value = next
	s.latest, s.older = next, append(s.older, last)
}

// inUse returns the manifests of the checkpoints that a store's readers may be using. The caller
// holds the latest, open.
func (p *Pool) inUse(s *Store) []*manifest {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := []*manifest{s.latest.manifest}
	for _, c := range s.older {
		all = append(all, c.manifest)
	}
	return all
}
