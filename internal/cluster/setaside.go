package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// SetAsideCopy is a copy of a database that a node has taken out of service, and keeps because
// nothing proves that it is not needed.
type SetAsideCopy struct {
	Node string `json:"node"`
	// ID tells it from the node's other copies.
	ID     string    `json:"id"`
	Name   string    `json:"name"`
	Reason string    `json:"reason"`
	Size   int64     `json:"size"`
	Since  time.Time `json:"since"`
}

// SetAsideCopies lists the copies by name and node. Silent names the nodes that did not answer.
type SetAsideCopies struct {
	Copies []SetAsideCopy `json:"copies"`
	Silent []string       `json:"silent"`
}

// SetAside lists the copies that nodes have set aside.
func (c *Cluster) SetAside(ctx context.Context) (SetAsideCopies, error) {
	list := SetAsideCopies{Copies: []SetAsideCopy{}, Silent: []string{}}
	if err := c.member(); err != nil {
		return list, err
	}
	var mu sync.Mutex
	each(c.view().Members(), 64, func(_ int, n topology.Node) {
		ctx, cancel := context.WithTimeout(ctx, inventoryWait)
		defer cancel()
		copies, err := callSetAside.Call(ctx, c.peers, n.Name, none{})
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			list.Silent = append(list.Silent, n.Name)
		}
		for _, a := range copies {
			list.Copies = append(list.Copies, SetAsideCopy{
				Node: n.Name, ID: a.ID, Name: a.Name, Reason: a.Reason, Size: a.Size, Since: a.Since,
			})
		}
	})
	slices.Sort(list.Silent)
	slices.SortFunc(list.Copies, func(a, b SetAsideCopy) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Node, b.Node),
			a.Since.Compare(b.Since))
	})
	return list, nil
}

// Purge deletes a copy that a node has set aside. It is for operators, and asks for no proof
// that the copy's writes are elsewhere. But one that may be its database's last is refused, unless
// last is set.
func (c *Cluster) Purge(ctx context.Context, node, id string, last bool) error {
	if err := c.member(); err != nil {
		return err
	}
	if c.view().Node(node) == nil {
		return fmt.Errorf("node %q %w", node, ErrNotFound)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	switch name, err := callPurge.Call(ctx, c.peers, node, purging{id, last}); {
	case errors.Is(err, ErrRefused) || errors.Is(err, ErrNotApplied):
		return err
	case refusal(err):
		return systemsql.Harmless(err)
	case err != nil:
		return fmt.Errorf("%w: %v", ErrUnknown, err)
	case name == nil:
		return fmt.Errorf("set-aside copy %q on %s %w", id, node, ErrNotFound)
	default:
		c.log.Warn("an operator purged a set-aside copy", "database", *name, "peer", node, "id", id)
		return nil
	}
}

// purging asks a node to delete a copy.
type purging struct {
	ID   string
	Last bool
}

// purgeHere returns the name of the copy's database, or nil if there is no such copy.
func (c *Cluster) purgeHere(ctx context.Context, q purging) (name *string, _ error) {
	for _, a := range c.host.SetAsideCopies() {
		if a.ID != q.ID {
			continue
		}
		if !q.Last {
			if err := c.checkNotLast(ctx, a); err != nil {
				return nil, err
			}
		}
		if err := c.host.Purge(ctx, q.ID); !errors.Is(err, multiraft.ErrNoCopy) {
			return &a.Name, err
		}
	}
	return nil, c.host.Err()
}

// checkNotLast refuses unless a copy's database is in service, or was deleted. Whatever set this
// copy aside may have done the same to all the others.
func (c *Cluster) checkNotLast(ctx context.Context, a multiraft.SetAsideCopy) error {
	if err := c.member(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	var nodes []string
	if system, ok := c.view().systems[a.Group]; ok {
		nodes = system.Nodes
	} else if isSystem(a.Name) {
		return nil // a part of the directory that has been replaced
	} else if ValidName(a.Name) {
		e, err := c.directory.Get(ctx, a.Name)
		if err != nil {
			return err
		}
		own := []directory.Entry{{Name: a.Name, Group: a.Group}}
		if e.Group == a.Group && e.State == directory.Live {
			nodes = e.Nodes
		} else if c.directory.Deletions(ctx, own)[a.Group].Deleted {
			return nil
		}
	}
	inv := newInventory(c.view(), selection{Groups: []uint64{a.Group}})
	inv.follow(ctx, c, nodes)
	if standing := inv.Standing(a.Group, nodes); !standing.Serviceable() {
		return fmt.Errorf("%w: its database is neither in service nor deleted, so this may be the "+
			"last copy", ErrRefused)
	}
	return nil
}

// review purges the set-aside copies that their groups turn out to have replaced or deleted.
type review struct {
	*Cluster
	asked map[string]time.Time // when each copy's group was last asked
}

// run costs nothing while the node has no such copies.
func (r *review) run(ctx context.Context) {
	for pause := sweepDelay; r.janitor.setAside.wait(ctx, pause) && sleep(ctx, time.Second); {
		copies := r.host.SetAsideCopies()
		if pause = probation; len(copies) == 0 {
			pause = forever
		}
		if due := r.due(copies); len(due) > 0 || len(copies) == 0 {
			r.upkeep.Note("purging set-aside copies that have been replaced", r.purgeProven(ctx, due))
		}
	}
}

// due returns the copies to ask about. Asking wakes a group, so it is done ever less often.
func (r *review) due(copies []multiraft.SetAsideCopy) (due []multiraft.SetAsideCopy) {
	asked := make(map[string]time.Time, len(copies))
	for _, a := range copies {
		asked[a.ID] = r.asked[a.ID]
		if time.Since(asked[a.ID]) > min(max(time.Since(a.Since)/8, probation/2), time.Hour) {
			due, asked[a.ID] = append(due, a), time.Now()
		}
	}
	r.asked = asked
	return due
}

func (r *review) purgeProven(ctx context.Context, copies []multiraft.SetAsideCopy) error {
	var names []string
	var groups []directory.Entry
	for _, a := range copies {
		if ValidName(a.Name) {
			names = append(names, a.Name)
			groups = append(groups, directory.Entry{Name: a.Name, Group: a.Group})
		}
	}
	reading, cancel := context.WithTimeout(ctx, 3*patience)
	entries, deletions := r.directory.GetMany(reading, names), r.directory.Deletions(reading, groups)
	cancel()
	return parallel(copies, 8, func(_ int, a multiraft.SetAsideCopy) error {
		ctx, cancel := context.WithTimeout(ctx, patience/2)
		defer cancel()
		config := deletions[a.Group].Tombstone
		if config == nil {
			config = r.committed(ctx, a.Group, entries[a.Name])
		}
		if config == nil || !a.KnownTo(config) || !proof.Supersedes(config, a.Replica) {
			return nil
		}
		if err := r.host.Purge(ctx, a.ID); !errors.Is(err, multiraft.ErrNoCopy) {
			return err
		}
		return nil // the engine was quicker
	})
}

// committed returns a configuration that a group has committed, or nil.
func (r *review) committed(ctx context.Context, group uint64, e directory.Entry) *multiraft.Config {
	if s, ok := r.host.Status(group); ok {
		return &s.Config
	}
	if system, ok := r.view().systems[group]; ok {
		e = directory.Entry{Group: group, State: directory.Live, Nodes: system.Nodes}
	}
	if e.Group != group || e.State != directory.Live {
		return nil
	}
	config, _, err := r.confirm(ctx, route.Route{Group: group, Nodes: e.Nodes})
	if err != nil {
		return nil
	}
	return &config
}
