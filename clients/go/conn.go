package flotilla

import (
	"context"
	"database/sql/driver"
	"runtime"
	"slices"
	"strings"
)

// This file gives a conn the methods that database/sql calls. None returns driver.ErrBadConn,
// after which database/sql would send the statement again, under a new key.

var (
	beginWrite    = step{sql: "BEGIN IMMEDIATE", verb: verbBegin}
	beginReadOnly = step{sql: "BEGIN TRANSACTION READONLY", verb: verbBegin}
	commit        = step{sql: "COMMIT", verb: verbCommit}
)

// BeginTx takes any level of isolation, since every transaction is serializable.
func (c *conn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	opener := beginWrite
	if c.tx != nil && c.tx.err == nil {
		return nil, errNested()
	} else if options.ReadOnly {
		opener = beginReadOnly
	}
	if err := c.begin(ctx, opener); err != nil {
		return nil, err
	}
	c.ofTx = ctx
	return sqlTx{c, ctx}, nil
}

func (c *conn) Begin() (driver.Tx, error) { return c.BeginTx(context.Background(), driver.TxOptions{}) }

// sqlTx keeps the context of BeginTx, since Commit is given none.
type sqlTx struct {
	conn *conn
	ctx  context.Context
}

func (t sqlTx) Commit() error {
	if t.conn.ofTx = nil; t.conn.tx == nil {
		err := refuse("SQLITE_ERROR", "cannot commit: a statement of the transaction has ended it")
		err.Outcome = ErrOutcomeUnknown
		return err
	}
	_, err := t.conn.runPart(t.ctx, []step{commit})
	t.conn.tx = nil
	return err.orNil()
}

func (t sqlTx) Rollback() error {
	t.conn.ofTx = nil
	return t.conn.rollback(t.ctx).orNil()
}

// IsValid is called as the connection goes back to its pool, whose next user must find no transaction.
func (c *conn) IsValid() bool {
	_ = c.rollback(context.Background()) // a doubt has been reported by its COMMIT
	return true
}

// ResetSession has nothing to do. Without it, database/sql drops a connection, and its PRAGMAs,
// when the context of a transaction ends.
func (c *conn) ResetSession(context.Context) error { return nil }

func (c *conn) Close() error {
	_ = c.rollback(context.Background()) // likewise
	return nil
}

func (c *conn) Ping(ctx context.Context) error {
	_, err := c.ExecContext(ctx, "SELECT 1", nil)
	return err
}

func (c *conn) Prepare(query string) (driver.Stmt, error) {
	script, err := parse(query)
	if err != nil {
		return nil, err
	}
	// A sql.Stmt prepares itself anew only if it belongs to a pool.
	controls := slices.ContainsFunc(script, func(s statement) bool { return s.verb.controls() })
	return prepared{conn: c, script: script, ofPool: controls && calledThrough("(*DB)", "(*Stmt)")}, nil
}

func (c *conn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	script, err := parse(query)
	if err != nil {
		return nil, err
	}
	return prepared{conn: c, script: script}.ExecContext(ctx, args)
}

func (c *conn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	script, err := parse(query)
	if err != nil {
		return nil, err
	}
	return prepared{conn: c, script: script}.QueryContext(ctx, args)
}

// prepared is only parsed. The leader keeps its own cache of compiled statements.
type prepared struct {
	conn   *conn
	script []statement
	ofPool bool // it was prepared on a sql.DB; known only if it may begin a transaction
}

func (p prepared) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	reply, err := p.run(ctx, args, false)
	if err != nil {
		return nil, err
	}
	var sum result
	for _, r := range reply.results {
		sum = result{sum.affected + r.AffectedRows, r.LastInsertRowID}
	}
	return sum, nil
}

func (p prepared) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	reply, err := p.run(ctx, args, true)
	if err != nil {
		return nil, err
	}
	tx := p.conn.tx
	return newRows(reply.results, reply.cursor, func(e *Error) {
		if tx != nil && tx == p.conn.tx {
			p.conn.lose(tx, e)
		}
	}), nil
}

func (p prepared) run(ctx context.Context, args []driver.NamedValue, wantRows bool) (*reply, *Error) {
	steps, err := bind(nil, p.script, args, wantRows)
	if err != nil {
		return nil, err
	}
	outside := p.conn.tx == nil
	reply, err := p.conn.run(p.conn.bound(ctx), steps)
	if began := err == nil && outside && p.conn.tx != nil; began && (p.ofPool || calledThrough("(*DB)")) {
		reply.close()
		return nil, partly(misuse("a sql.DB keeps no transaction open between calls, so this one was rolled back; "+
			"use Begin, Transact or a sql.Conn, or end the script with COMMIT"), reply.committed)
	}
	return reply, err
}

// calledThrough reports whether the application has called a method of one of these types of
// database/sql. Only the stack tells a driver a sql.DB from a sql.Conn. [conn.IsValid] ends the transaction
// either way, but has no error with which to warn that the statements after a BEGIN would commit one by one.
func calledThrough(types ...string) bool {
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		name, inSQL := strings.CutPrefix(frame.Function, "database/sql.")
		receiver, method, _ := strings.Cut(name, ".")
		if inSQL && (method == "ExecContext" || method == "QueryContext" || method == "PrepareContext") {
			return slices.Contains(types, receiver)
		}
	}
	return false
}

func (prepared) NumInput() int { return -1 } // bind counts them, and knows names

func (prepared) Close() error { return nil }

func (p prepared) Exec(args []driver.Value) (driver.Result, error) {
	return p.ExecContext(context.Background(), numbered(args))
}

func (p prepared) Query(args []driver.Value) (driver.Rows, error) {
	return p.QueryContext(context.Background(), numbered(args))
}

func numbered(args []driver.Value) []driver.NamedValue {
	named := make([]driver.NamedValue, len(args))
	for i, arg := range args {
		named[i] = driver.NamedValue{Ordinal: i + 1, Value: arg}
	}
	return named
}
