package keys

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A key stays spent when a restore takes its work back. This table tells such keys from those whose work stands. Only a
// restore adds to it, and only a key that is found to be spent is looked up there. It needs format.Fifth.
const (
	undoneTable  = sqlite.ReservedPrefix + "_undone"
	createUndone = "CREATE TABLE " + undoneTable + " (fingerprint BLOB PRIMARY KEY, at INTEGER) WITHOUT ROWID"

	insertUndone = "INSERT OR IGNORE INTO " + undoneTable + " VALUES (?, ?)"
	selectUndone = "SELECT 1 FROM " + undoneTable + " WHERE fingerprint = ?"
	deleteUndone = "DELETE FROM " + undoneTable + " WHERE fingerprint = ?"
	expireUndone = "DELETE FROM " + undoneTable + " WHERE at < ? AND fingerprint IN (SELECT fingerprint FROM " +
		undoneTable + " LIMIT ?)"

	// undoneLifetime outlasts the key itself.
	undoneLifetime = 2 * spent.Lifetime
)

func blobOf(f spent.Fingerprint) sqlite.Value { return sqlite.Value{Type: sqlite.Blob, Bytes: f[:]} }

func fingerprintOf(key string) spent.Fingerprint {
	hash := xxh3.HashString128(key)
	return spent.Of(hash.Lo, hash.Hi)
}

// IsUndone reports whether a restore has taken back the transaction that has committed with a key.
func (t *Table) IsUndone(key string) (undone bool, _ error) {
	defer t.closeSpare()
	err := t.open()
	if err == nil && t.hasUndone {
		err = t.query(selectUndone, func(*sqlite.Stmt) { undone = true }, blobOf(fingerprintOf(transactionKey(key))))
	}
	return undone, err
}

// redo is for a key that has been forgotten, and is used again.
func (t *Table) redo(key string) error {
	if !t.hasUndone {
		return nil
	}
	return t.query(deleteUndone, nil, blobOf(fingerprintOf(key)))
}

func (t *Table) forgetUndone(now int64) error {
	if !t.hasUndone {
		return nil
	}
	return t.query(expireUndone, nil, sqlite.Int(now-undoneLifetime.Milliseconds()), sqlite.Int(expiryBatch))
}

// noteUndone records in a restored file the keys of the database that it replaces, but for its own, which are in order.
func noteUndone(now, restored *sqlite.Conn, own []spent.Fingerprint) error {
	var at sqlite.Value
	var failed error
	write, exists := privately(restored), false
	if err := write("SELECT 1 FROM sqlite_schema WHERE name = '"+undoneTable+"'", func(*sqlite.Stmt) { exists = true }); err != nil {
		return err
	}
	err := eachFingerprint(now, func(f spent.Fingerprint) {
		if _, has := slices.BinarySearchFunc(own, f, spent.Fingerprint.Compare); has || failed != nil {
			return
		}
		if at.Type != sqlite.Integer {
			failed = write(lastKey, func(row *sqlite.Stmt) { at = row.Column(0) })
		}
		if !exists {
			failed, exists = cmp.Or(failed, write(createUndone, nil)), true
		}
		failed = cmp.Or(failed, write(insertUndone, nil, blobOf(f), at))
	})
	return cmp.Or(err, failed)
}
