package sqlite

import (
	"math/rand/v2"
	"strings"
	"testing"
)

const below = "'-9223372036854775809'"

func TestANumberBelowAllIntegersStaysInItsIndex(t *testing.T) {
	for _, definition := range []string{
		"t(a INT, b); CREATE INDEX i ON t(a || '')", "t(a NUMERIC, b, g AS (a || '') UNIQUE)",
		"t(a INT, b, g AS (typeof(a)) STORED); CREATE INDEX i ON t(g)", "t(a TEXT, b, g INT AS (a) STORED)",
		"t(a INT, b); CREATE INDEX i ON t(b) WHERE typeof(a) = 'real'",
		"t(k PRIMARY KEY DEFAULT 1, a INT, b, g AS (a + 1) STORED UNIQUE) WITHOUT ROWID",
		"t(v AS (b), a INT, b, k PRIMARY KEY DEFAULT 1) WITHOUT ROWID; CREATE INDEX i ON t(a || '')",
		"t(k PRIMARY KEY DEFAULT 1, a TEXT, b, f INT AS (a) CHECK (f NOT IN (1, 2, 3)), g AS (f || '') UNIQUE) WITHOUT ROWID",
		"t(k PRIMARY KEY DEFAULT 1, a TEXT, b, f INT AS (a) CHECK (f NOT IN (1, 2, 3))) WITHOUT ROWID; CREATE INDEX i ON t(f || '')",
		"t(rowid, a INT, b); CREATE INDEX i ON t(a || '')", "t(rowid, oid, _rowid_, a INT, b); CREATE INDEX i ON t(a || '')",
		"t(a INT, b, f AS (a), g AS (f || '')); CREATE INDEX i ON t(g)",
		"t(a TEXT, b, f INT AS (a) STORED, g AS (f || '')); CREATE INDEX i ON t(g)",
	} {
		for _, insert := range []string{
			"INSERT INTO t(a) VALUES (" + below + ")",
			"BEGIN; INSERT INTO t(a) SELECT '-92233720368547758' || '09'",
			"CREATE VIEW v AS SELECT 1 x; CREATE TRIGGER r INSTEAD OF INSERT ON v BEGIN INSERT INTO t(a) VALUES (new.x); END;" +
				"INSERT INTO v VALUES (" + below + ")",
		} {
			file := new(memFile)
			c := open(t, file)
			expect(t, c, "CREATE TABLE "+definition+";"+insert+";"+integrity, "'ok'")
			expect(t, c, "UPDATE t SET b = 1 RETURNING b; SELECT changes(), a = "+below+" FROM t;"+integrity, "1 1 1 'ok'")
			ask(c, "COMMIT")
			if err := verified(file.data); err != nil {
				t.Errorf("%s: %v", definition, err)
			}
		}
	}
}

// The watch comes and goes with definitions, and rollbacks undo both.
func TestTheWatchForThatNumberFollowsTheSchema(t *testing.T) {
	statements := []string{
		"INSERT INTO t(a, p) VALUES (" + below + ", 1)", "UPDATE t SET b = random()", "UPDATE t SET a = " + below,
		"INSERT OR FAIL INTO t(a, b) VALUES (" + below + ", 1), (1, NULL)", "DELETE FROM t WHERE rowid % 2",
		"CREATE INDEX i ON t(a || '')", "DROP INDEX i", "CREATE INDEX j ON t(g)", "DROP INDEX j",
		"ALTER TABLE t ADD g AS (typeof(a))", "ALTER TABLE t DROP g", "ALTER TABLE t DROP a", "ALTER TABLE t ADD a INT",
		"CREATE TABLE p(id INTEGER PRIMARY KEY)", "INSERT INTO p VALUES (1)", "DELETE FROM p", "DROP TABLE p",
		"BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "INSERT OR ROLLBACK INTO t(b) VALUES (NULL)", "VACUUM",
	}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := open(t, new(memFile), "PRAGMA foreign_keys = ON", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "INSERT INTO p VALUES (1)",
			"CREATE TABLE t(b NOT NULL DEFAULT 0, p REFERENCES p ON DELETE SET NULL, a INT)")
		var history []string
		for range 150 {
			sql := statements[random.IntN(len(statements))]
			history = append(history, sql)
			err := c.Query(sql, nil, nil)
			if got := ask(c, integrity); got != "'ok'" || c.Fault() != nil || err != nil && strings.Contains(err.Error(), ReservedPrefix) {
				t.Fatalf("%s: %v, %s", strings.Join(history, "; "), err, got)
			}
		}
	}
}

