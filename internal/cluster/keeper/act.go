package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/space"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// act starts the most urgent kind of work that there is, and reports whether any is in progress.
func (r *round) act(ctx context.Context) bool {
	moves := r.Repair(r.groups, &r.budget)
	urgent := len(moves)
	if r.NoRoom > 0 {
		r.failure = fmt.Errorf("no node has room for %d of them", r.NoRoom)
	}
	r.renewRoom(ctx)
	moves = append(moves, r.rehome(ctx, moves)...)
	uneven := false
	if len(moves) == 0 && r.calm {
		if uneven = r.censusLags(); !uneven {
			moves, uneven = r.Spread(r.groups, &r.budget)
		}
	}
	r.move(ctx, moves, urgent)

	transfers, why := r.Strays(r.groups, maxTransfers), "cell"
	// While some are on their way, the figures would have more sent after them.
	if len(transfers) == 0 && r.shed && !r.inviting {
		transfers, why = r.Shed(r.groups, maxTransfers), "load"
	}
	if len(transfers) == 0 && r.shedSystems && !r.inviting {
		transfers, why = r.ShedSystems(r.groups, maxTransfers), "system load"
	}
	if len(transfers) == 0 && r.calm && !r.pressed() && !r.inviting {
		transfers, why = r.Level(r.groups, maxTransfers), "count"
	}
	if len(transfers) > 0 {
		r.Log.Debug("handing leaderships over", "databases", len(transfers), "why", why,
			"first_to", transfers[0].To.Name)
		r.transfer(ctx, transfers)
	}
	if len(moves)+len(transfers) == 0 && r.supplies() {
		r.rest = max(r.rest, supplierRest)
	}
	if r.shed {
		r.timing.tenants.didShed(time.Now())
	}
	if r.shedSystems {
		r.timing.systems.didShed(time.Now())
	}
	return uneven || r.inviting || len(moves) > 0 || len(transfers) > 0 || r.budget != r.allowance
}

// supplierRest follows a look that finds nothing to do while a node is being refilled. Groups then change
// all the time, and to keep looking at them cost as much as the copying.
const supplierRest = 2 * time.Second

// supplies reports whether a node of a busy cell will be catching up for longer than that.
func (r *round) supplies() bool {
	return r.busy() && slices.ContainsFunc(slices.Collect(maps.Values(r.reports)), func(report *survey.Report) bool {
		return report.Stats.Recovering > maxMoves*len(r.Cell) && report.Stats.RecoveryLeft > 2*supplierRest
	})
}

// pressed reports whether a busy cell has better use for its CPU than to even out the quiet leaders: it is a
// node short, or this node is about to shed load.
func (r *round) pressed() bool {
	short := slices.ContainsFunc(r.Cell, func(n *placement.Node) bool { return (!n.Up || n.Shy) && !n.Leaving })
	return r.busy() && (short || !r.shed && r.Overloaded())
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
		r.Host.Transfer(t.Group.ID, t.To.Name)
		share := time.Duration(t.Group.Load / load * float64(shedTime))
		if !work.Sleep(ctx, min(max(share, least), maxPause)) || r.outdated(ctx) {
			return
		}
	}
}

// outdated reports whether a node has come, gone or begun to stop since the round's plan was made.
// What it led then goes to the same nodes as the plan would fill.
func (r *round) outdated(ctx context.Context) bool {
	return r.members.Stopping() || !maps.EqualFunc(r.reports, r.survey.Refresh(ctx, maxPause/2),
		func(was, is *survey.Report) bool { return was.Stopping == is.Stopping })
}

// rehome moves groups that have no replica in their cell to nodes which that cell chooses.
func (r *round) rehome(ctx context.Context, repairs []placement.Move) (moves []placement.Move) {
	maps.DeleteFunc(r.refusals, func(_ int, no refusal) bool { return r.now.After(no.until) })
	welcome := slices.DeleteFunc(slices.Clone(r.groups), func(g *placement.Group) bool {
		no, refused := r.refusals[g.Home]
		r.failure = cmp.Or(r.failure, no.err)
		return refused || slices.ContainsFunc(repairs,
			func(m placement.Move) bool { return m.Group == g })
	})
	type destination struct {
		cell          int
		system, stays bool
	}
	leaving := map[destination][]*placement.Group{}
	for _, g := range r.Misplaced(welcome, &r.budget) {
		to := destination{g.Home, g.System, g.Stays}
		leaving[to] = append(leaving[to], g)
	}
	for to, groups := range leaving {
		order := survey.Order{Databases: len(groups), System: to.system, Stays: to.stays}
		moves = append(moves, r.sendTo(ctx, to.cell, order, groups)...)
	}
	return moves
}

type refusal struct {
	err   error
	until time.Time
}

// sendTo has another cell choose nodes for groups.
func (r *round) sendTo(ctx context.Context, cell int, order survey.Order,
	groups []*placement.Group) (moves []placement.Move) {
	if _, refused := r.refusals[cell]; refused {
		return nil
	}
	choices, err := r.survey.ChooseIn(ctx, cell, order)
	if err != nil {
		err = fmt.Errorf("cell %d takes no databases: %w", cell, err)
		r.failure, r.refusals[cell] = cmp.Or(r.failure, err), refusal{err, time.Now().Add(shunFor)}
	}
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
			hint := remote.HintOf(r.byID[m.Group.ID])
			hint.Nodes = topology.Union(hint.Nodes, placement.Names(m.Want))
			hints = append(hints, hint)
		}
	}
	hinted := r.hints.Write(ctx, hints)
	ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	work.Each(moves, maxMoves, func(i int, m placement.Move) {
		want := placement.Names(m.Want)
		if errs[i] == nil && i >= urgent && !hinted[m.Group.ID] {
			errs[i] = errors.New("the directory does not answer")
		}
		if errs[i] == nil {
			errs[i] = r.Host.Place(ctx, m.Group.ID, want)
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
	ctx, cancel := context.WithTimeout(ctx, survey.ReportTimeout)
	defer cancel()
	var mu sync.Mutex
	errs := make([]error, len(moves))
	work.Each(slices.Collect(maps.Keys(claims)), len(claims), func(_ int, node string) {
		refused, err := space.CallReserve.Call(ctx, r.Peers, node,
			space.Claim{Bytes: claims[node], Renewal: renewal})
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
	if r.now.Sub(r.Keeper.renewedAt) < placement.ReservationLasts/6 {
		return
	}
	var moves []placement.Move
	for _, g := range r.groups {
		if g.Progressing() {
			moves = append(moves, placement.Move{Group: g, Want: g.Want})
			r.Keeper.renewedAt = r.now
		}
	}
	r.claimRoom(ctx, moves, true)
}
