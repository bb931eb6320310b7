package sqlite

// SQLite itself is compiled by github.com/mattn/go-sqlite3, whose Go code no node uses. Build tags
// choose its optional parts, and the Makefile sets them. api.h declares what is called here.
// journal/decisions/sqlite-binding.md says what else was tried.

// #cgo LDFLAGS: -lm
// #include <stdlib.h>
// #include "bridge.h"
import "C"

import (
	"errors"
	"unsafe"

	_ "github.com/mattn/go-sqlite3"
)

// Initialize sets SQLite up for this package. A process that also uses the stock driver must call it first.
func Initialize() error { return initialize() }

// CheckBuild returns an error if SQLite was compiled without parts that databases may use.
func CheckBuild() error {
	if !compiledWith("ENABLE_FTS5") || !compiledWith("ENABLE_MATH_FUNCTIONS") {
		return errors.New("this build lacks FTS5 and the mathematical functions, or one of them; " +
			"build with `make build`, which gives go build -tags sqlite_fts5,sqlite_math_functions")
	}
	return nil
}

func compiledWith(option string) bool {
	name := C.CString(option)
	defer C.free(unsafe.Pointer(name))
	return C.sqlite3_compileoption_used(name) != 0
}
