package sqlite

// #include "bridge.h"
import "C"

import "cmp"

// VACUUM builds a new database in a temporary file, and ends by writing it over the old one. As
// for any transaction, SQLite would keep each old page in its journal and each new one in its
// cache: twice the database. But a commit that stops half way is a Fault, which the File's owner
// takes back. So VACUUM needs no journal, and can write its pages as it goes.

// vacuum runs start, which starts a VACUUM, with the connection set up for that.
func (c *Conn) vacuum(start func() (bool, error)) (more bool, err error) {
	c.guard.vacuuming = true
	defer func() { c.guard.vacuuming = false }()
	if !c.Autocommit() {
		return start() // which SQLite refuses
	}
	resume := c.stopBorrowing()
	if err = c.writeThrough(true); err == nil {
		more, err = start()
	}
	if err == nil && c.observation != nil && c.c.wrote != 0 {
		c.observation.observer.Vacuumed()
	}
	c.fault = cmp.Or(c.fault, c.writeThrough(false))
	if c.fault == nil {
		c.fault = cmp.Or(resume(), resumeSpilling(c))
	}
	return more, cmp.Or(err, c.fault)
}

func (c *Conn) writeThrough(on bool) error {
	c.guard.off = true
	defer func() { c.guard.off = false }()
	if rc := C.fl_write_through(c.c, cBool(on)); rc != C.SQLITE_OK {
		return c.explain(rc)
	}
	return nil
}
