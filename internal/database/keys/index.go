package keys

import (
	"encoding/binary"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// An index on the key would dirty a random page for each, so that is kept in memory, and a new leader has to build it
// before its first keyed call. So the last row of each span of ids is not a key but a summary: the hashes of the rows
// before it, which it outlives. A span without one, as the newest is, is read row by row.
const (
	// SpanMask is the low bits of an id, all of which are set in a summary's.
	SpanMask = 1<<10 - 1
	// minRow is the least that a key takes of the file, however far apart ids claim to be.
	minRow = 32
)

func endsSpan(id int64) bool { return id&SpanMask == SpanMask }

func (t *Table) loadIndex() error {
	err := t.open()
	if err != nil || t.index != nil {
		return err
	}
	index := map[uint64]int64{}
	err = t.eachKey(func(rows int64) {
		index = make(map[uint64]int64, min(rows, t.head.Size()/minRow, MaxImported))
	}, func(hash uint64, id int64) { index[hash] = id })
	if err == nil {
		t.index = index
	}
	return err
}

// Rehearse reads the pages from which a new leader would build its index. An error costs only time.
func Rehearse(conn *sqlite.Conn) {
	if t := ForReader(offline, conn); t.open() == nil {
		_ = t.eachKey(func(int64) {}, func(uint64, int64) {})
	}
}

// eachKey visits the keys of an open table, oldest first. Before the first, it says how many there may be.
func (t *Table) eachKey(expect func(rows int64), visit func(hash uint64, id int64)) (err error) {
	for id := int64(0); err == nil && id < t.last; id |= SpanMask {
		after := id
		id = t.last
		err = t.query(nextKey, func(row *sqlite.Stmt) { id = row.Column(0).Int }, sqlite.Int(after))
		if after == 0 {
			expect(t.last - id)
		}
		if err == nil {
			err = t.eachKeyOfSpan(id, visit)
		}
	}
	return err
}

// eachKeyOfSpan visits those from a row to the end of its span.
func (t *Table) eachKeyOfSpan(first int64, visit func(hash uint64, id int64)) error {
	end, summarised := first|SpanMask, false
	err := t.query(selectKey, func(row *sqlite.Stmt) {
		var hashes []byte
		hashes, summarised = parseSummary(row.Column(0).Bytes)
		for id := end - int64(len(hashes)/8); id < end; id, hashes = id+1, hashes[8:] {
			if id >= first { // the others have expired
				visit(binary.LittleEndian.Uint64(hashes), id)
			}
		}
	}, sqlite.Int(end))
	if err != nil || summarised {
		return err
	}
	return t.query(scanKeys, func(row *sqlite.Stmt) {
		visit(uint64(row.Column(1).Int), row.Column(0).Int)
	}, sqlite.Int(first), sqlite.Int(end))
}

// appendSummary ends a span with format.KeySummary, and eight bytes for each of the rows just before it.
func (t *Table) appendSummary(now int64) error {
	last, summary := t.last, []byte{format.KeySummary}
	err := t.query(scanKeys, func(row *sqlite.Stmt) {
		rowsLeft := int(last + 1 - row.Column(0).Int)
		if len(summary) == 1 {
			summary = append(summary, make([]byte, 8*rowsLeft)...)
		}
		binary.LittleEndian.PutUint64(summary[len(summary)-8*rowsLeft:], uint64(row.Column(1).Int))
	}, sqlite.Int(last&^SpanMask), sqlite.Int(last))
	if err != nil {
		return err
	}
	return t.appendRow(0, now, summary)
}

// parseSummary returns the hashes in a record, if it is a summary.
func parseSummary(b []byte) (hashes []byte, ok bool) {
	if len(b)%8 != 1 || len(b)/8 > SpanMask || b[0] != format.KeySummary {
		return nil, false
	}
	return b[1:], true
}
