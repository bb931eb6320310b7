package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Prepare compiles sql, which must be one statement, or finds it compiled. The caller must
// Release the statement before it prepares the same again.
func (c *Conn) Prepare(sql []byte) (*Stmt, error) {
	// What is compiled while foreign keys are deferred neither checks them first nor can be undone
	// alone, and SQLite does not compile it again when the flag goes off by itself.
	if c.deferring {
		return c.compileOnly(sql)
	}
	// After a rollback of the schema, SQLite would compile a cached statement again unseen.
	if c.guard.defined = c.guard.defined && !c.Autocommit(); c.guard.defined {
		return c.compileOnly(sql)
	}
	// The sandbox acts at compile time, so what was compiled with a privilege needs that to run.
	cached := c.statements.find(sql)
	if cached != nil && (!cached.system || c.access == System) && (!cached.private || c.guard.private) {
		cached.inUse = true
		return cached, nil
	}
	before := c.c.memory_used
	s, err := c.compileOnly(sql)
	if err == nil && cached == nil && !c.guard.volatile && s.verb != define &&
		len(sql) <= maxCachedSQL && c.c.memory_used-before <= maxCachedMemory {
		c.keep(sql, s)
	}
	return s, err
}

// Inspect is Prepare for a statement that will not be run. It shows the schema as it is now,
// which a cached statement learns of only by running.
func (c *Conn) Inspect(sql []byte) (*Stmt, error) { return c.compileOnly(sql) }

// set puts a setting into effect. SQLite does that as it compiles the PRAGMA, even one that then
// never runs, so the authorizer has it ignore such a PRAGMA everywhere but here.
func (c *Conn) set(pragma string) error {
	c.forgetStatements() // the flags are compiled into them
	readSchema(c)
	c.guard.setting = true
	defer func() { c.guard.setting = false }()
	s, err := c.compileOnly([]byte(pragma))
	if err == nil {
		s.Release()
	}
	if c.guard.switched {
		c.guard.switched = false
		err = cmp.Or(err, c.readSwitches())
	}
	return cmp.Or(c.fault, err)
}

// readSchema comes before foreign keys are deferred. A connection that is new, or has rolled back a change of the schema,
// would do so with its next statement, and that read would end the deferral. An error is left for that statement to meet.
func readSchema(c *Conn) {
	_ = checked{c}.Compile("SELECT 1 FROM sqlite_schema") // to run it would end an earlier one
	_ = c.guard.joins.learn(c)
	_ = c.guard.edited.learn(c)
}

func (c *Conn) compileOnly(sql []byte) (*Stmt, error) {
	if sql = sqltext.SkipEmpty(sql); len(sql) == 0 {
		return nil, ErrNoStatement
	}
	s, rest, err := c.compile(sql)
	if err == nil && len(sqltext.SkipEmpty(rest)) > 0 {
		s.Release()
		return nil, ErrManyStatements
	}
	return s, err
}

// A Script is a series of statements.
type Script struct {
	// rest starts at a token. Unless empty it ends in NUL, without which SQLite would copy all
	// of it for every statement.
	rest []byte
}

// NewScript copies sql.
func NewScript(sql []byte) Script {
	return Script{sqltext.SkipEmpty(append(sql[:len(sql):len(sql)], 0))}
}

// More reports whether a statement remains.
func (s *Script) More() bool { return len(s.rest) > 1 }

// Verb classifies the next statement.
func (s *Script) Verb() Verb { return VerbOf(s.rest) }

// Skip passes over the next statement, which must be a Commit or a Rollback.
func (s *Script) Skip() {
	_, rest := classify(s.rest)
	s.rest = sqltext.SkipEmpty(rest)
}

// PrepareNext compiles the next statement of a script, which the caller must Release.
func (c *Conn) PrepareNext(script *Script) (*Stmt, error) {
	s, rest, err := c.compile(script.rest)
	script.rest = sqltext.SkipEmpty(rest)
	return s, err
}

