package database

import (
	"bytes"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/stock"
)

func TestTheServerlessClientBindsNoNamesByPosition(t *testing.T) {
	t.Parallel()
	const one, two = `{"type":"integer","value":"1"}`, `{"type":"integer","value":"2"}`
	const byPosition, byName = `"args":[` + one + "," + two + "]", `"named_args":[{"name":"b","value":` + two + `},{"name":"a","value":` + one + "}]"
	h := newFake(t, Options{})
	for _, c := range []struct {
		from      stock.Client
		kind      Kind
		sql, args string
		refused   bool
	}{
		{stock.Serverless, Cursor, "SELECT :a, :b", byPosition, true},
		{stock.Serverless, Cursor, "SELECT ?, $b", byPosition, true},
		{stock.Serverless, Cursor, "SELECT :a, :b", byName, false},
		{stock.Serverless, Cursor, "SELECT ?, ?", byPosition, false},
		{stock.Serverless, Cursor, "SELECT ?2, ?1", byPosition, false},
		{stock.Serverless, Cursor, "SELECT :a, :a", `"args":[` + one + "]", false},
		{stock.Serverless, PipelineV3, "SELECT :a, :b", byPosition, false},
		{stock.Native, Cursor, "SELECT :a, :b", byPosition, false},
	} {
		batch := `"batch":{"steps":[{"stmt":{"sql":` + quote(c.sql) + "," + c.args + "}}]}"
		call := []byte("{" + batch + "}")
		if c.kind != Cursor {
			call = body("", `{"type":"batch",`+batch+"}")
		}
		got := string((<-h.submit(Call{Kind: c.kind, Body: c.from.Sign(call)})).Body)
		if strings.Contains(got, stock.CodeMisuse) != c.refused || strings.Contains(got, `"value":"1"`) == c.refused {
			t.Errorf("%+v got %s", c, got)
		}
	}
}

func TestTheServerlessClientsMigrationSetsOffNoAction(t *testing.T) {
	t.Parallel()
	const write, remove, fill = "BEGIN IMMEDIATE;", "DELETE FROM p WHERE id = 1;", "INSERT INTO p VALUES (1, 'b');"
	for script, refused := range map[string]bool{
		write + "CREATE TABLE x AS SELECT * FROM p; DELETE FROM p; INSERT INTO p SELECT * FROM x;": true,
		write + "UPDATE p SET id = 2; ALTER TABLE p ADD COLUMN note;":                              true,
		write + remove + fill: true,
		write + "WITH o AS (SELECT 1) DELETE FROM main.[P] WHERE id IN o;" + fill: true,
		write + "INSERT OR REPLACE INTO p VALUES (1, 'b');":                       true,
		write + remove: true,
		write + "INSERT INTO p VALUES (2, replace('a', 'a', 'b'));" + remove: true,

		write + "DELETE FROM c;" + remove:                            false,
		"BEGIN DEFERRED;" + remove:                                   false,
		write + "CREATE TABLE x (a); DELETE FROM c;" + remove + fill: false,
		"BEGIN DEFERRED; CREATE TABLE x (a);" + remove + fill:        false,
	} {
		h := newFamily(t, "CASCADE ON UPDATE SET NULL")
		c := h.client()
		c.expectFrom(stock.Serverless, "ok", keysOn) // which migrate() would override
		steps := strings.Split(script+"COMMIT", ";")
		got := (<-h.submit(Call{Kind: PipelineV3, Body: stock.Serverless.Sign(body(c.baton, batchOf(steps...)))})).Body
		if bytes.Contains(got, []byte("migrate()")) != refused {
			t.Errorf("%s got %s", script, got)
		}
		h.expect(map[bool]string{true: "1", false: "0"}[refused], "SELECT count(p) FROM c")
	}
}

func TestNorDoesItOnACursor(t *testing.T) {
	t.Parallel()
	h := newFamily(t, "CASCADE")
	const batch = `{"batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"}},{"stmt":{"sql":"DELETE FROM p"}},{"stmt":{"sql":"COMMIT"}},{"stmt":{"sql":"SELECT 1"}}]}}`
	<-h.submit(Call{Kind: Cursor, Body: stock.Serverless.Sign([]byte(batch))})
	h.expect("1", "SELECT count(*) FROM c")
}
