package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

const (
	// probation is how long a new replica waits before it checks that it was published, and a check
	// that could not be finished before it is tried again.
	probation = 10 * time.Second
	// sweepDelay lets the node's links settle, and one sweep serve for several peers' return.
	sweepDelay = 3 * time.Second
	// sweepGap keeps a flapping peer from costing more than a few milliseconds a second.
	sweepGap = 20 * time.Second
	// All of a cell sweep when one of it returns, which is when they have least to spare. So under
	// load a sweep is spread over sweepTime.
	sweepTime = 15 * time.Second
	// settleTime is how long a node that is stopping waits for the directory.
	settleTime = 2 * time.Second
)

// janitor compares this node's replicas with the directory, and finishes what crashes left half
// done. It works on events, never on a timer: a doubt of the engine's, a replica's birth, or a
// reason to sweep them all, such as a restart.
type janitor struct {
	mu    sync.Mutex
	due   map[uint64]chore // one for each group at most
	sweep time.Time        // when the next is due; zero if none is
	swept time.Time
	wake  bell
}

type chore struct {
	at      time.Time
	doubted bool // ask the group's leader even if the directory sees nothing wrong
}

func (j *janitor) init() {
	j.due, j.wake = map[uint64]chore{}, newBell()
	j.sweepSoon()
}

// doubt runs on the engine's loop. The delay lets a deletion in progress finish its own work.
func (j *janitor) doubt(group uint64)      { j.schedule(group, 500*time.Millisecond, true) }
func (j *janitor) checkLater(group uint64) { j.schedule(group, probation, false) }

func (j *janitor) schedule(group uint64, delay time.Duration, doubted bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	// Rounding makes a stream of chores fall due in batches.
	now := time.Now()
	next := chore{now.Add(now.Add(delay).Round(delay / 2).Sub(now)), doubted}
	if old, ok := j.due[group]; ok {
		next.doubted = next.doubted || old.doubted
		if old.at.Before(next.at) {
			next.at = old.at
		}
	}
	j.due[group] = next
	j.wake.ring()
}

// spread turns a sweep into chores. Those that are already due at some time stay so.
func (j *janitor) spread(replicas []multiraft.Status) {
	j.mu.Lock()
	defer j.mu.Unlock()
	now := time.Now()
	for i, s := range replicas {
		if _, ok := j.due[s.Group]; !ok {
			delay := sweepTime * time.Duration(i) / time.Duration(len(replicas))
			j.due[s.Group] = chore{at: now.Add(delay)}
		}
	}
	j.wake.ring()
}

func (j *janitor) sweepSoon() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.sweep.IsZero() {
		j.sweep = time.Now().Add(max(sweepDelay, sweepGap-time.Since(j.swept)))
	}
	j.wake.ring()
}

// take returns the work that is due, and whether any remains.
func (j *janitor) take(now time.Time) (chores map[uint64]chore, sweep, more bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	chores = map[uint64]chore{}
	for group, c := range j.due {
		if !c.at.After(now) {
			chores[group] = c
			delete(j.due, group)
		}
	}
	if sweep = !j.sweep.IsZero() && !j.sweep.After(now); sweep {
		j.sweep, j.swept = time.Time{}, now
	}
	return chores, sweep, len(j.due) > 0 || !j.sweep.IsZero()
}

func (c *Cluster) tidy(ctx context.Context) {
	for c.janitor.wake.wait(ctx, forever) && sleep(ctx, 500*time.Millisecond) {
		chores, sweep, more := c.janitor.take(time.Now())
		if more {
			c.janitor.wake.ring()
		}
		if !sweep && len(chores) == 0 {
			continue
		}
		replicas := slices.DeleteFunc(c.host.Groups(), func(s multiraft.Status) bool {
			_, due := chores[s.Group]
			return !due && !sweep
		})
		if sweep {
			c.reclaimReservations(ctx)
		}
		if sweep && c.host.Stats().Busy {
			c.janitor.spread(replicas)
			replicas = slices.DeleteFunc(replicas, func(s multiraft.Status) bool {
				_, due := chores[s.Group]
				return !due
			})
		}
		c.audit(ctx, replicas, chores)
	}
}

// Settle is the janitor's last word before the node stops, about the replicas whose creation or
// deletion it has not seen the end of. Those that it cannot settle stay as they are.
func (c *Cluster) Settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	unsettled := slices.DeleteFunc(c.host.Groups(), func(s multiraft.Status) bool {
		return !s.Unpublished && !s.Config.Deleted
	})
	if len(unsettled) > 0 && c.Served() {
		c.audit(ctx, unsettled, nil)
	}
}

