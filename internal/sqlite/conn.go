// Package sqlite owns the binding to SQLite, and is the only cgo in Flotilla.
//
// A Conn runs SQL from untrusted tenants on one File, and can reach nothing else: no other
// database, no extension, no setting that bears on storage. It keeps to its limits on memory and
// time. It writes to its File only while it commits, so a rollback leaves no trace there,
// unless that is a Spiller.
package sqlite

// #include <stdlib.h>
// #include "bridge.h"
import "C"

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/cgo"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

var initialize = sync.OnceValue(func() error {
	if rc := C.fl_init(); rc != C.SQLITE_OK {
		return fmt.Errorf("sqlite: initializing: %s", C.GoString(C.sqlite3_errstr(rc)))
	}
	return nil
})

// The main thread alone has a small stack (see stack.c), so keep other goroutines off it.
func init() { runtime.LockOSThread() }

// Options are the limits of a connection.
type Options struct {
	// MemoryLimit bounds all that SQLite allocates, changed pages included. Beyond it,
	// statements fail with SQLITE_NOMEM. The schema may take an eighth of it, so that connections
	// with a quarter can still read.
	MemoryLimit int64
	// Pool is where that memory comes from. Nil means ProcessPool.
	Pool *Pool
	// Account, if set, is also asked for what is taken while a transaction writes.
	Account Account
	// CacheSize is how many bytes of unchanged pages are kept.
	CacheSize int
	// TempDir takes the files of large sorts and of VACUUM. Empty means the system's.
	TempDir string
	// TempSpace, if set, is what those count against.
	TempSpace *TempSpace
	// Pace stands for [Conn.SetPace], at next to no cost to short statements. It is called every few milliseconds while
	// there is a time limit, and must Excuse its own waits.
	Pace func() error
	// CountsWork has time limits count processor time, and no wait for the processor or the disk. It is for work that
	// holds nobody up. The goroutine must be locked to its thread.
	CountsWork bool

	builtInJSONB bool // compute as stock SQLite does: see jsonb.c
}

// A Conn is a connection to one database. One goroutine at a time may use it.
type Conn struct {
	// RowsWritten counts the rows that tenants' statements have written, by triggers too. Unlike total_changes(), it
	// has those of CREATE TABLE AS. A statement adds to it as it is released, even if it has failed.
	RowsWritten int64

	c       *C.fl_conn
	closing sync.Mutex     // keeps Interrupt from a freed c
	pinner  runtime.Pinner // for c.owner

	main      openFile
	lender    Lender // the same, if it lends its pages
	spilling  spilling
	pool      *Pool
	borrowed  int64 // from that, by Borrow
	account   Account
	first     bool  // as the account has last said
	reserved  bool  // the account covers what it takes now
	covered   int64 // the part of what SQLite has from the pool that the node did not lend
	tempDir   string
	tempSpace *TempSpace
	tempBytes int64
	temps     map[C.uintptr_t]struct{} // the handles of its temporary files
	fault     error
	pace      func() error
	notUndone error // of the last statement that failed and committed
	keptRows  error // likewise, and left rows in the open transaction

	access      Access
	guard       guard
	watchlist   watchlist
	observation *observation
	refill      refillGuard
	foreignKeys bool
	chosen      bool // the session has set foreign_keys
	flagsSet    bool // since Leave
	deferring   bool // defer_foreign_keys may be on
	shared      bool // see shared.go
	switches    Switches
	statements  statementCache
	footprint   []prefetch.Span // of SQLite's connection, pager and cache
	args        []byte
	pageSize    int64

	settings, sizeLimit string // the PRAGMAs that reopen must repeat
	limited             limitedSize
	reopened            int
}

// Open opens the database in source, which is read-only unless it is a File. Nobody else may
// change it while the connection is open.
func Open(source Source, o Options) (*Conn, error) {
	c, err := connect(source, o, maxStack)
	if err != nil {
		return nil, err
	}
	if err := c.configure(o); err != nil {
		return nil, c.closeFor(err)
	}
	return c, nil
}

// maxStack is how deep SQLite may recurse, in bytes: see stack.c.
const maxStack = 1 << 20

