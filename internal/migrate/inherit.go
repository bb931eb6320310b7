package migrate

import (
	"cmp"
	"context"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Inherit is for a file with a state of a database: of the group that has its name, or else of the one given. It
// reports whether that has tables and no ledger, and another tool may have migrated it. The file is then marked to be
// left alone, unless there are no migrations yet, so that the directory's note is enough.
func (m *Migrator) Inherit(ctx context.Context, source string, group uint64, f *disk.Temp) (unknown bool, _ error) {
	if size, err := f.Size(); err != nil || size == 0 {
		return false, systemsql.Harmless(err)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	err := database.EditImport(f, func(file *sqlite.Conn) error {
		tables := 0
		ledger, err := ledgerOf(file)
		if cmp.Or(err, file.Query(listTables, nil, func(*sqlite.Stmt) { tables++ })) != nil || ledger != nil || tables == 0 {
			return nil // a visit meets an error again
		}
		if unknown, err = m.mayBeFromElsewhere(ctx, source, group); err != nil || !unknown {
			return err
		}
		if c, err := m.readingForNew(ctx, source); err != nil || len(c.history) == 0 {
			return err
		}
		return file.Query(markDoubt, nil, nil)
	})
	return unknown, systemsql.Harmless(err)
}

// mayBeFromElsewhere is false only if the directory, or the database's present ledger, shows that it is not.
func (m *Migrator) mayBeFromElsewhere(ctx context.Context, name string, group uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	db, err := m.cluster.Directory().Get(ctx, name)
	if err != nil || db.Schema.PastUnknown() || group != 0 && !db.Describes(group) {
		return true, err
	}
	if db.State == directory.Live {
		adopted, err := m.firstColumn(ctx, db, listUnproven)
		if lacksTable(err) {
			adopted, err = m.firstColumn(ctx, db, listAdopted)
		}
		if err == nil || lacksTable(err) {
			return len(adopted) > 0, nil
		}
	}
	return db.Schema.Migrated > 0, nil
}
