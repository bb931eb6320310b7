package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
)

func newSetAsideCommand() *cobra.Command {
	cmd := newGroupCommand("set-aside", "List and purge the copies that nodes have set aside",
		"  flotilla set-aside list\n  flotilla set-aside purge acme --yes")
	cmd.Long = `A node sets a copy of a database aside when it must stop using it, but has no proof
that another has all its writes. 'flotilla salvage' turns such copies into SQLite files.
A copy is kept until its database proves to have replaced it, or until you purge it.`
	r := newRemote(cmd)
	cmd.AddCommand(setAsideList(r), setAsidePurge(r))
	return cmd
}

// copyFilter selects set-aside copies. Its zero value selects all.
type copyFilter struct{ node, id, reason string }

func (f *copyFilter) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.node, "node", "", "only those on the node with this `name`")
	cmd.Flags().StringVar(&f.id, "id", "", "only those with this `id`")
	cmd.Flags().StringVar(&f.reason, "reason", "", "only those whose reason has this `text`")
}

func (f *copyFilter) list(ctx context.Context, r *remote, names []string) (
	cluster.SetAsideCopies, error) {
	if f.node != "" {
		if _, err := r.node(ctx, f.node); err != nil {
			return cluster.SetAsideCopies{}, err
		}
	}
	list, err := r.SetAside(ctx)
	list.Copies = slices.DeleteFunc(list.Copies, func(c cluster.SetAsideCopy) bool {
		return len(names) > 0 && !slices.Contains(names, c.Name) ||
			f.node != "" && c.Node != f.node || f.id != "" && c.ID != f.id ||
			!strings.Contains(c.Reason, f.reason)
	})
	list.Silent = slices.DeleteFunc(list.Silent, func(node string) bool {
		return f.node != "" && node != f.node
	})
	return list, err
}

// incomplete returns the error of a command that could not see all the copies.
func incomplete(list cluster.SetAsideCopies) error {
	if len(list.Silent) == 0 {
		return nil
	}
	return exitError{exitPartial, fmt.Errorf("there may be more on nodes that do not answer: %s",
		strings.Join(list.Silent, ", "))}
}

func setAsideList(r *remote) *cobra.Command {
	var filter copyFilter
	cmd := &cobra.Command{
		Use:     "list [NAME...]",
		Short:   "List the set-aside copies, or those of some databases",
		Example: "  flotilla set-aside list --node n2",
		RunE: r.run(func(ctx context.Context, names []string) error {
			list, err := filter.list(ctx, r, names)
			if err != nil {
				return err
			}
			if r.json {
				return errors.Join(printJSON(r.out, list), incomplete(list))
			}
			t := newTable(r.out, "NAME", "NODE", "ID", "SIZE", "SINCE", "REASON")
			for _, c := range list.Copies {
				t.add(c.Name, c.Node, c.ID, formatBytes(c.Size),
					c.Since.Format(time.RFC3339), c.Reason)
			}
			return errors.Join(t.flush(), incomplete(list))
		}),
	}
	filter.bind(cmd)
	return cmd
}

func setAsidePurge(r *remote) *cobra.Command {
	var filter copyFilter
	var all, yes, last bool
	cmd := &cobra.Command{
		Use:   "purge (NAME... | --all)",
		Short: "Delete set-aside copies for good",
		Long: `Deletes the set-aside copies of some databases, or of all. They may hold
writes that exist nowhere else, so look at them with 'flotilla salvage' first.
No replica in service is touched.

A copy whose database is neither in service nor deleted, or has its last writes in only one
sound file of three, may be its last. Those files are read first, to find out. Such a copy
is kept, and the command exits 3, unless you add --last-copies.`,
		Example: "  flotilla set-aside purge acme --yes\n  flotilla set-aside purge --all --node n2",
		RunE: r.run(func(ctx context.Context, names []string) error {
			if all == (len(names) > 0) {
				return usageErrorf("name some databases, or say --all")
			}
			list, err := filter.list(ctx, r, names)
			if err != nil {
				return err
			}
			if len(list.Copies) == 0 && len(list.Silent) == 0 && !all {
				return errors.New("no such copy is set aside; see 'flotilla set-aside list'")
			}
			if n := len(list.Copies); n > 0 && !yes {
				warning := fmt.Sprintf("This deletes what is set aside of %s, which may hold "+
					"writes that exist nowhere else.", plural(n, "replica"))
				if err := r.confirm(ctx, warning, "purge"); err != nil {
					return err
				}
			}
			return errors.Join(incomplete(list), r.purge(ctx, list.Copies, last))
		}),
	}
	filter.bind(cmd)
	needValues(cmd, "node", "id", "reason")
	// These free more disk, or with less typing; how much was not measured. They are off because a
	// purge cannot be undone. Give --all once every copy has been looked at, --last-copies once the
	// data is salvaged or not wanted, and --yes in scripts. See journal/decisions/proof.md.
	cmd.Flags().BoolVar(&all, "all", false, "purge the copies of every database")
	cmd.Flags().BoolVar(&last, "last-copies", false, "also those that may be a database's last")
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	return cmd
}

// purge goes on past the copies that are refused, so that the others' space is freed.
func (r *remote) purge(ctx context.Context, copies []cluster.SetAsideCopy, last bool) error {
	purged, freed := []cluster.SetAsideCopy{}, int64(0)
	for _, c := range copies {
		switch err := r.Purge(ctx, c.Node, c.ID, last); {
		case client.HasStatus(err, http.StatusConflict):
			fmt.Fprintf(r.errs, "%s on %s: %s\n", printable(c.Name), c.Node, printable(err.Error()))
		case err != nil && !client.HasStatus(err, http.StatusNotFound):
			return fmt.Errorf("purged %d of %d, and then %s on %s: %w",
				len(purged), len(copies), c.Name, c.Node, err)
		default:
			purged, freed = append(purged, c), freed+c.Size
		}
	}
	err := r.report(map[string]any{"purged": purged}, "Purged %s, %s in all.",
		plural(len(purged), "set-aside replica"), formatBytes(freed))
	if kept := len(copies) - len(purged); kept > 0 {
		return exitError{exitPartial, fmt.Errorf("kept %s. Save them with 'flotilla salvage'; "+
			"then delete their databases, or add --last-copies", plural(kept, "set-aside replica"))}
	}
	return err
}
