package database

import (
	"encoding/binary"

	"github.com/flotilla-db/flotilla/internal/format"
)

// Idempotency keys are rows of a reserved table, written in the same delta as the call that they
// stand for, so they survive exactly what it survives. Rows are added at one end and removed at
// the other; an index on the key would dirty a random page for each, so that is kept in memory.
//
// A new leader has to build that index before its first keyed call. So the last row of each span of
// ids is not a key but a summary: the hashes of the rows before it, which it outlives. A span
// without one, as the newest is, is read row by row.
//
// The commit of an interactive transaction is such a row too, with a hash of zero. It needs no
// index: nobody else writes while the transaction is open, so its baton can say from the start
// which row it will get. That row then holds its id, proves that it never committed, or is expired.
//
// A row lasts for Options.KeyLifetime. Then its fingerprint goes to package spent, for a day.
//
// "at" is milliseconds on the table's own clock, which only ever advances by time that some
// process measured with a monotonic clock. It may run slow, which lengthens a key's life.
const (
	keyTableName = "libsql_flotilla_keys"
	createKeys   = "CREATE TABLE " + keyTableName +
		" (id INTEGER PRIMARY KEY, hash INTEGER, at INTEGER, record BLOB)"
	findKeys   = "SELECT 1 FROM sqlite_schema WHERE name = '" + keyTableName + "'"
	findHash   = "SELECT 1 FROM " + keyTableName + " WHERE hash = ? LIMIT 1"
	scanKeys   = "SELECT id, hash FROM " + keyTableName + " WHERE id BETWEEN ? AND ? ORDER BY id"
	nextKey    = "SELECT id FROM " + keyTableName + " WHERE id > ? ORDER BY id LIMIT 1"
	lastKey    = "SELECT at, record, id FROM " + keyTableName + " ORDER BY id DESC LIMIT 1"
	selectKey  = "SELECT record, at FROM " + keyTableName + " WHERE id = ?"
	insertKey  = "INSERT INTO " + keyTableName + " (id, hash, at, record) VALUES (?, ?, ?, ?)"
	deleteKeys = "DELETE FROM " + keyTableName + " WHERE id <= ?"
	// recordHeader is all of a record but the end of its response.
	recordHeader = "substr(record, 1, 64)"
	// oldestKeys leaves the records of rows after a time unread, since they may be large.
	oldestKeys = "SELECT id, hash, at, iif(at <= ?, " + recordHeader + ", NULL) FROM " +
		keyTableName + " WHERE id <= ? ORDER BY id LIMIT ?"

	// expiryBatch is the most keys that one call deletes.
	expiryBatch = 256
	// minKeyRow is the least that a key takes of the file, however far apart ids claim to be.
	minKeyRow = 32
	// spanMask is the low bits of an id, all of which are set in a summary's.
	spanMask = 1<<10 - 1
)

// A keyRecord is the rest of a row.
type keyRecord struct {
	check    uint64 // the high half of the key's hash, or the transaction's id
	body     uint64 // the hash of the call
	boot     uint32 // which Manager wrote the row,
	uptime   uint64 // and its clock then
	wall     uint64 // in Unix milliseconds; zero in a format.UndatedKeyRow
	response []byte // abbreviated; empty for a commit whose stream went on, or if an export left it out
}

// A summary is format.KeySummary, and eight bytes for each of the rows just before it.
const keyRecordFixed = 21

func (r *keyRecord) appendHeader(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, format.KeyRow), r.check)
	b = binary.LittleEndian.AppendUint64(b, r.body)
	b = binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, r.boot), r.uptime)
	return binary.AppendUvarint(b, r.wall)
}

func parseKeyRecord(b []byte) (r keyRecord, ok bool) {
	if len(b) > keyRecordFixed && b[0] == format.ErasedKeyRow {
		return keyRecord{check: binary.LittleEndian.Uint64(b[1:])}, true
	}
	if len(b) <= keyRecordFixed || b[0] != format.KeyRow && b[0] != format.UndatedKeyRow {
		return r, false
	}
	r.check, r.body = binary.LittleEndian.Uint64(b[1:]), binary.LittleEndian.Uint64(b[9:])
	r.boot = binary.LittleEndian.Uint32(b[17:])
	var n int
	r.uptime, n = binary.Uvarint(b[keyRecordFixed:])
	if r.response = b[keyRecordFixed+max(n, 0):]; n > 0 && b[0] == format.KeyRow {
		r.wall, n = binary.Uvarint(r.response)
		r.response = r.response[max(n, 0):]
	}
	return r, n > 0
}

// parseSummary returns the hashes in a record, if it is a summary.
func parseSummary(b []byte) (hashes []byte, ok bool) {
	if len(b)%8 != 1 || len(b)/8 > spanMask || b[0] != format.KeySummary {
		return nil, false
	}
	return b[1:], true
}
