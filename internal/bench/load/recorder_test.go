package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

func TestCallsToAFailedNodeAreLeftOutByWhenTheyWereDue(t *testing.T) {
	start := time.Now()
	r := newRecorder(start, Batch)
	r.Exclude("a")
	r.Readmit(start.Add(time.Second))
	for second, node := range []string{"a", "a", "b"} {
		c := &Call{Node: node, Due: start.Add(time.Duration(second%2) * time.Second)}
		r.offered(c)
		r.ended(c, ledger.Unknown)
	}
	away, back := r.Peek(0).Writes, r.Peek(1).Writes
	if away.Excluded != 1 || away.Unknown != 1 || back.Excluded != 0 || back.Unknown != 1 {
		t.Fatalf("while away %+v, once back %+v", away, back)
	}
}

func TestAFirmThatIsRefusedToTheEndHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(time.Now(), Batch)
		const no = ledger.Refused
		for _, o := range []ledger.Outcome{ledger.OK, no, no, no} {
			c := &Call{Due: time.Now()}
			r.offered(c)
			r.ended(c, o)
			time.Sleep(time.Second)
		}
		if got := r.LongestStall(); got != 2*time.Second {
			t.Fatal(got)
		}
	})
}
