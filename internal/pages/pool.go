package pages

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Options bound what all the replicas of a node use together. Zero means the default.
type Options struct {
	// MaxOpenFiles bounds descriptors (1,024). The least recently used file is closed; one that
	// is in the middle of a call never is.
	MaxOpenFiles int
	// MaxCacheBytes bounds the blocks that heads keep although the file has them too (128 MiB).
	// Above it, a head gives up its own oldest block for each new one.
	MaxCacheBytes int64
	// MaxSavedBytes bounds the old blocks kept for snapshots (256 MiB). The snapshot that would
	// exceed it fails with ErrTooOld.
	MaxSavedBytes int64
	// MaxOldImages bounds the blocks whose old image a head keeps for Seal although the file has it
	// too (4,096). Those of the rest of a large transaction are read again.
	MaxOldImages int
	// Pacer keeps the work on files out of the way of what is more urgent. By default nothing does.
	Pacer Pacer
}

// A Pacer may hold up the work on files. It is called with no lock held.
type Pacer interface {
	// Yield is called every few microseconds of a flush.
	Yield()
	// Occupy runs work that keeps the disk busy for a moment, such as one slice of a sync.
	Occupy(work func() error) error
}

// FlatOut is the Pacer that holds nothing up.
type FlatOut struct{}

// Yield implements Pacer.
func (FlatOut) Yield() {}

// Occupy implements Pacer.
func (FlatOut) Occupy(work func() error) error { return work() }

// A Pool holds what a node's stores share: descriptors and memory. It is safe for concurrent use.
type Pool struct {
	fs      disk.FS
	options Options
	frames  frames
	cached  atomic.Int64 // bytes in heads' caches
	saved   atomic.Int64 // bytes saved for snapshots

	mu   sync.Mutex // never held over I/O
	open list.List  // of *file, the most recently used first
}

// NewPool returns a pool for stores in fs.
func NewPool(fs disk.FS, o Options) *Pool {
	o.MaxOpenFiles = cmp.Or(o.MaxOpenFiles, 1024)
	o.MaxCacheBytes = cmp.Or(o.MaxCacheBytes, 128<<20)
	o.MaxSavedBytes = cmp.Or(o.MaxSavedBytes, 256<<20)
	o.MaxOldImages = cmp.Or(o.MaxOldImages, 4096)
	if o.Pacer == nil {
		o.Pacer = FlatOut{}
	}
	return &Pool{fs: fs, options: o}
}

// use returns s's open file, or nil. The caller must call done.
func (p *Pool) use(s *Store) *file {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := s.file
	if f != nil {
		f.users++
		p.open.MoveToFront(f.element)
	}
	return f
}

// admit records a file that was just opened and is in use, and closes another to make room.
func (p *Pool) admit(f *file) {
	p.mu.Lock()
	f.store.file, f.users, f.element = f, 1, p.open.PushFront(f)
	var victims []*file
	for e := p.open.Back(); e != nil && p.open.Len() > p.options.MaxOpenFiles; {
		old := e.Value.(*file)
		if e = e.Prev(); old.users == 0 {
			victims = append(victims, p.detach(old))
		}
	}
	p.mu.Unlock()
	for _, old := range victims {
		old.close()
	}
}

func (p *Pool) done(f *file) {
	p.mu.Lock()
	f.users--
	p.mu.Unlock()
	if f.store.closed.Load() {
		p.shut(f.store)
	}
}

// shut closes s's file, unless someone is using it.
func (p *Pool) shut(s *Store) {
	p.mu.Lock()
	f := s.file
	if f == nil || f.users > 0 {
		p.mu.Unlock()
		return
	}
	p.detach(f)
	p.mu.Unlock()
	f.close()
}

// detach takes an unused file from its store, and with it hashes that can be read again.
func (p *Pool) detach(f *file) *file {
	p.open.Remove(f.element)
	f.store.file = nil
	if f.hashes.clean() {
		f.store.hashes = nil
	}
	return f
}
