package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func newSQLCommand() *cobra.Command {
	var (
		all        bool
		dumps      dumpFlags
		formatName string
		match      string
		parallel   int
	)
	cmd := &cobra.Command{
		Use:   "sql (NAME [SQL] | --all SQL)",
		Short: "Run SQL on one database, or a read on all of them",
		Long: `Runs the SQL that is given, or piped in, once it has read all of it. It stops at
the first error, and says what was committed. A dump that is piped in loads whole or not at all.
With no SQL, it is a shell; type .help there.

With --all, it runs one read on every database and prints the rows after their database's name.
Databases that fail are named on standard error, and the exit code is then 3.`,
		Example: `  flotilla sql acme
  flotilla sql acme < schema.sql
  flotilla sql --all --format csv "SELECT count(*) FROM entries"`,
		Args: cobra.RangeArgs(1, 2),
	}
	r := newRemote(cmd)
	cmd.ValidArgsFunction = r.complete(r.databaseNames)
	cmd.RunE = r.run(func(ctx context.Context, args []string) error {
		if r.json {
			formatName = "json"
		}
		format, ok := rowFormats[formatName]
		switch {
		case !ok:
			return usageErrorf("--format must be table, csv or json")
		case all && len(args) > 1:
			return usageErrorf("--all takes one statement and no database")
		case cmd.Flags().Changed("match"):
			pattern, err := auth.ParsePattern(match)
			if err != nil || !all {
				return usageErrorf("%v", cmp.Or(err, errors.New("--match goes with --all")))
			}
			return r.readAll(ctx, args[0], pattern, format, parallel)
		case all:
			return r.readAll(ctx, args[0], "", format, parallel)
		}
		s := &shell{remote: r, name: args[0], stream: r.Stream(args[0]), format: format}
		defer s.close(ctx)
		switch {
		case len(args) == 2:
			return s.runScript(ctx, []byte(args[1]))
		case isTerminal(cmd.InOrStdin()) && isTerminal(os.Stdout):
			return (&session{shell: s}).interact(ctx)
		case isTerminal(cmd.InOrStdin()):
			fmt.Fprintln(r.errs, "Type a script, and then Ctrl-D to run it.")
		}
		script, err := io.ReadAll(cmd.InOrStdin())
		if err != nil {
			return err
		}
		return s.runPiped(ctx, script, dumps)
	})
	flags := cmd.Flags()
	// Asks every database with one command; the time saved was not measured. Off because it wakes
	// them all. Turn it on for a question about the whole fleet. No journal entry is about it.
	flags.BoolVar(&all, "all", false, "run one read on every database")
	flags.StringVar(&match, "match", "", "with --all, "+matchUsage)
	dumps.addTo(cmd)
	flags.StringVar(&formatName, "format", "table", "table, csv, or json for an object to a line")
	flags.IntVar(&parallel, "parallel", 16, "databases to read at once, with --all")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(
		slices.Sorted(maps.Keys(rowFormats)), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

// readAll prints the rows of one read on every database, as they arrive.
func (r *remote) readAll(ctx context.Context, sql string, match auth.Pattern, format rowFormat, parallel int) error {
	// The node refuses a write in any disguise. This spares the user 6,000 such refusals.
	statements, _ := sqlite.Split(sql + "\n;")
	if len(statements) != 1 || !startsWith(sql, "SELECT", "WITH", "VALUES", "PRAGMA", "EXPLAIN") {
		return usageErrorf("--all runs one read; to change every database, use 'flotilla migrate'")
	}
	if err := client.CheckSQL(sql); err != nil {
		return err
	}
	names, err := r.allDatabases(ctx)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !match.Has(name) })
	if len(names) == 0 && match != "" {
		return fmt.Errorf("no database matches %s", match)
	}
	all := &fleetRows{format: format, out: r.out}
	failed, err := fleetJob[*hrana.Result]{
		label: "Reading", parallel: parallel, quiet: isTerminal(r.out),
		work: func(ctx context.Context, name string) (*hrana.Result, error) {
			result, err := r.Read(ctx, name, sql)
			if e, ok := errors.AsType[*hrana.Error](err); ok && e.Code == "RESPONSE_TOO_LARGE" {
				return nil, nil // it is read again when it can be printed
			}
			return &result, err
		},
		collect: func(name string, result *hrana.Result) (err error) {
			all.database, all.mismatch = name, nil
			if result == nil {
				err = r.readLarge(ctx, name, sql, all)
			} else {
				all.Begin(result.Cols)
				for i := 0; err == nil && i < len(result.Rows); i++ {
					err = all.Row(result.Rows[i])
				}
			}
			return cmp.Or(all.mismatch, err)
		},
	}.run(ctx, r, names)
	if all.rows != nil {
		err = errors.Join(err, all.rows.flush())
	}
	if err != nil {
		return err
	}
	return someFailed(failed, len(names))
}

// readLarge is Read for a result of any size.
func (r *remote) readLarge(ctx context.Context, name, sql string, rows client.Rows) error {
	stream := r.Stream(name)
	defer stream.Close(ctx)
	_, err := stream.Execute(ctx, "BEGIN TRANSACTION READONLY")
	if err == nil {
		_, err = stream.Query(ctx, sql, rows)
	}
	return err
}

// fleetRows prints the rows of one database after another, each behind its name.
type fleetRows struct {
	format  rowFormat
	out     io.Writer
	columns []string // of the first database that answered
	rows    rowWriter

	database string
	mismatch error // of its columns
}

func (f *fleetRows) Begin(cols []hrana.Col) {
	these := append([]string{"database"}, columnNames(hrana.Result{Cols: cols})...)
	if f.rows == nil {
		f.columns, f.rows = these, f.format(f.out, these)
	} else if !slices.Equal(these, f.columns) {
		f.mismatch = fmt.Errorf("its columns are %v, not %v", these[1:], f.columns[1:])
	}
}

func (f *fleetRows) Row(row []hrana.Value) error {
	if f.mismatch == nil {
		f.rows.write(append([]hrana.Value{{Type: hrana.Text, Bytes: []byte(f.database)}}, row...))
	}
	return f.mismatch
}
