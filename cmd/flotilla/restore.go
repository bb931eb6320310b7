package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// restoresPerNode is how many databases of a fleet are restored at once, for each node.
const restoresPerNode = 8

func dbRestore(r *remote) *cobra.Command {
	var q restore.Rewind
	var all bool
	var only []string
	cmd := &cobra.Command{
		Use:   "restore NAME|--all|--only NAMES",
		Short: "Take databases back to an earlier state, with their tokens",
		Long: `The database keeps its id, tokens and limit, and its calls wait while it changes. The writes that are taken
back stay in its history, and --undo returns to them. A deleted database is undeleted.
Ids (AUTOINCREMENT and rowids) go back too, so those of the rows that are taken back will be given out again.

A repeat changes nothing, so if the command is interrupted, run it again. With --all or --only it exits
with 3, and names them, if some databases could not be restored.`,
		Example: `  flotilla db restore acme --at 2027-01-31T17:00:00Z
  flotilla db restore acme --undo
  flotilla db restore --all --before-migration 002_drafts --dry-run`,
		Args: cobra.MaximumNArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			switch q.BeforeMigration = strings.TrimSuffix(q.BeforeMigration, ".sql"); {
			case (all || len(only) > 0) == (len(args) == 1):
				return usageErrorf("give one of NAME, --all and --only")
			case len(args) == 1:
				q.Name = args[0]
				return r.checkRestoredMigrations(ctx, q, args, r.restoreOne(ctx, q))
			case q.At == "" && q.BeforeMigration == "" && !q.Undo:
				return usageErrorf("give --before-migration, --at or --undo")
			}
			return r.checkRestoredMigrations(ctx, q, only, r.restoreFleet(ctx, q, only))
		}),
	}
	copyFlags(cmd, &q.Copy)
	f := cmd.Flags()
	f.StringVar(&q.BeforeMigration, "before-migration", "", "go back to just before this `migration`, which must be withdrawn")
	f.StringSliceVar(&only, "only", nil, "restore the databases of these `names`")
	// These choose what is done, and so are off and have no gain to measure. See journal/decisions/restore-in-place.md.
	f.BoolVar(&all, "all", false, "restore every database")
	f.BoolVar(&q.Undo, "undo", false, "go back to what the last restore replaced")
	f.BoolVar(&q.Again, "again", false, "restore even if the last restore was to the same state")
	f.BoolVar(&q.DryRun, "dry-run", false, "change nothing, and count the batches of writes that would be taken back")
	needValues(cmd, "before-migration")
	cmd.MarkFlagsMutuallyExclusive("all", "only")
	cmd.MarkFlagsMutuallyExclusive("at", "undo")
	cmd.MarkFlagsMutuallyExclusive("at", "before-migration")
	return cmd
}

// checkRestoredMigrations adds to the outcome of a restore that of its --migrate. It takes no names for all.
func (r *remote) checkRestoredMigrations(ctx context.Context, q restore.Rewind, names []string, err error) error {
	if err != nil || !q.Migrate || q.DryRun {
		return err
	}
	if len(names) == 0 {
		if names, err = r.allDatabases(ctx); err != nil {
			return fmt.Errorf("the databases are restored, and 'flotilla migrate' shows whether they have their migrations: %w", err)
		}
	}
	return someUnmigrated(r.warnIfUnmigrated(ctx, names...), "restore")
}

// showFetching shows how much of a database's state the nodes have fetched, until stop is called.
func (r *remote) showFetching(ctx context.Context, name string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	bar := newProgress(r.errs)
	var wg sync.WaitGroup
	wg.Go(func() {
		for work.Sleep(ctx, time.Second) {
			all, _ := r.RestoreProgress(ctx)
			if i := slices.IndexFunc(all, func(p restore.Progress) bool { return p.Name == name }); i >= 0 {
				bar.show("Fetching MiB", int(all[i].Done>>20), int(all[i].Total>>20)+1)
			}
		}
	})
	return func() { cancel(); wg.Wait(); bar.clear() }
}