// connect returns a connection that has read nothing yet.
func connect(source Source, o Options, stack int64) (*Conn, error) {
	if err := initialize(); err != nil {
		return nil, err
	}
	c := &Conn{
		c:           (*C.fl_conn)(C.calloc(1, C.sizeof_fl_conn)),
		pool:        cmp.Or(o.Pool, ProcessPool),
		account:     o.Account,
		tempDir:     o.TempDir,
		tempSpace:   o.TempSpace,
		pace:        o.Pace,
		foreignKeys: true,
	}
	c.main = openFile{conn: c, source: source}
	c.main.file, _ = source.(File)
	c.lender = lenderOf(source)
	c.spilling.Spiller, _ = source.(Spiller)
	c.c.self = C.uintptr_t(cgo.NewHandle(c))
	c.c.file = C.uintptr_t(cgo.NewHandle(&c.main))
	c.pinner.Pin(c)
	c.c.owner = unsafe.Pointer(c)
	c.c.memory_limit, c.c.stack_limit = C.int64_t(o.MemoryLimit), C.int64_t(stack)
	c.c.memory_allowed, c.c.built_in_jsonb = reserveStep, cBool(o.builtInJSONB)
	c.c.coarsely_paced, c.c.counts_work = cBool(o.Pace != nil), cBool(o.CountsWork)
	if err := c.open(); err != nil {
		return nil, c.closeFor(err)
	}
	return c, nil
}

func (c *Conn) open() error {
	var made C.fl_footprint
	c.c.borrows, c.c.spills = cBool(c.lender != nil), cBool(c.spilling.Spiller != nil)
	if rc := C.fl_open(c.c, &made); rc != C.SQLITE_OK {
		return c.error(rc)
	}
	const usedByEveryCall = 16 // the allocations after those are of functions and modules
	made.count = min(made.count, usedByEveryCall)
	c.footprint = spansOf(&made)
	if c.observation != nil {
		C.fl_watch(c.c, 0)
	}
	return nil
}

// closeFor closes the connection, and returns its Fault or else err.
func (c *Conn) closeFor(err error) error {
	c.Close()
	return cmp.Or(c.fault, err)
}

func (c *Conn) configure(o Options) error {
	// Without spilling, changed pages stay in the cache until COMMIT. FAST erases a deleted row from
	// the pages that change anyway. Export sees to the free ones: see journal/decisions/erasure.md.
	settings := fmt.Sprintf(`
		PRAGMA locking_mode = EXCLUSIVE;
		%s
		PRAGMA synchronous = OFF;
		PRAGMA secure_delete = FAST;
		PRAGMA cache_size = %d;
		PRAGMA cache_spill = OFF;`, c.journalMode(), -o.CacheSize/1024) + c.spilling.pragmas()
	err := c.configureWith(settings)
	c.settings = settings
	return err
}

// configureWith runs PRAGMAs that the sandbox would refuse.
func (c *Conn) configureWith(pragmas string) error {
	defer c.SetAccess(c.access)
	c.SetAccess(System)
	c.StartClock(0)
	c.guard.off = true
	defer func() { c.guard.off = false }()
	for script := NewScript([]byte(pragmas)); script.More(); {
		s, err := c.PrepareNext(&script)
		if err != nil {
			return err
		}
		if err := s.Exec(); err != nil {
			return err
		}
	}
	return nil
}

// Close rolls back any open transaction and frees the connection.
func (c *Conn) Close() {
	for _, e := range c.statements {
		e.stmt.inUse = false // after a panic, some may never be released
	}
	c.forgetStatements()
	c.watchlist.forget()
	self, file := cgo.Handle(c.c.self), cgo.Handle(c.c.file)
	c.closing.Lock()
	conn := c.c
	c.c = nil
	c.closing.Unlock()
	C.fl_close(conn)
	c.endLoans()
	if c.account != nil {
		c.account.Unreserve()
	}
	c.pinner.Unpin()
	self.Delete()
	file.Delete()
}

