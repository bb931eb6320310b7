package database

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// withSmallAccount returns a host whose databases 1 to 8 have a table for [megabytes], and whose
// account has room for none of the large writes below.
func withSmallAccount(t *testing.T, o Options) *fakeHost {
	o.IdleTimeout = time.Hour // a database that is closed gives back what it has borrowed
	h := newFake(t, o)
	h.pool = pages.NewPool(disk.NewMem(nil), pages.Options{MaxWriteBytes: 4 << 20})
	for group := range uint64(8) {
		h.clientOf(1+group).expect("ok", "CREATE TABLE bulk(b)")
	}
	return h
}

func (h *fakeHost) clientOf(group uint64) *client { return &client{h: h, call: Call{Group: group}} }

// overdraw has a database keep the overdraft, by a write whose checkpoint does not come.
func (h *fakeHost) overdraw(group uint64) (repay func()) {
	h.set(func() { h.lazy = true })
	h.clientOf(group).expect("ok", megabytes(10))
	return func() {
		h.set(func() {
			h.lazy = false
			h.flush(h.groups[group])
		})
	}
}

// SQLite's pool has room for one of them, and only if that need not leave as much as it takes.
func TestLargeWritesAtOnceTakeTurns(t *testing.T) {
	h := withSmallAccount(t, Options{pool: &sqlite.Pool{Size: 28 << 20}, TransactionTimeout: time.Hour})
	var replies []<-chan Reply
	for group := range uint64(8) {
		replies = append(replies, h.clientOf(1+group).send(megabytes(22), "VACUUM"))
	}
	for _, reply := range replies {
		h.client().check(reply, "ok ok")
	}
}

func TestAWriteThatWaitedInVainIsNotRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withSmallAccount(t, Options{TransactionTimeout: 50 * time.Millisecond})
		h.expect("ok ok", counted+"INSERT INTO bulk SELECT randomblob(100000) FROM n LIMIT 100",
			"DELETE FROM bulk WHERE rowid = 1")
		repay := h.overdraw(2)
		// These run out in SQLite, at the commit, and in VACUUM's copy.
		writes := []string{megabytes(20), megabytes(3), "VACUUM"}
		for _, sql := range writes {
			h.keyed(sql).expect("not_applied", sql, closeStream)
		}
		h.expect("99", "SELECT count(*) FROM bulk")
		repay()
		for _, sql := range writes {
			h.keyed(sql).expect("ok ok", sql, closeStream)
		}
		h.expect("329 ok", "SELECT count(*) FROM bulk", integrity)
	})
}

func TestAWaitForMemoryHoldsUpNobodyElseAndIsOffTheClock(t *testing.T) {
	h := withSmallAccount(t, Options{MaxCallTime: 3 * time.Second, TransactionTimeout: time.Hour})
	repay := h.overdraw(2)
	a := h.client()
	reply := a.send(megabytes(20))
	h.await("the write waits", h.pool.MemoryWanted)
	h.clientOf(3).expect("ok 9000000", "INSERT INTO bulk VALUES (1)", "SELECT length(randomblob(9000000))")
	time.Sleep(h.m.options.MaxCallTime)
	repay()
	a.check(reply, "ok")
}

func TestAStopEndsAWaitForMemory(t *testing.T) {
	h := withSmallAccount(t, Options{TransactionTimeout: time.Hour})
	// The stop would close a database's head, and so free the overdraft that it had.
	other := h.pool.Store("other", "db", pages.Position{})
	defer other.Close()
	if _, err := other.Head().Reserve(10 << 20); err != nil {
		t.Fatal(err)
	}
	reply := h.client().send(megabytes(20))
	h.await("the write waits", h.pool.MemoryWanted)
	h.m.Close()
	h.client().check(reply, "not_applied")
}

func TestAnOpenTransactionThatFitsTheAccountDoesNotKeepTheOverdraft(t *testing.T) {
	h := withSmallAccount(t, Options{TransactionTimeout: time.Hour})
	// Each takes three quarters of the account.
	filler, lingerer := h.clientOf(2), h.clientOf(3)
	filler.expect("ok ok", "BEGIN", megabytes(3))
	lingerer.expect("ok ok", "BEGIN", megabytes(3))
	filler.expect("ok", "ROLLBACK")
	h.expect("ok", megabytes(20))
	lingerer.expect("ok", "COMMIT")
}

// The write would succeed alone. Nothing but its own client ends the transaction, if that keeps calling.
func TestAnOpenTransactionDoesNotKeepOthersLargeWritesOut(t *testing.T) {
	h := withSmallAccount(t, Options{TransactionTimeout: time.Hour})
	keeper, other := h.clientOf(2), h.clientOf(3)
	keeper.expect("ok ok", "BEGIN", megabytes(10))
	h.expect("ok", megabytes(10))
	// Two of them take turns.
	other.expect("ok ok", "BEGIN", megabytes(10))
	keeper.expect("ok 200", megabytes(10), "SELECT count(*) FROM bulk")
	other.expect("ok ok", megabytes(10), "COMMIT")
	keeper.expect("ok ok", "COMMIT", integrity)
}

