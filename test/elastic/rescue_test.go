package elastic

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

type setAsideCopy struct{ Name, Node, Reason string }

func (f *fleet) setAside() ([]setAsideCopy, error) {
	var list struct{ Copies []setAsideCopy }
	err := f.any().Admin(http.MethodGet, "/v1/set-aside", nil, &list)
	return list.Copies, err
}

// awaitSetAside waits until each of some nodes has set a copy of a database aside.
func (f *fleet) awaitSetAside(name string, nodes ...*harness.Node) {
	f.t.Helper()
	f.Eventually(name+" is set aside", func() error {
		copies, err := f.setAside()
		for _, n := range nodes {
			if !slices.ContainsFunc(copies, func(c setAsideCopy) bool {
				return c.Name == name && c.Node == n.Name && c.Reason != ""
			}) {
				return errors.Join(err, fmt.Errorf("not on %s: %+v", n, copies))
			}
		}
		return nil
	})
}

// command runs a command line against a node, and fails unless it exits so and says all of want.
func (f *fleet) command(via *harness.Node, line string, code int, want ...string) error {
	cmd := harness.Command(f.t, append(strings.Fields(line), "--url", via.URL)...)
	out, _ := cmd.CombinedOutput()
	if got := cmd.ProcessState.ExitCode(); got != code ||
		slices.ContainsFunc(want, func(s string) bool { return !strings.Contains(string(out), s) }) {
		return fmt.Errorf("%q exited %d, want %d and %q:\n%s", line, got, code, want, out)
	}
	return nil
}

func names(nodes []*harness.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return names
}

func rescue(via *harness.Node, name string, from *harness.Node, lost ...*harness.Node) error {
	body := map[string]any{"node": from.Name, "lost": names(lost), "lost_are_off": true}
	return via.Admin(http.MethodPost, "/v1/databases/"+name+"/rescue", body, nil)
}

func (f *fleet) awaitDown(via *harness.Node, nodes ...*harness.Node) {
	f.t.Helper()
	f.Eventually("nodes are seen to be down", func() error {
		var s status
		err := via.Admin(http.MethodGet, "/v1/status", nil, &s)
		for _, n := range nodes {
			if err == nil && s.node(n.Name).State != "down" {
				err = fmt.Errorf("%s is not", n)
			}
		}
		return err
	})
}

// confirm vouches for a node that has restarted while too many of its keepers are gone.
func (f *fleet) confirm(n *harness.Node) {
	f.t.Helper()
	f.Eventually(n.Name+" is confirmed", func() error { return f.command(n, "node confirm "+n.Name, 0) })
}

// insert writes a row that the audit will look for.
func (f *fleet) insert(via *harness.Node, name string) {
	f.t.Helper()
	f.Eventually(name+" takes a write", func() error {
		row := f.lastRow.Add(1)
		_, err := via.Exec(name, fmt.Sprintf("INSERT INTO rows VALUES (%d, 0)", row))
		f.outcomes[name][row] = err
		return err
	})
}

// homes returns the nodes of each database.
func (f *fleet) homes() map[string][]*harness.Node {
	f.t.Helper()
	homes := map[string][]*harness.Node{}
	for _, name := range f.databases {
		d, err := f.any().Describe(name)
		f.must(err)
		for _, r := range d.Replicas {
			homes[name] = append(homes[name], f.Node(r.Node))
		}
	}
	return homes
}

// lastingHomes is homes once the balancer has finished, which may be well after awaitEven returns.
// It moves a replica while two nodes are more than three apart, by reports that are seconds old.
func (f *fleet) lastingHomes() (homes map[string][]*harness.Node) {
	f.t.Helper()
	var since time.Time
	f.awaitStatus("no replica moves", func(s status) error {
		byReplicas := func(a, b member) int { return a.Replicas - b.Replicas }
		gap := byReplicas(slices.MaxFunc(s.Nodes, byReplicas), slices.MinFunc(s.Nodes, byReplicas))
		if now := f.homes(); gap > 3 || s.Moving > 0 || !maps.EqualFunc(now, homes, slices.Equal) {
			homes, since = now, time.Now()
		}
		if time.Since(since) < 3*time.Second {
			return errors.New("some may yet")
		}
		return nil
	})
	return homes
}

func within(nodes, all []*harness.Node) bool {
	return !slices.ContainsFunc(nodes, func(n *harness.Node) bool { return !slices.Contains(all, n) })
}

