package pages

import (
	"slices"
	"sync"
)

// A flush is the working memory of one call of Flush.
type flush struct {
	plan
	store   *Store
	file    *file
	head    *Head // may be nil
	index   uint64
	blurred bool
	fetched int64 // the blocks below it that the plan changes have been asked of the disk
	buffer  [writeBlocks * blockSize]byte
}

var flushes = sync.Pool{New: func() any { return new(flush) }}

// Flush patches the file with all commits up to an index, and returns where the file then stands.
// Each block is written once however many deltas changed it. After an I/O error it can be called
// again: like a crash, a failed Flush leaves a blur that the same deltas repair.
func (s *Store) Flush(upTo uint64) (index uint64, v Version, err error) {
	upTo = max(upTo, s.attempted)
	s.mu.Lock()
	n := len(s.pending)
	for n > 0 && s.pending[n-1].index > upTo {
		n--
	}
	commits := s.pending[:n:n]
	s.mu.Unlock()

	if countDeltas(commits) > 0 {
		err = s.flush(commits)
	} else if err = s.openOnce(); err == nil {
		s.mu.Lock()
		s.advance(n, s.flushed)
		s.mu.Unlock()
	}
	return s.index, s.flushed, s.report(err)
}

// openOnce has the first Flush find or make the file, even with nothing to write.
func (s *Store) openOnce() error {
	if s.opened {
		return nil
	}
	file, err := s.acquire()
	if err == nil {
		s.opened = true
		s.pool.done(file)
	}
	return err
}

func (s *Store) flush(commits []commit) error {
	file, err := s.acquire()
	if err != nil {
		return err
	}
	defer s.pool.done(file)
	s.opened, s.attempted = true, commits[len(commits)-1].index
	f := flushes.Get().(*flush)
	defer f.recycle()
	s.mu.Lock()
	f.store, f.file, f.head, f.index, f.blurred = s, file, s.head, s.attempted, s.blurred
	s.mu.Unlock()
	if err := f.run(commits); err != nil {
		return err
	}
	s.mu.Lock()
	f.updateHashes()
	deltas, head := countDeltas(commits), s.head
	s.advance(len(commits), f.to)
	s.mu.Unlock()
	// Every pending delta is one that the open head has sealed or inherited.
	if head != nil {
		head.flushed(deltas)
	}
	return nil
}

// advance records that the first n pending commits are in the file.
func (s *Store) advance(n int, v Version) {
	var bytes int64
	for _, c := range s.pending[:n] {
		s.index, bytes = c.index, bytes+c.size()
	}
	s.flushed = v
	s.spool.releaseThrough(s.index)
	s.pendingBytes.Add(-bytes)
	if s.pending = slices.Delete(s.pending, 0, n); len(s.pending) == 0 && cap(s.pending) > 512 {
		s.pending = nil
	}
}

func (f *flush) recycle() {
	clear(f.patches)
	f.store, f.file, f.head, f.fetched = nil, nil, nil, 0
	flushes.Put(f)
}

func (f *flush) run(commits []commit) error {
	from := f.store.flushed
	f.store.pool.options.Pacer.Yield()
	if err := f.build(from, commits); err != nil {
		return err
	}
	if err := f.checkSum(from); err != nil {
		return err
	}
	f.store.unsynced = true
	f.store.reached.Store(min(from.Size, f.to.Size))
	// Should this fail part way, the file must not be checked against the sidecar on reopening.
	f.file.hashes.touch(0)
	if err := f.cut(blocksIn(from.Size)); err != nil {
		return err
	}
	var span [writeBlocks]change
	n, holes := 0, blocksIn(f.to.Size)-f.floor
	for c := range f.changes {
		if c.block() >= f.floor {
			holes--
		}
		if n == writeBlocks || n > 0 && c.block() != span[n-1].block()+1 {
			if err := f.patch(span[:n]); err != nil {
				return err
			}
			n = 0
		}
		span[n], n = c, n+1
	}
	if n > 0 {
		if err := f.patch(span[:n]); err != nil {
			return err
		}
	}
	// A hole would look like free space, and a later write that does not grow the file would need it.
	if holes > 0 {
		if err := f.file.Allocate(f.to.Size); err != nil {
			return err
		}
	}
	return f.resize()
}

