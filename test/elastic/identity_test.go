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

	"github.com/flotilla-db/flotilla/test/harness"
)

// startWithoutVolumes restarts nodes on empty directories, and returns the real ones.
func startWithoutVolumes(nodes ...*harness.Node) map[*harness.Node]string {
	harness.Kill(nodes...)
	volumes := map[*harness.Node]string{}
	for _, n := range nodes {
		volumes[n] = n.Copy()
		n.Wipe()
	}
	for _, n := range nodes {
		n.Start()
	}
	return volumes
}

func TestDatabasesCreatedWithoutTwoVolumesOutliveTheirReturn(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 60)
	f.awaitEven(5)
	unmounted, via := f.Nodes[:2], f.Nodes[4]
	volumes := startWithoutVolumes(unmounted...)
	f.WaitReady()
	for i := range 30 {
		name := fmt.Sprint("new", i)
		f.Eventually(name+" is created", func() error { return via.Create(name, nil) })
		d, err := via.Describe(name)
		f.must(err)
		there := 0
		for _, r := range d.Replicas {
			if slices.Contains(unmounted, f.Node(r.Node)) {
				there++
			}
		}
		if there > 1 {
			t.Fatalf("%s has its majority under the mount points: %+v", name, d.Replicas)
		}
	}
	harness.Stop(unmounted...)
	for _, n := range unmounted {
		n.Restore(volumes[n])
		n.Start()
	}
	f.Eventually("all is well", func() error { return f.command(via, "status", 0) })
	f.audit()
}

// Nothing tells the founders that this is not their first day.
func TestFoundersWithoutTheirVolumesWaitForThem(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 3)
	for _, name := range f.databases {
		f.insert(f.any(), name)
	}
	var earlier []int
	for _, n := range f.Nodes {
		earlier = append(earlier, len(n.Log()))
	}
	volumes := startWithoutVolumes(f.Nodes...)
	for i, n := range f.Nodes {
		f.Eventually(n.Name+" says what it waits for", func() error {
			if log := n.Log()[earlier[i]:]; !strings.Contains(log, "flotilla cluster init") {
				return errors.New(log)
			}
			return nil
		})
		f.expect(n.Healthy(f.databases[0]), http.StatusServiceUnavailable, "")
		f.expect(n.Create("new", nil), http.StatusServiceUnavailable, "flotilla cluster init")
		f.expect(n.Admin(http.MethodGet, "/readyz", nil, nil), http.StatusServiceUnavailable, "volume")
	}
	harness.Kill(f.Nodes...)
	for _, n := range f.Nodes {
		n.Restore(volumes[n])
		n.Start()
	}
	f.WaitReady()
	f.audit()
}

// An operator founds a second cluster. Then the volumes are mounted one by one, and two nodes are overlooked.
func TestTheRealClusterReturnsAfterASecondFounding(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 10)
	for _, name := range f.databases {
		f.insert(f.any(), name)
	}
	volumes := startWithoutVolumes(f.Nodes...)
	f.Init() // an operator's mistake
	mounted, overlooked := f.Nodes[:3], f.Nodes[3:]

	first := mounted[0]
	first.Kill()
	first.Restore(volumes[first])
	first.Start()
	first.ExpectExit()
	if first.Wait() == 0 || !strings.Contains(first.Log(), "without their volumes") {
		t.Errorf("%s said %s", first, first.Log())
	}
	f.Eventually("the empty cluster says that there is another", func() error {
		return f.command(overlooked[0], "status", 3, "n1", "directory of another cluster")
	})

	harness.Kill(mounted...)
	for _, n := range overlooked {
		n.ExpectExit()
	}
	for _, n := range mounted {
		n.Restore(volumes[n])
		n.Start()
	}
	for _, n := range overlooked {
		if n.Wait() == 0 || !strings.Contains(n.Log(), "without their volumes") {
			t.Errorf("%s said %s", n, n.Log())
		}
		n.Restore(volumes[n])
		n.Start()
	}
	f.WaitReady()
	f.audit()
}

func TestALogOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	ours, theirs := harness.Start(t, harness.Options{}), harness.Start(t, harness.Options{Nodes: 1})
	n1 := ours.Nodes[0]
	harness.Stop(n1, theirs.Nodes[0])
	mixed := n1.Copy()
	if err := errors.Join(os.RemoveAll(filepath.Join(mixed, "log")),
		os.Rename(filepath.Join(theirs.Nodes[0].Dir, "log"), filepath.Join(mixed, "log"))); err != nil {
		t.Fatal(err)
	}
	for _, record := range []string{"with", "without"} {
		err := serve(t, "n1", mixed, "--insecure", "--join", ours.Nodes[1].Peer)
		if !contains(err, "log/ belongs to cluster") || !contains(err, "exit status") {
			t.Errorf("%s a record: %v", record, err)
		}
		os.Remove(filepath.Join(mixed, "cluster.json"))
	}
}

// A node that is down may be the only one that knows of a database. Once a shard is rebuilt it no longer matters.
func TestNoShardIsRebuiltUntilEveryNodeHasAnswered(t *testing.T) {
	t.Parallel()
	f, safe, doomed, shards := twoCells(t)
	via, away, survivor, lost := safe[0], safe[1], doomed[0], doomed[1:]
	f.create(100) // so that away has some in every shard
	f.keepOnly(safe)
	harness.Kill(append(slices.Clone(lost), away)...)
	f.awaitDown(via, append(slices.Clone(lost), away)...)
	for _, name := range shards {
		f.expect(rescue(via, name, survivor, lost...), http.StatusConflict, "--lost "+away.Name)
	}
	f.must(forEach(f.databases, func(name string) error {
		err := via.Create(name, nil)
		if status := harness.Status(err); status != http.StatusServiceUnavailable && status != http.StatusConflict {
			return fmt.Errorf("creating %s again: %v", name, err)
		}
		return nil
	}))

	away.Start()
	away.WaitReady()
	for _, name := range shards {
		f.Eventually(name+" is rescued", func() error { return rescue(via, name, survivor, lost...) })
	}
	away.Kill()
	f.awaitDown(via, away)
	for _, name := range f.databases {
		f.Eventually(name+" is known to exist", func() error {
			err := via.Create(name, nil)
			if harness.Status(err) == http.StatusServiceUnavailable {
				return err
			}
			f.expect(err, http.StatusConflict, "exists")
			return nil
		})
	}
	f.Eventually("names are given out without it", func() error { return via.Create("late", nil) })
}

// They wait for the third, until an operator who knows nothing of the rescue vouches for them.
func TestLostNodesThatReturnOutOfReachDestroyNothing(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Proxy: true}, 1)
	name, lost, survivor := f.databases[0], f.Nodes[:2], f.Nodes[2]
	f.audit()
	harness.Kill(lost...)
	f.awaitDown(survivor, lost...)
	f.must(f.command(survivor, "db rescue --all --lost n1,n2 --lost-are-off --accept-data-loss", 0))
	f.insert(survivor, name)
	f.Isolate(survivor)
	for _, n := range lost {
		n.Start()
	}
	f.awaitDown(lost[0], survivor)
	for _, n := range lost {
		for _, sql := range []string{"SELECT * FROM rows", "INSERT OR REPLACE INTO rows VALUES (-1, 0)"} {
			if _, err := n.Exec(name, sql); err == nil {
				t.Fatalf("%s answers %s by itself", n, sql)
			}
		}
	}
	for _, n := range lost {
		f.confirm(n)
	}
	f.Eventually("they take a write", func() error {
		_, err := lost[0].Exec(name, "INSERT OR REPLACE INTO rows VALUES (-1, 'only there')")
		return err
	})
	f.BreakLinks()
	f.Heal()
	f.audit()
	f.awaitSetAside(name, lost...)
	f.Eventually("status shows them", func() error { return f.command(survivor, "status", 0, "set aside") })

	harness.Stop(lost...)
	found := false
	for _, n := range lost {
		out := filepath.Join(t.TempDir(), "out")
		f.must(harness.Command(t, "salvage", n.Dir, out).Run())
		f.must(filepath.WalkDir(out, func(path string, _ os.DirEntry, err error) error {
			content, _ := os.ReadFile(path)
			found = found || strings.Contains(string(content), "only there")
			return err
		}))
	}
	if !found {
		t.Error("salvage does not find what they acknowledged")
	}
}
