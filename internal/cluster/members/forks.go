package members

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// If an old disk has been believed, the root goes on from an earlier topology, and nodes that are away have later
// ones. Nodes adopt the highest version, so the living history must get ahead of those:
//
//  1. The version leaps after each start that may have been such a disk's.
//  2. A later version that lacks a node's last leap is of another history. The node does not adopt it, but asks the
//     root, whose history is the living one. That then leaps past the other.
//
// Whichever topology gives way, its revocations are kept.

// outrunForks takes step 1, if this node's start was confirmed by an operator, or admitted beside a silent keeper.
func (m *Members) outrunForks(ctx context.Context) {
	const poll = 100 * time.Millisecond
	s := m.Host.Stats()
	for ; s.Asking || s.Unchecked || m.View() == nil || m.Outdated() != nil; s = m.Host.Stats() {
		if !work.Sleep(ctx, poll) {
			return
		}
	}
	// The record tells whether a crash has cut this short after an earlier confirmation.
	confirmed := func(t *topology.Topology) bool {
		return s.Confirmation != 0 && t.Confirmed[m.Self.Name] != s.Confirmation
	}
	unwitnessed := s.KeeperWasSilent && m.View().nearRoot()
	due := func(t *topology.Topology) bool { return unwitnessed || confirmed(t) }
	edit := func(t *topology.Topology) error {
		if due(t) {
			t.OutrunFork(rand.Uint64())
		}
		if confirmed(t) {
			t.NoteConfirmation(m.Self.Name, s.Confirmation)
		}
		return nil
	}
	// The read comes first, so that no other amendment waits behind this one for a root that is away.
	for due(m.View().Topology) && (!m.refresh(ctx) || m.Amend(ctx, edit) != nil) && work.Sleep(ctx, poll) {
	}
}

// mayFork reports whether an amendment must take step 1. If all the disks that knew better were restored together,
// no start shows it, so the first change after one leaps, unless every member is there to tell of a later version.
// Until that change, such a version can still heal the root.
func (m *Members) mayFork(v *View) bool {
	return !m.amended && m.restored > 0 && v.nearRoot() && (len(v.Shares) > 1 ||
		slices.ContainsFunc(v.Mates, func(mate string) bool { return m.Host.Peer(mate) != multiraft.PeerUp }))
}

// weigh takes step 2 for a peer's topology, and reports whether the view then has that version or a later one.
// With insisted, it does without a root that is silent, as the rescue of that root must.
func (m *Members) weigh(ctx context.Context, offered *topology.Topology, insisted bool) bool {
	if m.View().PartsFrom(offered) && m.refresh(ctx) {
		return m.Amend(ctx, func(t *topology.Topology) error {
			if t.PartsFrom(offered) {
				t.Supersede(offered, rand.Uint64())
			}
			return nil
		}) == nil
	}
	if m.View().PartsFrom(offered) && !insisted {
		return false
	}
	m.Adopt(offered)
	return true
}

// ahead returns the version with which a root's own topology supersedes one that this node has.
func ahead(root, abandoned *topology.Topology) *topology.Topology {
	t := root.Clone()
	t.Supersede(abandoned, rand.Uint64())
	t.Succeed(root)
	return t
}

// noteForgotten keeps the revocations of a view that a topology of another history is about to replace.
func (m *Members) noteForgotten(old *View, t *topology.Topology) {
	if !t.Revoked.Covers(old.Revoked) {
		m.forgotten.Store(new(m.withForgotten(old.Revoked)))
	}
}

// withForgotten adds those, which go on binding this node.
func (m *Members) withForgotten(revoked auth.Revoked) auth.Revoked {
	if forgotten := m.forgotten.Load(); forgotten != nil {
		return revoked.Union(*forgotten)
	}
	return revoked
}

// restoreForgotten gives those to the root.
func (m *Members) restoreForgotten(ctx context.Context) error {
	forgotten := m.forgotten.Load()
	if forgotten == nil || m.View().Removed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err := m.Amend(ctx, func(t *topology.Topology) error {
		t.Revoked = t.Revoked.Union(*forgotten)
		return nil
	})
	if err == nil {
		m.forgotten.CompareAndSwap(forgotten, nil)
	}
	return err
}
