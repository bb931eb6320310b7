package sim

import (
	"flag"
	"io"
	"os"
	"testing"
)

var (
	stagedSeeds  = flag.Uint64("staged-seeds", 60, "how many seeds TestStagedSeeds runs")
	stagedReplay = flag.Uint64("staged-replay", 0, "the seed that TestStagedSeeds prints instead")
)

// staged is Run with some writes staged, as those are that are too large for one delta.
func staged(trusting bool) func(uint64, io.Writer) Result {
	return func(seed uint64, trace io.Writer) Result {
		w := seeded(seed, trace)
		w.staging, w.trusting = true, trusting
		return w.weather()
	}
}

// These have a run of their own, so that the other seeds go on showing what they were kept for.
func TestStagedSeeds(t *testing.T) {
	if *stagedReplay != 0 {
		t.Fatal(staged(*trustDisks)(*stagedReplay, os.Stdout).Err)
	}
	underBothRules(t, checkStagedSeeds)
}

func checkStagedSeeds(t *testing.T, trusting bool) {
	sum := runSeedsWith(t, staged(trusting), *first, func(seed uint64) bool { return seed < *first+*stagedSeeds })
	for _, name := range []string{"staged write proposed", "staged write given up", "staged blocks cut off"} {
		if sum.reached[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// A follower's disk stalls before a large entry, and its group sleeps before the answer is overdue.
func TestAFollowerThatFallsBehindASleepingGroupIsReported(t *testing.T) {
	underBothRules(t, func(t *testing.T, trusting bool) {
		if err := staged(trusting)(113, nil).Err; err != nil {
			t.Fatal(err)
		}
	})
}
