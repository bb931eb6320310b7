package sim

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// faults each see to their own repair, some time later. Only those in loss.go destroy data.
var faults = []action{
	{"kill", onNode(func(w *world, n *node) { w.outage(n, false) })},
	{"power loss", onNode(func(w *world, n *node) { w.outage(n, true) })},
	{"power loss of all nodes", onNode(func(w *world, _ *node) { w.blackout() })},
	{"power loss armed for an acknowledgement", onNode(func(w *world, _ *node) {
		w.crashOnAck = true
	})},
	{"crash armed for a disk call", onNode((*world).ambush)},
	{"sync armed to fail", onNode((*world).failSync)},
	{"disk call armed to fail", onNode((*world).failCall)},
	{"restart", onNode(func(w *world, n *node) {
		n.stop()
		w.repair(n.boot)
	})},
	{"pause", onNode(func(w *world, n *node) {
		n.paused = true
		w.repair(n.resume)
	})},
	{"freeze", onNode(func(w *world, n *node) { // it wakes, and runs for a while before any news
		n.paused = true
		w.cut(n, w.nodes...)
		w.repair(func() {
			n.resume()
			w.repair(func() { w.mend(n, w.nodes...) })
		})
	})},
	{"stalled disk", onNode((*world).stallDisk)},
	{"reads hang", onNode(func(w *world, n *node) {
		n.readsHang = true
		era := w.era
		w.after(w.around(5*time.Second), func() { n.readsHang = n.readsHang && w.era != era })
	})},
	{"slow disk", onNode(func(w *world, n *node) {
		n.slow = true
		w.repair(func() { n.slow = false })
	})},
	{"full disk", onNode((*world).fillDisk)},
	{"clock jump", onNode(func(w *world, n *node) {
		n.skew = w.around(48*time.Hour) - 48*time.Hour
	})},
	{"node cut off", onNode(func(w *world, n *node) {
		w.cut(n, w.nodes...)
		if w.oneIn(2) { // the others know at once, and it does not
			for _, peer := range w.nodes {
				w.resetLink(peer, n)
			}
		}
		w.repair(func() { w.mend(n, w.nodes...) })
	})},
	{"partial cut", func(w *world) bool {
		a, b := w.victim(), w.anyNode()
		if a == w.sheltered || b == w.sheltered {
			return false
		}
		w.cut(a, b)
		w.repair(func() { w.mend(a, b) })
		return true
	}},
	{"one-way cut", onNode(func(w *world, n *node) {
		w.obstruct(n, func(l *link) { l.cut = true })
	})},
	{"clogged links", onNode(func(w *world, n *node) {
		w.obstruct(n, func(l *link) { l.clogged = true })
	})},
	{"narrow links", onNode(func(w *world, n *node) { // a piece takes up to some seconds
		rate := max(w.limits.Piece, w.limits.Chunk, 8<<10) * pick(w.rng, 1, 4, 32) / 2
		w.obstruct(n, func(l *link) { l.rate = rate })
	})},
	{"connection reset", onNode(func(w *world, n *node) { w.resetLink(w.anyNode(), n) })},
	{"bad network", func(w *world) bool {
		odds := func() int { return pick(w.rng, 0, 30, 4) }
		w.drop, w.repeat, w.delay = odds(), odds(), odds()
		w.after(w.around(5*time.Second), func() { w.drop, w.repeat, w.delay = 0, 0, 0 })
		return true
	}},
	{"wipe", (*world).wipe},
	{"disk named as lost", (*world).giveUp},
	{"rollback", (*world).rollBack},
	{"rollback with keepers away", (*world).rollBackUnseen},
	{"flipped bit in a log", (*world).rotLog},
	{"flipped bit in a file", (*world).rotFile},
	{"lost file", (*world).loseFile},
	{"lost log", (*world).loseLog},
	{"old disk", (*world).startOnOldDisk},
	{"empty disk", onSome((*world).startEmpty)},
	{"crash loop", onSome((*world).crashLoop)},
	{"lasting error", onSome((*world).lastingError)},
	{"panic in jobs", onSome((*world).panicInJobs)},
	{"panic on the loop", onSome((*world).panicOnLoop)},
	{"older build", onSome((*world).olderBuild)},
	{"older build that cannot start", onSome((*world).refusedStart)},
	{"shared trouble with disks", onSome((*world).diskTrouble)},
}

// onSome draws a cause, and has it strike one node, several or all.
func onSome(draw func(*world) (strike func(*node))) func(*world) bool {
	return func(w *world) bool {
		if w.sheltered != nil {
			return false
		}
		strike, nodes := draw(w), []*node{w.victim()}
		if w.oneIn(2) {
			nodes = w.someNodes(pick(w.rng, 2, 3, len(w.nodes)))
			w.mark("one cause on several nodes")
		}
		for _, n := range nodes {
			w.tracef("fate picks %s", n.name)
			strike(n)
		}
		return true
	}
}

func (w *world) diskTrouble() func(*node) {
	return pick(w.rng, w.stallDisk, w.fillDisk, w.failSync, w.ambush)
}

func (w *world) stallDisk(n *node) {
	n.stalled = true
	w.repair(func() { n.stalled = false })
}

func (w *world) fillDisk(n *node) {
	n.fill(pick[int64](w.rng, 0, 10<<10, 100<<10))
	w.repair(n.makeRoom)
}

