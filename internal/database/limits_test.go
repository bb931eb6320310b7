package database

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// deepView returns a view with an expression that is nested so deep.
func deepView(depth int) string {
	query := "SELECT 1"
	for ; depth > 0; depth -= 900 {
		query = "SELECT (SELECT * FROM (" + query + "))" + strings.Repeat("+1", min(depth, 900))
	}
	return "CREATE VIEW v AS " + query
}

// largestAccepted finds by bisection the largest n for which a database takes script(n), and
// returns that database.
func largestAccepted(t *testing.T, o Options, limit int, script func(n int) string) *fakeHost {
	var best *fakeHost
	for low, high := 0, limit; high-low > 1; {
		h, n := withTable(t, o), (low+high)/2
		if c := h.client(); c.read(c.send(sequence(script(n)))) == "ok" {
			best, low = h, n
		} else {
			h.expect("1", all)
			high = n
		}
	}
	if best == nil {
		t.Fatal("nothing was accepted")
	}
	return best
}

func TestNoAcceptedSchemaKeepsADatabaseFromOpening(t *testing.T) {
	deep := func(definition string) func(int) string {
		return func(n int) string {
			return fmt.Sprintf(definition, strings.TrimPrefix(deepView(n), "CREATE VIEW v AS "))
		}
	}
	wide := func(definition string) func(int) string {
		return func(n int) string {
			script, list := "BEGIN;", strings.Repeat("1,", 4000)+"1"
			for i := range n {
				script += fmt.Sprintf(definition, i, list) + ";"
			}
			return script + "COMMIT"
		}
	}
	for name, c := range map[string]struct {
		limit  int
		script func(int) string
	}{
		"deep view":     {40000, deepView},
		"deep trigger":  {40000, deep("CREATE TRIGGER g AFTER DELETE ON t BEGIN %s; END")},
		"many views":    {64, wide("CREATE VIEW v%d AS SELECT 1 IN (%s)")},
		"many checks":   {64, wide("CREATE TABLE u%d(a CHECK (a IN (%s)))")},
		"many indexes":  {64, wide("CREATE INDEX i%d ON t(a) WHERE a IN (%s)")},
		"added columns": {48, wide("ALTER TABLE t ADD g%d AS (a IN (%s))")},
		"statistics": {32, func(n int) string {
			return fmt.Sprintf("ANALYZE; INSERT INTO sqlite_stat1 "+
				"VALUES ('t', NULL, printf('%%.*c', %d, '1'))", n<<19)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := largestAccepted(t, Options{MaxMemory: 48 << 20}, c.limit, c.script)
			h.depose(nil, false)
			h.expect("1", all)
			h.expect("ok 1 ok", "BEGIN READONLY", all, "COMMIT")
			reader := h.client()
			reader.expect("ok 1", "BEGIN READONLY", all)
			reader.expect("1 ok", all, closeStream)
			if _, err := imported(t, h.export()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAStatementThatHasCommittedCanStillBeStopped(t *testing.T) {
	h := withTable(t, Options{})
	h.limitCalls(300 * time.Millisecond)
	h.expect("SQLITE_INTERRUPT SQLITE_INTERRUPT", "INSERT INTO t VALUES (2)",
		"SELECT (SELECT count(*) FROM pragma_optimize(0x10002)), ("+endless+")")
	h.limitCalls(time.Hour)
	h.expect("1", all)
}

func TestAHiddenWriteOnAReaderMovesToTheWriter(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("300000 ok 1", counted+"SELECT count(*) FROM (SELECT i FROM n LIMIT 300000)",
		"PRAGMA optimize(0x10002)", "SELECT count(*) FROM sqlite_stat1")
}

func TestColumnNamesCountTowardsTheResponse(t *testing.T) {
	h := newFake(t, Options{MaxResultSize: 1 << 20})
	h.expect("ok", "CREATE TABLE t("+strings.Repeat("a", 100_000)+")")
	wide := "SELECT *" + strings.Repeat(", *", 20) + " FROM t"
	h.expect("RESPONSE_TOO_LARGE RESPONSE_TOO_LARGE", wide,
		`{"type":"describe","sql":`+quote(wide)+"}")
}

func TestCachedStatementsDoNotUseUpAConnection(t *testing.T) {
	h := withTable(t, Options{MaxMemory: 64 << 20})
	h.expect("ok", "CREATE VIEW v AS SELECT length(a || '"+strings.Repeat("x", 1<<20)+"') FROM t")
	for i := range 64 {
		h.expect("1048577", "SELECT * FROM v"+strings.Repeat(" ", i))
	}
}

func TestARolledBackRankReachesNoOtherStream(t *testing.T) {
	h := newFake(t, Options{})
	h.expect("ok", sequence(`CREATE VIRTUAL TABLE d USING fts5(a, b);
		INSERT INTO d VALUES ('x x', 'y'), ('y y', 'x'), ('z', 'z'), ('z', 'z'), ('z', 'z')`))
	const (
		search = "SELECT rowid FROM d('x') ORDER BY rank"
		rank   = "INSERT INTO d(d, rank) VALUES ('rank', 'bm25(1, 100)')"
	)
	for _, undo := range []string{"ROLLBACK", "ROLLBACK TO s; RELEASE s"} {
		a := h.client()
		a.expect("1,2 ok ok 2,1", search, "SAVEPOINT s", rank, search)
		a.expect("ok", sequence(undo))
		h.expect("1,2", search)
	}
	h.expect("ok", rank)
	h.expect("2,1", search)
}
