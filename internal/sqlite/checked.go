package sqlite

// #include <stdlib.h>
// #include "bridge.h"
import "C"
import (
	"bytes"
	"cmp"
	"fmt"
	"time"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Schema returns the connection as the checks of schemas use it, outside the sandbox.
func (c *Conn) Schema() schema.DB { return schema.DB{Conn: checked{c}} }

// checked implements schema.Conn.
type checked struct{ c *Conn }

var (
	schemaOptions = [...]option{
		schema.EnforceForeignKeys: enforceForeignKeys, schema.FireTriggers: fireTriggers, schema.Defensive: defensive,
	}
	schemaLimits = [...]C.int{
		schema.ValueLength: C.SQLITE_LIMIT_LENGTH, schema.ProgramLength: C.SQLITE_LIMIT_VDBE_OP,
		schema.ColumnCount: C.SQLITE_LIMIT_COLUMN,
	}
)

func (k checked) Atomically(work func() error) error { return k.c.atomically(work) }
func (k checked) Redefine()                          { k.c.redefine() }
func (k checked) Option(o schema.Option) bool        { return k.c.option(schemaOptions[o]) }
func (k checked) Autocommit() bool                   { return k.c.Autocommit() }
func (k checked) IsNewSQL() bool                     { return k.c.guard.minds(k.c.access) }
func (k checked) Rollback()                          { k.c.Rollback() }
func (k checked) StartClock(limit time.Duration)     { k.c.StartClock(limit) }
func (k checked) Interrupt()                         { k.c.Interrupt() }
func (k checked) Size() int64                        { return k.c.main.source.Size() }
func (k checked) ForgetRefused()                     { k.c.c.memory_refused = 0 }

func (k checked) LargestRefused() (int64, bool) {
	return int64(k.c.c.memory_refused), k.c.c.stopped != 0
}

func (k checked) SetOption(o schema.Option, on bool) func() {
	return k.c.setOption(schemaOptions[o], on)
}

func (k checked) Limit(l schema.Limit, n int) int {
	return int(C.sqlite3_limit(k.c.c.db, schemaLimits[l], C.int(n)))
}

func (k checked) Query(sql string, row func(result.Row), args ...string) error {
	if row == nil {
		return k.c.privileged(sql, nil, args...)
	}
	return k.c.privileged(sql, func(s *Stmt) { row(s) }, args...)
}

func (k checked) CheckBarred(sql string) error { return checkJoins(k.c, []byte(sql)) }

func (k checked) Scratch(sql string) (schema.DB, func(), error) {
	scratch, err := Open(bytes.NewReader(nil), Options{MemoryLimit: int64(k.c.c.memory_limit), CountsWork: k.c.c.counts_work != 0})
	if err != nil {
		return schema.DB{}, nil, err
	}
	scratch.guard.quotes.lenient = true
	scratch.StartClock(time.Duration(k.c.c.time_limit))
	if err := cmp.Or(scratch.runAll("BEGIN"), scratch.Query(sql, nil, nil)); err != nil {
		scratch.Close()
		return schema.DB{}, nil, err
	}
	return scratch.Schema(), scratch.Close, nil
}

func (k checked) Compile(sql string) error {
	c := k.c
	defer func(was bool) { c.guard.off = was }(c.guard.off)
	c.guard.off = true
	s, _, err := c.prepare([]byte(sql))
	if err == nil {
		s.Release()
	}
	return err
}

// EditSchema changes sqlite_schema in the way that SQLite documents for what ALTER TABLE cannot do.
// It needs an open transaction.
func (k checked) EditSchema(edit func() error) error {
	c := k.c
	version, err := c.number("PRAGMA schema_version")
	if err != nil {
		return err
	}
	defer c.setOption(defensive, false)()
	protect := c.setOption(writableSchema, true)
	err = edit()
	if protect(); err != nil {
		return err
	}
	if err := c.reloadSchema(); err != nil {
		return err
	}
	// Coming last, this also has SQLite reload the schema after a rollback.
	return c.runAll(fmt.Sprintf("PRAGMA schema_version = %d", int32(version+1)))
}

func (k checked) WithoutChecks(work func() error) error {
	c := k.c
	if c.switches&ignoresChecks != 0 {
		return work()
	}
	err := c.runAll("PRAGMA ignore_check_constraints = ON")
	if err == nil {
		err = work()
	}
	defer c.pauseClock()()
	stuck := c.runAll("PRAGMA ignore_check_constraints = OFF")
	c.fault = cmp.Or(c.fault, stuck)
	return cmp.Or(err, stuck)
}
func (k checked) ColumnMetadata(table, name string) (collation string, autoincrement bool, _ error) {
	c := k.c
	names := []*C.char{C.CString(table), C.CString(name)}
	defer C.free(unsafe.Pointer(names[0]))
	defer C.free(unsafe.Pointer(names[1]))
	m := C.fl_column_metadata(c.c, names[0], names[1])
	if m.rc != C.SQLITE_OK {
		return "", false, c.error(m.rc)
	}
	return sqltext.Upper(C.GoString(m.collation)), m.autoincrement != 0, nil
}
