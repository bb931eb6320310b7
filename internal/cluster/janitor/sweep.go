package janitor

import "time"

const (
	// All of a cell sweep when one of it returns, which is when they have least to spare. So under
	// load a sweep is spread over sweepTime, or longer.
	sweepTime = 15 * time.Second
	// A turn checks at most this many replicas, on a quiet node and on a busy one. That bounds a sweep's
	// memory, and its share of the CPU.
	quietTurn, busyTurn = 4096, 512
)

// A sweep checks all of a node's replicas, some in each turn. The zero value has none under way.
type sweep struct {
	left  []uint64
	total int
	// wanted says that another is due. It waits, or a flapping peer would keep the last replicas from their turn.
	wanted bool
}

// mayBegin is told whether a sweep has fallen due.
func (s *sweep) mayBegin(due bool) bool {
	s.wanted = s.wanted || due
	return s.wanted && len(s.left) == 0
}

func (s *sweep) begin(groups []uint64) { *s = sweep{left: groups, total: len(groups)} }

func (s *sweep) pending() bool { return s.wanted || len(s.left) > 0 }

// next returns the groups of one turn.
func (s *sweep) next(busy bool) (groups []uint64) {
	n := quietTurn
	if busy {
		n = min(1+s.total/int(sweepTime/turn), busyTurn)
	}
	if n >= len(s.left) {
		groups, s.left = s.left, nil
	} else {
		groups, s.left = s.left[:n], s.left[n:]
	}
	return groups
}
