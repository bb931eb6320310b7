package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/database/feed"
)

// A feedCommit is an entry of a change feed.
type feedCommit struct {
	Cursor  string       `json:"cursor"`
	Time    time.Time    `json:"time"`
	Actor   string       `json:"actor"`
	Event   feed.Event   `json:"event,omitempty"`
	Changes []feedChange `json:"changes,omitempty"`
	// mayLackKeys says that it was recorded before cluster version 5, or read through a node of release 0.2.
	mayLackKeys bool
}

type feedChange struct {
	Table string          `json:"table"`
	Op    string          `json:"op"`
	Key   json.RawMessage `json:"key"`
	// PrimaryKey has the columns of one that is not the Key.
	PrimaryKey []string        `json:"primary_key,omitempty"`
	Old        json.RawMessage `json:"old"`
	New        json.RawMessage `json:"new"`
}

// identity returns the primary key of a row, which is Old or New, or else the Key.
func (c *feedChange) identity(row json.RawMessage) (key []field) {
	fields := fieldsOf(row)
	for _, name := range c.PrimaryKey {
		if i := slices.IndexFunc(fields, func(f field) bool { return f.name == name }); i >= 0 {
			key = append(key, fields[i])
		}
	}
	if len(c.PrimaryKey) == 0 {
		return fieldsOf(c.Key)
	}
	return key
}

// isByRowID reports whether the Key is no column of the row's.
func (c *feedChange) isByRowID() bool {
	key := fieldsOf(c.Key)
	return len(key) == 1 && !slices.Contains(fieldsOf(c.Old), key[0]) && !slices.Contains(fieldsOf(c.New), key[0])
}

type feedPage struct {
	Commits   []feedCommit
	Next      string
	Behind    int
	On        bool
	KeysAfter *int `json:"keys_after"`
}

// commits yields a feed from so many entries before its end, up to where that was at the start.
func (r *remote) commits(ctx context.Context, name string, last int) iter.Seq2[feedCommit, error] {
	return func(yield func(feedCommit, error) bool) {
		var text bytes.Buffer
		err := r.LastChanges(ctx, name, last, &text)
		for left := -1; ; {
			var page feedPage
			if err == nil {
				err = json.Unmarshal(text.Bytes(), &page)
			}
			if err == nil && !page.On {
				err = fmt.Errorf("the feed of %s is off, so it has no history; `flotilla feed on %[1]s` starts one", name)
			}
			if err != nil {
				yield(feedCommit{}, err)
				return
			} else if left < 0 {
				left = len(page.Commits) + page.Behind
			}
			for _, c := range page.Commits {
				if c.mayLackKeys = page.KeysAfter == nil || numberOf(c.Cursor) <= *page.KeysAfter; !yield(c, nil) {
					return
				}
			}
			if left -= len(page.Commits); left <= 0 || page.Behind == 0 {
				return
			}
			err = r.Changes(ctx, name, page.Next, feed.MaxLimit, &text)
		}
	}
}

// A field is a column and its value in JSON.
type field struct{ name, value string }

// fieldsOf keeps their order.
func fieldsOf(row json.RawMessage) (fields []field) {
	d := json.NewDecoder(bytes.NewReader(row))
	if first, _ := d.Token(); first != json.Delim('{') {
		return nil
	}
	for d.More() { // nothing can fail in what has been decoded once
		var value json.RawMessage
		name, _ := d.Token()
		_ = d.Decode(&value)
		fields = append(fields, field{name.(string), string(value)})
	}
	return fields
}

func (f field) String() string { return f.name + "=" + f.brief() }

func (f field) brief() string {
	const most = 60
	if runes := []rune(f.value); len(runes) > most {
		return string(runes[:most]) + "…"
	}
	return f.value
}

// shownRows bounds those of a commit, but in JSON.
const shownRows = 20

func (c *feedCommit) print(w io.Writer) {
	fmt.Fprintln(w, printable(strings.TrimSpace(c.Time.UTC().Format("2006-01-02T15:04:05.000Z")+"  "+c.Cursor+"  "+c.Actor)))
	if c.Event == feed.Trimmed {
		fmt.Fprintln(w, "  event: trimmed; commits before this time are no longer kept")
	} else if c.Event != "" {
		fmt.Fprintln(w, "  event:", printable(string(c.Event)))
	}
	for _, change := range c.Changes[:min(len(c.Changes), shownRows)] {
		key, before, after := change.identity(change.Old), fieldsOf(change.Old), fieldsOf(change.New)
		if before == nil {
			key = change.identity(change.New)
		}
		line := fmt.Sprint("  ", change.Op, " ", change.Table, " ", key)
		for i, f := range slices.Concat(before, after)[:max(len(before), len(after))] {
			switch {
			case len(before) == len(after) && f != after[i]:
				line += fmt.Sprint("  ", f, " → ", after[i].brief())
			case len(before) != len(after) && !slices.Contains(key, f):
				line += fmt.Sprint("  ", f)
			}
		}
		fmt.Fprintln(w, printable(line))
	}
	if more := len(c.Changes) - shownRows; more > 0 {
		fmt.Fprintf(w, "  and %s more, which --json shows\n", plural(more, "row"))
	}
}

