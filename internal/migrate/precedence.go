package migrate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A ledger can have names that the cluster lacks: its database came from another, or the rest of a folder has yet to
// be submitted. They count too when a migration is judged. See journal/bugs/earlier-file-runs-after-a-later-one.md.

// listSince has the rows that are no older than one. The history has gone on past any that a database had before the
// preceding migration: it was withdrawn, renamed or replaced, and its number means nothing now.
const listSince = `SELECT name FROM libsql_flotilla_migrations WHERE ltrim(applied_at, 'before ') >=
	(SELECT ltrim(applied_at, 'before ') FROM libsql_flotilla_migrations WHERE name = '%s')`

// checkDue refuses a migration of c that a ledger lacks, if it would run a second time or out of order.
func (c *catalog) checkDue(next script, ledger map[string]string, firstColumn func(sql string) ([]string, error)) error {
	// Of the names that the cluster does not know, these have no lower number, and the SQL of a later migration.
	var ahead, moved []string
	place, renumbered := c.index(next.name), false
	for _, name := range slices.Sorted(maps.Keys(ledger)) {
		switch i := c.index(name); {
		case i > place:
			return errOvertaken(name)
		case i >= 0:
		case next.is(ledger[name]):
			return refusal(fmt.Sprintf("it has had the same SQL as %s; use --skip, or add a comment to the file if it is to run twice", name))
		case slices.Contains(c.withdrawn, name):
		case c.history[0].is(ledger[name]):
			renumbered = true
		case slices.ContainsFunc(c.history[place+1:], func(later record) bool { return later.is(ledger[name]) }):
			moved = append(moved, name)
		case version(name) != nil && Compare(name, next.name) >= 0:
			ahead = append(ahead, name)
		}
	}
	if renumbered && len(moved) > 0 { // the first was skipped, and began no new history
		return errOvertaken(moved[0])
	} else if place < 1 {
		return nil
	}
	return cmp.Or(checkNoneSince(c.history[0], moved, firstColumn), checkNoneSince(c.history[place-1], ahead, firstColumn))
}

// checkNoneSince refuses if a database has had any of some names since a migration.
func checkNoneSince(r record, names []string, firstColumn func(sql string) ([]string, error)) error {
	if len(names) == 0 {
		return nil
	}
	since, err := firstColumn(fmt.Sprintf(listSince, strings.ReplaceAll(r.name, "'", "''")))
	if i := slices.IndexFunc(names, func(name string) bool { return slices.Contains(since, name) }); i >= 0 {
		return errOvertaken(names[i])
	}
	return err
}

func errOvertaken(by string) error {
	return refusal(fmt.Sprintf("it has had the later %s already; give this file a higher number, or make its change by hand "+
		"if it needs it, and then use --skip", by))
}

// with returns c as it would be with a folder's files.
func (c *catalog) with(files []Migration) *catalog {
	next := &catalog{history: slices.Clone(c.history), withdrawn: c.withdrawn}
	for _, file := range files {
		if next.index(file.Name) < 0 {
			next.history = append(next.history, record{script: script{name: file.Name, spellings: file.spellings()}})
		}
	}
	return next
}
