package pages

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The model's follower stands by at any moment, and its heads must show what is committed.
func TestAHeadTakesAStandbyOver(t *testing.T) {
	for seed := range uint64(60) / seedShare {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			follower := m.replicas[1]
			for range 400 {
				m.write()
				m.move()
				switch m.seal(); m.rng.IntN(12) {
				case 0, 1:
					m.step()
				case 2:
					m.commit(follower, m.between(follower.committed, uint64(len(m.deltas))))
					_, err := follower.store.StandBy(follower.committed, CacheNothing)
					must(t, err)
				case 3:
					if m.commit(follower, uint64(len(m.deltas))); m.rng.IntN(3) == 0 {
						head := follower.store.Head()
						m.checkRead(head, m.now)
						head.Close()
					}
				}
			}
			m.finish()
		})
	}
}

// A trio is a leader and two followers of a file whose first blocks keep changing.
type trio struct {
	t      *testing.T
	file   []byte
	head   *Head
	stores [3]*Store
	disks  [3]*disk.Mem
	index  uint64
}

const trioBlocks, trioHot = 300, 100

func newTrio(t *testing.T) *trio {
	r := &trio{t: t, file: randomBlocks(trioBlocks), index: 100}
	for i := range r.stores {
		r.disks[i] = disk.NewMem(newRand())
		pool := NewPool(r.disks[i], Options{})
		pool.SetKeepRoom(1 << 30)
		r.stores[i] = install(t, pool, "d", r.file)
	}
	r.head = r.stores[0].Head()
	return r
}

func (r *trio) seal() []byte {
	r.index++
	for _, no := range []uint64{0, r.index * 7 % trioHot} {
		le.PutUint64(r.file[no*blockSize:], r.index)
		write(r.t, r.head, int64(no)*blockSize, r.file[no*blockSize:][:8])
	}
	return r.head.Seal()
}

func (r *trio) post(n int) {
	for range n {
		delta := r.seal()
		for _, s := range r.stores {
			s.Commit(r.index, delta)
		}
	}
}

func (r *trio) checkpoint(i int) {
	r.t.Helper()
	r.stores[i].Capture(r.index)
	_, err := r.stores[i].Checkpoint(r.index, CacheNothing)
	must(r.t, err)
}

func (r *trio) standBy(i int) {
	r.t.Helper()
	_, err := r.stores[i].StandBy(r.index, CacheNothing)
	must(r.t, err)
}

// countReads counts those of a replica from now on.
func (r *trio) countReads(i int) *int {
	reads := new(int)
	r.disks[i].SetFault(func(op disk.Op, _ string) error {
		if op == disk.OpRead {
			*reads++
		}
		return nil
	})
	return reads
}

func (r *trio) wantBlocks(h *Head, from, to int) {
	r.t.Helper()
	got := make([]byte, (to-from)*blockSize)
	if _, err := h.ReadAt(got, int64(from)*blockSize); err != nil || string(got) != string(r.file[from*blockSize:to*blockSize]) {
		r.t.Errorf("blocks %d to %d are wrong: %v", from, to, err)
	}
}

func TestAnHeirTakesOverWithoutAReadOrAReplay(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	r.standBy(1)
	r.stores[1].pool.RehearseWith(func(file *Rehearsal) { must(t, file.Want([]int64{200 * blockSize})) })
	r.stores[1].Rehearse()
	reads := r.countReads(1)
	for range 3 {
		r.post(trioHot / 2)
		r.checkpoint(1)
	}
	r.post(5)
	head := r.stores[1].Head()
	r.wantBlocks(head, 0, trioHot)
	if r.wantBlocks(head, 200, 201); *reads > 0 || head.replay != nil {
		t.Errorf("it has made %d reads, and the replay %v", *reads, head.replay)
	}
}

