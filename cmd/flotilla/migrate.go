package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/migrate"
)

const migrateHelp = `Applies the numbered .sql files in DIR to every database, in order.
A database gets each file exactly once, in one transaction. Run it again as you add files.

A new file is first tried on a few databases, and the job pauses if one of them fails. Then edit
the file and run the command again, or mend the database and add --retry, or add --resume to go
on without it. Later failures are listed and do not stop the rest; the exit code is then 3.

The job runs in the cluster, so it outlives this command. Databases that are created or imported
later are migrated as they arrive. Without DIR, the command lists the cluster's migrations.`

type migrateOptions struct {
	dryRun, retry, resume, detach bool
	skip                          []string
}

func newMigrateCommand() *cobra.Command {
	var o migrateOptions
	cmd := &cobra.Command{
		Use:   "migrate [DIR]",
		Short: "Change the schema of every database",
		Long:  migrateHelp,
		Example: `  flotilla migrate migrations/ --dry-run    # 001_tables.sql, 002_memo.sql, ...
  flotilla migrate migrations/
  flotilla migrate --retry`,
		Args: cobra.MaximumNArgs(1),
	}
	r := newRemote(cmd)
	cmd.RunE = r.run(func(ctx context.Context, args []string) (err error) {
		var files []migrate.Migration
		switch {
		case len(args) == 1:
			if files, err = readMigrations(args[0]); err != nil {
				return err
			}
		case o.dryRun:
			return usageErrorf("--dry-run needs a directory")
		case !o.retry && !o.resume && len(o.skip) == 0:
			return r.reportMigrations(ctx)
		}
		if o.dryRun {
			return r.rehearse(ctx, files)
		}
		return r.migrate(ctx, files, o)
	})
	flags := cmd.Flags()
	flags.BoolVar(&o.dryRun, "dry-run", false, "run the files on every database, and roll back")
	flags.BoolVar(&o.retry, "retry", false, "try again on the databases that failed")
	flags.BoolVar(&o.resume, "resume", false, "let a paused migration go on to the other databases")
	flags.StringSliceVar(&o.skip, "skip", nil,
		"count as applied the migration that this `database` failed, then retry")
	flags.BoolVar(&o.detach, "detach", false, "start the job and do not wait for it")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "retry")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "resume")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "skip")
	return cmd
}

var fileNumber = regexp.MustCompile(`^0*([0-9]+)`)

// readMigrations returns the .sql files of dir in the order of their numbers.
func readMigrations(dir string) ([]migrate.Migration, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var files []migrate.Migration
	numbers := map[string]string{} // by name, without leading zeros
	for _, entry := range entries {
		name, ok := strings.CutSuffix(entry.Name(), ".sql")
		if !ok {
			continue
		}
		match := fileNumber.FindStringSubmatch(name)
		if match == nil {
			return nil, fmt.Errorf("%s needs a number, as in 001_tables.sql", entry.Name())
		}
		sql, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		file := migrate.Migration{Name: name, SQL: string(sql)}
		if err := file.Check(); err != nil {
			return nil, err
		}
		files, numbers[name] = append(files, file), match[1]
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s holds no .sql files", dir)
	}
	slices.SortFunc(files, func(a, b migrate.Migration) int {
		x, y := numbers[a.Name], numbers[b.Name]
		return cmp.Or(len(x)-len(y), strings.Compare(x, y))
	})
	for i := 1; i < len(files); i++ {
		if a, b := files[i-1].Name, files[i].Name; numbers[a] == numbers[b] {
			return nil, fmt.Errorf("%s.sql and %s.sql have the same number", a, b)
		}
	}
	return files, nil
}

func (r *remote) migrate(ctx context.Context, files []migrate.Migration, o migrateOptions) error {
	after := ""
	for _, file := range files {
		if err := r.Migrate(ctx, migrate.Submission{Migration: file, After: after}); err != nil {
			return err
		}
		after = file.Name
	}
	if err := r.unblock(ctx, o); err != nil {
		return err
	}
	if !o.detach {
		if err := r.awaitMigrations(ctx); err != nil {
			return err
		}
	}
	return r.reportMigrations(ctx)
}

