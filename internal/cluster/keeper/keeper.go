// Package keeper looks after the groups that a node leads, or would if they had a leader: it repairs
// them, and spreads replicas and leaders evenly. Package placement decides; this one feeds it.
//
// A round asks the cell for reports, and looks at the groups only if those have changed or the last
// round found work. So an idle node does nothing per group.
package keeper

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/hints"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	idleRound = survey.Interval
	busyRound = 300 * time.Millisecond
	// A node whose cell has not changed for backOffAfter asks only every backOffRound, until something
	// happens to it. Asking every idleRound was a fifth of an idle node's CPU.
	backOffAfter = 15 * time.Second
	backOffRound = 15 * time.Second
	// restPerReplica follows a look at the groups, so that those take a few percent of the CPU at most.
	restPerReplica = 20 * time.Microsecond
	// levelAgain is how soon a node that could not even out its leaders tries again, with the loads of then.
	levelAgain = 5 * time.Second
	// shunFor is how long a cell that took no databases is left alone. Asking it may take seconds.
	shunFor = 10 * time.Second

	// What one node has in flight, of the groups that it leads. The receivers pace the bytes.
	maxMoves = survey.MaxOrder
	// A node that lacks shyBytes of its replicas is given no leaderships.
	shyBytes     = 32 << 20
	maxMoveBytes = 64 << 20
	// In a cell that commits more than busyLoad times a second, it has a quarter of the moves, which cost CPU.
	busyLoad = 500
	// A node that has more than shyReplays files to replay or to read is given none either.
	shyReplays = 16

	// Each handover costs an election, and a busy database's a cold start too. So there is a pause
	// after each, and in a busy cell the load that changes hands is spread over shedTime. The node that gets it
	// may take longer: see multiraft/handback.go.
	maxTransfers                    = 512
	idlePause, quietPause, maxPause = 5 * time.Millisecond, 10 * time.Millisecond, time.Second
	shedTime                        = 5 * time.Second
)

// Keeper's exported methods are safe for concurrent use. All else belongs to Run.
type Keeper struct {
	*env.Env
	members *members.Members
	survey  *survey.Survey
	hints   *hints.Hints
	sweep   func() // has the janitor check all replicas

	wake work.Bell
	// events counts the peers that came or went and the configurations that changed.
	events atomic.Uint64
	// holders are the nodes that hold replicas, as far as this one can tell; none if it cannot.
	holders atomic.Pointer[[]string]
	// crossCell says that at the last look, some group that it minds had a node or its home in another cell.
	crossCell atomic.Bool

	rand    *rand.Rand
	timing  timing
	sample  *sample
	rest    time.Duration // what the last round has earned
	settled string        // the situation in which the last look found nothing to do

	// What the last round saw of this node, when it ran, and when the situation last changed.
	own              ownState
	ranAt, changedAt time.Time
	// inviting says that leaders which it has handed over were yet to leave when the round began.
	inviting bool

	// refusals holds the cells that would take no databases, and why.
	refusals map[int]refusal

	renewedAt time.Time // when the room for the replicas under way was last claimed
}

// New returns a keeper that rebuilds the replicas of a node once it has been down for deadAfter.
func New(m *members.Members, sv *survey.Survey, h *hints.Hints, sweep func(),
	deadAfter time.Duration) *Keeper {
	k := &Keeper{
		Env: m.Env, members: m, survey: sv, hints: h, sweep: sweep,
		wake: work.NewBell(), rand: env.NewRand(), timing: newTiming(deadAfter),
		refusals: map[int]refusal{},
	}
	k.holders.Store(new([]string))
	m.Subscribe(members.Events{
		Changed: func(old, v *members.View) {
			if old == nil || k.concern(old) != k.concern(v) {
				k.wake.Ring()
			}
		},
		Suspected: k.Rouse,
	})
	return k
}

// concern stands for as much of a view as this node's groups depend on.
func (k *Keeper) concern(v *members.View) string {
	if k.crossCell.Load() {
		return fmt.Sprint(v.Version)
	}
	return v.Locality()
}

// Holders returns the nodes of the cell that hold replicas.
func (k *Keeper) Holders() []string { return *k.holders.Load() }

// Notice makes the next round look at the groups.
func (k *Keeper) Notice() { k.events.Add(1) }

// Rouse asks for such a round at once.
func (k *Keeper) Rouse() {
	k.events.Add(1)
	k.wake.Ring()
}

// Run makes rounds until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for ctx.Err() == nil {
		now, stats := time.Now(), k.Host.Stats()
		k.survey.Traffic().Sample(now, stats)
		k.inviting = stats.Invited > 0
		pause := idleRound
		if !k.mayBackOff(now, stats) && k.runRound(ctx) {
			pause = busyRound
		}
		// The jitter keeps a cell's nodes from all acting on the same figures.
		work.Sleep(ctx, max(50*time.Millisecond, k.rest))
		k.rest = 0
		k.wake.Wait(ctx, pause*3/4+rand.N(pause/2))
	}
}

