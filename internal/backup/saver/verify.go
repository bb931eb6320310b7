package saver

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// Unasked, a node reads chains back at readBackRate bytes a second, and none more often than daily. That
// goes through 40 GB in a week. Downloads may be charged for, which is why it is no faster.
const readBackRate = 64 << 10

// Every chain is looked for anew within planAgain, some each minute, and reportSample more for a report.
// Each takes a listing, which may be charged for. So a node with many looks for one a minute, and all within planAtLatest.
const planAgain, planAtLatest, reportSample = time.Hour, 7 * day, 8

// planInTurn needs s.mu.
func (s *Saver) planInTurn() {
	count := time.Duration(max(len(s.databases), 1))
	each := min(max(planAgain/count, watchEvery), planAtLatest/count)
	due := time.Since(s.plannedUpTo) / each
	s.plannedUpTo = s.plannedUpTo.Add(due * each)
	s.planOldest(int(due))
}

// planOldest has the chains looked for anew that have gone longest without. It needs s.mu.
func (s *Saver) planOldest(count int) {
	all := slices.SortedFunc(maps.Values(s.databases), func(a, b *database) int { return a.plan.doneAt.Compare(b.plan.doneAt) })
	for _, d := range all[:min(count, len(all))] {
		d.wantPlan()
	}
}

// readBack finds the damage that no listing shows. It does not mark a database busy, since it takes long.
func (s *Saver) readBack(ctx context.Context) {
	var next time.Time // when the reads so far have been paid for
	list := worklist{order: verifyOrder, due: func(d *database, now time.Time) bool {
		unasked := now.After(next) && now.Sub(d.since) > time.Hour && (now.Sub(d.verifiedAt) > day || d.drillDue())
		return (d.awaits(s.verifyFrom) || unasked) && d.plan.wantedAt.IsZero()
	}}
	for {
		var d *database
		var since time.Time
		var drill bool
		if !s.await(ctx, func() bool {
			d, since = list.take(s, time.Now()), s.verifyFrom
			drill = d != nil && (d.drillDue() || d.awaits(s.drillFrom))
			return d != nil
		}) {
			return
		}
		began := time.Now()
		if s.attempt(readingBack, func() error {
			size, err := s.verify(ctx, d, since, drill)
			rate := int64(readBackRate)
			if drill {
				rate = drillRate
			}
			next = time.Now().Add(time.Second + time.Duration(size/rate)*time.Second)
			return err
		}) != nil {
			sleep(ctx, retryAfter)
			continue
		}
		s.update(func() { d.verifiedAt = began })
	}
}

func verifyOrder(a, b *database) int {
	return cmp.Or(trueFirst(a.drillDue(), b.drillDue()), a.verifiedAt.Compare(b.verifiedAt))
}

// Secure returns nil once all of a database so far has been read back, after it has been saved anew if need be.
func (s *Saver) Secure(ctx context.Context, group uint64) error {
	const attempts = 4
	err := errors.New("it cannot be saved now")
	d, present := s.sight(group)
	for i := 0; i < attempts && d != nil; i++ {
		var saved bool
		var known loss
		s.update(d.wantPlan)
		s.packNow.ring()
		waiting, cancel := context.WithTimeout(ctx, giveUpAfter)
		s.await(waiting, func() bool {
			saved, known = d.base == soundBase && d.plan.wantedAt.IsZero() && d.has(present.now.Point), d.lost
			return saved || s.databases[group] != d || !s.mayWrite()
		})
		if cancel(); !saved {
			break
		}
		if _, err = s.verify(ctx, d, time.Now(), false); err != nil { // a download may have broken off
			continue
		}
		s.mu.Lock()
		found := d.lost
		s.mu.Unlock()
		if found == known {
			return nil
		}
		err = errors.New(found.what)
	}
	return err
}

// noteDamage has a database saved again, one of whose objects cannot be read.
func (s *Saver) noteDamage(ctx context.Context, d *database, o backup.Object, cause error) error {
	if err := s.noteLoss(ctx, d, o, cause); err != nil {
		return err
	}
	s.update(func() {
		if d.wantPlan(); o.Kind != backup.Document && d.base == soundBase {
			d.base = brokenOff
		}
		if o.Packed() {
			s.lostPack = d.lost
		}
	})
	s.tidyNow.ring()
	return nil
}

// verify reads a database's last chain and document, and returns their size. A drill alone would go round damage.
func (s *Saver) verify(ctx context.Context, d *database, since time.Time, drill bool) (size int64, _ error) {
	s.mu.Lock()
	packs, head := s.packs, d.head
	s.mu.Unlock()
	h, err := packs.History(ctx, d.Database, since)
	if err == nil && h.Partial && head.Index > 0 && !reaches(h, head) { // the view is old, or the database has come from another cell
		since = time.Now()
		if h, err = packs.History(ctx, d.Database, since); err == nil && !reaches(h, head) {
			packs = s.farPacks
			h, err = packs.History(ctx, d.Database, since)
		}
	}
	if err != nil {
		return 0, err
	}
	size, acquitted, err := h.Acquit(ctx, s.archive)
	if acquitted {
		s.update(d.wantPlan)
	}
	if err != nil {
		return size, err
	}
	for _, o := range h.Latest() {
		if o.LostAt != 0 {
			continue
		}
		size += o.Size
		switch err := s.archive.Check(ctx, o); {
		case o.Packed() && errors.Is(err, store.ErrNotFound): // it has been regrouped, or its node will tell
		case errors.Is(err, backup.ErrDamaged):
			if err := s.noteDamage(ctx, d, o, err); err != nil {
				return size, err
			}
			drill = false // its failure is known, and it is due again once there is a new base
		case err != nil:
			return size, err
		}
	}
	if drill {
		err = s.drill(ctx, d, h, packs, since)
	}
	return size, err
}
