package load

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

func TestCallsToAFailedNodeAreLeftOutByWhenTheyWereDue(t *testing.T) {
	start := time.Now()
	r := &Recorder{start: start, firms: map[*ledger.Firm]stall{}}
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
