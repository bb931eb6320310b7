package healing

import (
	"cmp"
	"slices"
	"testing"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

const nodeCount = 3

var mixes = []struct {
	name  string
	loads []*load
}{
	{"mix", []*load{batches, transactions, reports, largeRows, largeSchemas}},
	{"batches", []*load{batches}},
	{"transactions", []*load{transactions}},
	{"reports", []*load{reports}},
	{"rows", []*load{largeRows}},
	{"schemas", []*load{largeSchemas}},
}

// A trouble comes on top of the usual load, and returns when its cause has ended.
type trouble struct {
	name    string
	seconds size // it is left out of a form that has none
	cause   func(tr *trial, streams []*stream, length time.Duration)
	// normalAfter is how soon after its end the usual load must be as before.
	normalAfter time.Duration
	judge       func(*verdict)
}

var troubles = []trouble{
	{"burst", size{6, 30}, burst, 10 * time.Second, (*verdict).ofBurst},
	{"outage", size{5, 40}, outage, 20 * time.Second, (*verdict).ofOutage},
	{"flood", size{0, 20}, flood, 0, (*verdict).ofFlood},
}

// usualShare is that of what holds. The small form shares its CPUs, so that much less may hold later than at first.
func usualShare() float64 { return float64(size{15, 50}.get()) / 100 }

func burst(_ *trial, streams []*stream, length time.Duration) {
	for _, s := range streams {
		defer s.offer((5-usualShare())*s.holds, len(s.dbs))()
	}
	time.Sleep(length)
}

func outage(tr *trial, _ []*stream, length time.Duration) {
	harness.Kill(tr.Nodes...)
	time.Sleep(length)
	for _, n := range tr.Nodes {
		n.Start()
	}
}

// flood offers one database five times what its leader holds.
func flood(_ *trial, streams []*stream, length time.Duration) {
	for _, s := range streams {
		defer s.offer(5*s.holds/nodeCount, 1)()
	}
	time.Sleep(length)
}

func TestTheClusterHeals(t *testing.T) {
	for _, mix := range mixes {
		t.Run(mix.name, func(t *testing.T) {
			if !*full {
				t.Parallel()
			}
			tr := newTrial(t, nodeCount, nodeCount)
			var streams []*stream
			for _, l := range mix.loads {
				streams = append(streams, tr.add(l))
			}
			calibrate(t, streams)
			for _, tb := range troubles {
				if tb.seconds.get() > 0 {
					tb.run(t, tr, streams)
				}
			}
			tr.audit()
		})
	}
}

func (tb trouble) run(t *testing.T, tr *trial, streams []*stream) {
	t.Run(tb.name, func(t *testing.T) {
		usual := streams
		if tb.name == "flood" {
			usual = []*stream{tr.add(postings)}
			usual[0].holds = 600
		}
		for _, s := range usual {
			defer s.offer(usualShare()*s.holds, len(s.dbs))()
		}
		length := time.Duration(tb.seconds.get()) * time.Second
		if *full {
			tb.judge(observe(t, tr, usual, tb.normalAfter, func() { tb.cause(tr, streams, length) }))
		} else {
			began := time.Now()
			if tb.cause(tr, streams, length); tb.name == "burst" && len(streams) > 1 {
				knownbug.ExpectRace(t, "mixed-overload-starves-reports", eachHasItsShare(streams, began, time.Now()))
			}
		}
		awaitHealing(t, tr, usual)
	})
}

func awaitHealing(t *testing.T, tr *trial, usual []*stream) {
	ended := time.Now()
	for _, s := range usual {
		// If what holds was measured in a slow moment, even those few calls are long in coming.
		// That time is only for the proof: no call that begins in it may fail.
		patience := harness.Patience
		if s.holds > 0 {
			patience += time.Duration((fewest + 1) / (usualShare() * s.holds) * float64(time.Second))
		}
		for err := s.hasHealed(ended); err != nil; err = s.hasHealed(ended) {
			failsLate := windowOf(s.record(), ended.Add(harness.Patience), time.Now()).failure != nil
			if time.Sleep(200 * time.Millisecond); time.Since(ended) > patience || failsLate || tr.Crashed() {
				t.Fatalf("the cluster has not healed: %v", err)
			}
		}
		calls := slices.DeleteFunc(s.record(), func(r record) bool { return !r.ended.After(ended) })
		slowest := slices.MaxFunc(calls, func(a, b record) int { return cmp.Compare(a.ended.Sub(a.began), b.ended.Sub(b.began)) })
		took := slowest.ended.Sub(slowest.began).Round(time.Millisecond)
		t.Logf("the slowest of the %s took %v, on %s: %v", s.name, took, s.names[slowest.database], slowest.err)
		if took >= flotilla.DefaultTimeout {
			t.Error("the backlog has ended only because its time ran out")
		}
	}
}
