package database

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A keyTable is a tenure's view of the table. It lives as long as the connection.
type keyTable struct {
	exists   bool
	index    map[uint64]int64 // the low half of a key's hash, to its row
	last     int64            // the newest row
	offset   int64            // the table's clock less the Manager's
	expireAt int64            // no key is worth deleting before then
}

// keySlack is how far keys may take a database beyond its size limit.
const keySlack = 256 << 10

var errKeyRecord = &sqlite.Error{Code: "SQLITE_CORRUPT",
	Message: "the record of this idempotency key cannot be read"}

// query runs Flotilla's own SQL on the tenant's connection.
func (t *tenant) query(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) error {
	t.conn.SetAccess(sqlite.System)
	t.conn.StartClock(0)
	err := t.conn.Query(sql, args, row)
	if fault := t.conn.Fault(); fault != nil {
		return fault
	}
	return err
}

func (t *tenant) loadKeys() error {
	if err := t.connect(); err != nil || t.keys != nil {
		return err
	}
	k := &keyTable{index: map[uint64]int64{}}
	t.keys = k
	if err := t.query(findKeys, func(*sqlite.Stmt) { k.exists = true }); err != nil || !k.exists {
		return err
	}
	// The clock goes on from the last row. The time since counts only if this process timed it.
	err := t.query(lastKey, func(row *sqlite.Stmt) {
		since := t.m.now().Milliseconds()
		if r, ok := parseKeyRecord(row.Column(1).Bytes); ok && r.boot == t.m.boot {
			since = int64(r.uptime)
		}
		k.offset, k.last = row.Column(0).Int-since, row.Column(2).Int
	})
	for id := int64(0); err == nil && id < k.last; id |= spanMask {
		after := id
		id = k.last
		err = t.query(nextKey, func(row *sqlite.Stmt) { id = row.Column(0).Int }, sqlite.Int(after))
		if after == 0 {
			expected := min(k.last-id, t.head.Size()/minKeyRow, maxImportedKeys)
			k.index = make(map[uint64]int64, expected)
		}
		if err == nil {
			err = t.indexSpan(id)
		}
	}
	return err
}

// indexSpan adds the keys from a row to the end of its span to the index.
func (t *tenant) indexSpan(first int64) error {
	index, end, summarised := t.keys.index, first|spanMask, false
	err := t.query(selectKey, func(row *sqlite.Stmt) {
		var hashes []byte
		hashes, summarised = parseSummary(row.Column(0).Bytes)
		for id := end - int64(len(hashes)/8); id < end; id, hashes = id+1, hashes[8:] {
			if id >= first { // the others have expired
				index[binary.LittleEndian.Uint64(hashes)] = id
			}
		}
	}, sqlite.Int(end))
	if err != nil || summarised {
		return err
	}
	return t.query(scanKeys, func(row *sqlite.Stmt) {
		index[uint64(row.Column(1).Int)] = row.Column(0).Int
	}, sqlite.Int(first), sqlite.Int(end))
}

// replay reports whether it has dealt with a call, because its key is known or cannot be read.
func (t *tenant) replay(j *job) bool {
	t.head.Mark()
	response, err := t.recall(j)
	switch {
	case err != nil:
		t.fail(j, err)
	case response != nil:
		t.m.metrics.replays.Inc()
		t.hold(j, response)
	}
	return err != nil || response != nil
}

// recall returns the answer to a call whose key is known, and nil for any other.
func (t *tenant) recall(j *job) (response []byte, err error) {
	if err := t.loadKeys(); err != nil {
		return nil, err
	}
	hash := xxh3.HashString128(j.Key)
	id, known := t.keys.index[hash.Lo]
	if !known {
		return nil, nil
	}
	readable := false
	err = t.query(selectKey, func(row *sqlite.Stmt) {
		var r keyRecord
		switch r, readable = parseKeyRecord(row.Column(0).Bytes); {
		case !readable || r.check != hash.Hi:
		case r.body != xxh3.Hash(j.Body):
			response = Failure(j.Call, "IDEMPOTENCY_MISMATCH",
				"the key was used with a different request; use a new key for each")
		default:
			response, readable = expand(r.response, 2*t.m.options.MaxResultSize)
			j.recorded = readable
		}
	}, sqlite.Int(id))
	if err == nil && !readable {
		err = errKeyRecord
	}
	return response, err
}

