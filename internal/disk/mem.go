package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Op names a call, for fault injection.
type Op string

// The calls that can be made to fail.
const (
	OpOpen     Op = "open"
	OpRead     Op = "read"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpAllocate Op = "allocate"
	OpSync     Op = "sync"
	OpRename   Op = "rename"
	OpRemove   Op = "remove"
	OpMkdir    Op = "mkdir"
	OpList     Op = "list"
	OpSyncDir  Op = "syncdir"
)

// Mem is a disk in memory that can lose power, fill up, rot and fail. It promises no more than
// the package comment does, which is less than ext4 gives. The same calls on the same random
// source have the same results.
type Mem struct {
	mu       sync.Mutex
	rng      *rand.Rand
	root     *inode
	unsynced []nameChange // oldest first
	boot     int          // handles from earlier boots are dead
	capacity int64
	used     int64 // the sizes of all files that have a name
	handles  int
	clock    int64 // moves with each change of a file
	fault    func(Op, string) error
}

// An inode is a directory if it has names, and otherwise a file.
type inode struct {
	names, durableNames map[string]*inode

	now, durable     contents
	unsynced         []change // turn durable into now
	unlinked         bool
	written, changed int64 // by Mem.clock
}

func newDir() *inode {
	return &inode{names: map[string]*inode{}, durableNames: map[string]*inode{}}
}

type slot struct {
	dir  *inode
	name string
}

// A nameChange atomically empties one slot and fills another. Either may be the zero slot.
type nameChange struct {
	from, to slot
	node     *inode
}

func (c nameChange) persist() {
	if c.from.dir != nil {
		delete(c.from.dir.durableNames, c.from.name)
	}
	if c.to.dir != nil {
		c.to.dir.durableNames[c.to.name] = c.node
	}
}

// slotSet tracks dependencies: changes to one name reach the disk in order.
type slotSet map[slot]bool

func (s slotSet) touches(c nameChange) bool { return s[c.from] || s[c.to] }

func (s slotSet) add(c nameChange) {
	s[c.from], s[c.to] = true, true
	delete(s, slot{})
}

// NewMem returns an empty disk of one TiB. It draws from rng only in PowerLoss.
func NewMem(rng *rand.Rand) *Mem { return &Mem{rng: rng, root: newDir(), capacity: 1 << 40} }

// SetCapacity sets the size of the disk. If that is less than Used, no file can grow.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Used returns the sum of the sizes of all files.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// OpenFiles returns the number of handles that were opened since the last boot and not closed.
func (m *Mem) OpenFiles() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.handles
}

