package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Rows takes a result as it arrives.
type Rows interface {
	Begin([]hrana.Col)
	// Row may not keep its argument. Its error ends the result.
	Row([]hrana.Value) error
}

// Query is Execute for a result of any size, whose rows it passes on and does not return. One that is too large for a
// response has changed nothing, and is asked for again as a cursor.
func (s *Stream) Query(ctx context.Context, sql string, rows Rows) (hrana.Result, error) {
	before := s.transaction
	result, err := s.Execute(ctx, sql)
	reads := slices.Contains([]string{"SELECT", "VALUES", "WITH"}, strings.Join(sqlite.Outline(sql, 1), ""))
	mayRepeat := s.transaction == before && (reads || before == noTransaction) // a write has ended its transaction
	if e, ok := errors.AsType[*hrana.Error](err); ok && e.Code == "RESPONSE_TOO_LARGE" && mayRepeat {
		if err = s.cursor(ctx, sql, rows); s.InTransaction() {
			s.transaction = s.transaction.after("", err)
		}
		return hrana.Result{}, err
	}
	if err == nil && len(result.Cols) > 0 {
		rows.Begin(result.Cols)
	}
	for i := 0; i < len(result.Rows) && err == nil; i++ {
		err = rows.Row(result.Rows[i])
	}
	result.Rows = nil
	return result, err
}

func (s *Stream) cursor(ctx context.Context, sql string, rows Rows) error {
	request := map[string]any{"batch": map[string]any{"steps": []any{map[string]any{"stmt": statement{sql}}}}}
	if s.baton != "" {
		request["baton"] = s.baton
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	lines, w := io.Pipe()
	defer lines.Close()
	go func() {
		w.CloseWithError(s.client.node.send(ctx, exchange{
			method: http.MethodPost, path: strings.TrimSuffix(s.path, "pipeline") + "cursor",
			body: bytes.NewReader(body), size: int64(len(body)), out: w, lengthy: true,
		}))
	}()
	return s.readCursor(lines, rows)
}

// readCursor fails unless it sees the step end, since a proxy may cut a response short.
func (s *Stream) readCursor(r io.Reader, rows Rows) error {
	var parser hrana.EntryParser
	lines := bufio.NewScanner(r)
	for lines.Buffer(make([]byte, 64<<10), math.MaxInt); lines.Scan() && lines.Err() == nil; {
		switch e, err := parser.Parse(lines.Bytes()); {
		case err != nil:
			return uncertainError{err}
		case e.Err != nil:
			return e.Err
		case e.Type == "":
			s.baton = e.Baton
		case e.Type == "step_begin":
			rows.Begin(e.Cols)
		case e.Type == "step_end":
			return nil
		default:
			if err := rows.Row(e.Row); err != nil {
				return err
			}
		}
	}
	if err := lines.Err(); err != nil {
		return err
	}
	return uncertainError{errors.New("the rows were cut short")}
}
