package drivers

import (
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func create(t testing.TB, c *harness.Cluster, name string, schema ...string) {
	t.Helper()
	check(t, c.Nodes[0].Create(name, nil))
	keyed := c.Nodes[0].Client
	keyed.Key = "schema"
	c.Eventually("the schema is there", func() error {
		_, err := keyed.Exec(name, append(schema, "SELECT 1")...)
		return err
	})
}

// loseCalls has each mishap happen to each of these classes of call.
func loseCalls(p *poster, b *balancer, classes ...string) {
	b.setTraps(classes...)
	p.cluster.Eventually("all traps have sprung", b.allSprung)
	b.late.Wait()
	p.awaitProgress("lost calls")
}

// breakNodes mends each fault only once the poster has got past it.
func breakNodes(p *poster, database string) {
	c := p.cluster
	survive := func(fault string, n *harness.Node, begin, mend func()) {
		begin()
		p.awaitProgress(fault + " of " + n.Name)
		mend()
		c.WaitReady()
		p.awaitProgress("the return of " + n.Name)
	}
	n := c.Nodes[0] // whose address may be the only one that was given
	survive("a kill", n, n.Kill, n.Start)
	n = c.LeaderOf(database)
	survive("a kill", n, n.Kill, n.Start)
	n = c.LeaderOf(database)
	survive("a pause", n, n.Pause, n.Resume)
	n = c.LeaderOf(database)
	survive("the isolation", n, func() { c.Isolate(n) }, c.Heal)
	for _, n := range c.Nodes {
		survive("a stop", n, n.Stop, n.Start)
	}
}

func TestEveryWriteIsAppliedOnceAndNoFaultIsSeen(t *testing.T) {
	t.Parallel()
	for language, build := range posters {
		for _, route := range []string{"direct", "balanced"} {
			t.Run(language+"/"+route, func(t *testing.T) {
				t.Parallel()
				c := harness.Start(t, harness.Options{Secure: true, Proxy: true})
				b, o := startBalancer(t, c.Nodes), order{Nodes: []string{c.Nodes[0].URL}}
				if route == "balanced" {
					o = order{Nodes: []string{b.url}, OnlyGiven: true}
				}
				databases := []string{"acme", "bolt", "cord"}
				if language != "go" { // each of whose postings takes several times the CPU
					databases = databases[:1]
				}
				p := startPoster(t, c, build(t), o, databases...)
				if route == "balanced" {
					loseCalls(p, b, "write", "begin", "step", "commit")
				}
				breakNodes(p, "acme")
				p.stop()
				check(t, p.audit())
				t.Logf("acme has %d postings", len(p.posted["acme"]))
			})
		}
	}
}

func TestTheScriptFindsRetriesThatAreWrong(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	for language, build := range posters {
		command := build(t)
		for plant, e := range map[string]struct{ class, finding string }{
			"no-retry":     {"write", "the application saw"},
			"new-key":      {"write", "has the lines [-1,-1,"},
			"skip-step":    {"step", "1]"},
			"rerun-commit": {"commit", "has the lines [-1,-1,"},
		} {
			t.Run(language+"/"+plant, func(t *testing.T) {
				b := startBalancer(t, c.Nodes)
				p := startPoster(t, c, command, order{Nodes: []string{b.url}, OnlyGiven: true, Plant: plant}, language+"-"+plant)
				// A trap may hit the way once, whose key makes up for the plant, or a repeat.
				c.Eventually("the audit finds the plant", func() error {
					loseCalls(p, b, e.class)
					if found := p.audit(); found == nil || !strings.Contains(found.Error(), e.finding) {
						return fmt.Errorf("it found: %v", found)
					}
					return nil
				})
				p.stop()
			})
		}
	}
}
