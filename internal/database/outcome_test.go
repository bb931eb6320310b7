package database

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	countKeys = "SELECT count(*) FROM libsql_flotilla_keys"
	longRead  = counted + "SELECT count(*) FROM (SELECT i FROM n LIMIT 300000)"
)

// Each call changes nothing at first, and would once t is empty and u exists.
func TestAKeysFirstResultIsFinal(t *testing.T) {
	const onError = `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"SELECT * FROM gone"}},` +
		`{"condition":{"type":"error","step":0},"stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}}`
	for name, c := range map[string]struct {
		want     string
		requests []string
	}{
		"a constraint":           {"SQLITE_CONSTRAINT", []string{"INSERT INTO t VALUES (1)"}},
		"a missing table":        {"SQLITE_ERROR", []string{"INSERT INTO u VALUES (1)"}},
		"a script":               {"SQLITE_ERROR", []string{sequence("INSERT INTO u VALUES (1)")}},
		"a failed read":          {"SQLITE_ERROR", []string{"SELECT * FROM u"}},
		"an error on a snapshot": {"300000 SQLITE_ERROR", []string{longRead, counted + "DELETE FROM u"}},
		"after a long read":      {"300000 SQLITE_ERROR", []string{longRead, "DELETE FROM u"}},
		"nothing to do":          {"ok", []string{"DROP TABLE IF EXISTS u"}},
		"a step not taken":       {"ok", []string{onError}},
		"a failure of the whole": {"SQLITE_FULL", []string{
			"INSERT INTO u0 VALUES (1) RETURNING randomblob(2000000)"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{})
			h.expect("ok ok", "CREATE TABLE gone(a)", "CREATE TABLE u0(a)")
			h.set(func() { h.settings.MaxSize = 1 << 20 })
			call := append(c.requests, closeStream)
			h.keyed("k").expect(c.want+" ok", call...)

			h.set(func() { h.settings.MaxSize = 0 })
			h.expect("ok", sequence("DELETE FROM t; DROP TABLE gone; CREATE TABLE u AS SELECT 7 a"))
			h.depose(nil, false)
			h.keyed("k").expect(c.want+" ok", call...)
			h.expect("ok 7 ok", all, "SELECT a FROM u", "SELECT a FROM u0")
		})
	}
}

func TestOnlyASuccessfulReadRecordsNoKey(t *testing.T) {
	h := withTable(t, Options{})
	k := h.keyed("k")
	k.expect("1 ok", all, closeStream)
	k.expect("300000 ok", longRead, closeStream)
	k.expect("ok ok", `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN READONLY"}},`+
		`{"stmt":{"sql":"COMMIT"}},`+
		`{"condition":{"type":"error","step":1},"stmt":{"sql":"ROLLBACK"}}]}}`, closeStream)
	k.expect("bad_request", "BEGIN", "DELETE FROM t")
	k.call.ReadOnly = true
	k.expect("SQLITE_READONLY ok", "DELETE FROM t", closeStream)
	k.call.ReadOnly = false
	k.expect("ok ok", "DELETE FROM t", closeStream)
	h.expect("1", countKeys)
}

func TestAnErrorThatCannotBeRecordedIsNotGiven(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.writeErr = multiraft.ErrDiskFull })
	h.keyed("k").expect("not_applied", "INSERT INTO u VALUES (1)", closeStream)
	h.keyed("k").expect("not_applied", longRead, "INSERT INTO u VALUES (1)", closeStream)
	h.keyed("k").expect("not_applied", longRead, counted+"INSERT INTO u VALUES (1)", closeStream)
	h.keyed("k").expect("1 ok", all, closeStream)

	// Errors fill no more of a full database than leaves room for a call that changes something.
	h.set(func() { h.writeErr, h.settings.MaxSize = nil, 1 })
	for n := 0; ; n++ {
		k := h.keyed(fmt.Sprint(n))
		got := k.read(k.send("DELETE FROM "+strings.Repeat("u", maxMessage), closeStream))
		if got == "not_applied" {
			break
		} else if !strings.HasPrefix(got, "SQLITE_") || n > int(keys.AfterChange)/maxMessage {
			t.Fatalf("call %d got %s", n, got)
		}
	}
	h.keyed("k").expect(strings.Repeat("x", 5000)+" ok",
		"DELETE FROM t RETURNING printf('%.5000c', 'x')", closeStream)
}

