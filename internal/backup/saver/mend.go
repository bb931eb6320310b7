package saver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/pages"
)

const (
	// A mend reads mendBytes of the log. If no change ends within those, one mend at a time reads
	// enough for the largest.
	mendBytes, largeMendBytes = 4 << 20, 320 << 20
	// handoverTime is how long the last leader's last pack is waited for, before a hole counts as a gap.
	handoverTime = 3 * packEvery
)

// mend has what a chain lacks sent from any replica's log, or else orders a base. The node's own log is
// the shortest if the database has just moved here.
func (s *Saver) mend(ctx context.Context, d *database, was database) error {
	o, err := s.MendFrom(ctx, was.Group, was.head)
	if err != nil {
		return err
	}
	if o == nil {
		o = s.o.Source.MendElsewhere(ctx, was.Group, was.head)
	}
	s.update(func() {
		if o != nil {
			d.ahead = slices.Insert(d.ahead, 0, *o)
			d.bytes, d.logged = d.bytes+o.Size, d.logged+o.Size
			d.extend()
			return
		}
		d.wantPlan()
		if d.plan.lastResort = true; min(time.Since(d.since), time.Since(s.awayAt)) < handoverTime {
			d.resumeAt = time.Now().Add(retryAfter)
		} else if time.Since(was.plan.doneAt) < 2*packEvery { // it has just looked for other nodes' packs
			d.base = brokenOff
		}
	})
	return nil
}

// MendFrom uploads some changes that continue a chain from the node's replica of a group, which need not
// lead. It returns nil if the log has none.
func (s *Saver) MendFrom(ctx context.Context, group uint64, head backup.Point) (*backup.Object, error) {
	s.mu.Lock()
	may := s.mayWrite()
	s.mu.Unlock()
	if s.Archive() == nil || !may {
		return nil, nil
	}
	joins := func(run *commit.Run) bool {
		return run.From.Index == head.Index || head.Lasts(s.archive.Point(run.From))
	}
	run, err := s.o.Source.ReadChanges(ctx, group, head.Index, mendBytes)
	if err == nil && run.Size == 0 && joins(run) {
		s.largeMend <- struct{}{}
		defer func() { <-s.largeMend }()
		run, err = s.o.Source.ReadChanges(ctx, group, head.Index, largeMendBytes)
	}
	if err == nil && run.From.Index == head.Index && run.From.File != (pages.Version{}) &&
		s.archive.Point(run.From).Content != head.Content {
		return nil, s.declareConflict(fmt.Errorf("it has another state of group %016x at index %d than this cluster "+
			"has committed", group, head.Index))
	}
	if err != nil || run.Size == 0 || !joins(run) {
		return nil, nil
	}
	o, err := s.archive.PutLog(ctx, head, run)
	return &o, err
}
