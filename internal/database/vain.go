package database

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A transaction or a PRAGMA ends with its stream, and most libraries end streams unknown to the application. So what
// a call would leave to a stream that does not last is refused, in the request that asks for it: clients do not look
// at the answer to a close.

// ErrBeginsInVain refuses a transaction that the end of its stream would roll back.
var ErrBeginsInVain = &sqlite.Error{Code: "SQLITE_MISUSE",
	Message: "this begins a transaction and leaves it open on a stream that closes, or that other calls share, so writes " +
		"would be lost, or commit one by one. End it with COMMIT, or use the client's transaction(), batch() or Begin(): " +
		"see Upgrade steps in CHANGELOG.md"}

func errSetsInVain(setting sqlite.Setting) error {
	return &sqlite.Error{Code: ErrBeginsInVain.Code, Message: fmt.Sprintf(
		"%s would end with its stream, before the statements that it is meant for. Send them together in one script that ends by taking it back, or "+
			`use migrate() of @libsql/client; give drizzle-kit dialect "turso": see Upgrade steps in CHANGELOG.md`, setting)}
}

// One of these ends the body of a Socket call, and says whether its stream is closed after it.
const lastMark, notLastMark = `,"last":true}`, `,"last":false}`

// MarkLast adds it.
func MarkLast(body []byte, last bool) []byte {
	if last {
		return append(body[:len(body)-1], lastMark...)
	}
	return append(body[:len(body)-1], notLastMark...)
}

// Lingers reports whether the call leaves its stream something that only a later call could use.
func (i Intent) Lingers() bool {
	return i.Opens || i.leavesKeysOff || i.unused != [len(i.unused)]position{}
}

// LeavesKeysOff reports whether its last PRAGMA foreign_keys is an OFF that would have counted.
func (i Intent) LeavesKeysOff() bool { return i.leavesKeysOff && i.keysOffOutside }

// dumpOpening is how sqlite3 begins a dump. The application has not written that PRAGMA, which is for the dump alone.
var dumpOpening = [...]string{"PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION", "CREATE TABLE"}

func (i Intent) isDump() bool { return !i.unlikeDump && i.Statements >= len(dumpOpening) }

// goesOnLikeDump reports whether a dump's nth statement could be this one, which reads and changes no earlier row.
func goesOnLikeDump(n int, head []byte) bool {
	if n <= len(dumpOpening) && !bytes.HasPrefix(head, []byte(dumpOpening[n-1])) {
		return false
	}
	w := sqltext.Words(head)
	if creates := w.Take("CREATE"); creates && !w.Take("TABLE") {
		return true
	} else if !creates && !(w.Take("INSERT") && w.Take("INTO")) {
		return w.Take("BEGIN") || w.Take("COMMIT") || w.Take("ANALYZE") || w.Take("PRAGMA") || bytes.HasPrefix(head, []byte("DELETE FROM sqlite_"))
	}
	for ; !w.Ended() && !w.Take("VALUES"); w.Next() {
		if w.Take("SELECT") {
			return false
		}
	}
	return true
}

func (i *Intent) followSettings(verb sqlite.Verb, head []byte) {
	i.unlikeDump = i.unlikeDump || !goesOnLikeDump(i.Statements, head)
	if verb != sqlite.Other && i.unused == [len(i.unused)]position{} {
		return
	}
	for n, setting := range sqlite.Settings {
		switch setting.BearingOf(verb, head) {
		case sqlite.Sets:
			if setting == sqlite.ForeignKeysOff {
				i.keysOff, i.leavesKeysOff, i.keysOffOutside = true, true, i.keysOffOutside || !i.open
			}
			if !i.open || !i.MayChange { // amid a transaction's work it is meant for no later one
				i.unused[n] = i.at
			}
		case sqlite.TakesBack:
			i.leavesKeysOff = i.leavesKeysOff && setting != sqlite.ForeignKeysOff
			fallthrough
		case sqlite.MayUse:
			i.unused[n] = position{}
		}
	}
}

// foresee returns the call's intent as far as it is in vain.
func (x *executor) foresee() Intent {
	closes := x.pipeline.Closes() || x.call.marked(lastMark)
	pooled := x.stream.client.closesUnseen(&x.pipeline)
	// A socket of release 0.1.0 does not say whether its stream goes on.
	mayClose := x.call.OldNodes && x.stream.onSocket && x.pipeline.Baton == nil && !x.call.marked(notLastMark)
	if x.call.System || !closes && !pooled && !mayClose && !x.stream.client.dropsStreams() {
		return Intent{}
	}
	i := x.stream.intent(&x.pipeline)
	// The serverless client's executeMultiple() keeps its stream, and later calls would join a script that lacks its COMMIT.
	unfinished := x.stream.client == Serverless && i.Opens && !i.opensLast &&
		x.pipeline.Requests[i.opened.request-1].Type == hrana.Sequence && i.requests == 1
	if !closes && !pooled && !unfinished && i.open { // its stream lasts as long as that transaction
		return Intent{}
	}
	if mayClose && !closes {
		clear(i.unused[:]) // an OFF is remembered all the same
	}
	i.Opens = i.Opens && (x.txn == nil || i.MayEnd) // or else SQLite refuses its BEGIN
	return i
}

// refuseInVain comes before a request runs.
func (x *executor) refuseInVain(r *hrana.Request) error {
	// Single statements that only read are a sound use of such a transaction: see writesInVain.
	if i := &x.vain; i.Opens && i.opened.request == x.at.request &&
		(i.opensLast || r.Type == hrana.Sequence || x.stream.client != AnyClient) {
		return ErrBeginsInVain
	}
	for n, at := range x.vain.unused {
		if at.request == x.at.request {
			return errSetsInVain(sqlite.Settings[n])
		}
	}
	return nil
}

// writesInVain reports whether a statement would write in a transaction that nothing is going to commit.
func (x *executor) writesInVain(s *sqlite.Stmt) bool {
	from := x.vain.opened
	return x.vain.Opens && !s.ReadOnly() && !s.IsExplain() && !x.conn.Autocommit() && !x.readOnly() &&
		cmp.Or(x.at.request-from.request, x.at.step-from.step) > 0
}

var errCounterLost = &sqlite.Error{Code: ErrBeginsInVain.Code,
	Message: "last_insert_rowid() and changes() would give 0, since this client ends its stream after each write outside a " +
		"transaction. Use what run() returns, or send both statements in one exec()"}

// checkEarlierCalls refuses and releases a statement that relies on what an earlier call did, if that no longer holds.
func (x *executor) checkEarlierCalls(s *sqlite.Stmt, sql []byte) (err error) {
	fresh := x.txn == nil && !x.changed
	switch {
	case x.call.System:
	case x.stream.client == Native && (fresh && s.TotalChanges() == 0 && s.Calls("CHANGES", sql) ||
		(fresh || !s.ReadOnly()) && x.conn.LastInsertRowID() == 0 && s.Calls("LAST_INSERT_ROWID", sql)):
		err = errCounterLost
	case !x.changed && x.conn.Autocommit() && !x.readOnly():
		err = s.CheckCopy()
	}
	if x.changed = x.changed || err == nil && s.Verb() == sqlite.Change; err != nil {
		s.Release()
	}
	return err
}
