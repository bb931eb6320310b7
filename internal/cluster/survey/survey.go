// Package survey owns what nodes say of themselves: it makes this node's report, keeps the latest of
// its cell, fetches those of others on request, and chooses nodes for new databases from them.
package survey

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/space"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/traffic"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

const (
	callReport rpc.Method[inquiry, *Report]       = "report"
	callCell   rpc.Method[inquiry, []*Report]     = "cell"
	callChoose rpc.Method[Order, [][]remote.Site] = "choose"
)

// Survey is safe for concurrent use.
type Survey struct {
	*env.Env
	members   *members.Members
	overloads func() uint64

	census  atomic.Pointer[Census]
	traffic traffic.Meter
	penalty penalty
	books   books

	asking work.Slots // held while asking; those who wait then use the answers

	mu      sync.Mutex
	at      time.Time          // when the asking began
	reports map[string]*Report // replaced, never changed; nodes that did not answer are left out
	// room is the cell as new databases see it, with those placed since the reports.
	room []*placement.Node
	rand *rand.Rand
}

// New takes a count of the calls that the node's databases have refused for want of CPU or disk.
func New(m *members.Members, overloads func() uint64) *Survey {
	sv := &Survey{
		Env: m.Env, members: m, overloads: overloads, asking: make(work.Slots, 1), rand: env.NewRand(),
	}
	sv.census.Store(new(Census))
	return sv
}

// Serve answers other nodes from now on.
func (sv *Survey) Serve() {
	callReport.Handle(sv.Peers, sv.answerInquiry)
	callCell.Handle(sv.Peers, sv.reportCell)
	callChoose.Handle(sv.Peers, sv.Choose)
}

// Traffic returns the meter whose rates go into the node's report.
func (sv *Survey) Traffic() *traffic.Meter { return &sv.traffic }

const (
	// ReportTimeout is generous: a node at full load must not be taken for absent.
	ReportTimeout = 2 * time.Second
	// favouritePatience is how long one node of a cell is waited for before the others are asked.
	favouritePatience = time.Second
	// Interval is how often a cell that is not idle exchanges reports.
	Interval = 2 * time.Second
	// MaxOrder is the most databases that one Order is given nodes for.
	MaxOrder = 32
	// warmUp is how long a node that has just started is spared new leaders.
	warmUp = 3 * time.Second
)

// inquiry asks for a report, and tells the callee of the caller's topology.
type inquiry struct {
	From    string
	Version uint64
	// Detail, if set, is an operator's question.
	Detail *account.Question `json:",omitempty"`
}

// Inquire returns a node's report, or nil. The two learn of each other's version of the topology.
func (sv *Survey) Inquire(ctx context.Context, node string, detail *account.Question) *Report {
	if node == sv.Self.Name {
		return sv.report(detail)
	}
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	r, err := callReport.Call(ctx, sv.Peers, node,
		inquiry{sv.Self.Name, sv.members.View().Version, detail})
	if err != nil || r == nil || r.Census == nil {
		return nil
	}
	sv.members.Offered(node, r.Version)
	return r
}

// inquireCell returns the reports of this node and of the cell mates that answer.
func (sv *Survey) inquireCell(ctx context.Context, detail *account.Question) []*Report {
	nodes := append([]string{sv.Self.Name}, sv.members.View().Mates...)
	reports := make([]*Report, len(nodes))
	work.Each(nodes, len(nodes), func(i int, node string) {
		if !sv.Down(node) {
			reports[i] = sv.Inquire(ctx, node, detail)
		}
	})
	return slices.DeleteFunc(reports, func(r *Report) bool { return r == nil })
}

