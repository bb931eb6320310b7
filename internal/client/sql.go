package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"unicode/utf8"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// SQL goes through package flotilla, which keys and repeats it. This file adds what a person at a shell needs.

// CheckSQL refuses text that would not reach SQLite as it is. JSON carries only UTF-8, and SQLite
// stops reading at a NUL.
func CheckSQL(sql string) error {
	switch {
	case !utf8.ValidString(sql):
		return errors.New("the SQL is not UTF-8; save it as that, or write other bytes as CAST(x'...' AS TEXT)")
	case strings.Contains(sql, "\x00"):
		return errors.New("the SQL holds a NUL byte; write char(0) instead")
	}
	return nil
}

// Rows takes a result as it arrives.
type Rows interface {
	Begin([]hrana.Col)
	// Row may not keep its argument. Its error ends the result.
	Row([]hrana.Value) error
}

// A Stream is one SQL session, in which a transaction may span calls. It is not safe for concurrent use.
type Stream struct {
	client  *Client
	session *flotilla.Session
	err     error // why there is none
}

// Stream returns a session on a database. It makes no request.
func (c *Client) Stream(database string) *Stream {
	s := &Stream{client: c}
	var sessions *flotilla.Client
	if sessions, s.err = c.sessions(); s.err == nil {
		s.session, s.err = sessions.Session(database)
	}
	return s
}

// Read runs one statement in a read-only transaction that is never committed.
func (c *Client) Read(ctx context.Context, database, sql string) (hrana.Result, error) {
	s, all := c.Stream(database), new(collected)
	err := s.call(ctx, sql, all, func(ctx context.Context, w flotilla.RowWriter) error { return s.session.Read(ctx, sql, w) })
	return all.Result, err
}

// InTransaction reports whether the last statement left a transaction open, or one that waits for its ROLLBACK.
func (s *Stream) InTransaction() bool { return s.err == nil && s.session.InTransaction() }

// InDoubt reports whether that transaction may have committed.
func (s *Stream) InDoubt() bool {
	return s.err == nil && errors.Is(s.session.Failure(), flotilla.ErrOutcomeUnknown)
}

// Withhold reports a statement that was not sent. An open transaction can then only be rolled back.
func (s *Stream) Withhold() {
	if s.err == nil {
		s.session.Abandon()
	}
}

// admit refuses what follows the failure of a transaction, and may have been pasted with it.
func (s *Stream) admit(sql string) error {
	switch verb := sqlite.VerbOf([]byte(sql)); {
	case s.session.Failure() == nil, verb == sqlite.Rollback, verb == sqlite.Commit && s.InDoubt():
		return nil
	case s.InDoubt():
		return errors.New("not run, since the transaction may have committed; type COMMIT; to find out, or ROLLBACK; to go on")
	}
	return errors.New("not run, since the transaction has failed and changed nothing; type ROLLBACK; to go on")
}

// Execute runs one statement. SQLite's own refusal is an *hrana.Error.
func (s *Stream) Execute(ctx context.Context, sql string) (hrana.Result, error) {
	all := new(collected)
	result, err := s.Query(ctx, sql, all)
	all.AffectedRows = result.AffectedRows
	return all.Result, err
}

// Query is Execute for a result of any size, whose rows it passes on and does not return.
func (s *Stream) Query(ctx context.Context, sql string, rows Rows) (result hrana.Result, _ error) {
	err := s.call(ctx, sql, rows, func(ctx context.Context, w flotilla.RowWriter) (err error) {
		result.AffectedRows, err = s.session.Run(ctx, sql, w)
		return err
	})
	return result, err
}

// Sequence runs several statements in one call, inside an open transaction that none of them may end.
// After an error, that can only be rolled back.
func (s *Stream) Sequence(ctx context.Context, sql string) error {
	return s.call(ctx, sql, nil, func(ctx context.Context, _ flotilla.RowWriter) error { return s.session.RunScript(ctx, sql) })
}

// Close rolls back the open transaction, if any.
func (s *Stream) Close(ctx context.Context) error {
	if s.err != nil {
		return nil
	}
	return ofSession(s.session.Close(ctx), nil)
}

// call lets a statement run for as long as a node is alive, as any lengthy request.
func (s *Stream) call(ctx context.Context, sql string, rows Rows, run func(context.Context, flotilla.RowWriter) error) error {
	if err := cmp.Or(s.err, CheckSQL(sql)); err != nil {
		s.Withhold()
		return ofSession(err, nil)
	} else if err := s.admit(sql); err != nil {
		return err
	}
	ctx, watch := s.client.node.watch(ctx, exchange{lengthy: true})
	defer watch.stop()
	return ofSession(run(ctx, &rowWriter{rows: rows, watch: watch}), context.Cause(ctx))
}

// ofSession gives an error of package flotilla the type that this package has for it. stopped is why its context has ended, if it has.
func ofSession(err, stopped error) error {
	e, ok := errors.AsType[*flotilla.Error](err)
	if !ok {
		return err
	}
	switch {
	case e.Code == "UNAUTHORIZED":
		err = &Error{http.StatusUnauthorized, e.Code, e.Message}
	case e.Outcome == flotilla.ErrPartlyApplied:
		err = &hrana.Error{Code: e.Code, Message: e.Message, NotUndone: true}
	case stopped != nil && e.Unwrap() != nil:
		err = noAnswerError{node: "the cluster", cause: stopped}
	case e.Code == "" && (e.Retryable || e.Unwrap() != nil), e.Code == hrana.CodeOutcomeUnknown:
		err = unavailableError{e}
	default:
		err = &hrana.Error{Code: e.Code, Message: e.Message}
	}
	if e.Outcome == flotilla.ErrOutcomeUnknown {
		return uncertainError{err}
	}
	return err
}

// A rowWriter implements [flotilla.RowWriter].
type rowWriter struct {
	rows  Rows
	watch *watchdog
	row   []hrana.Value
}

func (w *rowWriter) Columns(names []string) {
	cols := make([]hrana.Col, len(names))
	for i, name := range names {
		cols[i].Name = name
	}
	w.rows.Begin(cols)
}

func (w *rowWriter) Row(values []any) error {
	w.row = w.row[:0]
	for _, v := range values {
		w.row = append(w.row, hrana.ValueOf(v))
	}
	defer w.watch.awaitOutput()()
	return w.rows.Row(w.row)
}

// collected implements [Rows].
type collected struct{ hrana.Result }

func (c *collected) Begin(cols []hrana.Col) { c.Cols = cols }

func (c *collected) Row(row []hrana.Value) error {
	c.Rows = append(c.Rows, append([]hrana.Value(nil), row...))
	return nil
}

// URL returns the address that libSQL's clients need for a database.
func (c *Client) URL(database string) string {
	base := c.node.base()
	if public := c.public.Load(); public != nil {
		base = *public
	}
	return base + "/db/" + database + "/"
}