func TestAKeyedErrorWaitsForAnOpenTransaction(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a, k := h.client(), h.keyed("k")
	a.expect("ok ok", "BEGIN", "CREATE TABLE u(a)")
	failed := k.send("SELECT * FROM u", closeStream)
	h.awaitWriters(1)
	a.expect("ok", "COMMIT")
	k.check(failed, "SQLITE_ERROR ok")
	k.expect("SQLITE_ERROR ok", "SELECT * FROM u", closeStream)
}

func TestARepeatDoesNotShareAnOpenTransactionsMemory(t *testing.T) {
	h := withTable(t, Options{MaxMemory: 16 << 20, TransactionTimeout: time.Hour})
	post := []string{"INSERT INTO t VALUES (2)", "SELECT printf('%.4000000c', 'x')", closeStream}
	first := <-h.keyed("k").send(post...)
	a := h.client()
	a.expect("ok ok ok", "CREATE TABLE bulk(b)", "BEGIN", counted+
		"INSERT INTO bulk SELECT zeroblob(100000) FROM n LIMIT 130")
	if repeat := <-h.keyed("k").send(post...); string(repeat.Body) != string(first.Body) {
		t.Errorf("the repeat got %.200s", repeat.Body)
	}
	a.expect("ok 130", "COMMIT", "SELECT count(*) FROM bulk")
}

func TestARepeatThatCannotReadItsRecordLearnsNothing(t *testing.T) {
	h := withTable(t, Options{})
	k, system := h.keyed("k"), &client{h: h, call: Call{System: true}}
	k.expect("ok ok", "DELETE FROM t", closeStream)
	system.expect("ok", "UPDATE libsql_flotilla_keys SET record = x'00'")
	k.expect("OUTCOME_UNKNOWN ok", "DELETE FROM t", closeStream)
}

// begin opens a transaction that adds 2 to t.
func (h *fakeHost) begin() *client {
	a := h.client()
	a.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (2)")
	return a
}

// again is the stream as it would be if the answer to its next call were lost.
func (c *client) again() *client { return &client{h: c.h, call: c.call, baton: c.baton} }

func TestACommittedTransactionIsNeverSaidToBeLost(t *testing.T) {
	for name, commit := range map[string][]string{
		"alone":             {"COMMIT"},
		"closing":           {"END", closeStream},
		"in a script":       {sequence("SELECT 1; COMMIT; SELECT 2")},
		"before another":    {"COMMIT", "BEGIN", "INSERT INTO t VALUES (9)"},
		"before a snapshot": {"COMMIT", "BEGIN READONLY"},
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{TransactionTimeout: time.Hour})
			a := h.begin()
			<-a.send(commit...)
			ask := func() {
				a.again().expect("ok ok", "COMMIT", closeStream)
				a.again().expect("TRANSACTION_COMMITTED 1,2", "ROLLBACK", all)
				a.again().expect("ok 1,2", sequence("COMMIT; SELECT 1"), all)
				b := a.again()
				b.expect("TRANSACTION_COMMITTED", all)
				b.expect("ok 1,2", "COMMIT", all)
			}
			ask()
			h.depose(nil, false)
			ask()
			h.depose(nil, false)
			other := h.client()
			other.expect("ok ok", "BEGIN", "DELETE FROM t")
			ask()
			other.expect("ok", "ROLLBACK")
		})
	}
}

func TestTheCallThatCommittedAndClosedGetsItsResultAgain(t *testing.T) {
	h := withTable(t, Options{})
	a := h.begin()
	first := <-a.send(insertRandom, "COMMIT", insertRandom, closeStream)
	h.depose(nil, false)
	repeat := <-a.send(insertRandom, "COMMIT", insertRandom, closeStream)
	if string(repeat.Body) != string(first.Body) || !repeat.Recorded {
		t.Errorf("first %s\nrepeat %s", first.Body, repeat.Body)
	}
	h.expect("4", "SELECT count(*) FROM t")
}

func TestACommitWithAnUnknownOutcomeIsSettledByTheNextLeader(t *testing.T) {
	for applied, want := range map[bool]string{true: "ok 1,2", false: "NOT_APPLIED NOT_APPLIED"} {
		h := withTable(t, Options{})
		a := h.begin()
		h.set(func() { h.paused = true })
		reply := a.send("COMMIT")
		h.awaitCommits(1)
		h.depose(multiraft.ErrUnknown, applied)
		a.check(reply, "unknown")
		a.again().expect(want, "COMMIT", all)
		h.keyed("takes the next row").expect("ok ok", "UPDATE t SET a = a", closeStream)
		a.expect(want, "COMMIT", all)
	}
}

