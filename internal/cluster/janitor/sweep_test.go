package janitor

import "testing"

func TestASweepOfManyReplicasTakesBoundedTurnsAndMissesNone(t *testing.T) {
	groups := make([]uint64, 10*quietTurn+1)
	for i := range groups {
		groups[i] = uint64(i)
	}
	for busy, most := range map[bool]int{false: quietTurn, true: busyTurn} {
		var s sweep
		checked := map[uint64]bool{}
		for s.begin(groups); !s.mayBegin(true); { // a peer flaps all the while
			some := s.next(busy)
			if len(some) == 0 || len(some) > most {
				t.Fatalf("a turn has %d replicas", len(some))
			}
			for _, group := range some {
				checked[group] = true
			}
		}
		if len(checked) != len(groups) {
			t.Errorf("%d of %d were checked", len(checked), len(groups))
		}
	}
}
