package pages

import (
	"errors"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A Store is one replica's file, and the committed deltas that have not reached it yet.
//
// Flush, Settle and Sync do I/O and must be called one at a time. All other methods may be called
// from anywhere at any time, and but for Retry are quick.
type Store struct {
	pool      *Pool
	dir, name string
	committed uint64 // see Expect

	pendingBytes atomic.Int64
	reached      atomic.Int64 // see Reached
	heldBlocks   atomic.Int64 // by the open head
	closed       atomic.Bool
	damaged      atomic.Bool
	failure      atomic.Pointer[failure]

	mu        sync.Mutex // never held over I/O; taken after Head.mu
	index     uint64     // the file is at this index,
	flushed   Version    // and this version,
	blurred   bool       // unless a crash left parts of later ones in it
	pending   []commit   // ascending, all above index
	spool     spool      // has many of their deltas
	head      *Head
	snapshots []*Snapshot

	opening sync.Mutex // held while the file is opened
	file    *file      // guarded by Pool.mu; nil while closed
	hashes  *hashes    // outlives file while the sidecar is behind; see Pool.detach

	// These belong to Flush, Settle and Sync.
	attempted uint64   // a failed Flush may have written parts of commits up to here
	opened    bool     // some Flush has found or made the file
	unsynced  bool     // the file may have changed since it was last synced
	written   blockSet // where it is known to have
	unnamed   bool     // the directories may not have been synced since the files were made
}

type commit struct {
	index uint64
	delta []byte // nil if the entry left the file alone
	// rest continues a delta that came in pieces. They are never joined.
	rest [][]byte
}

func newCommit(index uint64, delta []byte, rest [][]byte) commit {
	// Whoever reads the header finds it in one piece.
	for len(delta) < maxHeader && len(rest) > 0 {
		delta, rest = slices.Concat(delta, rest[0]), rest[1:]
	}
	if len(delta) == 0 {
		delta = nil
	}
	return commit{index, delta, rest}
}

func (c commit) size() int64 {
	size := len(c.delta)
	for _, piece := range c.rest {
		size += len(piece)
	}
	return int64(size)
}

func countDeltas(commits []commit) (n uint64) {
	for _, c := range commits {
		if c.delta != nil {
			n++
		}
	}
	return n
}

// lastVersion returns where some commits take a file.
func lastVersion(from Version, commits []commit) (Version, error) {
	for _, c := range slices.Backward(commits) {
		if c.delta != nil {
			v, _, err := parseHeader(c.delta)
			return v, err
		}
	}
	return from, nil
}

// keepPending returns the pending commits for use beyond their flush. The caller holds mu.
func (s *Store) keepPending() []commit {
	s.spool.pin()
	return slices.Clone(s.pending)
}

// Store returns the store of dir/name.db, which was synced at index and version v. If anything
// later may have been flushed since, it is blurred. A directory holds one store. Files are opened
// on first use, and created then if v is empty.
func (p *Pool) Store(dir, name string, index uint64, v Version, blurred bool) *Store {
	unsure := blurred || v.Size == 0
	return &Store{
		pool: p, dir: dir, name: name, committed: math.MaxUint64,
		index: index, flushed: v, blurred: blurred, unsynced: unsure, unnamed: unsure,
	}
}

// Expect names the last entry that the log knows to be committed. A file that has been synced beyond
// it is [ErrAhead]. It must be called before any other method.
func (s *Store) Expect(committed uint64) { s.committed = committed }

// Commit queues a committed delta for Flush. It copies one that comes in one piece of at most
// MaxCopied bytes, and may keep any other. A nil delta only advances the index. The queue is the
// caller's to bound, by Pending.
func (s *Store) Commit(index uint64, delta []byte, rest ...[]byte) {
	c := newCommit(index, delta, rest)
	s.mu.Lock()
	switch {
	case c.delta == nil || len(c.rest) > 0 || len(c.delta) > MaxCopied:
	case s.Pending() > chunkSize/2:
		c.delta = s.spool.add(index, c.delta)
	default: // a quiet store gets no chunk, which would stay nearly empty
		c.delta = slices.Clone(c.delta)
	}
	s.pending = append(s.pending, c)
	s.pendingBytes.Add(c.size())
	s.mu.Unlock()
}

// Pending returns the bytes of deltas that are committed and not flushed.
func (s *Store) Pending() int64 { return s.pendingBytes.Load() }

// Reached returns how large a Flush, finished or not, has made the file, or zero if none has begun.
func (s *Store) Reached() int64 { return s.reached.Load() }

// Footprint returns the memory that a Flush would free: the pending deltas, and the blocks that the
// head holds until the file has them. It is the caller's to bound.
func (s *Store) Footprint() int64 { return s.Pending() + s.heldBlocks.Load()*blockSize }

// Damaged reports whether any call on the store or its views has failed with ErrDamaged.
func (s *Store) Damaged() bool { return s.damaged.Load() }

// report passes an error on, and remembers damage and what was not understood.
func (s *Store) report(err error) error {
	switch {
	case err == nil:
	case errors.Is(err, ErrDamaged):
		s.damaged.Store(true)
	case errors.Is(err, disk.ErrUnknownFormat):
		s.failure.Store(&failure{err, never})
	}
	return err
}

// A failure is an error that says nothing about the data, and what must work for it to be over.
type failure struct {
	err   error
	until int64 // a read of the block with this number, or one of these:
}

const (
	opened = -1 - iota
	never
)

// Failed returns the last I/O error in opening or reading the file for the store or its views,
// unless the same has since worked. It also returns disk.ErrUnknownFormat, which never passes.
func (s *Store) Failed() error {
	if f := s.failure.Load(); f != nil {
		return f.err
	}
	return nil
}

// note keeps Failed current. It takes the outcome of opening the file, or of reading some blocks.
func (s *Store) note(first, count int64, err error) error {
	switch last := s.failure.Load(); {
	case last != nil && last.until == never, errors.Is(err, ErrDamaged):
	case err != nil:
		s.failure.CompareAndSwap(last, &failure{err, first})
	case last != nil && first <= last.until && last.until < first+count:
		s.failure.CompareAndSwap(last, nil)
	}
	return err
}

// Retry repeats what Failed is about, and returns what Failed then does. It waits for the disk.
func (s *Store) Retry() error {
	last := s.failure.Load()
	if last == nil || last.until == never {
		return s.Failed()
	}
	f, err := s.acquire()
	if err != nil {
		return s.report(err)
	}
	defer s.pool.done(f)
	if last.until != opened {
		return f.readBlocks(make([]byte, blockSize), last.until)
	}
	return s.Failed()
}

// Settle ends the blur: every entry that might have reached the file has been flushed again.
func (s *Store) Settle() error {
	f, err := s.acquire()
	if err != nil {
		return s.report(err)
	}
	defer s.pool.done(f)
	if err := f.check(s.flushed); err != nil {
		return s.report(err)
	}
	s.mu.Lock()
	s.blurred = false
	s.mu.Unlock()
	return nil
}

// Sync makes all that was flushed durable. After a full disk it can be called again.
func (s *Store) Sync() error {
	if !s.unsynced {
		return nil
	}
	f, err := s.acquire()
	if err != nil {
		return s.report(err)
	}
	defer s.pool.done(f)
	// Survives a power loss after the log has dropped the deltas that were flushed.
	if err := s.pool.sync(f.File, s.written.all); err != nil {
		return err
	}
	if !f.hashes.clean() {
		at := checkpoint{s.index, s.flushed}
		if err := f.hashes.write(s.pool.fs, path.Join(s.dir, sidecarName), at); err != nil {
			return err
		}
	}
	if s.unnamed {
		// Without this, the same power loss could take the files' names.
		if err := disk.SyncDirs(s.pool.fs, s.dir); err != nil {
			return err
		}
	}
	// An empty file has no sidecar yet, so there is one more name to come.
	s.unsynced, s.written, s.unnamed = false, nil, s.flushed.Size == 0
	return nil
}

// Pinned reports whether any snapshot is open.
func (s *Store) Pinned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.snapshots) > 0
}

// Close fails the head and all snapshots with ErrClosed. A running Flush or Sync may finish. If
// anything was flushed after the last Sync, the file is left blurred.
func (s *Store) Close() {
	s.closed.Store(true)
	s.mu.Lock()
	head := s.head
	s.mu.Unlock()
	if head != nil {
		head.Close()
	}
	s.pool.shut(s)
}
