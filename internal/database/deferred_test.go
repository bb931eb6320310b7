package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	insertTwo   = "INSERT INTO t VALUES (2)"
	insertThree = "INSERT INTO t VALUES (3)"
)

func (h *fakeHost) awaitUnlocked() {
	h.tb.Helper()
	h.await("a read runs without the lock", func() bool { return h.m.scheduler.Reads() == 1 && !h.groups[1].leadership.held })
}

// reporting returns a stream whose deferred transaction has run a long read.
func (h *fakeHost) reporting() *client {
	h.tb.Helper()
	c := h.client()
	c.expect("ok 300000", "BEGIN DEFERRED", longRead)
	return c
}

func TestALongReadInADeferredTransactionHoldsUpNoWriter(t *testing.T) {
	for _, calls := range [][][]string{{{"BEGIN DEFERRED", endless}}, {{"BEGIN"}, {all}, {endless}}} {
		h := withTable(t, Options{TransactionTimeout: time.Hour, MaxCallTime: time.Hour})
		a := h.client()
		for _, call := range calls[:len(calls)-1] {
			a.read(a.send(call...))
		}
		a.send(calls[len(calls)-1]...)
		h.awaitUnlocked()
		h.expect("ok ok 1,2 ok", "BEGIN IMMEDIATE", insertTwo, all, "COMMIT")
	}
}

func TestAReportWaitsForAnOpenTransactionAndThenStandsAside(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour, MaxCallTime: time.Hour})
	holder := h.client()
	holder.expect("ok", "BEGIN IMMEDIATE")
	h.client().send("BEGIN", endless)
	h.awaitWriters(1)
	holder.expect("ok", "COMMIT")
	h.awaitUnlocked()
	h.expect("ok", insertTwo)
}

func TestAWriteAfterALongReadNeedsTheDatabaseUnchanged(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a := h.reporting()
	a.expect("ok 1,2", insertTwo, all)
	repeat := *a
	a.expect("ok", "COMMIT")
	repeat.expect("ok", "COMMIT") // it was recorded
	h.expect("ok", "DELETE FROM t WHERE a = 2")

	for _, write := range []string{insertThree, sequence(insertThree)} {
		a = h.reporting()
		h.expect("ok", insertTwo)
		a.expect("1", all)
		a.expect("NOT_APPLIED NOT_APPLIED", write, "COMMIT")
		a.expect("ok 1,2 ok", "ROLLBACK", all, "DELETE FROM t WHERE a = 2")
	}

	a = h.reporting()
	h.expect("ok", insertTwo)
	a.expect("ok", "COMMIT")
	a = h.reporting()
	a.expect("ok ok 1,2,3", "COMMIT", sequence(insertThree), all)
	h.await("no reader is left", func() bool { return h.m.readers.Load() == 0 && len(h.m.tenants[1].snapshots.byTxn) == 0 })
}

func TestAWriteAfterALongReadWaitsForAnOpenTransaction(t *testing.T) {
	for end, want := range map[string]string{"ROLLBACK": "ok ok", "COMMIT": "NOT_APPLIED NOT_APPLIED"} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		a, b := h.reporting(), h.client()
		b.expect("ok ok", "BEGIN", insertTwo)
		write := a.send(insertThree, "COMMIT")
		h.awaitWriters(1)
		b.expect("ok", end)
		a.check(write, want)
	}
}

func TestAMovedTransactionThatWasCalledLostNeverCommits(t *testing.T) {
	for name, lose := range map[string]func(h *fakeHost, old, a *client){
		"an old baton": func(_ *fakeHost, old, _ *client) { old.expect("NOT_APPLIED", "COMMIT") },
		// Another leader may have been asked meanwhile.
		"a new leadership": func(h *fakeHost, _, _ *client) { h.depose(multiraft.ErrNotApplied, false) },
		"a missing step":   func(_ *fakeHost, _, a *client) { a.baton = string(stream.MarkGap([]byte(a.baton))) },
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{TransactionTimeout: time.Hour})
			a := h.reporting()
			old := *a
			a.expect("1", all)
			lose(h, &old, a)
			a.expect("NOT_APPLIED NOT_APPLIED", insertTwo, "COMMIT")
			h.expect("1", all)
		})
	}
}

