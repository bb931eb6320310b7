package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster/restore"
)

func copyFlags(cmd *cobra.Command, c *restore.Copy) {
	atFlag(cmd, &c.At, atUsage)
	// Lets an old state be used with today's schema. It is off because the migration may be what did the
	// damage: give it when the copy is for the application. It has no gain to measure. See journal/decisions/backup.md.
	cmd.Flags().BoolVar(&c.Migrate, "migrate", false, "allow a state that lacks migrations, and run them")
}

func dbFork(r *remote) *cobra.Command {
	var c restore.Copy
	cmd := &cobra.Command{
		Use:   "fork NAME NEW",
		Short: "Make a new database from another, as it is or as it was",
		Long: `NEW gets the data and the limit of NAME, and tokens of its own. NAME is not touched, and with --at
may have been deleted since. Only --at needs a backup.`,
		Example: "  flotilla db fork acme acme-test\n  flotilla db fork acme acme-before --at 2027-01-31T17:00:00Z",
		Args:    cobra.ExactArgs(2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			c.Name = args[1]
			stop := r.showFetching(ctx, args[0])
			fork, err := r.Fork(ctx, args[0], c)
			stop()
			if err != nil {
				return err
			}
			state := "as it is now"
			if fork.Bookmark != "" {
				state = fmt.Sprint("at ", fork.Mark)
			}
			return r.report(fork, "Forked %s from %s %s. Its URL is %s", c.Name, args[0], state, r.URL(c.Name))
		}),
	}
	copyFlags(cmd, &c)
	return cmd
}

func dbUndelete(r *remote) *cobra.Command {
	var c restore.Copy
	cmd := &cobra.Command{
		Use:     "undelete [NAME]",
		Short:   "Bring a deleted database back from the backup",
		Long:    "It keeps its limit, and needs new tokens. Without NAME, lists the databases that can be brought back.",
		Example: "  flotilla db undelete\n  flotilla db undelete acme",
		Args:    cobra.MaximumNArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if len(args) == 0 {
				return r.listDeleted(ctx)
			}
			c.Name = args[0]
			stop := r.showFetching(ctx, c.Name)
			restored, err := r.Restore(ctx, restore.Rewind{Copy: c, OnlyDeleted: true})
			stop()
			if err != nil {
				return err
			}
			return r.report(restored, "Undeleted %s at %s. It needs new tokens.%s", c.Name, restored.Mark, noteLine(restored.Note))
		}),
	}
	copyFlags(cmd, &c)
	return cmd
}

func (r *remote) listDeleted(ctx context.Context) error {
	deleted, err := r.Deleted(ctx)
	if err != nil {
		return err
	}
	if r.json {
		return printJSON(r.out, map[string]any{"databases": deleted})
	}
	t := newTable(r.out, "NAME", "DELETED")
	for _, db := range deleted {
		t.add(db.Name, db.Time.Format(time.RFC3339))
	}
	return t.flush()
}

func dbHistory(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "history NAME",
		Short: "Show the times to which a database can be taken back",
		Long: `First has its latest writes saved, so the bookmark serves to come back to the present.
Every moment within a range can be restored. Between two ranges lies a gap, or a deletion.`,
		Example: "  flotilla db history acme",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			h, err := r.History(ctx, args[0])
			if err != nil {
				return err
			}
			if r.json {
				return printJSON(r.out, h)
			}
			switch {
			case h.Saved.IsZero():
				fmt.Fprintf(r.out, "%s has not been saved yet.\n", args[0])
			case h.Bookmark == "":
				fmt.Fprintf(r.out, "%s is saved only up to %s, so the present has no bookmark. Ask again, or see `flotilla backup status`.\n",
					args[0], h.Saved.Format(time.RFC3339))
			default:
				fmt.Fprintf(r.out, "%s is saved up to %s, at bookmark %s.\n", args[0], h.Saved.Format(time.RFC3339), h.Bookmark)
			}
			t := newTable(r.out, "FROM", "TO")
			for _, span := range h.Ranges {
				t.add(span.From, span.To)
			}
			return t.flush()
		}),
	}
}
