package database

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/database/spent"
	"github.com/flotilla-db/flotilla/internal/database/staged"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A keyTable is the leader's view of the table that keyrow.go describes. It lives as long as the
// connection, and reads the table only once it is asked something.
type keyTable struct {
	m          *Manager
	head       *pages.Head // needed only if conn may be in a tenant's transaction
	conn       *sqlite.Conn
	file       *staged.File      // conn's, if that can stage
	maxSize    int64             // of the database, as conn has it
	spare      *sqlite.Conn      // see query
	onSpare    bool              // until closeSpare, also outside a transaction
	unrecorded *unrecordedPragma // needed only if conn runs tenants' writes

	opened   bool // the next three are known, and spent can be used
	exists   bool
	last     int64            // the newest row
	offset   int64            // the table's clock less the Manager's
	index    map[uint64]int64 // the low half of a key's hash, to its row; nil until needed
	expireAt int64            // no row is worth deleting before then
	spent    spent.Set

	// These are explained in keystaging.go.
	unsealedFrom int64 // the first row of this turn, if it has any
	undated      bool  // the last row was found to be a mark
}

// memory returns about how much the view holds between calls.
func (k *keyTable) memory() int64 {
	const perKey = 32
	return perKey*int64(len(k.index)) + k.spent.Memory()
}

// A full database must still take the calls that make room in it, so their rows may go keySlack
// beyond its size limit. Those of calls that changed nothing must not use all of that up. And
// rows that expire make room only if their fingerprints can be kept, so those may go further still.
const (
	keySlack   = 256 << 10
	idleSlack  = keySlack / 2
	spentSlack = keySlack * 2
)

// maxRecorded times Options.MaxResultSize is more than any response. The errors of the requests that follow a full one
// can nearly double it, and release 0.1.0 has recorded some with as much again in names of columns.
const maxRecorded = 3

var errKeyRecord = &sqlite.Error{Code: "SQLITE_CORRUPT", Message: "its record is damaged"}

// query runs Flotilla's own SQL. While the connection is in a tenant's transaction it can only
// read, and does so on a spare: the transaction may have used up the connection's memory, and an
// error could roll it back. But once the call has committed to a draft, only the connection sees a whole database.
func (k *keyTable) query(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) (err error) {
	conn := k.conn
	if !conn.Autocommit() || k.onSpare {
		if k.file != nil && k.file.HasCommit() {
			return sqlite.ReadAside(conn, sql, args, row)
		}
		if k.spare == nil {
			readOnly := struct{ sqlite.Source }{k.head}
			if k.spare, err = sqlite.Open(readOnly, k.m.options.forWriter()); err != nil {
				return err
			}
		}
		conn = k.spare
	}
	conn.SetAccess(sqlite.System)
	conn.StartClock(0)
	err = conn.QueryPrivate(sql, args, row)
	if fault := conn.Fault(); fault != nil {
		return fault
	}
	return err
}

// closeSpare must come before the head next changes.
func (k *keyTable) closeSpare() {
	if k.onSpare = false; k.spare != nil {
		k.spare.Close()
		k.spare = nil
	}
}

func (k *keyTable) open() error {
	if k.opened {
		return nil
	}
	k.spent = spent.New(k.query)
	err := k.query(findKeys, func(*sqlite.Stmt) { k.exists = true })
	if err == nil && k.exists {
		// The clock goes on from the last row. The time since counts only if this process timed it.
		err = k.query(lastKey, func(row *sqlite.Stmt) {
			since := k.m.now().Milliseconds()
			if r, ok := parseKeyRecord(row.Column(1).Bytes); ok && r.boot == k.m.boot {
				since = int64(r.uptime)
			}
			k.offset, k.last = row.Column(0).Int-since, row.Column(2).Int
		})
	}
	k.opened = err == nil
	return err
}

func (k *keyTable) loadIndex() error {
	err := k.open()
	if err != nil || k.index != nil {
		return err
	}
	index := map[uint64]int64{}
	err = k.eachKey(func(rows int64) {
		index = make(map[uint64]int64, min(rows, k.head.Size()/minKeyRow, maxImportedKeys))
	}, func(hash uint64, id int64) { index[hash] = id })
	if err == nil {
		k.index = index
	}
	return err
}

