package pages

import (
	"errors"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// An Outcome is where a store's files stand.
type Outcome struct {
	Position
	// Plain says that name.db alone is the database. Otherwise Hot is the size of the hot file.
	Plain bool
	Hot   int64
	// Partial says that a checkpoint has stopped short of the index that it was given.
	Partial bool
}

// Caching says which of a store's files are worth the page cache after a checkpoint.
type Caching uint8

const (
	// CacheNothing has the hot file read and written past the page cache. So it is, short of CacheAll, if the store
	// holds those blocks itself.
	CacheNothing Caching = iota
	// CacheHot keeps what the next checkpoint will read, and a new leader would.
	CacheHot
	// CacheUsed is for a leader, and also keeps name.db until the hot file has what writes need.
	CacheUsed
	CacheAll
)

// coldAfter is how many checkpoints a block stays in the hot file without a change. Carrying it along
// that often costs as much as the one operation that puts it in name.db. Neighbours share theirs,
// and so go sooner.
const coldAfter = 4

// A writer is the working memory of one Checkpoint or Fold.
type writer struct {
	replay
	store *Store
	from  *checkpoint
	head  *Head // may be nil
	// guards are the manifests whose blocks in name.db must stay as they are (rule 2).
	guards  []*manifest
	next    *manifest
	partial bool
	// home lists the blocks that go to name.db.
	home   []uint32
	buffer []byte // a span, aligned for direct I/O
	// landed is the store's count of deltas as of from, and maxChanged the blocks for which the disk has room.
	landed     uint64
	maxChanged int64

	// captured takes the place of the replay, unless it is nil: see capture.go. It may be of a follower that has been
	// gathered in reserved bytes. holds says that the store will have the hot blocks in memory afterwards.
	captured *capture
	gathered *follower
	reserved int64
	holds    bool
}

var writers = sync.Pool{New: func() any { return &writer{buffer: disk.Aligned(spanBytes)} }}

// Checkpoint makes the deltas up to an index durable, frees their memory, and returns the last of
// them. It stops short if memory or the disk would not hold the work, but takes at least one. After
// an error it can be called again.
func (s *Store) Checkpoint(upTo uint64, caching Caching) (Outcome, error) {
	out, err := s.checkpoint(upTo, caching)
	if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, disk.ErrSync) {
		return out, err
	}
	// The hot file that it would have replaced may be all that is in the way.
	if folded, foldErr := s.Fold(); errors.Is(foldErr, disk.ErrSync) {
		return out, foldErr
	} else if !folded.Plain {
		return out, err
	}
	return s.checkpoint(upTo, caching)
}

func (s *Store) checkpoint(upTo uint64, caching Caching) (Outcome, error) {
	defer s.DropCapture()
	return s.write(func(w *writer) (err error) {
		s.mu.Lock()
		pending, reached := s.pending.clone(), s.base
		w.head, w.landed = s.head, s.landed
		s.mu.Unlock()
		defer pending.release()
		if s.closed.Load() {
			return ErrClosed // and its deltas may be gone
		}
		free, _, err := s.pool.fs.Space()
		if err != nil {
			return err
		}
		w.maxChanged = free/blockSize/4 - int64(len(w.from.manifest.hot)) // other checkpoints need room too

		defer func() { w.endCapture(err == nil) }()
		taken, captured, err := w.takeCaptured(&pending, upTo, &reached, caching)
		if err == nil && !captured {
			taken, err = w.take(&pending, upTo, &reached)
		}
		if err != nil {
			return err
		}
		next := w.from
		if w.to.Index > w.from.index {
			w.place(coldAfter)
			if next, err = w.publish(caching); err != nil {
				return err
			}
		}
		w.finish(next, reached, taken)
		return nil
	})
}

// Fold puts the hot blocks of the latest checkpoint in name.db, unless a snapshot of an earlier one
// still reads any of them from there. It needs no more of the disk than the hashes take.
func (s *Store) Fold() (Outcome, error) {
	return s.write(func(w *writer) error {
		if w.place(0); len(w.home) == 0 || len(w.next.hot) > 0 {
			// Half a fold would need room for a second hot file.
			return w.removeLeftovers()
		}
		next, err := w.publish(CacheAll)
		if err == nil {
			w.finish(next, s.position(), tally{})
		}
		return err
	})
}

