package database

import (
	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A staged unit commits minutes after its keys were recorded, and nothing in it can say when. So its last row is a mark,
// and its keys take their date from the row after that, which the next leadership adds. No Manager has timed the mark,
// so the table's clock stands still meanwhile. If the leader dies first, the first repeat has that row added.
const (
	// stagedMark is that row's hash. Its check is the id of the unit's first row.
	stagedMark = 1
	// maxUnitRows is more than the calls of one turn record.
	maxUnitRows = 2 * maxCalls

	nextMark = "SELECT id, record FROM " + keyTableName + " WHERE id > ? AND id <= ? AND hash = ? ORDER BY id LIMIT 1"
	// The first of nextDates may be a summary.
	nextDates = "SELECT at, " + recordHeader + " FROM " + keyTableName + " WHERE id > ? ORDER BY id LIMIT 2"
)

// markStaged ends a unit that has recorded rows, and is about to be staged.
func (k *keyTable) markStaged() error {
	mark, now := keyRecord{check: uint64(k.unsealedFrom), boot: ^k.m.boot}, k.m.now().Milliseconds()+k.offset
	return k.beyondLimit(spentSlack, func() error { return k.appendRecord(stagedMark, now, mark.appendHeader(nil)) })
}

// keptForStaging reports whether a row whose own date has passed came with a staged unit that has not had its time.
func (k *keyTable) keptForStaging(id int64) (kept bool, _ error) {
	var mark int64
	err := k.query(nextMark, func(row *sqlite.Stmt) {
		if r, ok := parseKeyRecord(row.Column(1).Bytes); ok && r.check <= uint64(id) {
			mark = row.Column(0).Int
		}
	}, sqlite.Int(id), sqlite.Int(id+maxUnitRows), sqlite.Int(stagedMark))
	if err != nil || mark == 0 {
		return false, err
	}
	dated := false
	err = k.query(nextDates, func(row *sqlite.Stmt) {
		if r, ok := parseKeyRecord(row.Column(1).Bytes); ok && !dated {
			dated, kept = true, !k.resultExpired(row.Column(0).Int, r)
		}
	}, sqlite.Int(mark))
	k.undated = k.undated || !dated
	return kept || !dated, err
}

// dateKeys adds the row that follows a mark, if that is due. It comes after the turn's commit. The node admitted it with
// the staged write.
func (l *large) dateKeys() {
	t := l.t
	due := l.undated || t.keys != nil && t.keys.undated
	if !due || t.txn != nil || t.headState != headSound {
		return
	}
	l.undated = false
	t.head.Mark()
	if t.connect() != nil || t.keys.record(0, keyRecord{}, nil, nil, spentSlack) != nil {
		t.undo()
		return
	}
	t.keys.undated, t.keys.unsealedFrom = false, 0
	delta := t.head.Seal()
	t.leadership.Commit(delta, func(error) { buffers.Free(delta) })
}
