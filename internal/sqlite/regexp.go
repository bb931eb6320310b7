package sqlite

// #include "bridge.h"
import "C"

import (
	"runtime/cgo"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite/pattern"
)

//export goRegexp
func goRegexp(conn C.uintptr_t, expr *C.char, exprSize C.int, text *C.char, textSize C.int, failure **C.char) (found C.int) {
	c := cgo.Handle(conn).Value().(*Conn)
	defer c.contain(&found, -1)
	borrow := func(p *C.char, size C.int) string { return unsafe.String((*byte)(unsafe.Pointer(p)), size) }
	matches, err := pattern.Match(borrow(expr, exprSize), borrow(text, textSize),
		func() bool { return C.fl_progress(unsafe.Pointer(c.c)) != 0 })
	if err != nil {
		*failure = C.CString(err.Error())
	}
	return cBool(matches)
}
