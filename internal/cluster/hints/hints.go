// Package hints tells the directory where groups have moved, and the nodes that they have left. A
// hint lost in a crash costs little: a move's destination is hinted before it starts, and janitors
// correct the rest when they sweep.
package hints

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

const callHint rpc.Method[[]directory.Entry, map[uint64][]string] = "hint-systems"

// Hints is safe for concurrent use.
type Hints struct {
	*env.Env
	members   *members.Members
	groups    *remote.Groups
	directory *directory.Directory

	mu      sync.Mutex
	pending map[uint64]directory.Entry // the latest of each group, so bounded by the replicas
	wake    work.Bell
}

// New returns a writer of hints, which writes none in the background until Run.
func New(m *members.Members, g *remote.Groups) *Hints {
	return &Hints{
		Env: m.Env, members: m, groups: g, directory: m.Directory(),
		pending: map[uint64]directory.Entry{}, wake: work.NewBell(),
	}
}

// Serve answers other nodes from now on.
func (h *Hints) Serve() { callHint.Handle(h.Peers, h.hintSystems) }

// Add queues the hint for a replica's group. It does not block.
func (h *Hints) Add(s multiraft.Status) {
	if !s.Config.Deleted {
		h.put(remote.HintOf(&s))
	}
}

func (h *Hints) put(e directory.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e.NodesAt >= h.pending[e.Group].NodesAt {
		h.pending[e.Group] = e
	}
	h.wake.Ring()
}

func (h *Hints) take() []directory.Entry {
	h.mu.Lock()
	defer h.mu.Unlock()
	entries := slices.Collect(maps.Values(h.pending))
	h.pending = map[uint64]directory.Entry{}
	return entries
}

// Run writes what is added, until ctx ends.
func (h *Hints) Run(ctx context.Context) {
	// A move changes a group several times in a row; the pause lets one write cover them.
	for h.wake.Wait(ctx, work.Forever) && work.Sleep(ctx, 250*time.Millisecond) {
		entries := h.take()
		written := h.Write(ctx, entries)
		for _, e := range entries {
			if !written[e.Group] {
				h.put(e)
			}
		}
		var err error
		if left := len(entries) - len(written); left > 0 {
			err = fmt.Errorf("it did not take the news of %d", left)
		}
		if h.Upkeep.Note("telling the directory where databases have moved", err); err != nil {
			work.Sleep(ctx, time.Second)
		}
	}
}

// Write writes hints, and returns the groups for which it did. Only the write that drops a node from
// a hint can know of that, so every write must tell the nodes that it dropped.
func (h *Hints) Write(ctx context.Context, entries []directory.Entry) (written map[uint64]bool) {
	before := h.swapHints(ctx, entries)
	written = map[uint64]bool{}
	departed := map[string][]uint64{}
	for _, e := range entries {
		nodes, ok := before[e.Group]
		if ok {
			written[e.Group] = true
		}
		for _, node := range nodes {
			if !slices.Contains(e.Nodes, node) {
				departed[node] = append(departed[node], e.Group)
			}
		}
	}
	h.SowDoubt(ctx, departed)
	return written
}

// SowDoubt has nodes check replicas that their groups have left. The engine tells them too, but
// forgets to if the leader changes first; and a sleeping replica would never find out by itself.
func (h *Hints) SowDoubt(ctx context.Context, groups map[string][]uint64) {
	ctx, cancel := context.WithTimeout(ctx, survey.ReportTimeout)
	defer cancel()
	work.Each(slices.Collect(maps.Keys(groups)), 16, func(_ int, node string) {
		if !h.Down(node) { // else it sweeps when it is back
			remote.CallDoubt.Call(ctx, h.Peers, node, groups[node])
		}
	})
}

// swapHints writes hints, those of system databases to the topology. For each group that it wrote,
// it returns the nodes that were hinted before.
func (h *Hints) swapHints(ctx context.Context, entries []directory.Entry) map[uint64][]string {
	var tenants, systems []directory.Entry
	for _, e := range entries {
		if topology.IsSystem(e.Name) {
			systems = append(systems, e)
		} else {
			tenants = append(tenants, e)
		}
	}
	writing, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	before := h.directory.Hint(writing, tenants)
	if len(systems) == 0 {
		return before
	}
	root := h.members.View().Root
	old, leader, err := remote.AtLeader(ctx, h.groups, route.Route{Group: root.Group, Nodes: root.Nodes}, callHint, systems)
	if err != nil {
		h.members.Suspect() // the root may have moved
		return before
	}
	h.members.Pull(ctx, leader)
	for _, e := range systems {
		before[e.Group] = old[e.Group]
	}
	return before
}

// hintSystems runs at the root's leader, where the hints of all cells share commits. If each cell wrote its
// own, all would send the whole topology and only one would succeed.
func (h *Hints) hintSystems(ctx context.Context, systems []directory.Entry) (map[uint64][]string, error) {
	if !h.members.Served() {
		return nil, multiraft.ErrNotApplied
	}
	if s, _ := h.Host.Status(h.members.View().Root.Group); !s.Leading {
		if _, err := h.Host.Confirm(ctx, h.members.View().Root.Group); err != nil { // which has one elected
			return nil, err
		}
	}
	old := map[uint64][]string{}
	err := h.members.Amend(context.WithoutCancel(ctx), func(t *topology.Topology) error {
		for _, e := range systems {
			s := t.System(e.Group)
			if s != nil && e.NodesAt >= s.Index && !topology.SameSet(s.Nodes, e.Nodes) {
				old[e.Group], s.Nodes, s.Index = s.Nodes, e.Nodes, e.NodesAt
			}
		}
		return nil
	})
	return old, err
}
