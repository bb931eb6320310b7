package members

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// Members is the transport's roster. Of two nodes that meet, the one with the newer topology is
// believed, so an old one never shuts anybody out. A node that is told of its removal falls silent
// at once, before its engine or janitor can act on anything else that it might hear. It can still
// fetch that topology, and leaves by [Members.Adopt] like any other.

var errDismissed = errors.New("it has been removed from the cluster")

// CardFor is part of [transport.Roster].
func (m *Members) CardFor(node string) transport.Card {
	v := m.View()
	if v == nil {
		return transport.Card{}
	}
	return transport.Card{
		Version: v.Version, Mine: entryOf(&v.Self), Yours: entryOf(v.Node(node)), Templates: v.Allows(format.Fourth),
	}
}

func entryOf(n *topology.Node) transport.Entry {
	if n == nil || n.Name == "" {
		return transport.Entry{}
	}
	return transport.Entry{Listed: true, Joined: n.Joined, Removed: n.State == topology.Removed}
}

// Meet is part of [transport.Roster].
func (m *Members) Meet(node, address string, c transport.Card) error {
	v := m.View()
	if v == nil {
		return nil
	}
	told := c.Version > v.Version && c.Yours.Listed
	replaced := told && c.Yours.Joined != v.Self.Joined
	if replaced || told && c.Yours.Removed {
		for at := m.dismissed.Load(); at < c.Version; at = m.dismissed.Load() {
			m.dismissed.CompareAndSwap(at, c.Version)
		}
	}
	dismissed := v.Version < m.dismissed.Load()
	if dismissed {
		// It hears no other offer, also of a rescue that overrules this. The peer's name may be new to it.
		m.Offered(address, c.Version)
	}
	if replaced || (v.Removed() || dismissed) && !m.drained.Load() {
		return fmt.Errorf("%s: %w", m.Self.Name, errDismissed)
	}
	if c.Mine.Listed && c.Version < v.Version {
		if n := v.Node(node); n != nil && n.Joined != c.Mine.Joined {
			return fmt.Errorf("%s at %s: %w", node, address, errDismissed)
		}
	}
	return nil
}

// Exempts is part of [transport.Roster].
func (m *Members) Exempts(path string) bool { return path == callTopology.Path() }

// NoteEmpty takes what the node reports of its disk. One that has been drained has nothing to lose
// or to speak for, and so may finish its clients' requests after its removal.
func (m *Members) NoteEmpty(empty bool) {
	v := m.View()
	m.drained.Store(empty && v != nil && v.Self.State != topology.Active)
}

// AwaitVerdict waits, if a peer has said that this node was removed, until the view bears that out or
// overrules it.
func (m *Members) AwaitVerdict(ctx context.Context) error {
	for v := m.View(); !v.Removed() && v.Version < m.dismissed.Load(); v = m.View() {
		if !work.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
