package cluster

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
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

// A Ref names a database. A request may wait in a paused node until its name has passed to another
// database, so one that changes something should give the ID too.
type Ref struct {
	Name string `json:"name"`
	// ID is that of a database, or of the name while it is free. Zero means whatever has the name.
	ID uint64 `json:"id,string"`
	// Cutoff changes with each revocation. Unless it is zero, Revoke requires it to be current.
	Cutoff int64 `json:"cutoff,string"`
}

// ParseRef reads a request's conditions from its query. An empty one, as from an unset variable,
// must not pass for none.
func ParseRef(name, query string) (Ref, error) {
	params, err := url.ParseQuery(query)
	number := func(key string, bits int) uint64 {
		n, bad := strconv.ParseUint(params.Get(key), 10, bits)
		if params.Has(key) && (bad != nil || n == 0) {
			err = ErrInvalid
		}
		return n
	}
	db := Ref{name, number("id", 64), int64(number("cutoff", 63))}
	if err != nil {
		return db, fmt.Errorf(`%w id or cutoff: send what GET /v1/databases/%s/id gives`,
			ErrInvalid, name)
	}
	return db, nil
}

// Check refuses unless db stands for what has its name now, given the id of that.
func (db Ref) Check(now uint64) error {
	if db.ID != 0 && db.ID != now {
		return fmt.Errorf("%w: a database named %q has been created or deleted since the name had "+
			"id %d", ErrRefused, db.Name, db.ID)
	}
	return nil
}

