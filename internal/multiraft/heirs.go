package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A failover lasts until the survivor with the most new work has done it. Left to a hash, that one may
// get three times what another does. So each busy leader names the follower that is to campaign first,
// its heir, as the RejectHint of every append. That guides the order of campaigns and of hand-overs, and has
// its file stand by.

const (
	// heirsEvery is how often a node shares its load out anew.
	heirsEvery = 2 * time.Second
	// A survivor's own calls count for ownWeight of those that it inherits, which come with a backlog.
	ownWeight = 0.5
	// An heir has work invested, and stays unless another would gain heirsSlack of the node's load.
	heirsSlack = 1.0 / 16
	// A new heir is cold until it has read its pages. A node that has just returned runs no calls, and would be named
	// for all its groups at once. So it replaces none while it is warming up, and then only fewChanges at a time, or one
	// in changeShare.
	fewChanges, changeShare = 2, 32
)

// nameHeirs gives each leader that takes calls the heir that would leave the survivors most even.
func (n *node) nameHeirs() {
	now := n.loop.Now()
	if now < n.heirsAt {
		return
	}
	n.heirsAt = now + heirsEvery
	// A first turn costs much the same whatever the load, so each group also counts as an average one.
	total := n.tally.load()
	fixed := total / float64(max(1, len(n.tally.loaded)))
	type estate struct {
		*leader
		calls float64
	}
	estates := make([]estate, len(n.tally.loaded))
	for i, l := range n.tally.loaded {
		estates[i] = estate{l, fixed + l.load.Value(now)}
	}
	slices.SortStableFunc(estates, func(a, b estate) int { return cmp.Compare(b.calls, a.calls) })

	calls := make([]float64, len(n.peers.All()))
	for i, p := range n.peers.All() {
		calls[i] = ownWeight * float64(p.Usage().Calls)
	}
	for _, e := range estates {
		if m := e.g.members.find(e.heir); m != nil && m.fitHeir() {
			calls[m.peer.Index()] += e.calls
		} else {
			e.heir = 0
		}
	}
	changes := max(fewChanges, len(estates)/changeShare)
	for _, e := range estates {
		var best *member
		for i := range e.g.members {
			if m := &e.g.members[i]; m.fitHeir() && (best == nil || calls[m.peer.Index()] < calls[best.peer.Index()]) {
				best = m
			}
		}
		if best == nil {
			continue
		}
		if heir := e.g.members.find(e.heir); heir != nil {
			gains := calls[heir.peer.Index()]-calls[best.peer.Index()] > e.calls+total*heirsSlack
			if !gains || changes == 0 || best.peer.Says(wire.FlagWarming) {
				continue
			}
			calls[heir.peer.Index()] -= e.calls
			changes--
		}
		e.heir = best.Replica
		calls[best.peer.Index()] += e.calls
	}
}

func (m *member) fitHeir() bool {
	return m.peer != nil && !m.Learner && m.working() && !m.damaged && m.soundDisk() &&
		!m.peer.Says(wire.FlagCold|wire.FlagLeaving)
}

func (n *node) warmingFlag() wire.Flags {
	warming := n.files.Cache.HasColdHeirs() || !n.receiver.Idle()
	return wire.FlagWarming.If(warming && n.allowed >= format.Fourth)
}

// Heir implements [files.Owner].
func (r replica) Heir() bool { return r.g.lead == nil && r.g.follower.heir == r.g.replica }

// RehearseWith is [files.PageCache.RehearseWith].
func (n *node) RehearseWith(read func(*pages.Rehearsal)) { n.files.Cache.RehearseWith(read) }
