package files

import (
	"cmp"
	"slices"
)

// A load that has stopped often comes back all at once, and the disk would take seconds to bring back its pages. So a file
// that falls asleep keeps its standby, which for a leader is what its head has left. It has no descriptor and is not
// surveyed. Its memory is the first to go: see journal/decisions/sleeping-pages.md.

// worthKeeping reports whether a standby is more than the disk would read in a moment.
func (f *File) worthKeeping() bool {
	least := min(minWarmed, f.s.limits.Pending/16) // which is smaller in a simulation
	return f.state == sound && f.store != nil && f.store.Standing() > least && !f.s.loop.Draining()
}

// readiesForSleep reports whether an idle file has yet to read what its next first write will.
func (f *File) readiesForSleep() bool {
	return f.worthKeeping() && !f.standby.rehearsed && f.workable() && f.wantsStandby() && !f.s.pool.Crowded()
}

// sleep closes an idle file.
func (f *File) sleep() {
	if !f.worthKeeping() {
		f.Close()
		return
	}
	f.store.Rest()
	f.s.Cache.sleepers.Add(f)
	f.s.Cache.evictSleepers()
}

// wake gives its leader time to name an heir.
func (f *File) wake() {
	f.s.Cache.sleepers.Remove(f)
	f.heirAt = f.s.loop.Now()
	f.KeepAwake()
}

// evictSleepers takes followers before leaders, and first those that have slept longest.
func (c *PageCache) evictSleepers() {
	if c.sleepers.Len() == 0 || !c.s.pool.Crowded() {
		return
	}
	sleepers := slices.SortedStableFunc(slices.Values(c.sleepers.Members()), func(a, b *File) int {
		return cmp.Or(cmp.Compare(a.owner.Role(), b.owner.Role()), cmp.Compare(a.changedAt, b.changedAt))
	})
	for i := 0; i < len(sleepers) && c.s.pool.Crowded(); i++ {
		sleepers[i].Close()
	}
}
