package database

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// maxKeptMemo bounds what a cached statement keeps outside its connection's limit on memory.
const maxKeptMemo = 8 << 10

// statement runs one statement, and writes its result unless it fails.
func (x *executor) statement(stmt *hrana.Stmt) error {
	sql, err := x.stream.Text(stmt)
	if err != nil {
		return err
	}
	if x.stream.Ended != stream.NotEnded {
		if run, err := x.admit(x.stream.LoneVerb(stmt), nil); !run {
			if err == nil {
				x.out.BeginStmt(nil)
				x.out.EndStmt(0, x.conn.LastInsertRowID())
			}
			return err
		}
	}
	if err = x.execute(sql, stmt); err != nil {
		x.statementFailed(x.stream.Verb(stmt), err)
	}
	return err
}

func (x *executor) execute(sql []byte, stmt *hrana.Stmt) error {
	err := x.mayAnswer()
	if err == errResultTooLarge && !x.conn.Autocommit() && x.stream.Verb(stmt) == sqlite.Rollback {
		err = nil // it is how a batch that has failed ends its transaction
	}
	if err := cmp.Or(err, x.recordEmptyCommit()); err != nil {
		return err
	}
	s := x.prepareShared(sql)
	if s == nil {
		if err := x.checkClock(); err != nil {
			return err
		}
	}
	x.beginStatement(sql)
	inTxn := !x.conn.Autocommit()
	if s == nil {
		if s, err = x.conn.Prepare(sql); err != nil {
			return x.settle(sqlite.Other, inTxn, err)
		}
	}
	if err := x.guard.CheckWrite(s, x.at); err != nil && !x.readOnly() {
		s.Release()
		x.giveUp(stream.Undone)
		return err
	}
	if err := x.checkStatement(s, stmt); err != nil {
		return x.settle(sqlite.Other, inTxn, err)
	}
	x.note(s)
	err = x.query(s, stmt)
	if cap(s.Memo) > maxKeptMemo {
		s.Memo = nil
	}
	return x.settle(s.Verb(), inTxn, err)
}

// checkClock comes before any work on a statement. One that runs is on SQLite's clock. But a call
// can name a stored megabyte that fails, or is blank, 200,000 times. It is not for work that shares a transaction.
func (x *executor) checkClock() error {
	if x.conn.Shared() {
		x.halt = errCannotShare
		return x.halt
	}
	if !x.offClock {
		return nil
	}
	x.offClock = false
	if err := x.conn.CheckClock(); err != nil {
		return x.settle(sqlite.Other, !x.conn.Autocommit(), err)
	}
	return nil
}

// mayAnswer says why the response can take no further result, if it cannot.
func (x *executor) mayAnswer() error {
	switch {
	case x.phase.isOutdated():
		return x.refuseOutdated()
	case x.out.Len() > x.m.options.MaxResultSize:
		return errResultTooLarge
	}
	return x.coverResponse()
}

// freeResponse is how much of a response a running call may hold without borrowing.
const freeResponse = 1 << 20

// coverResponse charges the response so far to the memory that connections share. Any number of calls
// may be running, and the API counts a response only once its call has ended.
func (x *executor) coverResponse() error { return x.cover(0) }

// cover is coverResponse ahead of so many bytes more. The charge stays at its highest, as the buffer does.
func (x *executor) cover(more int) error {
	if n := x.out.Len() + more - freeResponse; n > 0 && !x.call.System && !x.conn.Borrow(int64(n)) {
		x.halt = x.conn.Fault()
		return x.halt
	}
	return nil
}

// makeRoom comes before so many bytes are added to the response.
func (x *executor) makeRoom(size int) error {
	if x.out.Len()+size > x.m.options.MaxResultSize {
		return errResultTooLarge
	}
	return x.cover(size)
}

// refuseOutdated is for a statement that follows the end of a snapshot's transaction.
func (x *executor) refuseOutdated() error {
	if x.phase == mustReturn {
		x.halt = errNeedsWriter
	}
	return errOutdated
}

