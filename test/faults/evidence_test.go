package faults

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

var sleepers = flag.Int("sleepers", 600, "how many databases TestStopIsCleanOnlyOnEvidence has")

func TestStopIsCleanOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	slots <- struct{}{}
	defer func() { <-slots }()
	c := harness.Start(t, harness.Options{Nodes: 5, Proxy: true, Flags: []string{"--log-limit", "256MiB"}})
	tr, file := &trial{Cluster: c, t: t, epoch: time.Now()}, makeFile(t, "CREATE TABLE t(x)")
	name := func(i int) string { return fmt.Sprint("firm-", i) }
	each(tr, "all are created", *sleepers, func(i int) error { return c.Nodes[i%5].Create(name(i), file) })
	writeSome := func(at *harness.Node) {
		each(tr, "some take a write", 50, func(i int) error {
			_, err := at.Exec(name(i), "INSERT INTO t VALUES (1)")
			return err
		})
	}
	startAll := func() {
		tr.restart(c.Nodes...)
		c.WaitReady()
	}
	oneByOne := func() {
		for _, n := range c.Nodes[:3] {
			n.Stop()
			tr.note("stopped %s", n)
		}
		c.Nodes[3].Terminate() // which has evidence only if the others had dropped those before them from their lists
		if code := c.Nodes[4].Terminate(); code != 75 {
			t.Errorf("the last node has nobody to ask, and exited with %d", code)
		}
	}
	together := func() {
		harness.Stop(c.Nodes...)
		tr.note("stopped all")
	}
	byCommand := func() {
		if out, code := c.StopCluster(c.Nodes[1]); code != 0 {
			t.Fatalf("exit code %d: %s", code, out)
		}
		for _, n := range c.Nodes {
			if code := n.Wait(); code != 0 {
				t.Errorf("%s was called whole, and exited with %d", n, code)
			}
		}
	}
	for _, stop := range []func(){oneByOne, together, byCommand} {
		writeSome(c.Nodes[0])
		stop()
		startAll()
		stop() // no database has had a leader since the start
		startAll()
	}

	cutOff := c.Nodes[4]
	c.Isolate(cutOff)
	writeSome(c.Nodes[0])
	if code := cutOff.Terminate(); code != 75 {
		t.Errorf("a node that was cut off exited with %d", code)
	}
	together() // the others have each other's word
}

// The node that is cut off lacks a write, and cannot be told to stop.
func TestAStopOfTheClusterSaysWhoseFilesAreNotWhole(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3, Secure: true, Proxy: true})
	b := &notebook{Cluster: c, t: t}
	file := makeFile(t, "CREATE TABLE t(x UNIQUE)")
	c.Eventually("it is created", func() error { return c.Nodes[0].Create("notes", file) })
	c.Isolate(c.Nodes[2])
	b.write(c.Nodes[0])
	out, code := c.StopCluster(c.Nodes[0])
	for _, want := range []string{"n1 has stopped, and its files are whole", "n2 has stopped", "n3: it was not signalled"} {
		if code != 3 || !strings.Contains(out, want) {
			t.Fatalf("exit code %d, and no %q in:\n%s", code, want, out)
		}
	}
	if codes := []int{c.Nodes[0].Wait(), c.Nodes[1].Wait(), c.Nodes[2].Terminate()}; !slices.Equal(codes, []int{0, 0, 75}) {
		t.Errorf("the nodes exited with %v", codes)
	}
}