// Identify returns a reference to what has a name now, be it a database or none.
func (c *Cluster) Identify(ctx context.Context, name string) (Ref, error) {
	if err := c.checkName(name); err != nil {
		return Ref{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e, err := c.directory.Get(ctx, name)
	return Ref{name, e.ID(), e.NotBefore}, err
}

// resolve is locate for a Ref. What is then done to its group cannot reach a later database.
func (c *Cluster) resolve(ctx context.Context, db Ref) (route.Route, error) {
	r, err := c.locate(ctx, db.Name)
	if err == nil {
		err = db.Check(r.Group)
	}
	return r, err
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
func (c *Cluster) Delete(ctx context.Context, db Ref) error {
	name := db.Name
	r, err := c.resolve(ctx, db)
	if err != nil {
		return err
	}
	tombstone, _, err := atLeader(ctx, c, r, callTombstone, r.Group)
	// The time limit may fall within an attempt, which makes the outcome unknown.
	if (errors.Is(err, ErrNotApplied) || errors.Is(err, ErrUnknown)) && c.vanished(ctx, r) {
		// Another deletion has destroyed the replicas, or they have moved, or all their disks are
		// lost. In the last case there is no group left to fence, and the name must not be stuck.
		// Without a tombstone, a replica that turns up after all is set aside.
		now, gone := c.locate(ctx, name)
		if gone != nil {
			return gone
		}
		if now.Group == r.Group && sameSet(now.Nodes, r.Nodes) {
			return c.deleteVanished(ctx, name, r)
		}
	}
	if err != nil && !errors.Is(err, multiraft.ErrDeleted) {
		return err
	}
	return c.finishDeletion(ctx, name, r, tombstone)
}

// deleteVanished frees a name whose group has no replica in reach. Those may return and serve until
// their janitors set them aside. No tombstone tells callers that the name has passed on, so no node
// may be left with a route to them.
func (c *Cluster) deleteVanished(ctx context.Context, name string, r route.Route) error {
	if err := c.forgetEverywhere(ctx, name); err != nil {
		return fmt.Errorf("%w: %q has no replica to record its deletion, so every node must hear "+
			"of it; start or remove those that are down: %v", ErrRefused, name, err)
	}
	deleting := c.finishDeletion(ctx, name, r, nil)
	// Until the name was free, any node could look it up again.
	if err := c.forgetEverywhere(context.WithoutCancel(ctx), name); err != nil && deleting == nil {
		return fmt.Errorf("%w: %q is deleted, but a node has not heard so; restart it before the "+
			"name is used again: %v", ErrUnknown, name, err)
	}
	return deleting
}

// forgetEverywhere has every node that is not given up drop its route to a name.
func (c *Cluster) forgetEverywhere(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	v := c.view()
	nodes := slices.DeleteFunc(topology.Names(v.Members()), v.GivenUp)
	return parallel(nodes, 64, func(_ int, node string) error {
		_, err := callForget.Call(ctx, c.peers, node, name)
		return err
	})
}

func (c *Cluster) finishDeletion(ctx context.Context, name string, r route.Route,
	tombstone *multiraft.Config) error {
	mark := crand.Text()
	e, err := c.bury(context.WithoutCancel(ctx), name, r, tombstone, mark)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %q is deleted, but its name is not free yet: %v", ErrUnknown, name,
			err)
	case e.Group == r.Group && e.Owner != mark:
		return notFound(name) // another call deleted it first
	}
	return nil
}

// vanished reports whether each node of a route says that it has no replica, or is given up.
func (c *Cluster) vanished(ctx context.Context, r route.Route) bool {
	words, _ := c.askReplicas(ctx, r)
	for node, w := range words {
		if w.err == nil || !errors.Is(w.err, multiraft.ErrNoGroup) && !c.view().GivenUp(node) {
			return false
		}
	}
	return true
}

// burial tells a node of a group's tombstone, which the directory has recorded.
type burial struct {
	Group     uint64
	Tombstone multiraft.Config
}

// bury frees the name of a group that is deleted. With its tombstone, it also destroys its replicas.
func (c *Cluster) bury(ctx context.Context, name string, r route.Route,
	tombstone *multiraft.Config, mark string) (directory.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e, err := c.directory.Free(ctx, name, r.Group, tombstone, time.Now().UnixMicro(), mark)
	if err != nil {
		return e, err
	}
	c.o.Router.Forget(name)
	if tombstone != nil {
		tell(ctx, c, callBury, burial{r.Group, *tombstone}, union(r.Nodes, tombstone.Nodes()))
	}
	return e, nil
}

// buryHere serves a burial.
func (c *Cluster) buryHere(ctx context.Context, b burial) (none, error) {
	s, ok := c.host.Status(b.Group)
	if !ok {
		return none{}, nil
	}
	if proof.ByTombstone(&b.Tombstone, &s.Config, s.Replica) != proof.Destroy {
		c.janitor.doubt(b.Group)
		return none{}, nil
	}
	return none{}, c.host.Destroy(ctx, b.Group, s.Replica, s.Config.Rescue.Count)
}

// deleted turns a group's tombstone into ErrNotFound, which only the directory can prove.
func (c *Cluster) deleted(ctx context.Context, name string, r route.Route, err error) error {
	if !errors.Is(err, multiraft.ErrDeleted) {
		return err
	}
	inv := newInventory(c.view(), selection{Groups: []uint64{r.Group}})
	inv.follow(ctx, c, r.Nodes)
	if standing := inv.Standing(r.Group, nil); standing.Tombstone() != nil {
		if _, err := c.bury(ctx, name, r, standing.Tombstone(), ""); err != nil {
			return systemsql.Harmless(err)
		}
		return notFound(name)
	}
	if now, err := c.locate(ctx, name); err != nil || now.Group != r.Group {
		return cmp.Or(err, notFound(name)) // its deleter has just finished
	}
	return fmt.Errorf("%w: %q is being deleted", ErrNotApplied, name)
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
func (c *Cluster) Export(ctx context.Context, db Ref) (io.ReadCloser, int64, error) {
	r, err := c.resolve(ctx, db)
	if err != nil {
		return nil, 0, err
	}
	for attempt := 1; ; attempt++ {
		// The export may queue for long, so look for the leader with a call that does not.
		_, leader, err := c.confirm(ctx, r)
		if err != nil {
			return nil, 0, c.deleted(ctx, db.Name, r, err)
		}
		file, size, err := callExport.Call(ctx, c.peers, leader, r.Group)
		if err == nil || attempt == 5 {
			return file, size, systemsql.Harmless(err)
		}
	}
}

// SetMaxSize limits a database's size in bytes; 0 restores the default.
func (c *Cluster) SetMaxSize(ctx context.Context, db Ref, size int64) error {
	if size < 0 {
		return fmt.Errorf("%w size: it cannot be negative", ErrInvalid)
	}
	r, err := c.resolve(ctx, db)
	if err != nil {
		return err
	}
	_, _, err = atLeader(ctx, c, r, callConfigure, setting{Group: r.Group, MaxSize: &size})
	return c.deleted(ctx, db.Name, r, err)
}
