package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

const migrateHelp = `Applies the numbered .sql files in DIR to every database, in order. They may be
those of drizzle-kit, Prisma, goose, dbmate, sql-migrate, Flyway or golang-migrate; no undo half runs.
A database gets each file exactly once, in one transaction. Run it again as you add files.
Exit code 0 means that every database has every file; 3, that some do not, and it says why.

A new file is first tried on a few databases, and the job pauses if one of them fails. Then edit
the file and run the command again, or mend the database and add --retry, or add --resume to go
on without it. Later failures are listed and do not stop the rest. With --only, you name the
databases of that trial, and the job pauses after them in any case.

A database that another tool has migrated is left alone until --applied-through says how far.
One that has had a migration which the cluster does not know gets no further file, until that
file is put back or --retire names it.

The job runs in the cluster, so it outlives this command. Databases that are created or imported
later are migrated as they arrive. Without DIR, the command lists the cluster's migrations.
docs/guides/migrate.md shows how to undo a bad one.`

const (
	// doubtPatience is how long the command waits to learn whether a failed trial changed anything.
	doubtPatience = 15 * time.Second
	// warningPatience is short, since the check needs every cell and a creation only its own.
	warningPatience = 2 * time.Second
)

// A migrator is one run of the migrate command.
type migrator struct {
	*remote
	dryRun, retry, resume, detach    bool
	skip, only, amend, retire        []string
	withdraw, hold, release, applied string
	appliedThrough                   string
	stallTimeout                     time.Duration

	files   []migrate.Migration
	warning string         // the node's, if the backup lacks this run's last release or resumption
	past    []migrate.Mark // what --applied-through says; nil without it
	done    []string       // what this run has changed so far
}

func newMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate [DIR]",
		Short: "Change the schema of every database",
		Long:  migrateHelp,
		Example: `  flotilla migrate migrations/ --dry-run    # 001_tables.sql, 002_memo.sql, ...
  flotilla migrate migrations/
  flotilla migrate --retry
  flotilla migrate --withdraw 002_memo`,
		Args: cobra.MaximumNArgs(1),
	}
	m := &migrator{remote: newRemote(cmd)}
	cmd.RunE = m.remote.run(m.run)
	flags := cmd.Flags()
	// Finds the databases that would fail, and is off because it migrates none. Run it before each
	// release. It has no gain to measure. See journal/decisions/migrations.md.
	flags.BoolVar(&m.dryRun, "dry-run", false, "run the files on every database, and roll back")
	// These two let a job go on. They are off because it stopped for a person to look: give them
	// once the cause is mended or accepted. They have no gain to measure. See journal/decisions/migrations.md.
	flags.BoolVar(&m.retry, "retry", false, "try again on the databases that failed")
	flags.BoolVar(&m.resume, "resume", false, "let a paused migration go on to the other databases")
	flags.StringSliceVar(&m.skip, "skip", nil,
		"count as applied the migration that this `database` failed, then retry")
	// Frees the terminal, and is off because exit 0 then says only that the job began. Give it if
	// something else watches the job. It has no gain to measure. See journal/decisions/migrations.md.
	flags.BoolVar(&m.detach, "detach", false, "start the job and do not wait for it")
	flags.DurationVar(&m.stallTimeout, "stall-timeout", 5*time.Minute,
		"stop waiting when the job has reached no database for this long; 0 waits for ever")
	flags.StringVar(&m.withdraw, "withdraw", "",
		"give this `migration` to no further database, new and imported ones included")
	flags.StringVar(&m.hold, "hold", "",
		"give no migration to this `database`, which need not exist yet")
	flags.StringVar(&m.release, "release", "", "end the hold on this `database`, which catches up")
	flags.StringVar(&m.applied, "applied", "", "list the migrations that this `database` has had")
	flags.StringSliceVar(&m.only, "only", nil,
		"give new files only to these `databases`, and pause until --resume")
	flags.StringVar(&m.appliedThrough, "applied-through", "", "the last `migration`, or none, "+
		"that the databases with tables and no record of any have had")
	flags.StringSliceVar(&m.amend, "amend", nil,
		"let --applied-through correct an earlier one for these `databases`")
	flags.StringSliceVar(&m.retire, "retire", nil,
		"declare that these `migrations`, which databases have had elsewhere, are gone for good, then retry")
	cmd.MarkFlagsMutuallyExclusive("amend", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("applied-through", "withdraw", "hold", "release", "applied")
	cmd.MarkFlagsMutuallyExclusive("only", "resume", "withdraw", "hold", "release", "applied")
	for _, other := range []string{"retry", "resume", "skip", "detach", "retire"} {
		cmd.MarkFlagsMutuallyExclusive("dry-run", "withdraw", "hold", "release", "applied", other)
	}
	// An empty value, as from an unset variable, must not turn the command into a mere listing.
	cmd.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range []string{"withdraw", "hold", "release", "applied"} {
			if f := flags.Lookup(name); f.Changed && (f.Value.String() == "" || flags.NArg() > 0) {
				return usageErrorf("--%s takes a name, and no directory", name)
			}
		}
		if flags.Changed("only") && (len(m.only) == 0 || flags.NArg() == 0) {
			return usageErrorf("--only takes the names of databases, and needs a directory")
		}
		if flags.Changed("retire") && len(m.retire) == 0 {
			return usageErrorf("--retire takes the names of migrations")
		}
		if flags.Changed("amend") && !flags.Changed("applied-through") {
			return usageErrorf("--amend needs --applied-through")
		}
		return nil
	}
	needValues(cmd, "applied-through")
	return cmd
}

