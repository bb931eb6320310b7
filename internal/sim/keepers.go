package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// A node may wait for keepers that never come. The operator who ends such a wait never lies: a disk that
// may be old is retired, not confirmed, and only one that is destroyed is named as lost. Every other wait must end by itself.

// confirmWaits has an operator look at some nodes so often, for as long as while says so. A wait is
// ended only if each disk that it is for is destroyed, or on a node that is hopeless.
func (w *world) confirmWaits(every time.Duration, while func() bool, hopeless []*node,
	nodes ...*node) {
	w.after(every, func() {
		if !while() || w.unattended {
			return
		}
		for _, n := range nodes {
			n.call(func(p *process) {
				switch stats := p.engine.Stats(); {
				case !n.waitsInVain(stats, hopeless):
				case stats.Unchecked && n.mayBeOld():
					w.mark("operator retired a disk")
					p.engine.Retire("the operator cannot vouch for it")
				case stats.Unchecked:
					w.mark("operator ended a wait")
					_ = p.engine.ConfirmDisk()
				default:
					p.nameAsLost(stats.Awaited)
				}
			})
		}
		w.confirmWaits(every, while, hopeless, nodes...)
	})
}

// nameAsLost ends the wait of a running node for keepers that are destroyed. One that is only sick must come
// back, which is up to whoever has left it so.
func (p *process) nameAsLost(awaited []multiraft.PeerDisk) {
	n, w := p.node, p.node.w
	for _, d := range awaited {
		if at := w.node(d.Node); !at.hasDisk(d.Incarnation) {
			w.mark("operator named a keeper as lost")
			n.confirmed, at.backup = true, nil
			p.engine.Disown(d.Node, d.Incarnation, func(error) {})
		} else if at == w.sick && n != at && len(awaited) == 1 {
			w.mark("operator brought a keeper back")
			w.after(0, func() { w.healAllBut(nil) })
		}
	}
}

func (n *node) hasDisk(incarnation uint64) bool {
	return n.incarnation == incarnation || n.real != nil && n.real.incarnation == incarnation
}

// mayBeOld reports whether the node's disk may lack a promise that has counted.
func (n *node) mayBeOld() bool { return n.forgetful && (!n.checked || n.logRotted) }

func (n *node) waitsInVain(stats multiraft.Stats, hopeless []*node) bool {
	if len(stats.Awaited) == 1 && !n.mayWaitFor(n.w.node(stats.Awaited[0].Node), stats.Unchecked) {
		return false
	}
	return len(stats.Awaited) > 0 && !slices.ContainsFunc(stats.Awaited, func(d multiraft.PeerDisk) bool {
		at := n.w.node(d.Node)
		return at.hasDisk(d.Incarnation) && !slices.Contains(hopeless, at)
	})
}

const (
	// steadyFor is how long two nodes must have been in touch for each to be sure to list the other.
	steadyFor = 2 * time.Second
	// A node that is left with one peer lists no other once droppedAfter has passed, and does until keptFor has.
	keptFor, droppedAfter = 9 * time.Second, 12 * time.Second
)

// company is whom a node has been in touch with. From that alone the checker knows when it has no
// cause to wait.
type company struct {
	// upSince is since when it has taken each peer for up, or zero. upAt is when it last did.
	upSince, upAt [maxNodes]time.Duration
	// accompaniedAt is when it last had two peers, and lonely says that it has been without for long.
	accompaniedAt time.Duration
	lonely        bool
	// stranded are those that may have been its only keeper, and have not been there since to record another.
	stranded [maxNodes]bool
	// confirmed says that an operator has given up a disk on its list.
	confirmed bool
	// leftAs was its incarnation when its last process ended. leftWith counts the peers with which it had
	// been in steady touch, and leftWithout are those that it had long done without.
	leftAs      uint64
	leftWith    int
	leftWithout [maxNodes]bool
	// keepers is the list in its last frame.
	keepers []witness.Disk
}