func (s *Store) write(work func(*writer) error) (Outcome, error) {
	w := writers.Get().(*writer)
	w.store, w.from, w.partial = s, s.pool.hold(s), false
	defer func() {
		s.pool.release(w.from)
		w.free()
		w.plan.reset(Position{})
		w.store, w.from, w.head, w.guards, w.next, w.frames = nil, nil, nil, nil, nil, nil
		writers.Put(w)
	}()
	trusted, err := false, w.from.open()
	if err == nil {
		trusted, err = s.trusted()
	}
	defer func() {
		if trusted && !errors.Is(err, disk.ErrSync) {
			s.pool.Vouch(s.dir, s.name)
		}
	}()
	if err == nil {
		err = w.secureNames()
	}
	if err == nil {
		w.reset(w.from)
		w.pacer = s.pool.options.Pacer
		w.guards = append(s.pool.inUse(s), s.unsure...)
		err = work(w)
	}
	if err != nil {
		return Outcome{Position: s.position()}, s.report(err)
	}
	plain, err := w.trim()
	out := Outcome{Position: s.position(), Plain: plain, Partial: w.partial}
	if hot := len(w.from.manifest.hot); hot > 0 {
		out.Hot = w.from.slotOffset(hot)
	}
	return out, err
}

// secureNames survives a power loss after the crash of a process, whose last rename this one may have
// found and will build on. It does the same for the names of a database that was created empty.
func (w *writer) secureNames() error {
	s := w.store
	if at := s.position(); !s.named && (at.Version.Size == 0 || w.from.index > at.Index) {
		if err := disk.SyncDirs(s.pool.fs, s.dir); err != nil {
			return err
		}
	}
	s.named = true
	return nil
}

// A tally counts deltas, and what they weigh.
type tally struct {
	deltas uint64
	weight int64
}

// take plans as many deltas as it may, and moves reached past them.
func (w *writer) take(pending *queue, upTo uint64, reached *Position) (taken tally, _ error) {
	pool := w.store.pool
	for c := range pending.through(upTo) {
		h, _, err := parseHeader(c.delta)
		// Growth counts too: blocks that were cut off and come back are hot, unless a checkpoint
		// has cut the file in between.
		more := h.rewritten + max(0, blocksIn(h.version.Size)-blocksIn(w.to.Version.Size))
		if w.to.Index > w.from.index && (w.changed.len+more > w.maxChanged ||
			w.exchanging.len*blockSize > pool.options.MaxReplayBytes) {
			w.partial = true
			break
		}
		switch {
		case err != nil:
		case c.index > w.from.index:
			err = w.add(c)
		case c.index == w.from.index && h.version != w.from.version: // rule 3 skips the others
			err = damaged("%s is at version %x, not %x", w.store.dir, w.from.version, h.version)
		}
		if err != nil {
			return taken, err
		}
		*reached = Position{c.index, h.version}
		if taken.deltas, taken.weight = taken.deltas+1, taken.weight+c.weight(); taken.deltas%16 == 0 {
			pool.options.Pacer.Yield()
		}
	}
	return taken, w.finishPlan(w.from)
}

// place makes the next manifest, and decides which file each block goes to.
func (w *writer) place(coldAfter int) {
	from := w.from.manifest
	next := &manifest{index: w.to.Index, version: w.to.Version}
	end := next.blocks()
	next.hashes = make([]uint64, end)
	copy(next.hashes, from.hashes)
	w.next, w.home = next, w.home[:0]

	put := func(no uint32, age int, leaves bool) {
		needsOld := func(m *manifest) bool { return m.readsData(int64(no)) && m.hashes[no] != next.hashes[no] }
		if leaves && !slices.ContainsFunc(w.guards, needsOld) {
			w.home = append(w.home, no)
		} else {
			next.hot, next.ages = append(next.hot, no), append(next.ages, uint8(min(age, coldAfter)))
		}
	}
	slot := 0
	// carry places the old hot blocks below a number, none of which has changed.
	carry := func(below int64) {
		for slot < len(from.hot) && int64(from.hot[slot]) < below {
			run := 1
			for slot+run < len(from.hot) && int64(from.hot[slot+run]) < below &&
				from.hot[slot+run] == from.hot[slot]+uint32(run) {
				run++
			}
			for range run {
				age := int(from.ages[slot]) + 1
				put(from.hot[slot], age, age*run >= coldAfter)
				slot++
			}
		}
	}
	for no, hash := range w.changes {
		if next.hashes[no] = hash; no < from.blocks() {
			if carry(no); slot < len(from.hot) && int64(from.hot[slot]) == no {
				slot++
			}
			put(uint32(no), 0, false)
		}
	}
	carry(end)
	for no := from.blocks(); no < end; no++ {
		put(uint32(no), 0, true)
	}
}

