package migrate

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// makeScratchOrdinary makes an ordinary table of each TEMP one that the file drops again, and reports whether there is any.
// A file is one transaction, so nobody can tell. It takes IF NOT EXISTS away, or a real table of that name would be used and dropped.
func makeScratchOrdinary(statements []statement) (found bool) {
	for i, s := range statements {
		w := sqltext.Words(sqltext.SkipEmpty([]byte(s.sql)))
		if !w.Take("CREATE") || !w.Take("TEMP") && !w.Take("TEMPORARY") || !w.Take("TABLE") {
			continue
		}
		if rest := w; rest.Take("IF") && rest.Take("NOT") && rest.Take("EXISTS") {
			w = rest
		}
		if rest := w; isDroppedFirst(rest.Name(), statements[i+1:]) && !rest.TakeByte('.') {
			sql := "CREATE TABLE " + string(w)
			statements[i].sql, statements[i].outline, found = sql, outlineOf(sql), true
		}
	}
	return found
}

// isDroppedFirst reports whether statements drop a table for good, under its bare name and before they could rename it.
func isDroppedFirst(table string, statements []statement) bool {
	undoes := func(s statement) bool {
		action, _ := sqlite.SavepointOf(s.sql)
		return action == sqlite.RollsBackToSavepoint
	}
	for _, s := range statements {
		w := sqltext.Words(sqltext.SkipEmpty([]byte(s.sql)))
		drops := w.Take("DROP")
		if !drops && !w.Take("ALTER") || !w.Take("TABLE") {
			continue
		}
		if w.Take("IF") {
			w.Take("EXISTS")
		}
		name := w.Name()
		qualified := w.TakeByte('.')
		if qualified {
			name = w.Name()
		}
		if sqltext.SameName(name, table) && (drops || w.Take("RENAME")) {
			return drops && !qualified && !slices.ContainsFunc(statements, undoes)
		}
	}
	return false
}
