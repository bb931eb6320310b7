package members

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// listed reports whether t has n with its present addresses, zone and --init.
func (m *Members) listed(t *topology.Topology, n topology.Node) bool {
	old := t.Node(n.Name)
	return old != nil && old.Peer == n.Peer && old.HTTP == n.HTTP && old.Zone == n.Zone &&
		old.Init == n.Init
}

// announce has a member list this node's new addresses. The node cannot do so itself, since the
// root's answer would go to the old one.
func (m *Members) announce(ctx context.Context) error {
	members := m.View().Members()
	if m.View().Removed() {
		return nil
	}
	t, err := m.join(ctx, members[rand.N(len(members))].Name, joining{Node: m.Self, Moved: true})
	if err == nil {
		m.Adopt(t)
	}
	return err
}

// joining asks to have a node listed.
type joining struct {
	topology.Node
	// Moved says that it is a member with new addresses. That must not undo its removal.
	Moved bool
	// Succeeds is the Joined of the removed node whose name it takes. A request that arrives late
	// lacks that of its own sender, and so cannot undo the sender's removal.
	Succeeds *int
	// Reads is the versions that it reads.
	Reads format.Range
}

// Join asks a member to list this node as it is now, and returns a topology that does.
func (m *Members) Join(ctx context.Context, member string) (*topology.Topology, error) {
	for q := (joining{Node: m.Self}); ; {
		t, err := m.join(ctx, member, q)
		if err != nil {
			return nil, err
		}
		old := t.Node(q.Name)
		if old == nil || old.State != topology.Removed || q.Succeeds != nil {
			return t, nil
		}
		q.Succeeds = &old.Joined
	}
}

func (m *Members) join(ctx context.Context, member string, q joining) (*topology.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*env.Patience)
	defer cancel()
	q.Reads = format.Readable()
	encoded, err := callJoin.Call(ctx, m.Peers, member, q)
	if err != nil {
		return nil, fmt.Errorf("joining: %w", err)
	}
	return m.decode(encoded)
}

// admit lists a node that asks to join, and returns the topology. A member that lost its disk is
// listed already, and needs no commit: it must be able to return while the root has no majority.
// The transport has turned it away if another node of its name is running.
func (m *Members) admit(ctx context.Context, q joining) (json.RawMessage, error) {
	v, n := m.View(), q.Node
	if v == nil {
		return nil, m.Check()
	}
	if !q.Moved && v.Version > 1 && v.Node(n.Name) != nil {
		m.refresh(ctx) // the name may have been removed, and a blank machine is then another node
		v = m.View()
	}
	old := v.Node(n.Name)
	member := old != nil && old.State != topology.Removed
	if member && !q.Moved {
		n.Init = old.Init // it announces another once it is back
	}
	if member && m.listed(v.Topology, n) {
		return v.encoded(), nil
	}
	silent := m.silentInSplit(ctx, v, n)
	err := m.Amend(ctx, func(t *topology.Topology) error {
		old := t.Node(n.Name)
		if !q.Reads.Has(t.ClusterVersion) || old == nil && q.Moved || old != nil && old.State == topology.Removed &&
			(q.Succeeds == nil || *q.Succeeds != old.Joined) {
			return nil // the answer tells it so
		}
		down := slices.DeleteFunc(topology.Names(t.Active()), func(node string) bool {
			return !m.Down(node) && !slices.Contains(silent, node)
		})
		if err := t.Join(n, down...); err != nil {
			return fmt.Errorf("%w: %w", outcome.ErrRefused, err)
		}
		return nil
	})
	if err == nil && !member && !q.Moved && q.Reads.Has(m.View().ClusterVersion) &&
		!m.View().GivenUp(n.Name) {
		m.Log.Info("a node joined", "peer", n.Name, "cell", m.View().Node(n.Name).Cell)
	}
	return m.View().encoded(), err
}

// silentInSplit returns the nodes that do not answer, of another cell that a newcomer would split. A node watches only its own.
func (m *Members) silentInSplit(ctx context.Context, v *View, newcomer topology.Node) []string {
	trial := v.Clone()
	if trial.Join(newcomer) != nil || len(trial.Cells()) <= len(v.Cells()) {
		return nil
	}
	var asked []string
	for _, n := range trial.Cell(slices.Max(trial.Cells())) {
		if was := v.Node(n.Name); n.Name != newcomer.Name && was.Cell != v.Self.Cell {
			asked = topology.Names(v.Cell(was.Cell))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, gossipPatience)
	defer cancel()
	return work.Failing(asked, len(asked)+1, func(_ int, node string) error {
		_, err := callGossip.Call(ctx, m.Peers, node, offer{Node: m.Self.Name, Version: v.Version})
		return err
	})
}