func dbLog(r *remote) *cobra.Command {
	var filter commitFilter
	var limit int
	cmd := &cobra.Command{
		Use:   "log NAME",
		Short: "List a database's commits, and who changed what",
		Long: `Lists the latest commits in a database's change feed, the newest last. Events, such as a change of the schema,
are listed too, since they may stand for rows, and 'trimmed' if the feed does not reach back far enough.
It needs 'flotilla feed on', and a token with the scope feed.`,
		Example: "  flotilla db log acme --since 2h --table invoices --row 1042",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			last := limit
			if limit < 1 {
				return usageErrorf("--limit must be positive")
			} else if filter != (commitFilter{}) {
				last = 1 << 30
			}
			kept, err := filter.latest(r.commits(ctx, args[0], last), limit)
			if err != nil {
				return err
			} else if r.json {
				return printJSON(r.out, kept)
			}
			for _, c := range kept {
				c.print(r.out)
			}
			return nil
		}),
	}
	flags := cmd.Flags()
	flags.Var(&filter.since, "since", "only from this time on, or for this long, such as 2h")
	flags.Var(&filter.until, "until", "only up to this time, or until this long ago")
	flags.StringVar(&filter.table, "table", "", "only the changes to this `table`")
	flags.StringVar(&filter.row, "row", "", "only those to rows with this primary `key`, with commas between its values, or rowid if they have none")
	flags.StringVar(&filter.rowid, "rowid", "", "only those to rows with this `rowid`, in tables where that is not the primary key")
	flags.StringVar(&filter.actor, "actor", "", "only those by tokens with this `subject`")
	flags.IntVar(&limit, "limit", 20, "list at most so many commits")
	return cmd
}

func numberOf(cursor string) int {
	number, _, _ := strings.Cut(cursor, "-")
	n, _ := strconv.Atoi(number)
	return n
}

// findCommit returns nil if the feed lacks it.
func (r *remote) findCommit(ctx context.Context, name, cursor string) (*feedCommit, error) {
	const meanwhile = 1000 // commits that may come between two requests
	var newest int
	for c, err := range r.commits(ctx, name, 1) {
		if newest = numberOf(c.Cursor); err != nil {
			return nil, err
		}
	}
	for c, err := range r.commits(ctx, name, max(newest-numberOf(cursor), 0)+meanwhile) {
		if err != nil || c.Cursor == cursor {
			return &c, err
		} else if numberOf(c.Cursor) > numberOf(cursor) {
			break
		}
	}
	return nil, nil
}

func dbRevert(r *remote) *cobra.Command {
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "revert NAME CURSOR",
		Short: "Undo one commit, and keep those after it",
		Long: `Puts back the rows that one commit changed, in a new commit. That includes the rows of its triggers and cascades,
which do not run again. It changes nothing if one of those rows is no longer as the commit left it, an event has followed,
the commit wrote to a table that is not recorded, or a constraint would break. 'flotilla db log' shows the cursors.`,
		Example: "  flotilla db revert acme 1042-Ajn0Zc3x7RkQm2EAgLx1c9hgBgDa9Tq4 --dry-run",
		Args:    cobra.ExactArgs(2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			name, cursor := args[0], strings.TrimSpace(args[1])
			db, err := r.Identify(ctx, name)
			if err != nil {
				return err
			}
			c, err := r.findCommit(ctx, name, cursor)
			if err != nil {
				return err
			} else if err := r.Revert(ctx, db, cursor, dryRun); err != nil {
				return err
			} else if c != nil && !r.json {
				c.print(r.out)
			}
			outcome := map[string]any{"name": name, "commit": c, "dry_run": dryRun}
			if dryRun {
				return r.report(outcome, "That commit can be reverted. Nothing was changed.")
			}
			return r.report(outcome, "Reverted that commit.")
		}),
	}
	// Shows whether it would be refused, and has no gain to measure. Off because the command is to revert. See journal/decisions/change-feed.md.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show the commit and check it, but change nothing")
	return cmd
}