// sequence runs the statements of a script until one fails, and ignores their rows.
func (x *executor) sequence(stmt *hrana.Stmt) error {
	sql, err := x.stream.Text(stmt)
	// A transaction that has run out of time can still be acknowledged as ended.
	if err == nil && (x.stream.Ended == stream.NotEnded || x.stream.Verb(stmt) != sqlite.Rollback) {
		err = cmp.Or(x.coverResponse(), x.checkClock())
	}
	if err != nil {
		return err
	}
	x.offClock = true
	x.beginStatement(sql)
	for script := sqlite.NewScript(sql); err == nil && script.More(); {
		verb := script.Verb()
		x.partly = x.conn.Commits() != x.commitsBefore
		if run, err := x.admit(verb, sql); err != nil {
			return err
		} else if !run {
			script.Skip()
			continue
		}
		if x.phase.isOutdated() {
			return x.refuseOutdated()
		}
		if err := x.recordEmptyCommit(); err != nil {
			return err
		}
		inTxn := !x.conn.Autocommit()
		var s *sqlite.Stmt
		if s, err = x.conn.PrepareNext(&script); err == nil {
			err = x.checkStatement(s, nil)
		}
		if err == nil {
			x.note(s)
			err = s.Exec()
		}
		if err = x.settle(verb, inTxn, err); err != nil {
			x.statementFailed(verb, err)
		}
	}
	return err
}

// note comes before a statement runs. A call that begins to write stays where it is, however long
// it takes.
func (x *executor) note(s *sqlite.Stmt) {
	x.stream.Opening = s.Savepoint()
	x.onlyRead = x.onlyRead && s.ReadOnly()
	if x.canDivert && !s.ReadOnly() && !x.readOnly() {
		x.stay()
	}
}

// settle follows what a statement, and its error if any, did to the call and the transaction.
func (x *executor) settle(verb sqlite.Verb, wasInTxn bool, err error) error {
	if err != nil {
		x.conn.Recover(err)
	}
	switch {
	case x.conn.Fault() != nil:
		x.halt = x.conn.Fault()
	case err == sqlite.ErrImpatient:
		x.halt = errNeedsReader
	case err == sqlite.ErrStuck:
		x.halt, x.stuck = errNeedsReader, true
		if wasInTxn { // which has not written, and moves with the call
			x.conn.StartClock(0)
			x.halt = cmp.Or(x.conn.Query("BEGIN", nil, nil), x.halt)
		}
	case x.starved(err):
		x.halt = errStarved
	case err == sqlite.ErrInterrupted:
		x.halt = err
	case err == sqlite.ErrReadOnly && x.noWrites && !x.readOnly():
		x.halt = errNeedsWriter
	}
	if x.feed != nil && x.halt == nil {
		x.halt = x.feed.Settle(x.call.actor())
	}
	ended := wasInTxn && x.conn.Autocommit()
	x.began = x.began || !wasInTxn && !x.conn.Autocommit()
	wasReadOnly := x.readOnlyTxn
	x.follow(verb, wasInTxn, ended, err)
	if ended && err != nil {
		x.stream.Ended = stream.Failed
	}
	if ended && x.txn != nil {
		x.endTransaction(verb, err)
	}
	if verb == sqlite.Savepoint && x.txn != nil {
		x.stay()
	}
	if x.readOnlyTxn != wasReadOnly {
		x.setAccess()
	}
	if err == nil {
		return x.halt
	}
	return err
}

// settleAside is settle for the error of a look at the database, which is no statement of the transaction.
func (x *executor) settleAside(wasInTxn bool, err error) error {
	before := x.phase
	if err = x.settle(sqlite.Other, wasInTxn, err); x.phase == underWay {
		x.phase = before
	}
	return err
}

