package socket

import (
	"bytes"
	"context"
	"io"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// cursor holds the result of a batch, which the client fetches in parts. Nothing may be shown before
// the batch has committed, so all of it is here, or else waits in a file at the node that ran it.
type cursor struct {
	id       int32
	stream   *stream
	standing func() error // of the token that opened it

	// These belong to the stream's goroutine.
	entries admission.Entries
	holds   []admission.Hold
}

// fill takes the answer to the cursor's batch, and returns the answer to open_cursor. A failure
// of the whole batch is an entry too, since clients look for it there.
func (c *cursor) fill(raw hrana.RawAnswer, holds ...admission.Hold) hrana.RawAnswer {
	batch, err := raw.ParseAroundRows()
	if err != nil || len(batch.StepErrors) != len(batch.StepResults) {
		batch.Err = &hrana.Error{
			Code: hrana.CodeOutcomeUnknown, Message: "the leader's answer could not be read",
		}
	}
	var w hrana.Writer
	w.Reset(make([]byte, 0, len(raw.Response)+1024), true) // only its steps take more than in the reply
	if batch.Err != nil {
		w.Fail(batch.Err.Code, batch.Err.Message)
	} else {
		writeBatch(&w, batch)
	}
	_, lines, _ := bytes.Cut(w.Finish(nil), []byte("\n")) // the first line is for HTTP
	c.entries = *admission.ReadEntries(context.Background(), lines, c.openSpooled).While(c.standing)
	c.holds = holds
	return ok("open_cursor")
}

func (c *cursor) openSpooled(ctx context.Context, rows hrana.Spooled) (io.ReadCloser, error) {
	return c.stream.conn.server.controller.Fetch(ctx, rows)
}

func writeBatch(w *hrana.Writer, batch hrana.Answer) {
	w.Begin(hrana.Batch)
	for step, result := range batch.StepResults {
		switch err := batch.StepErrors[step]; {
		case err != nil:
			if w.FailStmt(err.Code, err.Message); err.NotUndone {
				w.NotUndone()
			}
		case result == nil:
			w.SkipStmt()
		default:
			w.BeginStmt(hrana.AppendCols(nil, result.Cols))
			w.BareRows(result.RawRows)
			w.EndStmt(result.AffectedRows, result.LastInsertRowID)
		}
	}
	w.End()
}

// fetch returns at most maxCount entries, and stops early once they are no longer small.
func (c *cursor) fetch(maxCount uint32) hrana.RawAnswer {
	b := []byte(`{"type":"fetch_cursor","entries":[`)
	for n := uint32(0); n < maxCount && !c.entries.Done() && len(b) < admission.Small; n++ {
		if n > 0 {
			b = append(b, ',')
		}
		b = hrana.AppendEntry(b, bytes.TrimSuffix(c.entries.Next(), []byte("\n")))
	}
	b = strconv.AppendBool(append(b, `],"done":`...), c.entries.Done())
	return hrana.RawAnswer{Response: append(b, '}')}
}

// close returns what the cursor held, which must outlast the answers to its fetches.
func (c *cursor) close() []admission.Hold {
	c.entries.Close()
	return c.holds
}
