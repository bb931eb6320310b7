package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

func (r *remote) retireNames(ctx context.Context, names []string) error {
	for some := range slices.Chunk(names, migrate.MaxRetired) {
		done, err := r.RetireMigrations(ctx, some)
		if err != nil {
			return err
		}
		r.warnUnsaved(done)
		fmt.Fprintf(r.errs, "Retired %s.\n", printable(strings.Join(some, ", ")))
	}
	return nil
}

// runRetire carries out --retire. A name that is listed as withdrawn is sent too, since the backup may lack that.
func (m *migrator) runRetire(ctx context.Context) error {
	var names []string
	for _, given := range m.retire {
		name := migrate.NameOf(strings.TrimSpace(given))
		if slices.ContainsFunc(m.files, func(file migrate.Migration) bool { return file.Name == name }) {
			return fmt.Errorf("%s has a file here, so no name was retired", name)
		}
		names = append(names, name)
	}
	slices.SortStableFunc(names, migrate.Compare)
	return m.retireNames(ctx, names)
}

// checkOwnTables refuses new files if an application may have run them already. The job checks that too,
// but begins before it has them all. A database that does not answer now is left to it.
func (m *migrator) checkOwnTables(ctx context.Context, plan []migrate.Submission) error {
	if len(plan) < 2 || m.past != nil || !migrate.MustBeJudgedTogether(plan) {
		return nil
	}
	names, err := m.allDatabases(ctx)
	if err != nil {
		return err
	}
	var found atomic.Pointer[error]
	work.Each(names, migrate.Sampled, func(_ int, name string) {
		if found.Load() != nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, doubtPatience)
		defer cancel()
		outcome, _ := m.Rehearse(ctx, migrate.Rehearsal{Database: name, Migrations: m.files, CheckOnly: true})
		if outcome.MadeByItsApplication() {
			err := fmt.Errorf("nothing was changed: %s would be %s", name, printable(outcome.Error))
			found.Store(&err)
		}
	})
	if refusal := found.Load(); refusal != nil {
		return *refusal
	}
	return ctx.Err()
}
