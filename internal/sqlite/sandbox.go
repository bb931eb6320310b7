package sqlite

// #include "bridge.h"
import "C"

import (
	"fmt"
	"math"
	"runtime/cgo"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// The names of Flotilla's own tables start with ReservedPrefix.
const ReservedPrefix = sqltext.ReservedPrefix

// IsReserved reports whether only System access may create or change the named object.
func IsReserved(name string) bool { return sqltext.IsReserved(name) }

// MentionsReserved reports whether a word in sql, quoted or not, is a reserved name.
func MentionsReserved(sql []byte) bool { return sqltext.MentionsReserved(sql) }

// A guard is the state of a connection's authorizer. SQLite consults that whenever it compiles a
// statement: the tenant's, or one of its own for VACUUM or a virtual table.
type guard struct {
	off       bool // the SQL is the package's own
	vacuuming bool
	private   bool // see Conn.QueryPrivate
	setting   bool // see Conn.set
	switched  bool // it has set one of SwitchNames
	compiling bool // and not running
	defined   bool // the open transaction may have changed the schema
	joins     storedJoins
	quotes    quoteGuard
	unsound   unsoundGuard
	edited    editedGuard
	sizeLimit int64 // see Conn.ReportLimit
	sighting

	lostCounter *Error // see LostCounters

	// These wait for Conn.Leave.
	redefines   bool   // what a new connection loads may have grown,
	redefinedAt uint64 // first when there had been so many commits
	configures  bool   // a virtual table may have changed its settings
}

// A sighting is what the authorizer saw of a statement.
type sighting struct {
	// It must be compiled each time: many a PRAGMA is answered then, and the guard must see
	// whatever redefines the schema.
	volatile     bool
	dropped      string          // a table
	altered      string          // a table
	created      string          // a table, or that of an index
	ignored      bool            // it is a setting
	defines      bool            // a table is created or altered
	reshapes     bool            // see Stmt.ChangesSchema
	counts       bool            // one of its triggers or views calls changes()
	readsCounter bool            // or last_insert_rowid()
	readsRowID   bool            // it, or one of those, calls last_insert_rowid()
	readsChanges bool            // or changes()
	inserts      bool            // outside triggers
	asksVersion  bool            // see dataVersionRefusal
	writes       []string        // the tenant's tables that it inserts into or updates, by triggers and keys too
	sets         []setColumn     // of those
	revisits     []string        // the tables that its triggers read, update or delete from
	targets      int             // how many tables or columns it writes outside triggers, which the actions of keys add to
	suspects     []string        // see admitRead
	within       map[string]bool // the triggers and views whose SQL it has
	instead      string          // the SQL that answers this PRAGMA
	refusal      string
}

func (s *sighting) isSuspect() bool { return s.asksVersion || len(s.suspects) > 0 }

//export goAuthorize
func goAuthorize(conn C.uintptr_t, action C.int, a, b, schema, trigger *C.char) (
	verdict C.int) {
	c := cgo.Handle(conn).Value().(*Conn)
	defer c.contain(&verdict, C.SQLITE_DENY)
	inTrigger := trigger != nil
	// Reads are judged even while the guard is off. A tenant's virtual table compiles its own statements whenever
	// it is first used, and keeps them for the tenant's.
	if action == C.SQLITE_READ && c.readsAsNull(C.GoString(a), C.GoString(b), inTrigger) {
		return C.SQLITE_IGNORE
	}
	if c.guard.off && (action != C.SQLITE_READ || c.guard.compiling) {
		return C.SQLITE_OK
	}
	if inTrigger && c.guard.compiling {
		if c.guard.within == nil {
			c.guard.within = map[string]bool{}
		}
		c.guard.within[C.GoString(trigger)] = true
	}
	if inTrigger && c.guard.compiling && (action == C.SQLITE_READ || action == C.SQLITE_UPDATE || action == C.SQLITE_DELETE) {
		if table := C.GoString(a); !slices.Contains(c.guard.revisits, table) {
			c.guard.revisits = append(c.guard.revisits, table)
		}
	}
	if action == C.SQLITE_READ {
		if c.admitRead(C.GoString(a), C.GoString(b), inTrigger) {
			return C.SQLITE_OK
		}
		return C.SQLITE_DENY
	}
	if action == C.SQLITE_PRAGMA && !c.admitPragma(strings.ToLower(C.GoString(a)), b) {
		return C.SQLITE_IGNORE
	}
	refusal := c.authorize(action, a, b, C.GoString(schema), inTrigger)
	if refusal == "" {
		c.observe(action, a, b, inTrigger)
		return C.SQLITE_OK
	}
	c.guard.refusal = refusal
	return C.SQLITE_DENY
}

// observe notes what a permitted action means for later.
func (c *Conn) observe(action C.int, arg1, arg2 *C.char, inTrigger bool) {
	name := C.GoString(arg1)
	c.guard.reshapes = c.guard.reshapes || reshapes(action, name, arg2 != nil)
	switch action {
	case C.SQLITE_INSERT, C.SQLITE_UPDATE, C.SQLITE_DELETE:
		if !inTrigger {
			c.guard.targets++
			c.guard.inserts = c.guard.inserts || action == C.SQLITE_INSERT
		}
	case C.SQLITE_ALTER_TABLE:
		c.guard.altered = C.GoString(arg2)
	case C.SQLITE_CREATE_INDEX:
		c.guard.created = C.GoString(arg2)
	case C.SQLITE_CREATE_TABLE:
		c.guard.created = name
	}
	switch action {
	case C.SQLITE_FUNCTION:
		function := C.GoString(arg2)
		changes := strings.EqualFold(function, "changes")
		c.guard.counts = c.guard.counts || inTrigger && changes
		rowID := strings.EqualFold(function, "last_insert_rowid")
		c.guard.readsCounter = c.guard.readsCounter || inTrigger && (changes || rowID)
		c.guard.readsRowID = c.guard.readsRowID || rowID
		c.guard.readsChanges = c.guard.readsChanges || changes
	case C.SQLITE_DROP_TABLE, C.SQLITE_DROP_VTABLE:
		c.guard.dropped = name
	case C.SQLITE_CREATE_TABLE, C.SQLITE_CREATE_VTABLE, C.SQLITE_CREATE_INDEX, C.SQLITE_CREATE_VIEW,
		C.SQLITE_CREATE_TRIGGER, C.SQLITE_ALTER_TABLE:
		if !sqltext.IsReserved(name) {
			c.redefine()
		}
	case C.SQLITE_INSERT, C.SQLITE_UPDATE:
		if c.guard.compiling && !sqltext.IsReserved(name) && !slices.Contains(c.guard.writes, name) {
			c.guard.writes = append(c.guard.writes, name)
		}
		if action == C.SQLITE_UPDATE && c.guard.compiling {
			c.guard.sets = append(c.guard.sets, setColumn{name, C.GoString(arg2)})
		}
		if sqltext.HasPrefixFold(name, "sqlite_stat") { // loaded with the schema
			c.redefine()
		} else if !c.guard.compiling && strings.HasSuffix(name, "_config") {
			c.guard.configures = true
		}
	}
}

// ErrNoDDL is for a caller that may run no statement that [Stmt.ChangesSchema].
var ErrNoDDL = result.Refused("the token may not change the schema; use `flotilla migrate`, or a token without --no-ddl")

// ChangesSchema reports whether it is a CREATE, DROP or ALTER, or sets a number by which tools know a schema.
func (s *Stmt) ChangesSchema() bool { return s.verb == define || s.reshapes }

func reshapes(action C.int, name string, hasArgument bool) bool {
	switch action {
	case C.SQLITE_PRAGMA:
		return hasArgument && (strings.EqualFold(name, "user_version") || strings.EqualFold(name, "application_id"))
	case C.SQLITE_CREATE_TABLE:
		return !sqltext.HasPrefixFold(name, "sqlite_stat") // ANALYZE's
	case C.SQLITE_CREATE_VTABLE, C.SQLITE_CREATE_INDEX, C.SQLITE_CREATE_VIEW, C.SQLITE_CREATE_TRIGGER, C.SQLITE_ALTER_TABLE,
		C.SQLITE_DROP_TABLE, C.SQLITE_DROP_VTABLE, C.SQLITE_DROP_INDEX, C.SQLITE_DROP_VIEW, C.SQLITE_DROP_TRIGGER:
		return true
	}
	return false
}

func (c *Conn) redefine() {
	if !c.guard.redefines {
		c.guard.redefines, c.guard.redefinedAt = true, c.Commits()
	}
	c.guard.volatile = true
}

// admitPragma reports whether SQLite is to go on with a PRAGMA, which may yet be refused.
func (c *Conn) admitPragma(name string, argument *C.char) bool {
	_, skip := judgePragma(name, C.GoString(argument), argument != nil)
	switch {
	case name == "data_version":
		c.guard.asksVersion = true
	case name == "compile_options" && argument == nil: // see options.c
		c.guard.instead = "SELECT * FROM pragma_compile_options"
	case name == "journal_mode": // see Conn.journalMode. The answer of vfs.c has no name.
		c.guard.instead = "SELECT 'memory' AS journal_mode"
	case name == "locking_mode": // the connection's own is exclusive, but keeps out no stream
		c.guard.instead = "SELECT 'normal' AS locking_mode"
	case name == "max_page_count" && argument == nil && c.guard.sizeLimit > 0:
		c.guard.instead = fmt.Sprintf(reportedLimit, c.guard.sizeLimit, math.MaxInt32)
	case skip && pragmaRules[name] == pragmaAnswering:
		c.guard.instead = "PRAGMA " + name
	}
	return !skip && (argument == nil || c.admitSetting(name, C.GoString(argument)))
}

// admitSetting is given each PRAGMA that has an argument, and reports whether to compile it.
func (c *Conn) admitSetting(name, argument string) bool {
	defers := sqltext.SameName(name, "defer_foreign_keys")
	switch {
	case !sqltext.SameName(name, "foreign_keys") && !defers && !isSwitch(name):
	case !c.guard.setting:
		c.guard.volatile, c.guard.ignored = true, true
		return false
	case isSwitch(name):
		c.guard.switched = true
	default:
		c.flagsSet, c.deferring = true, c.deferring || defers
		if !defers {
			c.refill.hear(c, argument)
		}
		if !defers && c.Autocommit() { // or else it is ignored
			c.chosen = c.option(enforceForeignKeys) // to put the default back is no choice
		}
	}
	return true
}

// authorize returns why an action is refused, or "" if it is not.
func (c *Conn) authorize(action C.int, arg1, arg2 *C.char, schema string, inTrigger bool) string {
	const noTemp = "TEMP objects are not supported; use an ordinary table or a WITH clause"
	a, b := C.GoString(arg1), C.GoString(arg2)
	switch action {
	case C.SQLITE_ATTACH, C.SQLITE_DETACH:
		if c.guard.vacuuming && arg1 != nil && a == "" {
			return "" // its scratch database
		}
		return "ATTACH and VACUUM INTO are not supported; export the database instead"
	case C.SQLITE_PRAGMA:
		c.guard.volatile, a = true, strings.ToLower(a)
		inHeader := a == "user_version" || a == "application_id"
		if inHeader && arg2 != nil && strings.EqualFold(schema, "temp") {
			return noTemp
		}
		refusal, _ := judgePragma(a, b, arg2 != nil)
		return refusal
	case C.SQLITE_FUNCTION:
		if name := strings.ToLower(b); name == "load_extension" || name == "fts3_tokenizer" {
			return name + "() is not available"
		}
		return ""
	case C.SQLITE_CREATE_TEMP_TABLE, C.SQLITE_CREATE_TEMP_INDEX, C.SQLITE_CREATE_TEMP_VIEW,
		C.SQLITE_CREATE_TEMP_TRIGGER:
		return noTemp
	case C.SQLITE_INSERT:
		// However it is spelled, a TEMP object is entered in the temporary schema.
		if schema == "temp" {
			return noTemp
		}
		b = ""
	case C.SQLITE_UPDATE:
		b = "" // a column
	case C.SQLITE_CREATE_TABLE, C.SQLITE_ALTER_TABLE:
		c.guard.defines = true
	case C.SQLITE_ANALYZE, C.SQLITE_REINDEX:
		return ""
	}
	// A trigger is the tenant's code, whoever fires it.
	trusted := c.guard.vacuuming || c.access == System && !inTrigger
	if !trusted && (sqltext.IsReserved(a) || sqltext.IsReserved(b)) {
		return sqltext.ReservedRefusal
	}
	return ""
}
