package stock

import (
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// The compat API of the serverless client imitates @libsql/client, and departs from it in two ways that give no error.
// Its calls have the bytes of the main API's.

const namesDropped = "this client's compat API drops the names of arguments, so they could be bound to each other's " +
	"parameters. Write ? or ?1 in the statement, or send it in a batch(), which keeps the names"

// checkArguments is for its execute(), which sends an object's values in the object's order. That uses a cursor.
func (g *Guard) checkArguments(s *sqlite.Stmt, stmt *hrana.Stmt) error {
	if g.call.Client != Serverless || !g.call.Stream.OnCursor || stmt == nil || s.Params() < 2 {
		return nil
	}
	for i := range s.Params() {
		if name := s.ParamName(i); name != "" && !strings.HasPrefix(name, "?") {
			if len(g.call.Pipeline.WithArgs(stmt).Args) > 0 {
				return g.call.Client.refusal(namesDropped)
			}
			break
		}
	}
	return nil
}

// A migration is what a batch shows of being its migrate(). That is batch(..., "write"), with foreign keys on, whereas
// @libsql/client turns them off.
type migration struct {
	known   bool
	defines bool   // it changes the schema
	refills []bool // for each step: it removes rows of a table that it or a later one fills
}

func actionInMigration(key string) error {
	return &sqlite.Error{Code: sqlite.CodeConstraint, Message: "this would set off the action of " + key + ", in a batch " +
		"that changes the schema or refills a table. This client's migrate() sends such batches with foreign keys on. To keep " +
		"the children, send one script with PRAGMA foreign_keys = OFF first and ON last. To let them go, delete them " +
		`first, or give batch() the mode "deferred"`}
}

// mayMigrate reports whether the application may take foreign keys to be off at a step of the call, from 1.
func (g *Guard) mayMigrate(step int) bool {
	steps := g.call.Pipeline.Requests[0].Steps
	isWriteBatch := !g.call.Stream.OnCursor && len(steps) > 0 && string(steps[0].Stmt.SQL) == "BEGIN IMMEDIATE"
	if g.call.Client != Serverless || !isWriteBatch || step < 1 || step > len(steps) {
		return false
	}
	if !g.migration.known {
		g.migration = migrationOf(steps)
	}
	return g.migration.defines || g.migration.refills[step-1]
}

func migrationOf(steps []hrana.Step) migration {
	m, filled := migration{known: true, refills: make([]bool, len(steps))}, map[string]bool{}
	for n, step := range slices.Backward(steps) {
		w := sqltext.Words(sqltext.SkipEmpty(step.Stmt.SQL))
		if w.Take("CREATE") || w.Take("DROP") || w.Take("ALTER") {
			m.defines = true
			break
		}
		for replaces := false; !w.Ended(); { // a WITH clause may come first
			switch {
			case w.Take("REPLACE"):
				replaces = !w.TakeByte('(')
			case w.Take("INTO"):
				m.refills[n], filled[sqltext.Upper(w.Table())] = replaces, true
			case w.Take("DELETE") && w.Take("FROM"):
				m.refills[n] = filled[sqltext.Upper(w.Table())]
			default:
				w.Next()
			}
		}
	}
	return m
}
