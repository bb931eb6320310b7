package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/migrate"
	"github.com/flotilla-db/flotilla/internal/salvage"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func newSalvageCommand() *cobra.Command {
	var choose, asJSON bool
	cmd := &cobra.Command{
		Use:   "salvage (DATA_DIR | --choose SALVAGED_DIR...) OUT_DIR",
		Short: "Turn a stopped node's data directory into plain SQLite files",
		Long: `Writes OUT_DIR/NAME.db for every replica in a stopped node's directory, with all
that its log knows to be committed. It needs no cluster, and only reads DATA_DIR. OUT_DIR must be
new or empty. If it is interrupted, the same command starts over.

All other copies go in folders:

  unconfirmed/   with the last writes in the log too, which may have been acknowledged
  set-aside/N/   what the node had taken out of service
  system/        Flotilla's own databases
  deleted/       databases whose deletion was committed
  unpublished/   the first file of a creation that failed
  quarantined/   files that the node had found damaged
  unverified/    the best that could be made of a damaged log or file
  as-found/      files as they lay on the disk, where no log fits them

With --choose, it takes the output of several nodes, and copies the newest sound state of each
database to OUT_DIR, unconfirmed writes included. It leaves out those that any of the nodes knew
to be deleted.

The report says which databases were held from migrations, and 'db import' holds them again.

It exits 0 only if everything was salvaged and is sound, and otherwise 3.`,
		Example: `  flotilla salvage /var/lib/flotilla salvaged/n1
  flotilla salvage --choose salvaged/* newest`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, to := args[:len(args)-1], args[len(args)-1]
			if !choose && len(from) > 1 {
				return usageErrorf("salvage one data directory at a time")
			}
			bar := newProgress(cmd.ErrOrStderr())
			report, err := runSalvage(cmd.Context(), from, to, choose, bar)
			if bar.clear(); err != nil {
				return err
			}
			if asJSON {
				err = printJSON(cmd.OutOrStdout(), report)
			} else {
				err = printSalvage(cmd, report, to)
			}
			switch {
			case err != nil:
			case !report.Complete():
				err = exitError{exitPartial, errors.New("not everything could be salvaged")}
			case choose && report.Holds == nil: // one node may well have no part in the root
				err = exitError{exitPartial, errors.New("the holds could not be salvaged")}
			}
			return err
		},
	}
	// --choose takes each database from the node that had most, and is off because it needs the
	// outputs of earlier salvages: give it after salvaging every node. --json is for scripts, and
	// off because people read the report. Neither has a gain to measure. See journal/decisions/salvage.md.
	cmd.Flags().BoolVar(&choose, "choose", false, "choose among the outputs of earlier salvages")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}

func runSalvage(ctx context.Context, from []string, to string, choose bool, bar *progress,
) (*salvage.Report, error) {
	var inputs []salvage.Input
	for _, dir := range from {
		fs, lock, err := disk.OpenReadOnly(dir)
		if errors.Is(err, disk.ErrLocked) {
			return nil, fmt.Errorf("%w; stop the node first", err)
		} else if err != nil {
			return nil, err
		}
		defer lock.Close()
		if inside(to, dir) {
			return nil, usageErrorf("%s lies inside %s, which is not to be changed", to, dir)
		}
		inputs = append(inputs, salvage.Input{Name: dir, FS: fs})
	}
	lock, err := disk.Lock(to)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	out, err := disk.NewOS(to)
	if err != nil {
		return nil, err
	}
	if choose {
		return salvage.Choose(ctx, inputs, out)
	}
	report, err := salvage.Run(ctx, inputs[0].FS, out, salvage.Options{
		Empty:      sqlite.EmptyDatabase(),
		Check:      func(path string) error { return checkIntegrity(filepath.Join(to, path)) },
		Holds:      reader(to, migrate.ReadHolds),
		Withdrawn:  reader(to, migrate.ReadWithdrawn),
		Shards:     reader(to, directory.ReadShards),
		NotesPasts: reader(to, directory.NotesPasts),
		Listing:    reader(to, readListing),
		Workers:    min(2*runtime.GOMAXPROCS(0), 16), // each spends part of its time in a sync
		Progress:   func(done, total int) { bar.show("Salvaging", done, total) },
	})
	if err != nil {
		return nil, fmt.Errorf("salvaging %s: %w", from[0], err)
	}
	return report, nil
}

