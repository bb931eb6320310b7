// Package tenants tests how operators see what tenants use and run, and stop them, on real nodes.
package tenants

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

type report struct {
	Name, Day    string
	Size, Calls  int64
	RowsWritten  int64   `json:"rows_written"`
	RowsReturned int64   `json:"rows_returned"`
	CPU          float64 `json:"cpu_seconds"`
	Days         []report
	SilentNodes  []string `json:"silent_nodes"`
}

// command runs one with --json at a node until it succeeds.
func command(t *testing.T, c *harness.Cluster, n *harness.Node, answer any, args ...string) {
	t.Helper()
	c.Eventually(fmt.Sprint(args), func() error {
		out, err := harness.Command(t, append(args, "--json", "--url", n.URL, "--token", c.Token)...).Output()
		if err != nil {
			return err
		}
		return json.Unmarshal(out, answer)
	})
}

// list runs a command that lists usage, until no node was too slow to have its part in the answer.
func list(t *testing.T, c *harness.Cluster, args ...string) (databases []report) {
	t.Helper()
	c.Eventually("the list is whole", func() error {
		var page struct {
			Databases   []report
			SilentNodes []string `json:"silent_nodes"`
		}
		if command(t, c, c.Nodes[0], &page, args...); page.SilentNodes != nil {
			return fmt.Errorf("%+v", page)
		}
		databases = page.Databases
		return nil
	})
	return databases
}

// exec repeats statements until they succeed, and returns how often their outcome was unknown.
func exec(c *harness.Cluster, client harness.Client, name string, statements ...string) (doubts int64) {
	c.Eventually(fmt.Sprint(statements), func() error {
		_, err := client.Exec(name, statements...)
		if err != nil && !harness.Refused(err) {
			doubts++
		}
		return err
	})
	return doubts
}

func create(c *harness.Cluster, names ...string) {
	for _, name := range names {
		c.Eventually(name+" is created", func() error {
			if err := c.Nodes[0].Create(name, nil); harness.Status(err) != 409 {
				return err
			}
			return nil
		})
	}
}

func TestUsageSurvivesRestartsAndRanksDatabases(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3})
	n := c.Nodes[0]
	create(c, "big", "busy", "idle", "slow")
	var calls, doubts int64
	work := func(at *harness.Node) {
		for range 10 {
			doubts += exec(c, at.Client, "busy", "CREATE TABLE IF NOT EXISTS t(a)", "INSERT INTO t VALUES (1), (2)", "VALUES (1), (2), (3)")
			calls++
		}
	}
	expect := func(when string) {
		t.Helper()
		c.Eventually("the usage is whole "+when, func() error {
			var got report
			if err := n.Admin("GET", "/v1/databases/busy/usage", nil, &got); err != nil || got.SilentNodes != nil || got.Size == 0 {
				return fmt.Errorf("%v, %+v", err, got)
			}
			if got.Calls < calls || got.Calls > calls+doubts || got.RowsWritten != 2*got.Calls ||
				got.RowsReturned != 3*got.Calls || got.CPU <= 0 {
				t.Fatalf("%s: %+v, after %d calls and %d in doubt", when, got, calls, doubts)
			}
			return nil
		})
	}
	work(n)
	expect("at once")
	harness.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	exec(c, n.Client, "big", "CREATE TABLE IF NOT EXISTS t AS SELECT zeroblob(100000)")
	exec(c, n.Client, "slow", counted+"SELECT max(i) FROM (SELECT i FROM n LIMIT 3000000)")
	for _, other := range c.Nodes { // whichever leads
		work(other)
		other.Terminate()
		other.Start()
		other.WaitReady()
	}
	work(n)
	harness.Stop(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	expect("after restarts")

	for by, first := range map[string]string{"size": "big", "calls": "busy", "cpu": "slow"} {
		if d := list(t, c, "db", "list", "--sort", by); len(d) != 4 || d[0].Name != first {
			t.Errorf("by %s: %+v", by, d)
		}
	}
	all, none := list(t, c, "db", "usage", "--from", "2020-01-01"), list(t, c, "db", "usage", "--to", "2020-01-01")
	if len(all) != 4 || all[0].Size < 100000 || len(all[1].Days) == 0 || all[2].Calls != 0 ||
		slices.ContainsFunc(none, func(r report) bool { return r.Calls > 0 }) {
		t.Errorf("since 2020: %+v; until then: %+v", all, none)
	}
	c.Eventually("it is deleted", func() error {
		if err := n.Delete("busy"); harness.Status(err) != 404 {
			return err
		}
		return nil
	})
	if gone := list(t, c, "db", "usage", "--deleted"); len(gone) != 1 || gone[0].Calls < calls {
		t.Errorf("the deleted ones: %+v", gone)
	}
	for path, want := range map[string]int{
		"/v1/usage?from=yesterday": 400, "/v1/usage?from=2021-01-01&to=2020-01-01": 400, "/v1/databases?sort=age": 400,
		"/v1/databases?sort=cpu&after=busy": 400, "/v1/databases/nobody/usage": 404, "/v1/databases?node=n9": 404,
	} {
		c.Eventually(path+" is refused", func() error {
			if err := n.Admin("GET", path, nil, nil); harness.Status(err) != want {
				return fmt.Errorf("got %v", err)
			}
			return nil
		})
	}
}