// query runs a statement and releases it.
func (x *executor) query(s *sqlite.Stmt, stmt *hrana.Stmt) error {
	defer s.Release()
	args, err := x.arguments(s, x.pipeline.WithArgs(stmt))
	if err != nil {
		return err
	}
	var more bool
	var returned, affected, written int64
	before := s.TotalChanges()
	if err = x.memorize(s); err == nil {
		more, err = s.Start(args)
	}
	clear(args)
	if err == nil {
		err = x.memorize(s) // it may have been compiled again
	}
	if err != nil {
		return err
	}
	x.out.BeginStmt(s.Memo)
	if cap(s.Memo) > maxKeptMemo {
		s.Memo = nil
	}
	width := 0
	if more {
		width = s.Width()
	}
	for ; more; more, err = s.Next() {
		if stmt.WantRows {
			if ended, err := x.rowOrRest(s, width); err != nil {
				return err
			} else if ended {
				break
			}
		}
		if err := x.coverResponse(); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	if stmt.WantRows {
		returned = s.Rows()
	}
	if s.Verb() == sqlite.Change {
		affected, written = x.conn.Changes(), s.TotalChanges()-before
	}
	x.out.EndStmtWith(affected, x.conn.LastInsertRowID(), x.measure(returned, s.Scanned(), written))
	return nil
}

var (
	toHrana = [...]hrana.ValueType{
		sqlite.Null: hrana.Null, sqlite.Integer: hrana.Integer, sqlite.Float: hrana.Float,
		sqlite.Text: hrana.Text, sqlite.Blob: hrana.Blob,
	}
	toSQLite = [...]sqlite.Type{
		hrana.Null: sqlite.Null, hrana.Integer: sqlite.Integer, hrana.Float: sqlite.Float,
		hrana.Text: sqlite.Text, hrana.Blob: sqlite.Blob,
	}
)

// shortText is not worth measuring before it is written.
const shortText = 16 << 10

// row writes the current row, unless it does not fit, or would not reach the client unchanged. A write
// is then undone, so that no error hides its commit.
func (x *executor) row(s *sqlite.Stmt, width int) error {
	x.out.BeginRow()
	for i := range width {
		v := s.Column(i)
		size := len(v.Bytes)
		if v.Type == sqlite.Blob {
			size = base64.RawStdEncoding.EncodedLen(size)
		} else if size > shortText {
			size = hrana.EscapedSize(v.Bytes)
		}
		if err := x.roomForValue(size); err != nil {
			return err
		}
		if v.Type == sqlite.Text && !utf8.Valid(v.Bytes) && !s.IsExplain() { // which shows blobs as text
			name, _ := s.ColumnName(i)
			return &sqlite.Error{Code: "SQLITE_MISMATCH", Message: fmt.Sprintf(
				"column %.80q of the result has text that is not UTF-8; read it with CAST(... AS BLOB)", name)}
		}
		if v.Type == sqlite.Float && math.IsInf(v.Float, 0) && !x.call.client().ReadsInfinity() {
			name, _ := s.ColumnName(i)
			return &sqlite.Error{Code: "SQLITE_MISMATCH", Message: fmt.Sprintf(
				"column %.80q of the result is infinite, which this client cannot read; read it with CAST(... AS TEXT)", name)}
		}
		value := hrana.Value{Type: toHrana[v.Type], Int: v.Int, Float: v.Float, Bytes: v.Bytes}
		if x.spooling.drain == nil {
			x.out.Value(value)
		} else if err := x.out.ValueInPieces(value, x.spooling.drain); err != nil {
			return err
		}
	}
	x.out.EndRow()
	if x.spooling.drained+x.out.Len() > x.m.options.MaxResultSize {
		return errResultTooLarge
	}
	return nil
}

// memorize makes the statement's Memo the description of its columns.
func (x *executor) memorize(s *sqlite.Stmt) error {
	if s.Memo != nil {
		return nil
	}
	cols, size, err := x.columns(s)
	if err == nil {
		s.Memo = hrana.AppendCols(make([]byte, 0, size), cols)
	}
	return err
}

// columns also returns about how much they add to the response, which has room for that.
func (x *executor) columns(s *sqlite.Stmt) (cols []hrana.Col, size int, _ error) {
	cols = make([]hrana.Col, s.ColumnCount())
	for i := range cols {
		c := &cols[i]
		if c.Name, c.DeclType = s.ColumnName(i); !utf8.ValidString(c.Name) || !utf8.ValidString(c.DeclType) {
			return nil, 0, &sqlite.Error{Code: "SQLITE_MISMATCH", Message: fmt.Sprintf("the name or type of column %.80q of the result "+
				"is not UTF-8; read it by position, as in WITH t (a, b) AS (SELECT * FROM ...) SELECT +a, +b FROM t", c.Name)}
		}
		size += len(`{"name":"","decltype":null},`) + hrana.EscapedSize(c.Name) + hrana.EscapedSize(c.DeclType)
		if err := x.makeRoom(size); err != nil {
			return nil, 0, err
		}
	}
	return cols, size + len("[]"), x.cover(2 * size) // they are copied on their way
}

func argument(v *hrana.Value) sqlite.Value {
	return sqlite.Value{Type: toSQLite[v.Type], Int: v.Int, Float: v.Float, Bytes: v.Bytes}
}

// arguments returns a value for each parameter. None may be missing, and none left over.
func (x *executor) arguments(s *sqlite.Stmt, stmt hrana.Stmt) ([]sqlite.Value, error) {
	if stmt.TooManyArgs {
		return nil, invalidArgs("a statement can have at most %d arguments", hrana.MaxArgs)
	}
	cut := func(v hrana.Value) bool { return v.Type == hrana.Text && hrana.HadHalfAPair(v.Bytes) }
	if slices.ContainsFunc(stmt.Args, cut) ||
		slices.ContainsFunc(stmt.NamedArgs, func(a hrana.NamedArg) bool { return cut(a.Value) }) {
		return nil, stream.ErrNotUnicode
	}
	want, given := s.Params(), len(stmt.Args)
	if given > want || given < want && len(stmt.NamedArgs) == 0 && !s.IsExplain() {
		return nil, invalidArgs("the statement takes %d arguments, but got %d", want, given)
	}
	x.args = slices.Grow(x.args[:0], want)[:want]
	clear(x.args)
	for i := range stmt.Args {
		x.args[i] = argument(&stmt.Args[i])
	}
	if len(stmt.NamedArgs) == 0 {
		return x.args, nil
	}

	named := make(map[string]*hrana.Value, len(stmt.NamedArgs))
	for i := range stmt.NamedArgs {
		named[string(stmt.NamedArgs[i].Name)] = &stmt.NamedArgs[i].Value
	}
	used := make(map[string]bool, len(named))
	for i := range want {
		name := s.ParamName(i)
		if name != "" && named[name] == nil {
			name = name[1:] // clients may leave the prefix out
		}
		if v := named[name]; v != nil && name != "" {
			x.args[i], used[name] = argument(v), true
		} else if i >= given {
			return nil, invalidArgs("no argument for parameter %d %s", i+1, s.ParamName(i))
		}
	}
	for name := range named {
		if !used[name] {
			return nil, invalidArgs("the statement has no parameter %q", name)
		}
	}
	return x.args, nil
}

func invalidArgs(format string, args ...any) error {
	return &sqlite.Error{Code: "ARGS_INVALID", Message: fmt.Sprintf(format, args...)}
}

// describe writes the description of a statement unless it fails.
func (x *executor) describe(stmt *hrana.Stmt) error {
	sql, err := x.stream.Text(stmt)
	if err = cmp.Or(err, x.mayAnswer(), x.checkClock()); err != nil {
		return err
	}
	inTxn := !x.conn.Autocommit()
	s, err := x.conn.Inspect(sql)
	if err != nil {
		return x.settleAside(inTxn, err)
	}
	defer s.Release()
	cols, size, err := x.columns(s)
	if err != nil {
		return err
	}
	d := hrana.Description{Cols: cols, IsExplain: s.IsExplain(), IsReadOnly: s.ReadOnly()}
	for i := range s.Params() {
		d.Params = append(d.Params, s.ParamName(i))
		size += len(`{"name":null},`) + hrana.EscapedSize(d.Params[i])
	}
	if err := x.makeRoom(size); err != nil {
		return err
	}
	x.out.Describe(d)
	return nil
}