// checkIntegrity runs the check that an import will, with no need to hurry.
func checkIntegrity(path string) error {
	return withFile(path, func(source sqlite.Source, o sqlite.Options) error {
		return sqlite.Verify(source, o, time.Hour)
	})
}

func readListing(shard *sqlite.Conn) (salvage.Listing, error) {
	l, err := directory.ReadListing(shard)
	return salvage.Listing(l), err
}

// reader returns a function that runs read on a file in dir.
func reader[T any](dir string, read func(*sqlite.Conn) (T, error)) func(string) (T, error) {
	return func(path string) (found T, err error) {
		err = withFile(filepath.Join(dir, path), func(file sqlite.Source, o sqlite.Options) error {
			conn, err := sqlite.Open(file, o)
			if err != nil {
				return err
			}
			defer conn.Close()
			found, err = read(conn)
			return err
		})
		return found, err
	}
}

func withFile(path string, read func(sqlite.Source, sqlite.Options) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	o := sqlite.Options{MemoryLimit: 512 << 20, CacheSize: 8 << 20, TempDir: filepath.Dir(path)}
	return read(io.NewSectionReader(f, 0, info.Size()), o)
}

const holdsUnknown = "The salvage found no sound copy of _root, so it cannot say which databases " +
	"were held, or which migrations withdrawn. Repeat that with 'flotilla migrate --hold' and --retire before they meet a migration."

// inside reports whether path, which need not exist, is dir or lies below it, also through a link.
func inside(path, dir string) bool {
	target, _ := os.Stat(dir)
	for path, _ = filepath.Abs(path); ; path = filepath.Dir(path) {
		if real, err := filepath.EvalSymlinks(path); err == nil {
			path = real
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, target) {
			return true
		} else if path == filepath.Dir(path) {
			return false
		}
	}
}

func printSalvage(cmd *cobra.Command, r *salvage.Report, dir string) error {
	t := newTable(cmd.OutOrStdout(),
		"FILE", "TERM", "INDEX", "SIZE", "CHECKSUM", "INTEGRITY", "PROBLEMS")
	files, unconfirmed, unsound := 0, 0, map[string]bool{}
	for _, c := range r.Copies {
		file, term, index := "(none of "+c.Name+")", "?", "?"
		if c.Path != "" {
			file, files = c.Path, files+1
		}
		if c.Index > 0 {
			term, index = fmt.Sprint(c.Term), fmt.Sprint(c.Index)
		}
		if !c.Sound() {
			unsound[c.Name] = true
		}
		if filepath.Dir(c.Path) == string(salvage.Unconfirmed) {
			unconfirmed++
		}
		t.add(file, term, index, formatBytes(c.Size), c.Checksum, c.Integrity,
			strings.Join(c.Problems, "; "))
	}
	text := fmt.Sprintf("\nWrote %s and %s to %s.",
		plural(files, "file"), salvage.ReportName, dir) +
		sentence(unconfirmed, "In unconfirmed/ is a later state of %s, "+
			"with writes that may have been acknowledged") +
		sentence(len(unsound), "There are problems with copies of %s")
	if len(r.Deleted) > 0 {
		text += "\nLeft out the deleted databases that had these names: " +
			printable(strings.Join(r.Deleted, ", "))
	}
	if r.Holds == nil {
		text += "\n" + holdsUnknown
	} else if len(*r.Holds) > 0 {
		text += "\nHeld: " + printable(strings.Join(*r.Holds, ", "))
	}
	for _, problem := range r.Problems {
		text += "\n" + printable(problem)
	}
	if err := t.flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), text)
	return err
}
