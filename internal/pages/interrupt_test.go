package pages

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// TestModelGoesOnFromCrashesInsideWork continues from a kill inside a checkpoint or a fold, with all
// that was unsynced still at the mercy of a later power loss.
func TestModelGoesOnFromCrashesInsideWork(t *testing.T) {
	for seed := range uint64(400 / seedShare) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed+1000)
			m.everyStep = seed%8 == 0
			for range 300 {
				r := m.replicas[m.rng.IntN(2)]
				switch n := m.rng.IntN(24); {
				case n < 2:
					m.interrupt(r)
				case n < 3 && seed%4 == 1:
					m.now = resized(m.now, max(len(m.now), 200*blockSize+512*m.rng.IntN(8)))
					for range m.rng.IntN(80) {
						a, b := m.rng.IntN(len(m.now)-900), m.rng.IntN(len(m.now)-900)
						copy(m.now[b:], m.now[a:a+900])
						fill(m.rng, m.now[a:a+900])
					}
					write(t, m.head, 0, m.now)
				default:
					m.step()
				}
			}
			m.finish()
		})
	}
}

func (m *model) interrupt(r *replica) {
	m.seal()
	m.commit(r, uint64(len(m.deltas)))
	left, kill := m.rng.IntN(16), m.rng.IntN(3) > 0
	var crashed *disk.Mem
	r.mem.SetFault(func(op disk.Op, _ string) error {
		if op == disk.OpRead {
			return nil
		}
		switch left--; {
		case left == -1 && kill:
			crashed = r.mem.Clone()
		case left < 0 && !kill && op != disk.OpSync:
			return syscall.EMFILE
		}
		return nil
	})
	var err error
	if m.rng.IntN(2) == 0 {
		_, err = r.store.Checkpoint(r.committed, CacheAll)
	} else {
		_, err = r.store.Fold()
	}
	if r.mem.SetFault(nil); !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.EMFILE) {
		must(m.t, err)
	}
	if !kill && m.rng.IntN(2) == 0 {
		return
	}
	m.closePins()
	committed := r.committed
	if r.store.Close(); crashed != nil {
		r.mem = crashed
		r.flaky = &flakyFS{FS: r.mem, rng: m.rng}
		r.pool = NewPool(r.flaky, r.pool.options)
	}
	m.restart(r, committed)
	if m.commit(r, committed); r == m.replicas[0] {
		m.reopenHead()
	}
}
