package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster/usage"
)

func dbUsage(r *remote) *cobra.Command {
	var days usage.Range
	var deleted bool
	cmd := &cobra.Command{
		Use:   "usage [NAME]",
		Short: "Show what a database has used, or each of them",
		Long: `Shows size, calls, rows and processor time, without waking any database.
The totals are of the last 90 days. With --from or --to there is a line for each day, in UTC.`,
		Example: "  flotilla db usage acme\n  flotilla db usage --from 2027-01-01 --to 2027-01-31 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if len(args) == 0 {
				page, err := r.AllUsage(ctx, days, deleted)
				if err != nil {
					return err
				}
				return r.printUsage(page, page)
			} else if deleted {
				return usageErrorf("--deleted lists them all, and takes no name")
			}
			report, err := r.Usage(ctx, args[0], days)
			if err != nil {
				return err
			}
			return r.printUsage(report, usage.Page{Databases: []usage.Report{report}, Doubts: report.Doubts})
		}),
	}
	cmd.Flags().StringVar(&days.From, "from", "", "the first `day`, as in 2027-01-01")
	cmd.Flags().StringVar(&days.To, "to", "", "the last `day`")
	// For a customer's last bill. Off because it reads every day of every database. It has no gain
	// to measure. See journal/decisions/see-and-stop.md.
	cmd.Flags().BoolVar(&deleted, "deleted", false, "list the databases that have been deleted instead")
	return cmd
}

func (r *remote) listRanked(ctx context.Context, by string, top int) error {
	if !slices.Contains([]string{"size", "calls", "cpu"}, strings.ToLower(by)) {
		return usageErrorf("--sort takes size, calls or cpu")
	}
	page, err := r.Rank(ctx, by, top)
	if err != nil {
		return err
	}
	return r.printUsage(page, page)
}

// printUsage prints value if JSON was asked for, and otherwise the page.
func (r *remote) printUsage(value any, page usage.Page) (err error) {
	if r.json {
		err = printJSON(r.out, value)
	} else {
		err = r.usageTable(page.Databases)
	}
	if len(page.SilentNodes) > 0 {
		fmt.Fprintf(r.errs, "The last minute's counts of %s may be missing.\n", strings.Join(page.SilentNodes, ", "))
	}
	if err == nil && len(page.MissingCells) > 0 {
		err = exitError{exitPartial, fmt.Errorf("the databases of cells %v are missing", page.MissingCells)}
	} else if len(page.IncompleteDays) > 0 { // no other try would find more
		fmt.Fprintf(r.errs, "Counts may have been lost, with a node or in a rescue or recovery, on %s.\n", someDays(page.IncompleteDays))
	} else if err == nil && page.Incomplete {
		err = exitError{exitPartial, errors.New("a part of the directory does not answer, or some sizes are not known yet; try again")}
	}
	return err
}

// someDays names days that are in order, or if they are many, their span.
func someDays(days []string) string {
	const most = 7
	if len(days) <= most {
		return strings.Join(days, ", ")
	}
	return fmt.Sprintf("%d days from %s to %s", len(days), days[0], days[len(days)-1])
}

func (r *remote) usageTable(reports []usage.Report) error {
	t := newTable(r.out, "NAME", "SIZE", "CALLS", "ROWS WRITTEN", "ROWS RETURNED", "CPU")
	add := func(label string, f usage.Figures) {
		t.add(label, formatBytes(f.Size), formatCount(f.Calls), formatCount(f.RowsWritten),
			formatCount(f.RowsReturned), fmt.Sprintf("%.3fs", f.CPUSeconds))
	}
	for _, report := range reports {
		add(report.Name, report.Figures)
		for _, day := range report.Days {
			add("  "+day.Day, day.Figures)
		}
	}
	return t.flush()
}
