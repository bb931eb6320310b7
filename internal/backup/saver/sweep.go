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

// sweepRest runs on every node, since any may become the steward.
func (s *Saver) sweepRest(ctx context.Context) {
	for last := time.Now(); sleep(ctx, packEvery) && s.await(ctx, s.mayWrite); {
		keep := s.o.Source.Keep()
		if time.Since(last) >= min(sweepRestEvery, keep) && s.attempt(sweeping, func() error {
			if !s.o.Source.Steward() {
				return nil
			}
			return s.archive.Catalog().SweepRest(ctx, keep, s.o.Source.Ended)
		}) == nil {
			last = time.Now()
		}
	}
}
