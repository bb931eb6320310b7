//go:build linux && !sqlite_fts5

package sqlite

// FTS5 is an extension that uses only SQLite's public interface, and Debian's static library has
// it as a member of its own. This takes that member and no other. If it does not link on your
// system, use `make build`, or add -tags sqlite_fts5.

// #cgo CFLAGS: -DFL_SYSTEM_FTS5
// #cgo LDFLAGS: -l:libsqlite3.a -lm
import "C"
