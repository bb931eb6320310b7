package sqlite

import (
	"errors"
	"time"
)

// A connection loads the whole schema before it runs anything, even the DROP that would shrink it.
// So a schema is committed only once a new connection has loaded it with resources to spare.

// A schemaBudget is what loading a schema may take.
type schemaBudget struct {
	bytes int64 // of memory, and of the file
	stack int64
	time  time.Duration

	countsWork bool // see Options
}

// budgetFor returns half of what any connection has, where a writer has this much memory and time.
func budgetFor(memory int64, limit time.Duration) schemaBudget {
	return schemaBudget{bytes: memory / 8, stack: maxStack / 2, time: limit / 2}
}

var errSchemaTooLarge = &Error{Code: "SQLITE_TOOBIG",
	Message: "the schema is too large, or nests too deep, for the database to be opened with it"}

// reviewSchema makes a Fault of a committed schema that is beyond its budget.
func (c *Conn) reviewSchema() {
	if c.Commits() != c.guard.redefinedAt && c.fault == nil {
		budget := budgetFor(int64(c.c.memory_limit), time.Duration(c.c.time_limit))
		budget.countsWork = c.c.counts_work != 0
		c.fault = loadSchema(c.main.source, budget)
	}
	c.guard.redefines, c.guard.redefinedAt = !c.Autocommit(), c.Commits()
}

const touchSchema = "SELECT 1 FROM sqlite_schema LIMIT 0"

// loadSchema tries whether a new connection can load a schema within a budget.
func loadSchema(source Source, b schemaBudget) error {
	c, err := connect(&meteredSource{source, b.bytes}, Options{MemoryLimit: b.bytes, CountsWork: b.countsWork}, b.stack)
	if err != nil {
		return err
	}
	c.StartClock(b.time)
	err = c.closeFor(c.runAll(touchSchema))
	if e, ok := errors.AsType[*Error](err); ok && e.Code == CodeNoMemory {
		return errSchemaTooLarge
	}
	return err
}

// A meteredSource fails once so many bytes have been read. Statistics are read but not kept.
type meteredSource struct {
	Source
	left int64
}

func (m *meteredSource) ReadAt(p []byte, offset int64) (int, error) {
	if m.left -= int64(len(p)); m.left < 0 {
		return 0, errSchemaTooLarge
	}
	return m.Source.ReadAt(p, offset)
}
