package flotilla

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A cursor streams the rows of a result that is too large for one response.
type cursor struct {
	attempt *attempt
	body    io.ReadCloser
	stall   *time.Timer // runs while it waits for the node
	timeout time.Duration
	lines   *bufio.Scanner
	parser  hrana.EntryParser
	ofWrite bool // which has committed
}

// openCursor reads up to the first row. The statement has run to its end by then.
func openCursor(a *attempt, body io.ReadCloser, timeout time.Duration, ofWrite bool) (*reply, error) {
	c := &cursor{attempt: a, body: body, timeout: timeout, ofWrite: ofWrite}
	c.stall = time.AfterFunc(timeout, func() { a.cancel(errSilent) })
	c.lines = bufio.NewScanner(c)
	c.lines.Buffer(make([]byte, 64<<10), maxResponse)
	head, err := c.entry()
	var first hrana.Entry
	if err == nil {
		first, err = c.entry()
	}
	if err == nil && first.Type == "step_begin" && head.Baton != "" {
		return &reply{results: []*hrana.Result{{Cols: first.Cols}}, cursor: c, baton: head.Baton}, nil
	}
	body.Close()
	if first.Err != nil {
		return &reply{err: answered(first.Err)}, nil
	}
	return nil, cmp.Or(err, errMalformed)
}

func (c *cursor) Read(p []byte) (int, error) {
	c.stall.Reset(c.timeout)
	defer c.stall.Stop()
	return c.body.Read(p)
}

func (c *cursor) entry() (hrana.Entry, error) {
	if !c.lines.Scan() || c.lines.Err() != nil {
		return hrana.Entry{}, cmp.Or(context.Cause(c.attempt.ctx), c.lines.Err(), io.ErrUnexpectedEOF)
	}
	return c.parser.Parse(c.lines.Bytes())
}

// Next returns io.EOF only once it has seen the step end, since a proxy may cut a response short.
func (c *cursor) Next() ([]hrana.Value, error) {
	switch e, err := c.entry(); {
	case err != nil:
		return nil, err
	case e.Err != nil:
		return nil, e.Err
	case e.Type == "step_end":
		return nil, io.EOF
	case e.Type != "row":
		return nil, errMalformed
	default:
		return e.Row, nil
	}
}

func (c *cursor) close() {
	c.body.Close()
	c.attempt.cancel(nil)
}
