package sim

import (
	"flag"
	"os"
	"testing"
)

var (
	stagedSeeds  = flag.Uint64("staged-seeds", 60, "how many seeds TestStagedSeeds runs")
	stagedReplay = flag.Uint64("staged-replay", 0, "the seed that TestStagedSeeds prints instead")
)

// These have a run of their own, so that the other seeds go on showing what they were kept for.
func TestStagedSeeds(t *testing.T) {
	if *stagedReplay != 0 {
		t.Fatal(RunStaged(*stagedReplay, os.Stdout).Err)
	}
	sum := runSeedsWith(t, RunStaged, *first, func(seed uint64) bool { return seed < *first+*stagedSeeds })
	for _, name := range []string{"staged write proposed", "staged write given up", "staged blocks cut off"} {
		if sum.reached[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// A follower's disk stalls before a large entry, and its group sleeps before the answer is overdue.
func TestAFollowerThatFallsBehindASleepingGroupIsReported(t *testing.T) {
	if err := RunStaged(113, nil).Err; err != nil {
		t.Fatal(err)
	}
}
