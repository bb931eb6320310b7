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
	// maxAsked bounds the groups of one question to other nodes.
	maxAsked = 1 << 14
)

// retain has the node's replicas keep all that is unsaved, for as long as the store is not known to be away. It
// leaves that so when it ends, since a stop must keep it too.
func (s *Saver) retain(ctx context.Context) {
	for {
		retention, released := commit.BestEffort, map[uint64]uint64{}
		s.mu.Lock()
		works := s.mayWrite() && s.chores[uploading].err == nil
		if s.chores[readingKey].ended.IsZero() { // it has not answered since the start
			works = time.Since(s.started) < giveUpAfter
		}
		if works {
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

// A Question asks the leaders of some groups how far their logs are releasable.
type Question struct {
	Groups []uint64
	// Saved asks instead how far they are saved, which leaves out what a leader has given up waiting for.
	Saved bool
}

// Answer returns those indexes by group, for the groups that the node leads.
func (s *Saver) Answer(q Question) map[uint64]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	indexes := map[uint64]uint64{}
	for _, group := range q.Groups {
		if d := s.databases[group]; d != nil && q.Saved {
			indexes[group] = d.lacksAfter()
		} else if d != nil {
			indexes[group] = d.releasable()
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
