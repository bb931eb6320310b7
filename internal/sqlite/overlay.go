package sqlite

import (
	"io"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	overlayBlock = 4096
	// blocksInMemory lets most exports work on a disk that is full.
	blocksInMemory = 2048
)

// An overlay is a File over a Source that stays as it is. The first blocks that are written stay in
// memory. The others go to a temporary file, at their own offsets.
type overlay struct {
	source   Source
	size     int64
	dir      string
	space    *TempSpace
	inMemory map[int64]*[overlayBlock]byte
	temp     *disk.Temp
	written  map[int64]bool // to temp
}

func newOverlay(source Source, o Options) *overlay {
	return &overlay{
		source: source, size: source.Size(), dir: o.TempDir, space: o.TempSpace,
		inMemory: map[int64]*[overlayBlock]byte{}, written: map[int64]bool{},
	}
}

func (o *overlay) Size() int64 { return o.size }

func (o *overlay) Truncate(size int64) error {
	o.size = size
	return nil
}

func (o *overlay) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= o.size {
			return n, io.EOF
		}
		part := p[n:][:min(int64(len(p)-n), overlayBlock-at%overlayBlock, o.size-at)]
		if data := o.inMemory[at/overlayBlock]; data != nil {
			n += copy(part, data[at%overlayBlock:])
			continue
		}
		var from io.ReaderAt = o.source
		if o.written[at/overlayBlock] {
			from = o.temp
		}
		got, err := from.ReadAt(part, at)
		if err != nil && err != io.EOF {
			return n, err
		}
		clear(part[got:])
		n += len(part)
	}
	return n, nil
}

func (o *overlay) WriteAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		at := offset + int64(n)
		part := p[n:][:min(int64(len(p)-n), overlayBlock-at%overlayBlock)]
		if err := o.copyUp(at / overlayBlock); err != nil {
			return n, err
		}
		if data := o.inMemory[at/overlayBlock]; data != nil {
			copy(data[at%overlayBlock:], part)
		} else {
			_, err = o.temp.WriteAt(part, at)
		}
		n += len(part)
	}
	o.size = max(o.size, offset+int64(n))
	return n, err
}

func (o *overlay) copyUp(block int64) (err error) {
	if o.written[block] || o.inMemory[block] != nil {
		return nil
	}
	var data [overlayBlock]byte
	if _, err := o.ReadAt(data[:], block*overlayBlock); err != nil && err != io.EOF {
		return err
	}
	if len(o.inMemory) < blocksInMemory {
		o.inMemory[block] = &data
		return nil
	}
	if o.temp == nil {
		if o.temp, err = disk.NewTemp(o.dir); err != nil {
			return err
		}
	}
	if !o.space.Take(overlayBlock) {
		return syscall.ENOSPC
	}
	o.written[block] = true
	_, err = o.temp.WriteAt(data[:], block*overlayBlock)
	return err
}

func (o *overlay) Close() error {
	if o.temp == nil {
		return nil
	}
	o.space.Take(-overlayBlock * int64(len(o.written)))
	temp := o.temp
	o.temp, o.written = nil, nil
	return temp.Close()
}
