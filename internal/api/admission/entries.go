package admission

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Fetcher opens spooled rows at their node.
type Fetcher func(context.Context, hrana.Spooled) (io.ReadCloser, error)

// Entries are the lines of a cursor, with the rows that were spooled in their places. They must be closed.
type Entries struct {
	rest []byte
	// files has those of each hrana.Spooled that is left. Once its turn has come, the first is expanded, and step has the
	// part of that which is being read.
	files    []fetched
	expanded io.Reader
	step     *io.LimitedReader
	reading  *bufio.Reader
	buffers  Hold // for those

	// A spooled row is read to its end before any of it is given out, so that its loss leaves no half of a line.
	// Without room for that, it passes piece by piece.
	ahead  [][]byte
	room   Hold // for all of ahead but the last, which is in reading
	within bool // a line has been given out in part

	standing func() error // may be nil
	begun    bool
}

type fetched struct {
	io.ReadCloser
	err   error
	steps int // that have yet to read from it
}

const (
	// pieceSize is the most of a spooled row that Next returns.
	pieceSize = 64 << 10
	// fileMemory is about what an open file takes, with its connection to another node.
	fileMemory = 64 << 10
)

// ReadEntries opens all files at once, since they would not wait for a slow client.
func (g *Controller) ReadEntries(ctx context.Context, grant Grant, lines []byte) *Entries {
	e := &Entries{rest: lines, room: Hold{budget: &g.rows, database: grant.Database}}
	if !hrana.HasSpooled(lines) {
		return e
	}
	e.buffers = Hold{budget: &g.buffers, database: grant.Database}
	need, wait := int64(spool.ExpandMemory+2*pieceSize+fileMemory), patience
	var last string
	for line := range bytes.Lines(lines) {
		if spooled, ok := hrana.ParseSpooled(line); ok && len(e.files) > 0 && spooled.ID == last {
			e.files[len(e.files)-1].steps++
		} else if ok {
			file := fetched{err: spool.ErrTooMany, steps: 1}
			if e.buffers.grow(need, 0, &wait) {
				file.ReadCloser, file.err = g.fetch(ctx, spooled)
				need = fileMemory
			}
			e.files, last = append(e.files, file), spooled.ID
		}
	}
	return e
}

// While makes each line but the first, which may hold a baton, depend on a [Controller.Standing].
func (e *Entries) While(standing func() error) *Entries {
	e.standing = standing
	return e
}

// Next returns a line, with its newline if it has one, or a piece of a long row, or nil after the last. It is valid
// until the next call. If rows cannot be had, the last line is an error, and their step never ends.
func (e *Entries) Next() []byte {
	if e.begun && e.standing != nil && !e.Done() && !e.within {
		if err := e.standing(); err != nil {
			return e.fail(err)
		}
	}
	e.begun = true
	if e.step != nil {
		if piece, err := e.nextPiece(); err == nil {
			return piece
		} else if err != io.EOF {
			return e.fail(err)
		} else if e.step.N > 0 {
			return e.fail(io.ErrUnexpectedEOF)
		}
		e.endStep()
	}
	for line := range bytes.Lines(e.rest) {
		e.rest = e.rest[len(line):]
		if spooled, ok := hrana.ParseSpooled(line); !ok {
			return line
		} else if err := e.beginStep(spooled); err != nil {
			return e.fail(err)
		}
		return e.Next()
	}
	return nil
}

func (e *Entries) beginStep(rows hrana.Spooled) error {
	if err := e.files[0].err; err != nil {
		return err
	} else if e.expanded == nil {
		e.expanded, e.reading = spool.Expand(e.files[0]), bufio.NewReaderSize(nil, pieceSize)
	}
	e.step = &io.LimitedReader{R: e.expanded, N: rows.Size}
	e.reading.Reset(e.step)
	_, err := io.CopyN(io.Discard, e.expanded, rows.Skip)
	return err
}

func (e *Entries) endStep() {
	e.step = nil
	if e.files[0].steps--; e.files[0].steps == 0 {
		e.files[0].Close()
		e.files, e.expanded, e.reading = e.files[1:], nil, nil
	}
}

// nextPiece returns io.EOF only after a whole line.
func (e *Entries) nextPiece() ([]byte, error) {
	for more := len(e.ahead) == 0; more; {
		piece, err := e.reading.ReadSlice('\n')
		switch {
		case err == nil && len(e.ahead) == 0:
			e.within = false
			return piece, nil
		case err == io.EOF && (len(piece) > 0 || len(e.ahead) > 0 || e.within):
			return nil, io.ErrUnexpectedEOF
		case err != nil && err != bufio.ErrBufferFull:
			return nil, err
		}
		if more = err != nil && !e.within && e.room.grow(pieceSize, 0, new(time.Duration)); more {
			piece = bytes.Clone(piece)
		}
		e.ahead = append(e.ahead, piece)
	}
	piece := e.ahead[0]
	e.ahead[0], e.ahead = nil, e.ahead[1:]
	e.room.Shrink(int64(len(e.ahead)) * pieceSize)
	e.within = piece[len(piece)-1] != '\n'
	return piece, nil
}

// WithinLine reports whether Next has more of the same line.
func (e *Entries) WithinLine() bool { return e.within }

func (e *Entries) fail(err error) []byte {
	var line []byte
	if e.within {
		line = append(line, '\n')
	}
	e.Close()
	message := fmt.Sprintf("the call has run, but the rest of its rows were lost: %v", err)
	return append(hrana.AppendError(append(line, `{"type":"error","error":`...), hrana.CodeOutcomeUnknown, message), "}\n"...)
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
	e.buffers.Release()
	e.room.Release()
	*e = Entries{}
}
