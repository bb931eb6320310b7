package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestAllOfSQLite(t *testing.T) {
	needFullBuild(t)
	h := withTable(t, Options{})
	for _, c := range [][2]string{
		{"1,1.5,é,x00ff,null,,x", "SELECT 1, 1.5, 'é', x'00ff', NULL, '', x''"},
		{"2", "INSERT INTO t VALUES (2) RETURNING a"},
		{"7", `SELECT '{"a":7}' ->> '$.a'`},
		{"7,ab", "SELECT jsonb('[7]') ->> 0, concat('a', 'b')"},
		{"2,3,8,3,2,null,null,3", "SELECT ceil(1.5), floor('3'), pow(2, 3), log(2, 8), log(100), " +
			"ln(0), sqrt('x'), trunc(pi())"},
		{"ok", "CREATE VIRTUAL TABLE docs USING fts5(body)"},
		{"ok", "CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO docs VALUES (new.a); END;"},
		{"ok", "INSERT INTO t VALUES ('red fox')"},
		{"red fox", "SELECT body FROM docs WHERE docs MATCH 'fox'"},
		{"ok", "CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1)"},
		{"ok", "ALTER TABLE t ADD COLUMN b"},
		{"ok", "ALTER TABLE t RENAME COLUMN b TO my_flotilla_ships"},
		{"1,null", "SELECT * FROM t LIMIT 1"},
		{"ok", "ANALYZE"},
		{"ok", "REINDEX"},
		{"ok", "/* tidy */ VACUUM;"},
		{"ok", "PRAGMA user_version = 3"},
		{"3", "PRAGMA user_version"},
		{"a,my_flotilla_ships", "SELECT name FROM pragma_table_info('t')"},
		{"1", "SELECT datetime('now') > '2020'"},
		{"ok", "PRAGMA integrity_check"},
		{"SQLITE_ERROR", "SELEKT"},
		{"SQLITE_CONSTRAINT", "INSERT INTO t(a) VALUES (1)"},
		{"SQL_NO_STATEMENT", " ; -- nothing"},
		{"SQL_MANY_STATEMENTS", "SELECT 1; SELECT 2"},
		{"ARGS_INVALID", "SELECT ?"},
	} {
		h.expect(c[0], c[1])
	}
	h.expect("ok ok ok ok ok 3", "SAVEPOINT a", "DELETE FROM t", "ROLLBACK TO a", "RELEASE a",
		"DROP TABLE docs", "SELECT count(*) FROM t")
}

func TestArguments(t *testing.T) {
	h := newFake(t, Options{})
	const one, two = `{"type":"integer","value":"1"}`, `{"type":"text","value":"b"}`
	stmt := func(sql, args, name string) string {
		if name != "" {
			name = `{"name":"` + name + `","value":` + two + "}"
		}
		return `{"type":"execute","stmt":{"sql":"` + sql + `","args":[` + args +
			`],"named_args":[` + name + "]}}"
	}
	h.expect("b,1", stmt("SELECT ?2, ?1", one+","+two, ""))
	h.expect("b b", stmt("SELECT :x", "", "x"), stmt("SELECT @x", "", "@x"))
	h.expect("1,b", stmt("SELECT ?, $x", one, "x"))
	h.expect("text", stmt("SELECT typeof(?)", `{"type":"text","value":""}`, ""))
	h.expect("blob", stmt("SELECT typeof(?)", `{"type":"blob","base64":""}`, ""))
	h.expect("ARGS_INVALID ARGS_INVALID ARGS_INVALID",
		stmt("SELECT 1", one, ""), stmt("SELECT :x, :y", "", "x"), stmt("SELECT 1", "", "x"))
}

func TestBatchAndCursor(t *testing.T) {
	h := withTable(t, Options{})
	reply := <-h.submit(Call{Body: hrana.Steps(hrana.SQL("BEGIN"),
		hrana.SQL("INSERT INTO t VALUES (?)", 2), hrana.SQL("INSERT INTO t VALUES (?)", 1),
		hrana.SQL("COMMIT"))})
	if _, err := hrana.ParseSteps(reply.Body); err == nil {
		t.Error("a duplicate was inserted")
	}
	h.expect("1", all)

	reply = <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[
		{"stmt":{"sql":"UPDATE t SET a = 5 RETURNING a"}},
		{"stmt":{"sql":"DELETE FROM t"},"condition":{"type":"error","step":0}},
		{"stmt":{"sql":"SELEKT"},"condition":{"type":"is_autocommit"}}]}}`)})
	lines := strings.Split(strings.TrimSpace(string(reply.Body)), "\n")
	want := []string{`"baton":"`, "step_begin", `"5"`, `"affected_row_count":1`, `"step":2`}
	for i := range want {
		if len(lines) != len(want) || !strings.Contains(lines[i], want[i]) {
			t.Fatalf("line %d lacks %s:\n%s", i, want[i], reply.Body)
		}
	}
}

func TestSequenceStopsAtAnError(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("SQLITE_ERROR ok 1,2",
		sequence("INSERT INTO t VALUES (2);; SELECT 1; SELEKT; INSERT INTO t VALUES (3)"),
		sequence("-- nothing"), all)
}

