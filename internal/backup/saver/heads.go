package saver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// headsEvery is how often a node saves its heads, if they have changed.
const headsEvery = 2 * packEvery

// saveHeads also reads them back, every watchAtRestEvery and whenever the store is in question.
func (s *Saver) saveHeads(ctx context.Context) {
	var saved []backup.Head
	var checkedAt time.Time
	for a := s.archive.Catalog(); sleep(ctx, headsEvery) && s.await(ctx, s.mayWrite); {
		began := time.Now()
		heads, questioned := s.heads(checkedAt)
		unchanged := !checkedAt.IsZero() && slices.Equal(heads, saved)
		if !s.o.allowsFifth() || unchanged && !questioned {
			continue
		}
		if s.attempt(savingHeads, func() error {
			if unchanged {
				if there, err := a.HeadsOf(ctx, s.o.Node); err == nil && slices.Equal(there, heads) {
					return nil
				}
			}
			if unchanged || checkedAt.IsZero() { // an idle node would begin an archive anew that has been deleted
				if err := a.CheckKey(ctx, s.o.Secret); err != nil {
					return err
				}
			}
			return a.PutHeads(ctx, s.o.Node, heads)
		}) == nil {
			saved, checkedAt = heads, began
			s.update(func() { s.hasHeads = true })
		}
	}
}

// heads returns those of the databases that it leads, in order, and whether what the store had at a time is in question.
func (s *Saver) heads(checkedAt time.Time) (heads []backup.Head, questioned bool) {
	s.mu.Lock()
	for _, d := range s.databases {
		heads = append(heads, backup.Head{Group: d.Group, File: d.head.Index, Document: d.document.To.Index})
	}
	questioned = slices.ContainsFunc([]time.Time{s.alarmedAt, s.verifyFrom, s.sampledAt, time.Now().Add(-watchAtRestEvery)}, checkedAt.Before)
	s.mu.Unlock()
	slices.SortFunc(heads, func(a, b backup.Head) int { return cmp.Compare(a.Group, b.Group) })
	return heads, questioned
}

// LastSaved returns the indexes up to which some tenants are saved, by group: those whose last saved change is latest.
func (s *Saver) LastSaved(most int) map[uint64]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	indexes := map[uint64]uint64{}
	latestFirst := func(a, b *database) int { return cmp.Compare(b.head.Time, a.head.Time) }
	for _, d := range slices.SortedFunc(maps.Values(s.databases), latestFirst) {
		if len(indexes) < most && d.tenant() && d.base == soundBase {
			indexes[d.Group] = d.head.Index
		}
	}
	return indexes
}
