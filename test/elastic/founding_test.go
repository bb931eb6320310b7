package elastic

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func contains(err error, text string) bool {
	return err != nil && strings.Contains(err.Error(), text)
}

func TestInitFoundsOnceWithEveryFounder(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t, harness.Options{Secure: true})
	want := func(err error, status int, text string) {
		t.Helper()
		if harness.Status(err) != status || !contains(err, text) {
			t.Fatalf("got %v, want %d and %q", err, status, text)
		}
	}
	start := func(n *harness.Node) {
		n.Start()
		c.Eventually("it listens", func() error { return n.Admin(http.MethodGet, "/healthz", nil, nil) })
	}
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	start(n2)
	start(n3)
	want(harness.Client{URL: n2.URL}.Init(), http.StatusUnauthorized, "")
	want(n2.Init(), http.StatusServiceUnavailable, "n1 is missing")
	start(n1)
	for _, paused := range []*harness.Node{n1, n3} {
		paused.Pause()
		want(n2.Init(), http.StatusServiceUnavailable, paused.Name+" is missing")
		paused.Resume()
	}
	time.Sleep(3 * time.Second) // in which a request that was remembered would found
	want(n1.Create("early", nil), http.StatusServiceUnavailable, "flotilla cluster init")

	answers := make(chan error)
	for _, n := range c.Nodes {
		go func() { answers <- n.Init() }()
	}
	founded := 0
	for range c.Nodes {
		if err := <-answers; err == nil {
			founded++
		} else {
			want(err, http.StatusConflict, "exists already")
		}
	}
	if founded != 1 {
		t.Fatalf("%d requests founded a cluster", founded)
	}
	for _, n := range c.Nodes {
		if err := n.Create("at-"+n.Name, nil); err != nil {
			t.Errorf("right after the founding, %s said %v", n, err)
		}
	}
	// The first founder has lost its disk, and has not heard of the cluster yet.
	n1.Kill()
	n1.Wipe()
	start(n1)
	want(n1.Init(), http.StatusConflict, "exists already")
}

func TestWipedNodesFindTheirCluster(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Secure: true}, 20)
	joiner := f.Join()
	before := f.awaitEven(4)
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	// The first founder is the one that would found a second cluster.
	for _, n := range []*harness.Node{f.Nodes[0], joiner} {
		n.Kill()
		n.Wipe()
		n.Start()
		n.WaitReady()
		var s status
		f.must(n.Admin(http.MethodGet, "/v1/status", nil, &s))
		if s.Cluster != before.Cluster {
			t.Fatalf("%s is in cluster %s, want %s", n, s.Cluster, before.Cluster)
		}
		f.awaitEven(4)
		for _, name := range slices.Concat(systems, f.databases) {
			f.Eventually(name+" has three voters", func() error { return f.hasVoters(name, 3) })
		}
	}
	stop()
	f.audit()
}

func (f *fleet) hasVoters(name string, want int) error {
	d, err := f.any().Describe(name)
	for _, r := range d.Replicas {
		if r.Role != "leader" && r.Role != "follower" {
			return fmt.Errorf("%+v", d)
		}
	}
	if err == nil && len(d.Replicas) != want {
		return fmt.Errorf("%+v", d)
	}
	return err
}

func TestBlankFoundersWaitForOneThatMayNotBe(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 1)
	before, err := f.status()
	f.must(err)
	harness.Stop(f.Nodes...)
	for _, n := range f.Nodes[:2] {
		n.Wipe()
		n.Start()
	}
	f.Eventually("the first founder says why it waits", func() error {
		if !strings.Contains(f.Nodes[0].Log(), "waiting to found or join") {
			return errors.New("it has not")
		}
		return nil
	})
	f.expect(f.Nodes[0].Create("early", nil), http.StatusServiceUnavailable, "not joined")
	f.expect(f.Nodes[0].Init(), http.StatusServiceUnavailable, "n3 is missing")

	f.Nodes[2].Start()
	f.WaitReady()
	if after, err := f.status(); err != nil || after.Cluster != before.Cluster {
		t.Fatalf("the cluster was %s and is %s: %v", before.Cluster, after.Cluster, err)
	}
	// Two of three disks are gone, so this is also the rescue of everything.
	survivor := map[string]string{"node": f.Nodes[2].Name}
	rescue := func(name string) error {
		return f.any().Admin(http.MethodPost, "/v1/databases/"+name+"/rescue", survivor, nil)
	}
	f.confirm(f.Nodes[2])
	f.must(rescue(systems[0]))
	f.must(forEach(systems[1:], rescue))
	f.must(rescue(f.databases[0]))
	f.audit()
	f.expect(rescue(f.databases[0]), http.StatusConflict, "needs no rescue")
}

