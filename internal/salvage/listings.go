package salvage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A Listing is what one copy of a part of the directory says. Its numbers are groups.
type Listing struct {
	Live    map[string]uint64 `json:"live,omitempty"`
	Deleted []uint64          `json:"deleted,omitempty"`
	// Abandoned have lost their name with no record of a deletion.
	Abandoned []uint64 `json:"abandoned,omitempty"`
	// Rescued have passed their name on to a successor.
	Rescued []uint64 `json:"rescued,omitempty"`
	// PastUnknown may have had migrations of which they have no record.
	PastUnknown []uint64 `json:"past_unknown,omitempty"`
}

// listings is all that the salvaged copies of the directory say. A replica that was away does not
// know that its database was deleted, nor that the name has passed on.
type listings struct {
	// live has the groups that a name is listed with. A shard that was behind its own split can
	// add a second.
	live    map[string][]uint64
	deleted map[uint64]bool
	rescued map[uint64]bool
	// doubts are reasons to think that a group has ended, short of proof.
	doubts map[uint64]error
	// problems name the shards of which too few sound copies were salvaged.
	problems []string
}

// readListings goes by the newest state of each shard. Expected are those that the root names.
func readListings(shards map[uint64][]candidate, expected []uint64) listings {
	l := listings{
		live: map[string][]uint64{}, deleted: map[uint64]bool{}, rescued: map[uint64]bool{}, doubts: map[uint64]error{},
	}
	sound := map[uint64]bool{}
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		best := choose(shards[shard])
		sound[shard] = best.Sound() && checkMajority(best, shards[shard]) == nil
		for name, group := range best.Listing.Live {
			l.live[name] = append(l.live[name], group)
		}
		for _, group := range best.Listing.Deleted {
			l.deleted[group] = true
		}
		for _, group := range best.Listing.Rescued {
			l.rescued[group] = true
		}
		for _, group := range best.Listing.Abandoned {
			l.doubts[group] = errors.New("the directory says that it was never created, or deleted")
		}
		// A rescue may have taken the shard back in time, or this copy may be of a lost history.
		for _, c := range only(shards[shard], func(c candidate) bool { return c.intact() }) {
			doubt := fmt.Errorf("%s says that it was deleted", c.file())
			for _, group := range c.Listing.Deleted {
				l.doubts[group] = doubt
			}
		}
	}
	for i, shard := range expected {
		if !sound[shard] {
			l.problems = append(l.problems, fmt.Sprintf("part %d of the directory could not be salvaged from "+
				"enough nodes, so databases may be missing, and deleted ones may have come back", i))
		}
	}
	return l
}

// settle chooses among the copies that have a name. It returns false if the name stands for nothing.
func (l listings) settle(name string, all []candidate) (candidate, bool) {
	listed := slices.DeleteFunc(slices.Clone(l.live[name]),
		func(group uint64) bool { return l.deleted[group] })
	left := only(all, func(c candidate) bool {
		return !l.deleted[c.Group] && c.Kind != Deleted &&
			(c.Kind != Unpublished || slices.Contains(listed, c.Group))
	})
	// What a rescue has left behind is of use only if the name's present database has no copy.
	if len(listed) == 0 || slices.ContainsFunc(left, func(c candidate) bool { return slices.Contains(listed, c.Group) }) {
		left = only(left, func(c candidate) bool { return !l.rescued[c.Group] })
	}
	// A creation that failed leaves its first file on a node that died, and a retry takes the name.
	created := slices.Clone(listed)
	for _, c := range only(left, func(c candidate) bool { return !c.Presumed && c.Kind == Committed }) {
		created = append(created, c.Group)
	}
	if len(created) > 0 {
		left = only(left, func(c candidate) bool { return !c.Presumed || slices.Contains(created, c.Group) })
	}
	if len(left) == 0 {
		return undecided("the directory lists it, but none of these nodes has it",
			[]candidate{{Copy: Copy{Name: name}}}), len(listed) > 0
	}
	best := choose(left)
	if !best.Sound() {
		best = mended(best, left)
	}
	if best.Path == "" {
		return best, true
	}
	if slices.ContainsFunc(listed, func(group uint64) bool { return group != best.Group }) {
		return undecided("the directory gives this name to another database than "+best.file()+
			"; there are these:", left), true
	}
	if best.Sound() {
		best.fault(checkMajority(best, left))
	}
	if best.fault(l.doubts[best.Group]); best.Presumed && len(created) == 0 {
		best.fault(errors.New("neither the directory nor any copy says that its creation succeeded"))
	}
	return best, true
}

// markDeleted finds the replicas in service of whose deletion only the node's directory has heard.
func markDeleted(copies []Copy) {
	deleted := map[uint64]bool{}
	for _, c := range copies {
		if c.isShard() && c.Kind == Committed && c.SetAside == "" && c.intact() {
			for _, group := range c.Listing.Deleted {
				deleted[group] = true
			}
		}
	}
	for i := range copies {
		c := &copies[i]
		replayed := c.Kind == Committed || c.Kind == Unconfirmed || c.Kind == Unpublished
		if replayed && c.SetAside == "" && deleted[c.Group] {
			c.Kind = Deleted
		}
	}
}
