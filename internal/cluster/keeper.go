package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	idleRound = 2 * time.Second
	busyRound = 300 * time.Millisecond
	// A node whose cell has not changed for dozeAfter asks only every dozeRound, until something
	// happens to it. Asking every idleRound was a fifth of an idle node's CPU.
	dozeAfter = 15 * time.Second
	dozeRound = 15 * time.Second
	// calmFor is how long a cell must have kept its nodes and its number of databases before it is
	// balanced. Repairs do not wait.
	calmFor = 2 * time.Second
	// loadLasts is how long an uneven load must last to be mended. loadSettles is the further wait
	// after that, until the new leaders' averages show what they were given.
	loadLasts   = 3 * time.Second
	loadSettles = 2 * time.Second
	// visitEvery is how often a node compares its cell with another, picked at random.
	visitEvery = 10 * time.Second

	// What one node has in flight, of the groups that it leads. The receivers pace the bytes.
	maxMoves = 32
	// A node that lacks shyBytes of its replicas is given no leaderships.
	shyBytes     = 32 << 20
	maxMoveBytes = 64 << 20
	// In a cell that commits more than busyLoad times a second, it is a quarter of that.
	busyLoad = 500
	// A node that has more than shyReplays files to replay is given none either.
	shyReplays = 16

	// Each handover costs an election, and a busy database's a cold start too. So there is a pause
	// after each, and in a busy cell the load that changes hands is spread over shedTime.
	maxTransfers                    = 512
	idlePause, quietPause, maxPause = 5 * time.Millisecond, 10 * time.Millisecond, time.Second
	shedTime                        = 5 * time.Second
)

// keeper is the loop that looks after the groups that this node minds. A round asks the cell for
// reports, and looks at the groups only if those have changed or the last round found work. So an
// idle node does nothing per group.
type keeper struct {
	wake bell
	rand *rand.Rand
	// events counts the peers that came or went and the configurations that changed.
	events atomic.Uint64
	// holders are the nodes that hold replicas, as far as this one can tell; none if it cannot.
	holders atomic.Pointer[[]string]

	settled   string               // the situation in which the last look found nothing to do
	downSince map[string]time.Time // of cell mates, and of others that hold our groups' replicas

	shape     string // the cell's nodes and their states, since calmSince
	databases int    // the cell's, at calmSince
	calmSince time.Time
	// fairUntil is the last time at which this node's share of the load counts as fair.
	fairUntil time.Time

	// What the last round saw of this node, when it ran, and when the situation last changed.
	own              ownState
	ranAt, changedAt time.Time

	partner   int // the cell to compare with next; 0 to draw one
	visitedAt time.Time
	visitedIn uint64 // the version of the topology then

	renewedAt time.Time // when the room for the replicas under way was last claimed
}

func (k *keeper) init() {
	k.wake, k.rand, k.downSince = newBell(), newRand(), map[string]time.Time{}
	k.holders.Store(new([]string))
}

// rouse asks for a round at once.
func (k *keeper) rouse() {
	k.events.Add(1)
	k.wake.ring()
}

func (c *Cluster) keep(ctx context.Context) {
	for ctx.Err() == nil {
		now, stats := time.Now(), c.host.Stats()
		c.traffic.Sample(now, stats)
		pause := idleRound
		if !c.mayDoze(now, stats) && c.runRound(ctx) {
			pause = busyRound
		}
		// The jitter keeps a cell's nodes from all acting on the same figures.
		sleep(ctx, 50*time.Millisecond)
		c.keeper.wake.wait(ctx, pause*3/4+rand.N(pause/2))
	}
}

// ownState is what a node knows of its situation without asking anyone.
type ownState struct {
	view              *view
	events            uint64
	replicas, leaders int
}

func (c *Cluster) mayDoze(now time.Time, stats multiraft.Stats) bool {
	k := &c.keeper
	own := ownState{c.view(), k.events.Load(), stats.Replicas, stats.Leaders}
	if own == k.own && stats.Load < 1 && len(k.downSince) == 0 &&
		now.Sub(k.changedAt) > dozeAfter && now.Sub(k.ranAt) < dozeRound {
		return true
	}
	k.own, k.ranAt = own, now
	return false
}

