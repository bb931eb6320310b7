package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file has what becomes of the feed when a database is copied as a file.

// CursorTable is what an export has in the place of the feed: one row, with the cursor at which it was taken, and the
// tables that were recorded then. It means nothing in a database.
const CursorTable = TableName + "_cursor"

// Drop is for a file that is to become another database. It is in no transaction.
func Drop(conn *sqlite.Conn) error {
	return conn.StepAside(func(db sqlite.Aside) error {
		b := batch{db: db}
		var drops []string
		b.query("SELECT type, name FROM sqlite_schema WHERE lower(name) IN (?, ?) AND lower(type) IN ('table', 'index')", func(row *sqlite.Stmt) {
			drops = append(drops, "DROP "+row.Text(0)+" IF EXISTS "+row.Text(1))
		}, text(TableName), text(CursorTable))
		for _, sql := range drops {
			b.run(sql)
		}
		return b.err
	})
}

// Export returns an edit for [sqlite.Export] of the database with this name.
func Export(name string) func(*sqlite.Conn) error {
	return func(conn *sqlite.Conn) error {
		r, err := open(conn, Database{}, Setting{})
		if err != nil && err != errDamaged {
			return err
		} else if failed := Drop(conn); failed != nil || err != nil || !r.log.On {
			return failed
		}
		return conn.StepAside(func(db sqlite.Aside) error {
			b := batch{db: db}
			b.run("CREATE TABLE " + CursorTable + "(cursor TEXT, tables BLOB)")
			b.run("INSERT INTO "+CursorTable+" VALUES (?, ?)",
				text(r.log.cursorAt(r.log.last).Text(name)), blob([]byte(strings.Join(r.log.Tables, "\x00"))))
			return b.err
		})
	}
}

// Carry gives a file that is about to replace a database the feed that the database has now, and the event of that.
// restored is in a transaction.
func Carry(now, restored *sqlite.Conn, at time.Time) error {
	return now.StepAside(func(from sqlite.Aside) error {
		l, err := openLog(from)
		if err != nil {
			return err
		}
		return restored.StepAside(func(to sqlite.Aside) error {
			b := batch{db: to}
			if b.run("DROP TABLE IF EXISTS " + TableName); !l.exists {
				return b.err
			}
			b.run(createTable)
			err := from.Run("SELECT * FROM "+TableName, func(row *sqlite.Stmt) {
				b.run(insertRow, row.Column(0), row.Column(1), row.Column(2), row.Column(3))
			})
			if l.On {
				l.addEvent(&b, at.UnixMicro(), Restored, flagResync, "")
			}
			return cmp.Or(err, b.err)
		})
	})
}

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

func text(s string) sqlite.Value { return sqlite.Value{Type: sqlite.Text, Bytes: []byte(s)} }
