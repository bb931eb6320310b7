package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
)

// ErrRot means that a temporary file did not give back what was written to it.
var ErrRot = errors.New("the disk has changed the bytes of a temporary file")

const checkedBlock = 4096

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	sumOfZeros = crc32.Checksum(make([]byte, checkedBlock), castagnoli)
)

// blockSum is zero for a block of zeros, so that a hole needs no work.
func blockSum(block []byte) uint32 { return crc32.Checksum(block, castagnoli) ^ sumOfZeros }

// Checked is a temporary File whose reads return what was written, or [ErrRot]. It keeps a checksum of
// each block in memory, a thousandth of the file's size, so nothing else may write to the file.
type Checked struct {
	File

	mu   sync.Mutex
	size int64
	// sums has one for each block below size. The last block counts as padded with zeros.
	sums []uint32
	// recent is block number recentNo, or nothing if that is negative. It spares small appends a read.
	recent   [checkedBlock]byte
	recentNo int64
	// rot fails all later reads too, so that no caller can overlook it and go on.
	rot error
}

// Check takes over a file. Whatever that holds already counts as written.
func Check(f File) (*Checked, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	c := &Checked{File: f, recentNo: -1}
	c.resize(size)
	for no := range c.sums {
		if err := c.fetch(c.recent[:], int64(no), c.readFile); err != nil {
			return nil, err
		}
		c.sums[no] = blockSum(c.recent[:])
	}
	return c, nil
}

// Err returns the [ErrRot] that a read has met, if any.
func (c *Checked) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rot
}

// Size implements File.
func (c *Checked) Size() (int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size, nil
}

func (c *Checked) resize(size int64) {
	blocks := int((size + checkedBlock - 1) / checkedBlock)
	kept := min(blocks, len(c.sums))
	c.size, c.sums = size, append(c.sums[:kept], make([]uint32, blocks-kept)...)
}

// A blockReader fills p from the file itself.
type blockReader func(p []byte, off int64) error

// readFile tries memory first. A temporary file is mostly there, and a read that expects to wait gives up
// its processor: see journal/bugs/import-runs-out-of-time.md.
func (c *Checked) readFile(p []byte, off int64) error {
	if c.File.ReadCached(p, off) {
		return nil
	}
	n, err := c.File.ReadAt(p, off)
	if clear(p[n:]); errors.Is(err, io.EOF) {
		return nil // the checksums decide
	}
	return err
}

var errNotCached = errors.New("not in memory")

func (c *Checked) readCache(p []byte, off int64) error {
	if !c.File.ReadCached(p, off) {
		return errNotCached
	}
	return nil
}

// fetch reads whole blocks, from number first on.
func (c *Checked) fetch(blocks []byte, first int64, read blockReader) error {
	stored := min(int64(len(blocks)), max(0, c.size-first*checkedBlock))
	if clear(blocks[stored:]); stored == 0 {
		return nil
	}
	return read(blocks[:stored], first*checkedBlock)
}

func (c *Checked) fetchChecked(blocks []byte, first int64, read blockReader) error {
	if err := c.fetch(blocks, first, read); err != nil {
		return err
	}
	for no := first; len(blocks) > 0 && no < int64(len(c.sums)); no, blocks = no+1, blocks[checkedBlock:] {
		if blockSum(blocks[:checkedBlock]) != c.sums[no] {
			c.rot = fmt.Errorf("%w, near offset %d", ErrRot, no*checkedBlock)
		}
	}
	return c.rot
}

func (c *Checked) makeRecent(no int64, read blockReader) error {
	if c.recentNo == no {
		return c.rot
	}
	c.recentNo = -1
	if err := c.fetchChecked(c.recent[:], no, read); err != nil {
		return err
	}
	c.recentNo = no
	return nil
}

// nextPart returns the start of p that is whole blocks, or else the start that lies within one.
func nextPart(p []byte, off int64) (part []byte, whole bool) {
	if within := int(off % checkedBlock); within > 0 || len(p) < checkedBlock {
		return p[:min(len(p), checkedBlock-within)], false
	}
	return p[:len(p)-len(p)%checkedBlock], true
}

func (c *Checked) read(p []byte, off int64, read blockReader) (n int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stored := p[:min(int64(len(p)), max(0, c.size-off))]
	for n < len(stored) {
		at := off + int64(n)
		part, whole := nextPart(stored[n:], at)
		if whole {
			err = c.fetchChecked(part, at/checkedBlock, read)
		} else if err = c.makeRecent(at/checkedBlock, read); err == nil {
			copy(part, c.recent[at%checkedBlock:])
		}
		if err != nil {
			return n, err
		}
		n += len(part)
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// ReadAt implements File.
func (c *Checked) ReadAt(p []byte, off int64) (int, error) { return c.read(p, off, c.readFile) }

// ReadCached implements File.
func (c *Checked) ReadCached(p []byte, off int64) bool {
	_, err := c.read(p, off, c.readCache)
	return err == nil
}

// WriteAt implements File. After a failure, the blocks that it was to change may read as rotten.
func (c *Checked) WriteAt(p []byte, off int64) (n int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n < len(p) {
		at := off + int64(n)
		part, whole := nextPart(p[n:], at)
		if err := c.writePart(part, at, whole); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func (c *Checked) writePart(part []byte, off int64, whole bool) error {
	no, blocks := off/checkedBlock, part
	if whole {
		c.recentNo = -1
	} else if err := c.makeRecent(no, c.readFile); err != nil {
		return err
	}
	if _, err := c.File.WriteAt(part, off); err != nil {
		return err
	}
	if !whole {
		blocks = c.recent[:]
		copy(blocks[off%checkedBlock:], part)
	}
	c.resize(max(c.size, off+int64(len(part))))
	for ; len(blocks) > 0; no, blocks = no+1, blocks[checkedBlock:] {
		c.sums[no] = blockSum(blocks[:checkedBlock])
	}
	return nil
}

// Truncate implements File.
func (c *Checked) Truncate(size int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, cutsBlock := size/checkedBlock, size < c.size && size%checkedBlock > 0
	if !cutsBlock {
		c.recentNo = -1
	} else if err := c.makeRecent(last, c.readFile); err != nil {
		return err
	}
	if err := c.File.Truncate(size); err != nil {
		return err
	}
	if c.resize(size); cutsBlock {
		clear(c.recent[size%checkedBlock:])
		c.sums[last] = blockSum(c.recent[:])
	}
	return nil
}

// Allocate implements File.
func (c *Checked) Allocate(size int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.File.Allocate(size); err != nil {
		return err
	}
	c.resize(max(c.size, size))
	return nil
}
