package database

import (
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/spent"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A key has two lives. For Options.KeyLifetime a repeat gets the first call's result. For a day after
// that it is refused, and the result is nobody's to see.
//
// Rows are deleted and keys forgotten by the table's clock alone, so no wrong clock ends a key's
// protection. But that clock stands still between the rows of two processes, and an idle database
// deletes nothing. So a result is also withheld once any clock says that it has had its time.

// resultLifetime is in milliseconds. It is counted from the reply, which follows the row.
func (o *Options) resultLifetime() int64 {
	return (o.KeyLifetime + min(o.KeyLifetime/8, 10*time.Second)).Milliseconds() + 1
}

// resultExpired reports whether a row's result must be withheld. The table must be open.
func (k *keyTable) resultExpired(at int64, r keyRecord) bool {
	uptime := k.m.now().Milliseconds()
	age := time.Now().UnixMilli() - int64(r.wall)
	switch {
	case r.boot == k.m.boot:
		age = uptime - int64(r.uptime)
	case r.wall == 0: // an earlier release wrote it
		age = uptime
	}
	return max(age, uptime+k.offset-at) >= k.m.options.resultLifetime()
}

// expire retires the oldest rows that have had their time. It runs only together with an
// insert, so there is always a newest row to carry the clock.
func (k *keyTable) expire(now int64) error {
	lifetime := k.m.options.resultLifetime()
	retire := func() error {
		next, more, err := k.retire(math.MaxInt64, now-lifetime, now)
		if !more { // let a few gather, so that pages are freed whole
			k.expireAt = next + lifetime + lifetime/64
		}
		return err
	}
	if k.head.Size() < k.maxSize/2-spentSlack { // it will not come near the limit
		return retire()
	}
	return k.beyondLimit(spentSlack, retire)
}

// retire replaces a batch of the oldest rows, up to an id and a time, with their fingerprints. It
// returns the time of the last row that it looked at, and whether there may be more to retire.
func (k *keyTable) retire(lastID, lastAt, now int64) (at int64, more bool, err error) {
	var last int64
	var fingerprints []spent.Fingerprint
	rows, alive := 0, false
	err = k.query(oldestKeys, func(row *sqlite.Stmt) {
		if alive {
			return
		}
		id, hash := row.Column(0).Int, uint64(row.Column(1).Int)
		if at = row.Column(2).Int; at > lastAt {
			alive = true
			return
		}
		if last, rows = id, rows+1; k.index[hash] == id {
			delete(k.index, hash)
		}
		switch r, ok := parseKeyRecord(row.Column(3).Bytes); {
		case !ok: // a summary
		case hash == 0:
			fingerprints = append(fingerprints, spent.Of(r.check, uint64(id)))
		default:
			fingerprints = append(fingerprints, spent.Of(hash, r.check))
		}
	}, sqlite.Int(lastAt), sqlite.Int(lastID), sqlite.Int(expiryBatch))
	if err == nil && rows > 0 {
		err = k.query(deleteKeys, nil, sqlite.Int(last))
	}
	if err == nil && len(fingerprints) > 0 {
		err = k.spent.Add(fingerprints, time.Duration(now)*time.Millisecond)
	}
	return at, rows == expiryBatch, err
}
