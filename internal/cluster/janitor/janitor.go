// Package janitor compares a node's replicas with the directory, and finishes what crashes left half
// done. Apart from a creator that gives up, it alone has replicas destroyed, and only on a verdict of
// package proof.
//
// It works on events, never on a timer: a doubt of the engine's, a replica's birth, or a reason to
// sweep them all, such as a restart.
package janitor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/hints"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// CallCreating asks a node whether it is still creating a group.
	CallCreating rpc.Method[uint64, bool] = "creating"

	callBury rpc.Method[deletionNotice, rpc.None] = "bury"
)

// Janitor is safe for concurrent use.
type Janitor struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	groups    *remote.Groups
	hints     *hints.Hints
	review    func() // has the copies that are set aside looked at

	chores *schedule
	wake   work.Bell
	memory memory
}

// New returns a janitor that begins with a sweep. It calls review when copies may have been set aside.
func New(m *members.Members, g *remote.Groups, h *hints.Hints, review func()) *Janitor {
	j := &Janitor{
		Env: m.Env, members: m, directory: m.Directory(), groups: g, hints: h, review: review,
		chores: newSchedule(), wake: work.NewBell(),
	}
	j.loadMemory()
	j.SweepSoon()
	m.Subscribe(members.Events{Changed: func(old, v *members.View) {
		if old != nil && old.Losses != v.Losses { // the router has dropped its listings
			j.SweepSoon()
		}
		if old != nil {
			j.forgetReplacedShards(old, v)
		}
	}})
	return j
}

// forgetReplacedShards drops the routes that came from shards which have since been rebuilt. Their names
// may pass to new databases with no tombstone in the old ones, whose nodes may yet return.
func (j *Janitor) forgetReplacedShards(old, v *members.View) {
	replaced := func(s topology.Shard) bool { return v.ByGroup[s.Group] == nil }
	if slices.ContainsFunc(old.Shards, replaced) {
		j.Router.ForgetWhere(func(name string) bool { return replaced(old.ShardFor(name)) })
	}
}

// Serve answers other nodes from now on.
func (j *Janitor) Serve() {
	callBury.Handle(j.Peers, j.buryHere)
	callRecall.Handle(j.Peers, j.recallHere)
	remote.CallDoubt.Handle(j.Peers, func(_ context.Context, groups []uint64) (rpc.None, error) {
		for _, group := range groups {
			j.Doubt(group)
		}
		return rpc.None{}, nil
	})
}

// Run does the chores as they fall due, until ctx ends.
func (j *Janitor) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { j.keepMemory(ctx) })
	j.tidy(ctx)
	wg.Wait()
}

// SweepSoon has all replicas checked. It does not block.
func (j *Janitor) SweepSoon() {
	j.chores.sweepSoon(time.Now())
	j.wake.Ring()
}

func (j *Janitor) schedule(group uint64, delay time.Duration, doubted bool) {
	j.chores.add(time.Now(), group, delay, doubted)
	j.wake.Ring()
}

const (
	// probation is how long a new replica waits before it checks that it was published, and a check
	// that could not be finished before it is tried again.
	probation = 10 * time.Second
	// sweepDelay lets the node's links settle, and one sweep serve for several peers' return.
	sweepDelay = 3 * time.Second
	// sweepGap keeps a flapping peer from costing more than a few milliseconds a second.
	sweepGap = 20 * time.Second
	// turn is the pause before each batch of checks.
	turn = 500 * time.Millisecond
	// settleTime is how long a node that is stopping waits for the directory.
	settleTime = 2 * time.Second
)

// Doubt may run on the engine's loop. The delay lets a deletion in progress finish its own work.
func (j *Janitor) Doubt(group uint64) { j.schedule(group, 500*time.Millisecond, true) }

// CheckLater has a new replica checked once its creation or its move should be over. It may run on the engine's loop.
func (j *Janitor) CheckLater(group uint64) { j.schedule(group, probation, false) }

func (j *Janitor) tidy(ctx context.Context) {
	var sweep sweep
	for j.wake.Wait(ctx, work.Forever) && work.Sleep(ctx, turn) {
		chores, due, more := j.chores.take(time.Now())
		if sweep.mayBegin(due) {
			sweep.begin(j.replicas())
			j.review() // the engine sets copies aside too
			j.reclaimReservations(ctx)
		}
		groups := slices.Collect(maps.Keys(chores))
		if sweep.pending() {
			groups = slices.Compact(slices.Sorted(slices.Values(append(groups, sweep.next(j.Host.Stats().Busy)...))))
		}
		if more || sweep.pending() {
			j.wake.Ring()
		}
		if len(groups) > 0 {
			j.audit(ctx, j.Host.Statuses(groups), chores)
		}
	}
}

func (j *Janitor) replicas() (groups []uint64) {
	j.Host.GroupsWhere(func(s *multiraft.Status) bool {
		groups = append(groups, s.Group)
		return false
	})
	return groups
}

// Settle is the janitor's last word before the node stops, about the replicas whose creation or
// deletion it has not seen the end of. Those that it cannot settle stay as they are.
func (j *Janitor) Settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	unsettled := j.Host.GroupsWhere(func(s *multiraft.Status) bool { return s.Unpublished || s.Config.Deleted })
	if len(unsettled) > 0 && j.members.Served() {
		j.audit(ctx, unsettled, nil)
	}
}

// reclaimReservations frees names whose creator died before it made any replica. They do no harm,
// so one node of each cell is enough, and failure does not matter.
func (j *Janitor) reclaimReservations(ctx context.Context) {
	cell, ok := j.members.Steward()
	if !ok {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	reserved, _ := j.directory.InCell(cell).Reservations(ctx)
	work.Each(reserved, 8, func(_ int, e directory.Entry) { j.Reclaim(ctx, e) })
}