func TestDescribeSeesTheCurrentSchema(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("1 ok", "SELECT * FROM t", "ALTER TABLE t ADD COLUMN fresh TEXT")
	const describe = `{"type":"describe","sql":"SELECT * FROM t"}`
	for _, request := range []string{describe, "SELECT * FROM t"} {
		if r := <-h.client().send(request); !strings.Contains(string(r.Body), "fresh") {
			t.Errorf("%s: %s", request, r.Body)
		}
	}
	h.expect("ok 1", `{"type":"describe","sql":"PRAGMA foreign_keys=off"}`, "PRAGMA foreign_keys")
}

func TestStreamStateTravelsInTheBaton(t *testing.T) {
	h := withTable(t, Options{})
	const state = "SELECT last_insert_rowid(), changes(), total_changes(), " +
		"* FROM pragma_foreign_keys"
	const stored = `{"type":"execute","stmt":{"sql_id":7}}`
	a := h.client()
	a.expect("ok ok ok ok", "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3), (4)",
		"PRAGMA foreign_keys = off", `{"type":"store_sql","sql_id":7,"sql":"SELECT 9"}`)
	h.expect("0,0,0,1 SQL_NOT_FOUND ok", state, stored, "DELETE FROM t")
	h.depose(nil, false)
	a.expect("4,2,3,0 9", state, stored)
	a.expect("ok SQL_NOT_FOUND", `{"type":"close_sql","sql_id":7}`, stored)
	a.expect("ok STREAM_CLOSED", closeStream, "SELECT 1")
	if a.baton != "" {
		t.Error("a closed stream has a baton")
	}
}

func TestForeignKeyFlagsDoNotLeak(t *testing.T) {
	h := withTable(t, Options{})
	const orphan = "INSERT INTO child VALUES (99)"
	h.expect("ok", "CREATE TABLE child(a REFERENCES t(a))")
	for range 2 {
		h.expect("ok ok", "PRAGMA foreign_keys = off", orphan)
		h.expect("SQLITE_CONSTRAINT", orphan)
		h.expect("SQL_MANY_STATEMENTS", "PRAGMA foreign_keys = off; SELECT 1")
		h.expect("SQLITE_CONSTRAINT", orphan)
		h.expect("ok", "PRAGMA defer_foreign_keys = on")
		h.expect("ok SQLITE_CONSTRAINT ok", "BEGIN", orphan, "ROLLBACK")
	}
}

func TestDeferredForeignKeysLastUntilTheStreamsNextTransactionEnds(t *testing.T) {
	h := withTable(t, Options{})
	const orphan = "INSERT INTO child VALUES (99)"
	h.expect("ok", "CREATE TABLE child(a REFERENCES t(a))")
	a := h.client()
	a.expect("ok", "PRAGMA defer_foreign_keys = on")
	h.expect("ok SQLITE_CONSTRAINT ok", "BEGIN", orphan, "ROLLBACK")
	a.expect("1", "PRAGMA defer_foreign_keys")
	a.expect("ok", "BEGIN")
	a.expect("ok SQLITE_CONSTRAINT ok", orphan, "COMMIT", "ROLLBACK")
	a.expect("ok SQLITE_CONSTRAINT ok", "BEGIN", orphan, "ROLLBACK")
}

func TestStatementCompiledWhileKeysWereDeferredIsNotReused(t *testing.T) {
	const orphan = "INSERT INTO child VALUES (99)"
	for _, cachedBefore := range []bool{false, true} {
		h := withTable(t, Options{})
		h.expect("ok", "CREATE TABLE child(a REFERENCES t(a))")
		if cachedBefore {
			h.expect("SQLITE_CONSTRAINT", orphan)
		}
		a := h.client()
		a.expect("ok ok", "BEGIN", "PRAGMA defer_foreign_keys = on")
		a.expect("ok ok", orphan, "ROLLBACK")
		h.expect("ok SQLITE_CONSTRAINT 0 ok", "BEGIN", orphan, "SELECT count(*) FROM child", "COMMIT")
	}
}

func TestBatonsCannotBeForgedOrMoved(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	a.expect("1", all)
	for i := range a.baton {
		forged := []byte(a.baton)
		forged[i] ^= 1
		(&client{h: h, baton: string(forged)}).expect("bad_request", all)
	}
	a.call.Group = 2
	a.expect("bad_request", "SELECT 1")
}

func TestFailure(t *testing.T) {
	for _, c := range []struct {
		want, baton string
		body        []byte
	}{
		{"X X", "b~", body("b", all, `{"type":"store_sql","sql_id":1,"sql":"x"}`)},
		{"X", "b~", body("b~", all)},
		{"X ok", "", body("b", all, closeStream)},
		{"X", "", []byte("{")},
	} {
		reply := make(chan Reply, 1)
		reply <- Reply{Body: Failure(Call{Body: c.body}, "X", "x")}
		a := &client{h: &fakeHost{tb: t}}
		if a.check(reply, c.want); a.baton != c.baton {
			t.Errorf("%s: baton %q", c.body, a.baton)
		}
	}
}
