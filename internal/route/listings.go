package route

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// listings are the replicas of this node that the directory has been seen to list: by this process, since the last change
// of [Cells.Losses], and since it was last told to forget their name. So each is as good as a route in its cache.
// A replica alone is not: it may be left of a database that was deleted or rescued while its disk was away.
type listings struct {
	// groups is by the name's hash, since a node may have 600,000. Of two names with one hash, one has no listing.
	groups   map[uint64]uint64
	readings []*reading
}

// A reading is one of the directory that has not ended, with what has been forgotten since it began.
type reading struct {
	forgotten map[string]bool
	void      bool
}

// NoteListed calls read, which must read the directory linearizably, and returns the groups of some replicas
// of this node by the names that they have there. The node then answers polls for them.
func (r *Router) NoteListed(read func() map[string]uint64) {
	ls, this := &r.listings, &reading{forgotten: map[string]bool{}}
	r.mu.Lock()
	ls.readings = append(ls.readings, this)
	r.unlock()

	listed := read()

	r.mu.Lock()
	defer r.unlock()
	ls.readings = slices.DeleteFunc(ls.readings, func(other *reading) bool { return other == this })
	if ls.groups == nil {
		ls.groups = map[uint64]uint64{}
	}
	for name, group := range listed {
		if !this.void && !this.forgotten[name] {
			ls.groups[xxh3.HashString(name)] = group
		}
	}
}

// NoteGone drops the listing of a replica that has left this node.
func (r *Router) NoteGone(group uint64, name string) {
	r.mu.Lock()
	defer r.unlock()
	if r.listings.groupOf(name) == group {
		r.listings.forget(name)
	}
}

// groupOf returns zero for a name without a listing.
func (ls *listings) groupOf(name string) uint64 { return ls.groups[xxh3.HashString(name)] }

func (ls *listings) forget(name string) {
	delete(ls.groups, xxh3.HashString(name))
	for _, reading := range ls.readings {
		reading.forgotten[name] = true
	}
}

func (ls *listings) forgetAll() {
	ls.groups = nil
	for _, reading := range ls.readings {
		reading.void = true
	}
}
