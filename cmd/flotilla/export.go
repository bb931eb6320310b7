package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/exports"
)

func dbExport(r *remote) *cobra.Command {
	var all, overwrite bool
	var parallel int
	cmd := &cobra.Command{
		Use:   "export (NAME [FILE] | --all DIR)",
		Short: "Copy databases out to plain SQLite files",
		Long: `Writes a consistent snapshot of a database, without stopping its writes.
FILE defaults to NAME.db, and must not exist; - is standard output. The file ends in a checksum,
which SQLite ignores and an import checks.

With --all, each database becomes DIR/NAME.db, a snapshot of its own moment. DIR/MANIFEST.jsonl
gets their checksums, and at last a mark that the export is complete. Until then, the same command
resumes it. After that, a new export needs a new directory.`,
		Example: "  flotilla db export acme\n  flotilla db export --all backup/2027-01-31",
		Args:    cobra.RangeArgs(1, 2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			switch {
			case all && len(args) == 1:
				return r.exportAll(ctx, args[0], parallel)
			case all:
				return usageErrorf("--all takes a directory and nothing else")
			case len(args) == 1:
				return r.exportFile(ctx, args[0], args[0]+exports.Suffix, overwrite)
			case args[1] == "-":
				return r.exportToOutput(ctx, args[0])
			}
			return r.exportFile(ctx, args[0], args[1], overwrite)
		}),
	}
	// --all makes a backup with a manifest, and is off because it reads every database. --overwrite
	// saves removing FILE first, and is off because that may be the only backup: give it if there is
	// another. Neither gain was measured. See journal/decisions/exports.md.
	cmd.Flags().BoolVar(&all, "all", false, "export every database")
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "replace FILE if it exists")
	cmd.Flags().IntVar(&parallel, "parallel", 8, "databases to copy at once")
	cmd.MarkFlagsMutuallyExclusive("all", "overwrite")
	return cmd
}

func (r *remote) snapshot(ctx context.Context, db cluster.Ref) exports.Snapshot {
	return func(w io.Writer) error { return r.Export(ctx, db, w) }
}

func (r *remote) exportFile(ctx context.Context, name, path string, overwrite bool) error {
	size, err := exports.Write(path, overwrite, r.snapshot(ctx, cluster.Ref{Name: name}))
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; name another file, or add --overwrite", err)
	}
	if err != nil {
		return err
	}
	return r.report(copySummary{Copied: 1, Bytes: size},
		"Exported %s to %s (%s).", name, path, formatBytes(size))
}

func (r *remote) exportToOutput(ctx context.Context, name string) error {
	if isTerminal(r.out) {
		return usageErrorf("a SQLite file is not for a terminal; redirect the output")
	}
	if err := r.Export(ctx, cluster.Ref{Name: name}, r.out); err != nil {
		return fmt.Errorf("%w\nwhat was written is not a whole export", err)
	}
	// Output that was redirected to a file survives a power loss like any other export.
	if f, ok := r.out.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			return f.Sync()
		}
	}
	return nil
}

func (r *remote) exportAll(ctx context.Context, dir string, parallel int) error {
	databases, err := r.List(ctx)
	if err != nil {
		return err
	}
	names, ids := make([]string, len(databases)), map[string]uint64{}
	for i, d := range databases {
		if !cluster.ValidName(d.Name) {
			return fmt.Errorf("%q is not a safe name for a file", d.Name)
		}
		names[i], ids[d.Name] = d.Name, d.ID
	}
	set, err := exports.Begin(dir)
	if err != nil {
		return err
	}
	// The files are worth having even while the root database, which has the holds, is down.
	holdsErr := r.exportHolds(ctx, set, databases)
	s, err := r.copyAll(ctx, "Exporting", names, parallel,
		func(ctx context.Context, name string) (copySummary, error) {
			db := cluster.Ref{Name: name, ID: ids[name]}
			switch size, kept, err := r.addTo(ctx, set, db); {
			case client.NotFound(err):
				return copySummary{Skipped: 1}, nil
			case kept:
				return copySummary{Present: 1}, nil
			default:
				return copySummary{Copied: 1, Bytes: size}, err
			}
		})
	if closeErr := set.Close(err == nil && holdsErr == nil); closeErr != nil {
		return errors.Join(err, closeErr)
	}
	began := set.Began().Format(time.RFC3339)
	text := fmt.Sprintf("Exported %s (%s).", plural(s.Copied, "database"), formatBytes(s.Bytes)) +
		sentence(s.Present, "Kept %s from the run that began at "+began) +
		sentence(s.Skipped, "Left out %s deleted meanwhile")
	if err != nil {
		err = fmt.Errorf("%w\n%s is not complete: it lacks %s; run this again to resume",
			err, dir, plural(s.Failed, "database"))
	} else if holdsErr != nil {
		err = fmt.Errorf("%w\n%s is not complete: it lacks the list of databases that are held "+
			"from migrations; run this again to resume", holdsErr, dir)
	}
	return errors.Join(r.report(s, "%s", text), err)
}

func (r *remote) addTo(ctx context.Context, set *exports.Set, db cluster.Ref) (size int64, kept bool, _ error) {
	return set.Add(db.Name, db.ID, r.snapshot(ctx, db), func() (exports.Restrictions, error) {
		d, err := r.Describe(ctx, db.Name)
		if err == nil && d.Leader == "" {
			err = errors.New("it has no leader to say whether it is suspended")
		}
		return exports.Restrictions{Suspended: d.Suspended, WritesOnly: d.WritesOnly, MaxSize: d.MaxSize}, err
	})
}

func (r *remote) exportHolds(ctx context.Context, set *exports.Set, databases []cluster.DatabaseEntry) error {
	l, err := r.MigrationListing(ctx)
	if err != nil {
		return err
	}
	var pastUnknown []string
	for _, d := range databases {
		if d.PastUnknown || !l.NotesPasts {
			pastUnknown = append(pastUnknown, d.Name)
		}
	}
	return set.RecordHolds(l.Held, l.Withdrawn, pastUnknown...)
}
