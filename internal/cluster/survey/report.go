package survey

import (
	"context"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/traffic"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Report is what a node says of itself. Counts are of tenants' databases.
type Report struct {
	Node        string
	Incarnation uint64
	Build       string
	Reads       format.Range
	Version     uint64   // of its topology
	Down        []string // the cell mates that it does not hear
	Stopping    bool
	Warming     bool
	Refusing    bool    // it turns calls away for want of CPU or disk
	Penalty     float64 // its load counts for this much more

	Replicas, Leaders int
	Systems           int     // replicas of system databases
	SystemLoad        float64 `json:",omitempty"` // their part of Stats.Load
	Stats             multiraft.Stats
	Free, Total       int64
	Census            *Census
	Rates             traffic.Rates
	Failures          []string `json:",omitempty"` // of the cluster's upkeep at this node
	Detail            *detail  `json:",omitempty"`
}

// Deaf returns the nodes that this one does not hear, although they have reported.
func (r *Report) Deaf(all map[string]*Report) []string {
	return slices.DeleteFunc(slices.Clone(r.Down), func(mate string) bool {
		return all[mate] == nil
	})
}

// overloaded reports whether the node's disk is too slow for its load.
func (r *Report) overloaded() bool { return r.Stats.DiskSlow || r.Stats.Throttling }

// ShortOfCPU reports whether a node turns calls away although all of the cell's disks keep up. Nodes that are spared
// leaders only as a precaution must then take their share.
func ShortOfCPU(cell map[string]*Report) (short bool) {
	for _, r := range cell {
		if r.overloaded() {
			return false
		}
		short = short || r.Refusing
	}
	return short
}

// noBetterOff reports whether the node's disk is overloaded, or has nothing to spare for a mate's that is
// or has lately been. Overload has lulls, in which moving leaders would bring it back all the worse.
// Saturation alone does not count, or a cell whose disks are always slow would never be levelled.
// Having been behind does not count while the cell is short of CPU, or once no disk is saturated. The node then
// accepts leaders only when it has worked off its backlog.
func (r *Report) noBetterOff(cell map[string]*Report) bool {
	troubled := false
	for _, node := range cell {
		troubled = troubled || node.overloaded() || node.Stats.Saturated
	}
	spent := r.Stats.Saturated || r.Stats.Lagged && troubled && !ShortOfCPU(cell)
	for _, mate := range cell {
		if mate != r && (mate.overloaded() || mate.Stats.Lagged) && spent {
			return true
		}
	}
	return r.overloaded()
}

// Holds reports whether the node has a replica, or is copying one.
func (r *Report) Holds() bool { return r.Replicas+r.Systems+r.Stats.Recovering > 0 }

// Displaces reports whether any node counts on another disk of this one than it runs on.
func (r *Report) Displaces(all map[string]*Report) bool {
	for _, other := range all {
		if slices.ContainsFunc(other.Stats.Named[r.Node],
			func(i uint64) bool { return i != r.Incarnation }) {
			return true
		}
	}
	return false
}

// Census counts the tenants that one node minds, so the censuses of a cell add up.
type Census struct {
	Databases, Unavailable int
	// Wanted counts the replicas that those databases want on each node.
	Wanted map[string]int
	// Bytes is what those take on each node, and Moving counts the databases that are not at rest in this cell.
	// Both are left out in a cluster of one cell.
	Bytes  map[string]int64 `json:",omitempty"`
	Moving int              `json:",omitempty"`
}

// NewCensus returns that of no group.
func NewCensus() *Census { return &Census{Wanted: map[string]int{}, Bytes: map[string]int64{}} }

// TakeCensus counts the node's groups for its reports from now on. Some have been counted already.
func (sv *Survey) TakeCensus(counted *Census, groups []multiraft.Status) {
	count := new(*counted)
	count.Wanted, count.Bytes = maps.Clone(counted.Wanted), maps.Clone(counted.Bytes)
	for i := range groups {
		sv.Count(count, &groups[i])
	}
	sv.census.Store(count)
}

// Count adds a group to a census, if it is a tenant that this node minds.
func (sv *Survey) Count(count *Census, s *multiraft.Status) {
	if s.Config.Deleted || topology.IsSystem(s.Config.Name) || !sv.Minds(s) {
		return
	}
	v := sv.members.View()
	count.Databases++
	for _, node := range s.Config.Want {
		count.Wanted[node]++
	}
	if len(v.Shares) > 1 {
		for _, m := range s.Config.Members {
			count.Bytes[m.Node] += placement.Footprint(s.Size)
		}
		if !s.Config.Placed() || v.CellFor(s.Config.Name) != v.Self.Cell {
			count.Moving++
		}
	}
	if !s.Config.Quorum(func(m multiraft.Member) bool { return sv.Holds(s, m.Node) }) {
		count.Unavailable++
	}
}

func (sv *Survey) answerInquiry(_ context.Context, q inquiry) (*Report, error) {
	sv.members.Offered(q.From, q.Version)
	return sv.report(q.Detail), nil
}

func (sv *Survey) report(detail *account.Question) *Report {
	if v := sv.members.View(); v != nil && !v.Removed() { // first, so that a node which reports that it is drained stays so
		sv.Host.SetDraining(v.Self.State == topology.Draining)
	}
	r := &Report{
		Node: sv.Self.Name, Incarnation: sv.Host.Incarnation(), Stopping: sv.members.Stopping(),
		Stats: sv.Host.Stats(), Census: sv.census.Load(), Rates: sv.traffic.Rates(),
		Failures: sv.Upkeep.Failures(), Build: format.Build(), Reads: format.Readable(),
	}
	r.Replicas, r.Leaders = r.Stats.Replicas, r.Stats.Leaders
	sv.members.NoteEmpty(r.Stats.Replicas+r.Stats.SetAside == 0)
	r.Free, r.Total, _ = sv.FS.Space() // on failure, a node with no room
	r.Penalty, r.Refusing = sv.penalty.read()
	r.Warming = !sv.members.ServedFor(warmUp)
	v := sv.members.View()
	if v == nil {
		return r
	}
	r.Version = v.Version
	r.Down = slices.DeleteFunc(slices.Clone(v.Mates), func(mate string) bool {
		return !sv.Down(mate)
	})
	for _, group := range v.Hosted {
		if s, ok := sv.Host.Status(group); ok {
			r.Systems++
			r.Replicas = max(0, r.Replicas-1)
			if s.Leading {
				r.Leaders = max(0, r.Leaders-1)
			}
			if v.Allows(format.Fourth) {
				r.SystemLoad += s.Load
			}
		}
	}
	if detail != nil {
		r.Detail = sv.detail(v, &r.Stats, *detail)
	}
	return r
}