// publish writes the next checkpoint, and makes it the one in force (rule 1).
func (w *writer) publish(caching Caching) (_ *checkpoint, err error) {
	s, fsys := w.store, w.store.pool.fs
	next := &checkpoint{store: s, manifest: w.next}
	next.data.guesses, next.hot.guesses = w.from.data.guesses, new(guesses)
	temp := path.Join(s.dir, tempName)
	defer func() {
		if err == nil {
			return
		}
		// After a failed sync nothing is tried, which could only hide that the node must stop.
		if next.close(); !errors.Is(err, disk.ErrSync) {
			_ = fsys.RemoveAll(temp) // or the next one will
		}
	}()
	if err := fsys.RemoveAll(path.Join(s.dir, repairName)); err != nil { // it never came into force
		return nil, err
	}
	// It is opened by name again, so that a file which has been removed is missed.
	if next.data.File, err = fsys.Open(dataPath(s.dir, s.name), disk.Scattered); err != nil {
		return nil, err
	}
	if err := w.writeHome(next.data.File); err != nil {
		return nil, err
	}
	cached := caching == CacheAll || caching != CacheNothing && !w.holds
	if next.hot.File, err = w.writeTemp(temp, !cached && len(w.next.hot) > 0); err != nil {
		return nil, err
	}
	next.cached = cached
	if err := w.rename(temp); err != nil {
		return nil, err
	}
	if caching <= CacheHot || caching == CacheUsed && w.settled() {
		// What has just been added to name.db has pages that are about to be hot.
		if caching <= CacheHot && !w.holds { // and its next checkpoint reads them past the cache
			next.data.Evict(w.next.version.Size)
		} else {
			next.data.Evict(w.from.version.Size)
		}
	}
	if len(next.manifest.hot) == 0 {
		closeFiles(next.hot.File)
		next.hot.File = nil
	}
	next.data.File, next.hot.File = asMovable(next.data.File), asMovable(next.hot.File)
	next.isOpen.Store(true)
	return next, nil
}

// writeTemp writes the next manifest's file under a name, and returns it open for reading.
func (w *writer) writeTemp(name string, direct bool) (disk.File, error) {
	fsys, mode := w.store.pool.fs, disk.Create|disk.Scattered
	if direct {
		mode = disk.Create | disk.Direct
	}
	f, err := fsys.Open(name, mode)
	if err != nil {
		return nil, err
	}
	if err := w.writeHot(f, direct); err != nil {
		closeFiles(f)
		return nil, err
	}
	if !direct {
		return f, nil
	}
	defer closeFiles(f)
	return fsys.Open(name, disk.Scattered)
}

// settled reports whether most of the blocks that have changed were hot already, and nobody is reading.
func (w *writer) settled() bool {
	var old, hot int
	for no := range w.changes {
		if _, ok := w.from.slot(no); ok {
			hot++
		}
		if no < w.from.blocks() {
			old++
		}
	}
	return 4*hot > 3*old && !w.store.read.Swap(false)
}

func (w *writer) rename(temp string) error {
	err := w.store.pool.fs.Rename(temp, path.Join(w.store.dir, w.next.fileName()))
	if errors.Is(err, syscall.ENOSPC) {
		return err // it has not happened, and may be tried for hours
	}
	if err == nil {
		err = w.secureRename()
	}
	if err != nil {
		w.doubt()
	}
	return err
}

func (w *writer) secureRename() error {
	s, fsys := w.store, w.store.pool.fs
	// Survives a power loss after the log has dropped the deltas, or name.db has lost what the last
	// checkpoint read from it.
	if err := fsys.SyncDir(s.dir); err != nil || len(w.next.hot) > 0 {
		return err
	}
	if w.from.hot.File == nil && len(s.unsure) == 0 {
		return nil
	}
	if err := fsys.RemoveAll(path.Join(s.dir, hotName)); err != nil {
		return err
	}
	// The same power loss would bring back a hot file, which goes before the hashes.
	return fsys.SyncDir(s.dir)
}