func (r *remote) restoreOne(ctx context.Context, q restore.Rewind) error {
	stop := r.showFetching(ctx, q.Name)
	done, err := r.Restore(ctx, q)
	note := noteLine(done.Note)
	switch stop(); {
	case err != nil:
		return err
	case done.Unchanged != "":
		return r.report(done, "Left %s as it is: %s.", q.Name, done.Unchanged)
	case q.DryRun:
		return r.report(done, "Would restore %s to %s, and take back %s.%s", q.Name, done.Mark, describeLoss(done.Foreseen()), note)
	case done.Undo == "":
		return r.report(done, "Undeleted %s at %s. It needs new tokens.%s", q.Name, done.Mark, note)
	}
	return r.report(done, "Restored %s to %s.\nWhat it had is kept at %s; --undo goes back there.%s", q.Name, done.Mark, done.Undo, note)
}

// noteLine returns an answer's note as a further line of a command's result, or nothing.
func noteLine(note string) string {
	if note == "" {
		return ""
	}
	return "\nNote: " + printable(note) + "."
}

func describeLoss(l restore.Loss) string {
	switch {
	case l.Uncounted:
		return "an unknown number of writes, since some may be unsaved or another database's"
	case l.Batches == 0:
		return "no writes"
	case l.Batches == 1:
		return "1 batch of writes, which may be many transactions"
	}
	return fmt.Sprintf("up to %s batches of writes, each of which may be many transactions", formatCount(int(l.Batches)))
}

// A fleetResult is one database's.
type fleetResult struct {
	restore.Rewound
	Error string `json:"error,omitempty"`
}

// restoreFleet takes no names for all.
func (r *remote) restoreFleet(ctx context.Context, q restore.Rewind, names []string) error {
	nodes, err := r.Nodes(ctx)
	if err != nil {
		return err
	}
	listed := map[string]uint64{} // ids, so that a database which is deleted meanwhile stays so
	if len(names) == 0 {
		databases, err := r.List(ctx)
		if err != nil {
			return err
		}
		for _, db := range databases {
			names, listed[db.Name] = append(names, db.Name), db.ID
		}
	}
	var mu sync.Mutex
	results, bar, ended := make([]fleetResult, len(names)), newProgress(r.errs), 0
	work.Each(names, restoresPerNode*len(nodes), func(i int, name string) {
		q := q
		q.Name, q.SourceID = name, listed[name]
		attempt := func() (_ bool, err error) {
			results[i].Rewound, err = r.Restore(ctx, q)
			return true, err
		}
		_, err := attempt()
		if client.Unavailable(err) && !q.Again { // with which a repeat is not harmless
			err = poll(ctx, attempt)
		}
		if client.NotFound(err) && q.SourceID != 0 {
			if _, now := r.Describe(ctx, name); client.NotFound(now) { // and not just missing from the backup
				results[i].Unchanged, err = "it has been deleted meanwhile", nil
			}
		}
		if results[i].Name = name; err != nil {
			results[i].Error = err.Error()
		}
		mu.Lock()
		defer mu.Unlock()
		ended++
		bar.show("Restoring", ended, len(names))
	})
	bar.clear()
	if ctx.Err() != nil {
		return fmt.Errorf("%w; run it again to resume", ctx.Err())
	}
	return r.showFleetRestore(results, q.DryRun)
}

func (r *remote) showFleetRestore(results []fleetResult, dryRun bool) error {
	var restored, unchanged, written int
	var total restore.Loss
	var left, note string
	for _, db := range results {
		switch {
		case db.Error != "":
			left += fmt.Sprintf("\n  - %s: %s", db.Name, printable(db.Error))
		case db.Unchanged != "":
			unchanged++
		default:
			loss := db.Foreseen()
			if restored, note = restored+1, cmp.Or(note, db.Note); loss != (restore.Loss{}) {
				written++
			}
			total = restore.Loss{Batches: total.Batches + loss.Batches, Uncounted: total.Uncounted || loss.Uncounted}
		}
	}
	text := "Restored " + plural(restored, "database")
	if dryRun {
		text = fmt.Sprintf("Would restore %s, and in %s of them take back %s", plural(restored, "database"),
			formatCount(written), describeLoss(total))
	}
	if text += fmt.Sprintf("; %s needed nothing.", formatCount(unchanged)); left != "" {
		text += " Not restored:" + left
	}
	err := r.report(map[string]any{"databases": results}, "%s%s", text, noteLine(note))
	if err == nil && left != "" {
		err = exitError{exitPartial, errors.New("some databases are not restored")}
	}
	return err
}
