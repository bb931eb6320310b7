package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/exports"
	"github.com/flotilla-db/flotilla/internal/exports/dump"
	"github.com/flotilla-db/flotilla/internal/migrate"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/salvage"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// An importer is one run of db import.
type importer struct {
	*remote
	parallel                 int
	skipExisting, incomplete bool
	dumps                    dumpFlags
	appliedThrough           string

	unmigrated  atomic.Int64                     // counts the imported databases that failed a migration
	ran         tally                            // of the migrations that the imported databases got
	suspensions map[string]membership.Suspension // by that salvage
	salvaged    *salvage.Report                  // nil unless a salvage wrote the files
	knownPasts  map[string]bool                  // by that
}

func dbImport(r *remote) *cobra.Command {
	im := &importer{remote: r}
	cmd := &cobra.Command{
		Use:   "import (NAME FILE | DIR)",
		Short: "Create databases from SQLite files or dumps",
		Long: `Creates a database from a SQLite file that no program has open, or from a dump in SQL, which
needs room for the database in the temporary directory.

Given a directory, it creates a database NAME from each NAME.db in it. Files from 'db export --all'
are checked against their manifest. A database that was suspended, limited in size or held from
migrations is so again, and the migrations that were withdrawn stay so.

A database gets the cluster's migrations that its file lacks. So a file from elsewhere, which has
no record of them, needs --applied-through with the last that it has had, or none.

An import never changes a database that exists. One that holds just what its file holds counts as
done, so the same command resumes an interrupted import. One that holds anything else is a failure.
docs/reference/operations.md shows how to put an export in place of a live database.`,
		Example: "  flotilla db import acme acme.db\n  flotilla db import backup/2027-01-31",
		Args:    cobra.RangeArgs(1, 2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if args[len(args)-1] == "-" {
				return usageErrorf("an import cannot read standard input; save it to a file, and name that")
			} else if len(args) == 1 {
				return im.importAll(ctx, args[0])
			}
			return im.importOne(ctx, args[0], args[1])
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&im.appliedThrough, "applied-through", "",
		"the last `migration` that files without a record of them have had, or none")
	flags.IntVar(&im.parallel, "parallel", 16, "databases to copy at once")
	// Lets an import resume past databases that have changed since, and saves comparing them, which
	// was not measured. Off because a name that is taken by other data would pass for imported. Turn
	// it on if they were migrated or written to after arrival. See journal/decisions/exports.md.
	flags.BoolVar(&im.skipExisting, "skip-existing", false,
		"pass over databases that exist, whatever they hold")
	// Recovers what there is; it has no gain to measure. Off because a partial restore would pass
	// for a whole one. Turn it on when no complete set is left. See journal/decisions/exports.md.
	flags.BoolVar(&im.incomplete, "incomplete", false,
		"import an export that was not finished, or a salvage that lacks databases or holds")
	im.dumps.addTo(cmd)
	needValues(cmd, "applied-through")
	return cmd
}

func (im *importer) importOne(ctx context.Context, name, path string) error {
	source, err := exports.OpenAlone(path)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := refusePacked(path, source); err != nil {
		return err
	}
	if d := dump.Recognize(io.NewSectionReader(source, 0, source.Size())); d != nil {
		dir, err := os.MkdirTemp("", "flotilla-import-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		loaded := filepath.Join(dir, "dump"+exports.Suffix)
		if err := im.load(ctx, d, loaded); err != nil {
			return fmt.Errorf("%s: %w; nothing was imported", path, err)
		}
		if source, err = exports.Open(loaded, nil); err != nil {
			return err
		}
		defer source.Close()
	}
	if err := im.findSalvage(source.Dir()); err != nil {
		return err
	}
	s, err := im.create(ctx, name, source)
	if err != nil {
		return err
	}
	unmigrated := im.checkMigrated(ctx, name)
	switch {
	case s.Present > 0:
		return errors.Join(im.report(s, "%s already holds just what %s holds.", name, path), unmigrated)
	case s.Skipped > 0:
		return im.report(s, "Skipped %s, which exists.", name)
	}
	return errors.Join(im.report(importSummary{s, im.ran.counts()}, "Imported %s (%s). Its URL is %s%s", name,
		formatBytes(s.Bytes), im.URL(name), im.ran.text()), unmigrated)
}

// checkMigrated also counts the databases that an earlier run has imported, unless they are to be skipped.
func (im *importer) checkMigrated(ctx context.Context, names ...string) error {
	failed, listed := int(im.unmigrated.Load()), im.warnIfUnmigrated(ctx, names...)
	if !im.skipExisting {
		failed = max(failed, listed)
	}
	return someUnmigrated(failed, "import")
}

func (im *importer) load(ctx context.Context, d *dump.Dump, path string) error {
	if err := d.Load(ctx, path); err != nil {
		return err
	} else if !d.EndsInCommit() && !im.dumps.whole {
		return errUncheckedEnd
	}
	return im.dumps.check(ctx, d, path)
}

type importSummary struct {
	copySummary
	Migrations map[string]int `json:"migrations,omitempty"` // on how many databases each ran
}

// A tally counts the databases on which each migration ran. It is safe for concurrent use.
type tally struct {
	mu        sync.Mutex
	databases map[string]int
}

func (t *tally) add(migrations []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range migrations {
		if t.databases == nil {
			t.databases = map[string]int{}
		}
		t.databases[name]++
	}
}

func (t *tally) counts() map[string]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.databases)
}