// doubt is for when the disk may have the next manifest in force, or the last.
func (w *writer) doubt() {
	s := w.store
	s.unsure = append(s.unsure, w.next)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsureFrom == nil && !s.closed.Load() {
		s.unsureFrom = s.pool.hold(s)
	}
}

// finish hands a checkpoint to the store's readers.
func (w *writer) finish(next *checkpoint, reached Position, taken tally) {
	s := w.store
	var done []*checkpoint
	s.mu.Lock()
	if next != w.from {
		s.pool.succeed(next)
		s.pool.holdings.replace(&s.holding)
		if done = append(done, w.from); s.unsureFrom != nil {
			done = append(done, s.unsureFrom)
		}
		w.from, s.unsure, s.unsureFrom = next, nil, nil
	}
	s.base, s.landed, s.hotBlocks = reached, s.landed+taken.deltas, len(next.manifest.hot)
	s.pending.drop(reached.Index, taken.weight)
	s.pendingBytes.Store(s.pending.weight)
	head, standby, landed := s.head, s.standby, s.landed
	s.mu.Unlock()
	if head != nil {
		head.checkpointed(landed, next.manifest, w.holds)
	}
	if standby != nil && !standby.checkpointed(landed, next.manifest) {
		s.StandDown()
	}
	for _, c := range done {
		s.pool.release(c)
	}
	s.pool.holdings.enforce()
}

// trim cuts off what no manifest reads of name.db, and reports whether the rest is the database.
func (w *writer) trim() (plain bool, _ error) {
	s, data := w.store, w.from.data.File
	var needed int64
	for _, m := range append(s.pool.inUse(s), s.unsure...) {
		needed = max(needed, m.version.Size)
	}
	size, err := data.Size()
	if err == nil && size > needed {
		size, s.sized, err = needed, false, data.Truncate(needed)
	}
	s.reached.Store(size)
	plain = size == w.from.version.Size && w.from.hot.File == nil && len(s.unsure) == 0
	if err == nil && plain && !s.sized {
		// Survives a power loss after the file was called plain. A process that was killed may have cut it.
		err = data.Sync()
		s.sized = err == nil
	}
	return plain && err == nil, err
}

// removeLeftovers removes what a crash has left of a checkpoint or a repair, and a hot file that is out of date.
func (w *writer) removeLeftovers() error {
	s := w.store
	err := errors.Join(s.pool.fs.RemoveAll(path.Join(s.dir, tempName)), s.pool.fs.RemoveAll(path.Join(s.dir, repairName)))
	if err == nil && w.from.hot.File == nil && len(s.unsure) == 0 {
		err = s.pool.fs.RemoveAll(path.Join(s.dir, hotName))
	}
	return err
}

// A slice of scattered work takes at most sliceOperations, which the disk does side by side.
const sliceOperations = 8

// writeHome writes the blocks that go to name.db.
func (w *writer) writeHome(data disk.File) error {
	size, err := data.Size()
	if err != nil {
		return err
	}
	grows := min(size, w.from.version.Size) < w.next.version.Size
	// A hole would look like free space, and a later fold would need it.
	if grows {
		if err := data.Allocate(w.next.version.Size); err != nil {
			return err
		}
		w.store.reached.Store(w.next.version.Size)
	}
	for blocks := w.home; len(blocks) > 0; {
		// starts has the position of each run of neighbours, and then the end of the last.
		starts, n := make([]int, 0, sliceOperations+1), 0
		for ; n < min(len(blocks), spanBlocks); n++ {
			if n == 0 || blocks[n] != blocks[n-1]+1 {
				if len(starts) == sliceOperations {
					break
				}
				starts = append(starts, n)
			}
		}
		if err := w.fill(w.buffer, blocks[:n]); err != nil {
			return err
		}
		starts = append(starts, n)
		if err := w.occupy(func() error { return w.writeRuns(data, blocks, starts) }); err != nil {
			return err
		}
		blocks = blocks[n:]
	}
	if !grows && len(w.home) == 0 {
		return nil
	}
	// Survives a power loss after the manifest that reads these blocks from here is in force.
	err = data.Sync()
	w.store.sized = err == nil
	return err
}

