package sqlite

import (
	"cmp"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// Verify checks a database for damage, and that a connection with these options could have
// committed its schema and its stored columns. If it is a File, the indexes that were not seen to
// agree with their table, and may be at odds with it through no damage, are then rebuilt. Nothing
// else is changed.
func Verify(source Source, o Options, limit time.Duration) error {
	// Half as much again, so that what was just within its budget elsewhere passes here.
	b := budgetFor(o.MemoryLimit, limit)
	b.bytes, b.stack, b.countsWork = b.bytes*3/2, b.stack*3/2, o.CountsWork
	if err := loadSchema(source, b); err != nil {
		return err
	}
	foreign := IsForeign(source)
	if file, writable := source.(File); writable && isOfEarlierRelease(source) {
		if err := repairFile(file, o, limit); err != nil {
			return err
		}
		foreign = false
	}
	c, err := Open(io.NewSectionReader(source, 0, source.Size()), o)
	if err != nil {
		return err
	}
	c.StartClock(limit)
	mend, err := checkSchema(c, foreign)
	if file, writable := source.(File); c.closeFor(err) == nil && writable && mend != nil {
		return changeFile(file, o, limit, func(c *Conn) error { return mend(c.Schema()) })
	}
	return cmp.Or(c.Fault(), err)
}

func checkSchema(c *Conn, foreign bool) (_ func(schema.DB) error, err error) {
	defer Contain(&err)
	return schema.Verify(c.Schema(), foreign)
}

// changeFile does some work on a connection of its own.
func changeFile(file File, o Options, limit time.Duration, work func(*Conn) error) error {
	c, err := Open(file, o)
	if err != nil {
		return err
	}
	c.StartClock(limit)
	if err = c.closeFor(work(c)); err == ErrTimeLimit {
		return schema.ErrSlowCheck
	}
	return err
}

// repairFile leaves a table that it cannot repair to the checks that follow.
func repairFile(file File, o Options, limit time.Duration) error {
	return changeFile(file, o, limit, func(c *Conn) error {
		_, err := schema.Repair(c.Schema())
		return err
	})
}