func TestOfTwoTransactionsThatKeepOthersOutTheYoungerEnds(t *testing.T) {
	h := withSmallAccount(t, Options{TransactionTimeout: time.Hour})
	older, younger := h.clientOf(2), h.clientOf(3)
	older.expect("ok ok", "BEGIN", megabytes(10))
	younger.expect("ok ok", "BEGIN", megabytes(10))
	reply := h.client().send(megabytes(10))
	h.await("the write waits", h.pool.MemoryWanted)
	for group := uint64(2); group <= 3; group++ {
		h.await("a day has passed", func() bool {
			t := h.m.tenants[group]
			if t.slot.Resting() {
				t.hoarding.lookedAt -= 24 * time.Hour
			}
			return t.slot.Resting()
		})
	}
	h.client().check(reply, "ok")
	older.expect("ok 100", "COMMIT", "SELECT count(*) FROM bulk")
	h.clientOf(3).expect("0", "SELECT count(*) FROM bulk")
}

func TestReadsResultsAndTransactionsBorrowFromTheNode(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	h := newFake(t, Options{
		pool: &sqlite.Pool{Size: 1 << 30, Node: node}, TransactionTimeout: time.Hour, MaxCallTime: time.Hour,
	})
	h.pool = pages.NewPool(disk.NewMem(nil), pages.Options{Node: node})
	h.expect("ok", "CREATE TABLE bulk(b)")
	const hungry, long = "SELECT length(randomblob(9000000))", "SELECT zeroblob(3000000)"

	node.Book(700 << 20) // for the sockets of others, say
	h.expect("not_applied", hungry)
	h.expect("not_applied", long, long)
	h.expect("not_applied", "BEGIN", megabytes(3))
	h.expect("ok", "INSERT INTO bulk VALUES (1)")
	h.expect("ok ok", megabytes(20), "VACUUM") // the oldest write needs no loan
	node.Repay(700 << 20)

	h.expect("9000000", hungry)
	a := h.client()
	if a.expect("ok ok", "BEGIN", megabytes(10)); node.Entries()[0] < 9<<20 {
		t.Errorf("a transaction of 10 MB has borrowed %d bytes", node.Entries()[0])
	}
	a.expect("ok", "COMMIT")
	h.await("all is repaid", func() bool { return node.Entries()[0] == 0 })
}

func TestADecodedCallBorrowsFromTheNode(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	h := withTable(t, Options{pool: &sqlite.Pool{Size: 1 << 30, Node: node}, MaxCallTime: time.Hour})
	rows := []string{`{"type":"store_sql","sql_id":1,"sql":"INSERT INTO t VALUES (?)"}`}
	for i := range 10_000 {
		rows = append(rows, fmt.Sprintf(
			`{"type":"execute","stmt":{"sql_id":1,"args":[{"type":"integer","value":"%d"}]}}`, i+2))
	}
	const sum = "SELECT count(*), sum(a) FROM t"
	long := append(slices.Repeat([]string{`{"type":"get_autocommit"}`}, 10_000),
		counted+"SELECT count(*) FROM (SELECT i FROM n LIMIT 500000)") // which moves it to a reader

	node.Book(700 << 20)
	h.expect("not_applied", rows...)
	h.expect("not_applied", long...)
	h.expect("1,1", sum)
	node.Repay(700 << 20)

	h.expect(strings.Repeat("ok ", len(rows))+"10001,50015001", append(rows, sum)...)
	h.expect(strings.Repeat("ok ", len(long)-1)+"500000", long...)
	h.expect("ARGS_INVALID", `{"type":"execute","stmt":{"sql":"SELECT ?32766","args":[`+
		strings.Repeat(`{"type":"null"},`, hrana.MaxArgs)+`{"type":"null"}]}}`)
	h.await("all is repaid", func() bool { return node.Entries()[0] == 0 })
}

func TestResultsThatWaitForTheirCommitBorrowFromTheNode(t *testing.T) {
	node := memory.NewAccount(64 << 20) // which lends 16 MiB
	h := withTable(t, Options{pool: &sqlite.Pool{Size: 1 << 30, Node: node}, MaxCallTime: time.Hour})
	h.set(func() { h.paused = true })
	var replies []<-chan Reply
	for i := range 40 {
		replies = append(replies, h.client().send(fmt.Sprintf("INSERT INTO t VALUES (%d)", i+2), "SELECT zeroblob(700000)"))
	}
	h.await("all have run", func() bool {
		t := h.m.tenants[1]
		return t.slot.Resting() && t.slot.Queued() == 0
	})
	h.set(func() { h.paused = false })
	held, applied := 0, []string{"1"}
	for i, reply := range replies {
		if r := <-reply; r.Status == OK {
			held, applied = held+len(r.Body), append(applied, fmt.Sprint(i+2))
		} else if r.Status != NotApplied {
			t.Errorf("a call got %v", r.Status)
		}
	}
	if held == 0 || held > 16<<20 {
		t.Errorf("they held %d bytes", held)
	}
	h.expect(strings.Join(applied, ","), all)
	h.await("all is repaid", func() bool { return node.Entries()[0] == 0 })
}

