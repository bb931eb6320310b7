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
					must(t, follower.store.StandBy())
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

func TestAStandbyLeavesAHeadOnlyTheLatestPatches(t *testing.T) {
	mem, file := disk.NewMem(newRand()), randomBlocks(20)
	leader := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", file).Head()
	follower, index := install(t, NewPool(mem, Options{}), "d", file), uint64(100)
	post := func(n int) {
		for range n {
			index++
			write(t, leader, 0, le.AppendUint64(nil, index))
			write(t, leader, int64(1+index%19)*blockSize, le.AppendUint64(nil, index))
			follower.Commit(index, leader.Seal())
		}
	}
	post(100)
	must(t, follower.StandBy())
	if kept := follower.standby.kept(); kept != 1 || follower.Footprint() <= follower.Pending() {
		t.Errorf("it keeps %d blocks, in a footprint of %d", kept, follower.Footprint())
	}
	post(2)
	mem.SetFault(func(op disk.Op, _ string) error { return fmt.Errorf("the head has tried to %s", op) })
	got := make([]byte, 8)
	if _, err := follower.Head().ReadAt(got, 0); err != nil || le.Uint64(got) != index {
		t.Errorf("it shows write %d of %d: %v", le.Uint64(got), index, err)
	}
}
