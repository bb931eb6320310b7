package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Nodes keep no replica loaded that could be dormant. Storms are short, some have no clients, and between them
// is a calm in which the groups come to rest.
func TestStormsOverDormantReplicas(t *testing.T) { underBothRules(t, stormOverDormantReplicas) }

func stormOverDormantReplicas(t *testing.T, trusting bool) {
	inParallel(t)
	followers, leaders := 0, 0
	for seed := *first; seed < *first+*seeds/20; seed++ {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := drawSettings(rng)
		if s.siege || s.writeSize > 2<<10 {
			continue
		}
		s.limits.Loaded, s.inquires, s.climax, s.storm = -1, true, "", 2*time.Second
		s.trusting = trusting
		w := newWorld(rng, s, nil)
		result := w.play(func() {
			w.start()
			stormy := true
			w.confirmWaits(3*time.Second, func() bool { return stormy }, nil, w.nodes...)
			for range 3 {
				w.run(15 * time.Second)
				for _, n := range w.nodes {
					if n.process == nil {
						continue
					}
					if stats := n.process.engine.Stats(); stats.Dormant == stats.Replicas {
						followers, leaders = followers+stats.Dormant-stats.Leaders, leaders+stats.Leaders
					}
				}
				w.callEvery = pick(rng, s.callEvery, s.callEvery, 2*time.Second)
				w.storm()
			}
			stormy = false
			w.settle()
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
	if t.Logf("storms met %d dormant followers and %d leaders", followers, leaders); min(followers, leaders) < 50 {
		t.Error("that is too few")
	}
}
