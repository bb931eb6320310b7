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
	c.entries = *c.stream.conn.server.controller.ReadEntries(context.Background(), c.stream.grant, lines).While(c.standing)
	c.holds = holds
	return ok("open_cursor")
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

// maxQueuedFetch is how much of the answer to a fetch may wait in memory for its turn.
const maxQueuedFetch = 2 * admission.Small

// fetch answers with at most MaxCount entries, and stops early once they are no longer small.
func (c *cursor) fetch(j *job) {
	b := []byte(`{"type":"fetch_cursor","entries":[`)
	for n := uint32(0); n < j.MaxCount && !c.entries.Done() && len(b) < admission.Small; n++ {
		if n > 0 {
			b = append(b, ',')
		}
		piece := c.next()
		before, after := hrana.AroundEntry(piece)
		if b = append(b, before...); c.entries.WithinLine() || len(b)+len(piece) > maxQueuedFetch {
			c.fetchLarge(j, b, piece, after)
			return
		}
		b = append(append(b, piece...), after...)
	}
	c.stream.answer(j, hrana.RawAnswer{Response: c.appendEnd(b)})
}

// fetchLarge hands the last entry of an answer to the socket's writer piece by piece, and so waits for the client. If
// the rest of that entry is lost, the message cannot be completed, and the socket ends.
func (c *cursor) fetchLarge(j *job, start, piece []byte, after string) {
	rest, w := io.Pipe()
	defer w.CloseWithError(io.ErrUnexpectedEOF)
	message := hrana.RawAnswer{Response: start}.Message(j.RequestID)
	c.stream.conn.out <- &outgoing{message: message[:len(message)-len("}")], holds: []admission.Hold{j.room}, rest: rest}
	j.answered = true
	_, err := w.Write(piece)
	for err == nil && c.entries.WithinLine() {
		if piece = c.next(); c.entries.Done() {
			return
		}
		_, err = w.Write(piece)
	}
	if err != nil {
		c.entries.Close() // the socket has ended, and its other fetches need not read on
		return
	}
	_, _ = w.Write(append(c.appendEnd([]byte(after)), '}'))
	w.Close()
}

func (c *cursor) next() []byte { return bytes.TrimSuffix(c.entries.Next(), []byte("\n")) }

func (c *cursor) appendEnd(b []byte) []byte {
	return append(strconv.AppendBool(append(b, `],"done":`...), c.entries.Done()), '}')
}

// close returns what the cursor held, which must outlast the answers to its fetches.
func (c *cursor) close() []admission.Hold {
	c.entries.Close()
	return c.holds
}
