package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

var inquirySeeds = flag.Uint64("inquiry-seeds", 60, "how many seeds TestInquiriesTellTheTruth runs at least")

func TestInquiriesTellTheTruth(t *testing.T) { underBothRules(t, inquireInStorms) }

func inquireInStorms(t *testing.T, trusting bool) {
	inParallel(t)
	applied, absent := 0, 0
	// Only one inquiry in some hundreds finds its write absent.
	for seed := uint64(0); seed < *inquirySeeds || absent == 0 && seed < 1000; seed++ {
		rng := rand.New(rand.NewPCG(seed, 1))
		s := drawSettings(rng)
		s.inquires, s.trusting, s.storm = true, trusting, min(s.storm, 4*time.Second)
		result := newWorld(rng, s, nil).weather()
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		applied, absent = applied+result.Marks["inquiry: applied"], absent+result.Marks["inquiry: absent"]
	}
	if t.Log(applied, "applied,", absent, "absent"); applied == 0 || absent == 0 {
		t.Error("an outcome was never reached")
	}
}

func TestAllOfABusyDatabasesCallsCanBeAskedAboutAtOnce(t *testing.T) {
	const calls = 2048
	perform(t, func(s *scene) {
		answered, absent := 0, 0
		s.begin(s.a, s.db, call{instead: func(at *session, _ call) {
			for i := range uint64(calls) {
				ticket := receipts.Ticket{ID: receipts.ID{Serial: 1 + i}, Position: at.proposer.Position()}
				at.proposer.Inquire(ticket, func(outcome receipts.Outcome, _ []byte, _ error) {
					if answered++; outcome == receipts.Absent {
						absent++
					}
				})
			}
		}})
		s.until("the answers", func() bool { return answered == calls })
		s.check(absent == calls, fmt.Sprint("only ", absent, " calls were shown to be absent"))
	})
}