// round is one pass of the keeper.
type round struct {
	*Cluster
	placement.View
	now     time.Time
	view    *view
	reports map[string]*report
	nodes   map[string]*placement.Node // the cell, and others as the groups name them

	calm, shed bool
	// partner is another cell that should get some of our databases; nil if none is known to.
	partner []*placement.Node

	statuses []multiraft.Status
	byID     map[uint64]*multiraft.Status
	groups   []*placement.Group // those that this node minds
	// budget is what remains of the allowance for moves.
	allowance, budget placement.Budget
	// failure is the first thing that went wrong with a move.
	failure error
}

// runRound reports whether there is work in progress.
func (c *Cluster) runRound(ctx context.Context) bool {
	r := &round{Cluster: c, view: c.view(), nodes: map[string]*placement.Node{}}
	r.reports = c.refreshSurvey(ctx, 0)
	r.now = time.Now()
	r.Replicas, r.Rand = r.view.Replicas, c.keeper.rand
	r.Cell = cellOf(r.view, r.view.self.Cell, r.reports)
	for _, n := range r.Cell {
		r.nodes[n.Name] = n
	}
	if r.Self = r.nodes[c.self.Name]; r.Self == nil || !r.Self.Up || c.stopping.Load() {
		return false
	}
	if r.Self.Leaving && r.reports[c.self.Name].Stats.Replicas > 0 {
		// Word of a replica's removal can be lost, and a drain must end all the same.
		c.janitor.sweepSoon()
	}
	r.assess()
	r.updatePenalty()
	r.visit(ctx)

	situation := r.situation()
	if situation == c.keeper.settled && !r.shed && r.partner == nil {
		return false
	}
	c.keeper.changedAt = r.now
	r.look()
	c.keeper.holders.Store(new(r.holders()))
	working := r.act(ctx)
	c.survey.census.Store(c.takeCensus(r.statuses))
	c.upkeep.Note("moving replicas", r.failure)
	// Room can appear with no change in the situation, so after a failure every round looks.
	if c.keeper.settled = situation; working || r.failure != nil {
		c.keeper.settled = ""
	}
	return working
}

// assess adds to the reports what takes time to know: who is dead, and what has lasted.
func (r *round) assess() {
	k := &r.keeper
	for name := range k.downSince {
		r.node(name)
	}
	var shape strings.Builder
	databases, leaderless := 0, 0
	for _, n := range r.Cell {
		r.checkDead(n)
		if report := r.reports[n.Name]; report != nil {
			// A node that is catching up would make a poor leader, and its figures are not yet
			// true.
			n.Shy = n.Shy || report.Warming || report.Stats.Recovering > maxMoves*len(r.Cell) ||
				report.Stats.RecoveryBytes > shyBytes || report.Stats.Replaying > shyReplays
			databases += report.Census.Databases
			leaderless += max(0, report.Stats.Leaderless-report.Stats.Unavailable)
		}
		fmt.Fprint(&shape, n.Name, n.Up, n.Leaving, ";")
	}
	// While many are being created or elect leaders, the nodes' counts do not add up.
	churn := max(databases-k.databases, k.databases-databases, leaderless)
	if shape.String() != k.shape || churn > databases/20 {
		k.shape, k.databases, k.calmSince = shape.String(), databases, r.now
	}
	r.calm = r.now.Sub(k.calmSince) > calmFor

	if !r.Overloaded() && r.now.After(k.fairUntil) {
		k.fairUntil = r.now
	}
	r.shed = r.now.Sub(k.fairUntil) > loadLasts
}

