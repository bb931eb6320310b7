package host

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// groupsPerRound is how many groups one caller has the loop describe at a time, which takes about 0.5 ms.
const groupsPerRound = 512

// describe reads some groups on the loop, over as many rounds as that takes. visit is called off the loop,
// with a value that it must not keep, or with nil for a group that has no replica here.
func describe[T any](h *Host, groups []uint64, read func(uint64) (T, bool), visit func(uint64, *T)) {
	size := min(len(groups), groupsPerRound)
	values, found := make([]T, size), make([]bool, size)
	for some := range slices.Chunk(groups, groupsPerRound) {
		running := look(h, func() bool {
			for i, group := range some {
				values[i], found[i] = read(group)
			}
			return true
		})
		for i, group := range some {
			if running && found[i] {
				visit(group, &values[i])
			} else {
				visit(group, nil)
			}
		}
	}
}

// list returns what read says of those of the groups that have a replica here. If the host stops
// meanwhile it returns none, since a part might pass for the whole.
func list[T any](h *Host, groups []uint64, read func(uint64) (T, bool)) []T {
	return appendWhere(make([]T, 0, len(groups)), h, groups, read, func(*T) bool { return true })
}

func appendWhere[T any](values []T, h *Host, groups []uint64, read func(uint64) (T, bool), keep func(*T) bool) []T {
	describe(h, groups, read, func(_ uint64, value *T) {
		if value != nil && keep(value) {
			values = append(values, *value)
		}
	})
	if h.Err() != nil {
		return nil
	}
	return values
}

func (h *Host) groupIDs() []uint64 {
	if groups := look(h, h.engine.GroupIDs); groups != nil {
		return slices.Collect(groups)
	}
	return nil
}

// Statuses returns those of some groups, as far as they have a replica here. They may be of different rounds.
func (h *Host) Statuses(groups []uint64) []multiraft.Status { return list(h, groups, h.engine.Status) }

// Groups is Statuses for all the replicas that the node has when it is called.
func (h *Host) Groups() []multiraft.Status { return h.Statuses(h.groupIDs()) }

// GroupsWhere is Groups for those that keep chooses, and takes no memory for the others.
func (h *Host) GroupsWhere(keep func(*multiraft.Status) bool) []multiraft.Status {
	return appendWhere(nil, h, h.groupIDs(), h.engine.Status, keep)
}

// EachStatus is Statuses without the list. visit gets nil for a group without a replica, and must not keep
// the pointer.
func (h *Host) EachStatus(groups []uint64, visit func(group uint64, s *multiraft.Status)) {
	describe(h, groups, h.engine.Status, visit)
}
