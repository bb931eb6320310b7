package elastic

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/test/harness"
)

type cells []cluster.Cell

func (f *fleet) cells() (cells, error) {
	var answer struct{ Cells cells }
	err := f.any().Admin(http.MethodGet, "/v1/cells", nil, &answer)
	return answer.Cells, err
}

// of returns the cell that a name belongs in.
func (cs cells) of(name string) cluster.Cell {
	hash := topology.Hash(name)
	return cs[slices.IndexFunc(cs, func(c cluster.Cell) bool {
		return slices.ContainsFunc(c.Ranges, func(r topology.Range) bool {
			return r.From <= hash && hash < r.To
		})
	})]
}

// awaitCells waits until there are that many cells, each with its share of the names to a tenth and
// with all of their shards and databases, spread evenly.
func (f *fleet) awaitCells(count int) {
	f.t.Helper()
	f.awaitStatus("every database is in its cell", func(s status) error {
		cs, err := f.cells()
		if err != nil || len(cs) != count || s.Moving+s.AtRisk+s.Unavailable > 0 {
			return fmt.Errorf("not at rest: %v", err)
		}
		replicas := 0
		for _, m := range s.Nodes {
			if replicas += m.Replicas; m.State != "up" {
				return fmt.Errorf("%s is %s", m.Name, m.State)
			}
		}
		if replicas != 3*len(f.databases) {
			return fmt.Errorf("%d databases have %d replicas", len(f.databases), replicas)
		}
		held := map[int]float64{}
		for _, name := range f.databases {
			held[cs.of(name).Cell]++
		}
		for _, c := range cs {
			if math.Abs(c.Share/c.FairShare-1) > 0.1 {
				return fmt.Errorf("%+v has no fair share", c)
			}
			leaders := held[c.Cell] / float64(len(c.Nodes))
			for node := range c.Nodes {
				if m := s.node(node); !near(m.Replicas, 3*leaders) || !near(m.Leaders, leaders) {
					return fmt.Errorf("%s is uneven", node)
				}
			}
		}
		withShards := map[int]bool{}
		for i := range s.Shards {
			cell, err := f.cellOf(s, fmt.Sprint("_shard-", i))
			if withShards[cell] = true; err != nil {
				return err
			}
		}
		if len(withShards) != count {
			return fmt.Errorf("only cells %v hold shards", withShards)
		}
		return forEach(f.databases, func(name string) error {
			cell, err := f.cellOf(s, name)
			if err == nil && cell != cs.of(name).Cell {
				return fmt.Errorf("%s is in cell %d", name, cell)
			}
			return err
		})
	})
}

// cellOf returns the cell that has all replicas of a database.
func (f *fleet) cellOf(s status, name string) (int, error) {
	d, err := f.any().Describe(name)
	for _, r := range d.Replicas {
		if s.node(r.Node).Cell != s.node(d.Leader).Cell {
			return 0, fmt.Errorf("%+v straddles cells", d)
		}
	}
	return s.node(d.Leader).Cell, err
}

func TestACellStandsAlone(t *testing.T) {
	t.Parallel()
	f, doomed, safe, _ := twoCells(t) // it is the root's cell that goes down
	cs, err := f.cells()
	f.must(err)

	var created struct{ URL string }
	f.must(doomed[0].Admin(http.MethodPut, "/v1/databases/acme", nil, &created))
	d, err := f.any().Describe("acme")
	f.must(err)
	if want := "http://" + cs.of("acme").Nodes[d.Leader] + "/db/acme/"; created.URL != want {
		t.Errorf("its URL is %s, and its leader's %s", created.URL, want)
	}
	f.must(f.any().Delete("acme"))

	f.must(f.any().Admin(http.MethodPost, "/v1/migrations",
		map[string]string{"name": "1", "sql": "CREATE TABLE IF NOT EXISTS rows (n); ALTER TABLE rows ADD note"}, nil))
	f.Eventually("both cells have the migration", func() error {
		return forEach(f.databases, func(name string) error {
			_, err := f.any().Exec(name, "SELECT note FROM rows")
			return err
		})
	})

	f.Eventually("the feed is on", func() error { return f.any().Admin(http.MethodPut, "/v1/feed", nil, nil) })
	harness.Kill(doomed...)
	fresh := safe[0]
	fresh.Kill()
	fresh.Start()
	fresh.WaitReady()
	isSafe := func(name string) bool { return cs.of(name).Nodes[fresh.Name] != "" }
	served := slices.DeleteFunc(slices.Clone(f.databases), func(name string) bool { return !isSafe(name) })
	f.Eventually("a node that has just started serves all of its cell", func() error {
		return forEach(served, func(name string) error {
			_, err := fresh.Exec(name, "UPDATE rows SET note = 1")
			return err
		})
	})
	for i, made := 0, false; !made; i++ {
		if name := fmt.Sprint("late-", i); isSafe(name) {
			f.must(fresh.Create(name, nil))
			served, made = append(served, name), true
		}
	}

	var page cluster.DatabasePage
	f.must(fresh.Admin(http.MethodGet, "/v1/databases?partial=true", nil, &page))
	if len(page.Databases) != len(served) || !page.Incomplete || len(page.MissingCells) != 1 {
		t.Errorf("with %d databases in reach, the list is %+v", len(served), page)
	}
	f.must(f.command(fresh, "db list", 3, served[0], fmt.Sprint("cells ", page.MissingCells)))

	f.Eventually("a consumer learns of its cell's databases, and that the other cell is silent", func() error {
		var listed feeds.Changes
		err := fresh.Admin(http.MethodGet, "/v1/feed/changed", nil, &listed)
		if err != nil || len(listed.Databases) != len(served) || fmt.Sprint(listed.SilentCells) != fmt.Sprint(page.MissingCells) {
			return fmt.Errorf("it gets %+v: %v", listed, err)
		}
		return forEach(served, func(name string) error {
			var read struct{ On bool }
			if err := fresh.Admin(http.MethodGet, "/db/"+name+"/changes", nil, &read); err != nil || !read.On {
				return fmt.Errorf("the feed of %s is off: %v", name, err)
			}
			return nil
		})
	})
}

