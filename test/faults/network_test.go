package faults

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestCuts(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 5, Proxy: true})
	tr.isolateLeader()
	tr.cutPair()
	tr.splitCluster()
	tr.flap()
	tr.finish()
}

func TestOneWayCuts(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 3, Proxy: true, Secure: true})
	tr.deafenLeader()
	tr.muteLeader()
	tr.cutPair()
	tr.flap()
	tr.finish()
}

func (tr *trial) isolateLeader() {
	n := tr.victim()
	tr.note("isolating %s", n)
	tr.Isolate(n)
	tr.outlast(n)
}

func (tr *trial) deafenLeader() {
	n := tr.victim()
	tr.note("%s hears nobody", n)
	for _, other := range tr.Others(n) {
		tr.Cut(other, n)
	}
	tr.outlast(n)
}

func (tr *trial) muteLeader() {
	n := tr.victim()
	tr.note("nobody hears %s", n)
	for _, other := range tr.Others(n) {
		tr.Cut(n, other)
	}
	tr.outlast(n)
}

// outlast has the other nodes move every database on, asks the one that is cut off, and heals.
func (tr *trial) outlast(n *harness.Node) {
	tr.allWritable(tr.Others(n)...)
	tr.interrogate(n, func() { tr.linger(time.Second) })
	tr.interrogate(n, tr.Heal)
	tr.work()
}

// cutPair parts two nodes that both still reach the rest, and so may fight over databases.
func (tr *trial) cutPair() {
	a := tr.victim()
	b := tr.pick(tr.Others(a))
	tr.note("cutting between %s and %s", a, b)
	tr.Cut(a, b)
	tr.Cut(b, a)
	time.Sleep(2 * time.Second) // long enough for each to take the other for dead
	tr.allWritable(tr.Others(a, b)...)
	tr.Heal()
	tr.work()
}

// splitCluster makes two sides. Each database has its majority on one of them, but a side may be
// unable to find it there, so nothing is promised until the cut heals.
func (tr *trial) splitCluster() {
	a := tr.victim()
	b := tr.pick(tr.Others(a))
	tr.note("splitting %s and %s from the rest", a, b)
	tr.Isolate(a, b)
	time.Sleep(2 * time.Second)
	tr.interrogate(a, func() { tr.linger(2 * time.Second) })
	tr.Heal()
	tr.allWritable()
}

// flap cuts random directions for about as long as it takes to notice, and breaks connections.
func (tr *trial) flap() {
	tr.note("flapping")
	for range 8 {
		for range 1 + tr.rng.IntN(2*len(tr.Nodes)) {
			from := tr.pick(tr.Nodes)
			tr.Cut(from, tr.pick(tr.Others(from)))
		}
		if tr.linger(2 * time.Second); tr.rng.IntN(2) == 0 {
			tr.BreakLinks()
		}
		tr.Heal()
		tr.linger(300 * time.Millisecond)
	}
	tr.allWritable()
}