func TestNoCommitIsRefusedUntilARescueWouldLeaveItOut(t *testing.T) {
	var directoryAnswers atomic.Bool
	h := withTable(t, Options{RecordTerms: func(uint64) error {
		if !directoryAnswers.Load() {
			return errors.New("it does not")
		}
		return nil
	}})
	a := h.begin()
	h.set(func() { h.paused = true })
	reply := a.send("COMMIT")
	h.awaitCommits(1)
	h.depose(multiraft.ErrUnknown, false)
	a.check(reply, "unknown")
	a.again().expect("unknown", "COMMIT")
	h.begin().expect("ok", "COMMIT") // no other call needs the directory
	directoryAnswers.Store(true)
	a.again().expect("NOT_APPLIED", "COMMIT")
}

func TestATransactionThatWasSaidToBeLostNeverCommits(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a := h.begin()
	old := a.again()
	a.expect("ok", "INSERT INTO t VALUES (3)")
	old.expect("ok", "ROLLBACK")
	a.expect("NOT_APPLIED", "COMMIT")
	h.expect("1", all)
}

func TestACommitsRowSkipsASummaryAndThenExpires(t *testing.T) {
	h := newFake(t, Options{KeyLifetime: time.Hour})
	h.install(1, foreignFile(t, fmt.Sprintf("CREATE TABLE t(a); %s; "+
		"INSERT INTO %s VALUES (%d, 1, 0, x'01')", keys.Create, keys.TableName, keys.SpanMask-1)))
	a := h.begin()
	a.again().expect("ok", "COMMIT")
	a.again().expect("ok", "COMMIT")

	h.age(2 * time.Hour)
	h.keyed("k").expect("ok ok", "UPDATE t SET a = a", closeStream)
	h.expect("1", countKeys)
	a.again().expect("ok", "COMMIT")
	a.again().expect("TRANSACTION_COMMITTED", "ROLLBACK")

	h.age(26 * time.Hour)
	h.keyed("next").expect("ok ok", "UPDATE t SET a = a", closeStream)
	for _, sql := range []string{"COMMIT", "ROLLBACK", "COMMIT", all} {
		a.expect("OUTCOME_UNKNOWN", sql)
	}
	a.expect("ok", closeStream)
}

func TestRecordingACommitLeavesTheStreamAsItWas(t *testing.T) {
	h := withTable(t, Options{})
	h.begin().expect("ok 2,1,1 SQLITE_AUTH", "COMMIT",
		"SELECT last_insert_rowid(), changes(), total_changes()", "DELETE FROM "+keys.TableName)
}

// refused is what a node answers that cannot reach the leader.
func (c *client) refused(want string, requests ...string) {
	c.h.tb.Helper()
	reply := make(chan Reply, 1)
	reply <- Reply{Body: Failure(Call{Body: body(c.baton, requests...)}, hrana.CodeNotApplied, "")}
	c.check(reply, want)
}

func TestARefusalDoesNotSayHowATransactionEnded(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	reads := h.client()
	reads.expect("ok", "BEGIN READONLY")
	reads.refused("NOT_APPLIED", "COMMIT")
	h.client().refused("NOT_APPLIED NOT_APPLIED", "BEGIN", "COMMIT")

	a := h.begin()
	a.expect("ok", `{"type":"store_sql","sql_id":1,"sql":"COMMIT"}`)
	a.again().refused("NOT_APPLIED", all)
	for _, end := range []string{
		"COMMIT", "/**/end", "ROLLBACK", "RELEASE s", sequence("SELECT 1; COMMIT"),
		`{"type":"execute","stmt":{"sql_id":1}}`,
		`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"COMMIT"}}]}}`,
	} {
		b := a.again()
		b.refused("OUTCOME_UNKNOWN", end)
		b.refused("OUTCOME_UNKNOWN", all)
	}
	a.again().expect("ok", "COMMIT")
	a.expect("TRANSACTION_COMMITTED", all)
	a.refused("OUTCOME_UNKNOWN", all)
	a.expect("ok", "COMMIT")
	a.refused("NOT_APPLIED", all)
}

