package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func newQueryCommand() *cobra.Command {
	cmd := newGroupCommand("query", "List and cancel long statements and open transactions",
		"  flotilla query list")
	cmd.Aliases = []string{"queries"}
	r := newRemote(cmd)
	cmd.AddCommand(queryList(r), queryCancel(r))
	return cmd
}

func queryList(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the open transactions, and the calls that have run for 0.1 s, at all nodes",
		Example: "  flotilla query list",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			list, err := r.Queries(ctx)
			if err != nil {
				return err
			}
			if r.json {
				err = printJSON(r.out, list)
			} else {
				t := newTable(r.out, "ID", "DATABASE", "TIME", "STATE", "SQL")
				for _, q := range list.Queries {
					t.add(q.ID, q.Database, fmt.Sprintf("%.1fs", q.Seconds), q.State,
						fmt.Sprintf("%.120s", strings.Join(strings.Fields(q.SQL), " ")))
				}
				err = t.flush()
			}
			if err == nil && len(list.SilentNodes) > 0 {
				err = exitError{exitPartial, fmt.Errorf("no answer from %s", strings.Join(list.SilentNodes, ", "))}
			}
			return err
		}),
	}
}

func queryCancel(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "cancel ID",
		Short:   "End a call or a transaction, and undo it",
		Example: "  flotilla query cancel 5f0c2a9d41e7b803-n2",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if err := r.CancelQuery(ctx, args[0]); err != nil {
				return err
			}
			return r.report(map[string]string{"id": args[0]}, "Cancelled %s.", args[0])
		}),
	}
}
