package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"runtime/cgo"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite/pattern"
)

//export goRegexp
func goRegexp(conn C.uintptr_t, expr *C.char, exprSize C.int, text *C.char, textSize C.int, failure **C.char) (found C.int) {
	c := cgo.Handle(conn).Value().(*Conn)
	defer c.contain(&found, -1)
	var loan int64
	defer func() { c.pool.giveBack(loan) }()
	borrow := func(bytes int64) bool {
		if c.access == System || c.first {
			return true
		} else if !c.pool.borrow(0, bytes) {
			c.fault = cmp.Or(c.fault, ErrNoMemory)
			return false
		}
		loan = bytes
		return true
	}
	view := func(p *C.char, size C.int) string { return unsafe.String((*byte)(unsafe.Pointer(p)), size) }
	matches, err := pattern.Match(view(expr, exprSize), view(text, textSize), borrow,
		func() bool { return C.fl_progress(unsafe.Pointer(c.c)) != 0 })
	if c.fault != nil {
		return -1
	} else if err != nil {
		*failure = C.CString(err.Error())
	}
	return cBool(matches)
}
