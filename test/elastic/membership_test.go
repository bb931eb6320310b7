package elastic

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// watchVoters fails the test if a database is ever described with fewer than three voters.
func (f *fleet) watchVoters(via *harness.Node) (stop func()) {
	stopped, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for i := 0; ; i++ {
			select {
			case <-stopped:
				return
			case <-time.After(5 * time.Millisecond):
			}
			d, err := via.Describe(f.databases[i%len(f.databases)])
			if err == nil && len(d.Replicas) < 3 {
				f.t.Errorf("a move left too few replicas: %+v", d)
			}
		}
	}()
	return func() { close(stopped); <-done }
}

func TestGrowAndShrink(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 300)
	leaver := f.Nodes[0]
	stop := f.write(f.databases, f.Others(leaver), 10*time.Millisecond)
	defer f.watchVoters(f.Nodes[1])()
	f.Join()
	f.awaitEven(6)

	f.expect(f.remove(leaver), http.StatusConflict, "drain it first")
	f.must(f.drain(leaver))
	f.awaitState(leaver, "drained")
	f.awaitNoStrays()
	leaver.ExpectExit()
	f.must(f.remove(leaver))
	if code := leaver.Wait(); code != 0 {
		t.Errorf("the removed node exited with %d", code)
	}
	f.expect(f.remove(leaver), http.StatusNotFound, "")
	f.awaitEven(5)
	stop()
	f.audit()
	f.awaitNoStrays()
}

func TestMovesSurviveCrashes(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4}, 300)
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	joiner, leaver := f.Join(), f.Nodes[3]
	f.must(f.drain(leaver))
	for _, n := range []*harness.Node{joiner, f.Nodes[0], leaver, f.Nodes[1], joiner} {
		time.Sleep(150 * time.Millisecond)
		n.Kill()
		n.Start()
		n.WaitReady()
	}
	f.awaitState(leaver, "drained")
	f.awaitEven(4)
	stop()
	f.audit()
	f.awaitNoStrays()
}

func TestADeadNodeIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Flags: []string{"--dead-after", "2s"}}, 200)
	dead := f.Nodes[1]
	stop := f.write(f.databases, f.Others(dead), 10*time.Millisecond)
	dead.Kill()
	f.awaitEven(4)

	// It comes back with replicas that have all been replaced, and is filled again.
	dead.Start()
	f.awaitEven(5)
	stop()
	f.audit()
	f.awaitNoStrays()
}

func TestARemovedNodeHarmsNothing(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4}, 60)
	dead := f.Nodes[0]
	stop := f.write(f.databases, f.Others(dead), 10*time.Millisecond)
	dead.Kill()
	f.awaitState(dead, "down")
	f.must(f.remove(dead))
	f.awaitEven(3)

	dead.Start()
	dead.ExpectExit()
	if code := dead.Wait(); code == 0 || !strings.Contains(dead.Log(), "was removed") {
		t.Errorf("it exited with %d and said %s", code, dead.Log())
	}
	dead.Wipe()
	dead.Start()
	f.awaitEven(4)
	stop()
	f.audit()
}

func TestARemovedNodeThatStartsOutOfReachDeletesNothing(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4, Proxy: true}, 60)
	f.awaitEven(4)
	dead := f.Nodes[0]
	dead.Kill()
	f.awaitState(dead, "down")
	f.must(f.remove(dead))
	f.awaitEven(3)
	files := func() []string {
		files, err := filepath.Glob(filepath.Join(dead.Dir, "db", "*", "*.db"))
		f.must(err)
		return files
	}
	before, starts := files(), strings.Count(dead.Log(), "member of the cluster")

	f.Isolate(dead)
	dead.Start()
	f.Eventually("it takes itself for a member", func() error {
		if strings.Count(dead.Log(), "member of the cluster") == starts {
			return errors.New("not yet")
		}
		return nil
	})
	dead.ExpectExit()
	f.Heal()
	if code := dead.Wait(); code == 0 || !strings.Contains(dead.Log(), "flotilla salvage' reads it") {
		t.Errorf("it exited with %d and said %s", code, dead.Log())
	}
	if after := files(); len(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("it had %d files, and has %d", len(before), len(after))
	}
	f.audit()
}

// It has lost its log, so all that it holds is set aside, and nobody could ask it before its removal.
func TestARemovedNodeWarnsOfWhatItHasSetAside(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4, Proxy: true}, 8)
	f.awaitEven(4)
	dead := f.Nodes[0]
	dead.Kill()
	f.awaitState(dead, "down")
	f.must(f.remove(dead))
	f.must(os.RemoveAll(filepath.Join(dead.Dir, "log")))
	starts := strings.Count(dead.Log(), "member of the cluster")

	f.Isolate(dead)
	dead.Start()
	f.Eventually("it takes itself for a member", func() error {
		if strings.Count(dead.Log(), "member of the cluster") == starts {
			return errors.New("not yet")
		}
		return nil
	})
	dead.ExpectExit()
	f.Heal()
	if code := dead.Wait(); code != 1 || !strings.Contains(dead.Log(), "flotilla salvage' reads it") {
		t.Errorf("it exited with %d and said %s", code, dead.Log())
	}
}

