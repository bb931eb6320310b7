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
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// The tokens that were revoked one by one are a list in the topology, so every node has it on its
// disk and can judge an admin token while the root is lost. A node learns of a new entry in three ways:
//
//  1. The node that has committed it tells all others, and succeeds only if most of every cell have recorded it:
//     of each that there is, and of each that the silent nodes may still believe in.
//  2. One that missed that reads the root when it starts or has lost a peer, and hears of newer versions
//     with its cell's reports. Until then a database's leader refuses the token's SQL in its place.
//  3. Before an administrative request it asks its cell, unless it has lately and the request only looks. Half of the cell include one
//     that has recorded the entry. With fewer, and without the root, it cannot tell what has been revoked.
//     That one may have lost the entry with its disk, so all of them must be [members.Members.Informed].
//     Outside the root's cell the whole cell will do too, since most of its disks would have to have lost it.
//
// A leader that has heard neither half of its cell nor the root for knowledgeLife runs SQL for no token. In that half,
// it is enough that a node [members.Members.Remembers], so that tenants outlast a power cut while the root is away.
// For administration, a node that cannot tell takes no token that is [auth.Issued]. It must take the others, or nobody could rescue it.
// So their revocation succeeds only if every node has recorded it.

const (
	// spreadPatience bounds the wait for nodes that may be dead.
	spreadPatience = 3 * time.Second
	// pullPatience bounds what a silent node adds to an administrative request.
	pullPatience = time.Second
	// knowledgeLife, and the time that it takes to notice a cut, are within the 10 s that a revocation may take.
	knowledgeLife = 7 * time.Second
	renewEvery    = 2 * time.Second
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
	return c.spreadRevocation(ctx, id)
}

func (c *Cluster) spreadRevocation(ctx context.Context, id string) error {
	v := c.members.View()
	members := topology.Names(v.Members())
	spreading, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	silent := work.Failing(members, 256, func(_ int, node string) error {
		if c.env.Down(node) {
			return ErrNotApplied
		}
		err := c.members.Entrust(spreading, node)
		if err != nil {
			c.env.Log.Warn("a node has not recorded a revocation", "peer", node, "error", err)
		}
		return err
	})
	lacking := slices.DeleteFunc(slices.Clone(silent), func(node string) bool { return v.Node(node).Lost })
	if auth.Issued(id) && len(lacking) > 0 {
		asking, cancel := context.WithTimeout(ctx, pullPatience)
		defer cancel()
		aware := slices.DeleteFunc(members, func(node string) bool { return slices.Contains(silent, node) })
		lacking = v.MayReassure(lacking, c.members.LastVersions(asking, lacking, aware))
	}
	if slices.Sort(lacking); len(lacking) > 0 {
		return fmt.Errorf("%w: the revocation is committed, but has not reached %s, where the token may "+
			"still work until they are back in touch, or removed", ErrUnknown, strings.Join(lacking, ", "))
	}
	return nil
}

// Allows is [topology.Topology.Allows], and false while the node is blank. It takes no lock.
func (c *Cluster) Allows(version format.Version) bool {
	v := c.members.View()
	return v != nil && v.Allows(version)
}

// Issuer returns the [auth.Claims.Cluster] of the tokens that this node makes.
func (c *Cluster) Issuer() string {
	if v := c.members.View(); v != nil {
		return v.Revoked.Issuer(v.Cluster)
	}
	return ""
}

// KnownRevocations returns what this node judges tokens by. It follows the topology.
func (c *Cluster) KnownRevocations() *auth.Revocations { return c.env.Revocations }

// LearnRevocations asks the cell for its topology, or failing that the root. It reports whether the node
// then knows of every revocation that had succeeded before the call.
func (c *Cluster) LearnRevocations(ctx context.Context) auth.Awareness {
	if c.members.View() == nil {
		return auth.OutOfTouch
	}
	until := time.Now().Add(knowledgeLife)
	renew := func() { c.env.Revocations.FreshUntil(until) }
	aware := c.askAround(ctx, renew)
	if aware == auth.Current {
		c.members.NoteInformed()
		renew()
	}
	return aware
}

// followRevocations keeps the node's knowledge fresh until ctx ends. While it reaches all of its cell it
// asks nobody, since it is then told of each revocation.
func (c *Cluster) followRevocations(ctx context.Context) {
	known, whole := c.env.Revocations, false
	for pause := time.Duration(0); c.peerNews.Wait(ctx, pause); {
		v, up := c.members.View(), 0
		for _, mate := range v.Mates {
			if c.env.Host.Peer(mate) == multiraft.PeerUp {
				up++
			}
		}
		if whole = whole && up == len(v.Mates) && !known.Stale(); whole {
			known.FreshUntil(time.Now().Add(knowledgeLife))
		} else {
			known.SetCutOff(2*up < len(v.Mates) && c.members.ServedFor(knowledgeLife) && pause != renewEvery)
			whole = c.LearnRevocations(ctx) == auth.Current && up == len(v.Mates)
		}
		if pause = renewEvery; known.Stale() {
			pause /= 20
		}
	}
}

// askAround calls heardHalf as soon as it has pulled the topology of half of the cell that can have lost none,
// or of all that is left of the cell.
func (c *Cluster) askAround(ctx context.Context, heardHalf func()) auth.Awareness {
	ctx, cancel := context.WithTimeout(ctx, pullPatience)
	defer cancel()
	v, departed := c.members.View(), c.env.Host.Departed(false)
	mates := slices.DeleteFunc(slices.Clone(v.Mates), v.GivenUp)
	half, more := int64(len(mates)/2+1), int64(len(mates)+1) // this node counts too
	if v.Self.Cell != v.Root.Cell {
		more = min(more, half+1) // it may have to start without the root
	}
	var heard, informed, remembering atomic.Int64
	hear := func(node string) {
		knows := c.members.Informed(ctx, node)
		remembers := knows || c.members.Remembers(ctx, node)
		if node == v.Self.Name || c.members.Pull(ctx, node) {
			if knows {
				informed.Add(1)
			}
			if all := heard.Add(1) > int64(len(mates)); all || remembers && remembering.Add(1) == half {
				heardHalf()
			}
		}
	}
	sure := func() bool { return informed.Load() >= half }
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
	case v.Self.Cell != v.Root.Cell && heard.Load() > int64(len(v.Mates)): // nobody is left to ask
		return auth.Current
	case heard.Load() >= more:
		return auth.Unconfirmed
	case heard.Load()+stopped >= half:
		return auth.Survivor
	}
	return auth.OutOfTouch
}