func (p *process) noteCompany() {
	n, now, fit := p.node, p.node.w.now, 0
	for i, peer := range n.w.nodes {
		if peer == n || p.engine.Peer(peer.name) != multiraft.PeerUp || n.troubled() {
			n.upSince[i] = 0
			continue
		}
		n.upSince[i], n.upAt[i] = cmp.Or(n.upSince[i], now), now
		if peer.fitToKeep() {
			fit++
		}
	}
	if fit >= 2 {
		n.accompaniedAt = now
	}
	if now-max(n.accompaniedAt, p.bootedAt) > keptFor {
		n.lonely = true
		last := slices.Index(n.upAt[:], slices.Max(n.upAt[:]))
		n.stranded[last] = true
	}
	for i, since := range n.upSince {
		n.stranded[i] = n.stranded[i] && !(fit >= 2 && since != 0 && now-since > steadyFor)
	}
}

// troubled reports whether the node may be unable to write down what it sees.
func (n *node) troubled() bool {
	return n.paused || n.stalled || n.slow || n.full || n.readsHang || n.failure != nil
}

// fitToKeep leaves out a node that has had another disk, since its new one may be provisional.
func (n *node) fitToKeep() bool { return !n.troubled() && len(n.identities) == 1 }

// steadyWith reports whether two nodes have taken each other for up for some time.
func (n *node) steadyWith(peer *node, d time.Duration) bool {
	since := max(n.upSince[peer.index], peer.upSince[n.index])
	return min(n.upSince[peer.index], peer.upSince[n.index]) != 0 && n.w.now-since >= d &&
		!n.troubled() && !peer.troubled()
}

// noteLeaving is called as a process ends.
func (n *node) noteLeaving() {
	n.leftAs, n.leftWith, n.leftWithout = n.incarnation, 0, [maxNodes]bool{}
	long := false
	for _, peer := range n.w.nodes {
		if peer.fitToKeep() && peer.process != nil && n.steadyWith(peer, steadyFor) {
			n.leftWith++
			long = long || n.steadyWith(peer, droppedAfter)
		}
	}
	for i, peer := range n.w.nodes {
		n.leftWithout[i] = long && peer.process == nil && n.w.now-max(n.upAt[i], peer.downSince) >= droppedAfter
	}
	n.downSince = n.w.now
}

// mayWaitFor reports whether more has happened than that one machine is sick or one disk lost, which needs no operator.
// A start may wait if the node had fewer than three keepers, and had not yet dropped that one, or if
// another may be an old disk too. A node that runs may if it was once left with one.
func (n *node) mayWaitFor(sick *node, starting bool) bool {
	w := n.w
	switch {
	case w.strangers || w.strict || n.copies > 0:
		return true
	case starting:
		return n.leftAs != n.incarnation || n.forgetful || n.stranded[sick.index] ||
			n.leftWith < 3 && !n.leftWithout[sick.index] || n.startsInCompany(sick) || n.metAnHeir(sick)
	}
	return n.lonely || n.confirmed || w.replicas <= 2 // its first list may have had one
}

// startsInCompany reports whether the node's start cannot rely on another's word, since that one is starting too.
func (n *node) startsInCompany(sick *node) bool {
	return !n.w.trusting && slices.ContainsFunc(n.w.nodes, func(peer *node) bool {
		return peer != n && peer != sick && peer.process != nil && !peer.stats().Checked
	})
}

// metAnHeir reports whether some disk on the node's list has been found old or lost since, besides the sick one.
func (n *node) metAnHeir(sick *node) bool {
	return !n.w.trusting && slices.ContainsFunc(n.keepers, func(d witness.Disk) bool {
		return d.Node != sick.name && n.w.node(d.Node).incarnation != d.Incarnation
	})
}

// confirmCell has an operator confirm the nodes that have started together without one disk, so often. No other
// wait is ended, and a disk that is spared, or may be old, is left to pass by itself.
func (w *world) confirmCell(every time.Duration, while func() bool, spared ...*node) {
	w.after(every, func() {
		if !while() {
			return
		}
		for _, n := range w.nodes {
			if n.process == nil || n.mayBeOld() || len(n.keepers) < 3 || slices.Contains(spared, n) {
				continue
			}
			if s := n.stats(); s.Unchecked && len(s.Awaited) == 1 && n.startsInCompany(w.node(s.Awaited[0].Node)) {
				w.mark(cellConfirmed)
				n.call(func(p *process) { _ = p.engine.ConfirmDisk() })
			}
		}
		w.confirmCell(every, while, spared...)
	})
}

const cellConfirmed = "operator confirmed nodes that started together"

