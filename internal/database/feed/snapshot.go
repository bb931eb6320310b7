package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Snapshot is an export as a consumer starts from it.
type Snapshot struct {
	// Cursor is empty if the feed was off.
	Cursor string
	// Shapes are the tables that were recorded, by name.
	Shapes []*Shape

	conn    *sqlite.Conn
	catalog catalog
}

// OpenSnapshot reads the export that conn is on.
func OpenSnapshot(conn *sqlite.Conn) (*Snapshot, error) {
	s := &Snapshot{conn: conn}
	return s, conn.StepAside(func(db sqlite.Aside) (err error) {
		b, found, setting := batch{db: db}, false, Setting{}
		if b.query("SELECT 1 FROM sqlite_schema WHERE name = ?", func(*sqlite.Stmt) { found = true }, text(CursorTable)); !found {
			return b.err
		}
		b.query("SELECT cursor, tables FROM "+CursorTable, func(row *sqlite.Stmt) {
			s.Cursor, setting.Tables = row.Text(0), strings.FieldsFunc(row.Text(1), func(r rune) bool { return r == 0 })
		})
		if s.catalog, err = loadCatalog(db, setting); err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(s.catalog.tables)) {
			if t := s.catalog.tables[name]; t.recorded {
				if err := t.describe(db); err != nil {
					return err
				} else if t.reread == "" {
					return fmt.Errorf("the rows of table %q have no key: rename one of its columns rowid, oid and _rowid_", name)
				} else if err := t.describeTypes(db); err != nil {
					return err
				}
				s.Shapes = append(s.Shapes, &t.Shape)
			}
		}
		return b.err
	})
}

// EachRow visits the rows of one of the Shapes. Their values are valid only for that long.
func (s *Snapshot) EachRow(shape *Shape, visit func(rowid int64, row []sqlite.Value) error) (failed error) {
	t := s.catalog.tables[shape.Table]
	sql := "SELECT " + cmp.Or(t.RowID, "0") + ", " + strings.TrimSuffix(strings.TrimPrefix(t.reread, "SELECT "), t.where)
	values := make([]sqlite.Value, len(t.Columns))
	err := s.conn.StepAside(func(db sqlite.Aside) error {
		return db.Run(sql, func(row *sqlite.Stmt) {
			for i := range values {
				values[i] = row.Column(i + 1)
			}
			if failed == nil {
				failed = visit(row.Column(0).Int, values)
			}
		})
	})
	return cmp.Or(failed, err)
}

// Types returns those of the Columns of one of the Shapes.
func (s *Snapshot) Types(shape *Shape) []Type { return s.catalog.tables[shape.Table].types }