// Interrupt makes the running statement and any later long one fail with ErrInterrupted. Any
// goroutine may call it, even after Close.
func (c *Conn) Interrupt() {
	c.closing.Lock()
	defer c.closing.Unlock()
	if c.c != nil {
		atomic.StoreInt32(c.interrupted(), 1)
	}
}

// Fault returns the first error of the File, of the Pool, or of a commit that stopped half way.
// After one, the File may hold part of a transaction, and the connection is good only for closing.
func (c *Conn) Fault() error { return c.fault }

// ReleaseMemory gives the operating system what closed connections have freed.
func ReleaseMemory() { C.fl_release_memory() }

// Memory returns how many bytes SQLite has allocated for the connection.
func (c *Conn) Memory() int64 { return int64(c.c.memory_used) }

// Commits counts the write transactions that have committed, whether or not they changed a byte.
func (c *Conn) Commits() uint64 { return uint64(c.c.commits) }

// Autocommit reports whether no transaction is open, other than a shared one.
func (c *Conn) Autocommit() bool { return c.c.autocommit != 0 || c.shared }

// Rollback ends the open transaction, if there is one. A failure is a Fault.
func (c *Conn) Rollback() {
	if c.Autocommit() {
		return
	}
	defer c.pauseClock()()
	err := c.Query("ROLLBACK", nil, nil)
	c.fault = cmp.Or(c.fault, err)
}

// pauseClock lifts the limits on time until the function that it returns is called.
func (c *Conn) pauseClock() (resume func()) {
	limit, impatient, paced := c.c.time_limit, c.c.impatient, c.c.paced
	c.c.time_limit, c.c.impatient, c.c.paced = 0, 0, 0
	return func() { c.c.time_limit, c.c.impatient, c.c.paced = limit, impatient, paced }
}

// Access is what statements may write.
type Access uint8

// The levels of access.
const (
	ReadWrite Access = iota // all but the reserved tables
	ReadOnly
	System // the reserved tables too
)

// SetAccess applies to statements prepared and run from now on.
func (c *Conn) SetAccess(a Access) {
	c.access = a
	c.c.read_only = cBool(a == ReadOnly)
}

// StartClock gives the statements that follow this long in all, or for ever if it is zero. Then
// they fail with ErrTimeLimit. It also makes the connection patient.
func (c *Conn) StartClock(limit time.Duration) {
	c.c.time_limit, c.c.ticks, c.c.impatient = C.int64_t(limit), 0, 0
	c.c.patient_since, c.c.impatient_reads, c.c.metered_from, c.c.paused = 0, 0, 0, 0
}

// Excuse takes a wait off the clock of the statement that is running.
func (c *Conn) Excuse(wait time.Duration) { c.c.started += C.int64_t(wait) }

// CheckClock returns the error with which a statement would be stopped now, if any. It is for a
// caller whose own work on statements can be long although none of them gets to run.
func (c *Conn) CheckClock() error {
	if C.fl_check_clock(c.c) != 0 {
		return c.error(C.SQLITE_INTERRUPT)
	}
	return nil
}

// SetImpatient makes statements fail with ErrImpatient once they have done most of a millisecond's
// work since StartClock. The goroutine should be locked to its thread, whose clock measures that.
func (c *Conn) SetImpatient(on bool) { c.c.impatient = cBool(on) }

// SetPace has statements call pace about every millisecond, unless it is nil. It may block. Its error
// stops the statement, and is a Fault.
func (c *Conn) SetPace(pace func() error) { c.pace, c.c.paced = pace, cBool(pace != nil) }

//export goPace
func goPace(conn C.uintptr_t) (stop C.int) {
	c := cgo.Handle(conn).Value().(*Conn)
	defer c.contain(&stop, 1)
	err := c.pace()
	c.fault = cmp.Or(c.fault, err)
	return cBool(err != nil)
}

// Writing reports whether the open transaction has begun to write, be it in a statement that claims not to.
func (c *Conn) Writing() bool {
	return !c.Autocommit() && C.sqlite3_txn_state(c.c.db, nil) == C.SQLITE_TXN_WRITE
}

// Defers reports whether the open transaction may have had its foreign keys deferred, which a Session
// does not carry to another connection.
func (c *Conn) Defers() bool { return c.deferring }

