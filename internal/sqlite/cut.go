package sqlite

// #cgo linux LDFLAGS: -Wl,--wrap=qsort
// #include "bridge.h"
import "C"

import (
	"cmp"
	"sync/atomic"
	"unsafe"
)

// reopen replaces SQLite's connection, of which a call was cut short: see cut.c. To the caller it
// is as if the statement had stopped and the transaction had been rolled back. A failure is a Fault.
// So is a statement that has written to the File, which is then not read again: see Conn.error.
func (c *Conn) reopen() {
	foreignKeys, guard, why := c.c.foreign_keys != 0, c.guard, c.c.stopped
	C.fl_discard(c.c)
	c.endLoans()
	c.reopened++
	c.watchlist.forget()
	clear(c.statements)
	c.statements = c.statements[:0]
	for handle := range c.temps {
		goCloseTemp(handle)
	}

	// What ended the statement must not end the opening, and must go on to end the next statement.
	started, ticks, paused, metered := c.c.started, c.c.ticks, c.c.paused, c.c.metered_from
	interrupted := atomic.SwapInt32(c.interrupted(), 0)
	resume := c.pauseClock()
	err := c.open()
	if err == nil && c.settings != "" && c.c.wrote == 0 && !c.spilling.spilled {
		err = c.configureWith(c.settings + c.sizeLimit + c.switches.pragmasFrom(0))
	}
	if err == nil {
		c.setOption(enforceForeignKeys, foreignKeys)
	}
	resume()
	atomic.OrInt32(c.interrupted(), interrupted)
	c.guard, c.c.stopped = guard, why
	c.c.started, c.c.ticks, c.c.paused, c.c.metered_from = started, ticks, paused, metered
	c.c.rolled_back, c.fault = 1, cmp.Or(c.fault, err)
}

func (c *Conn) interrupted() *int32 { return (*int32)(unsafe.Pointer(&c.c.interrupted)) }

// handle returns SQLite's statement, or nil if that has gone with its connection.
func (s *Stmt) handle() *C.sqlite3_stmt {
	if s.reopened != s.conn.reopened {
		return nil
	}
	return s.s
}
