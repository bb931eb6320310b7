package migrate

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An application that made a database's tables may have run the files too, and left no record. That matters only if
// a second run could pass, and change rows. See journal/decisions/unknown-past.md.

// byItsApplication follows leftAlone in the refusal of such a database.
const byItsApplication = " or its application may have migrated it"

// MadeByItsApplication reports whether the database would be left alone for that reason.
func (o Outcome) MadeByItsApplication() bool {
	return strings.HasPrefix(o.Error, leftAlone+byItsApplication)
}

// HarmfulTwice reports whether a second run of a folder could pass, and change rows.
func HarmfulTwice(files []Migration) bool {
	h := new(catalog).with(files).history
	anyDatabase := func(string) []string { return []string{""} } // a column that no file names
	return len(h.tablesMadeOrFound()) > 0 && h.harmfulTwice(anyDatabase) != ""
}

// checkOwnTables refuses a database without a ledger, if h may be the history that it has had.
func (h history) checkOwnTables(tables []string, firstColumn func(sql string) ([]string, error)) error {
	made := h.tablesMadeOrFound()
	i := slices.IndexFunc(tables, func(table string) bool { return made[sqltext.Upper(table)] })
	if i < 0 {
		return nil
	}
	if last := h[0].follows; last != "" && last != NoMigration {
		return refusal(fmt.Sprintf("%s%s: it has the table %.100s, but no record of %s, up to which %s replaces migrations. "+
			"Make the changes that it lacks by hand, and then use 'flotilla migrate --applied-through none'",
			leftAlone, byItsApplication, tables[i], last, h[0].name))
	}
	var err error
	harmful := h.harmfulTwice(func(table string) []string {
		columns, failed := firstColumn("SELECT name FROM pragma_table_info('" + strings.ReplaceAll(table, "'", "''") + "')")
		err = cmp.Or(err, failed)
		return columns
	})
	if err != nil || harmful == "" {
		return err
	}
	return refusal(fmt.Sprintf("%s%s with these files: it has their table %.100s, and %s must not run twice%s",
		leftAlone, byItsApplication, tables[i], harmful, adoptionAdvice))
}

// harmfulTwice returns a migration that could change rows in a database that has had it, or nothing. A statement
// that adds something without IF NOT EXISTS stops a second run before that, unless something is taken away later.
// The first may rebuild tables as they are, and add the rows that are missing: the manual has it written for the databases
// that exist.
func (h history) harmfulTwice(columns columnsOf) string {
	stopped := false
	for i, r := range h {
		first, rebuilds := i == 0, false
		for _, sql := range r.statements() {
			switch words := sqlite.Outline(sql, math.MaxInt); {
			case len(words) == 0, first && addsMissingRows(sql, words):
			case takesAway(words) && first && stopped:
				rebuilds = true
			case takesAway(words), changesRows.MatchString(words[0]) && !stopped:
				return r.name
			case words[0] == "ALTER" && slices.Contains(words, "ADD"), words[0] == "CREATE" && !isConditional(words):
				stopped = true
			}
		}
		if rebuilds && rebuildHarms(r.statements(), columns) {
			return r.name
		}
		stopped = stopped && !rebuilds // a rebuild passes any number of times
	}
	return ""
}

var unlessPresent = regexp.MustCompile(`^INSERT OR IGNORE | DO NOTHING\b| WHERE NOT EXISTS `)

// addsMissingRows reports whether a statement is to rows what IF NOT EXISTS is to tables.
func addsMissingRows(sql string, words []string) bool {
	return onlyInserts(sql) && unlessPresent.MatchString(strings.Join(words, " "))
}

// takesAway reports whether a statement drops or renames a table or a column.
func takesAway(words []string) bool {
	return starts(words, "DROP", "TABLE") ||
		words[0] == "ALTER" && (slices.Contains(words, "DROP") || slices.Contains(words, "RENAME"))
}

// isConditional reports whether a CREATE can pass twice. That of anything but a table may follow its DROP.
func isConditional(words []string) bool {
	return !starts(words, "CREATE", "TABLE") || starts(words, "CREATE", "TABLE", "IF", "NOT")
}

// tablesMadeOrFound returns those that h creates without failing if they exist, in upper case.
func (h history) tablesMadeOrFound() map[string]bool {
	made, cleared := map[string]bool{}, map[string]bool{}
	for _, r := range h {
		for _, sql := range r.statements() {
			if words := sqlite.Outline(sql, math.MaxInt); starts(words, "DROP", "TABLE", "IF", "EXISTS") {
				cleared[tableName(words[2:])] = true
			} else if starts(words, "CREATE", "TABLE") && (isConditional(words) || cleared[tableName(words[2:])]) {
				made[tableName(words[2:])] = true
			}
		}
	}
	return made
}
