package admission

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Fetcher opens spooled rows at their node.
type Fetcher func(context.Context, hrana.Spooled) (io.ReadCloser, error)

// Entries are the lines of a cursor, with the rows that were spooled in their places. They must be closed.
type Entries struct {
	rest []byte
	// files has one for each hrana.Spooled that is left, and reading the first of them once its turn has come.
	files   []fetched
	reading *bufio.Reader

	standing func() error // may be nil
	begun    bool
}

type fetched struct {
	io.ReadCloser
	err error
}

// Fetch is the node's Fetcher.
func (g *Controller) Fetch(ctx context.Context, rows hrana.Spooled) (io.ReadCloser, error) {
	return g.fetch(ctx, rows)
}

// ReadEntries opens all files at once, since they would not wait for a slow client.
func ReadEntries(ctx context.Context, lines []byte, fetch Fetcher) *Entries {
	e := &Entries{rest: lines}
	if !hrana.HasSpooled(lines) {
		return e
	}
	for line := range bytes.Lines(lines) {
		if spooled, ok := hrana.ParseSpooled(line); ok {
			file, err := fetch(ctx, spooled)
			e.files = append(e.files, fetched{file, err})
		}
	}
	return e
}

// While makes each line but the first, which may hold a baton, depend on a [Controller.Standing].
func (e *Entries) While(standing func() error) *Entries {
	e.standing = standing
	return e
}

// Next returns a line, with its newline if it has one, or nil after the last. It is valid until the next call. If rows
// cannot be had, the last line is an error, and their step never ends.
func (e *Entries) Next() []byte {
	if e.begun && e.standing != nil && !e.Done() {
		if err := e.standing(); err != nil {
			return e.fail(err)
		}
	}
	e.begun = true
	if e.reading != nil {
		line, err := e.reading.ReadSlice('\n')
		if err == bufio.ErrBufferFull {
			start := bytes.Clone(line)
			line, err = e.reading.ReadBytes('\n')
			line = append(start, line...)
		}
		if err == nil {
			return line
		} else if err != io.EOF || len(line) > 0 {
			return e.fail(err)
		}
		e.files[0].Close()
		e.files, e.reading = e.files[1:], nil
	}
	for line := range bytes.Lines(e.rest) {
		e.rest = e.rest[len(line):]
		if _, spooled := hrana.ParseSpooled(line); !spooled {
			return line
		} else if err := e.files[0].err; err != nil {
			return e.fail(err)
		}
		e.reading = bufio.NewReaderSize(spool.Expand(e.files[0]), 64<<10)
		return e.Next()
	}
	return nil
}

func (e *Entries) fail(err error) []byte {
	e.Close()
	message := fmt.Sprintf("the call has run, but the rest of its rows were lost: %v", err)
	return append(hrana.AppendError([]byte(`{"type":"error","error":`), hrana.CodeOutcomeUnknown, message), "}\n"...)
}

// Len returns the bytes of the lines that are left in memory.
func (e *Entries) Len() int { return len(e.rest) }

// Done reports whether no line is left. The end of a step follows any rows.
func (e *Entries) Done() bool { return len(e.rest) == 0 }

// Close may be repeated.
func (e *Entries) Close() {
	for _, file := range e.files {
		if file.err == nil {
			file.Close()
		}
	}
	*e = Entries{}
}