func (m *migrator) run(ctx context.Context, args []string) (err error) {
	var folder migrate.Folder
	if len(args) == 1 {
		if folder, err = migrate.ReadDir(args[0]); err != nil {
			return err
		}
		if m.files = folder.Files; folder.Note != "" {
			fmt.Fprintf(m.errs, "Note: %s.\n", printable(folder.Note))
		}
	}
	switch {
	case m.withdraw != "":
		return m.runWithdraw(ctx)
	case m.hold != "":
		return m.runHold(ctx)
	case m.release != "":
		return m.runRelease(ctx)
	case m.applied != "":
		return m.runApplied(ctx)
	case m.dryRun && len(m.files) == 0:
		return usageErrorf("--dry-run needs a directory")
	}
	l, err := m.MigrationListing(ctx)
	if err == nil && len(m.files) > 0 && slices.ContainsFunc(l.Migrations, isInDoubt) {
		l, err = m.await(ctx)
	}
	if err != nil {
		return err
	}
	m.retry = m.retry || m.appliedThrough != "" || m.retire != nil // those that waited for it
	if len(m.files) == 0 && !m.retry && !m.resume && len(m.skip) == 0 {
		return m.reportAll(ctx, l)
	}
	plan, err := m.plan(ctx, folder, l)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if m.dryRun {
		return m.rehearse(ctx, l.Held)
	}
	if err := m.checkOwnTables(ctx, plan); err != nil {
		return err
	}
	if m.only != nil { // those that are waiting get the further databases too
		plan = append(l.Unreleased(m.files), plan...)
	}
	if err := m.start(ctx, l, plan); err != nil {
		if len(m.done) > 0 {
			err = fmt.Errorf("%w\nBefore that, this run %s", err, strings.Join(m.done, ", "))
		}
		return err
	}
	now, err := m.await(ctx)
	if err != nil {
		return fmt.Errorf("%w\nThe job goes on in the cluster; 'flotilla migrate' shows it", err)
	}
	m.noteStrays(l, now)
	return m.reportAll(ctx, now)
}

// plan also works out what --applied-through says.
func (m *migrator) plan(ctx context.Context, folder migrate.Folder, l migrate.Listing) ([]migrate.Submission, error) {
	plan, err := folder.Plan(l)
	if err != nil || m.appliedThrough != "" {
		l.Carried = m.carried(ctx)
		plan, err = folder.Plan(l)
	}
	if err != nil || m.appliedThrough == "" {
		return plan, err
	}
	if m.past, err = migrate.Through(l.Marks(m.files), m.appliedThrough); err != nil {
		return nil, err
	}
	return plan, l.CheckAdoptable(ctx, m.files, m.past)
}

// carried returns the migrations that the first few databases say they have had. The cluster has the last word.
func (m *migrator) carried(ctx context.Context) []string {
	names, _ := m.allDatabases(ctx)
	names = names[:min(len(names), migrate.Sampled)]
	ctx, cancel := context.WithTimeout(ctx, doubtPatience)
	defer cancel()
	applied := make([][]string, len(names))
	work.Each(names, migrate.Sampled, func(i int, name string) { applied[i], _ = m.AppliedMigrations(ctx, name) })
	return slices.Concat(applied...)
}

func (m *migrator) runWithdraw(ctx context.Context) error {
	name := migrate.NameOf(m.withdraw)
	done, err := m.WithdrawMigration(ctx, name)
	if err != nil {
		return err
	}
	return m.reportTakenAway(done, "Withdrew "+name+". No further database starts it; those that have "+
		"it, or are running it, keep it. Later migrations go on without it")
}

