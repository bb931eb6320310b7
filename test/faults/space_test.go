package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// smallDisks fill in seconds. XFS keeps a quarter of its smallest size for itself.
var (
	smallDisks    = harness.Options{Nodes: 3, DiskSize: 160 << 20}
	smallXFSDisks = harness.Options{Nodes: 3, DiskSize: 300 << 20, XFS: true}
)

func TestTenantsFillTheDisks(t *testing.T) { fillByTenants(t, smallDisks) }
func TestTenantsFillXFSDisks(t *testing.T) { fillByTenants(t, smallXFSDisks) }

// Tenants fill the disks themselves, with writes that are small in the log and large in the file.
func fillByTenants(t *testing.T, o harness.Options) {
	const tenants = 6
	c := harness.Start(t, o)
	via, name := c.Nodes[0], func(i int) string { return fmt.Sprint("tenant-", i) }
	run := func(i int, sql string) func() error {
		return func() error {
			_, err := via.Exec(name(i), sql)
			return err
		}
	}
	insert := func(bytes int) string { return fmt.Sprintf("INSERT INTO t VALUES (zeroblob(%d))", bytes) }
	noRoom := func(err error) bool { return harness.Refused(err) && strings.Contains(err.Error(), "disk") }
	for i := range tenants {
		c.Eventually("a database is created", func() error { return via.Create(name(i), nil) })
		c.Eventually("it has a table", run(i, "CREATE TABLE IF NOT EXISTS t (x)"))
	}

	// All at once, each goes on with smaller and smaller rows until even those are refused.
	var least, most [tenants]int64
	fill := func() {
		var writers sync.WaitGroup
		for i := range tenants {
			writers.Go(func() {
				for size, tries := 9<<20, 0; size > 16<<10 && tries < 500; tries++ {
					switch err := run(i, insert(size))(); {
					case err == nil:
						least[i], most[i] = least[i]+1, most[i]+1
					case noRoom(err):
						size /= 2
					case harness.Unknown(err):
						most[i]++
					}
				}
			})
		}
		writers.Wait()
	}
	// Once two disks are full, no write can commit. The third may be left just short of its reserve.
	c.Eventually("the disks are full", func() error {
		fill()
		roomy := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *harness.Node) bool {
			return strings.Contains(n.Log(), "refusing_writes=true")
		})
		if len(roomy) > 1 {
			return fmt.Errorf("%v have room", roomy)
		}
		return nil
	})
	harness.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		if strings.Contains(n.Log(), "no space left") {
			t.Errorf("%s accepted more than it had room for", n)
		}
		n.Start()
	}
	c.WaitReady()
	for i := range tenants {
		c.Eventually("all that was acknowledged is read", func() error {
			rows, err := via.Exec(name(i), "SELECT count(*) FROM t")
			if err == nil {
				if n := rows[0][0][0].(int64); n < least[i] || n > most[i] {
					t.Errorf("%s has %d rows, want %d to %d", name(i), n, least[i], most[i])
				}
			}
			return err
		})
	}

	fill()
	if err := via.Create("import", make([]byte, 32<<20)); !noRoom(err) {
		t.Errorf("an import onto full disks got %v", err)
	}
	c.Eventually("a tenant can delete rows", run(0, "DELETE FROM t"))
	c.Join().WaitReady()
	for i := 1; i < tenants-1; i++ {
		c.Eventually("a database is deleted", func() error { return via.Delete(name(i)) })
	}
	c.Eventually("writes resume", run(tenants-1, insert(1<<20)))
}

func TestFollowerWithoutRoomKeepsADatabaseReadable(t *testing.T) { dependOnAFullDisk(t, smallDisks) }
func TestFollowerWithoutRoomOnXFS(t *testing.T)                  { dependOnAFullDisk(t, smallXFSDisks) }

func TestFollowerWithoutRoomAmongFive(t *testing.T) {
	dependOnAFullDisk(t, harness.Options{Nodes: 5, DiskSize: smallDisks.DiskSize})
}

// The third node has no room for a write. Then the database has only that node for its majority.
func dependOnAFullDisk(t *testing.T, o harness.Options) {
	c := harness.Start(t, o)
	c.Eventually("a database is created", func() error { return c.Nodes[0].Create("books", nil) })
	d, err := c.Nodes[0].Describe("books")
	if err != nil {
		t.Fatal(err)
	}
	var homes []*harness.Node
	for _, r := range d.Replicas {
		homes = append(homes, c.Node(r.Node))
	}
	slices.SortFunc(homes, func(m, n *harness.Node) int { return strings.Compare(m.Name, n.Name) })
	a, b, full := homes[0], homes[1], homes[2]
	run := func(sql string) func() error {
		return func() error {
			_, err := a.Exec("books", sql)
			return err
		}
	}
	c.Eventually("it has a table", run("CREATE TABLE IF NOT EXISTS t (id INTEGER PRIMARY KEY, x)"))
	full.FillDisk(8 << 20)
	c.Eventually("the disk is full", func() error {
		if !strings.Contains(full.Log(), "refusing_writes=true") {
			return fmt.Errorf("%s has room", full)
		}
		return nil
	})
	c.Eventually("the others take a write", run("INSERT OR IGNORE INTO t VALUES (1, zeroblob(30000000))"))
	harness.Kill(a, b)
	a.Start()
	if len(c.Nodes) == 3 { // only b could say that a's disk is not an old one
		awaitAppeal(c, a)
		for _, n := range []*harness.Node{a, full} {
			if _, err := n.Exec("books", "SELECT count(*) FROM t"); err == nil {
				t.Fatalf("%s answered before any confirmation", n)
			}
		}
		confirm(t, a, full)
	}
	c.Eventually("it is read", func() error {
		rows, err := a.Exec("books", "SELECT count(*) FROM t")
		if err == nil && rows[0][0][0].(int64) != 1 {
			t.Errorf("it has %v rows", rows[0][0][0])
		}
		return err
	})
	if !strings.Contains(full.Log(), "a database depends on this node") {
		t.Errorf("%s has not said that it has given up its file", full)
	}
	c.Eventually("it is deleted", func() error { return a.Delete("books") })
}
