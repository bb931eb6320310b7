package keys

import "github.com/flotilla-db/flotilla/internal/sqlite"

// A staged unit commits minutes after its keys were recorded, and nothing in it can say when. So its last row is a mark,
// and its keys take their date from the row after that, which the next leadership adds. No process has timed the mark,
// so the table's clock stands still meanwhile. If the leader dies first, the first repeat has that row added.
const (
	// stagedMark is that row's hash. Its check is the id of the unit's first row.
	stagedMark = 1
	// MaxUnitRows must be more than one turn records.
	MaxUnitRows = 8192

	nextMark = "SELECT id, record FROM " + TableName + " WHERE id > ? AND id <= ? AND hash = ? ORDER BY id LIMIT 1"
	// The first of nextDates may be a summary.
	nextDates = "SELECT at, " + recordHeader + " FROM " + TableName + " WHERE id > ? ORDER BY id LIMIT 2"
)

// HasUnsealed reports whether rows were added since Sealed.
func (t *Table) HasUnsealed() bool { return t.unsealedFrom != 0 }

// Sealed says that all rows so far are in a delta, which ends their unit.
func (t *Table) Sealed() { t.unsealedFrom = 0 }

// MarkStaged ends a unit that has recorded rows, and is about to be staged.
func (t *Table) MarkStaged() error {
	mark, now := record{check: uint64(t.unsealedFrom), boot: ^t.options.Boot}, t.uptime()+t.offset
	return t.beyondLimit(forUpkeep, func() error { return t.appendRecord(stagedMark, now, mark.appendHeader(nil)) })
}

// keptForStaging reports whether a row whose own date has passed came with a staged unit that has not had its time.
func (t *Table) keptForStaging(id int64) (kept bool, _ error) {
	var mark int64
	err := t.query(nextMark, func(row *sqlite.Stmt) {
		if r, ok := parseRecord(row.Column(1).Bytes); ok && r.check <= uint64(id) {
			mark = row.Column(0).Int
		}
	}, sqlite.Int(id), sqlite.Int(id+MaxUnitRows), sqlite.Int(stagedMark))
	if err != nil || mark == 0 {
		return false, err
	}
	dated := false
	err = t.query(nextDates, func(row *sqlite.Stmt) {
		if r, ok := parseRecord(row.Column(1).Bytes); ok && !dated {
			dated, kept = true, !t.resultExpired(row.Column(0).Int, r)
		}
	}, sqlite.Int(mark))
	t.undated = t.undated || !dated
	return kept || !dated, err
}

// NeedsDate reports whether a look has met a mark that no row follows.
func (t *Table) NeedsDate() bool { return t.undated }

// AddDate adds that row, as a unit of its own.
func (t *Table) AddDate() error {
	err := t.add(0, record{}, nil, nil, forUpkeep)
	t.undated, t.unsealedFrom = false, 0
	return err
}