// The founders' command lines name only each other, and the cluster has outgrown them.
func TestBlankFoundersAreFoundByLaterMembers(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 5)
	founders := slices.Clone(f.Nodes)
	via := f.Join()
	f.Join()
	f.Join()
	for _, n := range founders[1:] {
		f.must(f.drain(n))
		f.awaitState(n, "drained")
		n.Stop()
		f.Eventually(n.Name+" is removed", func() error { return f.remove(n) })
	}
	before := f.awaitEven(4)
	startBlank := func(nodes ...*harness.Node) {
		harness.Kill(nodes...)
		for _, n := range nodes {
			n.Wipe()
			n.Start()
		}
		f.WaitReady()
		for _, n := range nodes {
			var s status
			f.must(n.Admin(http.MethodGet, "/v1/status", nil, &s))
			if s.Cluster != before.Cluster {
				t.Fatalf("%s is in cluster %s, and %s in %s", n, s.Cluster, via, before.Cluster)
			}
		}
	}
	startBlank(founders[0])
	f.audit()
	for _, name := range systems {
		f.Eventually(name+" has three voters", func() error { return f.hasVoters(name, 3) })
	}
	startBlank(founders...) // all present and blank, as on the first day
	f.audit()
}

func TestFoundingSurvivesCrashes(t *testing.T) {
	t.Parallel()
	crashFounder(t, func(*fleet, int) {})
}

// Founders wait before they begin, so here the delays count from the beginning.
func TestFoundingSurvivesCrashesOnceBegun(t *testing.T) {
	t.Parallel()
	crashFounder(t, func(f *fleet, earlier int) {
		for end := time.Now().Add(harness.Patience); foundings(f) == earlier; {
			if time.Sleep(time.Millisecond); time.Now().After(end) {
				t.Fatal("no cluster is being founded")
			}
		}
	})
}

// The power fails when every founder has made its replicas, and none has heard of the cluster.
func TestFoundingStartsOverOnceTheReplicasAreMade(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 0)
	harness.Kill(f.Nodes...)
	for _, n := range f.Nodes {
		n.Wipe()
	}
	first := f.Nodes[0]
	obstacle := filepath.Join(first.Dir, "cluster.json.tmp")
	first.Start()
	f.Eventually("it listens", func() error { return first.Admin(http.MethodGet, "/healthz", nil, nil) })
	f.must(os.Mkdir(obstacle, 0o700))
	for _, n := range f.Others(first) {
		n.Start()
	}
	f.Eventually("only the record is not written", func() error {
		if err := first.Init(); !contains(err, "writing cluster.json") {
			return fmt.Errorf("it said %v", err)
		}
		return nil
	})
	harness.Kill(f.Nodes...)
	f.must(os.Remove(obstacle))

	for _, n := range f.Nodes {
		n.Start()
	}
	f.Init()
	f.create(1)
	f.audit()
}

func foundings(f *fleet) int { return strings.Count(f.Nodes[0].Log(), "founding a cluster") }

