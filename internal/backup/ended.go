package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"
)

// This file is for looking after deleted databases. It goes by their marks' names, so a damaged mark hides none.

// EndedWithin returns the databases that have ended within a retention, without their Name.
func (a *Archive) EndedWithin(ctx context.Context, keep time.Duration) ([]End, error) {
	all, _, err := a.ends(ctx)
	maps.DeleteFunc(all, func(_ uint64, e End) bool { return time.Since(e.Time) > keep })
	return slices.SortedFunc(maps.Values(all), func(a, b End) int { return cmp.Compare(a.Group, b.Group) }), err
}

// HistoryOf is [Archive.History] for one of those. Its Name is empty if the mark cannot be read.
func (a *Archive) HistoryOf(ctx context.Context, e End, packs *PackView) (*History, error) {
	if err := a.getJSON(ctx, e.key, &e.Database); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return a.history(ctx, tenantPrefix(e.name, e.Group), e.Database, packs)
}

// NoteLossOf is [Archive.NoteLoss] for one of those, unless it has been erased meanwhile.
func (a *Archive) NoteLossOf(ctx context.Context, e End, o Object, cause error) (noted bool, _ error) {
	erased, err := a.Erased(ctx)
	if err != nil || erased[e.Group] {
		return false, err
	}
	err = a.noteLoss(ctx, tenantPrefix(e.name, e.Group), o, cause)
	return err == nil, err
}
