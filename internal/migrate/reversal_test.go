package migrate

import (
	"strings"
	"testing"
)

// A ¶ stands for a comment.
const (
	copyAndSwap = "¶INSERT INTO new SELECT * FROM t;¶DROP TABLE t;¶ALTER TABLE new RENAME TO t;"
	rebuildOfT  = "CREATE TABLE new (id, n NOT NULL, m);" + copyAndSwap
)

func TestAnUndoHalfIsRefusedUnderAnyComment(t *testing.T) {
	for _, sql := range []string{
		"INSERT INTO t VALUES (1);¶DELETE FROM t",
		"INSERT INTO t VALUES (5);¶INSERT INTO t VALUES (-5)",
		"INSERT INTO t VALUES (5);¶UPDATE t SET void = 1 WHERE n = 5",
		"DELETE FROM t WHERE n = 1;¶INSERT OR IGNORE INTO main.T VALUES (1)",
		"UPDATE t SET n = n * 100;¶UPDATE [t] SET (m, n) = (1, n / 100) WHERE id > 0",
		"UPDATE t SET m = max(1, 2), n = 1;¶WITH w(a) AS (SELECT 1), v AS (SELECT 2) UPDATE OR FAIL t AS x SET n = 0",
		"UPDATE t SET n = 1;¶REPLACE INTO t SELECT * FROM saved",
		"UPDATE t SET n = 1;¶INSERT INTO t SELECT * FROM saved WHERE 1 ON CONFLICT DO UPDATE SET n = excluded.n",
		"ALTER TABLE t ADD m; UPDATE t SET m = n;¶UPDATE t SET m = NULL",
		"ALTER TABLE t ADD cents; UPDATE t SET cents = n * 100; ALTER TABLE t DROP n;¶ALTER TABLE t ADD COLUMN n",
		"ALTER TABLE t ADD COLUMN m;¶ALTER TABLE t DROP COLUMN `m`",
		"ALTER TABLE t RENAME n TO m;¶ALTER TABLE t RENAME COLUMN m TO n",
		"ALTER TABLE t RENAME TO u;¶ALTER TABLE u RENAME TO t",
		"ALTER TABLE t ALTER COLUMN n TO n TEXT;¶ALTER TABLE t ALTER COLUMN n TO n INT",
		"CREATE TABLE u (n); ALTER TABLE t ADD m;¶DROP TABLE IF EXISTS u",
		"CREATE UNIQUE INDEX i ON t (n);¶DROP INDEX i",
		"CREATE VIRTUAL TABLE s USING fts5(a);¶DROP TABLE s",
		"CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END;¶DROP TRIGGER g",
		"DROP VIEW v;¶CREATE VIEW v AS SELECT 1",
		"DROP TABLE u;¶CREATE TABLE u (n)",
		"PRAGMA user_version = 2;¶PRAGMA main.user_version = 1",
		"BEGIN; CREATE TABLE u (n); COMMIT;¶BEGIN;\nDROP TABLE u; COMMIT",
		// By a rebuild, as before SQLite could drop a column.
		"ALTER TABLE t ADD m;¶CREATE TABLE old (id, n); INSERT INTO old SELECT id, n FROM t; DROP TABLE t; ALTER TABLE old RENAME TO t",
		"ALTER TABLE t ADD m;¶ALTER TABLE t RENAME TO x; CREATE TABLE t (id, n); INSERT INTO t SELECT id, n FROM x; DROP TABLE x",
		"ALTER TABLE t DROP m;¶" + strings.ReplaceAll(rebuildOfT, "¶", ""),
		strings.ReplaceAll(rebuildOfT, "¶", "") + "¶CREATE TABLE old (id, n); DROP TABLE t; ALTER TABLE old RENAME TO t",
	} {
		for _, comment := range []string{"\n-- Rückwärts\n", " /* 撤销 */ ", "\n-- Drop \"it\" again\n", "\n-- Rollback\n", "\n--\n"} {
			for _, m := range []Migration{{"1", ""}, {"1", "-- AlterTable\n"}, {"1.up", ""}, {"1", "-- migrate:up transaction:false\n"}} {
				for _, m.SQL = range asSaved(m.SQL + strings.ReplaceAll(sql, "¶", comment)) {
					if err := m.Check(); err == nil || !strings.Contains(err.Error(), "undo half") {
						t.Fatalf("%q: %v", m, err)
					}
				}
			}
		}
		for _, sound := range []string{
			strings.ReplaceAll(sql, "¶", "\n"),
			noUndoMark + "\n" + strings.ReplaceAll(sql, "¶", "\n-- Step 2\n"),
			"-- migrate:up transaction:false\n" + strings.ReplaceAll(sql, "¶", "\n-- Step 2\n") + ";\n-- migrate:down\n",
		} {
			if err := (Migration{"1", sound}).Check(); err != nil {
				t.Errorf("%q: %v", sound, err)
			}
		}
	}
}

