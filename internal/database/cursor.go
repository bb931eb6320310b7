package database

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Once a cursor's response is nearly full, further rows go to package spool. These are multiples of Options.MaxResultSize.
const (
	// maxSpooled bounds those of one call, which a query that never ends would otherwise fill the disk with.
	maxSpooled = 256
	// Each spooledPerLimit of them gives the call its time again.
	spooledPerLimit = 4
)

// smallStep is not worth spooling.
const smallStep = 2 << 10

var errCursorTooLarge = &sqlite.Error{Code: errResultTooLarge.Code,
	Message: "the cursor's rows would pass their limit; ask for them in several parts. " +
		"A statement that writes has been undone, with its transaction"}

// cursorMark ends the body of a Socket call whose batch opens a cursor.
const cursorMark = `,"cursor":true}`

// MarkCursor says so of a body.
func MarkCursor(body []byte) []byte { return append(body[:len(body)-1], cursorMark...) }

func (c *Call) marked(mark string) bool {
	return c.Kind == Socket && bytes.HasSuffix(c.Body, []byte(mark))
}

// spooling is an executor's part in that.
type spooling struct {
	files   []*spool.File
	written int64        // to them
	used    int64        // the same, after the last step that has succeeded
	drain   func() error // moves the executor's output to one of them, while that has its rows
	drained int          // of the present row
}

// A scratchSource is a head or a snapshot.
type scratchSource interface {
	Scratch(pages.Room) *pages.Scratch
}

// OpenSpooled is [spool.Files.Open] for the ID of a [hrana.Spooled].
func (m *Manager) OpenSpooled(id string) (io.ReadCloser, int64, error) { return m.spool.Open(id) }

// maySpool needs the cluster's version, since the node that has the client must know what to do.
func (x *executor) maySpool() bool {
	c := x.call
	return (c.Kind == Cursor || c.marked(cursorMark)) && x.m.options.MayStage()
}

// crowds reports whether a step's rows should be spooled, with so many bytes more. The last eighth of the response is left
// for further steps. Small ones stay there, so a result that fits takes few files, unless many have yet to come.
func (x *executor) crowds(more int) bool {
	size, limit := x.out.Len()+more, x.m.options.MaxResultSize
	step, toCome := size-x.out.Settled(), x.steps-x.at.Step
	if step > limit/64 {
		return size > limit-limit/8
	}
	return step > smallStep && size > max(limit/2, limit-toCome*2*smallStep)
}

// roomForValue is makeRoom for a value of a row. One that belongs in a file is never whole in memory.
func (x *executor) roomForValue(size int) error {
	switch spooling := x.spooling.drain != nil; {
	case x.spooling.drained+x.out.Len()+size > x.m.options.MaxResultSize, !spooling && x.crowds(size) && x.maySpool():
		return errResultTooLarge
	case spooling:
		return nil
	}
	return x.cover(size)
}

// rowOrRest writes the current row. If it spools that, it goes on to the last, and says so.
func (x *executor) rowOrRest(s *sqlite.Stmt, width int) (ended bool, err error) {
	before := x.out.Len()
	if err = x.row(s, width); (err == nil && x.crowds(0) || err == errResultTooLarge) && x.maySpool() {
		x.out.DropRow(before)
		return true, x.spoolRest(s, width)
	}
	return false, err
}

func (x *executor) spoolRest(s *sqlite.Stmt, width int) error {
	o, before := &x.m.options, x.spooling.written
	first := len(x.spooling.files) == 0
	if first {
		file, err := x.m.spool.Create(x.call.Group, x.source.Scratch(o.TempSpace.Take))
		if err != nil {
			return x.spoolFailed(err)
		}
		x.spooling.files, x.spooling.used = append(x.spooling.files, file), before
	}
	file := x.spooling.files[len(x.spooling.files)-1]
	err := x.rowsTo(file, s, width)
	if err == nil {
		err = x.spoolFailed(file.Flush())
	}
	if err == nil {
		x.out.Spooled(hrana.Spooled{ID: file.ID, Node: o.Node, Size: x.spooling.written - before, Skip: before - x.spooling.used})
		x.spooling.used = x.spooling.written
	} else if first {
		x.spooling.files = x.spooling.files[:len(x.spooling.files)-1]
		file.Close()
	}
	return err
}

// spoolFailed halts the call for any error of its file, which is no result of the statement.
func (x *executor) spoolFailed(err error) error {
	if err != nil {
		x.halt = fmt.Errorf("%w: %w", sqlite.ErrTempFile, err)
	}
	return x.halt
}

// rowsTo writes the current row and all further ones as the entries of a cursor.
func (x *executor) rowsTo(w io.Writer, s *sqlite.Stmt, width int) (err error) {
	o, response := &x.m.options, x.out
	defer func() { x.out, x.spooling.drain, x.spooling.drained = response, nil, 0 }()
	response.Trim()
	x.out = hrana.Writer{}
	x.out.Reset(nil, true)
	x.spooling.drain = func() error {
		n, err := w.Write(x.out.TakeRows())
		if x.spooling.written += int64(n); err != nil || x.spooling.written > maxSpooled*int64(o.MaxResultSize) {
			return cmp.Or(x.spoolFailed(err), error(errCursorTooLarge))
		}
		x.spooling.drained += n
		x.conn.Excuse(o.MaxCallTime / spooledPerLimit * time.Duration(n) / time.Duration(o.MaxResultSize))
		return nil
	}
	for more := true; more; more, err = s.Next() {
		x.spooling.drained = 0
		if err := x.row(s, width); err != nil {
			return err
		}
		if err := x.spooling.drain(); err != nil {
			return err
		}
	}
	return err
}

// endSpooling closes the call's files if it has no response. Otherwise they are offered with its answer, however long
// its commit takes. That goes for any answer, since a receipt may yet bring the response.
func (x *executor) endSpooling(j *job, failure *error) {
	for _, file := range x.spooling.files {
		if *failure != nil {
			file.Close()
			continue
		}
		done := j.done
		j.done = func(r Reply) {
			file.Offer()
			done(r)
		}
	}
	x.spooling.files, x.spooling.written = nil, 0
}
