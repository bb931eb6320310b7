package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// busiest is how many of the busiest databases an [Overview] names.
const busiest = 10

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

// detail is the part of a report that costs a scan of the node's groups.
type detail struct {
	account.Answer
	// These are of the tenants that the node minds, and come with a tally.
	Shares  []placement.Share `json:",omitempty"`
	Busiest []BusyDatabase    `json:",omitempty"`
}

var askTally = &account.Question{Tally: true}

func (c *Cluster) detail(v *view, stats *multiraft.Stats, q account.Question) *detail {
	groups := c.host.Groups()
	local := account.Local{
		Name: c.self.Name, Topology: v.Topology, Replicas: groups, Down: c.down,
		Cramped:       stats.DiskFull || stats.LogStuck,
		SystemCramped: stats.DiskFree <= stats.DiskPromised || stats.LogStuck,
	}
	d, shares := &detail{Answer: *local.Answer(q)}, map[string]placement.Share{}
	if !q.Tally {
		return d
	}
	for i := range groups {
		s := &groups[i]
		if s.Config.Deleted || isSystem(s.Config.Name) || !c.minds(s) {
			continue
		}
		// Members, not Want: a replica takes no room until it has arrived.
		nodes := slices.Sorted(slices.Values(s.Config.Nodes()))
		key := strings.Join(nodes, " ")
		shares[key] = placement.Share{
			Nodes: nodes, Bytes: shares[key].Bytes + placement.Footprint(s.Size),
		}
		if s.Leading && s.Load >= 0.05 {
			d.Busiest = append(d.Busiest,
				BusyDatabase{Name: s.Config.Name, Leader: c.self.Name, Rate: s.Load, Size: s.Size})
		}
	}
	d.Shares, d.Busiest = slices.Collect(maps.Values(shares)), keepBusiest(d.Busiest)
	return d
}

func keepBusiest(all []BusyDatabase) []BusyDatabase {
	slices.SortFunc(all, func(a, b BusyDatabase) int { return cmp.Compare(b.Rate, a.Rate) })
	return all[:min(len(all), busiest)]
}

// askAll puts the accountant's question to every node.
func (c *Cluster) askAll(ctx context.Context, q account.Question) account.Answers {
	_, reports, _ := c.reportAll(ctx, &q) // its callers see for themselves that ctx has ended
	return answersIn(reports)
}

func answersIn(reports map[string]*report) account.Answers {
	answers := account.Answers{}
	for node, r := range reports {
		if r.Detail != nil {
			answers[node] = &r.Detail.Answer
		}
	}
	return answers
}

// Overview gathers every node's figures, and judges the cluster. It wakes no tenant's database.
func (c *Cluster) Overview(ctx context.Context) (Overview, error) {
	v, reports, err := c.reportAll(ctx, askTally)
	if err != nil {
		return Overview{}, err
	}
	result := c.accountant.Count(ctx, v.Topology, answersIn(reports))
	counts := result.Counts
	o := Overview{
		Cluster: v.Cluster, Cells: len(v.Cells()), Shards: len(v.Shards), Busiest: []BusyDatabase{},
		Databases: counts.In(health.Healthy, health.AtRisk, health.Unavailable),
		AtRisk:    counts.In(health.AtRisk), Unavailable: counts.In(health.Unavailable),
		Moving: counts.Moving,
	}
	facts := health.Facts{Databases: counts, Systems: result.Systems}
	short := shortfalls(v, reports, v.Cells()...)
	for _, n := range v.Members() {
		node, fact := NodeOverview{Node: describeNode(n, reports[n.Name])}, health.Node{Down: true}
		if r := reports[n.Name]; r != nil {
			node.fill(r)
			o.add(node.Activity)
			if fact = r.facts(reports); r.Detail != nil {
				o.Busiest = append(o.Busiest, r.Detail.Busiest...)
			}
		}
		fact.Name, fact.Shortfall = n.Name, short[n.Name]
		o.Nodes, facts.Nodes = append(o.Nodes, node), append(facts.Nodes, fact)
	}
	o.Verdict, o.Busiest = health.Assess(&facts), keepBusiest(o.Busiest)
	return o, systemsql.Harmless(ctx.Err())
}

// Troubled is List for the databases that are in a state other than healthy.
func (c *Cluster) Troubled(ctx context.Context, state health.State, after string, limit int) (
	DatabasePage, error) {
	v, reports, err := c.reportAll(ctx, askTally)
	if err != nil {
		return DatabasePage{}, err
	}
	result := c.accountant.Name(ctx, v.Topology, answersIn(reports))
	page := DatabasePage{Incomplete: !result.Complete()}
	for _, d := range result.Judged {
		if d.Condition.State() != state || d.Name <= after {
			continue
		}
		if len(page.Databases) == limit {
			page.Next = page.Databases[limit-1].Name
			break
		}
		page.Databases = append(page.Databases,
			DatabaseEntry{Name: d.Name, Nodes: d.Nodes, ID: d.Group, Condition: d.Condition})
	}
	return page, systemsql.Harmless(ctx.Err())
}

// facts describes the node to package health, given all nodes' reports.
func (r *report) facts(all map[string]*report) health.Node {
	return health.Node{
		Stopping: r.Stopping, Deaf: r.deaf(all),
		DiskFull: r.Stats.DiskFull, LogStuck: r.Stats.LogStuck,
		Damaged: r.Stats.Damaged, DamageFound: int(r.Stats.DamageFound),
		SetAside: r.Stats.SetAside, SetAsideBytes: r.Stats.SetAsideBytes,
		Failures: slices.Concat(r.Stats.Failures, r.Failures),
	}
}

func (n *NodeOverview) fill(r *report) {
	n.Activity = Activity{
		Rate: r.Rates.Requests, P99: r.Rates.P99, Damaged: r.Stats.Damaged,
		Recovering: r.Stats.Recovering, RecoveryBytes: r.Stats.RecoveryBytes,
		RecoverySeconds: r.Stats.RecoveryLeft.Seconds(),
	}
	n.Load, n.CPU, n.Awake = r.Stats.Load, r.Rates.CPU, r.Stats.Awake
	n.SyncsPerSecond, n.EntriesPerSync = r.Rates.Syncs, r.Rates.EntriesPerSync
	n.Elections, n.LogBytes, n.DiskFree = r.Stats.Elections, r.Stats.LogBytes, r.Free
}

func (a *Activity) add(b Activity) {
	a.Rate += b.Rate
	a.P99 = max(a.P99, b.P99)
	a.Damaged += b.Damaged
	a.Recovering += b.Recovering
	a.RecoveryBytes += b.RecoveryBytes
	a.RecoverySeconds = max(a.RecoverySeconds, b.RecoverySeconds)
}
