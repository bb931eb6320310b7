package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// adopt carries out --applied-through. It must reach every database before any file is submitted, but for those that
// an earlier run has left alone. That run has released its files without trying them, so the trial comes now.
func (m *migrator) adopt(ctx context.Context, l migrate.Listing) error {
	names, err := m.allDatabases(ctx)
	if err != nil {
		return err
	}
	failures, err := m.failures(ctx, l)
	if err != nil {
		return err
	}
	var waiting []string
	for _, f := range failures {
		if f.LeftAlone() && len(l.Migrations) > len(m.past) {
			waiting = append(waiting, f.Database)
		}
	}
	if m.only != nil {
		names = slices.DeleteFunc(names, func(name string) bool {
			_, waits := slices.BinarySearch(waiting, name)
			return waits && !slices.Contains(m.only, name)
		})
	} else if len(waiting) > 0 && !m.resume {
		if len(failures) == len(waiting) && len(waiting) > migrate.Canaries {
			failures, err = m.tryOn(ctx, l, waiting[:migrate.Canaries])
		}
		if err = cmp.Or(err, failedTrial(failures)); err != nil {
			return err
		}
	}
	return m.record(ctx, names)
}

// tryOn returns all failures once the job has reached some databases that were left alone.
func (m *migrator) tryOn(ctx context.Context, l migrate.Listing, names []string) ([]migrate.Failure, error) {
	if err := m.record(ctx, names); err != nil {
		return nil, err
	}
	if err := m.RetryMigration(ctx, l.Migrations[len(l.Migrations)-1]); err != nil {
		return nil, err
	}
	attached := *m
	attached.detach = false
	l, err := attached.await(ctx)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(l.Migrations, isRunning) {
		return nil, exitError{exitPartial, errors.New("the databases of the trial are unavailable; run this again")}
	}
	return m.failures(ctx, l)
}

func failedTrial(failures []migrate.Failure) error {
	for _, f := range failures {
		if !f.LeftAlone() {
			return exitError{exitPartial, fmt.Errorf("%s failed its trial on %s: %s\nThe other databases are still left "+
				"alone; mend that one and run 'flotilla migrate --retry' first, or add --resume to go on, or see --withdraw",
				f.Migration, f.Database, printable(f.Message))}
		}
	}
	return nil
}

func (m *migrator) record(ctx context.Context, names []string) error {
	count := 0
	failed, err := fleetJob[bool]{
		label: "Recording", parallel: 16,
		work: func(ctx context.Context, name string) (bool, error) {
			adopted, err := m.Adopt(ctx, migrate.Adoption{Database: name, Applied: m.past, Amend: slices.Contains(m.amend, name)})
			if client.NotFound(err) {
				return false, nil
			}
			return adopted, err
		},
		collect: func(_ string, adopted bool) error {
			if adopted {
				count++
			}
			return nil
		},
	}.run(ctx, m.remote, names)
	fmt.Fprintf(m.errs, "Recorded %s as applied in %s with tables and no record.\n",
		plural(len(m.past), "migration"), plural(count, "database"))
	if err = cmp.Or(err, someFailed(failed, len(names))); err != nil {
		return fmt.Errorf("%w\nNo file was submitted; run this again", err)
	}
	return nil
}