func onNode(do func(*world, *node)) func(*world) bool {
	return func(w *world) bool {
		if w.sheltered != nil {
			return false
		}
		n := w.victim()
		w.tracef("fate picks %s", n.name)
		do(w, n)
		return true
	}
}

// victim favours leaders, and nodes at a delicate moment.
func (w *world) victim() *node {
	if w.target != nil && !w.oneIn(3) {
		return w.target
	}
	if n := w.anyDatabase().lastLeader; n != nil && w.oneIn(2) {
		return n
	}
	return w.anyNode()
}

// repair undoes a fault: at once, after an election, or after every timeout has passed.
func (w *world) repair(undo func()) {
	era := w.era
	w.after(w.aroundMillis(20, 400, 1500, 4000), func() {
		if w.era == era {
			undo()
		}
	})
}

func (w *world) outage(n *node, powerLoss bool) {
	n.crash(powerLoss)
	w.repair(n.boot)
}

func (w *world) blackout() {
	for _, n := range w.nodes {
		w.outage(n, true)
	}
}

// blackoutNow may be called from inside an engine. Nothing that happens afterwards has any effect.
func (w *world) blackoutNow() {
	w.crashOnAck = false
	w.mark("power loss at an acknowledgement")
	for _, n := range w.nodes {
		if n.process != nil {
			n.process.strike()
		}
	}
	w.after(0, w.blackout)
}

// ambush crashes a node at a rare kind of disk call, even one that it makes while it starts.
func (w *world) ambush(n *node) {
	kind := pick(w.rng, disk.OpRename, disk.OpSyncDir, disk.OpRemove, disk.OpSync, disk.OpWrite)
	under, calls := pick(w.rng, "db", "db", "log", ""), w.rng.IntN(4)
	n.trap = func(op disk.Op, path string) error {
		if op != kind || !strings.HasPrefix(path, under) {
			return nil
		}
		if calls--; calls < 0 {
			w.mark("crash at a disk call")
			n.trap = nil
			n.running.strike()
			if p := n.process; p != nil {
				w.after(0, func() {
					if n.process == p {
						w.outage(n, !w.oneIn(4))
					}
				})
			}
		}
		return nil
	}
}

func (w *world) failSync(n *node) {
	under := pick(w.rng, "db", "log")
	n.trap = func(op disk.Op, path string) error {
		if op != disk.OpSync && op != disk.OpSyncDir || !strings.HasPrefix(path, under) {
			return nil
		}
		n.trap = nil
		return syscall.EIO
	}
}

// failCall fails one call about a replica's files, as a lack of descriptors or memory would.
func (w *world) failCall(n *node) {
	kind := pick(w.rng, disk.OpOpen, disk.OpWrite, disk.OpRename, disk.OpMkdir, disk.OpTruncate)
	n.trap = func(op disk.Op, path string) error {
		if op != kind || !strings.HasPrefix(path, "db/") || n.process == nil {
			return nil
		}
		w.mark("disk call failed")
		n.trap = nil
		n.process.noteFailed(path, syscall.ENOMEM)
		return syscall.ENOMEM
	}
}

// obstruct does something to a few of a node's links, all in or all out.
func (w *world) obstruct(n *node, block func(*link)) {
	inbound := w.oneIn(2)
	for _, peer := range w.someNodes(1 + w.rng.IntN(len(w.nodes))) {
		from, to := n, peer
		if inbound {
			from, to = peer, n
		}
		w.tracef("obstruct %s>%s", from.name, to.name)
		block(w.link(from, to))
		w.repair(func() { w.mendOneWay(from, to) })
	}
}

func (n *node) resume() {
	if n.paused = false; n.process != nil {
		n.process.wakeIn(0)
	}
}

func (n *node) fill(free int64) {
	n.full = true
	n.disk.SetCapacity(n.disk.Used() + free)
}

func (n *node) makeRoom() {
	n.full = false
	n.disk.SetCapacity(diskSize)
}

// afflict may add a fault that nothing repairs until all is healed.
func (w *world) afflict(n *node) {
	switch w.rng.IntN(11) {
	case 0, 1:
		n.crash(w.oneIn(2))
	case 2:
		n.paused = true
	case 3:
		n.stalled = true
	case 4:
		w.cut(n, w.nodes...)
	case 5:
		w.cut(n, w.anyNode())
	case 6:
		n.fill(pick[int64](w.rng, 0, 10<<10))
	case 7:
		n.failure = w.drawFailure(pick(w.rng, "", "log", "db"))
	case 8:
		n.changeBuild(pick(w.rng, newFeatures...))
	case 9:
		n.readsHang = true
	}
}

// heal brings nodes back to health, but does not mend their links.
func (w *world) heal(nodes ...*node) {
	w.crashOnAck = false
	for _, n := range nodes {
		n.trap, n.stalled, n.slow, n.readsHang = nil, false, false, false
		n.failure, n.panicsIn, n.startsLeft = nil, nil, 0
		n.makeRoom()
		n.changeBuild(nothingNew)
		if p := n.process; p != nil &&
			(p.stopping || p.wreck != nil || p.syncFailed || p.needsRestart()) {
			n.crash(p.syncFailed)
		}
		n.resume()
		n.boot()
	}
}

// healAllBut ends every fault, except those of one node, which may be nil.
func (w *world) healAllBut(sick *node) {
	w.era++
	w.drop, w.repeat, w.delay = 0, 0, 0
	well := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == sick })
	w.heal(well...)
	for _, n := range well {
		w.mend(n, well...)
	}
}