func TestAHeadLeavesItsBlocksToTheNext(t *testing.T) {
	r := newTrio(t)
	leader := r.stores[0]
	for _, meanwhile := range []func(){
		func() {},
		func() { r.checkpoint(0) },
		func() { r.checkpoint(0); _, err := leader.Fold(); must(t, err) },
		func() { r.head = r.stores[1].Head(); r.post(5); r.head.Close() }, // as after a hand-over
	} {
		r.post(trioHot)
		r.head.Close()
		meanwhile()
		reads := r.countReads(0)
		r.head = leader.Head()
		if r.wantBlocks(r.head, 0, trioHot); *reads > 0 {
			t.Errorf("it has made %d reads", *reads)
		}
	}
	r.wantBlocks(r.head, 0, trioBlocks)
}

func TestATrickleOfWritesLetsNoBlocksGoUnlessRoomIsShort(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	r.standBy(1)
	r.stores[1].pool.RehearseWith(func(*Rehearsal) {})
	r.stores[1].Rehearse()
	trickle := func() {
		for range 2 * coldAfter {
			r.checkpoint(0)
			r.checkpoint(1)
			r.post(1)
		}
	}
	kept := func(i int) int64 {
		leaders, heirs := r.stores[i].pool.Kept()
		return (leaders + heirs) / blockSize
	}
	if trickle(); min(kept(0), kept(1)) < trioHot-2 {
		t.Errorf("the leader keeps %d blocks, and the heir %d", kept(0), kept(1))
	}
	for _, s := range r.stores {
		s.pool.SetKeepRoom(trioHot * blockSize * 5 / 4)
	}
	if trickle(); max(kept(0), kept(1)) > trioHot/4 {
		t.Errorf("with little room the leader keeps %d blocks, and the heir %d", kept(0), kept(1))
	}
	r.wantBlocks(r.head, 0, trioBlocks)
}

func TestAHeadLeavesNothingThatIsNotCommitted(t *testing.T) {
	for _, seals := range []bool{false, true} {
		r := newTrio(t)
		r.post(trioHot)
		if write(t, r.head, 0, []byte("lost")); seals {
			r.head.Seal()
		}
		r.head.Close()
		r.wantBlocks(r.stores[0].Head(), 0, trioBlocks)
	}
}

func TestALeaderWritesOutWhatItHoldsAndReadsNothingAgain(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	reads, leader := r.countReads(0), r.stores[0]
	for range 3 {
		r.post(trioHot / 2)
		delta := r.seal()
		if leader.Capture(r.index - 1) {
			t.Fatal("a capture is ready before its last delta is committed")
		}
		leader.Commit(r.index, delta)
		index, committed := leader.Captured()
		r.post(3)
		out, err := leader.Checkpoint(r.index, CacheNothing)
		if must(t, err); !committed || out.Index != index || !out.Partial {
			t.Fatalf("the capture was of entry %d, and the checkpoint is %v", index, out)
		}
	}
	if r.wantBlocks(r.head, 0, trioHot); *reads > 0 || leader.heldBlocks.Load() > 4 {
		t.Errorf("it has made %d reads, and %d blocks wait for a checkpoint", *reads, leader.heldBlocks.Load())
	}
	leader.Shed()
	if kept, _ := leader.pool.Kept(); kept != 0 {
		t.Errorf("it has not shed %d bytes", kept)
	}
	r.wantBlocks(r.head, 0, trioBlocks)
}

func TestACaptureOfWhatWasNeverCommittedIsNotWritten(t *testing.T) {
	r := newTrio(t)
	r.post(10)
	write(t, r.head, 0, []byte("lost"))
	r.head.Seal()
	r.stores[0].Capture(r.index)
	r.head.Close()
	r.head = r.stores[1].Head()
	r.post(1)
	_, err := r.stores[0].Checkpoint(r.index, CacheNothing)
	must(t, err)
	r.wantBlocks(r.stores[0].Head(), 0, trioBlocks)
}

