package backup

import (
	"context"
	"errors"
	"slices"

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

const outdated = "outdated/"

// Outdate records that the archive's cluster has taken access away since it stopped saving there.
func (a Catalog) Outdate(ctx context.Context) error { return a.putJSON(ctx, outdated+random(4), "") }

// Outdated reports whether that has been recorded.
func (a Catalog) Outdated(ctx context.Context) (bool, error) {
	items, err := a.store.List(ctx, outdated)
	return len(items) > 0, err
}
