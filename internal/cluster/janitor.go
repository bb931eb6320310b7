package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/multiraft"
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
	// setAside wakes the review of the copies that this node has set aside.
	setAside bell
	// troubles holds why the last check of a group did not settle it, if that is worth a word.
	troubles map[uint64]error
}

type chore struct {
	at      time.Time
	doubted bool // ask the group's leader even if the directory sees nothing wrong
}

func (j *janitor) init() {
	j.due, j.wake, j.setAside = map[uint64]chore{}, newBell(), newBell()
	j.troubles = map[uint64]error{}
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

// note takes the outcome of some checks, and returns one of the troubles that remain, or nil. A
// chore with no replica among them was for one that has gone.
func (j *janitor) note(chores map[uint64]chore, checked []multiraft.Status, troubles []error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for group := range chores {
		delete(j.troubles, group)
	}
	for i, s := range checked {
		if delete(j.troubles, s.Group); troubles[i] != nil {
			j.troubles[s.Group] = troubles[i]
		}
	}
	for _, err := range j.troubles {
		return err
	}
	return nil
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
			c.janitor.setAside.ring() // the engine sets copies aside too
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
