package database

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
)

func (h *fakeHost) awaitWriters(n int) {
	h.tb.Helper()
	h.await("writers wait", func() bool {
		t := h.m.tenants[1]
		return t != nil && t.slot.Resting() && t.waiting.len() == n
	})
}

// limitCalls sets the time limit of the calls that follow. Those that prepare a test, or check it, need none.
func (h *fakeHost) limitCalls(limit time.Duration) {
	h.atRest(func(*tenant) { h.m.options.MaxCallTime = limit })
}

// atRest changes the tenant between its turns.
func (h *fakeHost) atRest(change func(*tenant)) {
	h.await("the tenant rests", func() bool {
		t := h.m.tenants[1]
		if t.slot.Resting() {
			change(t)
		}
		return t.slot.Resting()
	})
}

func TestWritersQueueBehindATransactionAndReadsDoNot(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a, b, c := h.client(), h.client(), h.client()
	a.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (2)")
	plain := b.send("INSERT INTO t SELECT max(a) + 1 FROM t")
	disguised := c.send(all, counted+"INSERT INTO t SELECT max(a) + 1 FROM t")
	h.awaitWriters(2)
	h.expect("1", all)
	a.expect("1,2", all)
	h.await("the leadership is held", func() bool { return h.groups[1].leadership.held })
	a.expect("ok", "COMMIT")
	b.check(plain, "ok")
	c.check(disguised, "1,2,3 ok")
	h.await("the leadership is let go", func() bool { return !h.groups[1].leadership.held })
}

func TestATransactionThatWaitedThroughATimeoutGetsLessTimeToShowLife(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	holder, gone := h.client(), h.client()
	holder.expect("ok", "BEGIN IMMEDIATE")
	begun := gone.send("BEGIN IMMEDIATE")
	h.awaitWriters(1)
	h.atRest(func(t *tenant) { t.waiting.peek().arrived -= time.Hour })
	h.atRest(func(t *tenant) { t.txn.idleFrom -= 2 * time.Hour })
	gone.check(begun, "ok")
	h.atRest(func(t *tenant) { t.txn.idleFrom -= 10 * time.Minute })
	h.expect("ok", "DELETE FROM t")
}

func TestATransactionDoesNotCommitWithAStepMissing(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a := h.client()
	lose := func(sql string) {
		reply := make(chan Reply, 1)
		reply <- Reply{Body: Failure(Call{Body: body(a.baton, sql)}, "OUTCOME_UNKNOWN", "lost")}
		a.check(reply, "OUTCOME_UNKNOWN")
	}
	a.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (2)")
	lose("INSERT INTO t VALUES (3)")
	a.expect("NOT_APPLIED NOT_APPLIED", "INSERT INTO t VALUES (4)", "COMMIT")
	h.expect("ok 1,5", "INSERT INTO t VALUES (5)", all) // nobody waits for it to time out
	a.expect("ok", "ROLLBACK")

	lose(all) // outside a transaction there is nothing to lose
	a.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (6)")
	a.expect("ok 1,5,6", "COMMIT", all)
}

func TestConcurrentTransactionsAreSerial(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	var clients sync.WaitGroup
	for range 20 {
		clients.Go(func() {
			c := h.client()
			for range 5 {
				c.expect("ok", "BEGIN")
				c.expect("ok", "UPDATE t SET a = 1 + "+c.read(c.send(all)))
				c.expect("ok", "COMMIT")
			}
		})
	}
	clients.Wait()
	h.expect("101", all)
}

func TestAnEndedTransactionNeverAutocommits(t *testing.T) {
	for name, c := range map[string]struct {
		code string
		end  func(*fakeHost, *client)
	}{
		"leadership": {"NOT_APPLIED", func(h *fakeHost, _ *client) { h.depose(nil, false) }},
		"idle": {"NOT_APPLIED", func(h *fakeHost, _ *client) {
			h.atRest(func(t *tenant) { t.txn.idleFrom -= time.Hour })
			h.expect("ok", "DELETE FROM t WHERE a = 2")
		}},
		"conflict": {"SQLITE_ABORT", func(_ *fakeHost, a *client) {
			a.expect("SQLITE_CONSTRAINT", "INSERT OR ROLLBACK INTO t VALUES (1)")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{TransactionTimeout: time.Minute})
			a := h.client()
			a.expect("ok ok", "BEGIN IMMEDIATE", "INSERT INTO t VALUES (2)")
			c.end(h, a)
			for _, sql := range []string{
				"INSERT INTO t VALUES (3)", sequence("INSERT INTO t VALUES (3)"), "COMMIT",
				"ROLLBACK TO s",
			} {
				a.expect(c.code, sql)
			}
			a.expect("ok 1,4", sequence("ROLLBACK; INSERT INTO t VALUES (4)"), all)
		})
	}
}