// checkSum refuses deltas that were made from another version, before any reaches the file.
func (f *flush) checkSum(from Version) error {
	if f.blurred {
		return nil
	}
	sum := from.Sum ^ f.file.hashes.sumFrom(f.floor)
	for c := range f.changes {
		if sum ^= f.hash(c); c.block() < f.floor {
			sum ^= f.file.hashes.get(c.block())
		}
	}
	if sum != f.to.Sum {
		return damaged("deltas up to index %d do not follow from %s", f.index, f.store.dir)
	}
	return nil
}

// cut drops the blocks from the plan's floor on. A blur may have some beyond the version's end.
func (f *flush) cut(end int64) error {
	for no := f.floor; no < end; no++ {
		if err := f.preserve(no); err != nil {
			return err
		}
	}
	size, err := f.file.Size()
	if err != nil || size <= f.floor*blockSize {
		return err
	}
	return f.file.Truncate(f.floor * blockSize)
}

// patch rewrites adjacent blocks, with at most one read and one write.
func (f *flush) patch(span []change) error {
	f.store.pool.options.Pacer.Yield()
	first := span[0].block()
	var ready [writeBlocks]bool
	lo, hi := len(span), 0 // the blocks to read
	for i, c := range span {
		if err := f.preserve(c.block()); err != nil {
			return err
		}
		ready[i] = f.head != nil && f.head.copyOut(c.block(), f.hash(c), f.block(i))
		switch {
		case ready[i]:
		case c.block() >= f.floor:
			clear(f.block(i)[:])
		default:
			lo, hi = min(lo, i), i+1
		}
	}
	if lo < hi {
		clear(ready[lo:hi])
		if err := f.read(f.buffer[lo*blockSize:hi*blockSize], first+int64(lo)); err != nil {
			return err
		}
	}
	for i, c := range span {
		if ready[i] {
			continue
		}
		if err := f.apply(c, f.block(i)); err != nil {
			return err
		}
		// One hash checks both the old block and the patches: rot that they did not overwrite
		// shows here, and rot that they did is gone.
		if !f.blurred {
			if err := f.store.verify(c.block(), f.block(i), f.hash(c)); err != nil {
				return err
			}
		}
	}
	off := first * blockSize
	n, err := f.file.WriteAt(f.buffer[:min(int64(len(span))*blockSize, f.to.Size-off)], off)
	if off >= f.store.flushed.Size {
		f.store.reached.Add(int64(n))
	}
	return err
}

// fetchAhead is how many blocks a flush asks of the disk at once.
const fetchAhead = 32

// read fills p from a block on. If the page cache lacks that, it probably lacks the plan's next
// blocks too, and the disk can fetch them side by side.
func (f *flush) read(p []byte, no int64) error {
	if f.file.ReadCached(p, no*blockSize) {
		return f.store.note(no, int64(len(p))/blockSize, nil)
	}
	if no >= f.fetched {
		keys := f.from(no)
		for n := 0; n < fetchAhead && len(keys) > 0 && keys[0].block() < f.floor; n++ {
			var c change
			c, keys = firstChange(keys)
			f.file.Prefetch(c.block()*blockSize, blockSize)
			f.fetched = c.block() + 1
		}
	}
	return f.file.readBlocks(p, no)
}

func (f *flush) block(i int) *[blockSize]byte { return (*[blockSize]byte)(f.buffer[i*blockSize:]) }

// resize sets the file's size, where the writes have not done so.
func (f *flush) resize() error {
	size, err := f.file.Size()
	if err != nil || size == f.to.Size {
		return err
	}
	return f.file.Truncate(f.to.Size)
}

func (f *flush) updateHashes() {
	hashes := f.file.hashes
	hashes.resize(f.floor)
	hashes.resize(blocksIn(f.to.Size))
	for c := range f.changes {
		hashes.set(c.block(), f.hash(c))
		f.store.written.add(c.block())
	}
}

// preserve saves a block for the snapshots that still need it, before the file loses it.
func (f *flush) preserve(no int64) error {
	s := f.store
	needs := func(v *Snapshot) bool { return v.needs(no, f.index) }
	s.mu.Lock()
	needed := slices.ContainsFunc(s.snapshots, needs)
	s.mu.Unlock()
	if !needed {
		return nil
	}
	old := s.pool.frames.get()
	defer s.pool.frames.release(old)
	if err := f.file.readBlocks(old.data[:], no); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.snapshots {
		if needs(v) {
			v.save(no, old, f.file.hashes.get(no))
		}
	}
	return nil
}
