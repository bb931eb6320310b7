package pages

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// A Position is a version of a database, and an index of the log at which it has that version.
type Position struct {
	Index   uint64
	Version Version
}

// A Store is one replica's latest checkpoint, and the committed deltas that follow it.
//
// Capture, Checkpoint, Fold, StandBy, Rehearse and Retry wait for the disk, and must be called one at a time.
// All other methods are quick, and may be called from anywhere at any time.
type Store struct {
	pool      *Pool
	dir, name string
	committed uint64 // see Expect

	pendingBytes atomic.Int64
	heldBlocks   atomic.Int64 // by the open head, until a checkpoint
	reached      atomic.Int64 // see Reached
	snapshots    atomic.Int32 // that are open
	read         atomic.Bool  // by a snapshot of the head, since the last checkpoint
	closed       atomic.Bool
	damaged      atomic.Bool
	failure      lastFailure
	holding      holding

	mu sync.Mutex // never held over I/O; taken after Head.mu and before Pool.mu
	// The disk is at base, or after a crash may be at one of the deltas that follow it.
	base    Position
	pending queue
	version Version // after those
	// These count the deltas that were ever committed, and those of them that are no longer pending.
	deltas, landed uint64
	hotBlocks      int // in the last checkpoint that it has opened or made
	head           *Head
	standby        *standby // nil while there is a head
	captured       *capture // for the next checkpoint
	// A checkpoint is due once it can include the entry dueAt. staged counts the bytes of staged deltas since.
	dueAt  uint64
	staged int64

	// Guarded by Pool.mu. latest is nil while nobody has a use for it, and older ones all have holders.
	latest *checkpoint
	older  []*checkpoint

	// The rest belongs to Checkpoint and Fold.

	// named and sized say that the names in the directory, and the size of name.db, are known to be durable.
	named, sized bool
	// unsure lists manifests whose rename gave an error, and may have happened. Until another has
	// replaced them, the checkpoint before them is held open.
	unsure     []*manifest
	unsureFrom *checkpoint
}

// Store returns the store of dir/name.db, which the log last knew to be durable at a position. A
// directory holds one store. Files are opened on first use, and created then if the version is empty.
func (p *Pool) Store(dir, name string, at Position) *Store {
	return &Store{pool: p, dir: dir, name: name, committed: math.MaxUint64, base: at, version: at.Version,
		pending: queue{arena: p.arena}}
}

// Expect names the last entry that the log knows to be committed. A checkpoint beyond it is
// [ErrAhead], and until all deltas up to it are committed again, so may be any read. It must be
// called before any other method.
func (s *Store) Expect(committed uint64) { s.committed = committed }

// Commit queues a committed delta, unless it is empty. It copies one that comes in one piece of at
// most MaxCopied bytes, and may keep any other. The queue is the caller's to bound, by Pending.
func (s *Store) Commit(index uint64, delta []byte, rest ...[]byte) {
	c := newCommit(index, delta, rest)
	if len(c.delta) == 0 {
		return
	}
	h, _, err := parseHeader(c.delta)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Load() {
		return // nobody would free it
	}
	if s.version = h.version; s.report(err) != nil {
		s.version.Size = blockSize // or a reader would take it for empty, and never see the error
	}
	if s.pending.add(c); c.delta[0] == format.StagedDelta {
		s.noteStaged(c)
	}
	s.deltas++
	s.pendingBytes.Store(s.pending.weight)
}

func (s *Store) position() Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.base
}

// Size returns the size of the database after the last committed delta.
func (s *Store) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.version.Size
}

// Pending returns the bytes of the deltas that are committed and in no checkpoint. A large one counts
// as the blocks that it rewrites, if that is more.
func (s *Store) Pending() int64 { return s.pendingBytes.Load() }

// Reached returns how large a checkpoint, finished or not, has made name.db, or zero if none has.
func (s *Store) Reached() int64 { return s.reached.Load() }

// Footprint returns the memory that a checkpoint would free: the pending deltas, and the blocks that
// the head holds until then. It is the caller's to bound.
func (s *Store) Footprint() int64 { return s.Pending() + s.heldBlocks.Load()*blockSize }

// Damaged reports whether any call on the store or its views has failed with ErrDamaged.
func (s *Store) Damaged() bool { return s.damaged.Load() }

// report passes an error on, and remembers damage and what was not understood.
func (s *Store) report(err error) error {
	switch {
	case err == nil:
	case errors.Is(err, ErrDamaged) && s.closed.Load():
		return ErrClosed // the next store of this directory knows nothing of this one's readers
	case errors.Is(err, ErrDamaged):
		s.damaged.Store(true)
	case errors.Is(err, disk.ErrUnknownFormat):
		s.failure.Store(&failure{err, never})
	}
	return err
}

// Failed returns the last I/O error in opening or reading the files for the store or its views,
// unless the same has since worked. It also returns disk.ErrUnknownFormat, which never passes.
func (s *Store) Failed() error {
	if f := s.failure.Load(); f != nil {
		return f.err
	}
	return nil
}

// Retry opens the files, repeats what Failed is about, and returns what Failed then does.
func (s *Store) Retry() error {
	c := s.pool.hold(s)
	defer s.pool.release(c)
	if err := c.open(); err != nil {
		return s.report(err)
	}
	_ = s.failure.note(opening, nil)
	if last := s.failure.Load(); last != nil && last.until >= 0 {
		var err error
		if from, off := c.locate(last.until); from != nil {
			err = readPadded(from, make([]byte, blockSize), off)
		}
		return s.failure.note(last.until, err)
	}
	return s.Failed()
}

// Pinned reports whether any snapshot is open.
func (s *Store) Pinned() bool { return s.snapshots.Load() > 0 }

// Close fails the head and all snapshots with ErrClosed, and soon a running Checkpoint or Fold too.
func (s *Store) Close() {
	s.closed.Store(true)
	s.mu.Lock()
	head, unsure := s.head, s.unsureFrom
	s.unsureFrom = nil
	s.pending.release()
	s.mu.Unlock()
	s.StandDown()
	s.DropCapture()
	if head != nil {
		head.Close()
	}
	if unsure != nil {
		s.pool.release(unsure)
	}
	s.pool.shut(s)
}

// Discard comes before Close if no other store will use the files. Snapshots of committed versions then
// outlast the store if their files are open, even if those are removed. Those for copying do not.
func (s *Store) Discard() { s.pool.holdings.discard(&s.holding) }
