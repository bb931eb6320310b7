package migrate

import (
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
	var ahead []string // that the cluster does not know
	place := c.index(next.name)
	for _, name := range slices.Sorted(maps.Keys(ledger)) {
		switch i := c.index(name); {
		case i > place:
			return errOvertaken(name)
		case i >= 0:
		case next.is(ledger[name]):
			return refusal(fmt.Sprintf("it has had the same SQL as %s; use --skip, or add a comment to the file if it is to run twice", name))
		case slices.Contains(c.withdrawn, name):
		case slices.ContainsFunc(c.history[place+1:], func(later record) bool { return later.is(ledger[name]) }):
			return errOvertaken(name)
		case version(name) != nil && Compare(name, next.name) >= 0:
			ahead = append(ahead, name)
		}
	}
	if len(ahead) == 0 || place < 1 {
		return nil
	}
	current, err := firstColumn(fmt.Sprintf(listSince, strings.ReplaceAll(c.history[place-1].name, "'", "''")))
	if i := slices.IndexFunc(ahead, func(name string) bool { return slices.Contains(current, name) }); i >= 0 {
		return errOvertaken(ahead[i])
	}
	return err
}

func errOvertaken(by string) error {
	return refusal(fmt.Sprintf("it has had %s already, which does not come before it; give this file a higher number, or make its change by hand "+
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
