package faults

import (
	"flag"
	"fmt"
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
		for _, n := range c.Nodes {
			n.Stop()
			tr.note("stopped %s", n)
		}
	}
	together := func() {
		harness.Stop(c.Nodes...)
		tr.note("stopped all")
	}
	for _, stop := range []func(){oneByOne, together} {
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
