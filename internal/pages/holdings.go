package pages

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A tenant may keep its snapshots open, and each holds on to the past: images that the head has
// replaced, deltas that a checkpoint has freed, files that have lost their name. All of that is
// counted for the node. Files that the disk has no room for move into memory, if that has. When it is
// still too much, snapshots of the database that holds the most are ended.
//
// Snapshots for copying are not counted here, and no tenant can end them. Their callers bound how
// many there are. While one keeps a hot file, that is not counted either: to end others would not free it.

// maxReplaced bounds one database's replaced hot files, as a multiple of its size, once the databases
// beyond that bound keep more than holdings.little between them.
const maxReplaced = 4

// holdings is the node's account.
type holdings struct {
	maxMemory int64
	maxDisk   atomic.Int64
	// little is how much disk the databases beyond maxReplaced may keep, if the disk has the room.
	little int64

	mu     sync.Mutex // taken after Store.mu, and held over nothing but Pool.mu
	stores []*holding // those with snapshots
	moves  bool       // some file may be leaving
}

// A holding is one store's part. All but images is guarded by holdings.mu.
type holding struct {
	// images counts the frames that only snapshots have.
	images atomic.Int64
	// snapshots are in the order of their making, and so of their checkpoints.
	snapshots []*Snapshot
	// own sums those of the snapshots. past is the memory of their replaced checkpoints, with the
	// deltas that followed those, and disk the size of the hot files that are not counted in past.
	// size is the largest database.
	own, past, disk, size int64
	// discarded says that name.db has lost its name too. disk then includes it, unless
	// every checkpoint has it in memory. moved is the part of past that those copies take.
	discarded bool
	moved     int64
	// leased says that no snapshot is ended for the disk that it keeps.
	leased bool
}

// A place is where one of a checkpoint's files is kept. It is guarded by holdings.mu.
type place int

const (
	onDisk   place = iota
	leaving        // counted as memory, until MoveReplaced has put it there
	inMemory       // or on its way
)

// hotSize is that of the hot file of an open checkpoint.
func (c *checkpoint) hotSize() int64 { return c.slotOffset(len(c.manifest.hot)) }

// dataSize is how much of name.db it may read.
func (c *checkpoint) dataSize() int64 { return c.blocks() * blockSize }

// A share is one snapshot's part. It is guarded by holdings.mu.
type share struct {
	from   *checkpoint // nil if it is not counted
	copies *checkpoint // set instead, if it is for copying
	// own is the memory that nothing else has, and deltas that of its queue.
	own, deltas int64
	replaced    bool
}

func (h *holding) memory() int64 { return h.own + h.past + h.images.Load()*blockSize }

func (h *holding) recount() {
	h.own, h.past, h.disk, h.size, h.moved = 0, 0, 0, 0, 0
	var last share
	var dataOnDisk bool
	for _, v := range h.snapshots {
		if h.own += v.share.own; !v.share.replaced {
			continue
		}
		if c := v.share.from; c != last.from {
			hot := len(c.manifest.hot)
			h.past += manifestSize(int64(hot), c.blocks())
			if c.place >= leaving {
				h.past += c.hotSize()
			} else if c.copiers == 0 {
				h.disk += int64(hot) * blockSize
			}
			if c.dataPlace >= leaving {
				h.moved += c.dataSize()
			} else {
				dataOnDisk = true
			}
			h.size, last = max(h.size, c.version.Size), share{from: c}
		}
		// Snapshots of one checkpoint have the same deltas, as far as each goes.
		h.past += max(0, v.share.deltas-last.deltas)
		last.deltas = max(last.deltas, v.share.deltas)
	}
	if h.past += h.moved; h.discarded && dataOnDisk {
		h.disk += h.size
	}
}

// add counts a new snapshot. The caller holds Store.mu, so that its checkpoint is the latest.
func (a *holdings) add(v *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	h := &v.store.holding
	if len(h.snapshots) == 0 {
		a.stores = append(a.stores, h)
	}
	h.snapshots, v.share = append(h.snapshots, v), share{from: v.from, deltas: v.pending.size()}
}