// Refresh returns the cell's reports, asked for no longer than maxAge before the call.
func (sv *Survey) Refresh(ctx context.Context, maxAge time.Duration) map[string]*Report {
	oldest := time.Now().Add(-maxAge)
	if sv.asking.Take(ctx) != nil {
		return nil
	}
	defer sv.asking.Free()
	if sv.at.After(oldest) { // only the holder of the slot writes it
		return sv.reports
	}
	began, reports := time.Now(), map[string]*Report{}
	// The answers serve other callers too, so this one's leaving must not cut them short.
	for _, r := range sv.inquireCell(context.WithoutCancel(ctx), nil) {
		reports[r.Node] = r
	}
	v := sv.members.View()
	room := CellOf(v, v.Self.Cell, reports)
	for _, n := range room {
		// Every node of the cell may be creating databases from the same figures. If each corrects
		// only its share of an imbalance, together they do not overshoot.
		if r := reports[n.Name]; r != nil {
			n.Replicas = float64(r.Replicas) / float64(len(room))
			n.Leaders = float64(r.Leaders) / float64(len(room))
			n.Up = !r.Stopping
		}
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	sv.at, sv.reports, sv.room = began, reports, room
	return reports
}

// CellOf describes a cell to placement. A node's replicas are counted where their groups want them,
// so that neither a move in progress nor a wiped disk looks like an imbalance.
func CellOf(v *members.View, cell int, reports map[string]*Report) []*placement.Node {
	var nodes []*placement.Node
	late := v.Latecomers(cell)
	for _, member := range v.Cell(cell) {
		n := &placement.Node{
			Name: member.Name, Zone: member.Zone, Cell: cell,
			Leaving: member.State != topology.Active, Latecomer: slices.Contains(late, member.Name),
		}
		for _, r := range reports {
			n.Replicas += float64(r.Census.Wanted[n.Name])
		}
		if r := reports[n.Name]; r != nil {
			n.Up = true
			// Load counts the calls that are run, so the node that refuses most would look the idlest.
			n.Shy = r.Refusing || r.Stopping || len(r.Deaf(reports)) > 0 || r.noBetterOff(reports)
			n.Disk, n.Room = placement.GradeDisk(r.Free, r.Total), space.RoomOf(&r.Stats, r.Free,
				r.Total)
			if r.Stats.DiskFull {
				n.Disk = placement.DiskFull
			}
			n.Provisional, n.Stuck = r.Displaces(reports), r.Stats.DiskFull || r.Stats.DiskHung
			n.Leaders = float64(r.Leaders)
			n.Load, n.SystemLoad = max(0, r.Stats.Load-r.SystemLoad)*(1+r.Penalty), r.SystemLoad*(1+r.Penalty)
		}
		nodes = append(nodes, n)
	}
	weighRefusals(nodes, reports)
	return nodes
}

// AskCell puts a question to one node of a cell, and if that fails or is slow, to all the others at
// once. Each asker has its own favourite, so askers spread over the cell and keep few connections.
func AskCell[Q, A any](ctx context.Context, sv *Survey, cell int, m rpc.Method[Q, A], q Q) (
	answer A, err error) {
	nodes := sv.members.View().Cell(cell)
	if len(nodes) == 0 {
		return answer, systemsql.Harmless(fmt.Errorf("cell %d has no nodes", cell))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		answer A
		err    error
	}
	results, favourite := make(chan result, len(nodes)), int(topology.Hash(sv.Self.Name))%len(nodes)
	failed := make(chan struct{})
	for i, n := range nodes {
		go func() {
			var r result
			if i != favourite && !work.Bell(failed).Wait(ctx, favouritePatience) {
				results <- result{err: ctx.Err()}
				return
			}
			attempt, cancel := context.WithTimeout(ctx, ReportTimeout+time.Second)
			defer cancel()
			if r.answer, r.err = m.Call(attempt, sv.Peers, n.Name, q); i == favourite && r.err != nil {
				close(failed)
			}
			results <- r
		}()
	}
	for range nodes {
		r := <-results
		if answer, err = r.answer, r.err; err == nil {
			break
		}
	}
	return answer, systemsql.Harmless(err)
}

// reportCell answers with fresh reports of this node's cell.
func (sv *Survey) reportCell(ctx context.Context, q inquiry) ([]*Report, error) {
	if err := sv.members.Check(); err != nil {
		return nil, err
	}
	sv.members.Offered(q.From, q.Version)
	if q.Detail != nil {
		return sv.inquireCell(ctx, q.Detail), nil
	}
	var reports []*Report
	for _, r := range sv.Refresh(ctx, 0) {
		reports = append(reports, r)
	}
	return reports, nil
}

// ReportsOf returns the reports of any cell; none if no node of it answers.
func (sv *Survey) ReportsOf(ctx context.Context, cell int,
	detail *account.Question) map[string]*Report {
	v := sv.members.View()
	q := inquiry{sv.Self.Name, v.Version, detail}
	var list []*Report
	if cell == v.Self.Cell {
		list, _ = sv.reportCell(ctx, q)
	} else {
		list, _ = AskCell(ctx, sv, cell, callCell, q)
	}
	reports := map[string]*Report{}
	for _, r := range list {
		reports[r.Node] = r
		sv.members.Offered(r.Node, r.Version)
	}
	return reports
}

// ReportAll asks one node of every cell for that cell's reports.
func (sv *Survey) ReportAll(ctx context.Context, detail *account.Question) (
	*members.View, map[string]*Report, error) {
	if err := sv.members.Check(); err != nil {
		return nil, nil, err
	}
	v := sv.members.View()
	var mu sync.Mutex
	all := map[string]*Report{}
	collect := func(reports ...*Report) {
		mu.Lock()
		defer mu.Unlock()
		for _, r := range reports {
			if r != nil {
				all[r.Node] = r
			}
		}
	}
	spared := func(cell int) bool { return detail != nil && slices.Contains(detail.Except, cell) }
	work.Each(slices.DeleteFunc(v.Cells(), spared), 64, func(_ int, cell int) {
		for _, r := range sv.ReportsOf(ctx, cell, detail) {
			collect(r)
		}
	})
	// A node is down only if this one cannot reach it either: its cell may just have changed.
	missing := slices.DeleteFunc(v.Members(), func(n topology.Node) bool {
		return all[n.Name] != nil || sv.Down(n.Name) || spared(n.Cell)
	})
	work.Each(missing, 64, func(_ int, n topology.Node) { collect(sv.Inquire(ctx, n.Name, detail)) })
	return v, all, systemsql.Harmless(ctx.Err())
}