func (m *migrator) runHold(ctx context.Context) error {
	done, err := m.HoldMigrations(ctx, m.hold)
	if err != nil {
		return err
	}
	return m.reportTakenAway(done, fmt.Sprintf("%s gets no migration until 'flotilla migrate --release %[1]s'", m.hold))
}

func (m *migrator) runRelease(ctx context.Context) error {
	done, err := m.ReleaseMigrations(ctx, m.release)
	if err != nil {
		return err
	}
	m.noteUnsaved(done)
	l, err := m.await(ctx)
	if err != nil {
		return fmt.Errorf("%s is released, but may not have caught up: %w", m.release, err)
	}
	return m.reportAll(ctx, l)
}

// noteUnsaved says, now and in a later report as JSON, that the backup lacks a change, if it does.
func (m *migrator) noteUnsaved(done client.Revoked) {
	m.warnUnsaved(done)
	m.warning = done.Warning
}

func (m *migrator) runApplied(ctx context.Context) error {
	names, err := m.AppliedMigrations(ctx, m.applied)
	if err != nil || len(names) == 0 && !m.json {
		return err
	}
	return m.report(map[string]any{"applied": names}, "%s", strings.Join(names, "\n"))
}

// start submits the plan, and carries out --retire, --applied-through, --skip, --resume and --retry.
func (m *migrator) start(ctx context.Context, l migrate.Listing, plan []migrate.Submission) error {
	if err := m.runRetire(ctx); err != nil {
		return err
	}
	if m.past != nil {
		if err := m.adopt(ctx, l); err != nil {
			return err
		}
	}
	for _, s := range plan {
		if err := m.Migrate(ctx, s, m.only...); client.Uncertain(err) {
			return fmt.Errorf("%s may have been submitted, but no later file was: %w", s.Name, err)
		} else if err != nil {
			return fmt.Errorf("%s was not submitted, nor any later file: %w", s.Name, err)
		}
		m.done = append(m.done, "submitted "+s.Name)
	}
	if !m.retry && !m.resume && len(m.skip) == 0 {
		return nil
	}
	l, err := m.MigrationListing(ctx)
	if err != nil {
		return err
	}
	if err := m.skipFailed(ctx, l); err != nil {
		return err
	}
	all := l.Migrations
	first := slices.IndexFunc(all, func(s migrate.Status) bool { return isPaused(s) || s.Only > 0 })
	for i := first; m.resume && first >= 0 && i < len(all) && (i == first || all[i].Only > 0); i++ {
		done, err := m.ResumeMigration(ctx, all[i])
		if err != nil {
			return err
		}
		m.noteUnsaved(done)
		m.done = append(m.done, "resumed "+all[i].Name)
	}
	if (m.retry || len(m.skip) > 0) && len(all) > 0 {
		return m.RetryMigration(ctx, all[len(all)-1])
	}
	return nil
}

func (m *migrator) skipFailed(ctx context.Context, l migrate.Listing) error {
	failures, err := m.failures(ctx, l)
	if err != nil {
		return err
	}
	for _, database := range m.skip {
		i := slices.IndexFunc(failures, func(f migrate.Failure) bool {
			return f.Database == database
		})
		if i < 0 {
			return fmt.Errorf("%s has not failed a migration; to keep one from it, see --hold and "+
				"--withdraw", database)
		}
		db, err := m.Identify(ctx, database)
		if err != nil {
			return err
		}
		if err := m.SkipMigration(ctx, l.Status(failures[i].Migration), db); err != nil {
			return err
		}
		m.done = append(m.done, fmt.Sprintf("skipped %s on %s", failures[i].Migration, database))
	}
	return nil
}

func isInDoubt(s migrate.Status) bool { return s.InDoubt > 0 }
func isPaused(s migrate.Status) bool  { return s.State == migrate.StatePaused }
func isRunning(s migrate.Status) bool { return s.State == migrate.StateRunning }

// failures returns every database that has refused one of the migrations.
func (r *remote) failures(ctx context.Context, l migrate.Listing) ([]migrate.Failure, error) {
	if len(l.Migrations) == 0 {
		return []migrate.Failure{}, nil
	}
	return r.MigrationFailures(ctx, l.Migrations[len(l.Migrations)-1].Name)
}

