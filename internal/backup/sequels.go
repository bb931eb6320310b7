package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// Later returns the archives beside this one that were started after it and open with a secret, in order. It leaves out
// the one at except, and finds none with credentials that are for this one alone.
func (a Catalog) Later(ctx context.Context, secret *auth.Secret, except string) (later []*Archive, _ error) {
	bucket, _ := a.location.Split()
	s, err := bucket.Open()
	if err != nil {
		return nil, err
	}
	items, err := s.List(ctx, "")
	if err != nil && !errors.Is(err, store.ErrRefused) {
		return nil, err
	}
	for _, item := range items {
		at := bucket.Join(item.Name)
		if !archiveName.MatchString(item.Name) || at.String() == except {
			continue
		}
		switch other, err := Open(ctx, at, secret); {
		case errors.Is(err, ErrKey), errors.Is(err, store.ErrRefused):
		case err != nil:
			return nil, err
		case other.Started.After(a.Started):
			later = append(later, other)
		}
	}
	slices.SortFunc(later, func(a, b *Archive) int { return a.Started.Compare(b.Started) })
	return later, nil
}

// SameCluster reports whether two archives have lists of the same group.
func (a Catalog) SameCluster(ctx context.Context, other *Archive) (bool, error) {
	own, err := a.subgroups(ctx, "lists/")
	if err != nil {
		return false, err
	}
	others, err := other.subgroups(ctx, "lists/")
	return slices.ContainsFunc(own, func(group uint64) bool { return slices.Contains(others, group) }), err
}

const (
	outdated, parted = "outdated/", "parted/"
	// byParted names a mark in outdated whose cluster had left in conflict, with a time that no pack or beat then followed.
	byParted = "parted-%d-"
)

// MarkParted records that the archive's cluster has once left the one of some name in conflict, as a clone or after a rollback.
func (a Catalog) MarkParted(ctx context.Context, name string) error {
	return a.putJSON(ctx, parted+name, "")
}

// PartedFrom reports whether that has been recorded.
func (a Catalog) PartedFrom(ctx context.Context, other *Archive) (bool, error) {
	_, name := other.location.Split()
	marks, err := a.store.List(ctx, parted)
	return slices.ContainsFunc(marks, func(mark store.Item) bool { return mark.Name == name }), err
}

const postscripts = "postscripts/"

// PutPostscript adds the migrations to an archive that its cluster has ceased to save to. It needs format.Fifth.
func (a Catalog) PutPostscript(ctx context.Context, migrations json.RawMessage) error {
	return a.putTwice(ctx, postscripts, migrations)
}

// putTwice is for an object whose loss nothing would show.
func (a Catalog) putTwice(ctx context.Context, prefix string, value any) error {
	return cmp.Or(a.putJSON(ctx, prefix+random(4), value), a.putJSON(ctx, prefix+random(4), value))
}

// Postscripts returns them all. With ErrDamaged come those that could be read.
func (a Catalog) Postscripts(ctx context.Context) (all []json.RawMessage, damage error) {
	items, err := a.store.List(ctx, postscripts)
	for i := 0; i < len(items) && err == nil; i++ {
		var migrations json.RawMessage
		if err = a.getJSON(ctx, postscripts+items[i].Name, &migrations); errors.Is(err, ErrDamaged) {
			damage, err = err, nil
		}
		all = append(all, migrations)
	}
	return all, cmp.Or(err, damage)
}

const contested = "contested/"

// MarkContested records that a cluster which has been the archive's writer has found another's writes in it.
func (a Catalog) MarkContested(ctx context.Context) error {
	return a.putTwice(ctx, contested, "")
}

func (a Catalog) contested(ctx context.Context) (bool, error) {
	marks, err := a.store.List(ctx, contested)
	return len(marks) > 0, err
}

// Outdate records that a cluster has ceased to save to an archive, which so misses its restrictions. Only the mark's
// name is ever read, so it needs no secret that opens the archive. One that has been deleted gets none.
func Outdate(ctx context.Context, at store.Location, secret *auth.Secret, inConflict bool) error {
	a, err := Open(ctx, at, secret)
	if errors.Is(err, ErrKey) {
		a = &Archive{key: outerKey(secret)}
		var items []store.Item
		if a.store, err = at.Open(); err == nil {
			items, err = a.store.List(ctx, "")
		}
		if len(items) == 0 {
			return err
		}
	}
	if err != nil {
		return err
	}
	return a.Catalog().outdate(ctx, inConflict)
}

func (a Catalog) outdate(ctx context.Context, inConflict bool) error {
	prefix := outdated
	if inConflict {
		view, err := a.listAllPacks(ctx)
		if err != nil {
			return err
		}
		beat, err := a.LastBeat(ctx)
		if err != nil {
			return err
		}
		prefix += fmt.Sprintf(byParted, max(beat.LastAlive(view), time.Now().UnixMicro()))
	}
	return a.putTwice(ctx, prefix, "")
}

// listAllPacks returns a view that has no footers.
func (a Catalog) listAllPacks(ctx context.Context) (*PackView, error) {
	view := new(PackView)
	nodes, err := a.packNodes(ctx)
	for i := 0; i < len(nodes) && err == nil; i++ {
		var packs []*Pack
		packs, err = a.ListPacks(ctx, nodes[i])
		view.Packs = append(view.Packs, packs...)
	}
	return view, err
}

// Left reports whether that has been recorded by a cluster that was not in conflict, and so was the archive's own.
func (a Catalog) Left(ctx context.Context) (bool, error) {
	marks, err := a.store.List(ctx, outdated)
	return slices.ContainsFunc(marks, func(mark store.Item) bool { return !strings.Contains(mark.Name, "-") }), err
}

// Outdated reports whether it has been recorded at all. A cluster that left in conflict has no say if another was alive there
// after it had spoken.
func (a Catalog) Outdated(ctx context.Context, view *PackView) (bool, error) {
	marks, err := a.store.List(ctx, outdated)
	if err != nil || len(marks) == 0 {
		return false, err
	}
	beat, err := a.LastBeat(ctx)
	return slices.ContainsFunc(marks, func(mark store.Item) bool {
		var at int64
		_, plain := fmt.Sscanf(mark.Name, byParted, &at)
		return plain != nil || beat.LastAlive(view) <= at
	}), err
}
