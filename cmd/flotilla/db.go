package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
)

func newDBCommand() *cobra.Command {
	cmd := newGroupCommand("db", "Create, inspect, copy and delete databases",
		"  flotilla db create acme\n  flotilla db export --all backup/")
	r := newRemote(cmd)
	cmd.AddCommand(dbCreate(r), dbList(r), dbImport(r), dbRestore(r), dbUndelete(r), dbErase(r))
	for _, sub := range []*cobra.Command{
		dbDescribe(r), dbExport(r), dbVerify(r), dbDelete(r), dbRevoke(r), dbLimit(r), r.provingSecret(dbRescue(r)),
		dbToken(r), dbFork(r), dbHistory(r), dbMove(r), dbUsage(r), dbSuspend(r), dbResume(r), dbLog(r), dbRevert(r),
	} {
		sub.ValidArgsFunction = r.complete(r.databaseNames)
		cmd.AddCommand(sub)
	}
	return cmd
}

// named is the JSON outcome of a command that has nothing more to tell.
type named struct {
	Name string `json:"name"`
}

func dbCreate(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "create NAME",
		Short:   "Create an empty database",
		Example: "  flotilla db create acme",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if err := r.Create(ctx, args[0]); client.MigrationFailed(err) {
				return exitError{exitPartial, err}
			} else if err != nil {
				return err
			}
			r.warnIfUnmigrated(ctx, args[0])
			return r.report(named{args[0]}, "Created %s. Its URL is %s", args[0], r.URL(args[0]))
		}),
	}
}

func dbList(r *remote) *cobra.Command {
	var state, sort string
	var top int
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the databases, without waking them",
		Example: "  flotilla db list\n  flotilla db list --state unavailable\n  flotilla db list --sort cpu --top 10",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			switch {
			case top < 0 || top > 0 && sort == "" || sort != "" && state != "":
				return usageErrorf("give either --state, or --sort and perhaps a positive --top")
			case sort != "":
				return r.listRanked(ctx, sort, top)
			case state != "":
				return r.listTroubled(ctx, health.State(state))
			}
			return r.listAvailable(ctx)
		}),
	}
	cmd.Flags().StringVar(&state, "state", "", "list only those in a `state`: unavailable or at_risk")
	cmd.Flags().StringVar(&sort, "sort", "", "rank by a `measure`: size, or the calls or cpu of today and yesterday")
	cmd.Flags().IntVar(&top, "top", 0, "with --sort, list only the first `N`")
	return cmd
}

func (r *remote) listAvailable(ctx context.Context) error {
	list, err := r.ListAvailable(ctx)
	if err != nil {
		return err
	}
	if r.json {
		answer := map[string]any{"databases": list.Databases}
		if list.Incomplete {
			answer["incomplete"], answer["missing_cells"] = true, list.MissingCells
		}
		err = printJSON(r.out, answer)
	} else {
		t := newTable(r.out, "NAME", "NODES")
		for _, d := range list.Databases {
			t.add(d.Name, strings.Join(d.Nodes, ","))
		}
		err = t.flush()
	}
	if err == nil && list.Incomplete && len(list.MissingCells) == 0 {
		err = exitError{exitPartial, errors.New("the directory has been rescued, and some nodes " +
			"have yet to find their databases listed, so those may be missing from this list")}
	} else if err == nil && list.Incomplete {
		err = exitError{exitPartial, fmt.Errorf("the directory does not answer in cells %v, so "+
			"databases of those are missing from this list", list.MissingCells)}
	}
	return err
}

func dbDescribe(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "describe NAME",
		Short:   "Show a database's size and replicas",
		Example: "  flotilla db describe acme",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			d, err := r.Describe(ctx, args[0])
			if err != nil {
				return err
			}
			if r.json {
				return printJSON(r.out, d)
			}
			size := formatBytes(d.Size)
			if d.MaxSize > 0 {
				size += " of at most " + formatBytes(d.MaxSize)
			}
			if d.WritesOnly {
				size += "  WRITES SUSPENDED"
			} else if d.Suspended {
				size += "  SUSPENDED"
			}
			fmt.Fprintf(r.out, "%s  %s  %s\n\n", d.Name, size, r.URL(d.Name))
			t := newTable(r.out, "NODE", "ROLE", "APPLIED")
			for _, replica := range d.Replicas {
				if replica.Damaged {
					replica.Role += " (damaged)"
				}
				t.add(replica.Node, replica.Role, replica.Applied)
			}
			return t.flush()
		}),
	}
}

func dbVerify(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "verify NAME",
		Short:   "Check that a database's replicas hold the same bytes",
		Example: "  flotilla db verify acme",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			v, err := r.Verify(ctx, args[0])
			if err != nil {
				return err
			}
			switch err := r.printVerification(v); {
			case err != nil:
				return err
			case !v.Identical:
				return errors.New("the replicas were not all found identical")
			case len(v.Damaged) > 0:
				return exitError{exitPartial, errors.New("damage was found and repaired")}
			}
			return nil
		}),
	}
}

func (r *remote) printVerification(v cluster.Verification) error {
	if r.json {
		return printJSON(r.out, v)
	}
	t := newTable(r.out, "NODE", "INDEX", "SHA-256")
	for _, replica := range v.Replicas {
		t.add(replica.Node, replica.Index, replica.SHA256+replica.Error)
	}
	err := t.flush()
	switch damaged := strings.Join(v.Damaged, " and "); {
	case damaged != "" && v.Identical:
		fmt.Fprintf(r.out, "\nThe file on %s was DAMAGED, and has been rebuilt from the others. "+
			"Check the disk.\n", damaged)
	case damaged != "":
		fmt.Fprintf(r.out, "\nThe file on %s is DAMAGED. Check the disk.\n", damaged)
	case v.Identical:
		fmt.Fprintln(r.out, "\nThe replicas are identical.")
	}
	return err
}

func dbDelete(r *remote) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a database and all its data",
		Example: "  flotilla db delete acme --yes",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			name := args[0]
			db, err := r.Identify(ctx, name)
			if err != nil {
				return err
			}
			if !yes {
				if err := r.confirm(ctx, "This destroys all data in "+name+".", name); err != nil {
					return err
				}
			}
			if err := r.Delete(ctx, db); err != nil {
				return err
			}
			return r.report(named{name}, "Deleted %s.", name)
		}),
	}
	// For scripts. Off because a deletion cannot be undone. It has no gain to measure. See
	// journal/decisions/commands.md.
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask; needed without a terminal")
	return cmd
}

func dbRevoke(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke every token made so far for a database",
		Example: "  flotilla db revoke acme",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			db, err := r.Identify(ctx, args[0])
			if err != nil {
				return err
			}
			done, err := r.Revoke(ctx, db)
			if err != nil {
				return err
			}
			return r.reportRevoked(done, "the tokens of "+args[0])
		}),
	}
}

func dbLimit(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "limit NAME SIZE",
		Short:   "Set the size that a database may grow to",
		Example: "  flotilla db limit acme 500MiB\n  flotilla db limit acme 0    # the default",
		Args:    cobra.ExactArgs(2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			var size byteSize
			if err := size.Set(args[1]); err != nil {
				return usageErrorf("%w", err)
			}
			db, err := r.Identify(ctx, args[0])
			if err != nil {
				return err
			}
			if err := r.SetMaxSize(ctx, db, int64(size)); err != nil {
				return err
			}
			limit := formatBytes(int64(size))
			if size == 0 {
				limit = "the default limit"
			}
			return r.report(named{args[0]}, "%s may grow to %s.", args[0], limit)
		}),
	}
}
