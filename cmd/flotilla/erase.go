package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster/restore"
)

func dbErase(r *remote) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "erase NAME",
		Short: "Delete a database, and all its history in the backup",
		Long: `Removes every database that has had the name from the archive, also if it was deleted before, and waits until
nothing is left there. It then lists what it has not erased, such as the nodes' logs, forks and older archives.`,
		Example: "  flotilla db erase acme --yes",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			name := args[0]
			db, err := r.IdentifyName(ctx, name) // which spares one that is created later
			if err != nil {
				return err
			}
			if !yes {
				if err := r.confirm(ctx, "This destroys all data in "+name+", and its backup.", name); err != nil {
					return err
				}
			}
			notice := time.AfterFunc(time.Minute, func() {
				fmt.Fprintln(r.errs, "Some packs still have its changes. Those of a node that is down take two hours, "+
					"with or without this command.")
			})
			defer notice.Stop()
			if err := poll(ctx, func() (bool, error) { return r.Erase(ctx, db) }); err != nil {
				return err
			}
			return r.report(map[string]any{"name": name, "not_erased": restore.NotErased},
				"Erased %s from the cluster and its archive. Not erased, so its rows may remain in:\n  - %s",
				name, strings.Join(restore.NotErased, "\n  - "))
		}),
	}
	// As for `db delete`.
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask; needed without a terminal")
	return cmd
}