// compile compiles the first statement of sql, which is not empty, and returns what follows it.
func (c *Conn) compile(sql []byte) (*Stmt, []byte, error) {
	if c.access == System && string(sql) == RunMigration {
		s, err := compileMigration(c)
		return s, nil, err
	}
	verb, rest := classify(sql)
	switch verb {
	case BeginReadOnly:
		sql = []byte("BEGIN")
	case define:
		// SQLite finds out that a statement is stale when it opens the file, which some never do.
		c.forgetStatements()
		c.guard.defined = true
		if rest, ok := dropsReservedIfExists(sql); ok && c.access != System {
			s, _, err := c.compile([]byte(dropNothing))
			return s, rest, err
		}
		if w := sqltext.Words(sql); w.Take("ALTER") {
			c.guard.joins.beforeAlter(c)
		}
		if a, rest := schema.ParseAlteration(sql); a != nil {
			c.guard.joins.known = false
			s, _, err := c.prepare([]byte("BEGIN IMMEDIATE")) // never run, but described alike
			if err == nil {
				s.verb, s.alteration = define, a
				if text := string(sql[:len(sql)-len(rest)]); schema.HasLateNames(text) {
					s.lateNames = text
				}
			}
			return s, rest, err
		}
	}
	s, used, err := c.prepare(sql)
	if err != nil {
		return nil, nil, err
	} else if verb != BeginReadOnly {
		sql, rest = sql[:used], sql[used:]
	}
	if err = checkQuotes(c, sql); err == nil {
		err = checkSound(c, sql, verb)
	}
	if err == nil {
		err = c.guard.edited.check(c, sql, verb)
	}
	if err != nil {
		s.Release()
		return nil, nil, err
	}
	var other []byte
	if c.guard.instead != "" && !s.IsExplain() {
		other = []byte(c.guard.instead)
	} else if c.guard.isSuspect() {
		other = sql // what was seen may have been a virtual table that connected, as it will not again
	}
	if other != nil {
		s.Release()
		if s, _, err = c.prepare(other); err != nil {
			return nil, nil, err
		}
	}
	if c.guard.isSuspect() || verb == define {
		if err := checkReads(c, sql); err != nil {
			s.Release()
			return nil, nil, err
		}
	}
	if err := checkJoins(c, sql); err != nil {
		s.Release()
		return nil, nil, err
	} else if verb == define {
		c.guard.joins.note(sql)
	}
	s.verb, s.dropped, s.altered, s.counts = verb, c.guard.dropped, c.guard.altered, c.guard.counts
	s.writes, s.sets, s.revisits = c.guard.writes, c.guard.sets, c.guard.revisits
	// The authorizer is not told a table's new name, nor what a foreign key refers to.
	if c.guard.defines && !s.system && sqltext.MentionsReserved(sql) {
		s.Release()
		return nil, nil, result.Refused(sqltext.ReservedRefusal)
	}
	if c.guard.ignored {
		s.verb, s.sql = setting, string(sql)
	} else if verb == define && c.guard.created != "" {
		s.created, s.sql = c.guard.created, string(sql)
	} else if verb == Change {
		if s.removal = schema.ParseRemoval(sql); s.removal.All {
			s.sql = string(sql)
		}
	} else if verb == Savepoint {
		w := sqltext.Words(sqltext.SkipEmpty(sql))
		w.Take("SAVEPOINT")
		s.savepoint = string(w.Next())
	}
	if w := sqltext.Words(sql); verb == define {
		s.makesVirtual = w.Take("CREATE") && w.Take("VIRTUAL")
	}
	if verb == define && schema.HasLateNames(string(sql)) {
		s.lateNames = string(sql)
	}
	if verb == with {
		if s.verb = Change; s.readOnly {
			s.verb = Other
		}
	}
	s.returnsRows = s.verb == Change && s.ColumnCount() > 0
	if s.verb == Change && c.guard.targets > 1 {
		s.mayAct, s.sql = true, string(sql)
	}
	s.inserts, s.readsCounter, s.reshapes = c.guard.inserts, c.guard.readsCounter, c.guard.reshapes
	s.readsChanges = c.guard.readsChanges
	s.returnsRowID = c.guard.readsRowID && s.inserts && onlyReturnsRowID(sql)
	return s, rest, nil
}

// prepare has SQLite compile the first statement of sql, and returns how much of sql that was.
func (c *Conn) prepare(sql []byte) (*Stmt, int, error) {
	c.guard.sighting, c.guard.compiling = sighting{}, true
	var made C.fl_footprint
	p := C.fl_prepare(c.c, (*C.char)(unsafe.Pointer(&sql[0])), C.int(len(sql)), &made)
	c.guard.compiling = false
	switch {
	case p.rc == C.SQLITE_ERROR: // such as a missing table, which takes nothing back
		defer func(before C.uint64_t) { c.c.failures = before }(c.c.failures)
		return nil, 0, c.error(p.rc)
	case p.rc != C.SQLITE_OK:
		return nil, 0, c.error(p.rc)
	case c.c.stopped != 0: // a virtual table went on without what it was refused
		C.fl_finalize(c.c, p.stmt)
		return nil, 0, c.error(C.SQLITE_INTERRUPT)
	case c.c.rolled_back != 0:
		C.fl_finalize(c.c, p.stmt)
		return nil, 0, errRolledBack
	case p.stmt == nil:
		return nil, 0, ErrNoStatement
	}
	first := sqltext.Words(sql)
	return &Stmt{
		conn:      c,
		s:         p.stmt,
		reopened:  c.reopened,
		footprint: spansOf(&made),
		system:    c.access == System,
		private:   c.guard.private,
		readOnly:  C.sqlite3_stmt_readonly(p.stmt) != 0 && !mayFindWork(sql),
		rollsBack: first.Take("ROLLBACK"),
		params:    int(C.sqlite3_bind_parameter_count(p.stmt)),
	}, int(p.used), nil
}
