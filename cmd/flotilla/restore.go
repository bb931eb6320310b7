package main

import (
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
				return r.restoreOne(ctx, q)
			case q.At == "" && q.BeforeMigration == "" && !q.Undo:
				return usageErrorf("give --before-migration, --at or --undo")
			}
			return r.restoreFleet(ctx, q, only)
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
	switch stop(); {
	case err != nil:
		return err
	case done.Unchanged != "":
		return r.report(done, "Left %s as it is: %s.", q.Name, done.Unchanged)
	case q.DryRun:
		return r.report(done, "Would restore %s to %s, and take back %s.", q.Name, done.Mark, batches(int(done.Commits)))
	case done.Undo == "":
		return r.report(done, "Undeleted %s at %s. It needs new tokens.", q.Name, done.Mark)
	}
	return r.report(done, "Restored %s to %s.\nWhat it had is kept at %s; --undo goes back there.", q.Name, done.Mark, done.Undo)
}

// batches words a [restore.Rewound.Commits].
func batches(n int) string {
	switch n {
	case 0:
		return "no writes"
	case 1:
		return "1 batch of writes, which may be many transactions"
	}
	return fmt.Sprintf("up to %s batches of writes, each of which may be many transactions", formatCount(n))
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
	var restored, unchanged, written, commits int
	var left string
	for _, db := range results {
		switch {
		case db.Error != "":
			left += fmt.Sprintf("\n  - %s: %s", db.Name, printable(db.Error))
		case db.Unchanged != "":
			unchanged++
		default:
			restored, written, commits = restored+1, written+int(min(db.Commits, 1)), commits+int(db.Commits)
		}
	}
	text := "Restored " + plural(restored, "database")
	if dryRun {
		text = fmt.Sprintf("Would restore %s, and in %s of them take back %s", plural(restored, "database"),
			formatCount(written), batches(commits))
	}
	if text += fmt.Sprintf("; %s needed nothing.", formatCount(unchanged)); left != "" {
		text += " Not restored:" + left
	}
	err := r.report(map[string]any{"databases": results}, "%s", text)
	if err == nil && left != "" {
		err = exitError{exitPartial, errors.New("some databases are not restored")}
	}
	return err
}
