package sqlite

import (
	"io"
	"os"
	"syscall"
)

const overlayBlock = 4096

// An overlay is a File over a Source that stays as it is. The blocks that are written go to a
// temporary file, at their own offsets.
type overlay struct {
	source  Source
	size    int64
	dir     string
	space   *TempSpace
	temp    *os.File
	written map[int64]bool
}

func newOverlay(source Source, o Options) *overlay {
	return &overlay{source: source, size: source.Size(), dir: o.TempDir, space: o.TempSpace, written: map[int64]bool{}}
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

func (o *overlay) WriteAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	for block := offset / overlayBlock; block*overlayBlock < end; block++ {
		if err := o.copyUp(block); err != nil {
			return 0, err
		}
	}
	o.size = max(o.size, end)
	return o.temp.WriteAt(p, offset)
}

func (o *overlay) copyUp(block int64) (err error) {
	if o.written[block] {
		return nil
	}
	if o.temp == nil {
		if o.temp, err = namelessFile(o.dir); err != nil {
			return err
		}
	}
	var data [overlayBlock]byte
	if _, err := o.ReadAt(data[:], block*overlayBlock); err != nil && err != io.EOF {
		return err
	}
	if !o.space.take(overlayBlock) {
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
	o.space.take(-overlayBlock * int64(len(o.written)))
	temp := o.temp
	o.temp, o.written = nil, nil
	return temp.Close()
}
