package cluster

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// The tokens that were revoked one by one are a list in the topology, so every node has it on its
// disk and can judge an admin token while the root is lost. A node learns of a new entry in three ways:
//
//  1. The node that has committed it tells all others before it answers.
//  2. One that missed that reads the root when it starts or has lost a peer, and hears of newer versions
//     with its cell's reports. Until then a database's leader refuses the token's SQL in its place.
//  3. Before an administrative request it asks its cell, unless it has lately.

const (
	// spreadPatience bounds the wait for nodes that may be dead.
	spreadPatience = 3 * time.Second
	// pullPatience bounds what a silent node adds to an administrative request.
	pullPatience = time.Second
)

// RevokeToken ends the token with an id, whether or not there is one. It may be repeated.
func (c *Cluster) RevokeToken(ctx context.Context, id string) error {
	if err := c.members.Check(); err != nil {
		return err
	}
	// A caller that leaves must not keep the news from spreading.
	ctx = context.WithoutCancel(ctx)
	err := c.members.Amend(ctx, func(t *topology.Topology) (err error) {
		if t.Revoked, err = t.Revoked.With(id, c.env.Wall()); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	work.Each(c.members.View().Members(), 256, func(_ int, n topology.Node) {
		if !c.env.Down(n.Name) {
			c.members.Spread(ctx, []string{n.Name}) // those that fail catch up by themselves
		}
	})
	return nil
}

// KnownRevocations returns what this node judges tokens by. It follows the topology.
func (c *Cluster) KnownRevocations() *auth.Revocations { return c.env.Revocations }

// LearnRevocations asks the cell for its topology, and reports whether any node has answered. It waits
// for those that seem to be down only if no other has: to a node that wakes from a pause, all do.
func (c *Cluster) LearnRevocations(ctx context.Context) (answered bool) {
	v := c.members.View()
	if v == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pullPatience)
	defer cancel()
	var seen atomic.Bool
	var up, down sync.WaitGroup
	for _, mate := range v.Mates {
		group := &up
		if c.env.Down(mate) {
			group = &down
		}
		group.Go(func() {
			if c.members.Pull(ctx, mate) {
				seen.Store(true)
			}
		})
	}
	if up.Wait(); !seen.Load() {
		down.Wait()
	}
	return seen.Load()
}