// await returns the listing once no migration is running, or the job has stalled.
func (m *migrator) await(ctx context.Context) (l migrate.Listing, err error) {
	bar := newProgress(m.errs)
	defer bar.clear()
	var last migrate.Status
	movedAt, ranAt := time.Now(), time.Now()
	err = poll(ctx, func() (_ bool, err error) {
		l, err = m.MigrationListing(ctx)
		if err != nil || m.detach {
			return true, err
		}
		i := slices.IndexFunc(l.Migrations, isRunning)
		if i < 0 {
			return !slices.ContainsFunc(l.Migrations, isInDoubt) ||
				time.Since(ranAt) > doubtPatience, nil
		}
		ranAt = time.Now()
		s := l.Migrations[i]
		bar.show(s.Name, s.Total-s.Remaining(), s.Total)
		// Databases that are created meanwhile are done at once, which is no sign of life.
		if s.Name != last.Name || s.Remaining() < last.Remaining() {
			last, movedAt = s, time.Now()
		}
		return m.stallTimeout > 0 && time.Since(movedAt) > m.stallTimeout, nil
	})
	return l, err
}

// noteStrays tells of migrations that have no file, given the listings before and after the job.
func (m *migrator) noteStrays(before, after migrate.Listing) {
	if len(m.files) == 0 {
		return
	}
	for _, s := range before.Migrations {
		same := func(f migrate.Migration) bool { return f.Name == s.Name }
		switch {
		case slices.ContainsFunc(m.files, same):
		case after.Lists(s.Name):
			fmt.Fprintf(m.errs, "Note: %s has no file here, but is still in force; "+
				"--withdraw ends that.\n", s.Name)
		default:
			fmt.Fprintf(m.errs, "Note: %s has no file here, and is no longer in force.\n", s.Name)
		}
	}
}

// warnIfUnmigrated tells of new databases that refused a migration, are left alone or are held. They exist all the
// same, so failing to find out is no error. It counts those that lack a migration which has passed its trial.
func (r *remote) warnIfUnmigrated(ctx context.Context, databases ...string) (failed int) {
	ctx, cancel := context.WithTimeout(ctx, warningPatience)
	defer cancel()
	l, err := r.MigrationListing(ctx)
	failures, unlisted := r.failures(ctx, l)
	if cmp.Or(err, unlisted) != nil {
		fmt.Fprintln(r.errs, "Note: the cluster did not say whether any migration failed; "+
			"'flotilla migrate' shows that.")
	}
	for _, f := range failures {
		if slices.Contains(databases, f.Database) {
			fmt.Fprintf(r.errs, "Warning: %s failed migration %s: %s\n",
				f.Database, f.Migration, printable(f.Message))
			if !isPaused(l.Status(f.Migration)) {
				failed++
			}
		}
	}
	for _, name := range l.Held {
		if slices.Contains(databases, name) {
			fmt.Fprintf(r.errs, "Note: %s is held, and gets no migration.\n", name)
		}
	}
	return failed
}

// someUnmigrated is nil if no database has failed a migration after some act.
func someUnmigrated(failed int, act string) error {
	if failed == 0 {
		return nil
	}
	return exitError{exitPartial, fmt.Errorf("%s failed a migration after the %s; 'flotilla migrate' shows why",
		plural(failed, "database"), act)}
}

// reportAll prints where each migration stands and why any database lacks one.
func (m *migrator) reportAll(ctx context.Context, l migrate.Listing) error {
	failures, err := m.failures(ctx, l)
	if err != nil {
		return err
	}
	if m.json {
		err = printJSON(m.out, struct {
			migrate.Listing
			Failures []migrate.Failure `json:"failures"`
			Warning  string            `json:"warning,omitempty"`
		}{l, failures, m.warning})
	} else {
		err = m.printTables(l, failures)
	}
	if shortfall := m.shortfall(l, failures); err == nil && shortfall != nil {
		return exitError{exitPartial, shortfall}
	}
	return err
}

func (m *migrator) printTables(l migrate.Listing, failures []migrate.Failure) error {
	t := newTable(m.out, "MIGRATION", "STATE", "DONE", "FAILED", "TOTAL")
	for _, s := range l.Migrations {
		t.add(s.Name, s.State, formatCount(s.Done), formatCount(s.Failed), formatCount(s.Total))
	}
	for _, name := range l.Withdrawn {
		t.add(name, migrate.StateWithdrawn, "-", "-", "-")
	}
	err := t.flush()
	if len(l.Held) > 0 {
		fmt.Fprintf(m.out, "\nHeld: %s\n", strings.Join(l.Held, ", "))
	}
	if m.detach && slices.ContainsFunc(l.Migrations, isRunning) {
		fmt.Fprintln(m.out, "\nThe job is started but not finished; 'flotilla migrate' shows it.")
	}
	if err != nil || len(failures) == 0 {
		return err
	}
	fmt.Fprintln(m.out)
	t = newTable(m.out, "DATABASE", "FAILED AT", "ERROR")
	for _, f := range failures {
		t.add(f.Database, f.Migration, f.Message)
	}
	return t.flush()
}

