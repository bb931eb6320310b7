package members

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// Offered notes the version that another node has.
func (m *Members) Offered(node string, version uint64) {
	m.heard.note(node, version)
	if v := m.View(); v != nil && version > v.Version {
		m.ahead.Store(&node)
		m.wake.Ring()
	}
}

// Adopt switches to t if it is newer.
func (m *Members) Adopt(t *topology.Topology) {
	m.mu.Lock()
	defer m.mu.Unlock()
	v := m.View()
	if t.Cluster != v.Cluster || t.Version <= v.Version {
		return
	}
	if n := t.Node(m.Self.Name); n == nil || n.Joined == v.Self.Joined {
		m.noteForgotten(v, t)
		m.install(t)
		return
	}
	// This node was removed, and its name is another's. With t in its record it would pass for that one.
	removed := *v
	removed.Self.State = topology.Removed
	m.view.Store(&removed)
	m.wake.Ring()
}

// Run fetches newer versions and records them, until the node is removed.
func (m *Members) Run(ctx context.Context) error {
	go m.gossip(ctx)
	go m.outrunForks(ctx)
	recorded, unmarked := m.restored, m.secret != "" // only tokens need the mark
	var honoured []topology.Identity
	var rootIndex uint64
	var last *View
	for pause := work.Forever; m.wake.Wait(ctx, pause); {
		pause = work.Forever
		if err := m.unreadable.Load(); err != nil {
			return *err
		}
		if m.View() == nil {
			continue
		}
		m.catchUp(ctx)
		var unlisted error
		if m.joined.Load() != nil && !m.listed(m.View().Topology, m.Self) {
			unlisted = m.announce(ctx)
		}
		if m.Upkeep.Note("announcing this node's addresses", unlisted); unlisted != nil {
			pause = time.Second
		}
		untold := m.restoreForgotten(ctx) // until then, the old record is what remembers them
		if m.Upkeep.Note("restoring revocations that only this node knows", untold); untold != nil {
			pause = time.Second
		}
		informed := m.informed.Load()
		v := m.View()
		if v.Version > recorded && (m.forgotten.Load() == nil || v.Removed()) {
			// A full disk must not stop the node: an old record only makes a restart ask around.
			err := m.save()
			if m.Upkeep.Note("saving the list of nodes", err); err != nil {
				pause = env.Patience
			} else {
				recorded = v.Version
			}
		}
		if v.Removed() {
			return ErrRemoved
		}
		if unmarked && informed && recorded >= v.Version {
			if unmarked = m.markInformed() != nil; unmarked {
				pause = min(pause, env.Patience)
			}
		}
		if !slices.Equal(honoured, v.Disowned) {
			if err := m.HonourLosses(ctx, v.Disowned); err != nil {
				return err
			}
			honoured = v.Disowned
		}
		if v.Self.Lost && m.Served() && m.Amend(ctx, m.selfFound) != nil {
			pause = time.Second
		}
		if !m.confirmMembership(ctx) {
			pause = time.Second
		}
		// Only the root's cell asks it, and reports tell the others. A death in another cell is not noticed
		// here, so the root's leader looks whenever the root has changed.
		near := v.nearRoot()
		if near && len(v.Shares) > 1 {
			if s, ok := m.Host.Status(v.Root.Group); ok && s.Leading && s.Applied != rootIndex {
				rootIndex = s.Applied
				m.unsure.Store(true)
			}
			pause = min(pause, time.Second)
		}
		if near && m.unsure.Swap(false) && !m.refresh(ctx) {
			m.unsure.Store(true)
			pause = time.Second
		}
		if v != last {
			work.Sleep(ctx, v.rest())
		}
		last = v
	}
	return ctx.Err()
}

// save records the view as it is by then.
func (m *Members) save() error {
	m.saving <- struct{}{}
	defer m.saving.Free()
	return m.write(m.View().Topology)
}

func (m *Members) write(t *topology.Topology) error {
	return m.record.Write(m.FS, record.Record{Node: m.Self.Name, Secret: m.secret, Topology: t, Presumed: m.presumed.Load()})
}

// HonourLosses disowns at this node what has been given up. That fails only if the engine is
// stopping, as it does if its own identity is among them. The engine's reason decides whether the
// node starts again, so this then waits for the end, and gives none of its own.
func (m *Members) HonourLosses(ctx context.Context, ids []topology.Identity) error {
	for _, id := range ids {
		if m.Host.Disown(ctx, id.Node, id.Incarnation) != nil {
			<-ctx.Done()
			return ctx.Err()
		}
	}
	return nil
}

