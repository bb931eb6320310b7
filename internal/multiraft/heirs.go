package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A failover lasts until the survivor with the most new work has done it. Left to a hash, that one may
// get three times what another does. So each busy leader names the follower that is to campaign first,
// its heir, as the RejectHint of every append. That guides only the order of campaigns.

// heirsEvery is how often a node shares its load out anew.
const heirsEvery = 2 * time.Second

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
		calls[i] = float64(p.Usage().Calls)
	}
	for _, e := range estates {
		var heir *member
		for i := range e.g.members {
			m := &e.g.members[i]
			fit := m.peer != nil && !m.Learner && m.working() && !m.damaged && m.soundDisk() &&
				!m.peer.Says(wire.FlagCold|wire.FlagLeaving)
			if fit && (heir == nil || calls[m.peer.Index()] < calls[heir.peer.Index()]) {
				heir = m
			}
		}
		if e.heir = 0; heir != nil {
			e.heir = heir.Replica
			calls[heir.peer.Index()] += e.calls
		}
	}
}

// RehearseWith is [files.Scheduler.RehearseWith].
func (n *node) RehearseWith(read func(*pages.Snapshot)) { n.files.RehearseWith(read) }