// unblock carries out --skip, --resume and --retry.
func (r *remote) unblock(ctx context.Context, o migrateOptions) error {
	all, failures, err := r.migrationState(ctx)
	if err != nil {
		return err
	}
	for _, database := range o.skip {
		i := slices.IndexFunc(failures, func(f migrate.Failure) bool {
			return f.Database == database
		})
		if i < 0 {
			return fmt.Errorf("%s has not failed a migration", database)
		}
		if err := r.SkipMigration(ctx, failures[i].Migration, database); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(all, isPaused); o.resume && i >= 0 {
		if err := r.ResumeMigration(ctx, all[i].Name); err != nil {
			return err
		}
	}
	if (o.retry || len(o.skip) > 0) && len(all) > 0 {
		return r.RetryMigration(ctx, all[len(all)-1].Name)
	}
	return nil
}

func isPaused(m migrate.Status) bool { return m.State == migrate.StatePaused }

// migrationState returns every migration, and every database that has refused one.
func (r *remote) migrationState(ctx context.Context) ([]migrate.Status, []migrate.Failure, error) {
	all, err := r.Migrations(ctx)
	if err != nil || len(all) == 0 {
		return all, []migrate.Failure{}, err
	}
	failures, err := r.MigrationFailures(ctx, all[len(all)-1].Name)
	return all, failures, err
}

func (r *remote) awaitMigrations(ctx context.Context) error {
	bar := newProgress(r.errs)
	err := poll(ctx, func() (bool, error) {
		all, err := r.Migrations(ctx)
		for _, m := range all {
			if m.State == migrate.StateRunning {
				bar.show(m.Name, m.Done+m.Failed, m.Total)
				return false, nil
			}
		}
		return true, err
	})
	bar.clear()
	if err != nil {
		fmt.Fprintln(r.errs, "The job goes on in the cluster; 'flotilla migrate' shows it.")
	}
	return err
}

// warnIfUnmigrated tells of new databases that refused a migration. They exist all the same, so
// neither that nor failing to find out is an error.
func (r *remote) warnIfUnmigrated(ctx context.Context, databases ...string) {
	_, failures, _ := r.migrationState(ctx)
	for _, f := range failures {
		if slices.Contains(databases, f.Database) {
			fmt.Fprintf(r.errs, "Warning: %s failed migration %s: %s\n",
				f.Database, f.Migration, printable(f.Message))
		}
	}
}

// reportMigrations prints where each migration stands and why any database refused one.
func (r *remote) reportMigrations(ctx context.Context) error {
	all, failures, err := r.migrationState(ctx)
	if err != nil {
		return err
	}
	t := newTable(r.out, "MIGRATION", "STATE", "DONE", "FAILED", "TOTAL")
	for _, m := range all {
		t.add(m.Name, m.State, formatCount(m.Done), formatCount(m.Failed), formatCount(m.Total))
	}
	if r.json {
		err = printJSON(r.out, map[string]any{"migrations": all, "failures": failures})
	} else if err = t.flush(); err == nil && len(failures) > 0 {
		fmt.Fprintln(r.out)
		t = newTable(r.out, "DATABASE", "FAILED AT", "ERROR")
		for _, f := range failures {
			t.add(f.Database, f.Migration, f.Message)
		}
		err = t.flush()
	}
	return cmp.Or(err, migrationVerdict(all, len(failures)))
}

func migrationVerdict(all []migrate.Status, failures int) error {
	var err error
	switch i := slices.IndexFunc(all, isPaused); {
	case i >= 0 && all[i].Done == 0:
		err = fmt.Errorf("%s failed its trial, changed nothing and is paused; "+
			"correct the file and run this again", all[i].Name)
	case i >= 0:
		err = fmt.Errorf("%s failed its trial and is paused; "+
			"mend those databases and add --retry, or add --resume to go on", all[i].Name)
	case failures > 0:
		err = fmt.Errorf("%s failed; after mending, run 'flotilla migrate --retry'",
			plural(failures, "database"))
	default:
		return nil
	}
	return exitError{exitPartial, err}
}

func (r *remote) rehearse(ctx context.Context, files []migrate.Migration) error {
	names, err := r.allDatabases(ctx)
	if err != nil {
		return err
	}
	var s struct {
		WouldChange int `json:"would_change"`
		UpToDate    int `json:"up_to_date"`
		WouldFail   int `json:"would_fail"`
	}
	s.WouldFail, err = fleetJob[migrate.Outcome]{
		label: "Rehearsing", parallel: 8,
		work: func(ctx context.Context, name string) (migrate.Outcome, error) {
			return r.Rehearse(ctx, migrate.Rehearsal{Database: name, Migrations: files})
		},
		collect: func(_ string, outcome migrate.Outcome) error {
			switch {
			case outcome.Error != "":
				return errors.New(outcome.Error)
			case len(outcome.Pending) > 0:
				s.WouldChange++
			default:
				s.UpToDate++
			}
			return nil
		},
	}.run(ctx, r, names)
	if err != nil {
		return err
	}
	err = r.report(s, "Dry run, all rolled back: %s would change, %s would fail, %s up to date.",
		plural(s.WouldChange, "database"), formatCount(s.WouldFail), formatCount(s.UpToDate))
	return cmp.Or(err, someFailed(s.WouldFail, len(names)))
}
