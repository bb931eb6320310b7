package keys

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A key has two lives. For Options.Lifetime a repeat gets the first call's result. For a day after
// that it is refused, and the result is nobody's to see.
//
// Rows are deleted and keys forgotten by the table's clock alone, so no wrong clock ends a key's
// protection. But that clock stands still between the rows of two processes, and an idle database
// deletes nothing. So a result is also withheld once any clock says that it has had its time.

const (
	// expiryBatch is the most keys that one call deletes.
	expiryBatch = 256
	// All the keys of a load expire while its database sleeps, and their pages leave the cache. To delete them at once would
	// hold up the next load's first writes. So a full batch is followed by a pause of one part in pauseShare of the
	// lifetime, or until half as many rows have been added.
	pauseShare = 256
	oldestTime = "SELECT at FROM " + TableName + " ORDER BY id LIMIT 1"
	// oldestKeys leaves the records of rows after a time unread, since they may be large.
	oldestKeys = "SELECT id, hash, at, iif(at <= ?, " + recordHeader + ", NULL) FROM " +
		TableName + " WHERE id <= ? ORDER BY id LIMIT ?"
)

// resultLifetime is in milliseconds. It is counted from the reply, which follows the row.
func (o *Options) resultLifetime() int64 {
	return (o.Lifetime + min(o.Lifetime/8, 10*time.Second)).Milliseconds() + 1
}

// resultExpired reports whether a row's result must be withheld. The table must be open.
func (t *Table) resultExpired(at int64, r record) bool {
	uptime := t.uptime()
	age := time.Now().UnixMilli() - int64(r.wall)
	switch {
	case r.boot == t.options.Boot:
		age = uptime - int64(r.uptime)
	case r.wall == 0: // an earlier release wrote it
		age = uptime
	}
	return max(age, uptime+t.offset-at) >= t.options.resultLifetime()
}

func (t *Table) expiryDue(now int64) bool {
	return now >= t.expireAt || t.expireBy != 0 && t.last >= t.expireBy
}

// expire retires the oldest rows that have had their time. It runs only together with an
// insert, so there is always a newest row to carry the clock.
func (t *Table) expire(now int64) error {
	lifetime := t.options.resultLifetime()
	retire := func() error {
		var next int64
		more := false
		err := t.query(oldestTime, func(row *sqlite.Stmt) { next = row.Column(0).Int })
		if err == nil && next <= now-lifetime { // or it would read the pages of a batch for nothing
			next, more, err = t.retire(math.MaxInt64, now-lifetime, now)
		}
		if more {
			t.expireAt, t.expireBy = now+lifetime/pauseShare, t.last+expiryBatch/2
		} else { // let a few gather, so that pages are freed whole, and not in step with the databases that began with it
			t.expireAt, t.expireBy = next+lifetime+lifetime/128+rand.Int64N(lifetime/128+1), 0
		}
		return cmp.Or(err, t.forgetUndone(now))
	}
	if t.head.Size() < t.maxSize/2-int64(forUpkeep) { // it will not come near the limit
		return retire()
	}
	return t.beyondLimit(forUpkeep, retire)
}

// retire replaces a batch of the oldest rows, up to an id and a time, with their fingerprints. It
// returns the time of the last row that it looked at, and whether there may be more to retire.
func (t *Table) retire(lastID, lastAt, now int64) (at int64, more bool, err error) {
	var last int64
	var fingerprints []spent.Fingerprint
	var notes []lastingNote
	rows, alive := 0, false
	err = t.query(oldestKeys, func(row *sqlite.Stmt) {
		if alive {
			return
		}
		id, hash := row.Column(0).Int, uint64(row.Column(1).Int)
		if at = row.Column(2).Int; at > lastAt {
			alive = true
			return
		}
		if last, rows = id, rows+1; t.index[hash] == id {
			delete(t.index, hash)
		}
		switch r, ok := parseRecord(row.Column(3).Bytes); {
		case !ok: // a summary
		case r.lasts() && t.head != nil:
			r.response = bytes.Clone(r.response)
			notes = append(notes, lastingNote{id, hash, r})
		case hash == 0:
			fingerprints = append(fingerprints, spent.Of(r.check, uint64(id)))
		default:
			fingerprints = append(fingerprints, spent.Of(hash, r.check))
		}
	}, sqlite.Int(lastAt), sqlite.Int(lastID), sqlite.Int(expiryBatch))
	if err == nil {
		err = t.renew(notes, now) // first, while the rows that may outdate them are there
	}
	if err == nil && rows > 0 {
		err = t.query(deleteKeys, nil, sqlite.Int(last))
	}
	if err == nil && len(fingerprints) > 0 {
		err = t.spent.Add(fingerprints, time.Duration(now)*time.Millisecond)
	}
	return at, rows == expiryBatch, err
}
