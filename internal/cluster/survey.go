package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/traffic"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// reportTimeout is generous: a node at full load must not be taken for absent.
	reportTimeout = 2 * time.Second
	// warmUp is how long a node that has just started is spared new leaders.
	warmUp = 3 * time.Second
)

// inquiry asks for a report, and tells the callee of the caller's topology.
type inquiry struct {
	From    string
	Version uint64
	// Detail, if set, is an operator's question. It costs a scan of the node's groups.
	Detail *account.Question `json:",omitempty"`
}

// report is what a node says of itself. Counts are of tenants' databases.
type report struct {
	Node        string
	Incarnation uint64
	Version     uint64   // of its topology
	Down        []string // the cell mates that it does not hear
	Stopping    bool
	Warming     bool
	Refusing    bool    // it turns calls away for want of CPU
	Penalty     float64 // its load counts for this much more

	Replicas, Leaders int
	Systems           int // replicas of system databases
	Stats             multiraft.Stats
	Free, Total       int64
	Census            *census
	Rates             traffic.Rates
	Failures          []string `json:",omitempty"` // of the cluster's upkeep at this node
	Detail            *detail  `json:",omitempty"`
}

// deaf returns the nodes that this one does not hear, although they have reported.
func (r *report) deaf(all map[string]*report) []string {
	return slices.DeleteFunc(slices.Clone(r.Down), func(mate string) bool {
		return all[mate] == nil
	})
}

// displaces reports whether any node counts on another disk of this one than it runs on.
func (r *report) displaces(all map[string]*report) bool {
	for _, other := range all {
		if slices.ContainsFunc(other.Stats.Named[r.Node], func(i uint64) bool { return i != r.Incarnation }) {
			return true
		}
	}
	return false
}

// census counts the tenants that one node minds, so the censuses of a cell add up.
type census struct {
	Databases, Unavailable int
	// Wanted counts the replicas that those databases want on each node.
	Wanted map[string]int
}

func (c *Cluster) takeCensus(groups []multiraft.Status) *census {
	count := &census{Wanted: map[string]int{}}
	for i := range groups {
		s := &groups[i]
		if s.Config.Deleted || isSystem(s.Config.Name) || !c.minds(s) {
			continue
		}
		count.Databases++
		for _, node := range s.Config.Want {
			count.Wanted[node]++
		}
		if voters, up := c.voters(s); 2*up <= len(voters) {
			count.Unavailable++
		}
	}
	return count
}

// survey holds the latest reports of the node's cell, its own included.
type survey struct {
	asking slots // held while asking; those who wait then use the answers
	census atomic.Pointer[census]

	mu      sync.Mutex
	at      time.Time          // when the asking began
	reports map[string]*report // replaced, never changed; nodes that did not answer are left out
	// room is the cell as new databases see it, with those placed since the reports.
	room []*placement.Node
	rand *rand.Rand
}

