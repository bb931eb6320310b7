package feed

import (
	"cmp"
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

func text(s string) sqlite.Value { return sqlite.Value{Type: sqlite.Text, Bytes: []byte(s)} }
