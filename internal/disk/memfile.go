package disk

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// sectorSize is the unit that a power loss keeps or loses whole.
const sectorSize = 512

// A block is immutable once a file holds it, which makes syncs and clones cheap. Nil is zeros.
type block [Alignment]byte

type contents struct {
	size   int64
	blocks []*block // zero beyond size; may stop short of it
}

func (c *contents) clone() contents { return contents{c.size, slices.Clone(c.blocks)} }

func (c *contents) block(i int64) *block {
	if i >= int64(len(c.blocks)) {
		return nil
	}
	return c.blocks[i]
}

// edit returns a copy of block i, and puts it in the original's place.
func (c *contents) edit(i int64) *block {
	b := new(block)
	if old := c.block(i); old != nil {
		*b = *old
	}
	c.put(i, b)
	return b
}

func (c *contents) put(i int64, b *block) {
	for int64(len(c.blocks)) <= i {
		c.blocks = append(c.blocks, nil)
	}
	c.blocks[i] = b
}

func (c *contents) resize(size int64) {
	if size < c.size {
		c.blocks = c.blocks[:min(int64(len(c.blocks)), (size+Alignment-1)/Alignment)]
		if c.block(size/Alignment) != nil {
			clear(c.edit(size / Alignment)[size%Alignment:])
		}
	}
	c.size = size
}

func (c *contents) flip(bit int64) {
	if at := bit / 8; at < c.size {
		c.edit(at / Alignment)[at%Alignment] ^= 1 << (bit % 8)
	}
}

// A change wrote [from, to) inside one block or, without a block, set the size to `to`.
type change struct {
	from, to int64
	block    *block // as the write left it
}

func (n *inode) sync() {
	if len(n.unsynced) > 0 {
		n.durable = contents{n.now.size, append(n.durable.blocks[:0], n.now.blocks...)}
		n.unsynced = nil
	}
}

// tear leaves each sector as it was after any one of the writes since the last sync, or before.
func (n *inode) tear(survives func() bool) {
	for _, c := range n.unsynced {
		if c.block == nil {
			if survives() {
				n.durable.resize(c.to)
			}
			continue
		}
		for at := c.from &^ (sectorSize - 1); at < c.to; at += sectorSize {
			if survives() {
				in := at % Alignment
				n.durable.size = max(n.durable.size, min(at+sectorSize, c.to))
				length := min(sectorSize, n.durable.size-at)
				copy(n.durable.edit(at / Alignment)[in:], c.block[in:in+length])
			}
		}
	}
	n.now, n.unsynced = n.durable.clone(), nil
}

type memFile struct {
	disk   *Mem
	node   *inode
	name   string
	boot   int
	direct bool
	closed bool
}

func (f *memFile) dead() bool { return f.closed || f.boot != f.disk.boot }

func (f *memFile) do(op Op, call func() error) error {
	return f.disk.do(op, f.name, func() error {
		if f.dead() {
			return fs.ErrClosed
		}
		return call()
	})
}

func (f *memFile) checkRange(p []byte, off int64) error {
	if off < 0 || f.direct && (off|int64(len(p)|misalignment(p)))%Alignment != 0 {
		return syscall.EINVAL
	}
	return nil
}

// charge accounts for a change of the file's size.
func (f *memFile) charge(size int64) error {
	growth := size - f.node.now.size
	if growth > 0 && f.disk.used+growth > f.disk.capacity {
		return syscall.ENOSPC
	}
	if !f.node.unlinked {
		f.disk.used += growth
	}
	return nil
}

func (f *memFile) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.do(OpRead, func() error {
		if err := f.checkRange(p, off); err != nil {
			return err
		}
		now := &f.node.now
		for at := off; n < len(p) && at < now.size; at = off + int64(n) {
			part := p[n:][:min(int64(len(p)-n), now.size-at, Alignment-at%Alignment)]
			if b := now.block(at / Alignment); b != nil {
				copy(part, b[at%Alignment:])
			} else {
				clear(part)
			}
			n += len(part)
		}
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteAt writes the blocks that fit before it reports a full disk.
func (f *memFile) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.do(OpWrite, func() error {
		if err := f.checkRange(p, off); err != nil {
			return err
		}
		now := &f.node.now
		for at := off; n < len(p); at = off + int64(n) {
			end := at + min(int64(len(p)-n), Alignment-at%Alignment)
			if err := f.charge(max(now.size, end)); err != nil {
				return err
			}
			b := now.edit(at / Alignment)
			n += copy(b[at%Alignment:], p[n:])
			now.size = max(now.size, end)
			f.disk.touch(f.node)
			f.node.unsynced = append(f.node.unsynced, change{at, end, b})
		}
		return nil
	})
	return n, err
}

func (f *memFile) resize(size int64) error {
	if size < 0 {
		return syscall.EINVAL
	}
	if err := f.charge(size); err != nil {
		return err
	}
	f.node.now.resize(size)
	f.disk.touch(f.node)
	f.node.unsynced = append(f.node.unsynced, change{to: size})
	return nil
}

func (f *memFile) Truncate(size int64) error {
	return f.do(OpTruncate, func() error { return f.resize(size) })
}

func (f *memFile) Allocate(size int64) error {
	return f.do(OpAllocate, func() error { return f.resize(max(size, f.node.now.size)) })
}

func (f *memFile) Sync() error {
	return f.do(OpSync, func() error {
		f.node.sync()
		return nil
	})
}

func (f *memFile) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.dead() {
		return 0, fs.ErrClosed
	}
	return f.node.now.size, nil
}

func (f *memFile) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.dead() {
		return fs.ErrClosed
	}
	f.closed = true
	f.disk.handles--
	return nil
}

// Nothing counts as cached, so that every read is one that a test can fail. A write-back promises
// nothing, and a power loss may keep any unsynced sector as it is.

func (f *memFile) ReadCached([]byte, int64) bool     { return false }
func (f *memFile) Prefetch(off, length int64)        {}
func (f *memFile) Evict(end int64)                   {}
func (f *memFile) WriteBack(off, length int64) error { return nil }