func TestANodeThatOthersHearIsNotRemovedAsDead(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4, Proxy: true}, 1)
	via, leaver := f.Nodes[0], f.Nodes[3]
	f.audit()
	f.Cut(via, leaver)
	f.Cut(leaver, via)
	f.awaitDown(via, leaver)
	f.Eventually("its removal is refused", func() error {
		return f.command(via, "node remove "+leaver.Name, 1, "still hears "+leaver.Name)
	})
}

func TestChangesThatWouldLoseAQuorumAreRefused(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 40)
	f.expect(f.drain(f.Nodes[0]), http.StatusConflict, "add or start a node first")
	f.Join()
	f.Join()
	f.awaitEven(5)

	// The system databases now have five replicas, and keep their majority.
	for _, name := range systems {
		f.Eventually(name+" has five voters", func() error { return f.hasVoters(name, 5) })
	}
	dead := f.Nodes[:2]
	harness.Kill(dead...)
	f.awaitStatus("some databases have no majority", func(s status) error {
		if s.Unavailable == 0 ||
			s.node(dead[0].Name).State+s.node(dead[1].Name).State != "downdown" {
			return errors.New("none yet")
		}
		return nil
	})
	f.checkListed()
	f.expect(f.remove(dead[0]), http.StatusConflict, "no majority without")
	f.expect(f.drain(f.Others(dead...)[0]), http.StatusConflict, "only 2 others are up")

	// Naming one of the two as lost is not enough.
	via := f.Nodes[4]
	f.must(f.command(via, "node remove n1 --lost n1", 1, "--lost n1,n2"))
	f.must(f.command(via, "node remove n1 --lost n1,n2", 0))
}

func TestReplicasSpreadOverZones(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Flags: []string{"--zone", "a"}}, 60)
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	for _, zone := range []string{"b", "c", "c"} {
		f.Join("--zone", zone)
	}
	zones := map[string]string{"n1": "a", "n2": "a", "n3": "a", "n4": "b", "n5": "c", "n6": "c"}
	f.Eventually("every database is in three zones", func() error {
		return forEach(f.databases, func(name string) error {
			d, err := f.any().Describe(name)
			var in []string
			for _, r := range d.Replicas {
				in = append(in, zones[r.Node])
			}
			if slices.Sort(in); err == nil && !slices.Equal(in, []string{"a", "b", "c"}) {
				return fmt.Errorf("%s is in %v", name, in)
			}
			return err
		})
	})
	stop()
	f.audit()
}

func TestLeadersReturnToANodeThatReturns(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 300)
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	away := f.Nodes[2]
	away.Stop()
	f.awaitState(away, "down")
	away.Start()
	f.awaitEven(5)
	stop()
	f.audit()
}

func TestBusyLeadersAreSpread(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 200)
	f.awaitEven(5)
	var busy []string
	for _, name := range f.databases {
		if d, err := f.any().Describe(name); err == nil && d.Leader == "n1" {
			busy = append(busy, name)
		}
	}
	stop := f.write(busy, f.Nodes, 0)
	f.awaitStatus("no node leads most of the load", func(s status) error {
		var total, most float64
		for _, m := range s.Nodes {
			total, most = total+m.Load, max(most, m.Load)
		}
		if total < 100 || most > 0.3*total {
			return errors.New("one does")
		}
		return nil
	})
	f.awaitEven(5)
	stop()
	f.audit()
}

func TestCellsSplitAndMerge(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 340)
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	before := f.awaitStatus("it answers", func(status) error { return nil }).Shards
	for range 12 {
		f.Join()
	}
	f.create(170) // while the directory splits
	f.awaitCells(3)
	f.awaitStatus("cells and shards have split", func(s status) error {
		if len(s.Nodes) != 17 || s.Cells != 3 || s.Shards <= before {
			return errors.New("not yet")
		}
		return nil
	})
	f.checkListed()

	leavers := f.Nodes[9:]
	for _, n := range leavers {
		f.must(f.drain(n))
	}
	for _, n := range leavers {
		f.awaitState(n, "drained")
	}
	harness.Stop(leavers...)
	for _, n := range leavers {
		f.must(f.remove(n))
	}
	if s := f.awaitEven(9); s.Cells != 1 {
		t.Errorf("nine nodes form %d cells", s.Cells)
	}
	stop()
	f.checkListed()
	f.audit()
	f.awaitNoStrays()
}