func TestRepeatsAndFailuresThatWaitForTheirCommitBorrowFromTheNode(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	h := withTable(t, Options{pool: &sqlite.Pool{Size: 1 << 30, Node: node}, MaxCallTime: time.Hour})
	const large, count = "SELECT zeroblob(700000)", "SELECT count(*) FROM t"
	long := counted + "SELECT count(*) FROM (SELECT i FROM n LIMIT 500000)" // which moves it to a reader
	outcome := func(key string, requests ...string) Status {
		return (<-h.keyed(key).send(append(requests, closeStream)...)).Status
	}
	outcomes := func() [3]Status {
		return [3]Status{
			outcome("k", insertTwo, large),
			outcome("k", slices.Repeat([]string{`{"type":"get_autocommit"}`}, 2400)...),
			outcome("fails", long, large, "nonsense"),
		}
	}
	outcome("k", insertTwo, large)

	node.Book(700 << 20)
	if got := outcomes(); got != [3]Status{Unknown, NotApplied, NotApplied} {
		t.Errorf("without room, a repeat, a mismatch and a failed read got %v", got)
	}
	node.Repay(700 << 20)
	if got := outcomes(); got != [3]Status{OK, OK, OK} {
		t.Errorf("with room they got %v", got)
	}
	h.expect("2", count)
	h.await("all is repaid", func() bool { return node.Entries()[0] == 0 })
}

func TestAParkedTransactionDoesNotKeepOthersReadsOut(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	h := withSmallAccount(t, Options{
		pool: &sqlite.Pool{Size: 1 << 30, Node: node}, TransactionTimeout: time.Hour, IdleTimeout: time.Hour,
	})
	keeper, other := h.client(), h.clientOf(2)
	keeper.expect("ok ok", "BEGIN", megabytes(10))
	other.expect("ok", megabytes(10)) // which parks it
	aDayPasses := func() { h.atRest(func(t *tenant) { t.hoarding.lookedAt -= 24 * time.Hour }) }
	aDayPasses()
	keeper.expect("1", "SELECT 1")

	node.Book(700 << 20)
	other.expect("not_applied", "SELECT length(randomblob(9000000))")
	aDayPasses()
	keeper.expect("NOT_APPLIED", "SELECT 1")
}

func TestATransactionDoesNotKeepMostOfWhatABusyNodeLends(t *testing.T) {
	node := memory.NewAccount(128 << 20) // which lends 32 MiB
	h := newFake(t, Options{
		pool: &sqlite.Pool{Size: 1 << 30, Node: node}, TransactionTimeout: time.Hour, MaxCallTime: time.Hour,
		IdleTimeout: time.Hour,
	})
	h.pool = pages.NewPool(disk.NewMem(nil), pages.Options{Node: node})
	h.expect("ok", "CREATE TABLE bulk(b)")
	keeper := h.client()
	refusedForADay := func() {
		node.Borrow(0, 1<<30)
		h.atRest(func(t *tenant) { t.hoarding.lookedAt -= 24 * time.Hour })
	}
	keeper.expect("ok ok", "BEGIN", megabytes(8))
	refusedForADay()
	keeper.expect("ok", megabytes(12))
	refusedForADay()
	keeper.expect("NOT_APPLIED", "SELECT 1")
}

func TestTransactionsDoNotKeepTogetherMostOfWhatABusyNodeLends(t *testing.T) {
	node := memory.NewAccount(256 << 20) // which lends 64 MiB
	h := newFake(t, Options{
		pool: &sqlite.Pool{Size: 1 << 30, Node: node}, TransactionTimeout: time.Hour, MaxCallTime: time.Hour,
		IdleTimeout: time.Hour,
	})
	h.pool = pages.NewPool(disk.NewMem(nil), pages.Options{Node: node})
	keeper, other := h.client(), h.clientOf(2)
	refusedForADay := func() {
		node.Borrow(0, 1<<30)
		h.atRest(func(t *tenant) { t.hoarding.lookedAt -= 24 * time.Hour })
	}
	other.expect("ok ok ok", "CREATE TABLE bulk(b)", "BEGIN", megabytes(18))
	keeper.expect("ok ok ok", "CREATE TABLE bulk(b)", "BEGIN", megabytes(16))
	refusedForADay()
	keeper.expect("ok", megabytes(4)) // which makes it the larger
	refusedForADay()
	keeper.expect("NOT_APPLIED", "SELECT 1")
	other.expect("ok", "COMMIT")
}
