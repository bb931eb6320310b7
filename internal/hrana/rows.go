package hrana

import (
	"cmp"
	"fmt"
	"io"

	"github.com/go-faster/jx"
)

// A RowReader decodes a [Result.RawRows] one row at a time.
type RowReader struct {
	p    Pipeline
	rows jx.ArrIter
}

// NewRowReader returns a reader of raw, which it points into.
func NewRowReader(raw []byte) *RowReader {
	r := new(RowReader)
	r.p.reset(raw)
	r.rows, r.p.s.err = r.p.s.json.ArrIter()
	return r
}

// Next returns a row that is valid until the next call, or io.EOF after the last.
func (r *RowReader) Next() ([]Value, error) {
	p := &r.p
	p.args, p.blobs = p.args[:0], p.blobs[:0]
	more := p.s.err == nil && r.rows.Next()
	if more {
		for range p.s.elements {
			p.appendValue()
		}
	}
	if err := cmp.Or(p.s.err, r.rows.Err()); err != nil {
		return nil, fmt.Errorf("hrana: reading rows: %w", err)
	} else if !more {
		return nil, io.EOF
	}
	return p.args, nil
}