func TestOrdinaryStepsMayHaveComments(t *testing.T) {
	for _, sql := range []string{
		"CREATE TABLE IF NOT EXISTS u (n);¶CREATE INDEX i ON u (n);¶INSERT INTO u VALUES (1);¶INSERT INTO u VALUES (2);¶UPDATE u SET n = 3",
		"ALTER TABLE t ADD m;¶UPDATE t SET m = 'a';¶UPDATE t SET m = 'b' WHERE n > 0;¶ALTER TABLE t DROP n",
		"ALTER TABLE t ADD m;¶UPDATE t SET m = n;¶ALTER TABLE t DROP n;¶ALTER TABLE t RENAME m TO n",
		"UPDATE t SET n = 0 WHERE n IS NULL;¶UPDATE t SET m = (SELECT n FROM u WHERE n = 1);¶DELETE FROM t WHERE id < 0",
		"DROP VIEW v;\nDROP INDEX i;¶" + rebuildOfT + "¶CREATE INDEX i ON t (n);¶CREATE VIEW v AS SELECT * FROM t",
		"ALTER TABLE t ADD m;¶UPDATE t SET m = 1;¶" + rebuildOfT,
		"ALTER TABLE t RENAME TO old;¶CREATE TABLE t (n);¶INSERT INTO t SELECT n FROM old;¶DROP TABLE old",
		"CREATE TEMP TABLE x AS SELECT 1 AS n;¶UPDATE t SET n = (SELECT n FROM x);¶DROP TABLE x",
		"¶DROP VIEW IF EXISTS v;\nCREATE VIEW v AS SELECT 1;¶DROP INDEX i;\nCREATE INDEX i ON t (n)",
		"DROP INDEX i;\n--\n-- Create index i on field(s) n of model t\n--\nCREATE INDEX i ON t (n)",
		"DROP INDEX i;--> statement-breakpoint\n/*\n SQLite does not support \"Set not null to column\" out of the box\n*/--> statement-breakpoint\nCREATE INDEX i ON t (n)",
		"DROP INDEX i;\n-- RedefineIndex\nCREATE INDEX i ON t (n)",
		"DROP INDEX i;\n-- Create index \"i\" to table: \"t\"\nCREATE INDEX i ON t (n)",
	} {
		for _, sql := range asSaved(strings.ReplaceAll(sql, "¶", "\n-- Nächster Schritt\n")) {
			if err := (Migration{"1", sql}).Check(); err != nil {
				t.Errorf("%q: %v", sql, err)
			}
		}
	}
}

func TestAColumnIsNotAddedBackUnderAWordForUndoing(t *testing.T) {
	if (Migration{"1", "ALTER TABLE t RENAME n TO m;\n-- Rollback\nALTER TABLE t ADD n"}).Check() == nil {
		t.Error("it was accepted")
	}
}

const doubtful = "CREATE TABLE x AS SELECT 1 AS n;\nCREATE TABLE t AS SELECT * FROM x;\n-- Tidy up\nDROP TABLE x;\n"

func TestAFileThatWasAcceptedUnderALaxerRuleGoesOn(t *testing.T) {
	m := Migration{"1", doubtful}
	if s := stored(m.Name, rulesMark+m.SQL); m.Check() == nil || s.invalid != nil {
		t.Errorf("new: %v; stored: %v", m.Check(), s.invalid)
	}
	if l := (Listing{Migrations: []Status{{Name: m.Name, Checksum: m.checksum()}}}); !l.Has(Migration{m.Name, noUndoMark + "\r\n" + m.SQL}) {
		t.Error("the mark has made it another file")
	}
	f := startFleet(t)
	f.createUnstated("adopted", table)
	must(f.Adopt(t.Context(), Adoption{Database: "adopted", Applied: Listing{}.Marks([]Migration{m})}))
	if f.submit(m.Name, m.SQL) == nil {
		t.Fatal("it was accepted, though another tool may have run only a half of it")
	}
	f.createUnstated("imported", createLedger)
	f.query("imported", "INSERT INTO libsql_flotilla_migrations VALUES ('1', '"+m.checksum()+"', datetime('now', 'subsec')) RETURNING name")
	must(0, f.submit(m.Name, m.SQL))
	f.create("new", noTable)
	if f.workUntilVisited(); f.query("new", "SELECT CAST(n AS TEXT) FROM t") != "1" {
		t.Errorf("a new database says %q", f.refusal("new"))
	}
}

func BenchmarkCheckOfTheLargestSeed(b *testing.B) {
	const row = "-- a row\nINSERT INTO t VALUES (1);\n"
	m := Migration{"1", table + ";\n" + strings.Repeat(row, maxSQL/len(row)-1)}
	for b.Loop() {
		must(0, m.Check())
	}
}
