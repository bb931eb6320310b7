package sqlite

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// SQL cannot set foreign keys inside a transaction, but the binding can. So a migration comes to it
// whole, and each statement gets the setting that its file asks for. See journal/decisions/migration-rules.md.

// RunMigration is a statement for System access, inside a transaction that writes. Its argument is a
// Migration in JSON. After an error, the transaction must be rolled back.
const RunMigration = ReservedPrefix + "_migrate ?"

// A Migration is the statements of one file.
type Migration struct {
	Steps []Step `json:"steps"`
	// ChecksKeys makes it fail if it adds a violation of a foreign key.
	ChecksKeys bool `json:"checks_keys,omitempty"`
	// KeepsRows makes it fail, with RowsChanged, if it changes the rows of a table that was there. It needs format.Fifth.
	KeepsRows *RowCheck `json:"keeps_rows,omitempty"`
}

// A RowCheck applies only if its queries have a row, the one before a Migration and the other after it. One
// whose table is missing has none.
type RowCheck struct {
	Before string `json:"before"`
	After  string `json:"after"`
	File   string `json:"file"` // for its message
}

// RowsChanged is in the message of a RowCheck that has failed, between the file and the table.
const RowsChanged = " would change the rows of "

// Actions says what becomes of the actions of foreign keys, such as ON DELETE CASCADE.
type Actions uint8

// The numbers travel between nodes.
const (
	RefuseActions Actions = iota // the statement fails if they would make a difference to any row
	RunActions
	SkipActions
)

// A Step is one statement of a Migration.
type Step struct {
	SQL     string  `json:"sql"`
	Line    int     `json:"line"`
	Actions Actions `json:"actions,omitempty"`
	// Defers lets it violate foreign keys until the end of its Migration, as SkipActions always does.
	Defers bool `json:"defers,omitempty"`
}

// compileMigration returns a stand-in for RunMigration, which has its parameter.
func compileMigration(c *Conn) (*Stmt, error) {
	s, _, err := c.prepare([]byte("SELECT ?"))
	if err == nil {
		s.verb, s.readOnly = migration, false
	}
	return s, err
}

// A migrating connection is running a Migration.
type migrating struct{ *Conn }

func (c migrating) run(args []Value) error {
	var m Migration
	if len(args) != 1 || json.Unmarshal(args[0].Bytes, &m) != nil || !c.Writing() {
		return result.Refused("a migration needs its steps, and a transaction that writes")
	}
	if m.KeepsRows == nil {
		return c.runSteps(m)
	}
	var before schema.Contents
	applies, err := c.hasRow(m.KeepsRows.Before)
	if applies {
		before, err = c.Schema().Contents()
	}
	if err != nil {
		return err
	}
	if err := c.runSteps(m); err != nil || !applies {
		return err
	}
	if applies, err = c.hasRow(m.KeepsRows.After); !applies {
		return err
	}
	table, err := c.Schema().ChangedSince(before)
	if err == nil && table != "" {
		return &Error{Code: result.CodeError, Message: fmt.Sprintf("%s%s%.100s", m.KeepsRows.File, RowsChanged, table)}
	}
	return err
}

func (c migrating) hasRow(query string) (found bool, _ error) {
	err := c.Query(query+" LIMIT 1", nil, func(*Stmt) { found = true })
	if e, ok := err.(*Error); ok && strings.HasPrefix(e.Message, "no such table") {
		return false, nil
	}
	return found, err
}

func (c migrating) runSteps(m Migration) (err error) {
	c.guard.quotes.migrating = true
	defer func() { c.guard.quotes.migrating = false }()
	var before schema.Violations
	if m.ChecksKeys {
		if before, err = c.Schema().Violations(); err != nil {
			return err
		}
	}
	lax, err := c.takingStrings()
	if err != nil {
		return err
	}
	for _, step := range m.Steps {
		if err := c.runStep(step); err != nil {
			return atLine(err, step.Line)
		}
	}
	now, err := c.takingStrings()
	for name, cause := range now {
		if lax[name] == nil {
			return &Error{Code: cause.Code, Message: fmt.Sprintf("after it, in %.80s: %s", name, cause.Message)}
		}
	}
	if err != nil || !m.ChecksKeys {
		return err
	}
	after, err := c.Schema().Violations()
	if err != nil {
		return err
	}
	// This clears SQLite's own count, which has missed the statements that ran without foreign keys.
	return cmp.Or(after.Beyond(before), c.runAll("PRAGMA defer_foreign_keys = OFF"))
}

// takingStrings returns the views and triggers that take a quoted name for a string. A file may make one ahead
// of its columns, or take those away, so they are judged at its end.
func (c migrating) takingStrings() (map[string]*Error, error) {
	found := map[string]*Error{}
	objects, err := c.Schema().Objects()
	for _, o := range objects {
		if !schema.HasLateNames(o.SQL) {
			continue
		}
		err := c.Schema().CompileUses(o)
		compiled := err == nil
		if compiled && c.c.took_string != 0 {
			err = refuseString(c.Conn, o.SQL, func(sql string) error { return schema.TryInPlaceOf(c.Schema(), o, sql) })
		}
		if e, ok := err.(*Error); err != nil && (!ok || e.Code != result.CodeError) {
			return nil, err
		} else if ok && compiled {
			found[o.Name] = e
		}
	}
	return found, err
}

// atLine leaves alone the errors that callers compare.
func atLine(err error, line int) error {
	if e, ok := err.(*Error); ok && (e.Code == result.CodeError || e.Code == result.CodeConstraint) {
		return &Error{Code: e.Code, Message: fmt.Sprintf("line %d: %s", line, e.Message)}
	}
	return err
}

func (c migrating) runStep(step Step) (err error) {
	if step.Actions == SkipActions {
		return execWithKeys(c.Conn, step.SQL, nil, false)
	}
	mayAct, err := c.Schema().MaySetOffAction(step.SQL)
	if err != nil {
		return err
	} else if !mayAct {
		return execWithKeys(c.Conn, step.SQL, nil, !step.Defers)
	}
	deferred, err := c.number("PRAGMA defer_foreign_keys")
	if err == nil && step.Defers && deferred == 0 {
		err = c.set("PRAGMA defer_foreign_keys = ON")
		defer func() {
			if err == nil { // or else the rollback ends it
				err = c.set("PRAGMA defer_foreign_keys = OFF")
			}
		}()
	}
	switch {
	case err != nil:
		return err
	case step.Actions == RunActions:
		return execWithKeys(c.Conn, step.SQL, nil, true)
	}
	if err = execEitherWay(c.Conn, step.SQL, nil); err == errActs {
		return schema.UnaskedActionIn(c.Schema(), step.SQL, schema.UnaskedAction)
	}
	return err
}