func TestAnOldBatonDoesNotEnterItsTransaction(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	for begin, then := range map[string]string{
		"BEGIN": "NOT_APPLIED NOT_APPLIED", "BEGIN READONLY": "1 ok",
	} {
		a := h.client()
		a.expect("ok", begin)
		old := *a
		a.expect("1", all)
		old.expect("NOT_APPLIED NOT_APPLIED ok", all, "COMMIT", closeStream)
		a.expect(then, all, "COMMIT")
	}
}

func TestAReadOnlyTransactionKeepsItsSnapshotAndBlocksNobody(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a, b := h.client(), h.client()
	b.call.ReadOnly = true
	a.expect("ok 1", "BEGIN TRANSACTION READONLY", all)
	b.expect("ok 1", "BEGIN", all)
	h.expect("ok", "INSERT INTO t VALUES (2)")
	for _, c := range []*client{a, b} {
		c.expect("1 SQLITE_READONLY 1", all, "DELETE FROM t", all)
		c.expect("ok NOT_APPLIED", "COMMIT", all) // the snapshot would be stale
		c.expect("1,2", all)
	}
	a.expect("ok SQLITE_READONLY ok ok", "BEGIN READONLY", "DELETE FROM t", "END", "DELETE FROM t")
	if n := h.m.readers.Load(); n != 0 {
		t.Errorf("%d readers are open", n)
	}
}

func TestRepliesWaitForTheCommit(t *testing.T) {
	for _, c := range []struct {
		err         error
		apply       bool
		write, rows string
	}{
		{multiraft.ErrNotApplied, false, "not_leader", "1"},
		{multiraft.ErrUnknown, false, "unknown", "1"},
		{multiraft.ErrUnknown, true, "unknown", "1,2"},
	} {
		h := withTable(t, Options{})
		a := h.client()
		h.set(func() { h.paused = true })
		var replies []<-chan Reply
		for i, sql := range []string{
			"INSERT INTO t VALUES (2)", all, "INSERT INTO t VALUES (2)", "BEGIN READONLY", "BEGIN; " + all,
		} {
			replies = append(replies, a.send(strings.Split(sql, "; ")...))
			h.awaitCommits(i + 1)
		}
		h.depose(c.err, c.apply)
		a.check(replies[0], c.write)
		for _, reply := range replies[1:] {
			a.check(reply, "not_leader")
		}
		h.expect(c.rows, all)
	}
}

// Each BEGIN whose client has left holds the database until it times out. Live clients must not
// wait for all of them, or they will leave too.
func TestLiveWritersPassBeginsWhoseClientsHaveLeft(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	h.expect("ok", "BEGIN")
	const left = 3
	for i := range left {
		h.client().send("BEGIN IMMEDIATE")
		h.awaitWriters(i + 1)
	}
	a, b := h.client(), h.client()
	begin := a.send("BEGIN IMMEDIATE")
	h.awaitWriters(left + 1)
	write := b.send("INSERT INTO t VALUES (2)", closeStream)
	h.awaitWriters(left + 2)

	h.atRest(func(t *tenant) { t.txn.idleFrom -= 2 * time.Hour })
	h.awaitWriters(left)
	b.check(write, "ok ok")
	a.check(begin, "ok")
	a.expect("1,2 ok", all, "COMMIT")
}

func TestAReadOnlyTransactionThatFollowsAWriteBlocksNobody(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a, b := h.client(), h.client()
	h.set(func() { h.frozen = true }) // so that the two share a turn
	begun := a.send("INSERT INTO t VALUES (2)", "BEGIN TRANSACTION READONLY", all)
	write := b.send("INSERT INTO t VALUES (3)")
	h.set(func() { h.frozen = false })
	a.check(begun, "ok ok 1,2")
	h.await("the writer is not kept waiting", func() bool { return len(write) > 0 })
	a.expect("1,2 SQLITE_READONLY ok", all, "DELETE FROM t", "COMMIT")
	a.expect("1,2,3", all)

	a.expect("ok ok ok", "DELETE FROM t", "BEGIN TRANSACTION READONLY", "SAVEPOINT s")
	a.expect("ok ok", "RELEASE s", "COMMIT")
}