// remove may be repeated.
func (a *holdings) remove(v *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := v.share.copies; c != nil {
		c.copiers--
	} else if v.share.from == nil {
		return
	}
	a.uncount(v, share{})
}

// exempt stops counting a snapshot that is for copying.
func (a *holdings) exempt(v *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := v.share.from; c != nil {
		c.copiers++
		a.uncount(v, share{copies: c})
	}
}

// uncount leaves a snapshot with that share. It needs a.mu.
func (a *holdings) uncount(v *Snapshot, left share) {
	h := &v.store.holding
	v.share = left
	h.snapshots = slices.DeleteFunc(h.snapshots, func(other *Snapshot) bool { return other == v })
	if h.recount(); len(h.snapshots) == 0 {
		a.stores = slices.DeleteFunc(a.stores, func(other *holding) bool { return other == h })
	}
}

// charge sets the memory that a snapshot has for itself.
func (a *holdings) charge(v *Snapshot, own int64) {
	a.mu.Lock()
	if v.share.from != nil {
		v.store.holding.own += own - v.share.own
		v.share.own = own
	}
	a.mu.Unlock()
	a.enforce()
}

// replace reports that all of a store's snapshots are now of earlier checkpoints. The caller holds
// Store.mu.
func (a *holdings) replace(h *holding) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, v := range h.snapshots {
		v.share.replaced = true
	}
	h.recount()
}

// discard lets those of a store's snapshots outlast it that have its files open.
func (a *holdings) discard(h *holding) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, v := range h.snapshots {
		if v.share.from.isOpen.Load() {
			v.share.replaced = true
			v.outlasts.Store(true)
		}
	}
	h.discarded = true
	h.recount()
}

// enforce ends snapshots until the rest fit. The caller must not hold Store.mu.
func (a *holdings) enforce() {
	for v := a.surplus(); v != nil; v = a.surplus() {
		v.expire()
	}
}

// surplus returns the next snapshot to end, or nil.
func (a *holdings) surplus() *Snapshot {
	a.mu.Lock()
	defer a.mu.Unlock()
	var memory, disk, greedyDisk int64
	var greedy *holding
	for _, h := range a.stores {
		if memory, disk = memory+h.memory(), disk+h.disk; h.disk > maxReplaced*h.size {
			if greedyDisk += h.disk; greedy == nil || h.disk > greedy.disk {
				greedy = h
			}
		}
	}
	if greedyDisk > a.little {
		return greedy.snapshots[0]
	}
	if disk > a.maxDisk.Load() {
		memory, disk = a.leaveDisk(memory, disk)
	}
	for _, h := range a.stores {
		if h.leased {
			disk -= h.disk
		}
	}
	switch {
	case disk > max(a.maxDisk.Load(), 0):
		unleased := slices.DeleteFunc(slices.Clone(a.stores), func(h *holding) bool { return h.leased })
		return slices.MaxFunc(unleased, inTheWayOfRoom).snapshots[0]
	case memory <= a.maxMemory:
		return nil
	}
	// A name.db has only the memory that no other database's snapshots want.
	h := slices.MaxFunc(a.stores, func(x, y *holding) int {
		return cmp.Or(cmp.Compare(x.moved, y.moved), cmp.Compare(x.memory(), y.memory()))
	})
	if 2*h.own > h.memory() {
		return h.snapshots[len(h.snapshots)-1] // there are too many, and the oldest must get to its end
	}
	for _, v := range h.snapshots {
		if v.share.replaced && 2*v.share.deltas > h.memory() {
			return v // it followed a large write, and to end older ones would free none of that
		}
	}
	return h.snapshots[0] // which holds the most of the past
}

// inTheWayOfRoom orders holdings on a full disk. Memory counts too, since the want of it keeps hot files
// there. Those that keep a name.db go first, wherever it is.
func inTheWayOfRoom(x, y *holding) int {
	discarded := func(h *holding) int64 {
		if h.discarded {
			return h.size
		}
		return 0
	}
	return cmp.Or(cmp.Compare(discarded(x), discarded(y)), cmp.Compare(x.disk+x.memory(), y.disk+y.memory()))
}

