// Package status tests that what a cluster says of itself is true: `flotilla status`, /readyz, and
// the alerts in a real Prometheus.
package status

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/test/harness"
)

type cluster struct {
	*harness.Cluster
	t         *testing.T
	databases []string
}

// start founds a cluster with some databases, each with a table t.
func start(t *testing.T, o harness.Options, databases int) *cluster {
	t.Parallel()
	c := &cluster{Cluster: harness.Start(t, o), t: t}
	for i := range databases {
		c.databases = append(c.databases, fmt.Sprintf("firm%02d", i))
	}
	c.each(func(name string) error { return c.Nodes[0].Create(name, nil) })
	c.write(c.Nodes[0], "CREATE TABLE IF NOT EXISTS t (x)")
	c.says(c.Nodes[0], "status", 0, "Healthy")
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) each(f func(name string) error) {
	c.t.Helper()
	var g errgroup.Group
	g.SetLimit(4)
	for _, name := range c.databases {
		g.Go(func() error { return f(name) })
	}
	c.must(g.Wait())
}

// write runs an idempotent statement on every database.
func (c *cluster) write(via *harness.Node, sql string) {
	c.t.Helper()
	for _, name := range c.databases {
		c.Eventually(name+" takes a write", func() error {
			_, err := via.Exec(name, sql)
			return err
		})
	}
}

// fill makes every database hold a blob of a size.
func (c *cluster) fill(via *harness.Node, bytes int) {
	c.t.Helper()
	c.write(via, fmt.Sprintf("REPLACE INTO t (rowid, x) VALUES (1, randomblob(%d))", bytes))
}

// try runs a command once, and fails unless it has an exit code and prints some texts.
func (c *cluster) try(via *harness.Node, command string, code int, texts ...string) error {
	cmd := harness.Command(c.t, append(strings.Fields(command), "--url", via.URL)...)
	out, _ := cmd.CombinedOutput()
	squeezed := strings.Join(strings.Fields(string(out)), " ")
	lacks := func(text string) bool { return !strings.Contains(squeezed, text) }
	if got := cmd.ProcessState.ExitCode(); got != code || slices.ContainsFunc(texts, lacks) {
		return fmt.Errorf("%s exits with %d, saying:\n%s", command, got, out)
	}
	return nil
}

func (c *cluster) says(via *harness.Node, command string, code int, texts ...string) {
	c.t.Helper()
	c.Eventually(fmt.Sprintf("%s exits with %d and says %q", command, code, texts), func() error {
		return c.try(via, command, code, texts...)
	})
}

func (c *cluster) holders(name string) (nodes []*harness.Node) {
	d, err := c.Nodes[0].Describe(name)
	c.must(err)
	for _, r := range d.Replicas {
		nodes = append(nodes, c.Node(r.Node))
	}
	return nodes
}

func TestADatabaseWithNoReplicaLeft(t *testing.T) {
	c := start(t, harness.Options{Nodes: 9}, 40)
	// The victim's nodes are not the majority of any system database.
	var systems [][]*harness.Node
	for _, name := range []string{"_root", "_shard-0", "_shard-1", "_shard-2", "_shard-3"} {
		systems = append(systems, c.holders(name))
	}
	var victim string
	var lost []*harness.Node
	for _, name := range c.databases {
		nodes := c.holders(name)
		holdsAll := func(system []*harness.Node) bool {
			return !slices.ContainsFunc(nodes, func(n *harness.Node) bool {
				return !slices.Contains(system, n)
			})
		}
		if victim == "" && !slices.ContainsFunc(systems, holdsAll) {
			victim, lost = name, nodes
		} else {
			c.must(c.Nodes[0].Delete(name))
		}
	}
	if victim == "" {
		t.Fatal("every database shares all its nodes with a system database")
	}
	via := c.Others(lost...)[0]

	harness.Kill(lost...)
	c.says(via, "status", 3, "UNAVAILABLE: 1 database without a majority, 3 nodes down")
	for _, n := range lost {
		n.Wipe()
		n.Start()
	}
	c.says(via, "status", 3, "UNAVAILABLE: 1 database with no replica left.", "flotilla salvage")
	c.must(c.try(via, "db list --state unavailable", 0, victim+" lost"))
	c.must(c.try(via, "db list --state at_risk --json", 0, `"databases": []`))
}

func TestHealthyOnlyOnceARestartedNodeIsLevel(t *testing.T) {
	c := start(t, harness.Options{Flags: []string{"--slow-sync", "10ms"}}, 40)
	via, away := c.Nodes[0], c.Nodes[1]
	away.Stop()
	c.fill(via, 1<<20)
	c.says(via, "status", 3, "AT RISK: 1 node down, 40 databases short of a replica")
	var page struct {
		Databases []struct{ Name, Condition string }
		Next      string
	}
	c.must(via.Admin(http.MethodGet, "/v1/databases?state=at_risk&after=firm09&limit=5", nil, &page))
	if len(page.Databases) != 5 || page.Databases[0].Condition != "short" || page.Next != "firm14" {
		t.Errorf("a page of those at risk is %+v", page)
	}

	away.Start()
	c.says(via, "status", 0, "Healthy")
	var status struct{ Recovering int }
	c.must(via.Admin(http.MethodGet, "/v1/status", nil, &status))
	if status.Recovering > 0 {
		t.Errorf("it was healthy with %d replicas still to catch up", status.Recovering)
	}
}

