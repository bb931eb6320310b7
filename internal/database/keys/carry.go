package keys

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Carrying says what [Carry] does besides.
type Carrying struct {
	// Merge has the file keep its own keys too, which a database lacks that does not go on from it.
	Merge bool
	// NoteUndone has it tell the keys that it lacked from its own. It needs format.Fifth.
	NoteUndone bool
}

// Carry gives a file that is about to replace a database the keys and commits that the database has
// now, so that no repeat of a call is applied again. Those that the file lacks lose their results, which
// would tell of writes that are undone.
func Carry(now, restored *sqlite.Conn, how Carrying) error {
	var own []spent.Fingerprint
	err := eachFingerprint(restored, func(f spent.Fingerprint) { own = append(own, f) })
	if slices.SortFunc(own, spent.Fingerprint.Compare); err == nil && how.Merge { // its hours are by the file's own clock
		err = privately(restored)("DROP TABLE IF EXISTS "+spent.Table, nil)
	}
	if err == nil {
		err = carryTables(now, restored)
	}
	if err == nil && how.NoteUndone {
		err = noteUndone(now, restored, own)
	}
	if err == nil && how.Merge {
		err = spend(restored, own)
	}
	return err
}

func privately(conn *sqlite.Conn) spent.Query {
	return func(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) error {
		return conn.QueryPrivate(sql, args, row)
	}
}

// eachFingerprint visits those of all of a database's keys.
func eachFingerprint(conn *sqlite.Conn, visit func(spent.Fingerprint)) error {
	query, exists := privately(conn), false
	if err := cmp.Or(spent.Each(query, visit), query(findKeys, func(*sqlite.Stmt) { exists = true })); err != nil || !exists {
		return err
	}
	return query("SELECT hash, "+recordHeader+" FROM "+TableName+" WHERE hash != 0", func(row *sqlite.Stmt) {
		if r, ok := parseRecord(row.Column(1).Bytes); ok {
			visit(spent.Of(uint64(row.Column(0).Int), r.check))
		}
	})
}

// spend adds those of some fingerprints that a file lacks, as of its last key.
func spend(file *sqlite.Conn, all []spent.Fingerprint) error {
	if len(all) == 0 {
		return nil
	}
	var now time.Duration
	set := spent.New(privately(file))
	err := privately(file)(lastKey, func(row *sqlite.Stmt) { now = time.Duration(row.Column(0).Int) * time.Millisecond })
	for batch := range slices.Chunk(all, expiryBatch) {
		batch = slices.DeleteFunc(batch, func(f spent.Fingerprint) bool {
			has, failed := set.Has(f)
			err = cmp.Or(err, failed)
			return has
		})
		if err == nil {
			err = set.Add(batch, now)
		}
	}
	return err
}

func carryTables(now, restored *sqlite.Conn) error {
	err := carry(now, restored, TableName, Create, "id, hash, at, iif(hash = 0, record, "+recordHeader+")",
		`VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET hash = ?2, at = ?3, record = ?4
			WHERE hash != ?2 OR at != ?3 OR substr(record, 2, 8) != substr(?4, 2, 8)`, 4, withoutResult)
	if err != nil {
		return err
	}
	return carry(now, restored, spent.Table, spent.Create, "*",
		`VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET hour = ?2, entries = ?3`, 3, func([]sqlite.Value) {})
}

// withoutResult spares a note, which tells of a program that is still running, and of no write. All of one fits in recordHeader.
func withoutResult(row []sqlite.Value) {
	if r, ok := parseRecord(row[3].Bytes); ok && !r.lasts() {
		row[3].Bytes = erasedRecord(r.check, fixedSize+1)
	}
}

// carry makes a table have the ids that it has in another database, by an upsert of each edited row.
func carry(from, to *sqlite.Conn, table, create, columns, upsert string, width int, edit func([]sqlite.Value)) (err error) {
	run := func(conn *sqlite.Conn, sql string, row func(*sqlite.Stmt), args ...sqlite.Value) {
		if err == nil {
			failed := conn.QueryPrivate(sql, args, row)
			err = cmp.Or(err, failed)
		}
	}
	has := func(conn *sqlite.Conn) (found bool) {
		run(conn, "SELECT 1 FROM sqlite_schema WHERE name = '"+table+"'", func(*sqlite.Stmt) { found = true })
		return found
	}
	if !has(from) {
		return err
	}
	if !has(to) {
		run(to, create, nil)
	}
	last, values := int64(0), make([]sqlite.Value, width)
	dropUpTo := func(id int64) {
		if id > last+1 {
			run(to, "DELETE FROM "+table+" WHERE id > ? AND id < ?", nil, sqlite.Int(last), sqlite.Int(id))
		}
		last = id
	}
	run(from, "SELECT "+columns+" FROM "+table+" ORDER BY id", func(row *sqlite.Stmt) {
		for i := range values {
			values[i] = row.Column(i)
		}
		edit(values)
		dropUpTo(values[0].Int)
		run(to, "INSERT INTO "+table+" "+upsert, nil, values...)
	})
	dropUpTo(math.MaxInt64)
	return err
}