// SetFault has fault consulted before every call: if it returns an error, the call fails with it
// and has no effect. It runs with no lock held, so it may block, or Clone the disk. Nil removes it.
func (m *Mem) SetFault(fault func(op Op, path string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// do runs one call under the lock, unless a fault is injected.
func (m *Mem) do(op Op, name string, call func() error) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if fault := m.fault; fault != nil {
		func() {
			m.mu.Unlock()
			defer m.mu.Lock()
			err = fault(op, name)
		}()
		// A directory is opened to be synced, and a lack of descriptors stops it before the sync.
		if op == OpSync || op == OpSyncDir && !errors.Is(err, syscall.EMFILE) {
			err = syncError(err)
		}
	}
	if err == nil {
		err = call()
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

// PowerLoss keeps what was synced and a random part of the rest. Open handles stop working.
func (m *Mem) PowerLoss() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.losePower(m.luck)
}

// Synced returns a copy that holds only what was synced: what any power loss would leave.
func (m *Mem) Synced() *Mem {
	c := m.Clone()
	c.losePower(func() func() bool { return func() bool { return false } })
	return c
}

func (m *Mem) losePower(luck func() func() bool) {
	survives, lost := luck(), slotSet{}
	for _, c := range m.unsynced {
		if lost.touches(c) || !survives() {
			lost.add(c)
		} else {
			c.persist()
		}
	}
	m.unsynced, m.used, m.handles = nil, 0, 0
	m.boot++
	m.reboot(m.root, luck)
}

// luck returns a coin. Losing all and losing nothing are the likeliest outcomes on real disks, and
// a fair coin would almost never produce them.
func (m *Mem) luck() func() bool {
	odds := [...]float64{0, 1, 0.5, 0.95}[m.rng.IntN(4)]
	return func() bool { return m.rng.Float64() < odds }
}

func (m *Mem) reboot(n *inode, luck func() func() bool) {
	n.unlinked = false
	if n.names == nil {
		if len(n.unsynced) > 0 {
			n.tear(luck())
		}
		m.used += n.now.size
		return
	}
	n.names = maps.Clone(n.durableNames)
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		m.reboot(n.names[name], luck)
	}
}

// Clone returns an independent copy with the same random source and no fault. What is unsynced
// here is unsynced there: the copy is what a killed process leaves behind.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := inodeCopies{}
	c := &Mem{rng: m.rng, root: copies.of(m.root), capacity: m.capacity, used: m.used, clock: m.clock}
	for _, u := range m.unsynced {
		u.from.dir, u.to.dir, u.node = copies.of(u.from.dir), copies.of(u.to.dir), copies.of(u.node)
		c.unsynced = append(c.unsynced, u)
	}
	return c
}

type inodeCopies map[*inode]*inode

func (copies inodeCopies) of(n *inode) *inode {
	if n == nil || copies[n] != nil {
		return copies[n]
	}
	c := &inode{
		names: maps.Clone(n.names), durableNames: maps.Clone(n.durableNames),
		now: n.now.clone(), durable: n.durable.clone(),
		unsynced: slices.Clone(n.unsynced), unlinked: n.unlinked, written: n.written, changed: n.changed,
	}
	copies[n] = c
	for _, names := range []map[string]*inode{c.names, c.durableNames} {
		for name, child := range names {
			names[name] = copies.of(child)
		}
	}
	return c
}

// Files returns the path of every file, sorted.
func (m *Mem) Files() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	var paths []string
	m.root.walk(".", func(name string, _ *inode) { paths = append(paths, name) })
	slices.Sort(paths)
	return paths
}

func (n *inode) walk(name string, visit func(string, *inode)) {
	if n.names == nil {
		visit(name, n)
	}
	for base, child := range n.names {
		child.walk(path.Join(name, base), visit)
	}
}

// FlipBit inverts one bit of a file, counted from its start, on the disk and in the cache.
func (m *Mem) FlipBit(name string, bit int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.find(name)
	if n == nil || bit < 0 || bit/8 >= n.now.size {
		return &fs.PathError{Op: "flip", Path: name, Err: fs.ErrNotExist}
	}
	n.now.flip(bit)
	n.durable.flip(bit)
	return nil
}

func (m *Mem) find(name string) *inode {
	n := m.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if n != nil && part != "." {
			n = n.names[part]
		}
	}
	return n
}

// slot resolves all but the last part of a path.
func (m *Mem) slot(name string) (slot, error) {
	parent, base := path.Split(path.Clean(name))
	dir := m.find(parent)
	if dir == nil || dir.names == nil {
		return slot{}, syscall.ENOENT
	}
	return slot{dir, base}, nil
}

func (m *Mem) link(at slot, n *inode) *inode {
	at.dir.names[at.name] = n
	m.unsynced = append(m.unsynced, nameChange{to: at, node: n})
	return n
}

func (m *Mem) release(n *inode) {
	n.walk("", func(_ string, file *inode) {
		m.used -= file.now.size
		file.unlinked = true
	})
}

