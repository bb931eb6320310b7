package janitor

import (
	"errors"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

var epoch = time.Unix(1e9, 0)

func TestAChoreKeepsItsEarliestTimeAndItsDoubt(t *testing.T) {
	sc := newSchedule()
	sc.add(epoch, 1, time.Second, true)
	sc.add(epoch, 1, probation, false)
	sc.add(epoch.Add(time.Hour), 1, 0, false)
	if chores, _, more := sc.take(epoch); len(chores) > 0 || !more {
		t.Fatalf("%v is due at once", chores)
	}
	if chores, _, more := sc.take(epoch.Add(2 * time.Second)); !chores[1].doubted || more {
		t.Fatalf("got %v", chores)
	}
}

func TestAFlappingPeerCausesFewSweeps(t *testing.T) {
	sc, sweeps := newSchedule(), 0
	for now := epoch; now.Sub(epoch) < 5*sweepGap; now = now.Add(time.Second) {
		sc.sweepSoon(now)
		if _, sweep, _ := sc.take(now); sweep {
			sweeps++
		}
	}
	if sweeps != 5 {
		t.Fatalf("%d sweeps", sweeps)
	}
}

func TestATroubleLastsUntilItsReplicaIsSettledOrGone(t *testing.T) {
	sc, trouble := newSchedule(), errors.New("trouble")
	sc.note(nil, []multiraft.Status{{Group: 1}, {Group: 2}}, []error{trouble, trouble})
	if sc.note(nil, []multiraft.Status{{Group: 1}}, []error{nil}) != trouble {
		t.Fatal("one replica's check hid another's trouble")
	}
	if err := sc.note(map[uint64]chore{2: {}}, nil, nil); err != nil {
		t.Fatal("a replica that has gone is still in trouble")
	}
}
