package placement

import (
	"slices"
	"time"
)

// Room returns how many bytes of replicas a disk may be given. owed is what the node is yet to
// write of what it has, and reserve the free space at which it refuses writes. As much again is
// left for databases to grow in: one that is short of a replica still takes writes, but none does
// once repair has filled the disks.
func Room(free, total, owed, reserve int64) int64 {
	return max(0, free-owed-max(2*reserve, fullBelow(total)))
}

// Footprint returns the disk space that a replica of a size takes, with its hashes and directory.
func Footprint(size int64) int64 { return size + size/128 + 16<<10 }

// Share is the bytes of those databases that are on one set of nodes, for each replica.
type Share struct {
	Nodes []string
	Bytes int64
}

// Shortfall returns how many bytes of a node's replicas the rest of its cell has no room for.
// Databases that every other node has already are left out: they lack a node, not space.
//
// A replica can go only where its database has none. So for each set of nodes, what can go nowhere
// else must fit on them, and by Hall's theorem that is also enough.
func Shortfall(cell []*Node, shares []Share, leaving string) (worst int64) {
	others := slices.DeleteFunc(slices.Clone(cell), func(n *Node) bool {
		return n.Name == leaving || !n.usable()
	})
	// A cell has nine nodes at most, but for a moment while it is being split.
	others = others[:min(len(others), 12)]
	confined := map[int]int64{} // by the set of others that could take them
	for _, s := range shares {
		set := 0
		for i, n := range others {
			if !slices.Contains(s.Nodes, n.Name) {
				set |= 1 << i
			}
		}
		if set != 0 && slices.Contains(s.Nodes, leaving) {
			confined[set] += s.Bytes
		}
	}
	excess := make([]int64, 1<<len(others))
	for within, bytes := range confined {
		for set := within; set < len(excess); set = (set + 1) | within {
			excess[set] += bytes
		}
	}
	for set, bytes := range excess {
		for i, n := range others {
			bytes -= n.Room * int64(set>>i&1)
		}
		worst = max(worst, bytes)
	}
	return worst
}

// ReservationLasts is how long a reservation holds unless it is renewed.
const ReservationLasts = time.Minute

// Reservations are the room that one node has promised to replicas on their way to it. Every node
// of a cell plans from the same figures, so only the receiver can keep them from all taking the
// same space. The zero value has none.
type Reservations struct {
	byGroup map[uint64]reservation
	total   int64
}

type reservation struct {
	bytes int64
	ends  time.Time
}

// Reserve promises bytes to a group if room has that many besides the other promises.
func (r *Reservations) Reserve(now time.Time, group uint64, bytes, room int64) bool {
	if r.total-r.byGroup[group].bytes+bytes > room {
		return false
	}
	r.Renew(now, group, bytes)
	return true
}

// Renew promises bytes to a group whose replica is coming whether or not there is room.
func (r *Reservations) Renew(now time.Time, group uint64, bytes int64) {
	if r.byGroup == nil {
		r.byGroup = map[uint64]reservation{}
	}
	r.total += bytes - r.byGroup[group].bytes
	r.byGroup[group] = reservation{bytes, now.Add(ReservationLasts)}
}

// Release ends a group's reservation, if it has one.
func (r *Reservations) Release(group uint64) {
	r.total -= r.byGroup[group].bytes
	delete(r.byGroup, group)
}

// Expire ends the reservations that were not renewed in time.
func (r *Reservations) Expire(now time.Time) {
	for group, held := range r.byGroup {
		if now.After(held.ends) {
			r.Release(group)
		}
	}
}
