//go:build !sqlite_fts5

package sqlite

// A plain build takes the system's SQLite, because that has FTS5: see journal/sqlite-binding.md.

// #cgo LDFLAGS: -lsqlite3
import "C"
