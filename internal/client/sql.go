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
		reply, err := c.fetch(ctx, x, body)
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
	client        *Client
	path          string
	baton         string
	inTransaction bool
}

// Stream returns a session on a database. It makes no request.
func (c *Client) Stream(database string) *Stream {
	return &Stream{client: c, path: pipelinePath(database)}
}

// InTransaction reports whether the last statement left a transaction open.
func (s *Stream) InTransaction() bool { return s.inTransaction }

// Execute runs one statement. SQLite's own refusal is an *hrana.Error.
func (s *Stream) Execute(ctx context.Context, sql string) (result hrana.Result, err error) {
	if err := CheckSQL(sql); err != nil {
		return result, err
	}
	try := func() error {
		answers, err := s.call(ctx,
			request{Type: "execute", Stmt: &statement{sql}}, request{Type: "get_autocommit"})
		if err != nil {
			return err
		}
		if answers[1].Err == nil {
			s.inTransaction = !answers[1].IsAutocommit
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
	if s.inTransaction {
		// Here NOT_APPLIED may mean that the whole transaction is lost: only the user can redo it.
		err = try()
	} else {
		err = retry(ctx, false, try)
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
	reply, err := s.client.fetch(ctx, exchange{method: http.MethodPost, path: s.path}, body)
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
func (c *Client) URL(database string) string { return c.base + "/db/" + database + "/" }
