package faults

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Two of a database's nodes die when the third has more of one write than its log can hold. There
// are five, so that the directory keeps its majority.
func TestMajorityLostInALargeWrite(t *testing.T) {
	const logLimit, megabytes = 8 << 20, 100
	c := harness.Start(t, harness.Options{
		Nodes: 5, Flags: []string{"--log-limit", fmt.Sprint(logLimit)},
	})
	holders, leader := createWithTable(c, "large")
	followers := slices.DeleteFunc(holders, func(n *harness.Node) bool { return n == leader })
	survivor, victims := followers[0], []*harness.Node{followers[1], leader}
	var neighbour string // a database that will need the survivor
	for i := 0; neighbour == ""; i++ {
		name := fmt.Sprint("neighbour-", i)
		on, _ := createWithTable(c, name)
		if slices.Contains(on, survivor) &&
			slices.Contains(on, victims[0]) != slices.Contains(on, victims[1]) {
			neighbour = name
		}
	}

	victims[0].Kill()
	c.Eventually("a write outgrows the log", func() error {
		ended := make(chan error, 1)
		go func() {
			_, err := leader.Exec("large", fmt.Sprintf(`WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL
				SELECT i+1 FROM n WHERE i < %d) INSERT INTO t SELECT randomblob(1<<20) FROM n`, megabytes))
			ended <- err
		}()
		for survivor.Metric(t, "log_bytes")+survivor.Metric(t, "log_spilled_bytes") < 2*logLimit {
			if len(ended) > 0 {
				return fmt.Errorf("it ended first, with %v", <-ended)
			}
		}
		return nil
	})
	victims[1].Kill()

	for range 2 {
		for range 2 * logLimit >> 20 {
			c.Eventually("the neighbour takes a write", func() error {
				_, err := survivor.Exec(neighbour,
					"REPLACE INTO t (rowid, b) VALUES (1, randomblob(1<<20))")
				return err
			})
		}
		t.Logf("%.0f bytes are spilled", survivor.Metric(t, "log_spilled_bytes"))
		survivor.Kill()
		survivor.Start()
	}

	for _, n := range victims {
		n.Start()
	}
	c.Eventually("the database is back", func() error {
		rows, err := survivor.Exec("large", fmt.Sprintf("SELECT count(*) %% %d FROM t", megabytes))
		if err == nil && fmt.Sprint(rows[0][0][0]) != "0" {
			t.Fatalf("%v rows of the write took effect", rows[0][0][0])
		}
		return err
	})
	c.Eventually("its replicas agree", func() error { return survivor.Verify("large") })
	c.Eventually("the spill is deleted", func() error {
		if files, _ := filepath.Glob(filepath.Join(survivor.Dir, "log", "spill-*")); len(files) > 0 {
			return fmt.Errorf("there is %s", files[0])
		}
		return nil
	})
}

func createWithTable(c *harness.Cluster, name string) (all []*harness.Node, leader *harness.Node) {
	var d harness.Database
	c.Eventually(name+" is created", func() error { return c.Nodes[0].Create(name, nil) })
	c.Eventually(name+" has a table", func() (err error) {
		if _, err = c.Nodes[0].Exec(name, "CREATE TABLE IF NOT EXISTS t (b)"); err == nil {
			d, err = c.Nodes[0].Describe(name)
		}
		return err
	})
	for _, r := range d.Replicas {
		all = append(all, c.Node(r.Node))
	}
	return all, c.Node(d.Leader)
}
