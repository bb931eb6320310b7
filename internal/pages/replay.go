package pages

import (
	"cmp"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A replay makes the blocks that a plan leads to, in any order, and does only the work that each
// needs. Most need nothing but their own patches. One that is in an exchange needs the others in it
// as they were just then, and those may need others in turn. Each is kept as far as it has got, so no
// exchange is made twice, and the first few blocks cost far less than all of them.
//
// It belongs to one goroutine at a time.
type replay struct {
	plan
	frames *frames
	// pacer is set if nobody waits for it. One block may depend on thousands of patches.
	pacer Pacer
	// from is the index of the checkpoint that it starts from.
	from uint64
	// begun has the blocks that are in some exchange, once they have been read.
	begun map[int64]*progress
	// forgotten has those that were dropped when they were complete.
	forgotten blockSet
	old       [blockSize]byte
}

// progress is a block, and the patches that it has yet to get.
type progress struct {
	image *frame
	keys  []key
	// outside takes the place of image for a block that is in no exchange.
	outside *[blockSize]byte
}

// A loader fills a block as it was before a plan, unchecked.
type loader func(no int64, block *[blockSize]byte) error

// start plans the way from a checkpoint through all the deltas in a queue, which follows base.
func (r *replay) start(c *checkpoint, base Position, q *queue) error {
	r.reset(c)
	r.reserve(q)
	met := c.index <= base.Index
	for commit := range q.through(q.last) {
		if commit.index <= c.index { // rule 3
			h, _, err := parseHeader(commit.delta)
			met = err == nil && commit.index == c.index && h.version == c.version
		} else if err := r.add(commit); err != nil {
			return err
		}
	}
	if !met {
		return fmt.Errorf("%w: %s has entry %d", ErrAhead, c.store.dir, c.index)
	}
	return r.finishPlan(c)
}

func (r *replay) reset(c *checkpoint) {
	r.free()
	r.plan.reset(Position{c.index, c.version})
	r.frames, r.from = &c.store.pool.frames, c.index
}

// finishPlan refuses deltas that were made from another version, before any is applied.
func (r *replay) finishPlan(c *checkpoint) error {
	if r.sort(); !r.follows(c.manifest) {
		return damaged("deltas up to index %d do not follow from %s", r.to.Index, c.store.dir)
	}
	return nil
}

// hash returns what a block must hash to in the end.
func (r *replay) hash(c *checkpoint, no int64) uint64 {
	if keys := r.keysOf(no); keys != nil {
		return r.patches[keys[len(keys)-1].position()].hash()
	}
	return c.hash(no)
}

// read fills a block as the plan leaves it, and returns its hash. That one check covers the old
// blocks and the patches: rot that they did not overwrite shows here, and rot that they did is gone.
// After an I/O error it can be called again.
func (r *replay) read(c *checkpoint, no int64, block *[blockSize]byte, load loader) (uint64, error) {
	if err := r.make(no, block, load); err != nil {
		return 0, err
	}
	hash := r.hash(c, no)
	return hash, c.store.verify(no, block, hash)
}

// make fills a block as the plan leaves it, unchecked.
func (r *replay) make(no int64, block *[blockSize]byte, load loader) error {
	if !r.exchanging.has(no) {
		keys := r.keysOf(no)
		if !r.replaced(keys) {
			if err := load(no, block); err != nil {
				return err
			}
		}
		return r.advance(&progress{outside: block, keys: keys}, uint32(len(r.patches)), load)
	}
	if r.forgotten.has(no) {
		r.free() // its partners are past the exchanges that it would need again
	}
	p, err := r.begin(no, load)
	if err == nil {
		err = r.advance(p, uint32(len(r.patches)), load)
	}
	if err == nil {
		*block = p.image.data
	}
	return err
}

func (r *replay) begin(no int64, load loader) (*progress, error) {
	if p := r.begun[no]; p != nil {
		return p, nil
	}
	p := &progress{image: r.frames.get(), keys: r.keysOf(no)}
	if err := load(no, &p.image.data); err != nil {
		r.frames.release(p.image)
		return nil, err
	}
	if r.begun == nil {
		r.begun = map[int64]*progress{}
	}
	r.begun[no] = p
	return p, nil
}

// advance gives a block its patches before a position.
func (r *replay) advance(p *progress, until uint32, load loader) error {
	for len(p.keys) > 0 && p.keys[0].position() < until {
		r.prefetch(p.keys)
		if r.pacer != nil {
			r.pacer.Yield()
		}
		at, block := p.keys[0].position(), cmp.Or(p.outside, p.image.bytes())
		patch := &r.patches[at]
		if patch.partner != at {
			if err := r.exchange(at, load); err != nil {
				return err
			}
			continue
		}
		if patch.fresh {
			clear(block[:])
		} else if patch.staged != 0 {
			if err := r.readStaged(at, block, load); err != nil {
				return err
			}
		}
		var old *[blockSize]byte
		if patch.copies() {
			old = &r.old
			copy(old[:], block[:])
		}
		if err := patch.apply(block, old, nil); err != nil {
			return err
		}
		p.keys = p.keys[1:]
	}
	return nil
}

// prefetch asks for the patches that follow some keys, which are far apart and have waited for minutes. Most blocks
// have one or two, so it looks on into the next ones, which a checkpoint will make next.
func (r *replay) prefetch(keys []key) {
	const recordsAhead, mostOfRecord = 6, 256
	ahead := r.keys[cap(r.keys)-cap(keys):]
	if len(ahead) > 2*recordsAhead {
		prefetch.Value(&r.patches[ahead[2*recordsAhead].position()])
		next := r.patches[ahead[recordsAhead].position()].record
		prefetch.Slice(next[:min(len(next), mostOfRecord)])
	}
}

// exchange applies the patch at a position, which is next for its block, and all its partners.
func (r *replay) exchange(first uint32, load loader) error {
	var positions []uint32
	for at := first; at != first || positions == nil; at = r.patches[at].partner {
		// This looks only at earlier deltas, so it ends, and never comes back to a block that waits.
		p, err := r.begin(int64(r.patches[at].no), load)
		if err == nil {
			err = r.advance(p, at, load)
		}
		if err != nil {
			return err
		}
		positions = append(positions, at)
	}
	old := make([]oldBlock, len(positions))
	for i, at := range positions {
		no := int64(r.patches[at].no)
		p := r.begun[no]
		was := p.image
		defer r.frames.release(was)
		old[i], p.image, p.keys = oldBlock{no, &was.data}, r.frames.get(), p.keys[1:]
		p.image.data = was.data
	}
	for i, at := range positions {
		if err := r.patches[at].apply(&r.begun[old[i].no].image.data, old[i].image, old); err != nil {
			return err
		}
	}
	return nil
}

// kept returns how many blocks it has in memory.
func (r *replay) kept() int { return len(r.begun) }

// forget frees a block that has been made, and is unlikely to be asked for again.
func (r *replay) forget(no int64) {
	if p := r.begun[no]; p != nil && len(p.keys) == 0 {
		r.frames.release(p.image)
		delete(r.begun, no)
		r.forgotten.add(no)
	}
}

// free gives back all blocks.
func (r *replay) free() {
	for _, p := range r.begun {
		r.frames.release(p.image)
	}
	r.begun = nil
	r.forgotten.reset()
}

// Inherited returns the bytes of the deltas that were pending when the head opened.
func (h *Head) Inherited() int64 {
	defer h.unlock()
	h.lock()
	return h.inherited.weight
}