// ownState is what a node knows of its situation without asking anyone.
type ownState struct {
	view              string
	events            uint64
	replicas, leaders int
}

func (k *Keeper) mayBackOff(now time.Time, stats multiraft.Stats) bool {
	own := ownState{k.concern(k.members.View()), k.events.Load(), stats.Replicas, stats.Leaders}
	if own == k.own && stats.Load < 1 && len(k.timing.downSince) == 0 &&
		now.Sub(k.changedAt) > backOffAfter && now.Sub(k.ranAt) < backOffRound {
		return true
	}
	k.own, k.ranAt = own, now
	return false
}

// round is one pass of the keeper.
type round struct {
	*Keeper
	placement.View
	now     time.Time
	view    *members.View
	reports map[string]*survey.Report
	nodes   map[string]*placement.Node // the cell, and others as the groups name them

	calm, shed, shedSystems bool

	sawAll   bool               // it has drawn a new sample
	statuses []multiraft.Status // of the groups that it minds
	byID     map[uint64]*multiraft.Status
	groups   []*placement.Group // those that this node minds
	// budget is what remains of the allowance for moves.
	allowance, budget placement.Budget
	// failure is the first thing that went wrong with a move.
	failure error
}

// runRound reports whether there is work in progress.
func (k *Keeper) runRound(ctx context.Context) bool {
	r := &round{Keeper: k, view: k.members.View(), nodes: map[string]*placement.Node{}}
	r.reports = k.survey.Refresh(ctx, 0)
	r.now = time.Now()
	r.Replicas, r.Rand = r.view.Replicas, k.rand
	r.Cell = survey.CellOf(r.view, r.view.Self.Cell, r.reports)
	for _, n := range r.Cell {
		r.nodes[n.Name] = n
	}
	if r.Self = r.nodes[k.Self.Name]; r.Self == nil || !r.Self.Up || k.members.Stopping() {
		return false
	}
	if r.Self.Leaving && r.reports[k.Self.Name].Stats.Replicas > 0 {
		// Word of a replica's removal can be lost, and a drain must end all the same.
		k.sweep()
	}
	r.assess()
	r.updatePenalty()

	situation := r.situation()
	if situation == k.settled && !r.shed && !r.shedSystems {
		return false
	}
	k.changedAt = r.now
	r.look()
	k.holders.Store(new(r.holders()))
	working := r.act(ctx)
	k.survey.TakeCensus(r.sample.others, r.statuses)
	k.Upkeep.Note("moving replicas", r.failure)
	// Room can appear with no change in the situation, so after a failure every round looks.
	if k.settled = situation; working || r.failure != nil || !r.sawAll {
		k.settled = ""
	}
	return working
}

// assess adds to the reports what takes time to know: who is dead, and what has lasted.
func (r *round) assess() {
	for name := range r.timing.downSince {
		r.node(name)
	}
	databases, leaderless := 0, 0
	for _, n := range r.Cell {
		r.checkDead(n)
		if report := r.reports[n.Name]; report != nil {
			// A node that is catching up would make a poor leader, and its figures are not yet true. But that
			// takes minutes at peak, so while calls are refused it gets the databases that it has level.
			refused := r.timing.refused(r.now, n.Name, report.Refusing)
			n.Shy = n.Shy || refused || report.Warming || r.catchesUp(n) && !survey.ShortOfCPU(r.reports) ||
				report.Stats.Replaying > shyReplays
			databases += report.Census.Databases
			leaderless += max(0, report.Stats.Leaderless-report.Stats.Unavailable)
		}
	}
	r.calm = r.timing.calm(r.now, r.Cell, databases, leaderless)
	r.Selective = r.timing.selective(r.now, r.Cell)
	r.shed = r.timing.tenants.shed(r.now, r.Overloaded())
	r.shedSystems = r.timing.systems.shed(r.now, r.SystemsOverloaded())
}

func (r *round) catchesUp(n *placement.Node) bool {
	report := r.reports[n.Name]
	return report != nil && (report.Stats.Recovering > maxMoves*len(r.Cell) || report.Stats.RecoveryBytes > shyBytes)
}

// checkDead marks a node as leaving once nobody in the cell has heard from it for DeadAfter,
// or at once if an operator has named it as lost.
func (r *round) checkDead(n *placement.Node) {
	heard := !r.Down(n.Name)
	for _, report := range r.reports {
		heard = heard || n.Cell == r.Self.Cell && !slices.Contains(report.Down, n.Name)
	}
	if r.timing.dead(r.now, n.Name, heard, r.view.GivenUp(n.Name)) {
		n.Leaving = true
	}
}

