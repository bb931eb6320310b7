package sqlite

import (
	"strings"
	"testing"
)

// openLenient is open for definitions with strings in double quotes, as an earlier migration may have.
func openLenient(t *testing.T, source Source, sql ...string) *Conn {
	c := open(t, source)
	c.guard.quotes.lenient = true
	run(t, c, sql...)
	return c
}

func TestAQuotedNameThatIsNoColumnIsAnError(t *testing.T) {
	c := open(t, new(memFile), `CREATE TABLE "t" ("cents", "status")`, `CREATE TABLE "other" ("state")`, "INSERT INTO t VALUES (5, 'posted')")
	for _, inTransaction := range []bool{false, true} {
		if inTransaction {
			run(t, c, "BEGIN")
		}
		for _, sql := range []string{
			`SELECT sum("state") FROM t`, `DELETE FROM t WHERE "state" != 'posted'`, `SELECT 1 FROM t ORDER BY "state"`,
			`INSERT INTO t VALUES (1, "state")`, `UPDATE t SET cents = 1 RETURNING "state"`,
			`CREATE TABLE u AS SELECT "state" FROM t`, `CREATE TABLE u (a CHECK ("state" > 0))`,
			`CREATE UNIQUE INDEX i ON t ("state")`, `CREATE INDEX i ON t (cents) WHERE "state" IS NULL`,
			`CREATE VIEW v AS SELECT "state" FROM t`, `ALTER TABLE t ADD g AS ("state")`,
			`CREATE TRIGGER g AFTER UPDATE OF status ON t BEGIN DELETE FROM t WHERE "state" != 'posted'; END`,
			`ALTER TABLE t ALTER COLUMN cents TO cents CHECK ("state" > 0)`,
			`CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT "state"; END`,
		} {
			if err := c.Query(sql, nil, nil); err == nil || !strings.Contains(err.Error(), "no such column: state") {
				t.Errorf("%s: %v", sql, err)
			}
		}
	}
	run(t, c, `CREATE VIEW "v" AS SELECT "cents" AS "a""b" FROM "t"`, `CREATE VIEW early AS SELECT "a" FROM "later"`,
		`CREATE TRIGGER "g" AFTER DELETE ON "t" BEGIN INSERT INTO "other" ("state") VALUES (old."status"); END`,
		`ALTER TABLE "t" ADD "n" DEFAULT "none" CHECK ("n" != "cents")`, "COMMIT")
	expect(t, c, `SELECT * FROM "v"`, "5")
}

func TestStoredDefinitionsKeepTheirQuotedStrings(t *testing.T) {
	c := open(t, new(memFile))
	const table, index = ` (status CHECK (status IN ("open", "paid")))`, `CREATE INDEX i ON t (status) WHERE status != "void"`
	c.SetAccess(System)
	run(t, c, "CREATE TABLE t"+table, index, "CREATE TABLE log (what CHECK (json_array(what) NOT NULL))", `CREATE VIEW v AS SELECT what || "!" AS what FROM log`,
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log VALUES ("added"); END`)
	c.SetAccess(ReadWrite)
	expect(t, c, `INSERT INTO "t" ("status") VALUES ('open'); SELECT "what" = 'added!' FROM "v"`, "1")
	if err := c.Query(`SELECT "added" FROM v`, nil, nil); err == nil {
		t.Error("a view's string has let the statement's pass")
	}
	// As Knex changes a column.
	run(t, c, "BEGIN", `CREATE TABLE "_knex_temp_alter"`+table, `INSERT INTO "_knex_temp_alter" SELECT * FROM "t"`,
		`DROP TABLE "t"`, `ALTER TABLE "_knex_temp_alter" RENAME TO "t"`, index, "COMMIT", "VACUUM")
}