func TestAMinorityIsNotReady(t *testing.T) {
	c := start(t, harness.Options{Nodes: 5, Proxy: true}, 10)
	ready := func(n *harness.Node) error { return n.Admin(http.MethodGet, "/readyz", nil, nil) }
	minority := c.Nodes[:2]
	c.Isolate(minority...)
	for _, n := range minority {
		c.Eventually(n.Name+" is not ready", func() error {
			if harness.Status(ready(n)) != http.StatusServiceUnavailable {
				return errors.New("it is")
			}
			return nil
		})
	}
	for _, n := range c.Others(minority...) {
		n.WaitReady()
	}
	c.says(minority[0], "status", 3, "UNAVAILABLE", "5 system databases unavailable")
	c.must(c.try(minority[0], "db list --state unavailable", 3, "directory cannot be read"))
	c.Heal()
	c.WaitReady()
	c.says(minority[0], "status", 0, "Healthy")

	c.Isolate(c.Nodes[4])
	c.says(c.Nodes[0], "status", 3, "AT RISK: 1 node down")
}

// lowOnSpaceCluster has five nodes, of which no four have room for the replicas of the fifth.
func lowOnSpaceCluster(t *testing.T) *cluster {
	const mib = 1 << 20
	c := start(t, harness.Options{
		Nodes: 5, DiskSize: 192 * mib, Flags: []string{"--dead-after", "2s"},
	}, 50)
	c.fill(c.Nodes[0], 2*mib)
	for _, n := range c.Nodes {
		c.Eventually(n.Name+" has no space to take or to give back", func() error {
			var metrics []byte
			err := n.Admin(http.MethodGet, "/metrics", nil, &metrics)
			for _, name := range []string{"pending_bytes", "log_spilled_bytes", "recovery_groups"} {
				if !strings.Contains(string(metrics), "\nflotilla_"+name+" 0\n") {
					return fmt.Errorf("it has %s (%v)", name, err)
				}
			}
			return nil
		})
	}
	// A node holds 60 MiB. The others have 4 × 26 free, but refuse writes at 11 each.
	for _, n := range c.Nodes {
		n.FillDisk(26 * mib)
	}
	return c
}

func TestRepairLeavesRoomForWrites(t *testing.T) {
	c := lowOnSpaceCluster(t)
	via, dead := c.Nodes[0], c.Nodes[4]
	c.says(via, "status", 0, "Healthy", "5 nodes whose replicas would not fit on the others")
	c.must(c.try(via, "node remove n5", 1, "the other nodes lack"))

	dead.Kill()
	c.says(via, "status", 3, "short of a replica", "moving replicas: no node has room")
	c.must(c.try(via, "node remove n5", 1, "the other nodes lack"))
	c.write(via, "REPLACE INTO t (rowid, x) VALUES (2, 0)")
	logged := false
	for _, n := range c.Others(dead) {
		if strings.Contains(n.Log(), "refusing_writes=true") {
			t.Errorf("repair filled the disk of %s", n)
		}
		logged = logged || strings.Contains(n.Log(), "no node has room")
		n.FreeDisk()
	}
	if !logged {
		t.Error("no node logged that repair is stuck")
	}
	c.says(via, "status", 3, "AT RISK: 1 node down.")
	c.must(c.try(via, "node remove n5", 0))
	c.says(via, "status", 0, "Healthy")

	c.Eventually("status shows full disks", func() error {
		for _, n := range c.Others(dead) {
			n.FillDisk(0) // again, since a node gives back what its log can spare
		}
		return c.try(via, "status", 3, "UNAVAILABLE: 50 databases refusing writes for lack of room",
			"4 disks full")
	})
}

// An operator who names a node as lost need not wait for room.
func TestALostNodeIsRemovedEvenIfItsReplicasDoNotFit(t *testing.T) {
	c := lowOnSpaceCluster(t)
	via, dead := c.Nodes[0], c.Nodes[4]
	dead.Kill()
	c.says(via, "status", 3, "short of a replica", "moving replicas: no node has room")
	c.must(c.try(via, "node remove n5", 1, "the other nodes lack"))
	c.must(c.try(via, "node remove n5 --lost n5", 0))
	c.write(via, "REPLACE INTO t (rowid, x) VALUES (2, 0)")
	for _, n := range c.Others(dead) {
		if strings.Contains(n.Log(), "refusing_writes=true") {
			t.Errorf("repair filled the disk of %s", n)
		}
		n.FreeDisk()
	}
	c.says(via, "status", 0, "Healthy")
}