func TestOnlyALoneCommitCanBeRepeatedBlindly(t *testing.T) {
	a := withTable(t, Options{}).begin()
	for want, calls := range map[bool][][]byte{
		true: {body(a.baton, "COMMIT"), body(a.baton, "END", closeStream)},
		false: {
			body("", "COMMIT"), body(a.baton, "ROLLBACK"), body(a.baton, sequence("COMMIT")),
			body(a.baton, "COMMIT", "DELETE FROM t"), body("forged", "COMMIT"),
		},
	} {
		for _, b := range calls {
			if c := (Call{Body: b}); c.OnlyCommits() != want {
				t.Errorf("%s: not %v", b, want)
			}
		}
	}
}

func TestWhatFollowsAnEmptyCommitIsNeverSaidToBeLost(t *testing.T) {
	const insert = "INSERT INTO t VALUES (2)"
	for name, call := range map[string][]string{
		"going on":       {"COMMIT", insert},
		"closing":        {"COMMIT", insert, closeStream},
		"in a script":    {sequence("COMMIT; " + insert)},
		"in the next":    {"END", "BEGIN", insert, "COMMIT"},
		"before another": {"COMMIT", insert, "BEGIN", "DELETE FROM t"},
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{TransactionTimeout: time.Hour})
			a := h.client()
			a.expect("ok 1", "BEGIN", all)
			<-a.send(call...)
			h.depose(nil, false)
			a.again().expect("ok 1,2", "COMMIT", all)
			a.again().expect("TRANSACTION_COMMITTED", "ROLLBACK")
		})
	}
}

func TestATransactionThatOnlyReadRecordsNothing(t *testing.T) {
	h := withTable(t, Options{})
	for _, end := range [][]string{{all, "COMMIT"}, {"COMMIT", closeStream}, {"ROLLBACK", all}} {
		a := h.client()
		a.expect("ok", "BEGIN")
		<-a.send(end...)
	}
	h.expect("SQLITE_ERROR", countKeys)
}

