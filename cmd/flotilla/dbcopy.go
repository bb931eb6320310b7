package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
)

const fileSuffix = ".db"

func dbExport(r *remote) *cobra.Command {
	var all bool
	var parallel int
	cmd := &cobra.Command{
		Use:   "export (NAME [FILE] | --all DIR)",
		Short: "Copy databases out to plain SQLite files",
		Long: `Writes a consistent snapshot of a database, without stopping its writes.
FILE defaults to NAME.db; - is standard output.

With --all, each database becomes DIR/NAME.db, a snapshot of its own moment. Files that are
already there are kept, so the same command resumes an interrupted export. For a new backup,
use a new directory.`,
		Example: "  flotilla db export acme\n  flotilla db export --all backup/2027-01-31",
		Args:    cobra.RangeArgs(1, 2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			switch {
			case all && len(args) == 1:
				return r.exportAll(ctx, args[0], parallel)
			case all:
				return usageErrorf("--all takes a directory and nothing else")
			case len(args) == 1:
				args = append(args, args[0]+fileSuffix)
			case args[1] == "-":
				return r.Export(ctx, args[0], r.out)
			}
			size, err := r.exportFile(ctx, args[0], args[1])
			if err != nil {
				return err
			}
			if err := syncDirectory(filepath.Dir(args[1])); err != nil {
				return err
			}
			return r.report(copySummary{Copied: 1, Bytes: size},
				"Exported %s to %s (%s).", args[0], args[1], formatBytes(size))
		}),
	}
	cmd.Flags().BoolVar(&all, "all", false, "export every database")
	cmd.Flags().IntVar(&parallel, "parallel", 8, "databases to copy at once")
	return cmd
}

func dbImport(r *remote) *cobra.Command {
	var parallel int
	cmd := &cobra.Command{
		Use:   "import (NAME FILE | DIR)",
		Short: "Create databases from plain SQLite files",
		Long: `Creates a database from a SQLite file that no program has open.

Given a directory, it creates a database NAME from each NAME.db in it. Databases that already
exist are left as they are, so the same command resumes an interrupted import.`,
		Example: "  flotilla db import acme acme.db\n  flotilla db import backup/2027-01-31",
		Args:    cobra.RangeArgs(1, 2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if len(args) == 1 {
				return r.importAll(ctx, args[0], parallel)
			}
			size, err := r.importFile(ctx, args[0], args[1])
			if err != nil {
				return err
			}
			r.warnIfUnmigrated(ctx, args[0])
			return r.report(copySummary{Copied: 1, Bytes: size},
				"Imported %s (%s). Its URL is %s", args[0], formatBytes(size), r.URL(args[0]))
		}),
	}
	cmd.Flags().IntVar(&parallel, "parallel", 16, "databases to copy at once")
	return cmd
}

// exportFile gives path a whole snapshot or leaves it alone.
func (r *remote) exportFile(ctx context.Context, name, path string) (int64, error) {
	f, err := os.OpenFile(path+".partial", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	if err := r.Export(ctx, name, f); err != nil {
		return 0, err
	}
	// After a power cut, a resumed export takes any file with the final name to be whole.
	if err := f.Sync(); err != nil {
		return 0, err
	}
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), os.Rename(f.Name(), path)
}

// syncDirectory makes a backup that was reported as made survive a power cut.
func syncDirectory(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (r *remote) importFile(ctx context.Context, name, path string) (int64, error) {
	// Without its journal, a file would import cleanly but lack commits or hold half of one.
	for _, journal := range []string{path + "-wal", path + "-journal"} {
		if info, err := os.Stat(journal); err == nil && info.Size() > 0 {
			return 0, fmt.Errorf("%s holds part of the data; import a copy made by: "+
				"sqlite3 %s \"VACUUM INTO 'copy.db'\"", journal, path)
		}
	}
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return 0, fmt.Errorf("%s is not a regular file", path)
	}
	return info.Size(), r.Import(ctx, name, f, info.Size())
}

func (r *remote) exportAll(ctx context.Context, dir string, parallel int) error {
	names, err := r.allDatabases(ctx)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	exportOne := func(ctx context.Context, name string) (int64, error) {
		if !cluster.ValidName(name) {
			return 0, errors.New("not a safe name for a file")
		}
		path := filepath.Join(dir, name+fileSuffix)
		if _, err := os.Stat(path); err == nil {
			return skipped, nil
		}
		return r.exportFile(ctx, name, path)
	}
	return errors.Join(r.copyAll(ctx, "Export", names, parallel, exportOne), syncDirectory(dir))
}

func (r *remote) importAll(ctx context.Context, dir string, parallel int) error {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return usageErrorf("a single file needs a name: flotilla db import NAME %s", dir)
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var names []string
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), fileSuffix); ok {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("%s holds no %s files", dir, fileSuffix)
	}
	existing, err := r.allDatabases(ctx)
	if err != nil {
		return err
	}
	importOne := func(ctx context.Context, name string) (int64, error) {
		if _, found := slices.BinarySearch(existing, name); found {
			return skipped, nil
		}
		size, err := r.importFile(ctx, name, filepath.Join(dir, name+fileSuffix))
		if client.HasStatus(err, http.StatusConflict) {
			return skipped, nil
		}
		return size, err
	}
	defer r.warnIfUnmigrated(ctx, names...)
	return r.copyAll(ctx, "Import", names, parallel, importOne)
}

// skipped stands for the size of a database that was already at its destination.
const skipped = -1

type copySummary struct {
	Copied  int   `json:"copied"`
	Skipped int   `json:"skipped"`
	Failed  int   `json:"failed"`
	Bytes   int64 `json:"bytes"`
}

func (r *remote) copyAll(
	ctx context.Context, verb string, names []string, parallel int,
	copyOne func(ctx context.Context, name string) (size int64, _ error),
) (err error) {
	var s copySummary
	job := fleetJob[int64]{label: verb + "ing", parallel: parallel, work: copyOne}
	job.collect = func(_ string, size int64) error {
		if size == skipped {
			s.Skipped++
		} else {
			s.Copied++
			s.Bytes += size
		}
		return nil
	}
	if s.Failed, err = job.run(ctx, r, names); err != nil {
		return err
	}
	text := fmt.Sprintf("%sed %s (%s).", verb, plural(s.Copied, "database"), formatBytes(s.Bytes))
	if s.Skipped > 0 {
		text += fmt.Sprintf(" Skipped %s already there.", formatCount(s.Skipped))
	}
	return errors.Join(r.report(s, "%s", text), someFailed(s.Failed, len(names)))
}
