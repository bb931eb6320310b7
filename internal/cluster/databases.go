package cluster

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

func notFound(name string) error { return fmt.Errorf("database %q %w", name, ErrNotFound) }

func (c *Cluster) checkName(name string) error {
	if !ValidName(name) {
		return fmt.Errorf("%w name: names match [a-z0-9][a-z0-9_-]{0,62}", ErrInvalid)
	}
	return c.member()
}

// locate reads a tenant's route from the directory, linearizably.
func (c *Cluster) locate(ctx context.Context, name string) (route.Route, error) {
	if err := c.checkName(name); err != nil {
		return route.Route{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e, err := c.directory.Get(ctx, name)
	if err != nil {
		return route.Route{}, err
	}
	if e.State != directory.Live {
		return route.Route{}, notFound(name)
	}
	v := c.view()
	if slices.ContainsFunc(e.Nodes, func(n string) bool { return v.Node(n) == nil }) {
		c.membership.suspect()
	}
	return route.Route{Group: e.Group, Nodes: e.Nodes}, nil
}

// Lookup implements [route.Directory].
func (c *Cluster) Lookup(ctx context.Context, name string) (route.Route, error) {
	r, err := c.locate(ctx, name)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid) {
		return r, route.ErrNotFound
	}
	return r, err
}

// List returns up to limit databases whose names follow after. It wakes none of them.
func (c *Cluster) List(ctx context.Context, after string, limit int) (DatabasePage, error) {
	page := DatabasePage{Databases: []DatabaseEntry{}}
	if err := c.member(); err != nil {
		return page, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	entries, more, err := c.directory.List(ctx, after, limit)
	for _, e := range entries {
		page.Databases = append(page.Databases,
			DatabaseEntry{Name: e.Name, Nodes: e.Nodes, ID: e.Group})
	}
	if more {
		page.Next = entries[len(entries)-1].Name
	}
	return page, err
}

// Delete deletes a database. Its group commits a tombstone before the directory frees the name, so
// no write can land on the old database once a new one may exist. If this node dies in between, the
// janitor of any replica frees the name.
func (c *Cluster) Delete(ctx context.Context, name string) error {
	r, err := c.locate(ctx, name)
	if err != nil {
		return err
	}
	_, _, err = atLeader(ctx, c, r, callTombstone, r.Group)
	if errors.Is(err, ErrNotApplied) && c.vanished(ctx, r) {
		// Another deletion has destroyed the replicas, or they have moved, or all their disks are
		// lost. In the last case there is no group left to fence, and the name must not be stuck.
		now, gone := c.locate(ctx, name)
		if gone != nil {
			return gone
		}
		if now.Group == r.Group && sameSet(now.Nodes, r.Nodes) {
			err = nil
		}
	}
	if err != nil && !errors.Is(err, multiraft.ErrDeleted) {
		return err
	}
	mark := crand.Text()
	e, err := c.bury(context.WithoutCancel(ctx), name, r, mark)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %q is deleted, but its name is not free yet: %v", ErrUnknown, name,
			err)
	case e.Group == r.Group && e.Owner != mark:
		return notFound(name) // another call deleted it first
	}
	return nil
}

// vanished reports whether each node of a route is removed, or says that it has no replica.
func (c *Cluster) vanished(ctx context.Context, r route.Route) bool {
	words, _ := c.askReplicas(ctx, r)
	for node, w := range words {
		n := c.view().Node(node)
		if !errors.Is(w.err, multiraft.ErrNoGroup) && (n == nil || n.State != topology.Removed) {
			return false
		}
	}
	return true
}

// bury frees the name of a group that has committed its tombstone, and destroys its replicas.
func (c *Cluster) bury(ctx context.Context, name string, r route.Route, mark string) (
	directory.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e, err := c.directory.Free(ctx, name, r.Group, time.Now().UnixMicro(), mark)
	if err == nil {
		c.o.Router.Forget(name)
		c.tell(ctx, callDestroy, r.Group, r.Nodes)
	}
	return e, err
}

// deleted turns a group's tombstone into ErrNotFound, which only the directory can prove.
func (c *Cluster) deleted(ctx context.Context, name string, r route.Route, err error) error {
	if !errors.Is(err, multiraft.ErrDeleted) {
		return err
	}
	if _, err := c.bury(ctx, name, r, ""); err != nil {
		return systemsql.Harmless(err)
	}
	return notFound(name)
}

// confirm returns a group's configuration and leader, linearizably.
func (c *Cluster) confirm(ctx context.Context, r route.Route) (multiraft.Config, string, error) {
	config, leader, err := atLeader(ctx, c, r, callConfirm, r.Group)
	switch {
	case errors.Is(err, multiraft.ErrDeleted) || err == nil && config.Deleted:
		return config, leader, multiraft.ErrDeleted
	case err != nil:
		return config, "", systemsql.Harmless(err)
	}
	return config, leader, nil
}

// Export returns a linearizable snapshot of a database as a SQLite file, and its size.
func (c *Cluster) Export(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	r, err := c.locate(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	for attempt := 1; ; attempt++ {
		// The export may queue for long, so look for the leader with a call that does not.
		_, leader, err := c.confirm(ctx, r)
		if err != nil {
			return nil, 0, c.deleted(ctx, name, r, err)
		}
		file, size, err := callExport.Call(ctx, c.peers, leader, r.Group)
		if err == nil || attempt == 5 {
			return file, size, systemsql.Harmless(err)
		}
	}
}

// SetMaxSize limits a database's size in bytes; 0 restores the default.
func (c *Cluster) SetMaxSize(ctx context.Context, name string, size int64) error {
	if size < 0 {
		return fmt.Errorf("%w size: it cannot be negative", ErrInvalid)
	}
	return c.configure(ctx, name, setting{MaxSize: &size})
}

func (c *Cluster) configure(ctx context.Context, name string, s setting) error {
	r, err := c.locate(ctx, name)
	if err != nil {
		return err
	}
	s.Group = r.Group
	_, _, err = atLeader(ctx, c, r, callConfigure, s)
	return c.deleted(ctx, name, r, err)
}

// Rescue makes one node's replica the whole of a database whose majority is lost for good. Writes
// that had not reached that replica are lost. The name may be that of a system database.
func (c *Cluster) Rescue(ctx context.Context, name, node string) error {
	r, err := c.locateAny(ctx, name)
	if err != nil {
		return err
	}
	if c.view().Node(node) == nil {
		return fmt.Errorf("node %q %w", node, ErrNotFound)
	}
	asking, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	if _, err := callStatus.Call(asking, c.peers, node, r.Group); err != nil {
		return fmt.Errorf("%w: %s cannot offer a replica of %q: %v", ErrRefused, node, name, err)
	}
	switch _, leader, err := c.confirm(asking, r); {
	case err == nil:
		return fmt.Errorf("%w: %q has a majority, led by %s, and needs no rescue",
			ErrRefused, name, leader)
	case errors.Is(err, multiraft.ErrDeleted):
		return c.deleted(ctx, name, r, err)
	}
	ctx, cancel = context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := callRescue.Call(ctx, c.peers, node, r.Group); err != nil {
		return fmt.Errorf("%w: %v", ErrUnknown, err)
	}
	c.log.Warn("rescued a database from one replica", "database", name, "peer", node)
	if !isSystem(name) {
		return nil
	}
	err = c.amend(ctx, func(t *topology.Topology) error { t.Rescues++; return nil })
	if err != nil {
		return fmt.Errorf("%w: %s is rescued, but the root did not answer; rescue %s too: %v",
			ErrUnknown, name, rootName, err)
	}
	return nil
}