// checkDead marks a node as leaving once nobody in the cell has heard from it for DeadAfter,
// or at once if an operator has named it as lost.
func (r *round) checkDead(n *placement.Node) {
	k := &r.keeper
	heard := !r.down(n.Name)
	for _, report := range r.reports {
		heard = heard || n.Cell == r.Self.Cell && !slices.Contains(report.Down, n.Name)
	}
	since, known := k.downSince[n.Name]
	switch {
	case heard:
		delete(k.downSince, n.Name)
	case !known:
		k.downSince[n.Name] = r.now
	case r.now.Sub(since) >= r.o.DeadAfter || r.view.GivenUp(n.Name):
		n.Leaving = true
	}
}

// node describes any node. Of one outside the cell, only the topology and the engine know anything.
func (r *round) node(name string) *placement.Node {
	if n := r.nodes[name]; n != nil {
		return n
	}
	n := &placement.Node{Name: name, Up: !r.down(name), Cell: -1}
	if member := r.view.Node(name); member != nil {
		n.Zone, n.Cell, n.Leaving = member.Zone, member.Cell, member.State != topology.Active
	} else {
		n.Shy = true
		r.membership.suspect()
	}
	r.nodes[name] = n
	r.checkDead(n)
	return n
}

// situation sums up all that planning depends on, but for load.
func (r *round) situation() string {
	var b strings.Builder
	own := r.reports[r.Self.Name]
	fmt.Fprintln(&b, r.view.Version, r.calm, own.Replicas, own.Systems, own.Stats.Leaders,
		r.keeper.events.Load())
	for _, n := range r.Cell {
		fmt.Fprintln(&b, n.Name, n.Up, n.Leaving, n.Shy, n.Disk, n.Replicas, n.Leaders)
	}
	dead := 0
	for name := range r.keeper.downSince {
		if r.node(name).Leaving {
			dead++
		}
	}
	fmt.Fprintln(&b, dead)
	return b.String()
}

// visit asks another cell for its reports: now and then, to compare the two; at once when the
// topology has changed, to pass that on; and every round while databases move there.
func (r *round) visit(ctx context.Context) {
	k := &r.keeper
	others := slices.DeleteFunc(r.view.Cells(), func(cell int) bool { return cell == r.Self.Cell })
	if len(others) == 0 ||
		k.partner == 0 && r.view.Version == k.visitedIn && r.now.Sub(k.visitedAt) < visitEvery {
		return
	}
	// Our own exports disturb the calm, so only starting them needs it.
	exporting := slices.Contains(others, k.partner)
	if !exporting {
		k.partner = others[r.Rand.IntN(len(others))]
	}
	k.visitedAt, k.visitedIn = r.now, r.view.Version
	theirs := cellOf(r.view, k.partner, r.reportsOf(ctx, k.partner, nil))
	if (r.calm || exporting) && r.Exceeds(theirs) {
		r.partner = theirs
		return
	}
	if k.partner = 0; exporting || r.Exceeds(theirs) {
		k.visitedAt = time.Time{} // there may be more to do
	}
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
		return placement.Budget{Moves: maxMoves / 4, Bytes: maxMoveBytes / 4}
	}
	return placement.Budget{Moves: maxMoves, Bytes: maxMoveBytes}
}

// look describes the groups that this node minds.
func (r *round) look() {
	r.statuses, r.byID = r.host.Groups(), map[uint64]*multiraft.Status{}
	r.allowance = r.pace()
	r.budget = r.allowance
	for i := range r.statuses {
		s := &r.statuses[i]
		system := r.view.systems[s.Group]
		if s.Config.Deleted || !r.minds(s) || system == nil && isSystem(s.Config.Name) {
			continue
		}
		g := &placement.Group{
			ID: s.Group, Moving: !s.Config.Placed(), Leading: s.Leading, Size: s.Size,
			Load: s.Load * (1 + r.reports[r.Self.Name].Penalty),
		}
		if system != nil {
			g.Home = system.Cell
		}
		for _, name := range s.Config.Want {
			g.Want = append(g.Want, r.node(name))
		}
		for _, m := range s.Config.Members {
			if !m.Learner {
				g.Voters = append(g.Voters, r.node(m.Node))
			}
		}
		if g.Progressing() {
			r.budget.Spend(g)
		}
		r.groups, r.byID[s.Group] = append(r.groups, g), s
	}
}

