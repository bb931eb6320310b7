package janitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/route"
)

// deletionNotice tells a node of a group's deletion, which the directory has recorded.
type deletionNotice struct {
	Group     uint64
	Tombstone *multiraft.Config // nil if it had no replica left to commit one
	// Predecessors are the groups that rescues made it from. Copies of those are still set aside, and a shard
	// that is rebuilt must not take them for a database that it has missed.
	Predecessors []uint64
	// Saved says that the backup needs none of its replicas.
	Saved bool
}

// Bury frees the name of a group that is deleted. With its tombstone, it also destroys its replicas, or
// while backup is on sets them aside for that.
func (j *Janitor) Bury(ctx context.Context, name string, r route.Route,
	tombstone *multiraft.Config, mark string) (directory.Entry, error) {
	return j.BurySaved(ctx, name, r, tombstone, mark, false)
}

// BurySaved is Bury for a caller who may know that the backup needs none of the replicas.
func (j *Janitor) BurySaved(ctx context.Context, name string, r route.Route,
	tombstone *multiraft.Config, mark string, saved bool) (directory.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	// The group may have been on other nodes since r was read, and freeing the name forgets them.
	if hint, err := j.directory.Get(ctx, name); err == nil && hint.Group == r.Group {
		r.Nodes = topology.Union(r.Nodes, hint.Nodes)
	}
	var epoch int64       // which the name's next database goes above
	if tombstone != nil { // a rebuilt shard may have missed a revocation
		epoch = tombstone.Settings.NotBefore
	}
	b, err := j.noticeOf(ctx, name, r.Group, tombstone)
	if err != nil {
		return directory.Entry{}, err
	}
	e, err := j.directory.Free(ctx, name, r.Group, tombstone, epoch, mark)
	if err != nil {
		return e, err
	}
	j.Router.Forget(name)
	if tombstone != nil {
		r.Nodes = topology.Union(r.Nodes, tombstone.Nodes())
	}
	v := j.members.View()
	cell := topology.Names(v.Cell(v.CellFor(name))) // which remembers it
	b.Saved = saved
	remote.Tell(ctx, j.groups, callBury, b, topology.Union(r.Nodes, cell))
	return e, nil
}

func (j *Janitor) noticeOf(ctx context.Context, name string, group uint64, tombstone *multiraft.Config) (
	b deletionNotice, err error) {
	b = deletionNotice{Group: group, Tombstone: tombstone}
	if tombstone == nil || tombstone.Settings.Origin.Group != 0 {
		b.Predecessors, err = j.directory.Succeeded(ctx, name)
	}
	return b, err
}

// deletions returns what a node must remember of a deletion notice. A group that has lost its name without a tombstone
// has ended however often it was rescued in place.
func (b deletionNotice) deletions() (all []record.Deletion) {
	ended := b.Predecessors
	if b.Tombstone == nil {
		ended = append(slices.Clip(ended), b.Group)
	} else if origin := b.Tombstone.Settings.Origin.Group; origin != 0 {
		ended = append(slices.Clip(ended), origin) // which a rebuilt shard may not know of
	}
	for _, group := range ended {
		all = append(all, record.Deletion{Group: group, Rescues: math.MaxUint64})
	}
	if b.Tombstone != nil {
		all = append(all, record.Deletion{Group: b.Group, Rescues: b.Tombstone.Rescue.Count})
	}
	return all
}

// buryHere serves a deletion notice.
func (j *Janitor) buryHere(ctx context.Context, b deletionNotice) (rpc.None, error) {
	j.memory.remember(ctx, b.deletions())
	s, ok := j.Host.Status(b.Group)
	if !ok || b.Tombstone == nil {
		return rpc.None{}, nil
	}
	if proof.ByTombstone(b.Tombstone, &s.Config, s.Replica) != proof.Destroy {
		j.Doubt(b.Group)
		return rpc.None{}, nil
	} else if !b.Saved && j.keepsForBackup(b.Tombstone, &s) {
		return rpc.None{}, j.Host.SetAside(ctx, b.Group, s.Replica, datadir.Unsaved)
	}
	return rpc.None{}, j.Host.Destroy(ctx, b.Group, s.Replica, s.Config.Rescue.Count)
}

// setAside waits for a replica that is busy, as when a notice and an audit have both come to it.
func (j *Janitor) setAside(ctx context.Context, s *multiraft.Status, reason string) error {
	for {
		err := j.Host.SetAside(ctx, s.Group, s.Replica, reason)
		if !errors.Is(err, multiraft.ErrNotApplied) || !work.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// keepsForBackup reports whether the backup may need a replica: it is on, and the replica's log reaches the tombstone.
// A majority's does, whether or not they have heard of its commit.
func (j *Janitor) keepsForBackup(tombstone *multiraft.Config, s *multiraft.Status) bool {
	v := j.members.View()
	return v != nil && v.Backup.Archive != "" && (s.Config.Deleted ||
		s.LastIndex >= tombstone.Index && !tombstone.Lineage().Contradicts(s.Config.Lineage(), s.LastIndex, s.LastTerm))
}

// Deleted turns a group's tombstone into ErrNotFound, which only the directory can prove.
func (j *Janitor) Deleted(ctx context.Context, name string, r route.Route, err error) error {
	if !errors.Is(err, multiraft.ErrDeleted) {
		return err
	}
	inv := j.groups.Inventory(j.members.View(), remote.Selection{Groups: []uint64{r.Group}})
	inv.Follow(ctx, r.Nodes)
	if standing := inv.Standing(r.Group, nil); standing.Tombstone() != nil {
		if _, err := j.Bury(ctx, name, r, standing.Tombstone(), ""); err != nil {
			return systemsql.Harmless(err)
		}
		return outcome.NoDatabase(name)
	}
	if now, err := j.groups.Locate(ctx, name); err != nil || now.Group != r.Group {
		return cmp.Or(err, outcome.NoDatabase(name)) // its deleter has just finished
	}
	return fmt.Errorf("%w: %q is being deleted", outcome.ErrNotApplied, name)
}

// Reclaim abandons a reservation unless its owner says that it is still at work.
func (j *Janitor) Reclaim(ctx context.Context, e directory.Entry) bool {
	asking, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	var others []string
	if j.Down(e.Owner) { // perhaps only to us
		others = j.members.View().Mates
	}
	if busy, _ := CallCreating.CallAround(asking, j.Peers, e.Owner, others, e.Group); busy {
		return false
	}
	_, err := j.directory.Abandon(ctx, e.Name, e.Group)
	return err == nil
}
