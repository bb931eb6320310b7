package main

import (
	"context"

	"github.com/spf13/cobra"
)

func dbSuspend(r *remote) *cobra.Command {
	var writesOnly bool
	cmd := &cobra.Command{
		Use:   "suspend NAME",
		Short: "End a database's calls, and refuse new ones",
		Long: `Undoes a database's running calls and open transactions, and refuses new ones until 'flotilla db resume'.
Its data and its tokens stay. Admin tokens, migrations and backups still work.`,
		Example: "  flotilla db suspend acme\n  flotilla db suspend acme --writes-only",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			db, err := r.Identify(ctx, args[0])
			if err != nil {
				return err
			}
			done, err := r.Suspend(ctx, db, writesOnly)
			if err != nil {
				return err
			} else if writesOnly {
				return r.reportTakenAway(done, "Suspended the writes of "+db.Name)
			}
			return r.reportTakenAway(done, "Suspended "+db.Name)
		}),
	}
	// Lets a tenant go on reading its data, as while a bill is unpaid. Off because a runaway is
	// most often a read. It has no gain to measure. See journal/decisions/see-and-stop.md.
	cmd.Flags().BoolVar(&writesOnly, "writes-only", false, "go on serving reads")
	return cmd
}

func dbResume(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "resume NAME",
		Short:   "End a database's suspension",
		Example: "  flotilla db resume acme",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			db, err := r.Identify(ctx, args[0])
			if err == nil {
				err = r.ResumeDatabase(ctx, db)
			}
			if err != nil {
				return err
			}
			return r.report(named{db.Name}, "Resumed %s.", db.Name)
		}),
	}
}