// shortfall returns why not every database has every migration and every file.
func (m *migrator) shortfall(l migrate.Listing, failures []migrate.Failure) error {
	var errs []error
	say := func(format string, args ...any) { errs = append(errs, fmt.Errorf(format, args...)) }
	for _, file := range m.files {
		if !l.Has(file) {
			say("%s was withdrawn or replaced meanwhile", file.Name)
		}
	}
	all := l.Migrations
	if len(all) == 0 {
		return errors.Join(errs...)
	}
	if i := slices.IndexFunc(all, isRunning); i >= 0 && !m.detach {
		say("%s has yet to reach %s; the job goes on, and waits for any that are unavailable",
			all[i].Name, plural(all[i].Remaining(), "database"))
	}
	latest := all[len(all)-1] // its counts include those that are stuck earlier
	switch i := slices.IndexFunc(all, isPaused); {
	case i >= 0 && all[i].InDoubt > 0:
		errs = append(errs, all[i].Doubt())
	case i >= 0 && all[i].Only > 0 && all[i].Failed == 0 && latest.OnlyDone == latest.Only:
		waits := fmt.Sprintf("%s is paused after the %s that --only named; add --resume to go on",
			all[i].Name, plural(all[i].Only, "database"))
		if m.only == nil {
			say("%s", waits)
		} else {
			fmt.Fprintf(m.errs, "Note: %s.\n", waits)
		}
	case slices.ContainsFunc(failures, migrate.Failure.UnknownPast):
		say("some databases have had migrations that the cluster does not know, and get no further file; " +
			"put those files back and add --retry, or see --retire")
	case i >= 0 && all[i].Only > 0 && all[i].Done > 0:
		say("%s is paused, and some databases have failed or lack it; mend those and add --retry, "+
			"or add --resume to go on, or see --withdraw", all[i].Name)
	case i >= 0 && all[i].Done == 0:
		say("%s failed its trial, changed nothing and is paused; "+
			"correct the file and run this again", all[i].Name)
	case i >= 0:
		say("%s failed its trial and is paused; mend those databases and add --retry, "+
			"or add --resume to go on, or see --withdraw", all[i].Name)
	case latest.Failed > 0:
		say("%s failed; after mending, run 'flotilla migrate --retry'",
			plural(latest.Failed, "database"))
	}
	if latest.Held > 0 {
		say("a hold keeps migrations from %s; --release ends it", plural(latest.Held, "database"))
	}
	return errors.Join(errs...)
}

func (m *migrator) rehearse(ctx context.Context, held []string) error {
	names, err := m.allDatabases(ctx)
	if err != nil {
		return err
	} else if m.only != nil {
		names = m.only
	}
	var s struct {
		WouldChange int `json:"would_change"`
		UpToDate    int `json:"up_to_date"`
		WouldFail   int `json:"would_fail"`
		Untried     int `json:"untried"` // in whole or in part
	}
	var untried error
	failed, err := fleetJob[migrate.Outcome]{
		label: "Rehearsing", parallel: 8,
		work: func(ctx context.Context, name string) (migrate.Outcome, error) {
			return m.Rehearse(ctx, migrate.Rehearsal{Database: name, Migrations: m.files, Applied: m.past})
		},
		collect: func(name string, outcome migrate.Outcome) error {
			switch {
			case slices.Contains(held, name) && len(outcome.Pending) > 0 && outcome.Error == "":
				return errors.New("it is held, so it would get nothing")
			case outcome.Error != "":
				s.WouldFail++
				return errors.New(outcome.Error)
			case len(outcome.Untried) > 0:
				if s.Untried++; untried == nil {
					untried = exitError{exitPartial, fmt.Errorf("%s needs another "+
						"setting of foreign keys than the files before it, so it can be tried "+
						"only once those are applied", outcome.Untried[0])}
				}
			case len(outcome.Pending) > 0:
				s.WouldChange++
			default:
				s.UpToDate++
			}
			return nil
		},
	}.run(ctx, m.remote, names)
	if err != nil {
		return err
	}
	s.Untried += failed - s.WouldFail
	err = m.report(s, "Dry run, all rolled back: %s would change, %s would fail, %s up to date.%s",
		plural(s.WouldChange, "database"), formatCount(s.WouldFail), formatCount(s.UpToDate),
		sentence(s.Untried, "Not all files were tried on %s"))
	return cmp.Or(err, errors.Join(someFailed(failed, len(names)), untried))
}