// remember records the key of a call that has committed. replay has looked for it in this turn.
func (t *tenant) remember(x *executor, j *job, response []byte) error {
	k, uptime := t.keys, t.m.now().Milliseconds()
	hash := xxh3.HashString128(j.Key)
	r := keyRecord{check: hash.Hi, body: xxh3.Hash(j.Body), boot: t.m.boot, uptime: uint64(uptime)}
	record, now := abbreviate(r.appendHeader(x.buffer[:0]), response), uptime+k.offset

	err := t.appendKey(hash.Lo, now, record)
	// A full database must still take the keyed calls that make room in it. So keys may go a
	// little beyond the limit, once those that have had their time are gone.
	if e, ok := err.(*sqlite.Error); ok && e.Code == sqlite.CodeFull {
		err = t.limitSize(min(t.maxSize, math.MaxInt64-keySlack) + keySlack)
		if err == nil && k.exists {
			err = t.expireKeys(now)
		}
		if err == nil {
			err = t.appendKey(hash.Lo, now, record)
		}
	}
	if err != nil || now < k.expireAt {
		return err
	}
	return t.expireKeys(now)
}

func (t *tenant) appendKey(hash uint64, now int64, record []byte) error {
	if !t.keys.exists {
		if err := t.query(createKeys, nil); err != nil {
			return err
		}
		t.keys.exists = true
	}
	if (t.keys.last+1)&spanMask == spanMask {
		if err := t.appendSummary(now); err != nil {
			return err
		}
	}
	err := t.appendRow(hash, now, record)
	if err == nil {
		t.keys.index[hash] = t.keys.last
	}
	return err
}

// appendSummary ends a span.
func (t *tenant) appendSummary(now int64) error {
	last, summary := t.keys.last, []byte{summaryVersion}
	err := t.query(scanKeys, func(row *sqlite.Stmt) {
		rowsLeft := int(last + 1 - row.Column(0).Int)
		if len(summary) == 1 {
			summary = append(summary, make([]byte, 8*rowsLeft)...)
		}
		binary.LittleEndian.PutUint64(summary[len(summary)-8*rowsLeft:], uint64(row.Column(1).Int))
	}, sqlite.Int(last&^spanMask), sqlite.Int(last))
	if err != nil {
		return err
	}
	return t.appendRow(0, now, summary)
}

func (t *tenant) appendRow(hash uint64, now int64, record []byte) error {
	err := t.query(insertKey, nil, sqlite.Int(t.keys.last+1), sqlite.Int(int64(hash)),
		sqlite.Int(now), sqlite.Value{Type: sqlite.Blob, Bytes: record})
	if err == nil {
		t.keys.last++
	}
	return err
}

// expireKeys deletes the oldest keys that have had their time. It runs only together with an
// insert, so there is always a newest row to carry the clock.
func (t *tenant) expireKeys(now int64) error {
	k, o := t.keys, &t.m.options
	// A key's life is counted from its reply, which follows its row.
	lifetime := (o.KeyLifetime + min(o.KeyLifetime/8, 10*time.Second)).Milliseconds() + 1
	var last int64
	expired, alive := false, false
	err := t.query(oldestKeys, func(row *sqlite.Stmt) {
		id, hash, at := row.Column(0).Int, uint64(row.Column(1).Int), row.Column(2).Int
		switch {
		case alive:
		case at > now-lifetime:
			// Let a few gather, so that pages are freed whole.
			alive, k.expireAt = true, at+lifetime+lifetime/64
		default:
			if last, expired = id, true; k.index[hash] == id {
				delete(k.index, hash)
			}
		}
	}, sqlite.Int(expiryBatch))
	if err != nil || !expired {
		return err
	}
	return t.query(deleteKeys, nil, sqlite.Int(last))
}
