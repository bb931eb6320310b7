package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Every node loses its disk in turn, so that in the end no original replica is left.
func TestWipe(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 3, Secure: true})
	for _, n := range tr.Nodes {
		tr.wipe(n)
	}
	tr.finish()
}

func TestRollback(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 5})
	tr.rollBackLeader()
	tr.rollBackLeader()
	tr.wipeLeader()
	tr.finish()
}

func (tr *trial) wipeLeader() { tr.wipe(tr.victim()) }

// wipe empties a node's disk, and kills it once more while it is getting its replicas back.
func (tr *trial) wipe(n *harness.Node) {
	tr.note("wiping %s", n)
	n.Kill()
	n.Wipe()
	tr.restart(n)
	tr.linger(2 * time.Second)
	n.Kill()
	tr.restart(n)
	tr.allWritable()
	tr.allWhole()
}

// rollBackLeader restores a copy that is only some hundreds of writes old.
func (tr *trial) rollBackLeader() {
	n := tr.victim()
	old := n.Copy()
	tr.allWritable()
	tr.work()
	tr.note("rolling back %s", n)
	n.Kill()
	n.Restore(old)
	tr.restart(n)
	tr.WaitReady()
	tr.allWritable()
	tr.allWhole()
}

// Writes are acknowledged by two nodes while the third is cut off. One of the two forgets them, and
// the other is away. If the forgetful node voted, it and the stale one would make a majority that
// has never heard of those writes.
func TestForgetfulNodeDoesNotVote(t *testing.T) {
	wipe := func(n *harness.Node, _ string) { n.Wipe() }
	for name, history := range map[string]struct {
		nodes  int
		forget func(n *harness.Node, old string)
		// waits says that the keeper cannot be checked, since a disk that it relied on is gone.
		waits bool
	}{
		"wiped":            {3, wipe, true},
		"wiped among five": {5, wipe, false},
		"rolled back":      {3, (*harness.Node).Restore, false},
	} {
		t.Run(name, func(t *testing.T) {
			tr := start(t, harness.Options{Nodes: history.nodes, Proxy: true})
			keeper, forgetful, stale := tr.Nodes[0], tr.Nodes[1], tr.Nodes[2]
			old := forgetful.Copy()
			tr.allWritable() // the stale node witnesses that the copy is not the latest
			tr.work()
			tr.Isolate(stale)
			tr.allWritable(keeper, forgetful)
			harness.Kill(keeper, forgetful)
			tr.BreakLinks() // or the cut would deliver those writes after all
			history.forget(forgetful, old)
			tr.Heal()
			tr.restart(forgetful)
			for range 3 {
				tr.interrogate(stale, func() { time.Sleep(2 * time.Second) })
				tr.interrogate(forgetful, func() {})
			}
			if tr.restart(keeper); history.waits {
				tr.confirmAfterSilence(keeper)
			}
			tr.allWhole()
			tr.finish()
		})
	}
}

// Two nodes alone have the latest writes, and start once without their volumes. Nothing may be
// given up for that: when the volumes are back, so are the writes, with no operator.
func TestVolumesComeBack(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 3})
	stale, unmounted := tr.Nodes[0], tr.Nodes[1:]
	stale.Kill()
	tr.allWritable(unmounted...)
	harness.Kill(unmounted...)
	var volumes []string
	for _, n := range unmounted {
		volumes = append(volumes, n.Copy())
		n.Wipe()
	}
	tr.restart(tr.Nodes...)
	for _, n := range unmounted {
		tr.Eventually(n.Name+" has joined with nothing", func() error {
			_, err := os.Stat(filepath.Join(n.Dir, "cluster.json"))
			return err
		})
	}
	tr.interrogate(stale, func() { time.Sleep(2 * time.Second) })

	harness.Kill(unmounted...)
	for i, n := range unmounted {
		n.Restore(volumes[i])
	}
	tr.restart(unmounted...)
	tr.allWritable()
	tr.allWhole()
	tr.finish()
}

// One node runs on an empty directory until some of its replicas have been replaced and others have
// not. Then its own volume is back, and must be enough to stand in for another node.
func TestAVolumeComesBackHalfWayThroughARebuild(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 3})
	n := tr.victim()
	n.Kill()
	volume := n.Copy()
	n.Wipe()
	tr.restart(n)
	tr.Eventually("some replicas are rebuilt", func() error {
		if got := len(n.Replicas()); got < len(tr.ledgers)/4 {
			return fmt.Errorf("%d are", got)
		}
		return nil
	})
	n.Kill()
	n.Restore(volume)
	tr.restart(n)
	tr.allWhole()
	other := tr.pick(tr.Others(n))
	other.Kill()
	tr.allWritable()
	tr.restart(other)
	tr.allWhole()
	tr.finish()
}
