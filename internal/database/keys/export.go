package keys

import "github.com/flotilla-db/flotilla/internal/sqlite"

const (
	selectHeaders = "SELECT id, length(record), " + recordHeader + " FROM " + TableName +
		" WHERE id > ? ORDER BY id LIMIT ?"
	updateRecord = "UPDATE " + TableName + " SET record = ? WHERE id = ?"

	// erasureBatch bounds the bytes that one transaction overwrites, but for its last row.
	erasureBatch = 1 << 20
)

// EraseResults is an edit for [sqlite.Export]. It keeps every key, so that no repeat runs, and puts zeros in
// the place of its result, which may hold rows that have been deleted since.
func EraseResults(conn *sqlite.Conn) error {
	t := ForReader(offline, conn)
	err := t.open()
	for after := int64(-1); err == nil && t.exists && after < t.last; {
		after, err = t.eraseBatch(after)
	}
	return err
}

// eraseBatch returns the last row that it has dealt with. A record keeps its size, so SQLite
// overwrites it where it is, and needs no room.
func (t *Table) eraseBatch(after int64) (last int64, err error) {
	type erasure struct {
		id, size int64
		check    uint64
	}
	var batch []erasure
	var bytes int64
	last = t.last
	err = t.query(selectHeaders, func(row *sqlite.Stmt) {
		if bytes > erasureBatch {
			return
		}
		last = row.Column(0).Int
		if r, _ := parseRecord(row.Column(2).Bytes); len(r.response) > 0 {
			batch = append(batch, erasure{last, row.Column(1).Int, r.check})
			bytes += row.Column(1).Int
		}
	}, sqlite.Int(after), sqlite.Int(expiryBatch))
	if err != nil || len(batch) == 0 {
		return last, err
	}
	err = t.conn.Query("BEGIN", nil, nil)
	for _, e := range batch {
		if err == nil {
			err = t.conn.Query(updateRecord,
				[]sqlite.Value{{Type: sqlite.Blob, Bytes: erasedRecord(e.check, e.size)}, sqlite.Int(e.id)}, nil)
		}
	}
	if err == nil {
		err = t.conn.Query("COMMIT", nil, nil)
	}
	return last, err
}
