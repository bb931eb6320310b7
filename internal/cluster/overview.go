package cluster

import (
	"cmp"
	"context"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// busiest is how many of the busiest databases an [Overview] names.
const busiest = 10

// census counts the tenants that one node minds, so the censuses of a cell add up.
type census struct {
	Databases, AtRisk, Unavailable, Moving int
	// Wanted counts the replicas that those databases want on each node.
	Wanted  map[string]int
	Busiest []BusyDatabase `json:",omitempty"`
}

// minds reports whether this node is the one to look after a group: its leader, or while it has no
// live one, its first live voter.
func (c *Cluster) minds(s *multiraft.Status) bool {
	if s.Leading || s.Leader != "" && s.Leader != c.self.Name && !c.down(s.Leader) {
		return s.Leading
	}
	for _, m := range s.Config.Members {
		if !m.Learner && c.holds(s, m.Node) {
			return m.Node == c.self.Name
		}
	}
	return false
}

// holds reports whether a member's node is up and still has its replica.
func (c *Cluster) holds(s *multiraft.Status, node string) bool {
	return !c.down(node) && !slices.Contains(s.Lost, node)
}

func (c *Cluster) takeCensus(groups []multiraft.Status, detail bool) *census {
	count, need := &census{Wanted: map[string]int{}}, c.view().Replicas
	for i := range groups {
		s := &groups[i]
		if s.Config.Deleted || isSystem(s.Config.Name) || !c.minds(s) {
			continue
		}
		count.Databases++
		for _, node := range s.Config.Want {
			count.Wanted[node]++
		}
		switch voters, up := c.voters(s); {
		case 2*up <= len(voters):
			count.Unavailable++
		case up < need:
			count.AtRisk++
		}
		if !s.Config.Placed() {
			count.Moving++
		}
		if detail && s.Leading && s.Load >= 0.05 {
			count.Busiest = append(count.Busiest,
				BusyDatabase{Name: s.Config.Name, Leader: c.self.Name, Rate: s.Load, Size: s.Size})
		}
	}
	count.Busiest = keepBusiest(count.Busiest)
	return count
}

func keepBusiest(all []BusyDatabase) []BusyDatabase {
	slices.SortFunc(all, func(a, b BusyDatabase) int { return cmp.Compare(b.Rate, a.Rate) })
	return all[:min(len(all), busiest)]
}

// Overview gathers every node's figures. It wakes no database, not even the directory.
func (c *Cluster) Overview(ctx context.Context) (Overview, error) {
	v, reports, err := c.reportAll(ctx, true)
	if err != nil {
		return Overview{}, err
	}
	o := Overview{
		Cluster: v.Cluster, Cells: len(v.Cells()), Shards: len(v.Shards), Busiest: []BusyDatabase{},
	}
	for _, n := range v.Members() {
		r := reports[n.Name]
		node := NodeOverview{Node: describeNode(n, r)}
		if r != nil {
			node.fill(r)
			o.add(node.Activity)
			o.Busiest = append(o.Busiest, r.Census.Busiest...)
		}
		o.Nodes = append(o.Nodes, node)
	}
	o.Busiest = keepBusiest(o.Busiest)
	return o, nil
}

func (n *NodeOverview) fill(r *report) {
	n.Activity = Activity{
		Databases: r.Census.Databases,
		// The engine also knows of replicas that are missing or damaged on nodes that are up.
		AtRisk: max(r.Census.AtRisk,
			min(r.Stats.AtRisk, r.Census.Databases-r.Census.Unavailable)),
		Unavailable: r.Census.Unavailable, Moving: r.Census.Moving,
		Rate: r.Rates.Requests, P99: r.Rates.P99, Damaged: r.Stats.Damaged,
		Recovering: r.Stats.Recovering, RecoveryBytes: r.Stats.RecoveryBytes,
		RecoverySeconds: r.Stats.RecoveryLeft.Seconds(),
	}
	n.Load, n.CPU, n.Awake = r.Stats.Load, r.Rates.CPU, r.Stats.Awake
	n.SyncsPerSecond, n.EntriesPerSync = r.Rates.Syncs, r.Rates.EntriesPerSync
	n.Elections, n.LogBytes, n.DiskFree = r.Stats.Elections, r.Stats.LogBytes, r.Free
}

func (a *Activity) add(b Activity) {
	a.Databases += b.Databases
	a.Rate += b.Rate
	a.P99 = max(a.P99, b.P99)
	a.AtRisk += b.AtRisk
	a.Unavailable += b.Unavailable
	a.Moving += b.Moving
	a.Damaged += b.Damaged
	a.Recovering += b.Recovering
	a.RecoveryBytes += b.RecoveryBytes
	a.RecoverySeconds = max(a.RecoverySeconds, b.RecoverySeconds)
}
