package keeper

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
)

const (
	// calmFor is how long a cell must have kept its nodes and its number of databases before it is
	// balanced. Repairs do not wait.
	calmFor = 2 * time.Second
	// loadLasts is how long an uneven load must last to be mended. loadSettles is the further wait
	// after that, until the new leaders' averages show what they were given.
	loadLasts   = 3 * time.Second
	loadSettles = 2 * time.Second
	// selectiveFor is how long latecomers may go without gaining a replica before any will do.
	selectiveFor = 4 * time.Second
	// holdsFor is how long the bytes of one move may keep others from starting.
	holdsFor = 10 * time.Second
	// refusedFor is how long a node is given no leaders after it has refused calls. Overload has lulls.
	refusedFor = 5 * time.Second
)

// timing decides what takes time to know. Each method is one step: it is handed the time and what a
// round has seen, and does no I/O.
type timing struct {
	deadAfter time.Duration
	downSince map[string]time.Time // of cell mates, and of others that hold our groups' replicas

	shape     string // the cell's nodes and their states, since calmSince
	databases int    // the cell's, at calmSince
	calmSince time.Time
	// late is the most replicas that the cell's latecomers have had in this shape, since lateSince.
	late      float64
	lateSince time.Time
	// The node's shares of the load on tenants and on system databases.
	tenants, systems share
	// refusedAt is when each cell mate last reported that it refuses calls.
	refusedAt map[string]time.Time
	// movingSince has the groups that were on their way at the last look.
	movingSince map[uint64]time.Time
}

func newTiming(deadAfter time.Duration) timing {
	return timing{deadAfter: deadAfter, downSince: map[string]time.Time{}, refusedAt: map[string]time.Time{}}
}

// dead reports whether a node's replicas should be rebuilt elsewhere.
func (t *timing) dead(now time.Time, node string, heard, givenUp bool) bool {
	since, known := t.downSince[node]
	switch {
	case heard:
		delete(t.downSince, node)
	case !known:
		t.downSince[node] = now
	default:
		return givenUp || now.Sub(since) >= t.deadAfter
	}
	return false
}

// refused reports whether a node refuses calls, or has lately.
func (t *timing) refused(now time.Time, node string, refusing bool) bool {
	if refusing {
		t.refusedAt[node] = now
	}
	maps.DeleteFunc(t.refusedAt, func(_ string, at time.Time) bool { return now.Sub(at) >= refusedFor })
	_, lately := t.refusedAt[node]
	return lately
}

// remaining returns what the moves under way leave of an allowance. One that has taken long still
// counts as a move, but its bytes no longer do: it may be stuck, and the receivers pace what it pulls.
func (t *timing) remaining(now time.Time, b placement.Budget, groups []*placement.Group) placement.Budget {
	before := t.movingSince
	t.movingSince = map[uint64]time.Time{}
	for _, g := range groups {
		if !g.Progressing() {
			continue
		}
		since, known := before[g.ID]
		if !known {
			since = now
		}
		if t.movingSince[g.ID] = since; now.Sub(since) < holdsFor {
			b.Spend(g)
		} else {
			b.Moves--
		}
	}
	return b
}

// calm reports whether the cell's figures can be balanced by.
func (t *timing) calm(now time.Time, cell []*placement.Node, databases, leaderless int) bool {
	var shape strings.Builder
	for _, n := range cell {
		fmt.Fprint(&shape, n.Name, n.Up, n.Leaving, ";")
	}
	// While many are being created or elect leaders, the nodes' counts do not add up.
	churn := max(databases-t.databases, t.databases-databases, leaderless)
	if shape.String() != t.shape || churn > databases/20 {
		t.shape, t.databases, t.calmSince = shape.String(), databases, now
		t.late, t.lateSince = 0, now.Add(calmFor)
	}
	return now.Sub(t.calmSince) > calmFor
}

// selective reports whether the cell's latecomers are still being filled with the databases that suit
// them. Once that has stalled it stays false, until the calm ends.
func (t *timing) selective(now time.Time, cell []*placement.Node) bool {
	if now.Sub(t.lateSince) > selectiveFor {
		return false
	}
	var late float64
	for _, n := range cell {
		if n.Latecomer {
			late += n.Replicas
		}
	}
	// The newest may be taking from the others, and then only the emptiest shows progress.
	if late += emptiest(cell); late > t.late {
		t.late, t.lateSince = late, later(now, t.lateSince)
	}
	return true
}

func emptiest(cell []*placement.Node) float64 {
	return slices.MinFunc(cell, func(a, b *placement.Node) int {
		return cmp.Compare(a.Replicas, b.Replicas)
	}).Replicas
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// A share of a load counts as fair until a time.
type share struct{ fairUntil time.Time }

// shed reports whether the node has had more than its share for long enough.
func (s *share) shed(now time.Time, overloaded bool) bool {
	if !overloaded && now.After(s.fairUntil) {
		s.fairUntil = now
	}
	return now.Sub(s.fairUntil) > loadLasts
}

func (s *share) didShed(now time.Time) { s.fairUntil = now.Add(loadSettles) }
