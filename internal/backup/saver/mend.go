package saver

import (
	"context"
	"errors"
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

// mend has what a chain lacks sent from any node that has it, or else orders a base.
func (s *Saver) mend(ctx context.Context, d *database, was database) error {
	o, err := s.mendFromAny(ctx, was.Group, was.head)
	if err != nil {
		return err
	}
	s.mu.Lock()
	early := min(time.Since(d.since), time.Since(s.awayAt)) < handoverTime
	s.mu.Unlock()
	last := !early && time.Since(was.plan.doneAt) < 2*packEvery // it has just looked for other nodes' packs
	if o == nil && last {
		o = s.o.Source.MendFromFormer(ctx, was.Group, was.head)
	}
	s.update(func() {
		if o != nil {
			d.mended(*o)
			s.urged.since = time.Now()
			return
		}
		d.wantPlan()
		afterOutage := time.Since(s.awayAt) < handoverTime
		if afterOutage {
			d.failedMends++
		}
		if d.plan.lastResort = true; early || afterOutage {
			d.resumeAt = time.Now().Add(retryAfter)
		} else if last {
			d.base = brokenOff
		}
	})
	return nil
}

// mendFromAny is MendFrom on any replica. The node's own log is the shortest if the database has just moved here.
func (s *Saver) mendFromAny(ctx context.Context, group uint64, head backup.Point) (*backup.Object, error) {
	o, err := s.MendFrom(ctx, group, head)
	if err == nil && o == nil {
		o = s.o.Source.MendElsewhere(ctx, group, head)
	}
	return o, err
}

func (d *database) mended(o backup.Object) {
	d.ahead, d.unlisted = slices.Insert(d.ahead, 0, o), true
	d.bytes, d.logged = d.bytes+o.Size, d.logged+o.Size
	d.extend()
}

// saveChanges brings a chain to the confirmed present, as far as the buffer and the log allow. That must precede its
// next base. Only the newest base's chain is mended, so a crash would leave a gap before it for good. And readers
// take the base's time as proof that no earlier write is still on its way.
func (s *Saver) saveChanges(ctx context.Context, d *database) error {
	if err := s.o.Source.Confirm(ctx, d.Group); err != nil {
		return err
	}
	led, present := s.sight(d.Group)
	if led != d {
		return errors.New("the node no longer leads it")
	}
	to := present.now.Point
	head := func() backup.Point {
		s.mu.Lock()
		defer s.mu.Unlock()
		return d.head
	}
	if !head().Reaches(to) {
		if err := s.Flush(ctx); err != nil {
			return err
		}
	}
	for from := head(); !from.Reaches(to); from = head() {
		o, err := s.mendFromAny(ctx, d.Group, from)
		if err == nil && o == nil {
			o = s.o.Source.MendFromFormer(ctx, d.Group, from)
		}
		if err != nil || o == nil || !o.Continues(from) {
			return err
		}
		s.update(func() { d.mended(*o) })
	}
	return nil
}

// MendFrom uploads some changes that continue a chain from the node's replica of a group, which need not
// lead, or from the reserve, which outlasts the replica. It returns nil if neither has any.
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
	run, done, err := s.readChanges(ctx, group, head.Index, joins, nil)
	defer done()
	put := func() (backup.Object, error) { return s.archive.PutLog(ctx, head, run) }
	if err != nil || !joins(run) {
		var kept backup.Reserved
		kept, err = s.reserve.Read(ctx, group, head)
		run, put = kept.Run, func() (backup.Object, error) { return s.archive.PutReserved(ctx, head, kept) }
	}
	if err == nil && s.contradicts(run.From, head) {
		return nil, s.declareConflict(fmt.Errorf("it has another state of group %016x at index %d than this cluster "+
			"has committed", group, head.Index))
	}
	if err != nil || run.Size == 0 || !joins(run) {
		return nil, nil
	}
	o, err := put()
	return &o, err
}

// contradicts reports whether what a log knows of one of its entries shows that a chain ends in another history.
func (s *Saver) contradicts(logged commit.Position, head backup.Point) bool {
	otherFile := logged.File != (pages.Version{}) && s.archive.Point(logged).Content != head.Content
	otherTerm := logged.Term != 0 && head.Changed == head.Index && logged.Term != head.Term
	return logged.Index == head.Index && (otherFile || otherTerm)
}

// readChanges is [Source.ReadChanges] for one change at least, if there is any and its start is of use. The caller
// must call done when it no longer needs the run. It waits for another large read only until giveUp is closed.
func (s *Saver) readChanges(ctx context.Context, group, after uint64, ofUse func(*commit.Run) bool, giveUp <-chan struct{}) (
	_ *commit.Run, done func(), _ error) {
	run, err := s.o.Source.ReadChanges(ctx, group, after, mendBytes)
	if err != nil || run.Size > 0 || !ofUse(run) {
		return run, func() {}, err
	}
	if !s.largeMend.lockUnless(giveUp) {
		return nil, func() {}, errors.New("a large change is on its way to the store")
	}
	run, err = s.o.Source.ReadChanges(ctx, group, after, largeMendBytes)
	return run, s.largeMend.Unlock, err
}
