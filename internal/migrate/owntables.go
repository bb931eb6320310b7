package migrate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An application that made a database's tables may have run the files too, and left no record. If they look it, then until the
// operator states that past, a file must leave the rows as it has found them. A file that has added something, by a statement that
// would have failed a second time, ends this too: the application cannot have got that far. See journal/decisions/migrations-by-effect.md.

const (
	// listColumns has TABLE.COLUMN for each that listTables has.
	listColumns = `SELECT upper(t.name || '.' || c.name) AS name
		FROM (` + listTables + ` AND rootpage > 0) AS t, pragma_table_info(t.name) AS c`
	// noteColumns fills doubtTable with those that the database came with.
	noteColumns = `INSERT INTO ` + doubtTable + ` SELECT name FROM (` + listColumns + `)`
	isInDoubt   = `SELECT 1 FROM ` + doubtTable
)

// lacksProof returns a query with a row if a database is in doubt, and has none of some tables and columns, or came with them.
func lacksProof(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = "'" + strings.ReplaceAll(name, "'", "''") + "'"
	}
	return isInDoubt + ` WHERE NOT EXISTS (SELECT 1 FROM (` + listColumns + `)
		WHERE name IN (` + strings.Join(quoted, ",") + `) AND name NOT IN ` + doubtTable + `)`
}

// A doubt says which of the files the application of a database without a ledger may have run.
type doubt int

const (
	noDoubt      doubt = iota // they only build on its tables
	firstInDoubt              // that is written to run again and again, as one is that nothing keeps a record of
	allInDoubt                // they make one of its tables
)

// byItsApplication follows leftAlone in the refusal of such a database.
const byItsApplication = " or its application may have migrated it"

// MadeByItsApplication reports whether the database would be left alone for that reason.
func (o Outcome) MadeByItsApplication() bool {
	return strings.HasPrefix(o.Error, leftAlone+byItsApplication)
}

func errChangesOwnRows(what string) error {
	return refusal(fmt.Sprintf("%s%s with these files: it had tables and no record, and %s%s", leftAlone, byItsApplication, what, adoptionAdvice))
}

// MustBeJudgedTogether reports whether a later one of some new files could be a reason to keep an earlier from a database.
// Among a cluster's first it may make one of the tables, and among any it may take a proof away.
func MustBeJudgedTogether(plan []Submission) bool {
	if plan[0].After == "" {
		return slices.ContainsFunc(plan, func(s Submission) bool { return s.read(parse).mayChangeRows() })
	}
	return slices.ContainsFunc(plan[1:], func(s Submission) bool { return slices.ContainsFunc(s.read(parse).effects(), effect.takesAway) })
}

func (s script) effects() (all []effect) {
	for _, sql := range s.statements() {
		all = append(all, effectOf(sql))
	}
	return all
}

func (s script) mayChangeRows() bool {
	return slices.ContainsFunc(s.effects(), func(e effect) bool { return e.changesRows() || e.takesAway() })
}

func (h history) doubtAbout(tables []string) doubt {
	makesOne := func(e effect) bool {
		isOne := func(table string) bool { return sqltext.SameName(table, e.object) }
		return e.table && e.column == "" && (e.action == makes || e.action == renames) && slices.ContainsFunc(tables, isOne)
	}
	isRepeatable := func(sql string) bool {
		// A DROP that finds its table has not run.
		return effectOf(sql).action != removes && slices.ContainsFunc([]string{"EXISTS", "IGNORE", "CONFLICT", "REPLACE"}, func(k string) bool { return sqltext.HasKeyword(sql, k) })
	}
	switch {
	case slices.ContainsFunc(h, func(r record) bool { return slices.ContainsFunc(r.effects(), makesOne) }):
		return allInDoubt
	case len(h) > 0 && slices.ContainsFunc(h[0].statements(), isRepeatable):
		return firstInDoubt
	}
	return noDoubt
}

// checkOwnTables refuses h for a database whose history it may be, where a run of its files could not tell.
// comparesRows says that every node can.
func (h history) checkOwnTables(d doubt, comparesRows bool) error {
	if d == firstInDoubt {
		h = h[:1]
	} else if h[0].follows != "" && h[0].follows != NoMigration {
		return refusal(fmt.Sprintf("%s%s: it has tables, but no record of %s, up to which %s replaces migrations. "+
			"Make the changes that it lacks by hand, and then use 'flotilla migrate --applied-through none'",
			leftAlone, byItsApplication, h[0].follows, h[0].name))
	}
	for _, r := range h {
		if uncompared := !comparesRows || len(r.earlier.statements) > 0; uncompared && r.mayChangeRows() {
			return errChangesOwnRows(r.name + " could change its rows")
		}
	}
	return nil
}

// guarded returns a script of h that fails if it changes the rows of a database whose past is in doubt. The doubt
// is given only with the first script that a database gets, and kept in that for the others.
func (h history) guarded(s script, d doubt) script {
	if d == allInDoubt {
		s.first = []hrana.Statement{hrana.SQL(markDoubt), hrana.SQL(noteColumns)}
	}
	if !s.mayChangeRows() {
		return s
	}
	keep := sqlite.RowCheck{Before: "SELECT 1", After: "SELECT 1", File: s.name}
	if d == noDoubt {
		keep.Before, keep.After = isInDoubt, lacksProof(h.proofsUpTo(h.index(s.name)))
		if !slices.ContainsFunc(s.effects(), effect.takesAway) {
			keep.Before = keep.After
		}
	}
	s.body.KeepsRows = &keep
	return s
}

// proofsUpTo returns, as TABLE.COLUMN, what the files up to an index add by a statement that would fail a second time,
// unless a later file takes that away again.
func (h history) proofsUpTo(last int) (names []string) {
	for i, r := range h {
		for _, e := range r.effects() {
			switch {
			case i <= last && e.action == makes && e.table && !e.conditional:
				for _, column := range append(e.columns, e.column) {
					names = append(names, e.object+"."+column)
				}
			case i <= last && e.action == renames:
				for j, name := range names {
					if e.takesAwayName(name) { // as a rebuild's new table does, with a column that the old one lacked
						_, column, _ := strings.Cut(name, ".")
						names[j] = e.object + "." + cmp.Or(e.column, column)
					}
				}
			case i > last && e.takesAway():
				names = slices.DeleteFunc(names, e.takesAwayName)
			}
		}
	}
	return names
}

func (e effect) takesAwayName(name string) bool {
	switch {
	case e.dropsObject():
		return strings.HasPrefix(name, e.object+".")
	case e.column == "":
		return strings.HasPrefix(name, e.was+".")
	}
	return name == e.object+"."+cmp.Or(e.was, e.column)
}
