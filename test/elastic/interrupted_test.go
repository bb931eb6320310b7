package elastic

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Two operators rescue everything at once while clients write, and the survivors are killed again and again.
func TestRescuesThatAreKilledLoseNothing(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Flags: []string{"--slow-sync", "2ms"}}, 100)
	f.awaitEven(5)
	stop := f.write(f.databases, f.Nodes, time.Millisecond)
	time.Sleep(2 * time.Second)
	stop()
	f.audit() // so that the survivors are level, and nothing may be missing afterwards
	homes := f.lastingHomes()
	lost, left := f.Nodes[:3], f.Nodes[3:]
	var kept []string
	for _, name := range f.databases {
		if !within(homes[name], lost) {
			kept = append(kept, name)
		}
	}
	harness.Kill(lost...)
	f.awaitDown(left[0], lost...)
	stop = f.write(kept, left, 10*time.Millisecond)
	rescueAll := func(via *harness.Node) (err error) {
		var page struct{ Next string }
		for more := true; more && err == nil; more = page.Next != "" {
			err = via.Admin("POST", "/v1/rescue", map[string]any{"after": page.Next, "lost": names(lost)}, &page)
		}
		return err
	}
	for round := range 8 {
		var operators sync.WaitGroup
		for _, via := range left {
			operators.Go(func() { rescueAll(via) }) // it fails, or else the next has nothing to do
		}
		time.Sleep(time.Duration(50+rand.IntN(100*(round+1))) * time.Millisecond)
		victim := left[round%2]
		victim.Kill()
		operators.Wait()
		victim.Start()
		f.confirm(victim)
		f.awaitDown(victim, lost...)
	}
	f.Eventually("all that have a replica serve", func() error {
		rescueAll(left[0])
		return forEach(kept, func(name string) error { _, err := left[0].Exec(name, "SELECT 1"); return err })
	})
	for _, n := range lost {
		n.Start()
	}
	f.WaitReady()
	stop()
	f.databases = kept
	f.audit()
}