// holders returns the nodes that hold replicas. One that is out of reach counts for as long as any
// database in reach names it, or else until it has been given up for dead.
func (r *round) holders() []string {
	named := map[string]bool{}
	for node, report := range r.reports {
		named[node] = named[node] || report.Stats.Replicas > 0
		for wanted := range report.Census.Wanted {
			named[wanted] = true
		}
	}
	for i := range r.statuses {
		for _, m := range r.statuses[i].Config.Members {
			named[m.Node] = true
		}
	}
	for _, system := range r.view.systems {
		for _, node := range system.Nodes {
			named[node] = true
		}
	}
	before := *r.keeper.holders.Load()
	return placement.Names(slices.DeleteFunc(slices.Clone(r.Cell), func(n *placement.Node) bool {
		return !named[n.Name] && (n.Up || n.Leaving || !slices.Contains(before, n.Name))
	}))
}

// act starts the most urgent kind of work that there is, and reports whether any is in progress.
func (r *round) act(ctx context.Context) bool {
	moves := r.Repair(r.groups, &r.budget)
	urgent := len(moves)
	if r.NoRoom > 0 {
		r.failure = fmt.Errorf("no node has room for %d of them", r.NoRoom)
	}
	r.renewRoom(ctx)
	moves = append(moves, r.rehome(ctx)...)
	uneven := false
	if len(moves) == 0 && r.calm {
		if uneven = r.censusLags(); !uneven {
			moves, uneven = r.Spread(r.groups, &r.budget)
		}
	}
	if len(moves) == 0 && r.partner != nil {
		moves = r.sendTo(ctx, r.partner[0].Cell, r.View.Export(r.groups, r.partner, &r.budget))
	}
	r.move(ctx, moves, urgent)

	transfers, why := r.Strays(r.groups, maxTransfers), "cell"
	if len(transfers) == 0 && r.shed {
		transfers, why = r.Shed(r.groups, maxTransfers), "load"
	}
	if len(transfers) == 0 && r.calm {
		transfers, why = r.Level(r.groups, maxTransfers), "count"
	}
	if len(transfers) > 0 {
		r.log.Debug("handing leaderships over", "databases", len(transfers), "why", why,
			"first_to", transfers[0].To.Name)
		r.transfer(ctx, transfers)
	}
	if r.shed {
		r.keeper.fairUntil = time.Now().Add(loadSettles)
	}
	return uneven || len(moves) > 0 || len(transfers) > 0 || r.budget != r.allowance
}

// censusLags reports whether many groups have changed leaders since the nodes counted them. Some
// are then counted twice or not at all, which would pass for uneven replicas.
func (r *round) censusLags() bool {
	databases, changed := 0, 0
	for _, report := range r.reports {
		led := report.Census.Databases - report.Census.Unavailable
		databases += led
		changed += max(led-report.Leaders, report.Leaders-led)
	}
	return changed > 8+databases/100
}

func (r *round) transfer(ctx context.Context, transfers []placement.Transfer) {
	load, least := busyLoad/5.0, idlePause // so that a little load takes little time
	for _, t := range transfers {
		load += t.Group.Load
	}
	if r.busy() {
		least = quietPause
	}
	for _, t := range transfers {
		r.host.Transfer(t.Group.ID, t.To.Name)
		share := time.Duration(t.Group.Load / load * float64(shedTime))
		if !sleep(ctx, min(max(share, least), maxPause)) || r.outdated(ctx) {
			return
		}
	}
}

// outdated reports whether a node has come, gone or begun to stop since the round's plan was made.
// What it led then goes to the same nodes as the plan would fill.
func (r *round) outdated(ctx context.Context) bool {
	return r.stopping.Load() || !maps.EqualFunc(r.reports, r.refreshSurvey(ctx, maxPause/2),
		func(was, is *report) bool { return was.Stopping == is.Stopping })
}

