// Package door says what becomes of Flotilla's own tables when a database's file is copied. Every such file passes here.
//
//	                                  keys     their results   feed           receipt
//	export, also from the backup      kept     erased          its cursor     dropped
//	import, fork                      kept     erased          dropped        dropped
//	restore, undelete of a past state merged   the file's      the database's a new one
//	undelete, recovery, rescue        kept     kept            kept           kept
//
// A result and the feed have rows that may have been deleted since, and a node acts on what a result says. So they stay
// with their database, and so do the bookmarks of its migrations, which lead into its name's backup.
// A salvaged file is a replica as it lay on its disk, and has its edits when it is imported.
package door

import (
	"cmp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An Edit changes a file, and is given a connection that is in no transaction.
type Edit = func(*sqlite.Conn) error

// Leave is the edit of a file that is to become another database.
func Leave(file *sqlite.Conn) error { return leave(file, feed.Drop) }

// Export is Leave for a consumer too, who goes on from it with the feed of the database that has this name.
func Export(name string) Edit {
	return func(file *sqlite.Conn) error { return leave(file, feed.Export(name)) }
}

func leave(file *sqlite.Conn, editFeed Edit) error {
	if err := keys.EraseResults(file); err != nil {
		return err
	}
	return cmp.Or(drop(file, receiptTable), drop(file, BookmarkTable), editFeed(file))
}

// BookmarkTable has the bookmark of the state that each migration found.
const BookmarkTable = sqlite.ReservedPrefix + "_before"

func drop(file *sqlite.Conn, table string) error {
	return file.StepAside(func(db sqlite.Aside) error { return db.Run("DROP TABLE IF EXISTS "+table, nil) })
}

// Stays reports whether a table is no part of what a file takes to another database.
func Stays(table string) bool {
	return slices.ContainsFunc([]string{feed.TableName, feed.CursorTable, receiptTable, BookmarkTable},
		func(own string) bool { return sqltext.SameName(table, own) })
}
