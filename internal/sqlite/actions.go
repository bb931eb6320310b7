package sqlite

import (
	"cmp"
	"errors"
	"maps"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

func execWithKeys(c *Conn, sql string, args []Value, foreignKeys bool) error {
	defer c.setOption(enforceForeignKeys, foreignKeys)()
	s, err := c.compileOnly([]byte(sql))
	if err != nil {
		return err
	}
	defer s.Release()
	more, err := s.Start(args)
	return s.drain(more, err, nil)
}

var (
	errIndirect  = errors.New("the statement has changed rows that it does not name")
	errActs      = errors.New("the statement has set off the action of a foreign key")
	errRehearsed = errors.New("the statement was only tried")
)

// execEitherWay runs a statement, and returns errActs unless it does the same with foreign keys on and off.
// SQLite counts an action's rows together with those of triggers, so if there are any it runs both ways.
func execEitherWay(c *Conn, sql string, args []Value) error {
	rowid, changes := c.c.last_rowid, c.c.changes
	var rows int64
	counting := func(foreignKeys bool) error {
		before := c.c.total_changes
		err := execWithKeys(c, sql, args, foreignKeys)
		rows = int64(c.c.total_changes - before)
		return err
	}
	var withKeys schema.References
	err := c.atomically(func() (err error) {
		total := c.c.total_changes
		if err := counting(true); err != nil || rows == c.Changes() {
			return err
		}
		withKeys, err = c.Schema().References(sql)
		c.c.last_rowid, c.c.changes, c.c.total_changes = rowid, changes, total
		return cmp.Or(err, errIndirect)
	})
	if err != errIndirect {
		return err
	} else if c.Autocommit() {
		return cmp.Or(c.fault, error(errRolledBack))
	}
	rowsWithKeys := rows
	if err := counting(false); err != nil {
		return err
	}
	without, err := c.Schema().References(sql)
	if err == nil && (rows != rowsWithKeys || !maps.Equal(withKeys, without)) {
		return errActs
	}
	return err
}

// wouldAct reports whether the action of a foreign key would make a difference to a statement, which it runs and undoes.
func wouldAct(c *Conn, sql string, args []Value) (bool, error) {
	if may, err := c.Schema().MaySetOffAction(sql); !may || err != nil {
		return false, err
	}
	deferred, err := c.number("PRAGMA defer_foreign_keys") // which a rollback would end
	if err != nil {
		return false, err
	}
	alone := c.Autocommit()
	rowid, changes, total, written := c.c.last_rowid, c.c.changes, c.c.total_changes, c.RowsWritten
	outcome := c.atomically(func() error { return cmp.Or(execEitherWay(c, sql, args), errRehearsed) })
	if e, ok := outcome.(*Error); ok && strings.HasPrefix(e.Code, result.CodeConstraint) && c.fault == nil &&
		c.Autocommit() == alone && failsEitherWay(c, sql, args) {
		outcome = errRehearsed // it must run all the same, since OR FAIL keeps rows
	}
	c.c.last_rowid, c.c.changes, c.c.total_changes, c.RowsWritten = rowid, changes, total, written
	if outcome != errRehearsed && outcome != errActs {
		return false, outcome
	} else if c.Autocommit() && !alone {
		err = errRolledBack
	} else if deferred != 0 {
		err = c.runAll("PRAGMA defer_foreign_keys = ON")
	}
	return outcome == errActs, cmp.Or(c.fault, err)
}

// failsEitherWay reports whether a statement gets as far, and no further, with foreign keys on and off. It undoes both tries.
func failsEitherWay(c *Conn, sql string, args []Value) bool {
	var tries [2]struct {
		failure    error
		rows       int64
		references schema.References
	}
	for i := range tries {
		try, before, alone := &tries[i], c.c.total_changes, c.Autocommit()
		if c.atomically(func() (err error) {
			try.failure = execWithKeys(c, sql, args, i == 0)
			try.rows = int64(c.c.total_changes - before)
			try.references, err = c.Schema().References(sql)
			return cmp.Or(err, errRehearsed)
		}) != errRehearsed || try.failure == nil || c.Autocommit() != alone {
			return false
		}
	}
	on, off := tries[0], tries[1]
	return on.failure.Error() == off.failure.Error() && on.rows == off.rows && maps.Equal(on.references, off.references)
}
