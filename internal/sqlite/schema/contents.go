package schema

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Contents sums up the stored values of a tenant's tables, whatever the order of their rows.
type Contents []tableContents

type tableContents struct {
	table   string
	columns []string // as SQL
	rows    rowSum
}

type rowSum struct{ count, hashes uint64 }

// Contents reads every table.
func (c DB) Contents() (all Contents, _ error) {
	tables, err := c.tables()
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		if sqltext.IsReserved(table) || sqltext.HasPrefixFold(table, "sqlite_") {
			continue
		}
		columns, err := c.columns(table)
		if err != nil {
			return nil, err
		}
		t := tableContents{table: table}
		for _, column := range columns {
			if column.kind == ordinaryColumn {
				t.columns = append(t.columns, "t."+sqltext.Quoted(column.name))
			}
		}
		if t.rows, err = c.sumRows(t); err != nil {
			return nil, err
		}
		all = append(all, t)
	}
	return all, nil
}

// ChangedSince returns a table that has lost, gained or changed a row in the columns that it had, or else "".
func (c DB) ChangedSince(before Contents) (table string, _ error) {
	for _, t := range before {
		rows, err := c.sumRows(t)
		if isAboutSQL(err) { // the table or a column is gone
			rows, err = rowSum{}, nil
		}
		if err != nil || rows != t.rows {
			return t.table, err
		}
	}
	return "", nil
}

func (c DB) sumRows(t tableContents) (sum rowSum, err error) {
	hash, head := xxh3.New(), make([]byte, 0, 32)
	err = c.Query("SELECT "+strings.Join(t.columns, ", ")+" FROM main."+sqltext.Quoted(t.table)+" AS t", func(row result.Row) {
		hash.Reset()
		for i := range t.columns {
			v := row.Column(i)
			head = head[:0]
			for _, n := range []uint64{uint64(v.Type), uint64(v.Int), math.Float64bits(v.Float), uint64(len(v.Bytes))} {
				head = binary.LittleEndian.AppendUint64(head, n)
			}
			_, _ = hash.Write(head) // a hash never fails
			_, _ = hash.Write(v.Bytes)
		}
		sum = rowSum{sum.count + 1, sum.hashes + hash.Sum64()}
	})
	return sum, err
}
