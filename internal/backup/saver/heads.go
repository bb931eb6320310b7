package saver

import (
	"cmp"
	"maps"
	"slices"
)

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
