package pages

import (
	"math/bits"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A follower applies committed deltas to the blocks of an overlay, in the order of the log. A busy database
// changes most of its hot blocks between two checkpoints, so that is far less work than a [replay], and the
// overlay then looks as if a head had made those deltas. But it needs all their blocks in memory at once.
//
// It moves in strides: survey the deltas, read the blocks that it lacks, apply, check. Between two strides every
// block matches its hash (rule 4). After an error in the last two steps it can only be freed.
type follower struct {
	overlay
	// at is what it shows, which is the store's version after so many deltas.
	at     Position
	deltas uint64
	// pinned says that a checkpoint may have some of its frames.
	pinned bool
}

// A stride is the deltas that a follower takes next.
type stride struct {
	to Position
	// touched has the blocks that they change, and any others that the follower is to have afterwards.
	touched blockSet
	// cut counts the blocks that they cut off.
	cut int64
}

// newFollower returns one that shows a checkpoint, which is the store's version after so many deltas.
func newFollower(s *Store, at Position, deltas uint64) *follower {
	f := &follower{at: at, deltas: deltas}
	f.init(s)
	f.visit, f.landed = 1, deltas
	return f
}

// surveyStride looks at the deltas that follow a position, up to an index or until they have passed a size. It
// returns false if one is staged or malformed: those are left to a replay.
func surveyStride(q *queue, from Position, upTo uint64, bytes int64, pacer Pacer) (s stride, ok bool) {
	s.to = from
	for c := range q.between(from.Index, upTo) {
		h, first, err := parseHeader(c.delta)
		if err != nil || c.delta[0] != format.Delta || h.version.Size-s.to.Version.Size > maxDelta {
			return s, false
		}
		end := blocksIn(h.version.Size)
		records := pieces{first, c.rest}
		for no := int64(0); records.more(); no++ {
			skipped, _, err := records.next()
			if no += skipped; err != nil || no >= end {
				return s, false
			}
			s.touched.add(no)
		}
		s.cut += max(0, blocksIn(s.to.Version.Size)-end)
		s.to = Position{c.index, h.version}
		if bytes -= c.size(); bytes <= 0 {
			break
		}
		pacer.Yield()
	}
	return s, true
}

// memory returns the most that a follower can gain in the stride.
func (s *stride) memory() int64 { return (s.touched.len + s.cut) * blockSize }

// all yields the numbers in ascending order.
func (s *blockSet) all(yield func(int64) bool) {
	for i, word := range s.words {
		for ; word != 0; word &= word - 1 {
			if !yield(int64(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// lacking returns the blocks of a stride that are not in the overlay, in ascending order.
func (f *follower) lacking(s *stride) (blocks []int64) {
	if f.blocks.len > 0 {
		for no := range s.touched.all {
			prefetch.Value(f.blocks.bucket(no))
		}
		for no := range s.touched.all {
			prefetch.Value(*f.blocks.bucket(no))
		}
	}
	for no := range s.touched.all {
		if f.blocks.get(no) == nil {
			blocks = append(blocks, no)
		}
	}
	return blocks
}

// advance takes a stride, and with it the images of the blocks that it lacked, as a checkpoint has them.
func (f *follower) advance(c *checkpoint, q *queue, s *stride, lacked []image, pacer Pacer) error {
	for _, i := range lacked {
		f.retain(f.add(i.no, i.frame, c.hash(i.no)))
	}
	w := runLists.Get().(*runList)
	defer runLists.Put(w)
	defer w.reset()
	for delta := range q.between(f.at.Index, s.to.Index) {
		if err := f.list(w, c, delta); err != nil {
			return err
		}
		if w.full() {
			w.apply()
			pacer.Yield()
		}
	}
	w.apply()
	return f.check(c.store, s, pacer)
}

// list adds the runs of a delta that has been surveyed. The blocks' hashes are then ahead of their images.
func (f *follower) list(w *runList, c *checkpoint, delta commit) error {
	// A block that one of so many deltas has changed is still in the processor's cache.
	const recent = 8
	h, first, _ := parseHeader(delta.delta)
	f.deltas++
	sum := f.at.Version.Sum
	if blocksIn(h.version.Size) < blocksIn(f.at.Version.Size) {
		w.apply()
		sum ^= f.cutOff(c, blocksIn(h.version.Size))
	}
	records := pieces{first, delta.rest}
	for no := int64(0); records.more(); no++ {
		skipped, r, _ := records.next()
		no += skipped
		b := f.blocks.get(no)
		cold := f.deltas-b.seal > recent
		sum, b.hash = sum^b.hash^r.hash(), r.hash()
		f.hold(b, f.deltas)
		if err := w.add(r, f.writable(b), f, cold); err != nil {
			return err
		}
	}
	w.endDelta()
	if sum != h.version.Sum {
		return damaged("the delta at index %d does not follow from %s", delta.index, c.store.dir)
	}
	f.at = Position{delta.index, h.version}
	return nil
}

// writable returns a block's image, which nobody else has. It stays the block's until that is cut off.
func (f *follower) writable(b *block) []byte {
	if was := b.now; was == nil || f.pinned && was.refs.Load() > 1 {
		b.now = f.pool.frames.get()
		b.now.data = *was.bytes()
		f.release(was)
	}
	// To slice the array would check for nil by reading it, and so wait for memory that is yet to be asked for.
	return unsafe.Slice((*byte)(unsafe.Pointer(b.now)), blockSize)
}

// cutOff covers the blocks from a number on with zeros, as [Head.Truncate] does, and returns the sum of their hashes.
func (f *follower) cutOff(c *checkpoint, end int64) (sum uint64) {
	for no := end; no < blocksIn(f.at.Version.Size); no++ {
		b := f.blocks.get(no)
		if b == nil {
			b = f.add(no, nil, c.hash(no))
		}
		sum ^= b.hash
		f.release(b.now)
		b.now, b.hash = nil, 0
		f.hold(b, f.deltas)
	}
	return sum
}

// check covers the blocks as they were read and the patches at once, as [replay.read] does.
func (f *follower) check(s *Store, taken *stride, pacer Pacer) error {
	var last *block
	verify := func() error {
		if last == nil {
			return nil
		}
		return s.verify(last.no, last.image(), last.hash)
	}
	for no := range taken.touched.all {
		b := f.blocks.get(no)
		if b.now != nil {
			b.now.span().Fetch()
		}
		if err := verify(); err != nil {
			return err
		}
		last = b
		pacer.Yield()
	}
	return verify()
}

// catchUp takes a stride of a follower that nobody else can see, and reads what it lacks.
func (f *follower) catchUp(r *sweeper, q *queue, s *stride) error {
	lacked, err := r.read(f.lacking(s))
	if err != nil {
		return err
	}
	return f.advance(r.from, q, s, lacked, r.pacer)
}