// text returns lines to append to a report.
func (t *tally) text() (lines string) {
	counts := t.counts()
	for _, name := range slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(counts))),
		migrate.Compare) {
		lines += fmt.Sprintf("\nRan migration %s on %s.", printable(name), plural(counts[name], "database"))
	}
	return lines
}

// findSalvage refuses salvaged files that might get a migration which was kept from them.
func (im *importer) findSalvage(dir string) (err error) {
	im.salvaged, err = salvage.ReportOn(dir)
	if im.salvaged != nil && im.salvaged.Holds == nil && !im.incomplete {
		return errors.New("nothing was imported. " + holdsUnknown + " Then add --incomplete")
	} else if im.salvaged != nil {
		im.knownPasts, im.suspensions = im.salvaged.KnownPasts(), im.salvaged.Suspensions()
	}
	return err
}

func (im *importer) create(ctx context.Context, name string, source *exports.Source,
) (copySummary, error) {
	if source.Held(name) || im.salvaged.Held(name) {
		if err := im.restoreHold(ctx, name); err != nil {
			return copySummary{}, fmt.Errorf("it was not imported, since its hold comes first: %w", err)
		}
	}
	past := cluster.Past{
		AppliedThrough: im.appliedThrough, Exported: source.Listed() || im.salvaged != nil,
		Unknown: source.PastUnknown || im.salvaged != nil && !im.knownPasts[source.Name()],
	}
	ran, err := im.ImportWith(ctx, name, source, source.Size(), past)
	im.ran.add(ran)
	switch {
	case client.Exists(err):
		return im.compare(ctx, name, source)
	case client.MigrationFailed(err):
		im.unmigrated.Add(1)
	case err != nil:
		return copySummary{}, err
	}
	return copySummary{Copied: 1, Bytes: source.Size()}, im.restoreRestrictions(ctx, name, source)
}

// compare settles the import of a database that exists, perhaps from an earlier run.
func (im *importer) compare(ctx context.Context, name string, source *exports.Source,
) (copySummary, error) {
	if im.skipExisting {
		was, _ := source.Restrictions(name)
		return im.skip(ctx, name, was)
	}
	switch same, err := im.matches(ctx, name, source); {
	case client.HasStatus(err, http.StatusForbidden):
		return copySummary{}, errors.New("the database exists, and only an admin token can compare it with the file; " +
			"to keep it as it is, add --skip-existing")
	case err != nil:
		return copySummary{}, fmt.Errorf("the database exists, and comparing it failed: %w", err)
	case !same:
		return copySummary{}, errors.New("the database exists and differs from the file, and " +
			"an import replaces none; to keep it as it is, add --skip-existing")
	}
	return copySummary{Present: 1}, im.restoreRestrictions(ctx, name, source)
}

// matches allows for the feeds of both clusters, and for the record that --applied-through has added.
func (im *importer) matches(ctx context.Context, name string, source *exports.Source) (bool, error) {
	snapshot := im.snapshot(ctx, cluster.Ref{Name: name})
	if same, err := source.Matches(ctx, snapshot); same || err != nil {
		return same, err
	} else if im.appliedThrough == "" {
		return source.MatchesInContents(ctx, snapshot, door.Stays)
	}
	applied, err := im.AppliedMigrations(ctx, name)
	marks := make([]migrate.Mark, len(applied))
	for i := range applied {
		marks[i].Name = applied[i]
	}
	if said, unknown := migrate.Through(marks, im.appliedThrough); err != nil || unknown != nil || len(said) != len(marks) {
		return false, err
	}
	return source.MatchesInContents(ctx, snapshot, sqlite.IsReserved)
}