func TestWaitingBehindALiveTransactionCostsNoIdleTime(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	holder, next := h.client(), h.client()
	holder.expect("ok", "BEGIN IMMEDIATE")
	begun := next.send("BEGIN IMMEDIATE")
	h.awaitWriters(1)
	h.atRest(func(t *tenant) {
		t.waiting.peek().arrived -= time.Hour
		t.waiting.lastTimeout -= time.Hour
	})
	holder.expect("ok", "COMMIT")
	next.check(begun, "ok")
	h.atRest(func(t *tenant) { t.txn.idleFrom -= 10 * time.Minute })
	write := h.client().send("DELETE FROM t")
	h.awaitWriters(1)
	h.expect("1", all) // a further turn, in which the transaction could have timed out
	next.expect("1 ok", all, "COMMIT")
	holder.check(write, "ok")
}

func TestRequestsOfASocketDoNotSufferForSharingACall(t *testing.T) {
	h := withTable(t, Options{MaxResultSize: 300_000})
	s := &client{h: h, call: Call{Kind: Socket}}
	const large = "SELECT zeroblob(200000)"
	if got := s.read(s.send(large, large, all)); !strings.HasSuffix(got, "0 DEFERRED DEFERRED") {
		t.Errorf("got ...%s", got[len(got)-50:])
	}
	s.expect("ok", "BEGIN READONLY")
	s.expect("ok DEFERRED", "\nCOMMIT", "DELETE FROM t")
	s.expect("ok ok", `{"type":"store_sql","sql_id":1,"sql":"COMMIT"}`, "BEGIN READONLY")
	s.expect("ok DEFERRED", `{"type":"execute","stmt":{"sql_id":1}}`, "DELETE FROM t")
	s.expect("ok", "DELETE FROM t")
}

func TestEveryCallOfATransactionWaitsForAMajority(t *testing.T) {
	for _, opening := range [][][]string{
		{{"BEGIN IMMEDIATE"}, {all}}, {{"BEGIN"}, {all}}, {{"BEGIN IMMEDIATE", all}},
		{{"BEGIN"}, {`{"type":"describe","sql":"SELECT a FROM t"}`}, {all}},
	} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		c := h.client()
		held := func(requests ...string) string {
			t.Helper()
			reply := c.send(requests...)
			if h.awaitCommits(1); len(reply) > 0 {
				t.Errorf("%v: %v was answered before a majority had", opening, requests)
			}
			h.set(func() { h.paused = false })
			defer h.set(func() { h.paused = true })
			return c.read(reply)
		}
		h.set(func() { h.paused = true })
		for _, call := range opening {
			held(call...)
		}
		got := held(insertTwo) + " " + held("INSERT INTO t VALUES (1)", all)
		if got != "ok SQLITE_CONSTRAINT 1,2" {
			t.Errorf("%v: got %s", opening, got)
		}
		held("COMMIT", "BEGIN")
		held(all) // of another transaction
		held("ROLLBACK")
	}
}

func TestADeposedLeaderShowsATransactionNothingUnconfirmedAndCommitsNothing(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a, b := h.client(), h.client()

	// The first read would show a write that is then lost.
	h.set(func() { h.paused = true })
	lost := b.send("INSERT INTO t VALUES (2)")
	h.awaitCommits(1)
	first := a.send("BEGIN IMMEDIATE", all)
	h.awaitCommits(2)
	h.depose(multiraft.ErrNotApplied, false)
	b.check(lost, "not_leader")
	a.check(first, "not_leader")

	// The leader does not know yet that it has been deposed.
	a.expect("ok 1", "BEGIN IMMEDIATE", all)
	a.expect("ok 1,3", "INSERT INTO t VALUES (3)", all)
	h.set(func() { h.paused = true })
	commit := a.send("COMMIT")
	h.awaitCommits(1)
	h.depose(multiraft.ErrNotApplied, false)
	a.check(commit, "not_leader")
	a.expect("NOT_APPLIED", "COMMIT")
	h.expect("1", all)
}

