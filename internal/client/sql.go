package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func pipelinePath(database string) string {
	return "/db/" + url.PathEscape(database) + "/v3/pipeline"
}

// CheckSQL refuses text that would not reach SQLite as it is. JSON carries only UTF-8, and SQLite
// stops reading at a NUL.
func CheckSQL(sql string) error {
	switch {
	case !utf8.ValidString(sql):
		return errors.New("the SQL is not UTF-8; convert it, as with iconv -f latin1 -t utf-8")
	case strings.Contains(sql, "\x00"):
		return errors.New("the SQL holds a NUL byte; write char(0) instead")
	}
	return nil
}

// Read runs one statement in a read-only transaction that is never committed.
func (c *Client) Read(ctx context.Context, database, sql string) (result hrana.Result, err error) {
	if err := CheckSQL(sql); err != nil {
		return result, err
	}
	body := hrana.Steps(hrana.SQL("BEGIN TRANSACTION READONLY"), hrana.SQL(sql))
	err = retry(ctx, true, func() error {
		x := exchange{method: http.MethodPost, path: pipelinePath(database), readOnly: true}
		reply, err := c.node.fetch(ctx, x, body)
		if err != nil {
			return err
		}
		results, err := hrana.ParseSteps(reply)
		if err != nil {
			return err
		}
		if len(results) != 2 {
			return errMalformed
		}
		result = results[1]
		return nil
	})
	return result, err
}

var errMalformed = errors.New("the node's answer does not match the request")

// A Stream is one SQL session, in which a transaction may span calls. It is not safe for
// concurrent use.
type Stream struct {
	client      *Client
	path        string
	baton       string
	transaction transaction
}

// transaction is what a Stream knows of its own. A node cannot tell that a statement never reached
// it, and would commit the rest, so the Stream has to refuse that.
type transaction int

const (
	noTransaction transaction = iota
	open
	// A broken transaction may lack one of its statements. It can only be rolled back.
	broken
	// A committing one may have committed. It can only be ended, which tells.
	committing
	// The COMMIT of an uncommitted one has not run. It can only be ended, or the next transaction would join it.
	uncommitted
)

// admit refuses a statement, given its first word, that could commit part of the transaction.
func (t transaction) admit(verb string) error {
	switch {
	case verb == "ROLLBACK":
	case t == broken:
		return errors.New("not run, since a statement of this transaction may be missing; " +
			"type ROLLBACK; to go on")
	case t == committing && !commits(verb):
		return errors.New("not run, since the transaction may have committed; " +
			"type COMMIT; to find out, or ROLLBACK; to go on")
	case t == uncommitted && !commits(verb):
		return errors.New("not run, since the last COMMIT was not either; type COMMIT; again, or ROLLBACK;")
	}
	return nil
}

// after returns the state in which a statement's error leaves a transaction that has not ended.
func (t transaction) after(verb string, err error) transaction {
	switch {
	case commits(verb) && Uncertain(err):
		return committing
	case t == open && commits(verb) && err != nil && !answered(err):
		return uncommitted
	case t == open && !commits(verb) && (Unavailable(err) || err != nil && !answered(err)):
		return broken
	}
	return t
}

func commits(verb string) bool { return verb == "COMMIT" || verb == "END" }

// answered reports whether err is the stream's own answer to a statement.
func answered(err error) bool { return errors.As(err, new(*hrana.Error)) }

// Stream returns a session on a database. It makes no request.
func (c *Client) Stream(database string) *Stream {
	return &Stream{client: c, path: pipelinePath(database)}
}

// InTransaction reports whether the last statement left a transaction open.
func (s *Stream) InTransaction() bool { return s.transaction != noTransaction }

// InDoubt reports whether that transaction may have committed.
func (s *Stream) InDoubt() bool { return s.transaction == committing }

// Withhold reports a statement that was not sent. An open transaction can then only be rolled back.
func (s *Stream) Withhold() {
	if s.transaction == open {
		s.transaction = broken
	}
}

// Execute runs one statement. SQLite's own refusal is an *hrana.Error.
func (s *Stream) Execute(ctx context.Context, sql string) (result hrana.Result, err error) {
	if err := CheckSQL(sql); err != nil {
		s.Withhold()
		return result, err
	}
	before, verb := s.transaction, strings.Join(sqlite.Outline(sql, 1), "")
	if err := before.admit(verb); err != nil {
		return result, err
	}
	try := func() error {
		baton := s.baton
		answers, err := s.call(ctx,
			request{Type: "execute", Stmt: &statement{sql}}, request{Type: "get_autocommit"})
		if err != nil {
			return err
		}
		switch {
		case answers[1].Err != nil && before == noTransaction:
			s.baton = baton // the new one would refuse the next statement too, as sent blindly behind a BEGIN
		case answers[1].Err != nil:
		case answers[0].Err != nil && Uncertain(answers[0].Err): // even a ROLLBACK leaves the doubt
		case answers[1].IsAutocommit:
			s.transaction = noTransaction
		case before == noTransaction:
			s.transaction = open
		}
		if answers[0].Err != nil {
			return answers[0].Err
		}
		if answers[0].Result == nil {
			return uncertainError{errMalformed}
		}
		result = *answers[0].Result
		return nil
	}
	if before == noTransaction {
		err = retry(ctx, false, try)
		return result, err
	}
	// Here NOT_APPLIED may mean that the whole transaction is lost: only the user can redo it.
	err = try()
	if before == committing && err != nil && !answered(err) && !Uncertain(err) {
		err = uncertainError{err} // this attempt did not run, which says nothing of the earlier one
	}
	if s.InTransaction() {
		s.transaction = before.after(verb, err)
	}
	return result, err
}

// Close ends the session and rolls back its open transaction, if any.
func (s *Stream) Close(ctx context.Context) error {
	if s.baton == "" {
		return nil
	}
	_, err := s.call(ctx, request{Type: "close"})
	return err
}

type request struct {
	Type string     `json:"type"`
	Stmt *statement `json:"stmt,omitempty"`
	SQL  string     `json:"sql,omitempty"` // of a sequence
}

type statement struct {
	SQL string `json:"sql"`
}

// call returns one answer for each request.
func (s *Stream) call(ctx context.Context, requests ...request) ([]hrana.Answer, error) {
	body, err := json.Marshal(struct {
		Baton    string    `json:"baton,omitempty"`
		Requests []request `json:"requests"`
	}{s.baton, requests})
	if err != nil {
		return nil, err
	}
	reply, err := s.client.node.fetch(ctx, exchange{method: http.MethodPost, path: s.path, lengthy: true}, body)
	if err != nil {
		return nil, err
	}
	response, err := hrana.ParseResponse(reply)
	if err != nil {
		return nil, uncertainError{err}
	}
	if len(response.Answers) != len(requests) {
		return nil, uncertainError{errMalformed}
	}
	s.baton = response.Baton
	return response.Answers, nil
}

// URL returns the address that libSQL's clients need for a database.
func (c *Client) URL(database string) string {
	base := c.node.base
	if public := c.public.Load(); public != nil {
		base = *public
	}
	return base + "/db/" + database + "/"
}
