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

// releasable returns an index up to which no mend will need the database's entries.
func (d *database) releasable() uint64 {
	noChain := !d.plan.doneAt.IsZero() && d.base != soundBase
	if d.has(d.now.Point) || noChain || min(time.Since(d.since), time.Since(d.fileSavedAt)) > giveUpAfter {
		return max(d.head.Index, d.now.Index)
	}
	return d.head.Index
}

// Releasable returns those indexes by group, for the groups that the node leads.
func (s *Saver) Releasable(groups []uint64) map[uint64]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	indexes := map[uint64]uint64{}
	for _, group := range groups {
		if d := s.databases[group]; d != nil {
			indexes[group] = d.releasable()
		}
	}
	return indexes
}

// releaseFollowers asks the leaders about the replicas that have kept something.
func (s *Saver) releaseFollowers(ctx context.Context) {
	for sleep(ctx, packEvery) {
		var asked []uint64
		released := map[uint64]uint64{}
		s.mu.Lock()
		for group, p := range s.replicas {
			switch {
			case !p.retains:
			case !p.tenant:
				released[group] = math.MaxUint64
			case s.databases[group] == nil && len(asked) < maxAsked:
				asked = append(asked, group)
			}
		}
		s.mu.Unlock()
		if len(released) > 0 {
			s.o.Source.Release(released)
		}
		if len(asked) > 0 {
			s.o.Source.AskLeaders(ctx, asked, s.o.Source.Release)
		}
	}
}
