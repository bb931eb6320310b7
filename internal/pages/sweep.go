package pages

import (
	"path"
	"sync"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A sweeper reads many blocks of a checkpoint in few operations.
type sweeper struct {
	from  *checkpoint
	pacer Pacer
	// directHot and directData have it read long runs of those files past the page cache.
	directHot, directData bool
	// regions has it fetch the neighbours of a block of name.db too, since nothing says yet which are hot.
	regions bool
	// waits counts the operations for which it has asked the disk.
	waits int
}

// spanBuffers are aligned for direct I/O.
var spanBuffers = sync.Pool{New: func() any { return (*[spanBytes]byte)(disk.Aligned(spanBytes)) }}

const (
	// maxGap is how many unwanted blocks cost as much to read as one more operation does.
	maxGap = 10
	// Runs of fewer than minDirect blocks go through the page cache, which can have the disk read several at once.
	minDirect = 16
)

// read returns the images of some blocks, which ascend. They are unchecked, and the caller's to release.
func (r *sweeper) read(blocks []int64) (images []image, err error) {
	c := r.from
	var hot, home []placed
	images = make([]image, 0, len(blocks))
	for _, no := range blocks {
		if from, off := c.locate(no); from == nil {
			images = append(images, image{no: no})
		} else if from == &c.hot {
			hot = append(hot, placed{no, off / blockSize})
		} else {
			home = append(home, placed{no, no})
		}
	}
	if r.directHot {
		images, hot = r.readDirect(images, hot, path.Join(c.store.dir, hotName))
	}
	if r.directData {
		images, home = r.readDirect(images, home, dataPath(c.store.dir, c.store.name))
	}
	if images, err = r.readCached(images, hot, &c.hot); err == nil {
		images, err = r.readCached(images, home, &c.data)
	}
	if err != nil {
		for _, i := range images {
			r.from.store.pool.frames.release(i.frame)
		}
		return nil, err
	}
	return images, nil
}

// placed is a block, and where it is in its file, in blocks.
type placed struct{ no, at int64 }

// firstRun returns the first of some ascending blocks that are worth one operation of at most so many, and its length.
func firstRun(blocks []placed, most int64) (run []placed, length int64) {
	n := 1
	for n < len(blocks) && blocks[n].at-blocks[0].at < most && blocks[n].at-blocks[n-1].at <= maxGap+1 {
		n++
	}
	return blocks[:n], blocks[n-1].at + 1 - blocks[0].at
}

// readDirect reads the long runs, which the page cache would take ten times the CPU to pass on. It returns the other
// blocks, and all that give any trouble: it has to go by the file's name, which may be another's by now.
func (r *sweeper) readDirect(images []image, blocks []placed, name string) (_ []image, left []placed) {
	if len(blocks) < minDirect {
		return images, blocks
	}
	c, pool := r.from, r.from.store.pool
	file, err := pool.fs.Open(name, disk.Direct)
	if err != nil {
		return images, blocks
	}
	defer closeFiles(file)
	buffer := spanBuffers.Get().(*[spanBytes]byte)
	defer spanBuffers.Put(buffer)
	for len(blocks) > 0 {
		run, length := firstRun(blocks, spanBlocks)
		if length < minDirect {
			left, blocks = append(left, run...), blocks[len(run):]
			continue
		}
		if r.occupy(func() error { return readPadded(file, buffer[:length*blockSize], run[0].at*blockSize) }) != nil {
			break
		}
		for _, b := range run {
			if data := (*[blockSize]byte)(buffer[(b.at-run[0].at)*blockSize:]); hashBlock(b.no, data) == c.hash(b.no) {
				f := pool.frames.get()
				copy(f.data[:], data[:])
				images = append(images, image{b.no, f})
			} else {
				left = append(left, b)
			}
			r.pacer.Yield()
		}
		blocks, r.waits = blocks[len(run):], r.waits+1
	}
	return images, append(left, blocks...)
}

// readCached reads blocks of one file through the page cache.
func (r *sweeper) readCached(images []image, blocks []placed, from *source) ([]image, error) {
	asked := int64(0) // the disk has been asked for all that lie before
	for i, b := range blocks {
		f := r.from.store.pool.frames.get()
		images = append(images, image{b.no, f})
		err := r.from.read(b.no, &f.data, func(_ int64, _ *source, _ int64, read func() error) error {
			return r.occupy(func() error {
				if b.at >= asked {
					asked = r.askAhead(from, blocks[i:])
				}
				return read()
			})
		})
		if err != nil {
			return images, err
		}
		r.pacer.Yield()
	}
	return images, nil
}

// askAhead has the disk fetch the first of some blocks, as many as make a slice of work. It returns where they end.
func (r *sweeper) askAhead(from *source, blocks []placed) (end int64) {
	const region = regionBytes / blockSize
	for room, operations := int64(spanBlocks), 0; room > 0 && operations < sliceOperations && len(blocks) > 0; operations++ {
		run, length := firstRun(blocks, room)
		first := run[0].at
		if end = first + length; r.regions {
			first, end = first/region*region, (end+region-1)/region*region
		}
		from.Prefetch(first*blockSize, (end-first)*blockSize)
		room, blocks, r.waits = room-(end-first), blocks[len(run):], r.waits+1
	}
	return end
}

func (r *sweeper) occupy(work func() error) error {
	if r.from.store.closed.Load() {
		return ErrClosed
	}
	return r.pacer.Occupy(work)
}
