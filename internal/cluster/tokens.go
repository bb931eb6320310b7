package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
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
//  1. The node that has committed it tells all others, and succeeds only if most of every cell have recorded it.
//  2. One that missed that reads the root when it starts or has lost a peer, and hears of newer versions
//     with its cell's reports. Until then a database's leader refuses the token's SQL in its place.
//  3. Before an administrative request it asks its cell, unless it has lately. Half of the cell include one
//     that has recorded the entry. With fewer, and without the root, it cannot tell what has been revoked.
//     That one may have lost the entry with its disk, so all of them must have read the root since they started. Outside the
//     root's cell few nodes ever do, and one more than half will do instead.
//
// A node that cannot tell takes no token that is [auth.Issued]. It must take the others, or nobody could rescue it.
// So their revocation succeeds only if every node has recorded it.

const (
	// spreadPatience bounds the wait for nodes that may be dead.
	spreadPatience = 3 * time.Second
	// pullPatience bounds what a silent node adds to an administrative request.
	pullPatience = time.Second
	// maxUnaware is how many nodes of a cell may miss a revocation. Three could be each other's keepers
	// behind a cut, and go on running SQL.
	maxUnaware = 2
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
	return c.spreadRevocation(ctx, id)
}

func (c *Cluster) spreadRevocation(ctx context.Context, id string) error {
	v := c.members.View()
	var mu sync.Mutex
	size, unaware := map[int]int{}, map[int][]string{}
	work.Each(v.Members(), 256, func(_ int, n topology.Node) {
		recorded := !c.env.Down(n.Name) && c.members.Entrust(ctx, n.Name) == nil
		if n.Lost {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if size[n.Cell]++; !recorded {
			unaware[n.Cell] = append(unaware[n.Cell], n.Name)
		}
	})
	var lacking []string
	for cell, nodes := range unaware {
		if !auth.Issued(id) || len(nodes) > maxUnaware || 2*len(nodes) >= size[cell] {
			lacking = append(lacking, nodes...)
		}
	}
	if slices.Sort(lacking); lacking != nil {
		return fmt.Errorf("%w: the revocation is committed, but has not reached %s, where the token may "+
			"still work until they are back in touch", ErrUnknown, strings.Join(lacking, ", "))
	}
	return nil
}

// KnownRevocations returns what this node judges tokens by. It follows the topology.
func (c *Cluster) KnownRevocations() *auth.Revocations { return c.env.Revocations }

// LearnRevocations asks the cell for its topology, or failing that the root. It reports whether the node
// then knows of every revocation that had succeeded before the call.
func (c *Cluster) LearnRevocations(ctx context.Context) auth.Awareness {
	if c.members.View() == nil {
		return auth.OutOfTouch
	}
	ctx, cancel := context.WithTimeout(ctx, pullPatience)
	defer cancel()
	v, departed := c.members.View(), c.env.Host.Departed()
	mates := slices.DeleteFunc(slices.Clone(v.Mates), v.GivenUp)
	half, more := int64(len(mates)/2+1), int64(len(mates)+1) // this node counts too
	farFromRoot := v.Self.Cell != v.Root.Cell
	if farFromRoot {
		more = min(more, half+1) // few nodes there ever read the root, and they must do without it
	}
	var heard, informed atomic.Int64
	hear := func(node string) {
		knows := c.members.Informed(ctx, node)
		if node == v.Self.Name || c.members.Pull(ctx, node) {
			if heard.Add(1); knows {
				informed.Add(1)
			}
		}
	}
	sure := func() bool { return informed.Load() >= half || farFromRoot && heard.Load() >= more }
	hear(v.Self.Name)
	var stopped int64
	var up, down sync.WaitGroup
	for _, mate := range mates {
		if slices.Contains(departed, mate) {
			stopped++
			continue
		}
		group := &up
		if c.env.Down(mate) {
			group = &down
		}
		group.Go(func() { hear(mate) })
	}
	if up.Wait(); sure() {
		return auth.Current
	}
	// To a node that wakes from a pause, all seem to be down.
	root := make(chan error, 1)
	go func() {
		_, err := c.members.ReadRoot(ctx)
		root <- err
	}()
	switch down.Wait(); {
	case sure() || <-root == nil:
		return auth.Current
	case heard.Load() >= more:
		return auth.Unconfirmed
	case heard.Load()+stopped >= half:
		return auth.Survivor
	}
	return auth.OutOfTouch
}
