package faults

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A notebook is one database in a cluster that is otherwise idle, and the rows that it must have.
type notebook struct {
	*harness.Cluster
	t    *testing.T
	rows int
}

func startNotebook(t *testing.T, nodes int) *notebook {
	t.Parallel()
	b := &notebook{Cluster: harness.Start(t, harness.Options{Nodes: nodes}), t: t}
	file := makeFile(t, "CREATE TABLE t(x UNIQUE)")
	b.Eventually("it is created", func() error { return b.Nodes[0].Create("notes", file) })
	b.write(b.Nodes[0])
	return b
}

func (b *notebook) write(n *harness.Node) {
	b.rows++
	b.Eventually("a write is taken", func() error {
		_, err := n.Exec("notes", fmt.Sprintf("INSERT OR IGNORE INTO t VALUES(%d)", b.rows))
		return err
	})
}

// read fails the test if the node answers without some row.
func (b *notebook) read(n *harness.Node) error {
	c := n.Client
	c.Timeout = clientTimeout
	results, err := c.Exec("notes", "SELECT x FROM t")
	if err == nil && len(results[0]) != b.rows {
		b.t.Fatalf("%s answers with %d rows of %d", n, len(results[0]), b.rows)
	}
	return err
}

// awaitWait reads at a node until its log, and the status that another gives, tell of a wait.
func (b *notebook) awaitWait(n, other *harness.Node, words string) {
	b.Eventually(n.Name+" logs that it waits", func() error {
		if b.read(n) == nil {
			b.t.Fatalf("%s does not wait", n)
		}
		if !strings.Contains(n.Log(), words) {
			return errors.New("it does not")
		}
		return nil
	})
	b.Eventually("status says so", func() error {
		var status any
		if err := other.Admin("GET", "/v1/status", nil, &status); err != nil {
			return err
		}
		if !strings.Contains(fmt.Sprint(status), words) {
			return errors.New(fmt.Sprint(status))
		}
		return nil
	})
}

func (b *notebook) confirm(n, via *harness.Node, flags ...string) { confirm(b.t, n, via, flags...) }

func confirm(t *testing.T, n, via *harness.Node, flags ...string) {
	t.Helper()
	cmd := via.Command(t, append([]string{"node", "confirm", n.Name}, flags...)...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// awaitAppeal waits until a node has asked for an operator in its present run.
func awaitAppeal(c *harness.Cluster, n *harness.Node) {
	c.Eventually(n.Name+" asks for an operator", func() error {
		log := n.Log()
		if log = log[strings.LastIndex(log, "---- started"):]; !strings.Contains(log, "flotilla node confirm "+n.Name) {
			return errors.New(log)
		}
		return nil
	})
}

// confirmAfterSilence requires that no node answers for any database while some wait for an operator,
// and then is that operator.
func (tr *trial) confirmAfterSilence(waiting ...*harness.Node) {
	tr.t.Helper()
	tr.requireSilence(waiting...)
	for _, n := range waiting {
		confirm(tr.t, n, n)
	}
}

const trustDisks = "--trust-disks"

// confirmCellUnlessTrusted is that for nodes which have started together, with the one command that status names.
func (tr *trial) confirmCellUnlessTrusted(waiting ...*harness.Node) {
	tr.t.Helper()
	if tr.trusting && len(tr.Nodes) > 3 { // two of three wait under any rule
		return
	}
	tr.requireSilence(waiting...)
	via := waiting[0]
	if out, _ := via.Command(tr.t, "status").CombinedOutput(); !strings.Contains(string(out), "flotilla node confirm --all") {
		tr.t.Fatalf("status does not name the command:\n%s", out)
	}
	if out, err := via.Command(tr.t, "node", "confirm", "--all").CombinedOutput(); err != nil {
		tr.t.Fatalf("%v: %s", err, out)
	}
}

func (tr *trial) requireSilence(waiting ...*harness.Node) {
	tr.t.Helper()
	posted := tr.posted.Load()
	for _, n := range waiting {
		awaitAppeal(tr.Cluster, n)
	}
	var reads sync.WaitGroup
	for _, n := range tr.Nodes {
		c := n.Client
		c.Timeout = clientTimeout
		for _, l := range tr.ledgers {
			reads.Go(func() {
				if l.read(c) == nil {
					tr.violation("%s answered for %s before any confirmation", n, l.name)
				}
			})
		}
	}
	reads.Wait()
	if more := tr.posted.Load() - posted; more > 0 {
		tr.violation("%d writes were acknowledged before any confirmation", more)
	}
	tr.note("confirming %v", waiting)
}

func TestOldDiskWaitsForItsWitness(t *testing.T) {
	for _, unmounted := range []bool{false, true} {
		t.Run(fmt.Sprint("unmounted ", unmounted), func(t *testing.T) {
			b := startNotebook(t, 3)
			witness, restored, stale := b.Nodes[0], b.Nodes[1], b.Nodes[2]
			stale.Kill()
			b.write(witness)
			old := restored.Copy()
			b.write(witness)
			harness.Kill(witness, restored)
			restored.Restore(old)
			volume := witness.Copy()
			if unmounted {
				witness.Wipe()
				witness.Start()
			}
			restored.Start()
			stale.Start()
			b.awaitWait(restored, stale, "heard from "+witness.Name)
			if unmounted {
				witness.Kill()
				witness.Restore(volume)
			}
			witness.Start()
			b.Eventually("it is read", func() error { return b.read(stale) })
		})
	}
}

// The node that outlived the other two is gone for now, and nobody has restored anything.
func TestOperatorEndsAWaitForAWitness(t *testing.T) {
	b := startNotebook(t, 3)
	last, waiting, other := b.Nodes[0], b.Nodes[1], b.Nodes[2]
	other.Kill()
	b.write(last)
	harness.Kill(last, waiting)
	waiting.Restore(waiting.Copy()) // so that it waits however close together they failed
	waiting.Start()
	other.Start()
	b.awaitWait(waiting, other, "flotilla node confirm "+waiting.Name)
	for _, via := range []*harness.Node{waiting, other} {
		out, err := via.Command(t, "node", "confirm", waiting.Name).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "--accept-data-loss") {
			t.Fatalf("a copy is confirmed through %s like any disk: %s", via.Name, out)
		}
	}
	b.Eventually("it is read", func() error {
		b.confirm(waiting, other, "--accept-data-loss")
		b.confirm(other, other)
		return b.read(waiting)
	})
	b.write(waiting)
	last.Start()
	b.Eventually("it has three replicas", func() error { return last.Healthy("notes") })
	if strings.Contains(last.Log(), "lost data") {
		t.Error("the awaited node has been given up")
	}
}

func TestLoneCopyIsRefused(t *testing.T) {
	b := startNotebook(t, 1)
	n := b.Nodes[0]
	old := n.Copy()
	b.write(n)
	n.Kill()
	n.Restore(old)
	n.Start()
	b.awaitWait(n, n, "is a copy, and no peer knows")
	b.confirm(n, n, "--accept-data-loss")
	b.rows--
	b.write(n)
	n.Stop()
	n.Start()
	b.Eventually("it is read", func() error { return b.read(n) })
}