func TestARescueBesideALiveMajority(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Proxy: true}, 2)
	name, majority, alone := f.databases[0], f.Nodes[:2], f.Nodes[2]
	f.audit()
	f.Isolate(alone)
	f.awaitDown(alone, majority...)
	f.expect(rescue(alone, "_root", alone), http.StatusConflict, "--lost n1,n2")
	f.expect(rescue(alone, name, alone), http.StatusConflict, "_root has no majority")
	f.expect(rescue(majority[0], name, majority[0], majority[1]), http.StatusConflict, "n2 answers")

	// The operator is wrong, and insists. What the majority takes from now on must not be deleted.
	f.must(f.command(alone, "db rescue --all --lost n1,n2 --accept-data-loss", 1, "--lost-are-off"))
	f.must(f.command(alone, "db rescue --all --lost n1,n2 --lost-are-off --accept-data-loss", 0, "Rescued 2 of 2",
		"Could not fence n1, n2"))
	f.Eventually("the majority takes a write", func() error {
		_, err := majority[0].Exec(name, "INSERT OR REPLACE INTO rows VALUES (-1, 'only there')")
		return err
	})
	f.insert(alone, name)
	f.BreakLinks()
	f.Heal()
	f.audit()
	f.awaitSetAside(name, majority...)
	f.awaitSetAside(f.databases[1], majority...)
	f.Eventually("status shows them", func() error {
		return f.command(alone, "status", 0, "set aside")
	})

	// Not even a deletion is proof against them. Only an operator is.
	f.must(f.any().Delete(name))
	f.must(f.command(alone, "set-aside purge "+name, 2, "--yes"))
	f.must(f.command(alone, "set-aside purge --yes --node n1 "+f.databases[1], 0, "Purged 1 "))
	harness.Stop(majority[1])
	majority[1].Start() // which has it look for proof at once
	time.Sleep(6 * time.Second)
	f.awaitSetAside(name, majority...)
	f.must(f.command(alone, "set-aside list", 0, name, "n2"))
	f.must(f.command(alone, "set-aside purge --all --yes", 0))
	f.databases = f.databases[1:]
	f.awaitNoStrays()
}

// The operator is wrong, but the two need an answer from one of the other three.
func TestTwoOfFiveThatAreNamedAsLostAnswerNothing(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Proxy: true}, 1)
	name := f.databases[0]
	f.audit()
	lost := f.lastingHomes()[name][:2]
	rest := f.Others(lost...)
	for _, n := range lost {
		_, err := n.Exec(name, "SELECT 1") // so that it has the route, while the directory still has its leader
		f.must(err)
	}
	for _, n := range lost {
		for _, other := range rest {
			f.Cut(n, other)
			f.Cut(other, n)
		}
	}
	f.awaitDown(rest[0], lost...)
	var outcome struct{ Warning string }
	f.Eventually("it is rescued", func() error {
		return rest[0].Admin(http.MethodPost, "/v1/databases/"+name+"/rescue", map[string]any{"lost": names(lost)}, &outcome)
	})
	if outcome.Warning != "" {
		t.Error(outcome.Warning)
	}
	f.insert(rest[0], name)
	for until := time.Now().Add(15 * time.Second); time.Now().Before(until); {
		f.must(forEach([]string{"SELECT * FROM rows", "INSERT OR REPLACE INTO rows VALUES (-1, 0)"}, func(sql string) error {
			for _, n := range lost {
				if _, err := n.Exec(name, sql); err == nil {
					return fmt.Errorf("%s has answered %s", n, sql)
				}
			}
			return nil
		}))
	}
	f.BreakLinks()
	f.Heal()
	f.awaitSetAside(name, lost...)
	f.WaitReady()
	f.audit()
}

// All lose power under load, and two never return. The other three wait for them, and nobody confirms those.
func TestARescueGoesOnFromNodesThatWait(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 30)
	f.awaitEven(5)
	lost, left := f.Nodes[:2], f.Nodes[2:]
	f.must(f.command(left[0], "db limit "+f.databases[0]+" 7MiB", 0))
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	time.Sleep(2 * time.Second)
	stop()
	f.audit() // so that the survivors are level, and nothing may be missing afterwards
	harness.Kill(f.Nodes...)
	for _, n := range left {
		n.Start()
	}
	for _, n := range left { // a rescue is rightly refused while one of them does not listen yet
		f.awaitDown(n, lost...)
	}
	f.must(f.command(left[0], "db rescue --all --accept-data-loss --lost-are-off --lost n1,n2", 0, "Rescued 30 of 30", "starts again"))
	f.audit()
	f.must(f.command(left[1], "db describe --json "+f.databases[0], 0, fmt.Sprint(7<<20)))
	for _, n := range lost {
		f.Eventually(n.Name+" is removed", func() error { return f.remove(n) })
	}
	f.Eventually("repair is done", func() error { return f.command(left[0], "set-aside purge --all --yes", 0) })
	f.audit()
}

