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

// The triggers come and go with definitions, and rollbacks undo both.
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