func TestATransactionThatCannotMoveKeepsItsLockThroughALongRead(t *testing.T) {
	for _, begin := range [][]string{
		{"BEGIN IMMEDIATE"}, {"BEGIN", "DELETE FROM t WHERE 0"}, {"BEGIN", "SAVEPOINT s"},
		{"BEGIN", "PRAGMA defer_foreign_keys = ON"},
	} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		a, b := h.client(), h.client()
		a.read(a.send(begin...))
		a.expect("300000", longRead)
		write := b.send(insertTwo)
		h.awaitWriters(1)
		a.expect("ok 1,3 ok", insertThree, all, "COMMIT")
		b.check(write, "ok")
	}
}

func TestACallThatPlainlyWritesRunsItsLongReadOnce(t *testing.T) {
	h := withTable(t, Options{})
	h.m.readers.Store(maxOpenReaders) // so none can be had
	h.expect("ok 300000 ok ok", "BEGIN DEFERRED", longRead, insertTwo, "COMMIT")
}

func TestATransactionKeepsTheWritesOfAStatementThatClaimsToOnlyRead(t *testing.T) {
	const analyze, analyzed = "PRAGMA optimize = 0x10002", "SELECT count(*) FROM sqlite_stat1"
	for _, before := range [][]string{{"BEGIN"}, {"BEGIN", longRead}} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		a := h.client()
		a.read(a.send(before...))
		a.expect("ok", analyze)
		a.expect("1", analyzed)
		a.expect("300000", longRead)
		a.expect("ok", "COMMIT")
		h.expect("1", analyzed)
	}
}

// In each case a call with a write and COMMIT has reached the transaction, and its answer is missed.
func TestNoOtherCallCommitsASnapshotsTransactionWithoutItsWrite(t *testing.T) {
	o := Options{Node: "old", TransactionTimeout: time.Hour}
	for _, write := range []string{insertThree, sequence(insertThree)} {
		for end, want := range map[string]string{"COMMIT": "NOT_APPLIED", "ROLLBACK": "ok"} {
			h := withTable(t, o)
			a, other := h.reporting(), h.client()
			other.expect("ok", "BEGIN IMMEDIATE")
			repeat := a.again()
			first := a.send(write, "COMMIT")
			h.awaitWriters(1)
			repeat.expect(want, end)
			other.expect("ok", "ROLLBACK")
			a.check(first, "NOT_APPLIED NOT_APPLIED")
			h.expect("1", all)
		}
	}

	t.Run("it waited too long", func(t *testing.T) {
		h := withTable(t, o)
		a := h.reporting()
		h.expect("ok", "BEGIN IMMEDIATE")
		first := a.send(insertThree, "COMMIT")
		h.awaitWriters(1)
		h.atRest(func(t *tenant) { t.waiting.peek().arrived -= 4 * time.Hour })
		a.check(first, "not_applied")
		a.expect("NOT_APPLIED", "COMMIT")
	})

	t.Run("it visited", func(t *testing.T) {
		h := withTable(t, o)
		a, marked := h.reporting(), h.reporting()
		h.depose(multiraft.ErrNotApplied, false)
		a.call.Stage, marked.call.Stage = Visiting, Visiting
		a.expect("not_leader", insertThree, "COMMIT")
		a.expect("not_leader", "COMMIT")

		unmarked := marked.again()
		marked.baton = string(stream.MarkGap([]byte(marked.baton)))
		marked.expect("not_leader", insertThree, "COMMIT")
		unmarked.expect("not_leader", "COMMIT")
	})
}
