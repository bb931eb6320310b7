package main

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// flushEvery is how many rows are printed before it is known whether anyone still reads them.
const flushEvery = 10 * tableWindow

// A printer prints a statement's rows as they arrive.
type printer struct {
	shell *shell
	rows  rowWriter // nil if the statement has no columns
	count int
	err   error
}

func (p *printer) Begin(cols []hrana.Col) {
	p.rows = p.shell.format(p.shell.out, columnNames(hrana.Result{Cols: cols}))
}

func (p *printer) Row(row []hrana.Value) error {
	p.rows.write(row)
	if p.count++; p.count%flushEvery == 0 {
		p.err = p.rows.flush()
	}
	return p.err
}

// query runs a statement and prints its rows. An error in printing is the printer's, and not the statement's.
func (s *shell) query(ctx context.Context, sql string) (hrana.Result, *printer, error) {
	p := &printer{shell: s}
	result, err := s.stream.Query(ctx, sql, p)
	if p.err != nil {
		err = nil
	} else if p.rows != nil {
		p.err = p.rows.flush()
	}
	return result, p, err
}
