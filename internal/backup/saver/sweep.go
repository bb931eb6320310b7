package saver

import (
	"context"
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// sweepRestEvery is how often a steward sweeps what no leader does.
const sweepRestEvery = time.Hour

// sweep deletes what has expired of a database.
func (s *Saver) sweep(ctx context.Context, d *database, was database) error {
	kept, err := s.archive.Sweep(ctx, was.Database, s.o.Source.Keep())
	if errors.Is(err, backup.ErrDamaged) && kept.Key != "" {
		err = s.noteDamage(ctx, d, kept, err)
	}
	if err == nil {
		s.update(func() {
			d.expired, d.sweptAt = false, time.Now()
			d.wantPlan()
		})
	}
	return err
}

// sweepRest runs on every node, since any may become the steward. The databases that have ended take a listing each.
func (s *Saver) sweepRest(ctx context.Context) {
	restAt, endedAt := time.Now(), time.Now()
	for sleep(ctx, packEvery) && s.await(ctx, s.mayWrite) {
		keep, a := s.o.Source.Keep(), s.archive.Catalog()
		sweep := func(last *time.Time, every time.Duration, do func() error) {
			if time.Since(*last) >= every && s.attempt(sweeping, func() error {
				if !s.o.Source.Steward() {
					return nil
				}
				return do()
			}) == nil {
				*last = time.Now()
			}
		}
		sweep(&restAt, min(sweepRestEvery, keep), func() error {
			return errors.Join(a.SweepRest(ctx, keep, s.o.Source.Ended), a.SweepErased(ctx, keep, s.o.allForget))
		})
		sweep(&endedAt, min(day, keep/4), func() error { return a.SweepEnded(ctx, keep) })
	}
}
