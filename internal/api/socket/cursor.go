package socket

import (
	"bytes"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// cursor holds the whole result of a batch, which the client fetches in parts. Nothing may be
// shown before the batch has committed, so there is nothing to gain by asking the leader for less.
type cursor struct {
	id     int32
	stream *stream

	// These belong to the stream's goroutine.
	entries []byte // not yet fetched, one to a line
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
	_, c.entries, _ = bytes.Cut(w.Finish(nil), []byte("\n")) // the first line is for HTTP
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

// fetch returns at most maxCount entries, and stops early once they are no longer small.
func (c *cursor) fetch(maxCount uint32) hrana.RawAnswer {
	b := []byte(`{"type":"fetch_cursor","entries":[`)
	for n := uint32(0); n < maxCount && len(c.entries) > 0 && len(b) < admission.Small; n++ {
		if n > 0 {
			b = append(b, ',')
		}
		var entry []byte
		entry, c.entries, _ = bytes.Cut(c.entries, []byte("\n"))
		b = hrana.AppendEntry(b, entry)
	}
	b = strconv.AppendBool(append(b, `],"done":`...), len(c.entries) == 0)
	return hrana.RawAnswer{Response: append(b, '}')}
}

// close returns what the cursor held, which must outlast the answers to its fetches.
func (c *cursor) close() []admission.Hold {
	c.entries = nil
	return c.holds
}
