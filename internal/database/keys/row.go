package keys

import (
	"encoding/binary"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/format"
)

// Rows are added at one end of the table and removed at the other. A row lasts for Options.Lifetime. Then its
// fingerprint goes to package spent, for a day.
//
// "hash" is the low half of a key's hash, and zero for a commit or a summary. "at" is milliseconds on the table's own
// clock, which only ever advances by time that some process measured with a monotonic clock. It may run slow, which
// lengthens a key's life.
const (
	TableName = "libsql_flotilla_keys"
	Create    = "CREATE TABLE " + TableName + " (id INTEGER PRIMARY KEY, hash INTEGER, at INTEGER, record BLOB)"
)

const (
	findKeys   = "SELECT name FROM sqlite_schema WHERE name = '" + TableName + "'"
	findHash   = "SELECT 1 FROM " + TableName + " WHERE hash = ? LIMIT 1"
	scanKeys   = "SELECT id, hash FROM " + TableName + " WHERE id BETWEEN ? AND ? ORDER BY id"
	nextKey    = "SELECT id FROM " + TableName + " WHERE id > ? ORDER BY id LIMIT 1"
	lastKey    = "SELECT at, record, id FROM " + TableName + " ORDER BY id DESC LIMIT 1"
	selectKey  = "SELECT record, at FROM " + TableName + " WHERE id = ?"
	insertKey  = "INSERT INTO " + TableName + " (id, hash, at, record) VALUES (?, ?, ?, ?)"
	deleteKeys = "DELETE FROM " + TableName + " WHERE id <= ?"
	// recordHeader is all of a record but the end of its response.
	recordHeader = "substr(record, 1, 64)"
)

// A record is the rest of a row. Numbers are little-endian.
//
//	format.KeyRow        | check u64 | body u64 | boot u32 | uptime uvarint | wall uvarint | response
//	format.OwnedKeyRow   | the same, with owner u64 before the response
//	format.UndatedKeyRow | the same, with neither wall nor owner
//	format.ErasedKeyRow  | check u64 | at least 13 zeros
type record struct {
	check  uint64 // the high half of the key's hash, or the transaction's id
	body   uint64 // the hash of the call
	boot   uint32 // which process wrote the row,
	uptime uint64 // and its clock then
	wall   uint64 // in Unix milliseconds
	// If it is owned, only the token owner may have the response.
	owned bool
	owner auth.Digest
	// response is abbreviated. It is empty for a transaction's key, for a commit whose stream went on, and once erased.
	response []byte
}

// fixedSize is that of a record up to its uptime.
const fixedSize = 21

var le = binary.LittleEndian

func (r *record) appendHeader(b []byte) []byte {
	kind := byte(format.KeyRow)
	if r.owned {
		kind = format.OwnedKeyRow
	}
	b = le.AppendUint64(le.AppendUint64(append(b, kind), r.check), r.body)
	b = binary.AppendUvarint(binary.AppendUvarint(le.AppendUint32(b, r.boot), r.uptime), r.wall)
	if r.owned {
		b = le.AppendUint64(b, uint64(r.owner))
	}
	return b
}

func parseRecord(b []byte) (r record, ok bool) {
	if len(b) <= fixedSize {
		return record{}, false
	}
	kind := b[0]
	switch kind {
	case format.ErasedKeyRow:
		return record{check: le.Uint64(b[1:])}, true
	case format.KeyRow, format.OwnedKeyRow, format.UndatedKeyRow:
	default:
		return record{}, false
	}
	r = record{check: le.Uint64(b[1:]), body: le.Uint64(b[9:]), boot: le.Uint32(b[17:]), owned: kind == format.OwnedKeyRow}
	r.uptime, b, ok = cutUvarint(b[fixedSize:])
	if ok && kind != format.UndatedKeyRow {
		r.wall, b, ok = cutUvarint(b)
	}
	if r.owned {
		if !ok || len(b) < 8 {
			return record{}, false
		}
		r.owner, b = auth.Digest(le.Uint64(b)), b[8:]
	}
	r.response = b
	return r, ok
}

func cutUvarint(b []byte) (_ uint64, rest []byte, ok bool) {
	n, size := binary.Uvarint(b)
	return n, b[max(size, 0):], size > 0
}

// erasedRecord returns a record of some size, over fixedSize, that keeps nothing but its check.
func erasedRecord(check uint64, size int64) []byte {
	b := make([]byte, size)
	b[0] = format.ErasedKeyRow
	le.PutUint64(b[1:], check)
	return b
}
