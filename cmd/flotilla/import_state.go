package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/exports"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// Besides its files, an export or a salvage has what the cluster kept from them: suspensions, withdrawals and holds.
// An export has size limits too.

// restoreRestrictions is for a database that this run or an earlier one has imported. The one that was exported stays as it is.
func (im *importer) restoreRestrictions(ctx context.Context, name string, source *exports.Source) error {
	was, exported := source.Restrictions(name)
	if salvaged := im.suspensions[name]; salvaged != membership.NotSuspended {
		was.Suspended, was.WritesOnly = true, salvaged == membership.WritesSuspended
	}
	if was == (exports.Restrictions{}) {
		return nil
	}
	db, err := im.Identify(ctx, name)
	if err == nil && db.ID == exported {
		return nil
	}
	if was.Suspended {
		if err == nil {
			_, err = im.Suspend(ctx, db, was.WritesOnly)
		}
		if err != nil {
			return fmt.Errorf("it was imported, but not suspended as it had been; run 'flotilla db suspend %s': %w", name, err)
		}
		fmt.Fprintf(im.errs, "Note: %s is suspended, as it was when it was exported.\n", name)
	}
	if err == nil && was.MaxSize > 0 {
		err = im.restoreLimit(ctx, db, was.MaxSize)
	}
	if client.HasStatus(err, http.StatusForbidden) { // such a token could always import
		fmt.Fprintf(im.errs, "Warning: %s lacks its size limit; run 'flotilla db limit %[1]s %d' with an admin token.\n", name, was.MaxSize)
	} else if err != nil {
		return fmt.Errorf("it was imported, but without its size limit; run this again: %w", err)
	}
	return nil
}

// restoreLimit leaves one that has been set since an earlier run.
func (im *importer) restoreLimit(ctx context.Context, db cluster.Ref, size int64) error {
	now, err := im.Describe(ctx, db.Name)
	if err != nil || now.MaxSize != 0 {
		return err
	}
	return im.SetMaxSize(ctx, db, size)
}

// skip passes over a database that exists. An interrupted run may have left it without its suspension.
func (im *importer) skip(ctx context.Context, name string, was exports.Restrictions) (copySummary, error) {
	if was.Suspended || im.suspensions[name] != membership.NotSuspended {
		if now, err := im.Describe(ctx, name); err != nil || !now.Suspended {
			fmt.Fprintf(im.errs, "Warning: %s was suspended when it was exported, and may not be now.\n", name)
		}
	}
	return copySummary{Skipped: 1}, nil
}

// restoreWithdrawals keeps from an export's databases the migrations that their cluster had withdrawn.
func (im *importer) restoreWithdrawals(ctx context.Context, manifest *exports.Manifest) error {
	var withdrawn []string
	if manifest != nil {
		withdrawn = manifest.Withdrawn
	} else if im.salvaged != nil {
		withdrawn = im.salvaged.Withdrawn
	}
	if len(withdrawn) == 0 {
		return nil
	}
	l, err := im.MigrationListing(ctx)
	if err == nil {
		err = im.retireNames(ctx, l.Unretired(withdrawn))
	}
	if i := slices.IndexFunc(withdrawn, l.Lists); i >= 0 {
		err = fmt.Errorf("%s is in force here, and would run; withdraw it, or import the files one at a time",
			printable(withdrawn[i]))
	}
	if err != nil {
		return fmt.Errorf("nothing was imported, since the export's withdrawals of migrations come first: %w", err)
	}
	return nil
}

// restoreHold keeps from a database the migrations that were kept from it when it was exported.
// One that exists is not the import's to change.
func (im *importer) restoreHold(ctx context.Context, name string) error {
	if _, err := im.Describe(ctx, name); !client.NotFound(err) {
		return err
	}
	_, err := im.HoldMigrations(ctx, name)
	return err
}

// restoreBareHolds restores those of the names that have no file among names, which are sorted.
func (im *importer) restoreBareHolds(ctx context.Context, manifest *exports.Manifest, names []string) error {
	var held []string
	if manifest != nil {
		held = manifest.Held
	} else if im.salvaged != nil && im.salvaged.Holds != nil {
		held = *im.salvaged.Holds
	}
	for _, name := range held {
		if _, hasFile := slices.BinarySearch(names, name); hasFile {
			continue
		}
		if err := im.restoreHold(ctx, name); err != nil {
			return fmt.Errorf("nothing was imported, since the hold of %s comes first: %w", printable(name), err)
		}
	}
	return nil
}