func (im *importer) importAll(ctx context.Context, dir string) error {
	if err := im.findSalvage(dir); err != nil {
		return err
	}
	names, manifest, err := im.survey(dir)
	if err != nil {
		return err
	}
	lacking := im.lacking(dir, names)
	if lacking != "" && !im.incomplete {
		return fmt.Errorf("nothing was imported. %s See %s for why, or add --incomplete to import "+
			"what there is", lacking, salvage.ReportName)
	}
	existing, err := im.allDatabases(ctx)
	if err != nil && !client.HasStatus(err, http.StatusForbidden) { // the scope provision learns of each by its refusal
		return err
	}
	if err := im.restoreWithdrawals(ctx, manifest); err != nil {
		return err
	}
	if err := im.restoreBareHolds(ctx, manifest, names); err != nil {
		return err
	}
	s, err := im.copyAll(ctx, "Importing", names, im.parallel,
		func(ctx context.Context, name string) (copySummary, error) {
			_, exists := slices.BinarySearch(existing, name)
			switch {
			case exists && im.skipExisting:
				return im.skip(ctx, name, manifest.RestrictionsOf(name))
			case manifest != nil && !manifest.Lists(name):
				return copySummary{}, fmt.Errorf("its file is not in %s", exports.ManifestName)
			}
			source, err := exports.Open(filepath.Join(dir, name+exports.Suffix), manifest)
			if err != nil {
				return copySummary{}, err
			}
			defer source.Close()
			if exists {
				return im.compare(ctx, name, source)
			}
			return im.create(ctx, name, source)
		})
	if !client.Unavailable(err) {
		err = cmp.Or(err, im.checkMigrated(ctx, names...))
	}
	text := fmt.Sprintf("Imported %s (%s).", plural(s.Copied, "database"), formatBytes(s.Bytes)) +
		sentence(s.Present, "Found %s already imported") +
		sentence(s.Skipped, "Skipped %s already there") +
		sentence(s.Unknown, "Got no answer for %s, which may have been imported") +
		sentence(s.Failed, "This run did not import %s")
	switch {
	case lacking != "":
		text += " " + lacking
	case manifest == nil:
		text += " There is no manifest to tell whether files are missing."
	case !manifest.Complete:
		text += " The export was not finished, so it may lack others."
	}
	return errors.Join(im.report(importSummary{s, im.ran.counts()}, "%s%s", text, im.ran.text()), err)
}

// lacking returns a sentence on the databases that belong at the top of a salvage and are not
// among names, or nothing.
func (im *importer) lacking(dir string, names []string) string {
	if _, err := os.Stat(filepath.Join(dir, salvage.ReportName)); err != nil || im.salvaged == nil {
		return "" // nor is one of its folders meant to be whole
	}
	missing := slices.DeleteFunc(im.salvaged.Names(), func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	})
	if len(missing) == 0 {
		return ""
	}
	return fmt.Sprintf("The salvage lacks %s, such as %s.",
		plural(len(missing), "database"), printable(missing[0]))
}

// survey returns the databases that a directory holds or should hold, and its manifest if any.
func (im *importer) survey(dir string) (names []string, _ *exports.Manifest, _ error) {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return nil, nil, usageErrorf("a single file needs a name: flotilla db import NAME %s", dir)
	}
	manifest, err := exports.ReadManifest(dir)
	if err != nil {
		return nil, nil, err
	}
	if manifest != nil {
		if !manifest.Complete && !im.incomplete {
			return nil, nil, fmt.Errorf("the export to %s was not finished, so nothing was "+
				"imported; finish it, or add --incomplete to import what there is", dir)
		}
		names = manifest.Names()
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, file := range files {
		suffix := strings.ToLower(filepath.Ext(file.Name()))
		if name, ok := strings.CutSuffix(file.Name(), exports.Suffix); ok {
			names = append(names, name)
		} else if slices.Contains([]string{".db", ".db3", ".sqlite", ".sqlite3"}, suffix) {
			return nil, nil, fmt.Errorf("%s would be left out, so nothing was imported; "+
				"call it NAME%s, or move it away", filepath.Join(dir, file.Name()), exports.Suffix)
		}
	}
	if len(names) == 0 && manifest == nil {
		isDump := func(file os.DirEntry) bool { return strings.EqualFold(filepath.Ext(file.Name()), ".sql") }
		if i := slices.IndexFunc(files, isDump); i >= 0 {
			return nil, nil, fmt.Errorf("%s holds dumps and no %s files; import dumps one at a time: "+
				"flotilla db import NAME %s", dir, exports.Suffix, printable(filepath.Join(dir, files[i].Name())))
		}
		return nil, nil, fmt.Errorf("%s holds no %s files", dir, exports.Suffix)
	}
	if manifest == nil && im.salvaged == nil {
		if err := refuseLeftOut(dir); err != nil {
			return nil, nil, err
		}
	}
	slices.Sort(names)
	return slices.Compact(names), manifest, nil
}