// selfFound edits the topology for a node that was named as lost, and is back under an identity
// that nobody has given up.
func (m *Members) selfFound(t *topology.Topology) error {
	if !t.Disowns(topology.Identity{Node: m.Self.Name, Incarnation: m.Host.Incarnation()}) {
		t.Node(m.Self.Name).Lost = false
	}
	return nil
}

func (m *Members) catchUp(ctx context.Context) {
	v := m.View()
	suspected := m.suspected.Swap(false)
	if suspected && m.ahead.Load() == nil {
		// Give gossip time, in proportion to the number of nodes that might all turn to the root.
		for _, s := range m.subscribers {
			if s.Suspected != nil {
				s.Suspected()
			}
		}
		work.Sleep(ctx, 100*time.Millisecond+rand.N(time.Duration(len(v.Nodes))*3*time.Millisecond))
	}
	if node := m.ahead.Swap(nil); node != nil {
		m.Pull(ctx, *node)
	}
	if suspected && m.View() == v && v.Version > 1 {
		m.refresh(ctx) // whoever still suspects will ring again
	}
}

// refresh reads the root if it answers promptly, and reports whether it did.
func (m *Members) refresh(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := m.ReadRoot(ctx)
	return err == nil
}

// Pull adopts another node's topology if that is newer, and reports whether it has seen it.
func (m *Members) Pull(ctx context.Context, node string) bool { return m.pull(ctx, node, false) }

func (m *Members) pull(ctx context.Context, node string, insisted bool) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	v := m.View()
	u, err := callTopology.Call(ctx, m.Peers, node, v.Version)
	if err == nil && u.Changes != nil {
		if t, err := v.With(u.Changes); err == nil {
			if slices.Contains(v.Mates, node) {
				m.fromMate.Store(t.Version)
			}
			return m.weigh(ctx, t, insisted)
		}
		u, err = callTopology.Call(ctx, m.Peers, node, 0)
	}
	if err != nil || u.Whole == nil {
		return err == nil // else the next exchange offers it again
	}
	t, err := m.decode(u.Whole)
	if err != nil {
		m.Log.Error("cannot use a peer's topology", "peer", node, "error", err)
		return false
	}
	return m.weigh(ctx, t, insisted)
}

// An update is empty for a node that is not behind.
type update struct {
	Changes *topology.Changes `json:",omitempty"`
	Whole   json.RawMessage   `json:",omitempty"`
}

// updateFrom returns what a node lacks that has some version, which is zero if it is of no use.
func (m *Members) updateFrom(_ context.Context, version uint64) (update, error) {
	switch v := m.View(); {
	case v == nil:
		return update{}, m.Check()
	case version == 0:
		return update{Whole: v.encoded()}, nil
	case version < v.Version:
		return update{Changes: v.After(version)}, nil
	}
	return update{}, nil
}

// offer names a node that has a version of the topology.
type offer struct {
	Node    string
	Version uint64
	Durably bool `json:",omitempty"` // it is to be on the receiver's disk before that answers
}

// Entrust returns nil once a node, which may be this one, has on its disk this one's version or a later one.
func (m *Members) Entrust(ctx context.Context, node string) error {
	return m.offerTo(ctx, node, offer{m.Self.Name, m.View().Version, true})
}

// Spread returns nil once some nodes have all adopted this one's version, or a later one.
func (m *Members) Spread(ctx context.Context, nodes []string) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	ours := offer{Node: m.Self.Name, Version: m.View().Version}
	return work.Parallel(nodes, 64, func(_ int, node string) error { return m.offerTo(ctx, node, ours) })
}

// offerTo waits for an emptied node that is about to join, since it might do so with an earlier version.
// That node cannot do the waiting: it counts as down until it has joined, so a long call to it is given up.
func (m *Members) offerTo(ctx context.Context, node string, o offer) error {
	joining, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	return systemsql.Retry(joining, func() error {
		_, err := callFollow.Call(ctx, m.Peers, node, o)
		if err == nil {
			m.heard.note(node, o.Version)
		}
		if errors.Is(err, rpc.ErrBroken) && !m.Down(node) {
			return fmt.Errorf("%w: %w", outcome.ErrNotApplied, err) // it may be repeated
		}
		return err
	})
}

func (m *Members) follow(ctx context.Context, o offer) (rpc.None, error) {
	if m.View() == nil {
		return rpc.None{}, fmt.Errorf("%w: %s has not joined its cluster yet", outcome.ErrNotApplied, m.Self.Name)
	}
	if m.View().Version < o.Version {
		m.pull(ctx, o.Node, true)
	}
	if m.View().Version < o.Version {
		return rpc.None{}, fmt.Errorf("%w: %s cannot fetch the topology from %s", outcome.ErrNotApplied, m.Self.Name, o.Node)
	}
	if o.Durably {
		return rpc.None{}, m.save()
	}
	return rpc.None{}, nil
}
