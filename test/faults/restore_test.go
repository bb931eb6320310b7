package faults

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

var (
	restores    = flag.Int("restores", 3, "how many times each TestRestoredImage restores a disk")
	restoreSeed = flag.Int("restore-seed", 0, "gives TestRestoredImage other choices")
)

// A block-level snapshot is restored, so nothing on the disk shows that it is a copy. It is taken just
// as a second node goes away, and comes back just as a third does.
func TestRestoredImage(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d nodes, seed %d", nodes, *restoreSeed), func(t *testing.T) {
			tr := start(t, harness.Options{Nodes: nodes, DiskSize: diskSize})
			for range *restores {
				tr.restoreImage()
			}
			tr.finish()
		})
	}
}

func (tr *trial) restoreImage() {
	restored := tr.pick(tr.Nodes)
	stale := tr.pick(tr.Others(restored))
	witness := tr.pick(tr.Others(restored, stale))

	staleReturns := tr.takeAway(stale)
	snapshot := restored.Snapshot()
	if tr.rng.IntN(4) > 0 {
		tr.allWritable(tr.Others(stale)...)
	} else {
		tr.linger(time.Second) // perhaps nothing is promised after the snapshot
	}
	witnessReturns := tr.takeAway(witness)
	tr.note("restoring %s", restored)
	restored.Kill()
	restored.RestoreSnapshot(snapshot)
	tr.restart(restored)
	staleReturns()
	tr.interrogate(stale, func() { time.Sleep(2 * time.Second) })
	tr.interrogate(restored, func() {})
	witnessReturns()
	tr.allWritable()
	tr.allWhole()
}

// takeAway removes a node from the others' sight in one of four ways, and returns how to bring it back.
func (tr *trial) takeAway(n *harness.Node) (bringBack func()) {
	switch tr.rng.IntN(4) {
	case 0:
		tr.note("pausing %s", n)
		n.Pause()
		return n.Resume
	case 1:
		tr.note("unplugging %s", n)
		harness.PowerLoss(n)
	case 2:
		tr.note("stopped %s, which exited with %d", n, n.Terminate())
	default:
		tr.note("killing %s", n)
		n.Kill()
	}
	return func() { tr.restart(n) }
}

// Two nodes are down while the other three take a write. Of those, one dies and two are restored.
func TestTwoRestoredImagesWaitForTheMachineThatKnew(t *testing.T) {
	t.Parallel()
	b := &notebook{Cluster: harness.Start(t, harness.Options{Nodes: 5, DiskSize: diskSize}), t: t}
	file := makeFile(t, "CREATE TABLE t(x UNIQUE)")
	b.Eventually("it is created", func() error { return b.Nodes[0].Create("notes", file) })
	var homes []*harness.Node
	b.Eventually("it is described", func() error {
		d, err := b.Nodes[0].Describe("notes")
		for _, r := range d.Replicas {
			homes = append(homes, b.Node(r.Node))
		}
		return err
	})
	dead, old, stale, rest := homes[0], homes[1], homes[2], b.Others(homes...)
	b.write(dead)
	ofOld, ofKeeper := old.Snapshot(), rest[0].Snapshot()
	harness.Kill(stale, rest[1])
	b.write(dead)
	harness.Kill(dead, old, rest[0])
	old.RestoreSnapshot(ofOld)
	rest[0].RestoreSnapshot(ofKeeper)
	for _, n := range b.Others(dead) {
		n.Start()
	}
	b.awaitWait(stale, old, "heard from "+dead.Name)
	dead.Start()
	b.Eventually("it is read", func() error { return b.read(stale) })
}
