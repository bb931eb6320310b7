package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// NotErased lists where an erased database's data may still be.
var NotErased = []string{
	"the nodes' logs and the free space of their disks, until those are overwritten",
	"copies that nodes have set aside, which `flotilla set-aside list` shows",
	"forks and exports",
	"older archives",
	"old versions of objects, and unfinished uploads that the store does not list",
	"an upload that arrives later, as from a node that is paused: that node then deletes it, or if it dies, the others within three hours",
}

// Erase deletes a database, unless it has been, and removes it and all earlier ones of its name from the archive. It returns
// how many packs and uploads still have some of it, which go by themselves. It is to be repeated until that is none.
func (b *Backup) Erase(ctx context.Context, db tenants.Ref) (left int, _ error) {
	a, err := b.openToChange(ctx)
	if err != nil {
		return 0, err
	}
	missing := b.o.Tenants.DeleteSaved(ctx, db, func(uint64, string) bool { return true }) // nothing is to be saved
	if missing != nil && !errors.Is(missing, outcome.ErrNotFound) {
		return 0, missing
	}
	switch left, err = b.eraseSaved(ctx, a, db); {
	case errors.Is(err, backup.ErrNoDatabase):
		return 0, missing
	case err != nil:
		return 0, fmt.Errorf("%w: %q is deleted, but may still be in the backup; repeat the request: %v",
			outcome.ErrUnknown, db.Name, err)
	case left > 0:
		b.tellAll(ctx, callTidy) // or else they do at their next look
	}
	return left, b.checkStillFree(ctx, db.Name)
}

// checkStillFree follows the marks. See [Backup.noteRevival].
func (b *Backup) checkStillFree(ctx context.Context, name string) error {
	switch e, err := b.entry(ctx, name); {
	case err != nil:
		return fmt.Errorf("%w: repeat the request: %v", outcome.ErrUnknown, err)
	case e.State != directory.Gone:
		return fmt.Errorf("%w: %q has been created again meanwhile, perhaps by an undelete; look at that database, "+
			"and erase it too if it has the same data", outcome.ErrRefused, name)
	}
	return nil
}

// anyPastID is what release 0.2's command gives for a free name. No name has had it once it has been used.
const anyPastID = 1

// meant returns which groups a request with an id may erase, given the name's past lives and then its present id.
// The repeat of one whose id is no longer known only finishes what that has marked.
func meant(id uint64, past []directory.PastLife, now uint64) func(group uint64) bool {
	place := func(group uint64) int {
		return slices.IndexFunc(past, func(life directory.PastLife) bool { return life.Group == group })
	}
	return func(group uint64) bool {
		switch i := place(group); {
		case id == 0, id == anyPastID, id == now:
			return true
		case place(id) >= 0:
			return i <= place(id)
		default:
			return i >= 0 && past[i].Mark == directory.Erased
		}
	}
}

func (b *Backup) eraseSaved(ctx context.Context, a *reader, db tenants.Ref) (left int, _ error) {
	name := db.Name
	past, err := b.pastLives(ctx, name)
	if err != nil {
		return 0, err
	}
	now, err := b.entry(ctx, name)
	if err != nil {
		return 0, err
	}
	isMeant := meant(db.ID, past, now.ID())
	var groups []uint64 // the archive may have nothing of these yet
	for _, life := range past {
		if life.Tombstone != nil && isMeant(life.Group) {
			groups = append(groups, life.Group)
		}
	}
	marking, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	if err := b.Directory().MarkErased(marking, name, groups); err != nil { // for a node that returns to another archive
		return 0, err
	}
	if err := b.flushCellOf(ctx, name, flush{}); err != nil {
		return 0, err
	}
	view, err := a.packs.View(ctx, time.Now())
	if err != nil {
		return 0, err
	}
	groups, err = a.MarkErased(ctx, name, groups, view, func(ctx context.Context, saved backup.Database) (bool, error) {
		if ended, err := b.Ended(ctx, saved); !ended {
			return false, err
		}
		since, err := b.pastLives(ctx, name) // it may have come and gone meanwhile
		isIt := func(life directory.PastLife) bool { return life.Group == saved.Group }
		later := slices.ContainsFunc(since, isIt) && !slices.ContainsFunc(past, isIt)
		return err == nil && !later && isMeant(saved.Group), err
	})
	if err != nil {
		return 0, err
	}
	busy, failures := askAll(ctx, b, callForget, groups, env.Patience)
	if err := b.failureInCellOf(name, failures); err != nil {
		return 0, err
	}
	for _, node := range topology.Names(b.View().Members()) {
		if _, answered := busy[node]; !answered {
			if err := a.DropUnfinishedPacks(ctx, node); err != nil {
				return 0, err
			}
		}
	}
	if view, err = a.packs.View(ctx, time.Now()); err != nil { // a pack since the last view may have seen no mark
		return 0, err
	}
	left, err = a.Erase(ctx, name, groups, view)
	for _, uploading := range busy {
		if uploading {
			left++
		}
	}
	return left, err
}

// allForget asks the nodes that seem down too.
func (b *Backup) allForget(ctx context.Context, groups []uint64) bool {
	busy, failures := askEach(ctx, b, topology.Names(b.View().Members()), callForget, groups, env.Patience)
	return len(failures) == 0 && !slices.Contains(slices.Collect(maps.Values(busy)), true)
}

func (b *Backup) forgetHere(_ context.Context, groups []uint64) (busy bool, _ error) {
	s := b.saving.Load()
	return s != nil && s.Forget(groups), nil
}
