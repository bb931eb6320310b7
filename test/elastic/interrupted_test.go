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
			err = via.Admin("POST", "/v1/rescue", map[string]any{"after": page.Next, "lost": names(lost), "lost_are_off": true}, &page)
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

func TestARescueOnAFullDiskSaysSoAndLosesNothing(t *testing.T) {
	t.Parallel()
	harness.NeedRoot(t)
	f := startFleet(t, harness.Options{DiskSize: 256 << 20, Flags: []string{"--log-limit", "32MiB"}}, 4)
	survivor, lost := f.Nodes[0], f.Nodes[1:]
	for _, name := range f.databases {
		_, err := survivor.Exec(name, "INSERT INTO rows VALUES (-1, randomblob(4000000))")
		f.must(err)
		f.insert(survivor, name)
	}
	f.audit()
	harness.Kill(lost...)
	f.awaitDown(survivor, lost...)
	const line = "db rescue --all --accept-data-loss --lost-are-off --lost n2,n3"
	for _, step := range []struct {
		free int64
		says string
	}{{0, "the disk is nearly full"}, {20 << 20, "needs room for two more copies"}} {
		survivor.FillDisk(step.free)
		time.Sleep(2 * time.Second) // it looks at its disk once a second
		f.must(f.command(survivor, line, 3, step.says))
		survivor.FreeDisk()
	}
	survivor.Kill()
	survivor.Start()
	f.Eventually("all are rescued", func() error { return f.command(survivor, line, 0) })
	for _, n := range lost {
		n.Start()
	}
	f.audit()
}
