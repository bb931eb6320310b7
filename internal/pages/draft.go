package pages

import (
	"errors"
	"fmt"
	"io"
)

// ErrScratch marks the errors of a draft's temporary file. They say nothing about the replica.
var ErrScratch = errors.New("a temporary file failed")

// A Draft takes a head's further writes when they are too many for memory, and keeps them on the disk. It shows the
// head overlaid with those. The head must not change meanwhile, but may be sealed. A draft becomes deltas by way of
// [Draft.Seal], or is dropped by Close. It belongs to the head's goroutine.
type Draft struct {
	head *Head
	file *Scratch
	size int64
	// shown is how much of the head it still shows: the smallest size that it has had.
	shown int64
	// blocks has those that it has written, by number, and slots counts the places in file.
	blocks []drafted
	slots  uint32
}

type drafted struct {
	hash uint64
	slot uint32 // counts from one; zero if the block has not been written
}

// Draft begins one.
func (h *Head) Draft(room Room) *Draft {
	return &Draft{head: h, file: h.Scratch(room), size: h.size, shown: h.size}
}

// Close drops its temporary file.
func (d *Draft) Close() { _ = d.file.Close() }

// Size returns the size of the file as the draft shows it.
func (d *Draft) Size() int64 { return d.size }

func (d *Draft) block(no int64) drafted {
	if no >= int64(len(d.blocks)) {
		return drafted{}
	}
	return d.blocks[no]
}

// readOwn fills a block that it has written.
func (d *Draft) readOwn(no int64, block *[blockSize]byte) error {
	b := d.blocks[no]
	_, err := d.file.ReadAt(block[:], int64(b.slot-1)*blockSize)
	if err == nil && hashBlock(no, block) != b.hash {
		err = errors.New("a block fails its hash")
	}
	return scratchFailed(err)
}

func scratchFailed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrScratch, err)
}

func (d *Draft) read(no int64, block *[blockSize]byte) error {
	if d.block(no).slot != 0 {
		return d.readOwn(no, block)
	}
	n := min(max(d.shown-no*blockSize, 0), blockSize)
	clear(block[n:])
	_, err := d.head.ReadAt(block[:n], no*blockSize)
	return err
}

func (d *Draft) write(no int64, block *[blockSize]byte) error {
	if missing := int(no) + 1 - len(d.blocks); missing > 0 {
		d.blocks = append(d.blocks, make([]drafted, missing)...)
	}
	b := &d.blocks[no]
	if b.hash = hashBlock(no, block); b.slot == 0 {
		d.slots++
		b.slot = d.slots
	}
	_, err := d.file.WriteAt(block[:], int64(b.slot-1)*blockSize)
	return scratchFailed(err)
}

// inBlocks calls visit for each part of p that lies in one block.
func inBlocks(p []byte, off int64, visit func(no int64, at int, part []byte) error) (n int, _ error) {
	if off < 0 {
		return 0, errNegative
	}
	for n < len(p) {
		no, at := (off+int64(n))/blockSize, int((off+int64(n))%blockSize)
		part := p[n:min(len(p), n+blockSize-at)]
		if err := visit(no, at, part); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

// ReadAt implements io.ReaderAt.
func (d *Draft) ReadAt(p []byte, off int64) (int, error) {
	n, err := inBlocks(p[:min(int64(len(p)), max(0, d.size-off))], off, func(no int64, at int, part []byte) error {
		if len(part) == blockSize {
			return d.read(no, (*[blockSize]byte)(part))
		}
		whole := new([blockSize]byte)
		err := d.read(no, whole)
		copy(part, whole[at:])
		return err
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteAt implements io.WriterAt. After an error, only Close is of use.
func (d *Draft) WriteAt(p []byte, off int64) (int, error) {
	if d.head.closed.Load() {
		return 0, ErrClosed
	} else if off > maxSize/2-int64(len(p)) {
		return 0, ErrTooLarge
	}
	return inBlocks(p, off, func(no int64, at int, part []byte) error {
		if d.size = max(d.size, off+int64(len(p))); len(part) == blockSize {
			return d.write(no, (*[blockSize]byte)(part))
		}
		whole := new([blockSize]byte)
		if err := d.read(no, whole); err != nil {
			return err
		}
		copy(whole[at:], part)
		return d.write(no, whole)
	})
}

// Truncate sets the size of the file. After an error, only Close is of use.
func (d *Draft) Truncate(size int64) error {
	if size < 0 {
		return errNegative
	} else if size > maxSize/2 {
		return ErrTooLarge
	}
	if at := size % blockSize; at > 0 && size < d.size {
		if _, err := d.WriteAt(zeros[at:], size); err != nil {
			return err
		}
	}
	d.size, d.shown, d.blocks = size, min(d.shown, size), d.blocks[:min(int64(len(d.blocks)), blocksIn(size))]
	return nil
}