func (w *writer) writeRuns(data disk.File, blocks []uint32, starts []int) error {
	// The file is no longer than this unless an earlier version was, and then its padding is wanted.
	end, err := data.Size()
	for i := 0; i+1 < len(starts) && err == nil; i++ {
		run, off := w.buffer[starts[i]*blockSize:starts[i+1]*blockSize], int64(blocks[starts[i]])*blockSize
		_, err = data.WriteAt(run[:min(int64(len(run)), end-off)], off)
	}
	if err != nil {
		return err
	}
	first, last := int64(blocks[0]), int64(blocks[starts[len(starts)-1]-1])
	return data.WriteBack(first*blockSize, (last+1-first)*blockSize)
}

// writeHot writes the manifest, and the hot blocks after it.
func (w *writer) writeHot(f disk.File, direct bool) error {
	if err := f.Truncate(0); err != nil {
		return err
	}
	head, blocks := w.next.encode(), w.next.hot
	// One piece of the disk takes fewer operations to write and to read, and a full one says so now.
	if len(blocks) > spanBlocks {
		if err := f.Allocate(w.next.slotOffset(len(blocks))); err != nil {
			return err
		}
	}
	for off := int64(0); len(head) > 0 || len(blocks) > 0; {
		used := copy(w.buffer, head)
		n := min(len(blocks), (len(w.buffer)-used)/blockSize)
		if err := w.fill(w.buffer[used:], blocks[:n]); err != nil {
			return err
		}
		span := w.buffer[:used+n*blockSize]
		err := w.occupy(func() error {
			if _, err := f.WriteAt(span, off); err != nil || direct {
				return err
			}
			return f.WriteBack(off, int64(len(span)))
		})
		if err != nil {
			return err
		}
		head, blocks, off = head[used:], blocks[n:], off+int64(len(span))
	}
	// Survives a power loss after the rename.
	return f.Sync()
}

// writeThrough leaves the kernel nothing to write later, ahead of the log.
func writeThrough(f disk.File, p []byte, off int64) error {
	if _, err := f.WriteAt(p, off); err != nil {
		return err
	}
	return f.WriteBack(off, int64(len(p)))
}

func (w *writer) occupy(work func() error) error {
	if w.store.closed.Load() {
		return ErrClosed
	}
	return w.store.pool.options.Pacer.Occupy(work)
}

// fill puts some blocks of the next version side by side in a buffer.
func (w *writer) fill(buffer []byte, blocks []uint32) error {
	for i, no := range blocks {
		no, block := int64(no), (*[blockSize]byte)(buffer[i*blockSize:])
		w.store.pool.options.Pacer.Yield()
		if w.captured.copyOut(no, block) || w.head != nil && w.head.copyOut(no, w.next.hashes[no], block) {
			continue
		}
		if _, err := w.read(w.from, no, block, w.load); err != nil {
			return err
		}
		w.forget(no)
	}
	return nil
}

func (w *writer) load(no int64, block *[blockSize]byte) error { return w.from.read(no, block, w.fetch) }

// fetch is the writer's [onMiss]. It brings in, with a block, others that it is going to need.
func (w *writer) fetch(no int64, from *source, off int64, read func() error) error {
	return w.occupy(func() error {
		if from == &w.from.hot || !w.changed.has(no) { // the latter was staged
			const span = spanBlocks * blockSize
			from.Prefetch(off-off%span, span)
			return read()
		}
		wanted := func(no int64) bool { return w.changed.has(no) && w.from.readsData(no) }
		first, _ := slices.BinarySearch(w.keys, key(no)<<32)
		budget, operations := int64(spanBlocks), 0
		for keys := w.keys[first:]; budget > 0 && operations < sliceOperations; operations++ {
			end := no + 1
			for next := end; next-no < budget && next-end <= maxGap; next++ {
				if wanted(next) {
					end = next + 1
				}
			}
			from.Prefetch(no*blockSize, (end-no)*blockSize)
			budget -= end - no
			for no = end; !wanted(no); no = keys[0].block() {
				n, _ := slices.BinarySearch(keys, key(no+1)<<32)
				if keys = keys[n:]; len(keys) == 0 || keys[0].block() >= w.from.blocks() {
					return read()
				}
			}
		}
		return read()
	})
}
