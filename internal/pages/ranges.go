package pages

import (
	"cmp"
	"io"
)

// ReadRanges fills p with some ranges, one after another, and with zeros past the end. It is for a snapshot that is
// being copied. The disk is asked for all the blocks together, where ReadAt would wait for each miss in a turn of its own.
func (v *Snapshot) ReadRanges(p []byte, ranges []Range) error {
	v.mu.Lock()
	defer v.reap()
	defer v.mu.Unlock()
	if err := v.failure(); err != nil {
		return err
	}
	if err := v.prepare(); err != nil {
		return v.store.report(err)
	}
	v.swept = v.sweep(ranges)
	defer func() {
		v.store.pool.releaseImages(v.swept)
		v.swept = nil
	}()
	for _, r := range ranges {
		n, err := v.readAt(p[:r.Length], r.Offset)
		if err != nil && err != io.EOF {
			return err
		}
		clear(p[n:r.Length])
		p = p[r.Length:]
	}
	return nil
}

// sweep returns the checkpoint's blocks in some ranges. It returns none if they seem to be in the page cache, or give
// any trouble, which the plain reads then meet.
func (v *Snapshot) sweep(ranges []Range) []image {
	var wanted blockSet
	for _, r := range ranges {
		for no := max(r.Offset, 0) / blockSize; no < min(blocksIn(r.Offset+r.Length), v.from.blocks()); no++ {
			wanted.add(no)
		}
	}
	blocks := make([]int64, 0, wanted.len)
	for no := range wanted.all {
		blocks = append(blocks, no)
	}
	if len(blocks) < minDirect || v.from.isCached(blocks[len(blocks)-1]) {
		return nil
	}
	r := v.store.sweeper(v.from, CacheNothing)
	r.pacer = cmp.Or(v.pace, r.pacer)
	images, _ := r.read(blocks)
	sortImages(images)
	return images
}

// isCached reports whether one of its blocks can be read without the disk.
func (c *checkpoint) isCached(no int64) bool {
	from, off := c.locate(no)
	f := c.store.pool.frames.get()
	defer c.store.pool.frames.release(f)
	return from.ReadCached(f.data[:], off)
}

func (p *Pool) releaseImages(images []image) {
	for _, i := range images {
		p.frames.release(i.frame)
	}
}
