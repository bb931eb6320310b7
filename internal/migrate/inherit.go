package migrate

import (
	"context"
	"errors"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Inherit is for a file with an earlier state of a database. If that has no ledger, and another tool may have
// migrated it, the file is marked to be left alone.
func (m *Migrator) Inherit(ctx context.Context, source string, f *disk.Temp) error {
	if size, err := f.Size(); err != nil || size == 0 {
		return systemsql.Harmless(err)
	}
	return systemsql.Harmless(database.EditImport(f, func(file *sqlite.Conn) error {
		if ledger, err := ledgerOf(file); err != nil || ledger != nil {
			return nil // a visit meets the error again
		}
		foreign, err := within(ctx, func(ctx context.Context) (bool, error) { return m.cameFromElsewhere(ctx, source) })
		if !foreign {
			return err
		}
		return file.Query(markDoubt, nil, nil)
	}))
}

func (m *Migrator) cameFromElsewhere(ctx context.Context, name string) (bool, error) {
	db, err := m.cluster.Directory().Get(ctx, name)
	if err == nil && db.Schema.PastUnknown() {
		c, err := m.readingForNew(ctx, name)
		return err == nil && len(c.history) > 0, err // or else the directory's note is enough
	} else if err != nil || db.State != directory.Live {
		return false, err
	}
	adopted, err := m.firstColumn(ctx, db, listAdopted)
	if lacksTable(err) || errors.Is(err, cluster.ErrNotFound) || err != nil && db.Schema.Migrated <= 0 {
		return false, nil
	}
	return len(adopted) > 0 || err != nil, nil // a database that cannot say must not keep its backup from use
}
