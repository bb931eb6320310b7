package saver

import (
	"context"
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

const (
	// releaseEvery is how often the node is told what has been saved, since a move waits for that.
	releaseEvery = time.Second
	// giveUpAfter is how long a database may be unsaved before nothing is kept for it, as when the store hangs.
	giveUpAfter = time.Minute
	// uploadPatience is how long writes may wait for one upload, or for a leader to answer.
	// They wait only probePatience for a store that does not even give the key.
	uploadPatience, probePatience = 10 * time.Second, 3 * time.Second
	// maxAsked bounds the groups of one question to other nodes.
	maxAsked = 1 << 14
)

// retain has the node's replicas keep all that is unsaved, for as long as the store is not known to be away. It
// leaves that so when it ends, since a stop must keep it too.
func (s *Saver) retain(ctx context.Context) {
	for {
		retention, released := commit.BestEffort, map[uint64]uint64{}
		s.mu.Lock()
		s.awake.note()
		if s.storeWorks(giveUpAfter) {
			retention = commit.UntilReleased
		}
		for group, d := range s.databases {
			if index := d.releasable(); index > d.released {
				released[group], d.released = index, index
			}
		}
		s.mu.Unlock()
		s.o.Source.Retain(retention)
		if len(released) > 0 {
			s.o.Source.Release(released)
		}
		if !sleep(ctx, releaseEvery) {
			return
		}
	}
}

// storeWorks reports whether the store is not known to be away, given how long its first answer may take. It needs s.mu.
func (s *Saver) storeWorks(patience time.Duration) bool {
	key := s.chores[readingKey]
	switch {
	case key.ended.IsZero():
		return time.Since(s.started) < patience
	case s.barred && time.Since(s.started) > giveUpAfter:
		return false
	}
	return key.err == nil && s.conflict == nil && s.chores[uploading].err == nil
}

// stalled reports whether it is no use to wait for the node's uploads: they fail or hang, or the spool has a backlog.
// It needs s.mu.
func (s *Saver) stalled() bool {
	exceeds := func(waited, patience time.Duration) bool { return min(waited, s.awake.lasted()) > patience }
	hangs := exceeds(max(s.chores[uploading].runsFor(), s.chores[resending].runsFor()), uploadPatience) ||
		exceeds(s.chores[readingKey].runsFor(), probePatience)
	stuck := s.urged.lasts() && exceeds(time.Since(s.urged.since), uploadPatience) // as a new leader is, whose mends hang
	backlog := len(s.queue) > 0 && !s.queue[0].Unspooled && exceeds(time.Since(s.queue[0].began), uploadPatience)
	return !s.storeWorks(uploadPatience) || hangs || stuck || backlog && !s.resuming()
}

// awake is how long the process has run without a pause. The time of one says nothing of the store.
type awake struct{ since, seenAt time.Time }

// note must be called every releaseEvery.
func (a *awake) note() {
	if a.paused() {
		a.since = time.Now()
	}
	a.seenAt = time.Now()
}

func (a awake) paused() bool { return !a.seenAt.IsZero() && time.Since(a.seenAt) >= probePatience }

func (a awake) lasted() time.Duration {
	if a.paused() {
		return 0
	}
	return time.Since(a.since)
}

// lacksAfter returns the index from which a mend would continue the database's chain, given all the time it needs.
func (d *database) lacksAfter() uint64 {
	if noChain := !d.plan.doneAt.IsZero() && d.base != soundBase; noChain {
		return max(d.head.Index, d.now.Index)
	}
	return d.head.Index
}

// releasable returns an index up to which no log need keep the database's entries.
func (d *database) releasable() uint64 {
	if d.has(d.now.Point) || min(time.Since(d.since), time.Since(d.fileSavedAt)) > giveUpAfter {
		return max(d.head.Index, d.now.Index)
	}
	return d.lacksAfter()
}

// hasLastingHole reports whether no replica has what follows the chain's head, since they have let go during an outage.
// Only an earlier leader's late pack could bring that, and no write should wait for one. One failure may be a race.
func (d *database) hasLastingHole() bool { return d.failedMends > 1 }

// A Question asks the leaders of some groups how far their logs are releasable.
type Question struct {
	Groups []uint64
	// Saved asks instead how far they are saved, which leaves out what a leader has given up waiting for.
	Saved bool
	// Urgent says that writes may wait for the answer. A leader then saves at once, and releases all if it cannot.
	// It is sent from version 4 on.
	Urgent bool `json:",omitempty"`
}

// Answer returns those indexes by group, for the groups that the node leads.
func (s *Saver) Answer(q Question) map[uint64]uint64 {
	s.mu.Lock()
	if q.Urgent && s.stalled() {
		s.mu.Unlock()
		return s.giveUp(q.Groups)
	}
	defer s.mu.Unlock()
	indexes := map[uint64]uint64{}
	for _, group := range q.Groups {
		switch d := s.databases[group]; {
		case d == nil:
		case q.Saved:
			indexes[group] = d.lacksAfter()
		case q.Urgent && d.hasLastingHole():
			indexes[group] = max(d.head.Index, d.now.Index)
		default:
			indexes[group] = d.releasable()
		}
	}
	if q.Urgent && len(indexes) > 0 {
		s.hurry()
	}
	return indexes
}

// An urging is the urgent questions that a node has had without a pause.
type urging struct {
	lastAt time.Time
	// since is when they began, or when the node last saved anything if that is later.
	since time.Time
}

func (u urging) lasts() bool { return time.Since(u.lastAt) < probePatience }

// hurry has a pack made unless one is on its way, and finds out whether the store is there if nothing gets saved.
// It needs s.mu.
func (s *Saver) hurry() {
	if !s.urged.lasts() || s.barred {
		s.urged.since = time.Now()
	}
	if s.urged.lastAt = time.Now(); len(s.queue) == 0 {
		s.packNow.ring()
	}
	if min(time.Since(s.urged.since), time.Since(s.chores[readingKey].began)) > retryAfter {
		s.checkKeyNow.ring()
	}
}

// giveUp returns the last entries of those of some groups that the node leads. It needs no archive.
func (s *Saver) giveUp(groups []uint64) map[uint64]uint64 {
	led, indexes := map[uint64]uint64{}, map[uint64]uint64{}
	for _, r := range s.o.Source.Replicas() {
		if r.Current {
			led[r.Group] = r.Applied
		}
	}
	for _, group := range groups {
		if applied, ok := led[group]; ok {
			indexes[group] = applied
		}
	}
	return indexes
}

// releaseFollowers asks the leaders about the replicas that have kept something.
func (s *Saver) releaseFollowers(ctx context.Context) {
	for sleep(ctx, packEvery) {
		s.releaseOwnDatabases()
		var asked []uint64
		s.mu.Lock()
		for group, p := range s.replicas {
			if p.retains && p.tenant && s.databases[group] == nil && len(asked) < maxAsked {
				asked = append(asked, group)
			}
		}
		s.mu.Unlock()
		if len(asked) > 0 {
			s.o.Source.AskLeaders(ctx, Question{Groups: asked}, s.o.Source.Release)
		}
	}
}

// releaseOwnDatabases lets go of the cluster's, whose changes are not saved.
func (s *Saver) releaseOwnDatabases() {
	released := map[uint64]uint64{}
	s.mu.Lock()
	for group, p := range s.replicas {
		if p.retains && !p.tenant {
			released[group] = math.MaxUint64
		}
	}
	if s.mu.Unlock(); len(released) > 0 {
		s.o.Source.Release(released)
	}
}