func TestAnErrorSaysIfItsStatementCommittedAnything(t *testing.T) {
	const mark = `"not_undone":true`
	h := withTable(t, Options{})
	h.expect("ok", sequence(`CREATE VIEW v AS SELECT 1 AS a;
		CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN
			INSERT INTO t SELECT new.a WHERE new.a > 0;
			SELECT RAISE(ABORT, 'no') WHERE new.a = 9;
			SELECT RAISE(FAIL, 'no');
		END`))
	for sql, kept := range map[string]bool{
		"INSERT INTO v VALUES (2)":              true,
		"INSERT OR FAIL INTO t VALUES (3), (1)": true,
		"INSERT INTO v VALUES (0)":              false,
		"INSERT INTO v VALUES (9)":              false,
		"INSERT OR FAIL INTO t VALUES (1), (9)": false,
		"INSERT INTO t VALUES (9), (1)":         false,
	} {
		reply := <-h.client().send(sql, closeStream)
		if strings.Contains(string(reply.Body), mark) != kept {
			t.Errorf("%s: %s", sql, reply.Body)
		}
	}
	h.expect("1,2,3", all)

	// The second step's error also speaks of the first.
	reply := <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[` +
		`{"stmt":{"sql":"INSERT INTO v VALUES (abs(random()))"}},{"stmt":{"sql":"INSERT INTO v VALUES (9)"}}]}}`)})
	if strings.Count(string(reply.Body), mark) != 2 {
		t.Errorf("got %s", reply.Body)
	}

	const steps = `{"steps":[{"stmt":{"sql":"INSERT INTO v VALUES (9)"}},` +
		`{"stmt":{"sql":"INSERT INTO v VALUES (abs(random()))"}}]}`
	for kind, bodies := range map[Kind][][]byte{
		Cursor: {[]byte(`{"batch":` + steps + `}`)},
		PipelineV3: {
			body("", `{"type":"batch","batch":`+steps+`}`),
			body("", sequence("INSERT INTO v VALUES (4)"), "INSERT INTO v VALUES (4)"),
		},
	} {
		for _, b := range bodies {
			got := string((<-h.submit(Call{Kind: kind, Body: b})).Body)
			for line := range strings.Lines(got) {
				if !json.Valid([]byte(line)) || strings.Count(got, mark) != 1 {
					t.Errorf("%s got %s", b, got)
				}
			}
		}
	}
}

// Two stock clients send it after a COMMIT in doubt, and throw its error in the place of that one's.
func TestARollbackOnANewStreamDeniesNoCommit(t *testing.T) {
	h := withTable(t, Options{})
	const autocommit = `{"type":"get_autocommit"}`
	for _, rollback := range []string{
		"ROLLBACK", sequence("rollback transaction;"),
		`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"ROLLBACK"}}]}}`,
	} {
		call := Call{Group: 1, Body: body("", rollback, autocommit, closeStream)}
		for _, response := range [][]byte{
			(<-h.client().send(rollback, autocommit, closeStream)).Body,
			Failure(call, hrana.CodeNotApplied, "no leader"),
		} {
			if got := string(response); !strings.Contains(got, hrana.CodeOutcomeUnknown) ||
				strings.Contains(got, hrana.CodeNotApplied) || strings.Contains(got, "SQLITE_") {
				t.Errorf("%s got %s", rollback, got)
			}
		}
	}
	h.expect("ok SQLITE_ERROR", insertTwo, "ROLLBACK")
	h.expect("SQLITE_ERROR", sequence("ROLLBACK; DELETE FROM t"))
	h.keyed("k").expect("SQLITE_ERROR ok", "ROLLBACK", closeStream)
	c := h.client()
	c.expect("1,2", all)
	c.expect("SQLITE_ERROR", "ROLLBACK")
}

// The calls are those of @tursodatabase/serverless, which keeps its stream and rolls back only once.
func TestAStreamGoesOnAfterARollbackInDoubt(t *testing.T) {
	const autocommit = `{"type":"get_autocommit"}`
	for _, commits := range []bool{false, true} {
		h := withTable(t, Options{})
		c := h.client()
		fail := func(requests ...string) hrana.Response {
			call := Call{Group: 1, Body: body(c.baton, requests...)}
			r, _ := hrana.ParseResponse(Failure(call, hrana.CodeNotApplied, "no leader"))
			c.baton = r.Baton
			return r
		}
		c.expect("ok ok", "BEGIN", insertTwo)
		rows, fate := "1", "ok"
		if commits {
			<-c.send("COMMIT")
			rows, fate = "1,2", stream.ErrCommitted.Code
		}
		h.depose(nil, false)
		fail(sequence("COMMIT"), autocommit)
		r := fail(sequence("ROLLBACK"), autocommit)
		if r.Answers[0].Err.Code != hrana.CodeOutcomeUnknown || !r.Answers[1].IsAutocommit {
			t.Errorf("the ROLLBACK got %+v", r.Answers)
		}
		abandoned := c.baton
		c.expect(fate, "ROLLBACK")

		c.baton = abandoned
		c.read(c.send(autocommit)) // a call without a statement changes nothing
		c.expect(rows, all)

		c.baton = abandoned
		if r := fail("BEGIN"); r.Answers[0].Err.Code != hrana.CodeNotApplied {
			t.Errorf("the next BEGIN got %+v", r.Answers)
		}
		c.expect("NOT_APPLIED", "COMMIT")
		c.expect("ok ok ok", "BEGIN", "INSERT INTO t VALUES (3)", "COMMIT")
		h.expect(rows+",3", all)
	}
}

func TestAFullResponseLetsItsBatchRollBack(t *testing.T) {
	h := withTable(t, Options{MaxResultSize: 4 << 10})
	steps := `{"stmt":{"sql":"BEGIN"}}`
	for i := range 500 {
		steps += fmt.Sprintf(`,{"condition":{"type":"ok","step":%d},"stmt":{"sql":"SELECT 1"}}`, i)
	}
	c := h.client()
	c.read(c.send(`{"type":"batch","batch":{"steps":[` + steps + `,{"stmt":{"sql":"ROLLBACK"}}]}}`))
	c.expect("ok ok", insertTwo, closeStream)
	h.expect("1,2", all)
}

func TestACursorThatFailsAsAWholeFailsItsFirstStep(t *testing.T) {
	call := Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":"SELECT 1"}}]}}`)}
	const failure = `"error":{"code":"NOT_APPLIED","message":"NOT_APPLIED: no leader"}}` + "\n"
	const want = `{"type":"step_error","step":0,` + failure + `{"type":"error",` + failure
	if got := Failure(call, hrana.CodeNotApplied, "no leader"); !strings.HasSuffix(string(got), want) {
		t.Errorf("got %s", got)
	}
}