// leaveDisk picks the files that are to move into memory, and returns the new totals. It needs a.mu.
func (a *holdings) leaveDisk(memory, disk int64) (_, _ int64) {
	for _, h := range a.stores {
		for _, v := range h.snapshots {
			c := v.share.from
			if !v.share.replaced || c.place != onDisk || c.copiers > 0 || len(c.manifest.hot) == 0 ||
				disk <= a.maxDisk.Load() || memory+c.hotSize() > a.maxMemory {
				continue
			}
			c.place, a.moves = leaving, true
			memory, disk = memory+c.hotSize(), disk-int64(len(c.manifest.hot))*blockSize
			h.recount()
		}
	}
	for _, h := range a.stores {
		if h.discarded && disk > a.maxDisk.Load() {
			moved, kept := h.moved, h.disk
			a.moves = h.leaveData(a.maxMemory-memory) || a.moves
			memory, disk = memory+h.moved-moved, disk+h.disk-kept
		}
	}
	return memory, disk
}

// leaveData picks name.db to move, if some room takes a copy for each checkpoint that has it open.
func (h *holding) leaveData(room int64) bool {
	var readers []*checkpoint
	for _, v := range h.snapshots {
		if c := v.share.from; v.share.replaced && c.dataPlace == onDisk && !slices.Contains(readers, c) {
			readers, room = append(readers, c), room-c.dataSize()
		}
	}
	if room < 0 || len(readers) == 0 {
		return false
	}
	for _, c := range readers {
		c.dataPlace = leaving
	}
	h.recount()
	return true
}

// Lease says whether the store's snapshots may keep files on a disk that has no room for them, if memory
// has none either. It may follow Close.
func (s *Store) Lease(leased bool) {
	a := &s.pool.holdings
	a.mu.Lock()
	defer a.mu.Unlock()
	s.holding.leased = leased
}

// EndIdle ends the store's snapshots that no query is reading. It may follow Close.
func (s *Store) EndIdle() {
	a := &s.pool.holdings
	a.mu.Lock()
	snapshots := slices.Clone(s.holding.snapshots)
	a.mu.Unlock()
	for _, v := range snapshots {
		if !v.queried.Load() {
			v.expire()
		}
	}
}

// LimitReplaced sets how much of the disk snapshots may keep in files that have been replaced. It
// reports whether some of those wait for MoveReplaced.
func (p *Pool) LimitReplaced(bytes int64) (moves bool) {
	a := &p.holdings
	a.maxDisk.Store(bytes)
	a.enforce()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.moves
}

// MoveReplaced reads the files that the disk has no room for into memory, and closes them. If one
// cannot be read, its snapshots are ended.
func (p *Pool) MoveReplaced() {
	for m := p.nextMove(); m.of != nil; m = p.nextMove() {
		if err := m.file.(*movable).move(m.size, p.options.Pacer); err != nil {
			for _, v := range m.snapshots {
				v.expire()
			}
		}
		p.release(m.of)
	}
}

// A move is one file of a checkpoint, and those who read it.
type move struct {
	of        *checkpoint
	file      disk.File
	size      int64
	snapshots []*Snapshot
}

// nextMove returns one whose checkpoint the caller must release, if it has any.
func (p *Pool) nextMove() (m move) {
	a := &p.holdings
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, h := range a.stores {
		for _, v := range h.snapshots {
			if c := v.share.from; c == m.of || m.of == nil && (c.place == leaving || c.dataPlace == leaving) {
				m.of, m.snapshots = c, append(m.snapshots, v)
			}
		}
	}
	c := m.of
	if a.moves = c != nil; !a.moves {
		return m
	}
	if c.place == leaving {
		c.place, m.file, m.size = inMemory, c.hot.File, c.hotSize()
	} else {
		c.dataPlace, m.file, m.size = inMemory, c.data.File, c.dataSize()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c.holders++
	return m
}
