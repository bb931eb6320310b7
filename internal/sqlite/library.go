package sqlite

// SQLite itself is compiled by github.com/mattn/go-sqlite3, whose Go code no node uses. That
// module has FTS5 and the mathematical functions only under build tags, which `make build` sets.
// So that a plain `go build` has them too, fts5.go and extensions.c stand in for them.
// journal/sqlite-binding.md says what else was tried.

// #cgo LDFLAGS: -lm
// #include "bridge.h"
import "C"

import (
	_ "github.com/mattn/go-sqlite3"
)

// HasFTS5 reports whether this build has full-text search.
func HasFTS5() bool { return C.fl_has_fts5() != 0 }