func TestUsageSaysThatACrashHasLostCounts(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	create(c, "acme")
	for i, end := range []func(){n.Stop, n.Kill, n.Stop} {
		exec(c, n.Client, "acme", "SELECT 1")
		end()
		n.Start()
		for path, within := range map[string]bool{"/v1/databases/acme/usage": true, "/v1/usage": true, "/v1/usage?to=2020-01-01": false} {
			var got struct {
				Incomplete  bool
				SilentNodes []string `json:"silent_nodes"`
			}
			c.Eventually("it answers", func() error { return n.Admin("GET", path, nil, &got) })
			if got.Incomplete != (within && i > 0) && got.SilentNodes == nil {
				t.Errorf("after end %d, %s has %+v", i, path, got)
			}
		}
	}
}

func TestUsageThatIsSecondsOldOutlastsACrash(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	create(c, "acme")
	exec(c, n.Client, "acme", "SELECT 1")
	c.Eventually("it is on the disk", func() error {
		text, err := os.ReadFile(filepath.Join(n.Dir, "usage.json"))
		if err == nil && !strings.Contains(string(text), `"Calls":1`) {
			err = errors.New(string(text))
		}
		return err
	})
	n.Kill()
	n.Start()
	c.Eventually("it is counted", func() error {
		var got report
		if err := n.Admin("GET", "/v1/databases/acme/usage", nil, &got); err != nil || got.Calls == 1 {
			return err
		}
		return fmt.Errorf("it has %+v", got)
	})
}

func TestUsageSaysSoTooIfTheDiskIsLost(t *testing.T) { loseDiskAndUsage(t, 0) }

func TestUsageSaysSoThoughMatesFoundThePortClosed(t *testing.T) { loseDiskAndUsage(t, 3*time.Second) }

func loseDiskAndUsage(t *testing.T, down time.Duration) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	create(c, "acme")
	ask := func() (got struct {
		report
		Incomplete bool
	}) {
		c.Eventually("all nodes answer", func() error {
			got.SilentNodes, got.Incomplete = nil, false
			if err := c.Nodes[0].Admin("GET", "/v1/databases/acme/usage", nil, &got); err != nil || got.SilentNodes == nil {
				return err
			}
			return fmt.Errorf("%v are silent", got.SilentNodes)
		})
		return got
	}
	if ask().Incomplete {
		t.Error("a new cluster's usage is incomplete")
	}
	exec(c, c.Nodes[0].Client, "acme", "SELECT 1")
	described, err := c.Nodes[0].Describe("acme")
	if err != nil {
		t.Fatal(err)
	}
	leader := c.Node(described.Leader)
	leader.Kill()
	time.Sleep(down)
	leader.Wipe()
	leader.Start()
	c.Eventually("it is incomplete", func() error {
		if got := ask(); !got.Incomplete {
			return fmt.Errorf("it says %+v", got)
		}
		return nil
	})
}

func TestAnOrderlyRemovalLeavesUsageComplete(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	create(c, "acme")
	leaving := c.Join()
	leaving.ExpectExit()
	first, node := c.Nodes[0], "/v1/nodes/"+leaving.Name
	c.WaitReady()
	complete := func() error {
		var got struct {
			report
			Incomplete bool
		}
		if err := first.Admin("GET", "/v1/databases/acme/usage", nil, &got); err != nil || !got.Incomplete && got.SilentNodes == nil {
			return err
		}
		return fmt.Errorf("it says %+v", got)
	}
	c.Eventually("usage is complete", complete)
	time.Sleep(3 * time.Second) // for its mates to see it up
	c.Eventually("the drain", func() error { return first.Admin("POST", node+"/drain", nil, nil) })
	c.Eventually("the removal", func() error { return first.Admin("DELETE", node, nil, nil) })
	c.Eventually("usage is still complete", complete)
}
