package members

import (
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// If a disk that an operator has confirmed was old, the root goes on from an earlier topology, and nodes
// that are away have later ones. Nodes adopt the highest version, so the living history must get ahead
// of those. Whichever topology gives way, its revocations are kept.

// outrunForks does that after a confirmation of this node's disk.
func (m *Members) outrunForks(ctx context.Context) {
	const poll = 100 * time.Millisecond
	s := m.Host.Stats()
	for ; s.Asking || s.Unchecked || m.View() == nil; s = m.Host.Stats() {
		if !work.Sleep(ctx, poll) {
			return
		}
	}
	// Only a cluster that records them can tell whether a crash has cut this short after an earlier confirmation.
	due := func(t *topology.Topology) bool {
		return s.Confirmation != 0 && t.Confirmed[m.Self.Name] != s.Confirmation && (s.JustConfirmed || t.Allows(format.Third))
	}
	edit := func(t *topology.Topology) error {
		if due(t) {
			t.OutrunFork(m.Self.Name, s.Confirmation)
		}
		return nil
	}
	for due(m.View().Topology) && m.Amend(ctx, edit) != nil && work.Sleep(ctx, poll) {
	}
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