// Open implements FS.
func (m *Mem) Open(name string, mode Mode) (f File, err error) {
	err = m.do(OpOpen, name, func() error {
		at, err := m.slot(name)
		if err != nil {
			return err
		}
		n := at.dir.names[at.name]
		switch {
		case n == nil && mode&Create == 0:
			return syscall.ENOENT
		case n == nil:
			n = m.link(at, &inode{})
		case n.names != nil:
			return syscall.EISDIR
		}
		m.handles++
		f = &memFile{disk: m, node: n, name: name, boot: m.boot, direct: mode&Direct != 0}
		return nil
	})
	return f, err
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	return m.do(OpRename, from, func() error {
		n, old := m.find(from), m.find(to)
		target, err := m.slot(to)
		switch {
		case n == nil || err != nil:
			return syscall.ENOENT
		case n == old:
			return nil
		case old != nil && (old.names != nil || n.names != nil):
			return syscall.EEXIST
		case old != nil:
			m.release(old)
		}
		source, _ := m.slot(from)
		delete(source.dir.names, source.name)
		target.dir.names[target.name] = n
		m.clock += clockStep
		n.changed = m.clock
		m.unsynced = append(m.unsynced, nameChange{from: source, to: target, node: n})
		return nil
	})
}

// RemoveAll implements FS.
func (m *Mem) RemoveAll(name string) error {
	return m.do(OpRemove, name, func() error {
		if at, err := m.slot(name); err == nil && at.dir.names[at.name] != nil {
			m.remove(at)
		}
		return nil
	})
}

// remove unlinks a tree name by name, so that a power loss can leave any part of it.
func (m *Mem) remove(at slot) {
	n := at.dir.names[at.name]
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		m.remove(slot{n, name})
	}
	m.release(n)
	delete(at.dir.names, at.name)
	m.unsynced = append(m.unsynced, nameChange{from: at})
}

// MkdirAll implements FS.
func (m *Mem) MkdirAll(name string) error {
	return m.do(OpMkdir, name, func() error {
		dir := m.root
		for part := range strings.SplitSeq(path.Clean(name), "/") {
			switch next := dir.names[part]; {
			case part == ".":
			case next == nil:
				dir = m.link(slot{dir, part}, newDir())
			case next.names == nil:
				return syscall.ENOTDIR
			default:
				dir = next
			}
		}
		return nil
	})
}

// List implements FS.
func (m *Mem) List(name string) (names []string, err error) {
	err = m.do(OpList, name, func() error {
		dir := m.find(name)
		if dir == nil {
			return syscall.ENOENT
		}
		if dir.names == nil {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(dir.names))
		return nil
	})
	return names, err
}

// SyncDir implements FS.
func (m *Mem) SyncDir(name string) error {
	return m.do(OpSyncDir, name, func() error {
		dir := m.find(name)
		if dir == nil {
			return syscall.ENOENT
		}
		due, needed := make([]bool, len(m.unsynced)), slotSet{}
		for i, c := range slices.Backward(m.unsynced) {
			if due[i] = c.from.dir == dir || c.to.dir == dir || needed.touches(c); due[i] {
				needed.add(c)
			}
		}
		rest := m.unsynced[:0]
		for i, c := range m.unsynced {
			if due[i] {
				c.persist()
			} else {
				rest = append(rest, c)
			}
		}
		m.unsynced = rest
		return nil
	})
}

// Space implements FS.
func (m *Mem) Space() (free, total int64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.capacity-m.used, 0), m.capacity, nil
}

// Times implements FS.
func (m *Mem) Times(name string) (written, changed int64, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.find(name); n != nil {
		return n.written, n.changed, nil
	}
	return 0, 0, syscall.ENOENT
}

// SetWritten implements FS.
func (m *Mem) SetWritten(name string, written int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.find(name); n != nil {
		m.touch(n)
		n.written = written
		return nil
	}
	return syscall.ENOENT
}

// clockStep gives each change another second, and another fraction of one.
const clockStep = 1_000_000_001

func (m *Mem) touch(n *inode) {
	m.clock += clockStep
	n.written, n.changed = m.clock, m.clock
}