func (s *survey) init() {
	s.asking, s.rand = make(slots, 1), newRand()
	s.census.Store(new(census))
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func (c *Cluster) answerInquiry(_ context.Context, q inquiry) (*report, error) {
	c.offered(q.From, q.Version)
	return c.report(q.Detail), nil
}

func (c *Cluster) report(detail *account.Question) *report {
	r := &report{
		Node: c.self.Name, Incarnation: c.host.Incarnation(), Stopping: c.stopping.Load(),
		Stats: c.host.Stats(), Census: c.survey.census.Load(), Rates: c.traffic.Rates(),
		Failures: c.upkeep.Failures(),
	}
	r.Replicas, r.Leaders = r.Stats.Replicas, r.Stats.Leaders
	r.Free, r.Total, _ = c.o.FS.Space() // on failure, a node with no room
	r.Penalty, r.Refusing = c.penalty.read()
	joined := c.joined.Load()
	r.Warming = joined == nil || time.Since(*joined) < warmUp
	v := c.view()
	if v == nil {
		return r
	}
	r.Version = v.Version
	r.Down = slices.DeleteFunc(slices.Clone(v.mates), func(mate string) bool {
		return !c.down(mate)
	})
	for _, group := range c.systemReplicas(v) {
		if s, ok := c.host.Status(group); ok {
			r.Systems++
			r.Replicas = max(0, r.Replicas-1)
			if s.Leading {
				r.Leaders = max(0, r.Leaders-1)
			}
		}
	}
	if detail != nil {
		r.Detail = c.detail(v, &r.Stats, *detail)
	}
	return r
}

// systemReplicas returns the system groups that v places on this node.
func (c *Cluster) systemReplicas(v *view) (groups []uint64) {
	for group, s := range v.systems {
		if slices.Contains(s.Nodes, c.self.Name) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (c *Cluster) inquire(ctx context.Context, node string, detail *account.Question) *report {
	if node == c.self.Name {
		return c.report(detail)
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	r, err := callReport.Call(ctx, c.peers, node, inquiry{c.self.Name, c.view().Version, detail})
	if err != nil || r == nil || r.Census == nil {
		return nil
	}
	c.offered(node, r.Version)
	return r
}

// inquireCell returns the reports of this node and of the cell mates that answer.
func (c *Cluster) inquireCell(ctx context.Context, detail *account.Question) []*report {
	nodes := append([]string{c.self.Name}, c.view().mates...)
	reports := make([]*report, len(nodes))
	each(nodes, len(nodes), func(i int, node string) {
		if !c.down(node) {
			reports[i] = c.inquire(ctx, node, detail)
		}
	})
	return slices.DeleteFunc(reports, func(r *report) bool { return r == nil })
}

// refreshSurvey returns the cell's reports, asked for no longer than maxAge before the call.
func (c *Cluster) refreshSurvey(ctx context.Context, maxAge time.Duration) map[string]*report {
	s, oldest := &c.survey, time.Now().Add(-maxAge)
	if s.asking.take(ctx) != nil {
		return nil
	}
	defer s.asking.free()
	if s.at.After(oldest) { // only the holder of the slot writes it
		return s.reports
	}
	began, reports := time.Now(), map[string]*report{}
	// The answers serve other callers too, so this one's leaving must not cut them short.
	for _, r := range c.inquireCell(context.WithoutCancel(ctx), nil) {
		reports[r.Node] = r
	}
	v := c.view()
	room := cellOf(v, v.self.Cell, reports)
	for _, n := range room {
		// Every node of the cell may be creating databases from the same figures. If each corrects
		// only its share of an imbalance, together they do not overshoot.
		if r := reports[n.Name]; r != nil {
			n.Replicas = float64(r.Replicas) / float64(len(room))
			n.Leaders = float64(r.Leaders) / float64(len(room))
			n.Up = !r.Stopping
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.at, s.reports, s.room = began, reports, room
	return reports
}

// cellOf describes a cell to placement. A node's replicas are counted where their groups want them,
// so that neither a move in progress nor a wiped disk looks like an imbalance.
func cellOf(v *view, cell int, reports map[string]*report) []*placement.Node {
	var nodes []*placement.Node
	for _, member := range v.Cell(cell) {
		n := &placement.Node{
			Name: member.Name, Zone: member.Zone, Cell: cell,
			Leaving: member.State != topology.Active,
		}
		for _, r := range reports {
			n.Replicas += float64(r.Census.Wanted[n.Name])
		}
		if r := reports[n.Name]; r != nil {
			n.Up, n.Shy = true, r.Stopping || len(r.deaf(reports)) > 0 || r.Stats.DiskSlow
			n.Disk, n.Room = placement.GradeDisk(r.Free, r.Total), roomOf(&r.Stats, r.Free, r.Total)
			if r.Stats.DiskFull {
				n.Disk = placement.DiskFull
			}
			n.Provisional = r.displaces(reports)
			n.Leaders, n.Load = float64(r.Leaders), r.Stats.Load*(1+r.Penalty)
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// order asks a cell for room.
type order struct {
	Databases int
	System    bool
}

// choose picks the nodes for new databases in this node's cell.
func (c *Cluster) choose(ctx context.Context, o order) ([][]site, error) {
	if err := c.member(); err != nil {
		return nil, err
	}
	s := &c.survey
	if c.surveyOutdated() {
		c.refreshSurvey(ctx, 0)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	need := c.view().Replicas
	choices := make([][]site, min(max(o.Databases, 1), maxMoves))
	copies := need
	if o.System {
		copies = placement.Copies(s.room, need)
	}
	for i := range choices {
		for _, n := range placement.Choose(s.room, copies, s.rand) {
			choices[i] = append(choices[i], site{n.Name, s.reports[n.Name].Incarnation})
		}
		// Two would not do for a start: a group of two that loses either disk has no majority.
		if up := len(choices[i]); up < need {
			var why string
			if slices.ContainsFunc(s.room, func(n *placement.Node) bool { return n.Provisional }) {
				why = "; of nodes on new disks whose old ones some database still needs, only one counts"
			}
			return nil, fmt.Errorf("%w: a new database needs %d nodes, and only %d can take one%s",
				ErrNotApplied, need, up, why)
		}
	}
	return choices, nil
}

// surveyOutdated reports whether the cell has changed since it was last asked.
func (c *Cluster) surveyOutdated() bool {
	s, v := &c.survey, c.view()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.at.Before(v.since) || time.Since(s.at) > 2*idleRound ||
		slices.ContainsFunc(v.mates, func(mate string) bool {
			return c.down(mate) != (s.reports[mate] == nil)
		})
}

// chooseIn is choose in any cell. New databases go elsewhere if that cell cannot take them.
func (c *Cluster) chooseIn(ctx context.Context, cell int, o order) ([][]site, error) {
	if v := c.view(); cell != v.self.Cell {
		if choices, err := askCell(ctx, c, cell, callChoose, o); err == nil {
			return choices, nil
		}
	}
	return c.choose(ctx, o)
}

// askCell puts a question to one node of a cell after another, until one answers. Each asker starts
// with its own favourite, so askers spread over the cell and keep few connections.
func askCell[Q, A any](ctx context.Context, c *Cluster, cell int, m rpc.Method[Q, A], q Q) (
	answer A, err error) {
	nodes := c.view().Cell(cell)
	err = fmt.Errorf("cell %d has no nodes", cell)
	for i := range nodes {
		node := nodes[(int(topology.Hash(c.self.Name))+i)%len(nodes)].Name
		attempt, cancel := context.WithTimeout(ctx, reportTimeout+time.Second)
		answer, err = m.Call(attempt, c.peers, node, q)
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return answer, systemsql.Harmless(err)
}

// reportCell answers with fresh reports of this node's cell.
func (c *Cluster) reportCell(ctx context.Context, q inquiry) ([]*report, error) {
	if err := c.member(); err != nil {
		return nil, err
	}
	c.offered(q.From, q.Version)
	if q.Detail != nil {
		return c.inquireCell(ctx, q.Detail), nil
	}
	var reports []*report
	for _, r := range c.refreshSurvey(ctx, 0) {
		reports = append(reports, r)
	}
	return reports, nil
}

// reportsOf returns the reports of any cell; none if no node of it answers.
func (c *Cluster) reportsOf(ctx context.Context, cell int,
	detail *account.Question) map[string]*report {
	v := c.view()
	q := inquiry{c.self.Name, v.Version, detail}
	var list []*report
	if cell == v.self.Cell {
		list, _ = c.reportCell(ctx, q)
	} else {
		list, _ = askCell(ctx, c, cell, callCell, q)
	}
	reports := map[string]*report{}
	for _, r := range list {
		reports[r.Node] = r
		c.offered(r.Node, r.Version)
	}
	return reports
}

// reportAll asks one node of every cell for that cell's reports.
func (c *Cluster) reportAll(ctx context.Context, detail *account.Question) (
	*view, map[string]*report, error) {
	if err := c.member(); err != nil {
		return nil, nil, err
	}
	v := c.view()
	var mu sync.Mutex
	all := map[string]*report{}
	collect := func(reports ...*report) {
		mu.Lock()
		defer mu.Unlock()
		for _, r := range reports {
			if r != nil {
				all[r.Node] = r
			}
		}
	}
	each(v.Cells(), 64, func(_ int, cell int) {
		for _, r := range c.reportsOf(ctx, cell, detail) {
			collect(r)
		}
	})
	// A node is down only if this one cannot reach it either: its cell may just have changed.
	missing := slices.DeleteFunc(v.Members(), func(n topology.Node) bool {
		return all[n.Name] != nil || c.down(n.Name)
	})
	each(missing, 64, func(_ int, n topology.Node) { collect(c.inquire(ctx, n.Name, detail)) })
	return v, all, systemsql.Harmless(ctx.Err())
}
