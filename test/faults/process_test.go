package faults

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Each fault is a method that leaves the cluster with all its nodes started, so that the soak can
// string them together.

func TestKillAndPause(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 5})
	for range 2 {
		tr.killLeader()
		tr.pauseLeader()
	}
	tr.stopLeader()
	tr.finish()
}

func TestKillAll(t *testing.T)          { killAllAndMost(t, trustDisks) }
func TestKillAllByDefault(t *testing.T) { killAllAndMost(t) }

func killAllAndMost(t *testing.T, flags ...string) {
	tr := start(t, harness.Options{Nodes: 5, Secure: true, Flags: flags})
	for range 2 {
		tr.killAll()
		tr.killMajority()
	}
	tr.finish()
}

func (tr *trial) killLeader() {
	n := tr.victim()
	tr.note("killing %s", n)
	n.Kill()
	tr.allWritable()
	tr.restart(n)
	tr.WaitReady()
	tr.work()
}

func (tr *trial) stopLeader() {
	n := tr.victim()
	tr.note("stopping %s", n)
	n.Stop()
	tr.allWritable()
	tr.restart(n)
	tr.WaitReady()
}

// pauseLeader wakes a node that believes it leads, with calls waiting in its sockets, after every
// one of its databases has moved on.
func (tr *trial) pauseLeader() {
	n := tr.victim()
	tr.note("pausing %s", n)
	n.Pause()
	tr.allWritable()
	tr.interrogate(n, n.Resume)
	tr.work()
}

// killAll kills all nodes, and again while they recover.
func (tr *trial) killAll() {
	tr.note("killing all")
	harness.Kill(tr.Nodes...)
	tr.restart(tr.Nodes...)
	tr.linger(time.Second)
	harness.Kill(tr.Nodes...)
	tr.restart(tr.Nodes...)
	tr.allWritable()
	tr.work()
}

// killMajority leaves one node with uncommitted entries, and has the others go on without it.
func (tr *trial) killMajority() {
	survivor := tr.victim()
	others := tr.Others(survivor)
	tr.note("killing all but %s", survivor)
	harness.Kill(others...)
	tr.linger(2 * time.Second)
	survivor.Pause()
	tr.restart(others...)
	tr.confirmCellUnlessTrusted(others...)
	tr.allWritable()
	tr.interrogate(survivor, survivor.Resume)
	tr.work()
}