func TestATransactionTakesItsSnapshotAtItsFirstStatement(t *testing.T) {
	const describe = `{"type":"describe","sql":"SELECT * FROM missing"}`
	for name, c := range map[string]struct {
		readOnlyToken bool
		calls         [][]string
	}{
		"read-only":         {false, [][]string{{"BEGIN TRANSACTION READONLY"}}},
		"a read-only token": {true, [][]string{{"BEGIN"}}},
		"in a script":       {false, [][]string{{sequence("SELECT 1; BEGIN READONLY")}}},
		"described":         {false, [][]string{{"BEGIN READONLY"}, {describe}, {`{"type":"get_autocommit"}`}}},
		"after a write":     {false, [][]string{{"UPDATE t SET a = a", "BEGIN READONLY"}}},
		"after a long read": {true, [][]string{{longRead, "BEGIN"}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{TransactionTimeout: time.Hour})
			a := &client{h: h, call: Call{ReadOnly: c.readOnlyToken}}
			for _, call := range c.calls {
				a.read(a.send(call...))
			}
			h.depose(multiraft.ErrNotApplied, false)
			h.expect("ok", insertTwo)
			a.expect("1,2", all)
			h.expect("ok", insertThree)
			a.expect("1,2 SQLITE_READONLY ok", all, "DELETE FROM t", "COMMIT")
			a.expect("1,2,3", all)
		})
	}

	// One that may write has the lock instead.
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a, b := h.client(), h.client()
	a.expect("ok 300000 ok ok", "BEGIN", longRead, "COMMIT", "BEGIN")
	write := b.send(insertTwo)
	h.await("the write waits or is done", func() bool {
		t := h.m.tenants[1]
		return len(write) > 0 || t.slot.Resting() && t.waiting.len() == 1
	})
	if len(write) > 0 {
		t.Error("a write has passed a transaction that will not see it")
	}
	a.expect("1 ok", all, "COMMIT")
	b.check(write, "ok")
}

func TestASavepointThatBeginsAReadOnlyTransactionTakesNoSnapshot(t *testing.T) {
	for _, opening := range []string{`SAVEPOINT "a b"`, sequence("SELECT 1; SAVEPOINT [A B]; -- end")} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		a := &client{h: h, call: Call{ReadOnly: true}}
		a.expect("ok", opening)
		a.expect("SQLITE_ERROR", `{"type":"describe","sql":"SELECT * FROM missing"}`)
		h.expect("ok", insertTwo)
		a.expect("1,2", all)
		h.expect("ok", insertThree)
		a.expect("ok 1,2 ok", "ROLLBACK TO 'a b'", all, "RELEASE 'a b'")
		a.expect("1,2,3 ok", all, "BEGIN")
		a.expect("SQLITE_ERROR ok", "RELEASE 'a b'", "COMMIT")
	}
}

func TestADeferredTransactionStaysOnNoSnapshotBeforeItsFirstStatement(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a := h.client()
	a.expect("ok", "BEGIN")
	a.read(a.send(slices.Repeat([]string{`{"type":"describe","sql":"SELECT * FROM missing"}`}, 20000)...))
	write := h.client().send(insertTwo)
	h.await("the write waits or is done", func() bool {
		t := h.m.tenants[1]
		return len(write) > 0 || t.slot.Resting() && t.waiting.len() == 1
	})
	if done := len(write) > 0; a.read(a.send(all, closeStream)) == "1 ok" && done {
		t.Error("the first statement missed a write that had been acknowledged")
	}
}

// The leader has been deposed and does not know it, so its successor may have deleted the database.
func TestNoCallOfAnAdministratorIsServedBeforeItsLeaderIsConfirmed(t *testing.T) {
	for _, opening := range [][]string{{"BEGIN IMMEDIATE"}, {"BEGIN IMMEDIATE", all}} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		a := h.client()
		a.read(a.send(opening...))
		h.set(func() { h.paused = true })
		reply := a.send(all)
		h.await("it waits or is answered", func() bool { return len(h.commits)+len(reply) > 0 })
		h.depose(multiraft.ErrNotApplied, false)
		a.check(reply, "not_leader")
		a.expect("NOT_APPLIED", all)
		a.expect("ok", "ROLLBACK")
	}
}

// Its first call runs on the writer, which has the pages in memory and so opens no file.
func TestATransactionThatBeganOnClosedFilesOutlastsItsReplica(t *testing.T) {
	const unchanged = "UPDATE t SET a = 3 WHERE a = 2"
	fs, err := disk.NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour, TransactionTimeout: time.Hour})
	h.set(func() { h.pool = pages.NewPool(fs, pages.Options{MaxOpenStores: 1}) })
	h.expect("ok ok ok 1", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)", unchanged, all)
	neighbour, c := h.client(), h.client()
	neighbour.call.Group = 2
	neighbour.expect("ok", "CREATE TABLE t(a)")
	c.expect("ok ok 1", unchanged, "BEGIN READONLY", all)
	h.set(func() {
		h.groups[1].store.Discard()
		h.groups[1].store.Close()
	})
	if err := fs.RemoveAll("1"); err != nil {
		t.Fatal(err)
	}
	c.expect("1", all)
}