// rehome moves system databases to the cells that the topology gives them.
func (r *round) rehome(ctx context.Context) (moves []placement.Move) {
	for _, g := range r.groups {
		if r.calm && r.Misplaced(g) {
			moves = append(moves, r.sendTo(ctx, g.Home, []*placement.Group{g})...)
		}
	}
	return moves
}

// sendTo has another cell choose nodes for groups.
func (r *round) sendTo(ctx context.Context, cell int, groups []*placement.Group) (
	moves []placement.Move) {
	if len(groups) == 0 {
		return nil
	}
	choices, err := r.chooseIn(ctx, cell, order{len(groups), groups[0].Home != 0})
	r.failure = cmp.Or(r.failure, err)
	for i, sites := range choices {
		m := placement.Move{Group: groups[i]}
		for _, s := range sites {
			if n := r.node(s.Node); n.Cell == cell {
				m.Want = append(m.Want, n)
			}
		}
		if len(m.Want) == len(sites) {
			moves = append(moves, m)
		}
	}
	return moves
}

// move reserves room at the destinations, hints them to the directory, so that it can always find
// the groups, and then has the engine move there. The first urgent moves are repairs, and go ahead
// without a hint.
func (r *round) move(ctx context.Context, moves []placement.Move, urgent int) {
	errs := r.claimRoom(ctx, moves, false)
	var hints []directory.Entry
	for i, m := range moves {
		if errs[i] == nil {
			hint := hintOf(r.byID[m.Group.ID])
			hint.Nodes = union(hint.Nodes, placement.Names(m.Want))
			hints = append(hints, hint)
		}
	}
	hinted := r.hint(ctx, hints)
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	each(moves, maxMoves, func(i int, m placement.Move) {
		want := placement.Names(m.Want)
		if errs[i] == nil && i >= urgent && !hinted[m.Group.ID] {
			errs[i] = errors.New("the directory does not answer")
		}
		if errs[i] == nil {
			errs[i] = r.host.Place(ctx, m.Group.ID, want)
		}
		if errs[i] == nil {
			r.byID[m.Group.ID].Config.Want = want // for the census
		}
	})
	// Among many moves one may always meet a handover. Only a round that gets nowhere has failed.
	if !slices.Contains(errs, nil) {
		r.failure = cmp.Or(r.failure, cmp.Or(errs...))
	}
}

// claimRoom asks the destinations of moves for room, and returns why each move has none, or nil.
func (r *round) claimRoom(ctx context.Context, moves []placement.Move, renewal bool) []error {
	claims := map[string]map[uint64]int64{}
	for _, m := range moves {
		for _, n := range m.Group.Arriving(m.Want) {
			if !renewal && slices.Contains(m.Group.Want, n) {
				continue // it has its room already
			}
			if claims[n.Name] == nil {
				claims[n.Name] = map[uint64]int64{}
			}
			claims[n.Name][m.Group.ID] = placement.Footprint(m.Group.Size)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var mu sync.Mutex
	errs := make([]error, len(moves))
	each(slices.Collect(maps.Keys(claims)), len(claims), func(_ int, node string) {
		refused, err := callReserve.Call(ctx, r.peers, node, claim{claims[node], renewal})
		mu.Lock()
		defer mu.Unlock()
		for i, m := range moves {
			if slices.Contains(refused, m.Group.ID) {
				errs[i] = fmt.Errorf("%s has no room", node)
			} else if _, claimed := claims[node][m.Group.ID]; claimed && err != nil {
				errs[i] = fmt.Errorf("asking %s for room: %w", node, err)
			}
		}
	})
	return errs
}

// renewRoom keeps up the reservations of the replicas that are on their way, whoever made them.
// A renewal that fails is made good by the next.
func (r *round) renewRoom(ctx context.Context) {
	if r.now.Sub(r.keeper.renewedAt) < placement.ReservationLasts/6 {
		return
	}
	var moves []placement.Move
	for _, g := range r.groups {
		if g.Progressing() {
			moves = append(moves, placement.Move{Group: g, Want: g.Want})
			r.keeper.renewedAt = r.now
		}
	}
	r.claimRoom(ctx, moves, true)
}
