//go:build sqlite_fts5

package sqlite

// This module compiles a recent SQLite into the binary, and gives it FTS5 under the same tag.
// None of its Go code is used.
import _ "github.com/mattn/go-sqlite3"