// eachKey visits the keys of an open table, oldest first. Before the first, it says how many there may be.
func (k *keyTable) eachKey(expect func(rows int64), visit func(hash uint64, id int64)) (err error) {
	for id := int64(0); err == nil && id < k.last; id |= spanMask {
		after := id
		id = k.last
		err = k.query(nextKey, func(row *sqlite.Stmt) { id = row.Column(0).Int }, sqlite.Int(after))
		if after == 0 {
			expect(k.last - id)
		}
		if err == nil {
			err = k.eachKeyOfSpan(id, visit)
		}
	}
	return err
}

// eachKeyOfSpan visits those from a row to the end of its span.
func (k *keyTable) eachKeyOfSpan(first int64, visit func(hash uint64, id int64)) error {
	end, summarised := first|spanMask, false
	err := k.query(selectKey, func(row *sqlite.Stmt) {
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
	return k.query(scanKeys, func(row *sqlite.Stmt) {
		visit(uint64(row.Column(1).Int), row.Column(0).Int)
	}, sqlite.Int(first), sqlite.Int(end))
}

// A match is how a row compares with a call.
type match uint8

const (
	noRow    match = iota
	otherID        // it is another key's or transaction's
	noResult       // it is the call's, but its result has expired or was never kept
	otherBody
	sameBody
)

// compare reads a row. If that is the call's own, it returns the result in it.
func (k *keyTable) compare(id int64, check uint64, body []byte) (m match, result []byte, _ error) {
	readable, late := true, false
	err := k.query(selectKey, func(row *sqlite.Stmt) {
		var r keyRecord
		switch r, readable = parseKeyRecord(row.Column(0).Bytes); {
		case !readable || r.check != check:
			m = otherID
		case len(r.response) == 0:
			m = noResult
		case r.body != xxh3.Hash(body):
			m = otherBody
		default:
			m = sameBody
			result, readable = expand(r.response, maxRecorded*k.m.options.MaxResultSize)
		}
		late = m > noResult && k.resultExpired(row.Column(1).Int, r)
	}, sqlite.Int(id))
	if err == nil && late {
		if kept, err := k.keptForStaging(id); !kept || err != nil {
			return noResult, nil, err
		}
	}
	if err == nil && !readable {
		err = errKeyRecord
	}
	return m, result, err
}

// findKey compares a call with the one that is recorded under its key.
func (k *keyTable) findKey(c *Call) (match, []byte, error) {
	defer k.closeSpare()
	if err := k.loadIndex(); err != nil {
		return noRow, nil, err
	}
	hash := xxh3.HashString128(c.Key)
	if id, known := k.index[hash.Lo]; known {
		m, result, err := k.compare(id, hash.Hi, c.Body)
		if err == nil && m == noRow {
			err = errKeyRecord
		}
		if err != nil || m != otherID {
			return m, result, err
		}
	}
	if found, err := k.spent.Has(spent.Of(hash.Lo, hash.Hi)); found || err != nil {
		return noResult, nil, err
	}
	return noRow, nil, nil
}

// lacks reports whether a key is certainly new. It scans the table, for want of an index.
func (k *keyTable) lacks(key string) bool {
	found, err, hash := false, k.open(), xxh3.HashString128(key)
	if err == nil && k.exists {
		err = k.query(findHash, func(*sqlite.Stmt) { found = true }, sqlite.Int(int64(hash.Lo)))
	}
	if err == nil && !found {
		found, err = k.spent.Has(spent.Of(hash.Lo, hash.Hi))
	}
	return err == nil && !found
}

var errExpired = &sqlite.Error{Code: "SQLITE_NOTFOUND", Message: "it ended too long ago"}

// findCommit says how a transaction ended that is no longer open. If body is the very call that
// committed it and closed its stream, it returns that call's result too.
func (k *keyTable) findCommit(s step, body []byte) (ending, []byte, error) {
	defer k.closeSpare()
	if err := k.open(); err != nil || s.commitRow > k.last {
		return lost, nil, err
	}
	m, result, err := k.compare(s.commitRow, s.txn, body)
	switch {
	case err != nil:
		return lost, nil, err
	case m == otherID:
		if m, _, err = k.compare(s.commitRow, s.givenUp().txn, nil); m != otherID {
			return mixed, nil, err
		}
		return lost, nil, err
	case m == noRow:
		if found, err := k.spent.Has(spent.Of(s.txn, uint64(s.commitRow))); !found {
			return lost, nil, cmp.Or[error](err, errExpired)
		}
	}
	return committed, result, nil
}

// nextRow returns the id that the next key or commit will get.
func (k *keyTable) nextRow() (int64, error) {
	defer k.closeSpare()
	err := k.open()
	if (k.last+1)&spanMask == spanMask {
		return k.last + 2, err
	}
	return k.last + 1, err
}

// recordKey records the result of a call, whose key findKey has missed in this turn.
func (k *keyTable) recordKey(c *Call, result, scratch []byte, slack int64) error {
	hash := xxh3.HashString128(c.Key)
	r := keyRecord{check: hash.Hi, body: xxh3.Hash(c.Body)}
	err := k.record(hash.Lo, r, result, scratch, slack)
	if err == nil && k.index != nil {
		k.index[hash.Lo] = k.last
	}
	return err
}

// recordCommit records that a transaction has committed. The call and its result may be nil.
func (k *keyTable) recordCommit(s step, body, result []byte) error {
	err := k.record(0, keyRecord{check: s.txn, body: xxh3.Hash(body)}, result, nil, keySlack)
	if err == nil && k.last != s.commitRow {
		return &sqlite.Error{Code: "SQLITE_INTERNAL", Message: "the commit's row was taken"}
	}
	return err
}

func (k *keyTable) record(hash uint64, r keyRecord, result, scratch []byte, slack int64) error {
	if err := k.open(); err != nil {
		return err
	}
	uptime := k.m.now().Milliseconds()
	r.boot, r.uptime, r.wall = k.m.boot, uint64(uptime), uint64(time.Now().UnixMilli())
	record, now := abbreviate(r.appendHeader(scratch[:0]), result), uptime+k.offset

	err := k.appendRecord(hash, now, record)
	if e, ok := err.(*sqlite.Error); ok && e.Code == sqlite.CodeFull {
		if err = nil; k.exists {
			err = k.expire(now)
		}
		if err == nil {
			err = k.beyondLimit(slack, func() error { return k.appendRecord(hash, now, record) })
		}
	}
	if err != nil || now < k.expireAt {
		return err
	}
	return k.expire(now)
}

// beyondLimit lets work take the database so far beyond its size limit.
func (k *keyTable) beyondLimit(slack int64, work func() error) error {
	err := k.conn.LimitSize(min(k.maxSize, math.MaxInt64-slack) + slack)
	if err == nil {
		err = work()
	}
	if err == nil {
		err = k.conn.LimitSize(k.maxSize)
	}
	return err
}

func (k *keyTable) appendRecord(hash uint64, now int64, record []byte) error {
	if !k.exists {
		if err := k.query(createKeys, nil); err != nil {
			return err
		}
		k.exists = true
	}
	if (k.last+1)&spanMask == spanMask {
		if err := k.appendSummary(now); err != nil {
			return err
		}
	}
	return k.appendRow(hash, now, record)
}

// appendSummary ends a span.
func (k *keyTable) appendSummary(now int64) error {
	last, summary := k.last, []byte{format.KeySummary}
	err := k.query(scanKeys, func(row *sqlite.Stmt) {
		rowsLeft := int(last + 1 - row.Column(0).Int)
		if len(summary) == 1 {
			summary = append(summary, make([]byte, 8*rowsLeft)...)
		}
		binary.LittleEndian.PutUint64(summary[len(summary)-8*rowsLeft:], uint64(row.Column(1).Int))
	}, sqlite.Int(last&^spanMask), sqlite.Int(last))
	if err != nil {
		return err
	}
	return k.appendRow(0, now, summary)
}

func (k *keyTable) appendRow(hash uint64, now int64, record []byte) error {
	err := k.query(insertKey, nil, sqlite.Int(k.last+1), sqlite.Int(int64(hash)),
		sqlite.Int(now), sqlite.Value{Type: sqlite.Blob, Bytes: record})
	if err == nil {
		k.last++
		k.unsealedFrom = cmp.Or(k.unsealedFrom, k.last)
	}
	return err
}
