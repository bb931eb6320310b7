package stock

import (
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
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

func actionInMigration(key string) error {
	return &sqlite.Error{Code: sqlite.CodeConstraint, Message: "this would set off the action of " + key + `, in a batch of the mode "write". ` +
		"This client's migrate() sends the same, where @libsql/client would have foreign keys off. To keep the children, send one " +
		`script with PRAGMA foreign_keys = OFF first and ON last. To let them go, delete them first, or give batch() the mode "deferred"`}
}

// mayMigrate reports whether the call may be its migrate(). That is batch(..., "write"), with foreign keys on, whereas
// @libsql/client turns them off. Release 1.4.0 sends it to a cursor.
func (g *Guard) mayMigrate() bool {
	steps := g.call.Pipeline.Requests[0].Steps
	return g.call.Client == Serverless && len(steps) > 0 && string(steps[0].Stmt.SQL) == "BEGIN IMMEDIATE"
}
