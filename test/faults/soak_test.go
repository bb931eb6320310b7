package faults

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// TestSoak runs trials of faults in random order, until the duration in FLOTILLA_SOAK has passed.
// A trial's name is its seed; FLOTILLA_SOAK_SEED sets the first.
func TestSoak(t *testing.T) {
	duration, err := time.ParseDuration(os.Getenv("FLOTILLA_SOAK"))
	if err != nil {
		t.Skip("set FLOTILLA_SOAK to a duration")
	}
	harness.NeedRoot(t)
	seed := time.Now().Unix()
	if first := os.Getenv("FLOTILLA_SOAK_SEED"); first != "" {
		if _, err := fmt.Sscan(first, &seed); err != nil {
			t.Fatal(err)
		}
	}
	for end := time.Now().Add(duration); time.Now().Before(end) && !t.Failed(); seed++ {
		// The outer test returns only when its parallel children have ended.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Run("trial", func(t *testing.T) { soak(t, seed, trustDisks) })
			t.Run("by default", func(t *testing.T) { soak(t, seed) })
		})
	}
}

func soak(t *testing.T, seed int64, flags ...string) {
	tr := start(t, harness.Options{
		Nodes: 3 + int(seed%3), Secure: seed%2 == 0, Proxy: true, DiskSize: 4 * diskSize, Flags: flags,
	})
	faults := []func(){
		tr.killLeader, tr.stopLeader, tr.pauseLeader, tr.killAll, tr.killMajority,
		tr.isolateLeader, tr.deafenLeader, tr.muteLeader, tr.cutPair, tr.splitCluster, tr.flap,
		tr.wipeLeader, tr.rollBackLeader, tr.rotFilesAtRest, tr.rotFilesInUse, tr.rotLog,
		tr.unplugAll, tr.unplugLeader, tr.unplugDuringRebuild,
		tr.fillLeader, func() { tr.fillAll(0) },
	}
	for _, i := range tr.rng.Perm(len(faults))[:10] {
		faults[i]()
		tr.allWhole()
	}
	tr.finish()
}