func TestANodeThatAnotherHearsIsNotLost(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Proxy: true}, 1)
	asked, far := f.Nodes[0], f.Nodes[2]
	f.Cut(asked, far)
	f.Cut(far, asked)
	f.Eventually("only the third node hears it", func() error {
		err := rescue(asked, f.databases[0], asked, far)
		if contains(err, "n1 still hears n3") {
			return err
		}
		f.expect(err, http.StatusConflict, "n2 still hears n3")
		return nil
	})
}

// documented returns the first block of commands under a heading of docs/guides/recover.md.
func documented(t *testing.T, heading string) (lines []string) {
	text, err := os.ReadFile("../../docs/guides/recover.md")
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	_, block, _ := strings.Cut(section, "\n\n    ")
	block, _, _ = strings.Cut(block, "\n\n")
	for line := range strings.Lines(block) {
		lines = append(lines, strings.TrimPrefix(strings.TrimSpace(line), "flotilla "))
	}
	if err != nil || len(lines) == 0 {
		t.Fatalf("no commands under %q: %v", heading, err)
	}
	return lines
}

func TestTheDocumentedRescue(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 60)
	lost, via := f.Nodes[:2], f.Nodes[4]
	for _, name := range f.databases {
		f.insert(via, name)
	}
	f.audit() // so that the survivors are level, and nothing may be missing afterwards
	harness.Kill(lost...)
	f.awaitDown(via, lost...)
	stop := f.write(f.databases, f.Others(lost...), 10*time.Millisecond)
	f.must(f.command(via, "db rescue --all --accept-data-loss", 3, "--lost n1,n2", "salvage"))
	for _, line := range documented(t, "When databases have lost their majority") {
		if line == "status" {
			f.Eventually("repair is done", func() error { return f.command(via, line, 0) })
		}
		f.must(f.command(via, strings.TrimSuffix(line, " --secret-file secret"), 0)) // this cluster has none
	}
	f.must(f.command(via, "db rescue --all --accept-data-loss", 0, "Rescued 0 of 60"))

	for _, n := range lost {
		n.Start()
		n.ExpectExit()
	}
	for _, n := range lost {
		n.Wait()
		log := n.Log()
		if !strings.Contains(log, "was removed") || strings.Contains(log, "empty its") {
			t.Errorf("%s said %s", n, log)
		}
	}
	stop()
	f.audit()
}

// The system databases lose their majority, some tenants theirs, and some everything.
func TestThreeNodesOfFiveAreLostAndReturnTogether(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 60)
	f.awaitEven(5)
	for _, name := range f.databases {
		f.insert(f.any(), name)
	}
	f.audit()
	homes := f.lastingHomes()
	lost := homes[f.databases[0]]
	via, list := f.Others(lost...)[0], strings.Join(names(lost), ",")
	harness.Kill(lost...)
	f.awaitDown(via, lost...)
	f.must(f.command(via, "db rescue --all --accept-data-loss", 3, "_root: ", "--lost "+list))
	f.must(f.command(via, "db rescue --all --accept-data-loss --lost-are-off --lost "+list, 3,
		f.databases[0]+": no node has a sound replica", "salvage", "5 of Flotilla's own"))

	var gone []string
	f.databases = slices.DeleteFunc(f.databases, func(name string) bool {
		if within(homes[name], lost) {
			gone = append(gone, name)
		}
		return within(homes[name], lost)
	})
	for _, name := range f.databases {
		f.insert(via, name)
	}
	f.must(via.Delete(gone[0])) // no replica is there to commit that
	for _, n := range lost {
		n.Start()
	}
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	f.awaitStatus("they are back", func(s status) error {
		if slices.ContainsFunc(s.Nodes, func(m member) bool { return m.Replicas == 0 }) {
			return errors.New("not all")
		}
		return nil
	})
	stop()
	f.audit()
	for _, name := range gone {
		f.awaitSetAside(name, lost...)
	}
}

