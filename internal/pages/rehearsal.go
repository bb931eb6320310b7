package pages

import (
	"io"
	"math"
)

// This package knows no B-trees, so it has a function read from a standby what a new leader would.

// RehearseWith names that function. It is called off the loop, and may wait for the disk.
func (p *Pool) RehearseWith(read func(*Rehearsal)) { p.rehearse.Store(&read) }

// A Rehearsal is the version that a standby shows. The standby keeps the blocks that are read from it, until the next
// rehearsal.
type Rehearsal struct {
	standby *standby
	sweeper *sweeper
	size    int64
	// forecast is nil unless the standby is about to make its first sweep.
	forecast *forecast
}

// Rehearse makes one, if the store stands by. Like StandBy, it waits for the disk.
func (s *Store) Rehearse() {
	b, c := s.currentStandby(), s.pool.hold(s)
	defer s.pool.release(c)
	if b != nil && c.open() == nil {
		b.rehearse(c, nil)
	}
}

func (b *standby) rehearse(c *checkpoint, f *forecast) {
	r, read := &Rehearsal{standby: b, sweeper: b.store.sweeper(c, CacheAll), forecast: f}, b.store.pool.rehearse.Load()
	if read != nil && b.with(func() { r.size, b.sweptIn, b.visit = b.at.Version.Size, b.visit, b.visit+1 }) {
		(*read)(r)
	}
}

// Size returns that of the database.
func (r *Rehearsal) Size() int64 { return r.size }

// ReadAt implements io.ReaderAt.
func (r *Rehearsal) ReadAt(p []byte, off int64) (n int, err error) {
	if off < 0 {
		return 0, errNegative
	}
	want := len(p)
	for p = p[:min(int64(want), max(0, r.size-off))]; n < len(p); {
		at := off + int64(n)
		no, found := at/blockSize, false
		if !r.standby.with(func() {
			if b := r.standby.blocks.get(no); b != nil {
				n += copy(p[n:], b.image()[at%blockSize:])
				b.usedIn, found = r.standby.visit, true
			}
		}) {
			return n, ErrClosed
		}
		if r.sweeper.pacer.Yield(); !found {
			if err := r.Want([]int64{no * blockSize}); err != nil {
				return n, err
			}
		}
	}
	if n < want {
		return n, io.EOF
	}
	return n, nil
}

// Want reads the blocks at some offsets together, which is quicker than ReadAt one after another.
func (r *Rehearsal) Want(offsets []int64) error {
	b, c := r.standby, r.sweeper.from
	var wanted stride
	for _, off := range offsets {
		if off >= 0 && off < r.size {
			wanted.touched.add(off / blockSize)
		}
	}
	var lacking []int64
	if !b.with(func() { lacking, wanted.to = b.lacking(&wanted), b.at }) {
		return ErrClosed
	} else if len(lacking) == 0 {
		return nil
	}
	if c.store.pool.keeping.heirsRoom() < int64(len(lacking))*blockSize {
		return ErrNoMemory
	}
	lacked, err := r.sweeper.read(lacking)
	if err != nil {
		return err
	}
	if err := b.advance(c, new(queue), &wanted, lacked); err != nil {
		c.store.StandDown()
		return c.store.report(err)
	}
	return nil
}

// When a database has just become busy, no hot file says which blocks its writes will come to. An index on a random key
// has them all over name.db, and to miss them one at a time takes far more of the disk than one sweep. So the first
// rehearsal comes before that sweep, and adds to it the trees whose leaves the pending deltas are a sample of.

// A forecast is that sample, and the stride of the sweep.
type forecast struct {
	// early and late are the blocks that each half of the deltas changes.
	early, late blockSet
	// expected are those that have been added to the stride.
	expected blockSet
	stride   *stride
	// room is the most memory that the stride may come to.
	room int64
}

// foresee rehearses on a standby that has yet to take its first stride. It returns the blocks that it has added to
// that, and whether the standby can go on.
func (b *standby) foresee(r *sweeper, pending *queue, s *stride, room int64) (expected blockSet, ok bool) {
	early, _ := surveyStride(pending, b.at, s.to.Index, pending.weight/2, r.pacer)
	late, _ := surveyStride(pending, early.to, s.to.Index, math.MaxInt64, r.pacer)
	f := forecast{early: early.touched, late: late.touched, stride: s, room: room}
	b.rehearse(r.from, &f)
	return f.expected, !b.ended.Load()
}

// keepExpected has blocks count as read in the next rehearsals too. The first checkpoint comes before most have been
// changed, and so they get as long for that as a hot block has.
func (b *standby) keepExpected(expected blockSet) {
	for no := range expected.all {
		b.blocks.get(no).usedIn = b.visit + coldAfter
	}
}

// Expect takes the offsets of all the leaves of one tree, which have a size. The standby will get them all if the deltas
// have changed a fair share, and their two halves have so few in common that they must be drawn from half of them or more.
func (r *Rehearsal) Expect(leaves []int64, size int) {
	const fairShare = 16
	f := r.forecast
	if f == nil {
		return
	}
	var early, late, both int
	for _, off := range leaves {
		if off >= 0 {
			inEarly, inLate := count(f.early.has(off/blockSize)), count(f.late.has(off/blockSize))
			early, late, both = early+inEarly, late+inLate, both+inEarly*inLate
		}
	}
	changed, drawnFrom := early+late-both, early*late/(both+1)
	fits := f.stride.memory()+int64(len(leaves)*size) <= f.room
	if changed*fairShare < len(leaves) || 2*drawnFrom < len(leaves) || !fits {
		return
	}
	for _, off := range leaves {
		for at := max(off, 0); at < min(off+int64(size), r.size); at += blockSize {
			f.stride.touched.add(at / blockSize)
			f.expected.add(at / blockSize)
		}
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