func TestHAProxySendsEachCallToItsCell(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 10}, 40)
	cs, err := f.cells()
	f.must(err)
	dir := t.TempDir()
	f.must(f.command(f.any(), "cell haproxy "+dir, 0))
	config, err := filepath.Abs("../../deploy/haproxy.cfg")
	f.must(err)
	// The copy tells which node answered.
	f.must(os.WriteFile(filepath.Join(dir, "tell.cfg"), []byte(strings.Replace(string(must(os.ReadFile(config))),
		"    default_backend", "    http-response set-header Server-Name %s\n    default_backend", 1)), 0o644))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	socket := must(listener.(*net.TCPListener).File())
	defer socket.Close()
	listener.Close()

	program, err := exec.LookPath("haproxy")
	if err != nil {
		program = "/usr/sbin/haproxy"
	}
	proxy := exec.CommandContext(t.Context(), program, "-db", "-f", "tell.cfg", "-f", "flotilla-cells.cfg")
	proxy.Dir, proxy.Stderr, proxy.ExtraFiles = dir, t.Output(), []*os.File{socket}
	proxy.Env = append(os.Environ(), "FLOTILLA_BIND=fd@3")
	f.must(proxy.Start())
	t.Cleanup(func() { proxy.Wait() })

	send := func(method, path, body string) (node string, _ error) {
		request := must(http.NewRequest(method, "http://"+listener.Addr().String()+path, strings.NewReader(body)))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		if response.StatusCode >= 300 {
			return "", errors.New(response.Status)
		}
		return response.Header.Get("Server-Name"), nil
	}
	f.Eventually("it serves", func() error { _, err := send(http.MethodGet, "/v1/nodes", ""); return err })
	const query = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT * FROM rows"}},{"type":"close"}]}`
	f.must(forEach(f.databases, func(name string) error {
		called, err := send(http.MethodPost, "/db/"+name+"/v2/pipeline", query)
		creator, creating := send(http.MethodPut, "/v1/databases/new-"+name, "")
		if cs.of(name).Nodes[called] == "" || cs.of("new-" + name).Nodes[creator] == "" {
			return fmt.Errorf("%s went to %q, and a creation to %q: %v", name, called, creator,
				errors.Join(err, creating))
		}
		return nil
	}))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// In a cell of nine, databases can outlive the shard that lists them.
func TestAShardIsRescuedFromBehindItsOwnCellsDatabases(t *testing.T) {
	t.Parallel()
	// Names in the lower half keep to the cell's first five nodes, which may be their shard's too.
	const shard = "_shard-3"
	listed := func(name string) bool { return topology.Hash(name)>>30 == 3 }
	f := startFleet(t, harness.Options{Nodes: 9}, 80)
	d, err := f.any().Describe(shard)
	f.must(err)
	var holders []*harness.Node
	for _, r := range d.Replicas {
		holders = append(holders, f.Node(r.Node))
	}
	via, survivor, lost := f.Others(holders...)[0], holders[0], holders[1:]
	survivor.Kill()
	f.awaitDown(via, survivor)
	f.must(forEach(f.databases, via.Delete))
	// 80 names are used again, and 80 for the first time. The shard's come first, so that they are
	// spread over all nodes, and not over those that the others have left empty.
	f.databases = nil
	fresh := firms(0, 160)
	f.createNamed(slices.DeleteFunc(slices.Clone(fresh), func(name string) bool { return !listed(name) }))
	f.createNamed(slices.DeleteFunc(fresh, listed))
	homes := f.homes()
	f.databases = slices.DeleteFunc(f.databases, func(name string) bool {
		kept := slices.DeleteFunc(homes[name], func(n *harness.Node) bool { return slices.Contains(lost, n) })
		return !listed(name) || len(kept) < 2
	})
	if len(f.databases) == 0 {
		t.Fatal("no database is left to check")
	}
	t.Logf("%d databases will outlive the shard, which is on %v", len(f.databases), holders)
	for _, name := range f.databases {
		f.insert(via, name)
	}

	harness.Kill(lost...)
	survivor.Start()
	f.confirm(survivor)
	f.awaitDown(via, lost...)
	for _, name := range systems {
		f.Eventually(name+" is rescued if need be", func() error {
			err := via.Admin(http.MethodPost, "/v1/databases/"+name+"/rescue", map[string]any{"lost": names(lost), "lost_are_off": true}, nil)
			if name != shard && contains(err, "needs no rescue") {
				return nil
			}
			return err
		})
	}
	f.must(forEach(f.databases, func(name string) error {
		if via.Create(name, nil) == nil {
			return fmt.Errorf("%s exists, and was created again", name)
		}
		return nil
	}))
	f.audit()
}
