package feed

import (
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const (
	selectState = "SELECT record FROM " + TableName + " WHERE id = 0"
	selectFirst = "SELECT id, at, offset, length(record) FROM " + TableName + " WHERE id > 0 ORDER BY id LIMIT ?"
	selectLast  = "SELECT id, at, offset + length(record) FROM " + TableName + " WHERE id > 0 ORDER BY id DESC LIMIT 1"
	allShapes   = "SELECT id, at, record FROM " + TableName + " WHERE id < 0"
	retire      = "UPDATE " + TableName + " SET at = ? WHERE id < 0 AND at = 0"
	dropEntries = "DELETE FROM " + TableName + " WHERE id > 0 AND id <= ?"
	dropShapes  = "DELETE FROM " + TableName + " WHERE id < 0 AND at > 0 AND at <= ?"
)

// Trimming comes in batches, which share the work of a DELETE and are too small to hold up a call.
const (
	trimBatch = 256
	trimBytes = 16 << 10
	trimDelay = 5 * time.Second
)

// maxSkew is how far the clocks of sound nodes may differ.
const maxSkew = 10 * time.Second

// A batch runs statements until one fails.
type batch struct {
	db  sqlite.Aside
	err error
}

func (b *batch) query(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) {
	if b.err == nil {
		b.err = b.db.Run(sql, row, args...)
	}
}

func (b *batch) run(sql string, args ...sqlite.Value) { b.query(sql, nil, args...) }

// A log is the table as a writer knows it. Its methods write in a transaction of the caller's. If that is rolled back, the
// caller must go back to a copy from before.
type log struct {
	exists bool
	state
	last position
	// The entries are from one offset to the other. The oldest was made at firstAt.
	start, end, firstAt int64
	stateChanged        bool
	// clockInDoubt keeps entries from expiring.
	clockInDoubt bool
}

func openLog(db sqlite.Aside) (l log, _ error) {
	b, damage := batch{db: db}, error(errDamaged)
	if b.query(findTable, func(*sqlite.Stmt) { l.exists = true }); !l.exists {
		return l, b.err
	}
	b.query(selectState, func(row *sqlite.Stmt) { l.state, damage = parseState(row.Column(0).Bytes) })
	b.query(selectFirst, func(row *sqlite.Stmt) { l.firstAt, l.start = row.Column(1).Int, row.Column(2).Int }, sqlite.Int(1))
	b.query(selectLast, func(row *sqlite.Stmt) {
		l.last, l.end = position{row.Column(0).Int, row.Column(1).Int}, row.Column(2).Int
	})
	if b.err != nil {
		return l, b.err
	}
	return l, damage
}

func (l *log) size() int64 { return l.end - l.start }

func (l *log) add(b *batch, at int64, record []byte) {
	if l.size() == 0 {
		l.firstAt = at
	}
	l.last = position{l.last.Seq + 1, at}
	b.run(insertRow, sqlite.Int(l.last.Seq), sqlite.Int(at), sqlite.Int(l.end), blob(record))
	l.end += int64(len(record))
}

// addEvent retires all shapes if the consumer must start anew, since tables may then be others.
func (l *log) addEvent(b *batch, at int64, e Event, flags uint64, actor string, detail ...byte) {
	if l.add(b, at, append(appendHeader(nil, e, flags, actor), detail...)); flags&flagResync != 0 {
		b.run(retire, sqlite.Int(l.last.Seq))
	}
}

// follow puts a setting in force for a database, with the events that this takes.
func (l *log) follow(b *batch, at int64, want Setting, d Database, actor string) {
	if !l.exists {
		b.run(createTable)
		l.exists, l.Branches = true, []branch{{Group: d.Group}}
	}
	was := l.Setting
	l.Setting, l.stateChanged = want, true
	if l.lastBranch().Group != d.Group {
		kept := l.Branches[max(0, len(l.Branches)+1-maxBranches):]
		l.Branches = append(slices.Clone(kept), branch{d.Group, l.last})
		event := Recovered
		if d.Rescued {
			event = Rescued
		}
		l.addEvent(b, at, event, flagResync, "")
	}
	if was.hasMissedOff(want) || !want.On && (was.On || l.size() == 0) {
		l.dropAll(b)
		l.addEvent(b, at, TurnedOff, flagResync, actor)
	}
	if want.On && !was.goesOnAs(want) {
		l.addEvent(b, at, TurnedOn, flagResync, actor)
	}
}

// bareReset is the smallest entry, and roomForReset holds it whatever its id, time and offset.
var bareReset, roomForReset = appendHeader(nil, Reset, flagResync|flagRenewed, ""), make([]byte, 32)

// renewReset takes no room if the last entry is a Reset. That then gets a later time, and so is read again.
func (l *log) renewReset(b *batch, at int64) {
	var last body
	var size int64
	b.query("SELECT record FROM "+TableName+" WHERE id = ? AND length(record) <= 2 * ?", func(row *sqlite.Stmt) {
		last, _ = parseBody(row.Column(0).Bytes)
		size = int64(len(row.Column(0).Bytes))
	}, sqlite.Int(l.last.Seq), sqlite.Int(maxActors))
	if last.event != Reset {
		l.addEvent(b, at, Reset, flagResync, "")
		return
	}
	l.last.At, l.end = max(at, l.last.At+1), l.end-size+int64(len(bareReset))
	b.run("UPDATE "+TableName+" SET at = ?, record = ? WHERE id = ?", sqlite.Int(l.last.At), blob(bareReset), sqlite.Int(l.last.Seq))
}

// leaveRoomForReset makes the database grow now, if it would otherwise have to for a deletion.
func (l *log) leaveRoomForReset(b *batch) {
	next := sqlite.Int(l.last.Seq + 1)
	b.run(insertRow, next, sqlite.Int(l.last.At), sqlite.Int(l.end), blob(roomForReset))
	b.run("DELETE FROM "+TableName+" WHERE id = ?", next)
}

// dropAll must be followed by an event that has the consumer start anew.
func (l *log) dropAll(b *batch) {
	l.start, l.Trimmed, l.stateChanged = l.end, l.last, true
	b.run("DELETE FROM " + TableName + " WHERE id != 0")
}

// needsTrim reports whether enough is due for a batch, once so many bytes are added.
func (l *log) needsTrim(now, maxSize int64, more int) bool {
	mayHaveExpired := l.firstAt+trimDelay.Microseconds() < l.expiredBefore(now) || isMisdated(l.firstAt, now) && l.last.Seq%trimBatch == 0
	return l.size()+int64(more) > maxSize || l.size() > 0 && mayHaveExpired
}

func (l *log) expiredBefore(now int64) int64 {
	if l.clockInDoubt {
		return math.MinInt64
	}
	return now - l.Keep.Microseconds()
}

// isMisdated reports whether a leader's clock was ahead when it wrote an entry. That expires with the next one that does.
func isMisdated(at, now int64) bool { return at > now+maxSkew.Microseconds() }

// trim drops as much as the size asks for, and a batch of what has expired.
func (l *log) trim(b *batch, now, maxSize int64) {
	expired, tooLarge := l.expiredBefore(now), l.size() > maxSize
	for more := true; more; more = l.size() > maxSize {
		through, done := l.Trimmed, false
		b.query(selectFirst, func(row *sqlite.Stmt) {
			if done {
				return
			}
			p, offset := position{row.Column(0).Int, row.Column(1).Int}, row.Column(2).Int
			if p.Seq == through.Seq+1 {
				l.firstAt, l.start = p.At, offset
			}
			due := p.At < expired || tooLarge && l.end-offset > maxSize-trimBytes
			if done = !due && !isMisdated(p.At, now) || p == l.last || p.Seq > l.Trimmed.Seq+trimBatch; due && !done {
				through = p
			}
		}, sqlite.Int(trimBatch+1))
		if through == l.Trimmed {
			return
		}
		l.Trimmed, l.stateChanged = through, true
		b.run(dropEntries, sqlite.Int(through.Seq))
		b.run(dropShapes, sqlite.Int(through.Seq))
	}
}

// save comes last in the transaction.
func (l *log) save(b *batch) {
	if l.stateChanged {
		l.stateChanged = false
		b.run(putState, l.state.encode())
	}
}

// maxShapes bounds the bytes of all shapes, which every page is read with. They must fit in a response beside the largest entry.
const maxShapes = 8 << 20

// shapeIDs gives shapes their rows. It is empty until it is loaded.
type shapeIDs struct {
	size    int              // of all, retired and unsaved ones too
	live    map[string]int64 // by record
	lowest  int64
	unsaved [][]byte // the last to have got an id
}

func (s *shapeIDs) load(db sqlite.Aside) error {
	if s.live != nil {
		return nil
	}
	s.live = map[string]int64{}
	return db.Run(allShapes, func(row *sqlite.Stmt) {
		id := row.Column(0).Int
		s.size += len(row.Column(2).Bytes)
		if s.lowest = min(s.lowest, id); row.Column(1).Int == 0 {
			s.live[row.Text(2)] = id
		}
	})
}

func (s *shapeIDs) of(t *table, withPrimaryKey bool) int64 {
	if t.shapeID == 0 {
		record := t.encode(withPrimaryKey)
		if t.shapeID = s.live[string(record)]; t.shapeID == 0 {
			s.lowest, s.size = s.lowest-1, s.size+len(record)
			t.shapeID, s.unsaved = s.lowest, append(s.unsaved, record)
		}
	}
	return t.shapeID
}

func (s *shapeIDs) save(b *batch) {
	for i, record := range s.unsaved {
		b.run(insertRow, sqlite.Int(s.lowest+int64(len(s.unsaved)-1-i)), sqlite.Int(0), sqlite.Int(0), blob(record))
	}
}