// reclaimReservations frees names whose creator died before it made any replica. They do no harm,
// so one node is enough, and failure does not matter.
func (c *Cluster) reclaimReservations(ctx context.Context) {
	if _, ok := c.Coordinator(); !ok {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	reserved, _ := c.directory.Reservations(ctx)
	each(reserved, 8, func(_ int, e directory.Entry) { c.reclaim(ctx, e) })
}

// audit checks replicas. Their statuses were taken before the directory is read, so the directory
// knows of each: a name is reserved before its first replica is made.
func (c *Cluster) audit(ctx context.Context, replicas []multiraft.Status, chores map[uint64]chore) {
	var names []string
	for _, s := range replicas {
		if !isSystem(s.Config.Name) {
			names = append(names, s.Config.Name)
		}
	}
	reading, cancel := context.WithTimeout(ctx, 3*patience)
	entries := c.directory.GetMany(reading, names)
	cancel()

	var dropped atomic.Int64
	each(replicas, 16, func(_ int, s multiraft.Status) {
		ctx, cancel := context.WithTimeout(ctx, patience/2)
		defer cancel()
		verdict, doubted := undecided, chores[s.Group].doubted
		if isSystem(s.Config.Name) {
			verdict = c.judgeSystem(ctx, &s, doubted)
		} else if e, ok := entries[s.Config.Name]; ok {
			verdict = c.judgeTenant(ctx, &s, e, doubted)
		}
		if verdict == garbage && c.host.Destroy(ctx, s.Group, s.Replica) == nil {
			dropped.Add(1)
		} else if verdict != wanted {
			c.janitor.schedule(s.Group, probation, doubted)
		}
	})
	if n := dropped.Load(); n > 0 {
		c.log.Debug("dropped replicas that were deleted or have moved", "replicas", n)
	}
}

type verdict int

const (
	undecided verdict = iota // ask again later
	wanted
	garbage
)

func (c *Cluster) judgeTenant(ctx context.Context, s *multiraft.Status, e directory.Entry,
	doubted bool) verdict {
	switch {
	case e.Group == 0 && !s.Config.Deleted:
		c.directory.Restore(ctx, hintOf(s))
		return undecided
	case e.Group != s.Group || e.State == directory.Gone:
		return garbage
	case e.State == directory.Creating:
		if c.reclaim(ctx, e) {
			c.janitor.schedule(s.Group, 0, doubted) // gone now, unless it was published first
		}
		return undecided
	}
	verdict, err := c.judgeMember(ctx, s, e, doubted)
	if errors.Is(err, multiraft.ErrDeleted) {
		r := route.Route{Group: e.Group, Nodes: e.Nodes}
		if _, err := c.bury(ctx, e.Name, r, ""); err == nil {
			return garbage
		}
	}
	return verdict
}

func (c *Cluster) judgeSystem(ctx context.Context, s *multiraft.Status, doubted bool) verdict {
	v := c.view()
	system, ok := v.systems[s.Group]
	switch {
	case !ok && v.stillborn(s.Config.Name):
		return garbage
	case !ok:
		return undecided
	}
	verdict, _ := c.judgeMember(ctx, s,
		directory.Entry{Nodes: system.Nodes, NodesAt: system.Index}, doubted)
	return verdict
}

// judgeMember decides whether a group that exists still wants this node's replica.
func (c *Cluster) judgeMember(ctx context.Context, s *multiraft.Status, hint directory.Entry,
	doubted bool) (verdict, error) {
	if s.Config.Deleted {
		return undecided, multiraft.ErrDeleted
	}
	if s.Unpublished && c.host.Publish(ctx, s.Group) != nil {
		return undecided, nil
	}
	nodes := nodesOf(&s.Config)
	if s.Config.Index > hint.NodesAt && !sameSet(nodes, hint.Nodes) {
		c.hints.add(*s)
	}
	// Being in the hint is not enough: it may be from the middle of a move that took us away.
	if !doubted && sameSet(nodes, hint.Nodes) && slices.Contains(s.Config.Want, c.self.Name) {
		return wanted, nil
	}
	config, _, err := c.confirm(ctx, route.Route{Group: s.Group, Nodes: union(hint.Nodes, nodes)})
	switch {
	case err != nil:
		return undecided, err
	case slices.Contains(config.Want, c.self.Name):
		return wanted, nil
	case slices.Contains(config.Nodes(), c.self.Name):
		return undecided, nil
	}
	return garbage, nil
}