func TestThatNumberCannotSlipPastAUniqueIndex(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a INT, g AS (a || '') UNIQUE)", "INSERT INTO t VALUES (-9223372036854775808)")
	if expect(t, c, "INSERT INTO t VALUES ("+below+")", "SQLITE_CONSTRAINT"); c.Fault() == nil {
		t.Error("its caller is not told to undo what was committed")
	}
}

// A table that is watched must answer as one that is not, whose statements are stock SQLite's.
func TestTheWatchChangesNoStatementThatReadsItsOwnWrites(t *testing.T) {
	const rows = "INSERT INTO t(k, a, b) VALUES (1, 1, 30), (2, 2, 20), (3, 3, 10);"
	for _, kind := range []string{"", "WITHOUT ROWID"} {
		for _, sql := range []string{
			"INSERT INTO t(k, a) VALUES (1, last_insert_rowid()), (2, last_insert_rowid()), (3, last_insert_rowid())",
			rows + "UPDATE t SET a = (SELECT sum(a) FROM t u WHERE u.k <= t.k)",
			rows + "UPDATE t SET a = (SELECT sum(a) FROM t u WHERE u.k <> t.k) WHERE b > 0",
			rows + "CREATE UNIQUE INDEX i ON t(a); UPDATE OR IGNORE t SET a = 7 WHERE b > 0",
			rows + "SELECT count(*) FROM sqlite_temp_schema",
		} {
			answer := func(expression string) string {
				c := open(t, new(memFile), "CREATE TABLE t(k INTEGER PRIMARY KEY, a INT, b UNIQUE, g AS ("+expression+") STORED)"+kind)
				return ask(c, sql+"; SELECT k, a, changes(), total_changes() FROM t ORDER BY k")
			}
			if got, want := answer("a + 1"), answer("1"); got != want || strings.Contains(want, "SQLITE_") {
				t.Errorf("%s %s: got %s, want %s", kind, sql, got, want)
			}
		}
	}
}

func TestThatNumberIsSeenThoughItsStatementOverwritesIt(t *testing.T) {
	for _, kind := range []string{"", "WITHOUT ROWID"} {
		c := open(t, new(memFile), "CREATE TABLE t(k INTEGER PRIMARY KEY, a INT, g AS (typeof(a)))"+kind,
			"CREATE INDEX i ON t(k) WHERE g = 'real'")
		expect(t, c, "INSERT INTO t VALUES (1, "+below+"), (1, 5) ON CONFLICT DO UPDATE SET a = 5;"+integrity, "'ok'")
	}
}

func BenchmarkWatchedInsert(b *testing.B) {
	for name, definition := range map[string]string{
		"unwatched": "(1) STORED)", "by rowid": "(a + 1) STORED)", "by values": "(a + 1) STORED) WITHOUT ROWID",
	} {
		b.Run(name, func(b *testing.B) {
			c := open(b, new(memFile), "CREATE TABLE t(a INTEGER PRIMARY KEY, g AS "+definition)
			for b.Loop() {
				ask(c, "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 10000) INSERT INTO t SELECT i FROM n; DELETE FROM t")
			}
		})
	}
}

// Stock SQLite loses the row from the index, and says SQLITE_CORRUPT if the trigger then needs that entry.
func TestATriggerThatMeetsThatNumberIsUndoneWithTheCause(t *testing.T) {
	for _, c := range [][2]string{
		{"STORED", "UPDATE t SET b = 1; UPDATE t SET a = 5"},
		{"STORED", "UPDATE t SET b = 1; DELETE FROM t WHERE b"},
		{"STORED", "UPDATE t SET b = 1; UPDATE t SET b = 2 WHERE g = 'integer'"},
		{"VIRTUAL", "UPDATE t SET b = 2 WHERE g = 'integer'"},
	} {
		for _, begin := range []string{"SELECT 1", "BEGIN"} {
			define := []string{"CREATE TABLE t(a INTEGER, b, g AS (typeof(a)) " + c[0] + ")", "CREATE INDEX i ON t(g)",
				"CREATE INDEX j ON t(g, b)", "CREATE TRIGGER r AFTER INSERT ON t BEGIN " + c[1] + "; END", begin}
			expect(t, open(t, new(memFile), define...), "INSERT INTO t(a) VALUES (CAST("+below+" AS INTEGER));"+integrity, "'ok'")
			conn := open(t, new(memFile), define...)
			if err := conn.Query("INSERT INTO t(a) VALUES ("+below+")", nil, nil); err != errSmallestInTrigger || conn.Fault() == nil {
				t.Errorf("%s, %s: got %v", c, begin, err)
			}
		}
	}
}
