package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// hints tells the directory where groups have moved. A hint lost in a crash costs little: a move's
// destination is hinted before it starts, and janitors correct the rest when they sweep.
type hints struct {
	mu      sync.Mutex
	pending map[uint64]directory.Entry // the latest of each group, so bounded by the replicas
	wake    bell
}

func (h *hints) init() { h.pending, h.wake = map[uint64]directory.Entry{}, newBell() }

func hintOf(s *multiraft.Status) directory.Entry {
	return directory.Entry{
		Name: s.Config.Name, Group: s.Group, Nodes: nodesOf(&s.Config),
		NodesAt: proof.Rank(&s.Config),
	}
}

func (h *hints) add(s multiraft.Status) {
	if !s.Config.Deleted {
		h.put(hintOf(&s))
	}
}

func (h *hints) put(e directory.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e.NodesAt >= h.pending[e.Group].NodesAt {
		h.pending[e.Group] = e
	}
	h.wake.ring()
}

func (h *hints) take() []directory.Entry {
	h.mu.Lock()
	defer h.mu.Unlock()
	entries := slices.Collect(maps.Values(h.pending))
	h.pending = map[uint64]directory.Entry{}
	return entries
}

func (c *Cluster) writeHints(ctx context.Context) {
	// A move changes a group several times in a row; the pause lets one write cover them.
	for c.hints.wake.wait(ctx, forever) && sleep(ctx, 250*time.Millisecond) {
		entries := c.hints.take()
		written := c.hint(ctx, entries)
		for _, e := range entries {
			if !written[e.Group] {
				c.hints.put(e)
			}
		}
		var err error
		if left := len(entries) - len(written); left > 0 {
			err = fmt.Errorf("it did not take the news of %d", left)
		}
		if c.upkeep.Note("telling the directory where databases have moved", err); err != nil {
			sleep(ctx, time.Second)
		}
	}
}

// hint writes hints, and returns the groups for which it did. Only the write that drops a node from
// a hint can know of that, so every write must tell the nodes that it dropped.
func (c *Cluster) hint(ctx context.Context, entries []directory.Entry) (written map[uint64]bool) {
	before := c.swapHints(ctx, entries)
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
	c.sowDoubt(ctx, departed)
	return written
}

// sowDoubt has nodes check replicas that their groups have left. The engine tells them too, but
// forgets to if the leader changes first; and a sleeping replica would never find out by itself.
func (c *Cluster) sowDoubt(ctx context.Context, groups map[string][]uint64) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	each(slices.Collect(maps.Keys(groups)), 16, func(_ int, node string) {
		if !c.down(node) { // else it sweeps when it is back
			callDoubt.Call(ctx, c.peers, node, groups[node])
		}
	})
}

// swapHints writes hints, those of system databases to the topology. For each group that it wrote,
// it returns the nodes that were hinted before.
func (c *Cluster) swapHints(ctx context.Context, entries []directory.Entry) map[uint64][]string {
	var tenants, systems []directory.Entry
	for _, e := range entries {
		if isSystem(e.Name) {
			systems = append(systems, e)
		} else {
			tenants = append(tenants, e)
		}
	}
	writing, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	before := c.directory.Hint(writing, tenants)
	if len(systems) == 0 {
		return before
	}
	old := map[uint64][]string{}
	err := c.amend(ctx, func(t *topology.Topology) error {
		for _, e := range systems {
			s := t.System(e.Group)
			if s != nil && e.NodesAt >= s.Index && !sameSet(s.Nodes, e.Nodes) {
				old[e.Group], s.Nodes, s.Index = s.Nodes, e.Nodes, e.NodesAt
			}
		}
		return nil
	})
	if err == nil {
		for _, e := range systems {
			before[e.Group] = old[e.Group]
		}
	}
	return before
}