// twoCells starts ten nodes, and returns the cell that has the root and the other, and the shards
// that are in the other.
func twoCells(t *testing.T) (f *fleet, safe, doomed []*harness.Node, shards []string) {
	f = startFleet(t, harness.Options{Nodes: 10}, 40)
	s := f.awaitEven(10)
	cellOf := func(name string) int {
		d, err := f.any().Describe(name)
		f.must(err)
		return s.node(d.Replicas[0].Node).Cell
	}
	root := cellOf("_root")
	for _, n := range f.Nodes {
		if s.node(n.Name).Cell == root {
			safe = append(safe, n)
		}
	}
	for _, name := range systems {
		if cellOf(name) != root {
			shards = append(shards, name)
		}
	}
	return f, safe, f.Others(safe...), shards
}

// keepOnly makes the fleet forget the databases that are not wholly on some nodes.
func (f *fleet) keepOnly(nodes []*harness.Node) {
	f.t.Helper()
	homes := f.homes()
	f.databases = slices.DeleteFunc(f.databases, func(name string) bool {
		return !within(homes[name], nodes)
	})
	if len(f.databases) == 0 {
		f.t.Fatal("no database is left to check")
	}
}

func TestARescuedShardHasForgottenAndMisremembers(t *testing.T) {
	t.Parallel()
	f, safe, doomed, shards := twoCells(t)
	via, survivor, lost := safe[0], doomed[0], doomed[1:]
	survivor.Kill()
	f.awaitDown(via, survivor)
	f.must(forEach(f.databases, via.Delete))
	f.databases = nil
	f.create(60) // 40 names are used again, and 20 for the first time
	for _, name := range f.databases {
		f.insert(via, name)
	}
	f.keepOnly(safe)

	harness.Kill(lost...)
	survivor.Start()
	f.awaitDown(via, lost...)
	for _, name := range shards {
		f.Eventually(name+" is rescued", func() error { return rescue(via, name, survivor, lost...) })
	}
	f.audit()
}

func TestAWholeCellIsDown(t *testing.T) {
	t.Parallel()
	f, safe, doomed, _ := twoCells(t)
	via, all, list := safe[0], slices.Clone(f.databases), strings.Join(names(doomed), ",")
	for _, name := range all {
		f.insert(via, name)
	}
	harness.Kill(doomed...)
	f.awaitDown(via, doomed...)
	for _, n := range doomed {
		f.expect(f.remove(n), http.StatusConflict, "no majority without "+n.Name)
	}
	for _, n := range doomed {
		n.Start()
	}
	f.audit()

	// The next time it is for good, and takes parts of the directory with it.
	f.keepOnly(safe)
	harness.Kill(doomed...)
	f.awaitDown(via, doomed...)
	f.must(f.command(via, "db rescue --all --accept-data-loss --lost-are-off --lost "+list, 3, "started empty"))
	f.audit()
	f.must(f.command(via, "node remove "+doomed[0].Name, 0)) // it has been named as lost
}

// The node's replicas are told nothing, and their names have since passed to other databases.
func TestDeletionsAndMovesFreeTheSpaceOfANodeThatWasAway(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4, Flags: []string{"--dead-after", "2s"}}, 20)
	away := f.Nodes[3]
	away.Kill()
	recreate := func() {
		for _, name := range f.databases[:10] {
			f.Eventually(name+" is deleted", func() error {
				if err := f.any().Delete(name); harness.Status(err) != http.StatusNotFound {
					return err
				}
				return nil
			})
			f.must(f.any().Create(name, nil))
		}
	}
	recreate()
	f.awaitEven(3)
	recreate()
	f.must(f.any().Delete(f.databases[19])) // it has moved first
	f.databases = f.databases[:19]
	away.Start()
	away.WaitReady()
	f.awaitNoStrays()
	if log := away.Log(); strings.Contains(log, "aside") {
		t.Errorf("copies were set aside for a while:\n%s", log)
	}
}

// The root has five replicas, so two of them outlive the loss of three nodes.
func TestTwoRescuesAtOnceChooseOneSurvivor(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 1)
	f.awaitEven(5)
	lost, survivors := f.Nodes[:3], f.Nodes[3:]
	harness.Kill(lost...)
	outcomes := make(chan error)
	for _, n := range survivors {
		f.awaitDown(n, lost...)
	}
	for _, n := range survivors {
		go func() { outcomes <- rescue(n, "_root", n, lost...) }()
	}
	first, second := <-outcomes, <-outcomes
	if refusal := errors.Join(first, second); (first == nil) == (second == nil) ||
		!strings.Contains(refusal.Error(), "REFUSED") {
		t.Fatalf("one must succeed and the other be refused: %v; %v", first, second)
	}
}
