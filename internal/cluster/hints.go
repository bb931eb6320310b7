package cluster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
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
		Name: s.Config.Name, Group: s.Group, Nodes: nodesOf(&s.Config), NodesAt: s.Config.Index,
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
		if len(written) == len(entries) {
			continue
		}
		for _, e := range entries {
			if !written[e.Group] {
				c.hints.put(e)
			}
		}
		sleep(ctx, time.Second)
	}
}

// hint writes hints, those of system databases to the topology, and returns the groups it wrote.
func (c *Cluster) hint(ctx context.Context, entries []directory.Entry) map[uint64]bool {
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
	written := c.directory.Hint(writing, tenants)
	if len(systems) == 0 {
		return written
	}
	err := c.amend(ctx, func(t *topology.Topology) error {
		for _, e := range systems {
			if s := t.System(e.Group); s != nil && e.NodesAt >= s.Index && !sameSet(s.Nodes, e.Nodes) {
				s.Nodes, s.Index = e.Nodes, e.NodesAt
			}
		}
		return nil
	})
	if err == nil {
		for _, e := range systems {
			written[e.Group] = true
		}
	}
	return written
}
