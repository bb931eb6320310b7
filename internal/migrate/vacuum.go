package migrate

import (
	"context"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// VACUUM cannot run in a transaction, and need not: it changes no row, and to repeat it is harmless. So a file that has
// nothing else runs it first, and is then recorded like an empty one.

func isVacuum(statement string) bool {
	return strings.TrimRight(strings.Join(sqlite.Outline(statement, 3), " "), " ;") == "VACUUM"
}

func adviceFor(verb string) string {
	if verb == "VACUUM" {
		return "; give a plain VACUUM a file of its own"
	}
	return ""
}

func (m *Migrator) vacuum(ctx context.Context, db directory.Entry, s script) (err error) {
	if s.vacuums {
		_, err = m.exec(ctx, db, hrana.SQL("VACUUM"))
	}
	return err
}
