package tenants

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Lookup implements [route.Directory].
func (t *Tenants) Lookup(ctx context.Context, name string) (route.Route, error) {
	r, err := t.groups.Find(ctx, name)
	if errors.Is(err, outcome.ErrNotFound) || errors.Is(err, outcome.ErrInvalid) {
		return r, route.ErrNotFound
	}
	return r, err
}

// List returns up to limit databases whose names follow after. It wakes none of them. It fails unless
// all of the directory answers.
func (t *Tenants) List(ctx context.Context, after string, limit int) (DatabasePage, error) {
	if err := t.members.Check(); err != nil {
		return DatabasePage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	entries, more, err := t.directory.List(ctx, after, limit)
	return pageOf(entries, more), err
}

// ListAvailable is List for the parts of the directory that answer, and says which do not.
func (t *Tenants) ListAvailable(ctx context.Context, after string, limit int) (DatabasePage, error) {
	if err := t.members.Check(); err != nil {
		return DatabasePage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	entries, more, silent, err := t.directory.ListAvailable(ctx, after, limit)
	page := pageOf(entries, more)
	for _, s := range silent {
		page.Incomplete, page.MissingCells = true, append(page.MissingCells, s.Cell)
	}
	slices.Sort(page.MissingCells)
	page.MissingCells = slices.Compact(page.MissingCells)
	return page, err
}

func pageOf(entries []directory.Entry, more bool) DatabasePage {
	page := DatabasePage{Databases: make([]DatabaseEntry, len(entries))}
	for i, e := range entries {
		page.Databases[i] = DatabaseEntry{Name: e.Name, Nodes: e.Nodes, ID: e.Group, PastUnknown: e.Schema.PastUnknown()}
	}
	if more {
		page.Next = entries[len(entries)-1].Name
	}
	return page
}

// Delete deletes a database. Its group commits a tombstone before the directory frees the name, so
// no write can land on the old database once a new one may exist. If this node dies in between, the
// janitor of any replica frees the name.
func (t *Tenants) Delete(ctx context.Context, db Ref) error {
	return t.DeleteSaved(ctx, db, func(uint64, string) bool { return false })
}

// DeleteSaved is Delete, and asks save after the tombstone whether the backup needs the replicas no more.
func (t *Tenants) DeleteSaved(ctx context.Context, db Ref, save func(group uint64, leader string) bool) error {
	name := db.Name
	r, err := t.resolve(ctx, db)
	if errors.Is(err, outcome.ErrNotFound) {
		return cmp.Or(t.checkNoCreation(ctx, db), err)
	} else if err != nil {
		return err
	}
	tombstone, leader, err := remote.AtLeader(ctx, t.groups, r, callTombstone, r.Group)
	// The time limit may fall within an attempt, which makes the outcome unknown.
	if (errors.Is(err, outcome.ErrNotApplied) || errors.Is(err, outcome.ErrUnknown)) &&
		t.vanished(ctx, r) {
		// Another deletion has destroyed the replicas, or they have moved, or all their disks are
		// lost. In the last case there is no group left to fence, and the name must not be stuck.
		// Without a tombstone, a replica that turns up after all is set aside.
		switch now, gone := t.groups.Locate(ctx, name); {
		case gone == nil && now.Group == r.Group:
			if topology.SameSet(now.Nodes, r.Nodes) {
				return t.deleteVanished(ctx, name, r)
			}
		case errors.Is(err, outcome.ErrUnknown):
			// This call may have committed the tombstone, and a janitor done the rest.
			if t.deletion(ctx, name, r.Group).Deleted {
				err = nil
			}
		case gone != nil:
			return gone
		}
	}
	if err != nil && !errors.Is(err, multiraft.ErrDeleted) {
		return err
	}
	t.tellEnd(End{Name: name, Route: r, Deleted: true})
	return t.finishDeletion(ctx, name, r, tombstone, tombstone != nil && save(r.Group, leader))
}

// checkNoCreation returns nil if no creation that has begun can still give a name a database. One goes on when its
// caller has left, who may then delete the name to be sure of it.
func (t *Tenants) checkNoCreation(ctx context.Context, db Ref) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	e, err := t.directory.Get(ctx, db.Name)
	if err != nil || db.Check(e.ID()) != nil { // a request for an earlier database means no later one
		return err
	}
	if e.State == directory.Creating && t.janitor.Reclaim(ctx, e) {
		e, err = t.directory.Get(ctx, db.Name)
	}
	if err != nil || e.State == directory.Gone {
		return err
	}
	return beingCreated(db.Name)
}

// deleteVanished frees a name whose group has no replica in reach. Those may return and serve until
// their janitors set them aside. No tombstone tells callers that the name has passed on, so no node
// may be left with a route to them.
func (t *Tenants) deleteVanished(ctx context.Context, name string, r route.Route) error {
	if err := t.forgetEverywhere(ctx, name); err != nil {
		return fmt.Errorf("%w: %q has no replica to record its deletion, so every node must hear "+
			"of it; start or remove those that are down: %v", outcome.ErrRefused, name, err)
	}
	deleting := t.finishDeletion(ctx, name, r, nil, false)
	// Until the name was free, any node could look it up again.
	if err := t.forgetEverywhere(context.WithoutCancel(ctx), name); err != nil && deleting == nil {
		return fmt.Errorf("%w: %q is deleted, but a node has not heard so; restart it before the "+
			"name is used again: %v", outcome.ErrUnknown, name, err)
	}
	return deleting
}

// forgetEverywhere has every node that is not given up drop its route to a name.
func (t *Tenants) forgetEverywhere(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	v := t.members.View()
	nodes := slices.DeleteFunc(topology.Names(v.Members()), v.GivenUp)
	return work.Parallel(nodes, 64, func(_ int, node string) error {
		_, err := callForget.Call(ctx, t.Peers, node, name)
		return err
	})
}

func (t *Tenants) finishDeletion(ctx context.Context, name string, r route.Route,
	tombstone *multiraft.Config, saved bool) error {
	mark := crand.Text()
	e, err := t.janitor.BurySaved(context.WithoutCancel(ctx), name, r, tombstone, mark, saved)
	if err != nil {
		return fmt.Errorf("%w: %q is deleted, but its name is not free yet: %v", outcome.ErrUnknown,
			name, err)
	}
	first := e.Owner
	if e.Group != r.Group { // the name has passed on
		first = t.deletion(ctx, name, r.Group).Mark
	}
	switch first {
	case mark:
		return nil
	case directory.Rescued:
		return fmt.Errorf("%w: %q has just been rescued, and has a new id", outcome.ErrRefused, name)
	case "":
		return fmt.Errorf("%w: %q is deleted, but perhaps by another request", outcome.ErrUnknown,
			name)
	}
	return outcome.NoDatabase(name) // another call deleted it first
}

// deletion is zero if the directory knows of none, or does not answer.
func (t *Tenants) deletion(ctx context.Context, name string, group uint64) directory.Deletion {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return t.directory.Deletions(ctx, []directory.Entry{{Name: name, Group: group}})[group]
}

// vanished reports whether each node of a route says that it has no replica, or is given up.
func (t *Tenants) vanished(ctx context.Context, r route.Route) bool {
	words, _ := t.groups.AskReplicas(ctx, r)
	for node, w := range words {
		if w.Err == nil || !errors.Is(w.Err, multiraft.ErrNoGroup) && !t.members.View().GivenUp(node) {
			return false
		}
	}
	return true
}

// setting changes a group's size limit, if that still has a version. An attempt that was given up
// may arrive at any later time, and must not undo what has been set since.
type setting struct {
	Group, Version uint64
	MaxSize        int64
}

// configureHere serves a setting, and returns the settings that it leaves.
func (t *Tenants) configureHere(ctx context.Context, q setting) (multiraft.Settings, error) {
	var left multiraft.Settings
	err := t.Host.Configure(ctx, q.Group, func(s *multiraft.Settings) {
		if s.MaxSizeVersion == q.Version {
			s.MaxSize, s.MaxSizeVersion = q.MaxSize, q.Version+1
		}
		left = *s
	})
	if err != nil {
		return multiraft.Settings{}, err // the engine may not have got to it yet
	}
	return left, nil
}

// SetMaxSize limits a database's size in bytes; 0 restores the default.
func (t *Tenants) SetMaxSize(ctx context.Context, db Ref, size int64) error {
	if size < 0 {
		return fmt.Errorf("%w size: it cannot be negative", outcome.ErrInvalid)
	}
	// One limit for both steps, so that a node which was paused does not take a later version.
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	r, err := t.resolve(reading, db)
	if err != nil {
		return err
	}
	config, _, err := t.groups.Confirm(reading, r)
	if err != nil {
		return t.janitor.Deleted(ctx, db.Name, r, err)
	}
	q := setting{Group: r.Group, Version: config.Settings.MaxSizeVersion, MaxSize: size}
	// It is not tried with a newer version: only the caller knows whether it is still wanted.
	switch now, _, err := remote.AtLeader(ctx, t.groups, r, callConfigure, q); {
	case err != nil:
		return t.janitor.Deleted(ctx, db.Name, r, err)
	case now.MaxSize == size && now.MaxSizeVersion > q.Version:
		return nil
	case now.MaxSizeVersion == q.Version+1:
		return fmt.Errorf("%w: another request has just set the limit of %q",
			outcome.ErrNotApplied, db.Name)
	}
	return fmt.Errorf("%w: other requests have set the limit of %q meanwhile", outcome.ErrUnknown,
		db.Name)
}