// refuse fails a call as a node does that finds no leader.
func (c *client) refuse(requests ...string) hrana.Response {
	call := c.call
	call.Body = body(c.baton, requests...)
	r, _ := hrana.ParseResponse(Failure(call, hrana.CodeNotApplied, "no leader"))
	c.baton = r.Baton
	return r
}

const getAutocommit = `{"type":"get_autocommit"}`

// A client that is told otherwise leaves BEGIN out of its next batch.
func TestAStreamThatWillGoOnSaysThatItIsInAutocommitMode(t *testing.T) {
	for _, opening := range [][]string{
		{"BEGIN", insertTwo},
		{"BEGIN", "INSERT OR ROLLBACK INTO t VALUES (1)"},
		{"BEGIN TRANSACTION READONLY", all},
	} {
		for _, next := range []string{`{"type":"describe","sql":"SELECT 1"}`, "COMMIT"} {
			h := withTable(t, Options{})
			c := h.client()
			c.read(c.send(opening...))
			refused := c.refuse("ROLLBACK", getAutocommit)
			r, _ := hrana.ParseResponse((<-c.send(next, getAutocommit)).Body)
			if c.baton = r.Baton; !refused.Answers[1].IsAutocommit || !r.Answers[1].IsAutocommit {
				t.Errorf("after %q and %s, got %+v and %+v", opening, next, refused.Answers, r.Answers)
			}
			c.expect("ok ok ok", "BEGIN", "INSERT INTO t VALUES (3)", "COMMIT")
			h.expect("1,3", all)
		}
	}
}

func TestARollbackInDoubtCountsForNoLaterTransaction(t *testing.T) {
	h := withTable(t, Options{})
	c := h.client()
	c.expect("ok ok", "BEGIN", insertTwo)
	c.refuse("ROLLBACK", getAutocommit)
	c.expect("ok ok SQLITE_CONSTRAINT", "ROLLBACK", "BEGIN", "INSERT OR ROLLBACK INTO t VALUES (1)")
	c.expect("SQLITE_ABORT", insertTwo)
}

func TestAStreamThatHasGoneOnCommitsNoRestOfItsNextTransaction(t *testing.T) {
	h := withTable(t, Options{})
	c := h.client()
	c.expect("ok ok", "BEGIN", insertTwo)
	<-c.send("COMMIT")
	c.refuse("ROLLBACK", getAutocommit)
	c.expect("ok SQLITE_CONSTRAINT", "BEGIN", "INSERT OR ROLLBACK INTO t VALUES (1)")
	c.expect("SQLITE_ABORT ok", "INSERT INTO t VALUES (3)", "ROLLBACK")
	h.expect("1,2", all)
}

func TestWhateverMayEndAnAbandonedTransactionLearnsThatItCommitted(t *testing.T) {
	for _, question := range []string{"RELEASE s", "ROLLBACK TO s", "COMMIT TRANSACTION s"} {
		c := withTable(t, Options{}).client()
		c.expect("ok ok", "SAVEPOINT s", insertTwo)
		<-c.send("RELEASE s")
		c.refuse("ROLLBACK", getAutocommit)
		c.expect(stream.ErrCommitted.Code, question)
		c.expect("1,2", all)
	}
}

func TestStoredSQLCountsAsItsTextAfterARollbackInDoubt(t *testing.T) {
	const execute = `{"type":"execute","stmt":{"sql_id":1}}`
	store := func(sql string) string { return `{"type":"store_sql","sql_id":1,"sql":` + quote(sql) + `}` }
	for _, next := range []struct {
		requests []string
		want     string
	}{
		{[]string{execute}, "1,2"},
		{[]string{`{"type":"close_sql","sql_id":1}`, store("ROLLBACK"), execute}, "ok ok " + stream.ErrCommitted.Code},
		{[]string{`{"type":"close_sql","sql_id":1}`, execute, "COMMIT"}, "ok SQL_NOT_FOUND ok"},
	} {
		c := withTable(t, Options{}).client()
		c.expect("ok ok ok", store(all), "BEGIN", insertTwo)
		<-c.send("COMMIT")
		c.refuse("ROLLBACK", getAutocommit)
		c.expect(next.want, next.requests...)
	}
}

