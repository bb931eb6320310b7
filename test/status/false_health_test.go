package status

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAFailedMigrationIsNotHealthy(t *testing.T) {
	c := start(t, harness.Options{}, 10)
	via, dir := c.Nodes[0], t.TempDir()
	add := func(name, sql string) { c.must(os.WriteFile(filepath.Join(dir, name), []byte(sql), 0o644)) }

	// The last database is not among those that a migration is tried on.
	_, err := via.Exec("firm09", "CREATE TABLE notes (body)")
	c.must(err)
	add("001_notes.sql", "CREATE TABLE notes (body);")
	c.must(c.try(via, "migrate "+dir, 3))
	for _, n := range c.Nodes {
		c.says(n, "status", 3, "AT RISK: 1 migration failed.", "001_notes: refused by 1 database")
	}
	_, err = via.Exec("firm09", "DROP TABLE notes")
	c.must(err)
	c.must(c.try(via, "migrate --retry "+dir, 0))
	c.says(via, "status", 0, "Healthy")

	add("002_bad.sql", "DROP TABLE missing;")
	c.must(c.try(via, "migrate "+dir, 3))
	c.says(via, "status", 3, "AT RISK: 1 migration failed.", "002_bad", "and paused")
	c.must(c.try(via, "migrate --withdraw 002_bad", 0))
	c.says(via, "status", 0, "Healthy")
}

func TestAZoneWhoseLossWouldStopDatabasesIsNotHealthy(t *testing.T) {
	c := start(t, harness.Options{Flags: []string{"--zone", "a"}}, 10)
	via := c.Nodes[0]
	c.Join("--zone", "b")
	c.says(via, "status", 3, "AT RISK", "cell 1 has 3 of its 4 nodes in zone a",
		"10 databases that a zone's loss would stop")
	c.says(via, "db list --state at_risk", 0, "firm00 one_zone")

	c.Join("--zone", "c")
	c.says(via, "db list --state at_risk --json", 0, `"databases": []`)
	c.says(via, "status", 3, "cell 1 has 3 of its 5 nodes in zone a", "_root: a zone's loss would stop it")

	c.Join("--zone", "c")
	c.says(via, "status", 0, "Healthy")
	harness.Kill(c.Nodes[:3]...)
	c.write(c.Nodes[3], "CREATE TABLE IF NOT EXISTS u (x)")
}

func TestTheDatabasesOfASilentCellAreCounted(t *testing.T) {
	const databases = 200
	c := start(t, harness.Options{Nodes: 10}, databases)
	type overview struct {
		Databases, Unavailable, Estimated int
		Incomplete                        bool
		Nodes                             []struct {
			Name          string
			Cell, Leaders int
		}
	}
	var before overview
	asked := c.Nodes[0]
	c.Eventually("every database counts under one leader", func() error {
		c.must(asked.Admin(http.MethodGet, "/v1/status", nil, &before))
		led := 0
		for _, n := range before.Nodes {
			led += n.Leaders
		}
		if led != before.Databases {
			return fmt.Errorf("the status is %+v", before)
		}
		return nil
	})
	var silent []*harness.Node
	var unasked *harness.Node
	lost := 0
	for _, n := range before.Nodes {
		if n.Cell != before.Nodes[0].Cell {
			silent, lost = append(silent, c.Node(n.Name)), lost+n.Leaders
		} else if n.Name != asked.Name {
			unasked = c.Node(n.Name)
		}
	}
	if before.Incomplete || before.Databases != databases || len(silent) != 5 || lost == 0 {
		t.Fatalf("at first the status is %+v", before)
	}
	harness.Kill(silent...)

	// One node remembers how many there were. The other has only its own cell to go by.
	for n, want := range map[*harness.Node]int{asked: lost, unasked: databases - lost} {
		c.Eventually(n.Name+" counts the silent cell's databases", func() error {
			var o overview
			err := n.Admin(http.MethodGet, "/v1/status", nil, &o)
			if err == nil && (!o.Incomplete || o.Estimated < want-4 || o.Estimated > want+4 ||
				o.Unavailable != o.Estimated || o.Databases != databases-lost+o.Estimated) {
				return fmt.Errorf("%d are lost, and the status is %+v", lost, o)
			}
			return err
		})
	}
	c.says(asked, "status", 3, "out of reach (an estimate)", "About ")
}
