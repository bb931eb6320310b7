package door

import (
	"errors"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// receiptTable has one row, in which the last restore tells of itself.
const receiptTable = sqlite.ReservedPrefix + "_restored"

// A Replacement is an earlier state that takes the place of a database.
type Replacement struct {
	Keys    keys.Carrying
	Receipt []byte
}

// Apply gives the state's file what the database must not forget. Both connections have System access.
func (r Replacement) Apply(now, file *sqlite.Conn) error {
	return errors.Join(file.Query("BEGIN", nil, nil),
		keys.Carry(now, file, r.Keys), feed.Carry(now, file, time.Now()), carrySequences(now, file),
		file.Query("CREATE TABLE IF NOT EXISTS "+receiptTable+" (receipt TEXT)", nil, nil),
		file.Query("REPLACE INTO "+receiptTable+" (rowid, receipt) VALUES (1, ?)",
			[]sqlite.Value{{Type: sqlite.Text, Bytes: r.Receipt}}, nil),
		file.Query("COMMIT", nil, nil))
}

// carrySequences keeps AUTOINCREMENT from giving an id out again, in the tables that the file has. A counter that has
// leapt further than any could count was set by a stray id, which may be the very mistake.
func carrySequences(now, file *sqlite.Conn) error {
	const (
		raise = `UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq < ?2 AND ?2 - seq < 1 << 40`
		begin = `INSERT INTO sqlite_sequence SELECT name, ?2 FROM sqlite_schema WHERE type = 'table' AND name = ?1
			AND ?2 < 1 << 40 AND sql LIKE '%AUTOINCREMENT%' AND NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = ?1)`
	)
	var failed error
	err := now.Query("SELECT name, seq FROM sqlite_sequence WHERE typeof(seq) = 'integer'", nil, func(row *sqlite.Stmt) {
		if args := []sqlite.Value{row.Column(0), row.Column(1)}; failed == nil {
			failed = errors.Join(file.Query(raise, args, nil), file.Query(begin, args, nil))
		}
	})
	return errors.Join(unlessMissing(err), unlessMissing(failed))
}

// Receipt returns that of a file's last [Replacement], or nil.
func Receipt(file *sqlite.Conn) (receipt []byte, _ error) {
	err := file.Query("SELECT receipt FROM "+receiptTable, nil, func(row *sqlite.Stmt) { receipt = []byte(row.Text(0)) })
	return receipt, unlessMissing(err)
}

func unlessMissing(err error) error {
	if err != nil && strings.Contains(err.Error(), "no such") {
		return nil
	}
	return err
}
