package database

import (
	"encoding/binary"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const (
	selectHeaders = "SELECT id, length(record), " + recordHeader + " FROM " + keyTableName +
		" WHERE id > ? ORDER BY id LIMIT ?"
	updateRecord = "UPDATE " + keyTableName + " SET record = ? WHERE id = ?"

	// erasureBatch bounds the bytes that one transaction overwrites, but for its last row.
	erasureBatch = 1 << 20
)

// EraseResults is an edit for [sqlite.Export]. It keeps every key, so that no repeat runs, and puts zeros in
// the place of its result, which may hold rows that have been deleted since.
func EraseResults(conn *sqlite.Conn) error {
	k := &keyTable{m: &Manager{options: Options{KeyLifetime: defaultKeyLifetime}, born: time.Now()}, conn: conn}
	err := k.open()
	for after := int64(-1); err == nil && k.exists && after < k.last; {
		after, err = k.eraseBatch(after)
	}
	return err
}

// eraseBatch returns the last row that it has dealt with. A record keeps its size, so SQLite
// overwrites it where it is, and needs no room.
func (k *keyTable) eraseBatch(after int64) (last int64, err error) {
	type erasure struct {
		id, size int64
		check    uint64
	}
	var batch []erasure
	var bytes int64
	last = k.last
	err = k.query(selectHeaders, func(row *sqlite.Stmt) {
		if bytes > erasureBatch {
			return
		}
		last = row.Column(0).Int
		if r, _ := parseKeyRecord(row.Column(2).Bytes); len(r.response) > 0 {
			batch = append(batch, erasure{last, row.Column(1).Int, r.check})
			bytes += row.Column(1).Int
		}
	}, sqlite.Int(after), sqlite.Int(expiryBatch))
	if err != nil || len(batch) == 0 {
		return last, err
	}
	err = k.conn.Query("BEGIN", nil, nil)
	for _, e := range batch {
		record := make([]byte, e.size)
		record[0] = format.ErasedKeyRow
		binary.LittleEndian.PutUint64(record[1:], e.check)
		if err == nil {
			err = k.conn.Query(updateRecord,
				[]sqlite.Value{{Type: sqlite.Blob, Bytes: record}, sqlite.Int(e.id)}, nil)
		}
	}
	if err == nil {
		err = k.conn.Query("COMMIT", nil, nil)
	}
	return last, err
}