// mayRestore reports whether a restore of the node's disk is within the budget: since any other was
// restored, all have been in touch, so that each has been checked and has told the others where it stands.
func (w *world) mayRestore(n *node) bool {
	return !slices.ContainsFunc(w.nodes, func(other *node) bool {
		met := func(peer *node) bool {
			return peer == other || peer.process != nil && other.steadyWith(peer, steadyFor)
		}
		unmet := other.process == nil || slices.ContainsFunc(w.nodes, func(peer *node) bool { return !met(peer) })
		return other != n && (other.restoredAt != 0 && unmet || other.forgetful && other.logRotted ||
			other.real != nil && other.real.incarnation == other.incarnation)
	})
}

// rollBackUnseen restores a copy of a node's disk just as any of its keepers fail. Half the time it takes the
// worst order: some are cut off, the copy is made, and those that have heard of the node since then fail.
func (w *world) rollBackUnseen() bool {
	n := w.victim()
	if w.sheltered != nil || w.oneIn(2) {
		n.planBackup()
		return w.restoreWithout(n, w.someNodes(w.rng.IntN(len(w.nodes)+1)), 0)
	}
	others := slices.DeleteFunc(w.someNodes(len(w.nodes)), func(other *node) bool { return other == n })
	informed := 1 + len(w.nodes)/4
	ignorant := others[informed:]
	for _, other := range ignorant {
		w.cut(other, n)
	}
	n.takeBackup()
	w.after(w.aroundMillis(50, 500, 2000), func() {
		if w.now < w.calmAt && w.restoreWithout(n, others[:informed], 2*time.Second) {
			w.mark("restored beside those that know nothing")
		}
		if w.now < w.calmAt {
			w.mend(n, ignorant...)
		}
	})
	return false
}

// takeBackup copies the node's disk, unless it is a sole voter's that has no keeper yet. That is a cluster
// of one, whose restore nobody can notice.
func (n *node) takeBackup() {
	if n.w.replicas > 1 || n.hasKeepers {
		n.backup = n.disk.Clone()
	}
}

// restoreWithout gives a node its backup, if that is within the budget, and has some others fail for
// at least some time.
func (w *world) restoreWithout(n *node, silent []*node, least time.Duration) bool {
	if n.backup == nil || w.sheltered != nil || n.real != nil ||
		!w.mayRestore(n) || !w.mayLose(n, w.databases...) {
		return false
	}
	era := w.era
	for _, other := range silent {
		undo := other.boot
		switch {
		case other == n:
			continue
		case w.oneIn(2):
			other.crash(w.oneIn(2))
		default:
			w.cut(other, w.nodes...)
			undo = func() { w.mend(other, w.nodes...) }
		}
		w.after(least, func() {
			if w.era == era {
				w.repair(undo)
			}
		})
	}
	n.restore(n.backup.Clone())
	n.withinBudget = true
	n.boot()
	return true
}

// checkAdmission sees the header of each frame that a node sends. It holds the rule itself to account,
// and need not wait for a client to be misled: a disk that lacks a position which has counted never serves.
func (n *node) checkAdmission(h *wire.Header) {
	disk, serves := h.Sender.Incarnation, h.Flags&wire.FlagStarting == 0
	d := codec.NewDecoder(h.Declaration)
	n.keepers = witness.DecodeDeclaration(&d).Keepers
	if n.hasKeepers = len(n.keepers) > 0; n.withinBudget && n.hasKeepers &&
		h.Sender.Position < n.counted[disk] {
		n.old = disk
		n.w.mark("restored disk lacks a promise")
	}
	if serves && n.old == disk {
		n.w.failf("identity: %s serves from a disk that lacks a promise", n.name)
	}
	n.withinBudget, n.checked = false, n.checked || serves
	n.counted[disk] = max(n.counted[disk], h.Counted)
}

// crashKeepers has all other nodes lose what they have seen of n and not yet written down.
func (w *world) crashKeepers(n *node) {
	w.mark("keepers crashed at a rollback")
	for _, other := range w.nodes {
		if other != n {
			other.crash(w.oneIn(2))
			other.boot()
		}
	}
}

func (n *node) isSoleVoter(db *database) bool {
	s, ok := n.status(db)
	return ok && !slices.ContainsFunc(s.Config.Members, func(m multiraft.Member) bool {
		return !m.Learner && m.Replica != s.Replica
	})
}
