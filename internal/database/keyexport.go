package database

import (
	"encoding/binary"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const (
	selectHeaders = "SELECT id, at, length(record), " + recordHeader + " FROM " + keyTableName +
		" WHERE id > ? ORDER BY id LIMIT ?"
	updateRecord = "UPDATE " + keyTableName + " SET record = ? WHERE id = ?"

	// erasureBatch bounds the bytes that one transaction overwrites, but for its last row.
	erasureBatch = 1 << 20
)

// EraseExpiredResults is an edit for [sqlite.Export]. It keeps every key, and puts zeros in the place of
// the results that have expired: a database that is idle has not deleted its last ones.
func (m *Manager) EraseExpiredResults(conn *sqlite.Conn) error {
	k := &keyTable{m: m, conn: conn}
	err := k.open()
	for after := int64(-1); err == nil && k.exists && after < k.last; {
		after, err = k.eraseBatch(after)
	}
	return err
}

// EraseOldResults is the same for a file that is exported without a node, as from a backup. It goes by
// the default lifetime.
func EraseOldResults(conn *sqlite.Conn) error {
	m := &Manager{options: Options{KeyLifetime: defaultKeyLifetime}, born: time.Now()}
	return m.EraseExpiredResults(conn)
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
		// Nothing tells the age of a row without a date.
		r, _ := parseKeyRecord(row.Column(3).Bytes)
		if len(r.response) > 0 && (r.wall == 0 || k.resultExpired(row.Column(1).Int, r)) {
			batch = append(batch, erasure{last, row.Column(2).Int, r.check})
			bytes += row.Column(2).Int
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
