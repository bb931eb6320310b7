package database

import "encoding/binary"

// Idempotency keys are rows of a reserved table, written in the same delta as the call that they
// stand for, so they survive exactly what it survives. Rows are added at one end and removed at
// the other; an index on the key would dirty a random page for each, so that is kept in memory.
//
// "at" is milliseconds on the table's own clock, which only ever advances by time that some
// process measured with a monotonic clock. It may run slow, which lengthens a key's life.
const (
	keyTableName = "_flotilla_keys"
	createKeys   = "CREATE TABLE " + keyTableName +
		" (id INTEGER PRIMARY KEY, hash INTEGER, at INTEGER, record BLOB)"
	findKeys   = "SELECT 1 FROM sqlite_schema WHERE name = '" + keyTableName + "'"
	scanKeys   = "SELECT id, hash FROM " + keyTableName
	lastKey    = "SELECT at, record FROM " + keyTableName + " ORDER BY id DESC LIMIT 1"
	oldestKeys = "SELECT id, hash, at FROM " + keyTableName + " ORDER BY id LIMIT ?"
	selectKey  = "SELECT record FROM " + keyTableName + " WHERE id = ?"
	insertKey  = "INSERT INTO " + keyTableName + " (hash, at, record) VALUES (?, ?, ?)"
	deleteKeys = "DELETE FROM " + keyTableName + " WHERE id <= ?"

	// expiryBatch is the most keys that one call deletes.
	expiryBatch = 256
)

// A keyRecord is the rest of a row.
type keyRecord struct {
	check    uint64 // the high half of the key's hash
	body     uint64 // the hash of the call
	boot     uint32 // which Manager wrote the row,
	uptime   uint64 // and its clock then
	response []byte // abbreviated
}

const (
	keyRecordVersion = 1
	keyRecordFixed   = 21
)

func (r *keyRecord) appendHeader(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, keyRecordVersion), r.check)
	b = binary.LittleEndian.AppendUint64(b, r.body)
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, r.boot), r.uptime)
}

func parseKeyRecord(b []byte) (r keyRecord, ok bool) {
	if len(b) <= keyRecordFixed || b[0] != keyRecordVersion {
		return r, false
	}
	r.check, r.body = binary.LittleEndian.Uint64(b[1:]), binary.LittleEndian.Uint64(b[9:])
	r.boot = binary.LittleEndian.Uint32(b[17:])
	uptime, n := binary.Uvarint(b[keyRecordFixed:])
	r.uptime, r.response = uptime, b[keyRecordFixed+max(n, 0):]
	return r, n > 0
}