func TestAFollowerReadsItsHotFileInSpans(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	r.checkpoint(2)
	r.post(trioHot)
	reads := r.countReads(2)
	if r.checkpoint(2); *reads > (trioHot+spanBlocks-1)/spanBlocks || r.stores[2].pool.frames.inUse > 0 {
		t.Errorf("it has made %d reads, and keeps %d blocks", *reads, r.stores[2].pool.frames.inUse)
	}
}

func TestAColdLeaderGetsItsHotBlocksFromOneSweep(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	r.checkpoint(2)
	r.post(10)
	head := r.stores[2].Head()
	r.standBy(2)
	reads := r.countReads(2)
	if r.wantBlocks(head, 0, trioHot); *reads > 0 {
		t.Errorf("it has made %d reads", *reads)
	}
}

func TestRotInAStandbysBlockIsDamage(t *testing.T) {
	r := newTrio(t)
	f, err := r.disks[1].Open("d/t.db", disk.Existing)
	must(t, err)
	_, err = f.WriteAt([]byte("rot"), 2000)
	must(t, err)
	r.post(3)
	_, err = r.stores[1].StandBy(r.index, CacheNothing)
	if wantError(t, err, ErrDamaged); r.stores[1].Standing() > 0 || r.stores[1].pool.frames.inUse > 0 {
		t.Error("it stands by all the same")
	}
}

func TestALeaderKeepsWhatItReadsAgainButNotWhatItScans(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	r.checkpoint(0)
	kept := r.head.kept
	for range 2 {
		r.head.Prefetch()
		r.wantBlocks(r.head, 290, 292)
	}
	r.head.Prefetch()
	if r.wantBlocks(r.head, trioHot, trioBlocks); r.head.kept != kept+2 {
		t.Errorf("it keeps %d more blocks", r.head.kept-kept)
	}
	for range 2 {
		r.post(trioHot)
		r.checkpoint(0)
	}
	if r.head.kept != kept {
		t.Errorf("it keeps %d blocks that it no longer uses", r.head.kept-kept)
	}
}

// Deltas fall all over the first hundred blocks, and again and again on ten of the second hundred.
func TestAFirstSweepTakesTheTreesThatWritesFallAllOver(t *testing.T) {
	r := newTrio(t)
	for i := range int64(30) {
		off := (trioHot + i%10) * blockSize
		r.file[off]++
		write(t, r.head, off, r.file[off:][:1])
		r.post(1)
	}
	r.stores[1].pool.RehearseWith(func(file *Rehearsal) {
		for tree := range int64(3) {
			var leaves []int64
			for no := range int64(trioHot) {
				leaves = append(leaves, (tree*trioHot+no)*blockSize)
			}
			file.Expect(leaves, blockSize)
		}
	})
	r.standBy(1)
	if _, kept := r.stores[1].pool.Kept(); kept != (trioHot+10)*blockSize {
		t.Errorf("it keeps %d blocks", kept/blockSize)
	}
	r.stores[1].Rehearse()
	r.checkpoint(1)
	reads := r.countReads(1)
	r.post(trioHot / 2)
	r.standBy(1)
	if r.wantBlocks(r.stores[1].Head(), 0, trioHot); *reads > 0 {
		t.Errorf("it has made %d more reads", *reads)
	}
}

// expectAll reads a block, and takes each pair of blocks for a tree.
func expectAll(file *Rehearsal) {
	_, _ = file.ReadAt(make([]byte, 1), file.Size()/2)
	for off := int64(0); off < file.Size(); off += 2 * blockSize {
		file.Expect([]int64{off}, 2*blockSize)
	}
}

func TestManySmallWritesInOneDeltaWeighTheirBytes(t *testing.T) {
	r := newTrio(t)
	for no := range int64(2 * spanBlocks) {
		r.file[no*blockSize+100]++
		write(t, r.head, no*blockSize+100, r.file[no*blockSize+100:][:1])
	}
	delta := r.seal()
	if r.stores[1].Commit(r.index, delta); r.stores[1].Pending() != int64(len(delta)) {
		t.Errorf("a delta of %d bytes weighs %d", len(delta), r.stores[1].Pending())
	}
}
