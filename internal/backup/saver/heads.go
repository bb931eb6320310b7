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

// saveHeads also saves them again once the store may have lost something.
func (s *Saver) saveHeads(ctx context.Context) {
	var saved []backup.Head
	for sleep(ctx, headsEvery) && s.await(ctx, s.mayWrite) {
		began := time.Now()
		heads, doubted := s.heads()
		if !s.o.allowsFifth() || !doubted && slices.Equal(heads, saved) {
			continue
		}
		if s.attempt(savingHeads, func() error {
			if saved == nil || doubted { // an idle node would begin an archive anew that has been deleted
				if err := s.archive.CheckKey(ctx, s.o.Secret); err != nil {
					return err
				}
			}
			return s.archive.Catalog().PutHeads(ctx, s.o.Node, heads)
		}) == nil {
			saved = heads
			s.update(func() { s.headsSavedAt = began })
		}
	}
}

// heads returns those of the databases that it leads, in order, and whether the last that it has saved are in doubt.
func (s *Saver) heads() (heads []backup.Head, doubted bool) {
	s.mu.Lock()
	for _, d := range s.databases {
		heads = append(heads, backup.Head{Group: d.Group, File: d.head.Index, Document: d.document.To.Index})
	}
	doubted = s.headsSavedAt.Before(s.alarmedAt) || s.headsSavedAt.Before(s.verifyFrom)
	s.mu.Unlock()
	slices.SortFunc(heads, func(a, b backup.Head) int { return cmp.Compare(a.Group, b.Group) })
	return heads, doubted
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
