package database

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// SQLite allows a name after TRANSACTION, and ignores it.
func TestANamedRollbackIsARollback(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	a.expect("ok ok", "BEGIN", insertTwo)
	again, commit := *a, *a
	a.expect("ok 1", "ROLLBACK TRANSACTION posting", all)
	again.expect("ok", "ROLLBACK TRANSACTION posting")
	commit.expect("NOT_APPLIED", "COMMIT")
}

func TestColumnNamesFollowARolledBackAlter(t *testing.T) {
	h := newFake(t, Options{})
	h.expect("ok ok",
		"CREATE TABLE entry(debit, credit, memo)", "INSERT INTO entry VALUES (100, 0, 'rent')")
	const (
		entries = "SELECT * FROM entry"
		// It is long, but in so few instructions that the next statement is the one to be stopped.
		slow = "SELECT length(hex(randomblob(20000000))) FROM entry"
	)
	h.expect("ok ok 40000000 0,rent ok",
		"BEGIN", "ALTER TABLE entry DROP COLUMN debit", slow, entries, "ROLLBACK")
	h.expect("40000000 100,0,rent ok", slow, entries, closeStream)

	for range 2 {
		response, err := hrana.ParseResponse((<-h.client().send(entries, closeStream)).Body)
		if err != nil {
			t.Fatal(err)
		}
		var names []string
		for _, c := range response.Answers[0].Result.Cols {
			names = append(names, c.Name)
		}
		if got := fmt.Sprint(names); got != "[debit credit memo]" {
			t.Errorf("the columns are %s", got)
		}
	}
}

// An R-tree keeps a statement of its own running, so an interruption would outlast its target.
func TestExplainingAWriteLeavesItsTransactionAlone(t *testing.T) {
	h := withTable(t, Options{})
	const insert = "INSERT INTO r VALUES (NULL, 1, 2)"
	h.expect("ok ok", "CREATE VIRTUAL TABLE r USING rtree(id, a, b)", insert)
	h.expect("ok ok ok ok ok 1,2",
		"BEGIN", insert, sequence("EXPLAIN QUERY PLAN UPDATE t SET a = 1"), insertTwo, "COMMIT", all)
}

// The work grows with the product of a stored text's length and the steps that name it. None of these
// calls would end within minutes if nothing looked at the clock.
func TestStoredSQLIsOnTheClock(t *testing.T) {
	h := withTable(t, Options{})
	const step = `{"stmt":{"sql_id":1}}`
	store := `{"type":"store_sql","sql_id":1,"sql":"` + strings.Repeat(";", 1_000_000) + `"}`
	many := func(s string) string { return strings.Repeat(s+",", 60_000) + s }
	batch := func(step string) string { return `{"type":"batch","batch":{"steps":[` + many(step) + "]}}" }
	lost := h.client()
	lost.expect("ok ok", "BEGIN", insertTwo)
	h.limitCalls(100 * time.Millisecond)
	h.depose(nil, false)
	baton := lost.baton

	for name, call := range map[string]func(){
		"run": func() { <-h.client().send(store, batch(step)) },
		"skipped": func() {
			<-h.client().send(store, batch(`{"condition":{"type":"not","cond":{"type":"is_autocommit"}},`+step[1:]))
		},
		"as a script":           func() { <-h.client().send(store, many(`{"type":"sequence","sql_id":1}`)) },
		"described":             func() { <-h.client().send(store, many(`{"type":"describe","sql_id":1}`)) },
		"in a lost transaction": func() { <-lost.send(store, batch(step)) },
		"refused":               func() { Failure(Call{Body: body(baton, store, batch(step))}, "", "") },
	} {
		var done atomic.Bool
		go func() { call(); done.Store(true) }()
		for began := machine.CPUTime(); !done.Load(); time.Sleep(10 * time.Millisecond) {
			if machine.CPUTime()-began > 30*time.Second {
				t.Fatalf("%s, it goes on", name)
			}
		}
	}
}

func TestTextThatIsNotUTF8IsNotReturnedChanged(t *testing.T) {
	const latin, refusal = "CAST(x'4dfc6c6c6572' AS TEXT)", "SQLITE_MISMATCH"
	h := withTable(t, Options{})
	h.expect(refusal+" 1", "INSERT INTO t VALUES ("+latin+") RETURNING a", all)
	h.expect("ok ok "+refusal+" SQLITE_ABORT ok 1", "BEGIN", "INSERT INTO t VALUES (2)",
		"UPDATE t SET a = 3 WHERE a = 2 RETURNING "+latin, "COMMIT", "ROLLBACK", all)
	h.expect("ok ok "+refusal+" ok", "BEGIN", "INSERT INTO t VALUES ("+latin+")", all, "COMMIT")
	h.expect(refusal+" 31,4DFC6C6C6572 \uFFFD", all, "SELECT hex(a) FROM t ORDER BY a", "SELECT char(65533)")
}

// A program shows a blob as text, and is no query that could cast it.
func TestAStatementWithABlobCanBeExplained(t *testing.T) {
	c := withTable(t, Options{}).client()
	if got := c.read(c.send("EXPLAIN SELECT x'ff'")); !strings.Contains(got, "Blob") {
		t.Error(got)
	}
}

func TestHalfASurrogatePairFailsOnlyItsStatement(t *testing.T) {
	const insert, half = `{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES `, `{"type":"text","value":"\ud83d"}`
	h := withTable(t, Options{})
	for _, request := range []string{
		insert + `('\ud83d')"}}`, insert + `(?)","args":[` + half + `]}}`,
		insert + `(:a)","named_args":[{"name":"a","value":` + half + `}]}}`,
		`{"type":"sequence","sql":"DELETE FROM t; SELECT '\ude00'"}`,
		`{"type":"store_sql","sql_id":1,"sql":"SELECT '\ud83d'"}`,
	} {
		for range 100 { // so that its shape is learned
			h.expect("ok ok SQLITE_MISMATCH 1,2 ok", "BEGIN", insertTwo, request, all, "ROLLBACK")
		}
	}
}