func crashFounder(t *testing.T, begin func(f *fleet, earlier int)) {
	f := startFleet(t, harness.Options{}, 0)
	// Founding takes some tens of milliseconds, so these kills fall before, during and after it.
	for _, delay := range []time.Duration{20, 40, 60, 90, 130, 200} {
		harness.Kill(f.Nodes...)
		earlier := foundings(f)
		for _, n := range f.Nodes {
			n.Wipe()
			n.Start()
		}
		var operator sync.WaitGroup // asks until the cluster exists
		operator.Go(func() {
			for end := time.Now().Add(harness.Patience); time.Now().Before(end); time.Sleep(time.Millisecond) {
				if err := f.Nodes[0].Init(); err == nil || harness.Status(err) == http.StatusConflict {
					return
				}
			}
		})
		begin(f, earlier)
		time.Sleep(delay * time.Millisecond)
		f.Nodes[0].Kill()
		f.Nodes[0].Start()
		operator.Wait()
		f.WaitReady()
		f.Eventually("a database is created", func() error { return f.Nodes[0].Create("one", nil) })
		for _, n := range f.Nodes {
			f.Eventually("every node finds it", func() error { return n.Healthy("one") })
		}
	}
}

func TestRestartNeedsNoRecord(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 5)
	n := f.Nodes[0]
	n.Stop()
	f.must(os.WriteFile(filepath.Join(n.Dir, "cluster.json"), []byte(`{"format":1,"no`), 0o600))
	n.Start()
	n.WaitReady()
	f.audit()
}

func TestANodeChangesItsAddresses(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 20)
	mover := f.Join()
	f.awaitEven(4)
	// One node misses the move, and never hears of it from its command line.
	away := f.Nodes[1]
	mover.Stop()
	mover.Relocate()
	away.Stop()
	mover.Start()
	mover.WaitReady()
	away.Start()
	away.WaitReady()
	f.awaitEven(4)
	f.audit()
}

// serve runs a node that is expected to refuse to start, and returns what it said.
func serve(t *testing.T, name, dir string, flags ...string) error {
	ip := harness.Loopback()
	args := []string{"serve", "--name", name, "--data", dir, "--http", ip + ":21080", "--peer", ip + ":21070"}
	var out strings.Builder
	cmd := harness.Command(t, append(args, flags...)...)
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := cmd.Start(); err != nil {
		return err
	}
	defer time.AfterFunc(harness.Patience/8, func() { cmd.Process.Kill() }).Stop()
	err := cmd.Wait()
	return fmt.Errorf("%s: %w", out.String(), err)
}

func TestRefusalsToStart(t *testing.T) {
	t.Parallel()
	ours, theirs := harness.Start(t, harness.Options{}), harness.Start(t, harness.Options{Nodes: 1})
	n1, n3 := ours.Nodes[0], ours.Nodes[2]
	n3.Stop()
	join := func(n *harness.Node) []string { return []string{"--insecure", "--join", n.Peer} }
	for reason, err := range map[string]error{
		"--secret-file":        serve(t, "n9", t.TempDir(), "--join", n1.Peer),
		"is using it":          serve(t, "n1", n1.Dir, join(n1)...),
		`belongs to node "n3"`: serve(t, "n9", n3.Dir, join(n1)...),
		"belongs to cluster":   serve(t, "n3", n3.Dir, join(theirs.Nodes[0])...),
		"n2 is running at":     serve(t, "n2", t.TempDir(), join(n1)...),
		"for trials":           serve(t, "n9", t.TempDir(), join(theirs.Nodes[0])...),
	} {
		if !contains(err, reason) || !contains(err, "exit status") {
			t.Errorf("got %v, want a failure that says %q", err, reason)
		}
	}
	n3.Start()
	n3.WaitReady()
}

func TestTrialClusters(t *testing.T) {
	t.Parallel()
	for nodes := 1; nodes <= 2; nodes++ {
		f := startFleet(t, harness.Options{Nodes: nodes}, 1)
		harness.Stop(f.Nodes...)
		for _, n := range f.Nodes {
			n.Start()
		}
		f.WaitReady()
		f.Eventually("it has a replica on every node", func() error {
			return f.hasVoters(f.databases[0], nodes)
		})
		if !strings.Contains(f.Nodes[0].Log(), "for trials only") {
			t.Error("it did not warn")
		}
	}
}