// A Session is all that SQL can learn of, or leave in, a connection outside a transaction.
// Sessions can therefore take turns on a connection, and move between connections.
type Session struct {
	LastInsertRowID int64
	Changes         int64
	TotalChanges    int64
	NoForeignKeys   bool
	// ChoseForeignKeys says that NoForeignKeys was asked for, whichever it is.
	ChoseForeignKeys bool
	// IgnoredKeysOff says that its last PRAGMA foreign_keys was an OFF inside a transaction, or a refused one.
	IgnoredKeysOff bool
	// DeferForeignKeys is for the next transaction. Once that has begun, the connection keeps it.
	DeferForeignKeys bool
	Switches         Switches
}

// Enter makes s the connection's session.
func (c *Conn) Enter(s Session) {
	c.c.last_rowid = C.int64_t(s.LastInsertRowID)
	c.c.changes = C.int64_t(s.Changes)
	c.c.total_changes = C.int64_t(s.TotalChanges)
	if c.foreignKeys == s.NoForeignKeys {
		c.foreignKeys = !s.NoForeignKeys
		c.setOption(enforceForeignKeys, c.foreignKeys)
		c.forgetStatements() // which may now fire other triggers, and the guard must see those
	}
	c.chosen, c.refill.ignored, c.refill.word = s.ChoseForeignKeys, s.IgnoredKeysOff, NoWord
	c.setSwitches(s.Switches)
	if s.DeferForeignKeys {
		readSchema(c)
		c.fault = cmp.Or(c.fault, c.configureWith("PRAGMA defer_foreign_keys = ON"))
		c.deferring = true
	}
}

// Leave returns the session as it now stands. If that has committed a schema which another
// connection might fail to load, it is a Fault.
func (c *Conn) Leave() Session {
	if c.guard.redefines {
		c.reviewSchema()
	}
	if c.flagsSet {
		c.foreignKeys = c.option(enforceForeignKeys)
	}
	s := Session{
		LastInsertRowID:  c.LastInsertRowID(),
		Changes:          c.Changes(),
		TotalChanges:     int64(c.c.total_changes),
		NoForeignKeys:    !c.foreignKeys,
		ChoseForeignKeys: c.chosen,
		IgnoredKeysOff:   c.refill.ignored,
		Switches:         c.switches,
	}
	// This flag lasts until the next transaction ends, which could be another session's.
	if c.deferring && c.Autocommit() {
		c.StartClock(0)
		err := c.Query("PRAGMA defer_foreign_keys", nil, func(row *Stmt) {
			s.DeferForeignKeys = row.Column(0).Int != 0
		})
		if s.DeferForeignKeys {
			err = c.configureWith("PRAGMA defer_foreign_keys = OFF")
		}
		c.fault, c.deferring = cmp.Or(c.fault, err), false
	}
	c.setSwitches(0)
	// FTS5 keeps a table's settings in memory, and does not forget them all after a rollback.
	if c.guard.configures && c.Autocommit() {
		c.StartClock(0)
		err := c.reloadSchema()
		c.fault, c.guard.configures = cmp.Or(c.fault, err), false
	}
	c.flagsSet, c.spilling.spilled = false, c.spilling.spilled && !c.Autocommit()
	c.guard.sighting, c.notUndone, c.keptRows = sighting{}, nil, nil // whose texts can be long, and are in no account
	return s
}

// LastInsertRowID is the session's last_insert_rowid().
func (c *Conn) LastInsertRowID() int64 { return int64(c.c.last_rowid) }

// Changes is the session's changes().
func (c *Conn) Changes() int64 { return int64(c.c.changes) }

// Query runs one statement, and calls row, unless it is nil, for each row of the result.
func (c *Conn) Query(sql string, args []Value, row func(*Stmt)) error {
	s, err := c.Prepare(unsafe.Slice(unsafe.StringData(sql), len(sql)))
	if err != nil {
		return err
	}
	defer s.Release()
	more, err := s.Start(args)
	return s.drain(more, err, row)
}

func cBool(b bool) C.int {
	if b {
		return 1
	}
	return 0
}
