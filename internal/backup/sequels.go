package backup

import (
	"context"
	"errors"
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

// Continues reports whether the archive has lists of the same group as another, and is not marked as parted.
func (a Catalog) Continues(ctx context.Context, other *Archive) (bool, error) {
	if marks, err := a.store.List(ctx, parted); err != nil || len(marks) > 0 {
		return false, err
	}
	own, err := a.subgroups(ctx, "lists/")
	if err != nil {
		return false, err
	}
	others, err := other.subgroups(ctx, "lists/")
	return slices.ContainsFunc(own, func(group uint64) bool { return slices.Contains(others, group) }), err
}

const (
	outdated, parted = "outdated/", "parted/"
	// byParted begins the name of a mark in outdated whose cluster had left in conflict.
	byParted = "parted-"
)

// MarkParted records that the archive's cluster has left another in conflict, as a clone or after a rollback.
func (a Catalog) MarkParted(ctx context.Context) error { return a.putJSON(ctx, parted+random(4), "") }

// Outdate records that a cluster has taken access away since it stopped saving to the archive.
func (a Catalog) Outdate(ctx context.Context, inConflict bool) error {
	if inConflict {
		return a.putJSON(ctx, outdated+byParted+random(4), "")
	}
	return a.putJSON(ctx, outdated+random(4), "")
}

// Outdated reports whether that has been recorded. A cluster that left in conflict has no say if another went on saving
// after it had spoken, given when that last was.
func (a Catalog) Outdated(ctx context.Context, lastSaved time.Time) (bool, error) {
	items, err := a.store.List(ctx, outdated)
	return slices.ContainsFunc(items, func(mark store.Item) bool {
		return !strings.HasPrefix(mark.Name, byParted) || !lastSaved.After(mark.Stored)
	}), err
}