// Each call of a socket ends in a get_autocommit, which its client neither sent nor sees.
func TestASocketDoesNotGoOnAfterARollbackInDoubt(t *testing.T) {
	h := withTable(t, Options{})
	c := h.client()
	c.call.Kind = Socket
	c.expect("ok", "BEGIN")
	c.expect("ok", insertTwo)
	<-c.send("COMMIT")
	if r := c.refuse("ROLLBACK", getAutocommit); r.Answers[1].Err == nil {
		t.Errorf("the ROLLBACK got %+v", r.Answers)
	}
	c.expect(stream.ErrCommitted.Code, all)
	c.expect(stream.ErrCommitted.Code, "ROLLBACK")
}

// The batch is what libsql-client-go makes of several statements.
func TestABatchsOwnRollbackDoesNotFreeAnOuterTransaction(t *testing.T) {
	batch := func(first, second string) string {
		return `{"type":"batch","batch":{"steps":[{"stmt":{"sql":` + quote(first) + `}},` +
			`{"condition":{"type":"ok","step":0},"stmt":{"sql":` + quote(second) + `}},` +
			`{"condition":{"type":"not","cond":{"type":"ok","step":1}},"stmt":{"sql":"ROLLBACK"}}]}}`
	}
	const duplicate = "INSERT INTO t VALUES (1)"
	h := withTable(t, Options{})
	c := h.client()
	c.call.Kind = PipelineV2
	c.expect("ok ok", "BEGIN", batch(all, all))
	c.expect("ok SQLITE_ABORT ok", batch(all, duplicate), insertTwo, "ROLLBACK")

	c.expect("ok", "BEGIN")
	h.depose(nil, false)
	c.expect("ok", batch(all, all))
	c.expect("NOT_APPLIED ok", insertTwo, "ROLLBACK")

	for _, first := range []string{duplicate, "BEGIN"} {
		c.expect("ok ok SQLITE_ABORT ok", "BEGIN", batch(first, "COMMIT"), insertTwo, "ROLLBACK")
	}

	// These are the batch's own.
	c.expect("ok 1", batch("BEGIN", duplicate), all)
	c.expect("ok ok 1", "BEGIN", batch(all, "COMMIT"), all)

	// And this one has committed, which a ROLLBACK that succeeds would deny.
	c.expect("ok ok ok", "SAVEPOINT s", insertTwo, batch("RELEASE s", duplicate))
	c.expect("1,2 SQLITE_ERROR", all, "ROLLBACK")
}

func TestOneBatchOfASocketCanUseAllThatItStores(t *testing.T) {
	c := withTable(t, Options{}).client()
	c.call.Kind = Socket
	var requests []string
	for i := range 3 {
		requests = append(requests, fmt.Sprintf(`{"type":"store_sql","sql_id":%d,"sql":"SELECT 7 --%s"}`,
			i, strings.Repeat("x", 1_000_000)))
	}
	c.expect("ok ok ok 7 ok", append(requests, `{"type":"execute","stmt":{"sql_id":2}}`, closeStream)...)
}

func TestAnEndedTransactionTakesNoROLLBACKWithMoreBehindIt(t *testing.T) {
	const both = "ROLLBACK; INSERT INTO t VALUES (3)"
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a := h.client()
	a.expect("ok ok", `{"type":"store_sql","sql_id":1,"sql":"`+both+`"}`, "BEGIN")
	a.baton = string(stream.MarkGap([]byte(a.baton)))
	a.expect("NOT_APPLIED NOT_APPLIED", both, `{"type":"execute","stmt":{"sql_id":1}}`)
	a.expect("ok 1", "ROLLBACK; ; -- alone", all)
}

func TestABatonFromBeforeARescueOrANewSecretLeavesItsTransactionInDoubt(t *testing.T) {
	h, old := withTable(t, Options{}), stream.NewCodec([]byte("the old secret"), nil)
	for sql, want := range map[string]string{"COMMIT": "OUTCOME_UNKNOWN", "ROLLBACK": "OUTCOME_UNKNOWN", "SELECT 1": BadRequest.String()} {
		c := h.client()
		c.baton = string(old.Encode(&stream.State{Step: stream.Step{Txn: 1, CommitRow: 1}}, 1))
		c.expect(want, sql)
	}
}
