package flotilla

import (
	"context"
	"database/sql/driver"
	"io"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Session is one connection, for a shell or another tool that runs SQL which it has not written. It retries as a sql.Conn does.
// Unlike on that, a BEGIN is sent at once, and values come as they are stored. It is not safe for concurrent use.
type Session struct{ conn *conn }

// Session makes no request.
func (c *Client) Session(name string) (*Session, error) {
	opened, err := (&database{client: c, name: name}).Connect(context.Background())
	if err != nil {
		return nil, err
	}
	s := &Session{opened.(*conn)}
	s.conn.isSession = true
	return s, nil
}

// A RowWriter takes the rows of a statement that has columns, as they arrive.
type RowWriter interface {
	Columns(names []string)
	// Row may not keep its slice. A value is nil, an int64, a float64, a string or a []byte. An error ends the result.
	Row(values []any) error
}

func oneStatement(sql string) ([]step, *Error) {
	script, err := parse(sql)
	if err != nil {
		return nil, err
	} else if len(script) != 1 {
		return nil, misuse("the text must be exactly one statement")
	}
	return bind(nil, script, nil, true)
}

// Run runs one statement, and returns how many rows it has changed.
func (s *Session) Run(ctx context.Context, sql string, w RowWriter) (changed int64, _ error) {
	c := s.conn
	steps, err := oneStatement(sql)
	if err != nil {
		return 0, err
	}
	r, err := c.run(ctx, steps)
	if err == nil && c.tx != nil && c.tx.baton == "" {
		if _, err = c.runInside(ctx, nil); err != nil {
			c.tx = nil
		}
	}
	if err != nil || len(r.results) == 0 {
		return 0, err.orNil()
	}
	return r.results[0].AffectedRows, s.write(r.results[0], r.cursor, w)
}

// Read runs one statement in a read-only transaction of its own, in one call. The result may have up to 32 MiB.
func (s *Session) Read(ctx context.Context, sql string, w RowWriter) error {
	steps, err := oneStatement(sql)
	if err != nil {
		return err
	}
	r, err := s.conn.call(ctx, request{kind: kindRead, steps: []step{beginReadOnly, steps[0]}, rollsBack: true, closes: true})
	if err != nil {
		return err
	} else if r.err != nil {
		return r.err
	}
	return s.write(r.results[1], nil, w)
}

func (s *Session) write(result *hrana.Result, streamed *cursor, w RowWriter) error {
	rows := newRows([]*hrana.Result{result}, streamed, func(e *Error) { s.lose(e) })
	defer rows.Close()
	if len(result.Cols) == 0 {
		return nil
	}
	clear(rows.layouts)
	w.Columns(rows.Columns())
	from, values := make([]driver.Value, len(result.Cols)), make([]any, len(result.Cols))
	for {
		if err := rows.Next(from); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		for i, v := range from {
			values[i] = v
		}
		if err := w.Row(values); err != nil {
			return err
		}
	}
}

// RunScript runs statements in one call, as they are, in an open transaction that none of them may end. An error loses that.
func (s *Session) RunScript(ctx context.Context, sql string) error {
	if s.conn.tx == nil {
		return misuse("no transaction is open")
	}
	_, err := s.conn.runInside(ctx, []step{{sql: sql, isScript: true}})
	if err != nil {
		s.lose(err)
	}
	return err.orNil()
}

func (s *Session) lose(why *Error) {
	if s.conn.tx != nil {
		s.conn.lose(s.conn.tx, why)
	}
}

// Abandon loses the open transaction, if any, as one must that lacks a statement. It then waits for its ROLLBACK.
func (s *Session) Abandon() { s.lose(misuse("a statement of the transaction was not run")) }

// InTransaction is also true for one that waits for its ROLLBACK.
func (s *Session) InTransaction() bool { return s.conn.tx != nil }

// Failure returns why the transaction cannot go on, or nil. If that is [ErrOutcomeUnknown], another COMMIT asks again.
func (s *Session) Failure() error {
	if s.conn.tx == nil {
		return nil
	}
	return s.conn.tx.err.clone().orNil()
}

// Close rolls back the open transaction, if any.
func (s *Session) Close(ctx context.Context) error { return s.conn.rollback(ctx).orNil() }
