package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
)

// NotErased lists where an erased database's data may still be.
var NotErased = []string{
	"the nodes' logs and the free space of their disks, until those are overwritten",
	"copies that nodes have set aside, which `flotilla set-aside list` shows",
	"forks and exports",
	"older archives",
	"old versions of objects, and unfinished uploads that the store does not list",
}

// Erase deletes a database, unless it has been, and removes all databases of its name from the archive. It returns how
// many packs and uploads still have some of it, which go by themselves. It is to be repeated until that is none.
func (b *Backup) Erase(ctx context.Context, db tenants.Ref) (left int, _ error) {
	a, err := b.openToChange(ctx)
	if err != nil {
		return 0, err
	}
	missing := b.o.Tenants.DeleteSaved(ctx, db, func(uint64, string) bool { return true }) // nothing is to be saved
	if missing != nil && !errors.Is(missing, outcome.ErrNotFound) {
		return 0, missing
	}
	switch left, err = b.eraseSaved(ctx, a, db.Name); {
	case errors.Is(err, backup.ErrNoDatabase):
		return 0, missing
	case err != nil:
		return 0, fmt.Errorf("%w: %q is deleted, but may still be in the backup; repeat the request: %v",
			outcome.ErrUnknown, db.Name, err)
	case left > 0:
		b.tellAll(ctx, callTidy) // or else they do at their next look
	}
	return left, nil
}

func (b *Backup) eraseSaved(ctx context.Context, a *reader, name string) (left int, _ error) {
	past, err := b.pastLives(ctx, name)
	if err != nil {
		return 0, err
	}
	var groups []uint64 // the archive may have nothing of these yet
	for _, life := range past {
		if life.Tombstone != nil {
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
	if groups, err = a.MarkErased(ctx, name, groups, view, b.Ended); err != nil {
		return 0, err
	}
	busy, failures := askAll(ctx, b, callForget, groups, env.Patience)
	if err := b.failureInCellOf(name, failures); err != nil {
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

func (b *Backup) forgetHere(_ context.Context, groups []uint64) (busy bool, _ error) {
	s := b.saving.Load()
	return s != nil && s.Forget(groups), nil
}
