package database

import (
	"bytes"
	"hash/maphash"

	"github.com/flotilla-db/flotilla/internal/database/scheduler/timeshare"
)

// A read proves long by running: on the writer, and then on a connection and a thread of its own. To find that out anew
// for each of a flood would take all the time that there is. So the scheduler remembers what statements have taken.

// seemsOnlyToRead reports whether a call could begin on a snapshot.
func (x *executor) seemsOnlyToRead(j *job) bool {
	return !j.needsWriter && !j.System && !x.seemsToBegin() && (j.ReadOnly || !x.seemsToWrite())
}

// placeKnownRead reports whether it has diverted or refused a read that has proved long before, without trying it.
func (t *tenant) placeKnownRead(x *executor, j *job) bool {
	if t.m.scheduler.Reads() == 0 || j.unrecorded != nil || !x.seemsOnlyToRead(j) {
		return false
	}
	known, busy := t.m.scheduler.ForeseeRead(j.asRead())
	switch j.sharer = nil; {
	case !known:
		return false
	case x.shareable():
		j.sharer = t.leadership
	case busy:
		t.refuseRead(j)
		return true
	}
	t.divert(j)
	return true
}

func (t *tenant) refuseRead(j *job) {
	t.m.metrics.readsRefused.Inc()
	t.answer(j, notApplied(tooManyReads))
}

func (c *Call) asRead() timeshare.Arrival {
	return timeshare.Arrival{Tenant: c.Group, Statement: guessStatement(c.Body), Late: c.Stage == Late}
}

// maxKnownCall keeps guessStatement quick.
const maxKnownCall = 64 << 10

var statementSeed = maphash.MakeSeed()

// guessStatement is a guess, made without decoding the call. The shape is that of all its SQL, less numbers and texts in quotes.
func guessStatement(body []byte) timeshare.Statement {
	const field = `"sql"`
	first := bytes.Index(body[:min(len(body), maxKnownCall)], []byte(field))
	if first < 0 || len(body) > maxKnownCall || HasBaton(body) && bytes.Contains(body, []byte(`"sql_id"`)) {
		return timeshare.Statement{} // that stands for SQL in the baton
	}
	var shape maphash.Hash
	shape.SetSeed(statementSeed)
	for rest, more := body[first+len(field):], true; more; _, rest, more = bytes.Cut(rest, []byte(field)) {
		rest = bytes.TrimLeft(rest, ": \t\r\n")
		if sql, isText := bytes.CutPrefix(rest, []byte(`"`)); isText {
			rest = hashShape(&shape, sql)
		}
	}
	return timeshare.Statement{Shape: shape.Sum64() | 1, Exact: maphash.Bytes(statementSeed, body[first:])}
}

// hashShape takes SQL up to the end of its JSON string, and returns what follows.
func hashShape(shape *maphash.Hash, sql []byte) (rest []byte) {
	quoted, escaped := false, false
	for i, c := range sql {
		switch {
		case c == '"' && !escaped:
			return sql[i+1:]
		case c == '\'':
			quoted = !quoted
		case !quoted && (c < '0' || c > '9'):
			_ = shape.WriteByte(c) // it cannot fail
		}
		escaped = c == '\\' && !escaped
	}
	return nil
}
