package sqlite

// SQLite itself is compiled by github.com/mattn/go-sqlite3, whose Go code no node uses. Build tags
// choose its optional parts, and the Makefile sets them. api.h declares what is called here.
// journal/decisions/sqlite-binding.md says what else was tried.
//
// cgo compiles as for a shared library. The flags let it inline our C, and reach a thread's variables without a call.

// #cgo CFLAGS: -fvisibility=hidden -ftls-model=initial-exec
// #cgo LDFLAGS: -lm
// #include <stdlib.h>
// #include "bridge.h"
import "C"

import (
	"fmt"
	"strings"
	"unsafe"

	_ "github.com/mattn/go-sqlite3"
)

// Initialize sets SQLite up for this package. A process that also uses the stock driver must call it first.
func Initialize() error { return initialize() }

// buildTags are the Makefile's. A build without the last one is right, though slower: see smallest_hook.go.
const buildTags = "sqlite_fts5,sqlite_math_functions,sqlite_dbstat,sqlite_preupdate_hook"

// CheckBuild returns an error if SQLite was compiled without parts that databases may use.
func CheckBuild() error {
	var missing []string
	for _, part := range []struct{ name, option string }{
		{"FTS5", "ENABLE_FTS5"}, {"the mathematical functions", "ENABLE_MATH_FUNCTIONS"}, {"dbstat", "ENABLE_DBSTAT_VTAB"},
	} {
		if !compiledWith(part.option) {
			missing = append(missing, part.name)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("this build lacks parts of SQLite (%s); use `make build`, or give go build or go install -tags %s",
		strings.Join(missing, ", "), buildTags)
}

func compiledWith(option string) bool {
	name := C.CString(option)
	defer C.free(unsafe.Pointer(name))
	return C.sqlite3_compileoption_used(name) != 0
}