// node describes any node. Of one outside the cell, only the topology and the engine know anything.
func (r *round) node(name string) *placement.Node {
	if n := r.nodes[name]; n != nil {
		return n
	}
	n := &placement.Node{Name: name, Up: !r.Down(name), Cell: -1}
	if member := r.view.Node(name); member != nil {
		n.Zone, n.Cell, n.Leaving = member.Zone, member.Cell, member.State != topology.Active
	} else {
		n.Shy = true
		r.members.Suspect()
	}
	r.nodes[name] = n
	r.checkDead(n)
	return n
}

// situation sums up all that planning depends on. The load always changes, so where it matters the time stands for it.
func (r *round) situation() string {
	var b strings.Builder
	own := r.reports[r.Self.Name]
	fmt.Fprintln(&b, r.concern(r.view), r.calm, own.Replicas, own.Systems, own.Stats.Leaders,
		r.Keeper.events.Load())
	for _, n := range r.Cell {
		fmt.Fprintln(&b, n.Name, n.Up, n.Leaving, n.Shy, n.Disk, n.Replicas, n.Leaders)
		if len(r.view.Shares) > 1 { // the census has bytes, and must be taken again as the room shrinks
			fmt.Fprintln(&b, int(4*math.Log2(float64(n.Room+1))))
		}
	}
	dead := 0
	for name := range r.Keeper.timing.downSince {
		if r.node(name).Leaving {
			dead++
		}
	}
	fmt.Fprintln(&b, dead)
	if own.Stats.Load >= 1 && r.LeadsTooMany() && !r.pressed() {
		fmt.Fprintln(&b, r.now.Truncate(levelAgain).Unix())
	}
	return b.String()
}

func (r *round) busy() bool {
	var load float64
	for _, n := range r.Cell {
		load += n.Load
	}
	return load > busyLoad
}

func (r *round) pace() placement.Budget {
	if r.busy() {
		return placement.Budget{Moves: maxMoves / 4, Bytes: maxMoveBytes}
	}
	return placement.Budget{Moves: maxMoves, Bytes: maxMoveBytes}
}

// look describes the groups that this node minds.
func (r *round) look() {
	r.byID = map[uint64]*multiraft.Status{}
	r.statuses, r.sawAll = r.readSample()
	crossCell := false
	for i := range r.statuses {
		s := &r.statuses[i]
		system := r.view.ByGroup[s.Group]
		// A rescue's successor that may never be listed must stay as unused as it is.
		pending := s.Unpublished && s.Config.Settings.Origin.Group != 0
		if s.Config.Deleted || pending || system == nil && topology.IsSystem(s.Config.Name) {
			continue
		}
		g := &placement.Group{
			ID: s.Group, Moving: !s.Config.Placed(), Leading: s.Leading, Size: s.Size,
			Load: s.Load * (1 + r.reports[r.Self.Name].Penalty),
		}
		if system != nil {
			g.System, g.Home = true, system.Cell
		} else {
			g.Home, g.Stays = r.home(s.Config.Name), r.view.Stays(s.Config.Name)
		}
		for _, name := range s.Config.Want {
			g.Want = append(g.Want, r.node(name))
		}
		for _, m := range s.Config.Members {
			if !m.Learner {
				g.Voters = append(g.Voters, r.node(m.Node))
			}
		}
		for _, name := range s.Behind {
			if n := r.node(name); r.catchesUp(n) {
				g.Behind = append(g.Behind, n)
			}
		}
		r.groups, r.byID[s.Group], crossCell = append(r.groups, g), s, crossCell || g.Home != r.Self.Cell
	}
	r.crossCell.Store(crossCell || len(r.nodes) > len(r.Cell))
	r.allowance = r.pace()
	r.budget = r.timing.remaining(r.now, r.allowance, r.groups)
}

// home returns the cell to gather a tenant in. There is none while its cell is about to give names
// away, as after a split: whatever went there now might have to leave again.
func (r *round) home(name string) int {
	if cell := r.view.CellFor(name); !r.view.Shares[cell].Crowded() {
		return cell
	}
	return 0
}

// holders returns the nodes that hold replicas. One that is out of reach counts for as long as any
// database in reach names it, or else until it has been given up for dead.
func (r *round) holders() []string {
	named := maps.Clone(r.sample.named)
	for node, report := range r.reports {
		named[node] = named[node] || report.Stats.Replicas > 0
		for wanted := range report.Census.Wanted {
			named[wanted] = true
		}
	}
	for _, system := range r.view.ByGroup {
		for _, node := range system.Nodes {
			named[node] = true
		}
	}
	before := *r.Keeper.holders.Load()
	return placement.Names(slices.DeleteFunc(slices.Clone(r.Cell), func(n *placement.Node) bool {
		return !named[n.Name] && (n.Up || n.Leaving || !slices.Contains(before, n.Name))
	}))
}

func (r *round) updatePenalty() {
	relief := false
	for _, n := range r.Cell {
		if report := r.reports[n.Name]; report != nil && n != r.Self && !n.Shy && !r.catchesUp(n) {
			relief = relief || !report.Refusing
		}
	}
	r.survey.UpdatePenalty(r.now, r.reports[r.Self.Name].Stats.Load, relief)
}
