package keys

import (
	"bytes"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A note is a mark on a key that outlasts its leader. It is recorded like a call of one byte, under a key that begins with
// a zero, which no header can carry. Of a key's notes the newest counts.
//
// Its result says until when it lasts. If that is beyond Options.Lifetime, it is recorded anew whenever its row is retired.
// To release 0.2 it is a result like any other, which lasts that long.

const (
	untilMark = "until "
	findNewer = "SELECT 1 FROM " + TableName + " WHERE id > ? AND hash = ? LIMIT 1"
)

// RecordNote records one. It lasts for Options.Lifetime at least.
func (t *Table) RecordNote(key string, value byte, until time.Time) error {
	return t.Record(key, Call{Body: []byte{value}}, strconv.AppendInt([]byte(untilMark), until.Unix(), 10), nil, AfterNoChange)
}

// lasts reports whether the record is a note whose time has not come. No phrase abbreviates any part of its result.
func (r *record) lasts() bool {
	digits, isNote := bytes.CutPrefix(r.response, []byte(untilMark))
	if !isNote {
		return false
	}
	until, _ := strconv.ParseInt(string(digits), 10, 64)
	return time.Now().Unix() < until
}

// FindNote returns the row of the note under a key, if that has a value. Otherwise the row is zero, and the key
// is not looked at again until it has a newer note.
func (t *Table) FindNote(key string, value byte) (row int64, _ error) {
	defer t.closeSpare()
	err, hash := t.loadIndex(), xxh3.HashString128(key)
	id, known := t.index[hash.Lo]
	if !known {
		return 0, err
	}
	switch m, _, err := t.compare(id, hash.Hi, Call{Body: []byte{value}}); {
	case err != nil || m == otherID:
		return 0, err
	case m == SameBody:
		return id, nil
	}
	delete(t.index, hash.Lo)
	return 0, nil
}

// A lastingNote is the row of one that is being retired.
type lastingNote struct {
	id   int64
	hash uint64
	record
}

// renew records those anew that are still the newest of their keys.
func (t *Table) renew(notes []lastingNote, now int64) error {
	for _, n := range notes {
		outdated := false
		err := t.query(findNewer, func(*sqlite.Stmt) { outdated = true }, sqlite.Int(n.id), sqlite.Int(int64(n.hash)))
		if err != nil {
			return err
		} else if outdated {
			continue
		}
		n.boot, n.uptime, n.wall = t.options.Boot, uint64(now-t.offset), uint64(time.Now().UnixMilli())
		if err := t.appendRecord(n.hash, now, append(n.appendHeader(nil), n.response...)); err != nil {
			return err
		}
		if t.index != nil {
			t.index[n.hash] = t.last
		}
	}
	return nil
}

// ReadAside has the next look leave the connection alone, as it must while that is compiling or running a statement.
func (t *Table) ReadAside() { t.onSpare = true }
