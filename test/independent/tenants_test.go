package independent

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// TestTenants tries what tenants and their files can do besides plain SQL.
func TestTenants(t *testing.T) {
	cl := quietCluster(t, "acme")
	t.Run("disguised writes", cl.checkDisguises)
	t.Run("revoked amid a transaction", cl.checkRevokedStream)
	t.Run("a socket's end", cl.checkSocketEnd)
	t.Run("unusual files", cl.checkUnusualFiles)
	t.Run("what a migration may hold", cl.checkMigrationFiles)
}

func (cl *client) export(db string) (file []byte) {
	cl.cluster.await(db+" to be exported", func() bool {
		file = cl.send(&call{}, "GET", "/v1/databases/"+db+"/export", cl.cluster.admin, "", nil)
		return file != nil
	})
	return file
}

// checkDisguises requires that a read-only token changes no byte, on a stream of its own or on a
// writer's, and also with texts that a writer has just run.
func (cl *client) checkDisguises(t *testing.T) {
	const db = "disguises"
	cl.create(db)
	a := author{Rand: rand.New(rand.NewPCG(*seed, 0)), prefix: crowdPrefix}
	cl.setUp(db, a.wideTables())
	admin, readOnly := cl.cluster.admin, cl.cluster.issue(db, "--read-only")
	var tries []statement
	for _, list := range [][]string{twinWrites, twinOddities, wideWrites, wideChanges, {
		"ANALYZE", "REINDEX", "PRAGMA optimize = 0x10002", "SELECT * FROM pragma_optimize(65538)",
		"PRAGMA application_id = 3", "PRAGMA incremental_vacuum", "SELECT optimize(#h) FROM #h",
		"INSERT INTO #f (#f) VALUES ('rebuild')", "DELETE FROM sqlite_sequence",
	}} {
		for _, text := range list {
			tries = append(tries, a.fill(text))
		}
	}
	run := func(token, baton, key string, last bool, steps ...statement) string {
		body, _ := encode(executes(steps...), baton, last, false)
		reply := cl.send(&call{}, "POST", "/db/"+db+"/v3/pipeline", token, key, body)
		_, baton = decode(reply, 0, nil)
		return baton
	}
	for _, s := range tries[:len(twinWrites)] {
		run(admin, "", "", true, s)
	}
	before, commit := cl.export(db), statement{sql: "COMMIT"}
	for i, s := range tries {
		run(admin, "", "", true, statement{sql: "BEGIN"}, s) // which the close rolls back
		run(readOnly, "", fmt.Sprint("key-", i), true, s, commit)
		run(readOnly, "", "", true, statement{sql: "BEGIN IMMEDIATE"}, s, commit)
		run(admin, "", "", true, statement{sql: beginSnapshot}, s)
		baton := run(admin, "", "", false, statement{sql: "BEGIN IMMEDIATE"})
		if next := run(readOnly, baton, "", false, s, commit); next != "" {
			baton = next
		}
		run(admin, baton, "", true)
		after := cl.export(db)
		if string(after) != string(before) {
			t.Errorf("VIOLATION %s changed the database with no right to", s.sql)
		}
		before = after
	}
}

func (cl *client) checkRevokedStream(t *testing.T) {
	const db = "revoked"
	cl.create(db)
	cl.expect(t, db, "CREATE TABLE t (x)", "[]")
	token, readOnly := cl.cluster.issue(db), cl.cluster.issue(db, "--read-only")
	begun, c := &call{DB: db}, &call{DB: db}
	baton := cl.pipeline(begun, token, "", "", execute("BEGIN"),
		execute("INSERT INTO t VALUES (1)")).baton
	if begun.Outcome != ok {
		t.Fatal(begun.Received)
	}
	cl.pipeline(c, readOnly, "", baton, execute("COMMIT"))
	cl.expect(t, db, "SELECT count(*) FROM t", "[[{0}]]")

	baton = cl.pipeline(begun, readOnly, "", "", execute("BEGIN"), execute("SELECT * FROM t")).baton
	cl.cluster.await("a revocation", func() bool {
		return cl.admin("POST", "/v1/databases/"+db+"/revoke", nil).Outcome == ok
	})
	c = &call{DB: db}
	if cl.pipeline(c, readOnly, "", baton, execute("SELECT * FROM t")); c.Code != "UNAUTHORIZED" {
		t.Errorf("VIOLATION a revoked token's snapshot gets %s", c.Received)
	}
}

// checkSocketEnd requires a socket's transaction to go with it, and the socket with its database.
func (cl *client) checkSocketEnd(t *testing.T) {
	const db = "sockets"
	cl.create(db)
	cl.expect(t, db, "CREATE TABLE t (x)", "[]")
	c := &call{DB: db}
	cl.converse(c, cl.cluster.admin, []string{"BEGIN"}, []string{"INSERT INTO t VALUES (1)"})
	if c.Outcome != ok {
		t.Fatal(c.Received)
	}
	cl.persist(db, "next", "INSERT INTO t VALUES (2)")
	cl.expect(t, db, "SELECT x FROM t", "[[{2}]]")

	run := socketStream(t, cl.at(cl.cluster.anyNode()), db)
	if code := run("BEGIN"); code != "" {
		t.Fatal("BEGIN gets ", code)
	}
	cl.cluster.await(db+" to be deleted", func() bool {
		return cl.admin("DELETE", "/v1/databases/"+db, nil).Outcome == ok
	})
	cl.create(db)
	cl.expect(t, db, "CREATE TABLE t (x)", "[]")
	for _, sql := range []string{"INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (4)", "COMMIT"} {
		if run(sql) == "" {
			t.Errorf("VIOLATION %s succeeds in a transaction of an earlier database", sql)
		}
	}
	cl.expect(t, db, "SELECT x FROM t", "[]")
}

func (cl *client) checkUnusualFiles(t *testing.T) {
	l := &load{client: cl}
	for i, pragma := range []string{"journal_mode = WAL", "page_size = 512", "page_size = 65536",
		"auto_vacuum = FULL", "auto_vacuum = INCREMENTAL", "encoding = 'UTF-16be'"} {
		db := fmt.Sprint("unusual-", i)
		file := l.sqliteFile(db, "PRAGMA "+pragma+`; CREATE TABLE t AS WITH n(i) AS
			(VALUES (1) UNION SELECT i + 1 FROM n LIMIT 500) SELECT i, randomblob(900) FROM n`)
		if c := cl.admin("PUT", "/v1/databases/"+db, file); c.Outcome != ok {
			t.Fatalf("VIOLATION a file with %s gets %s", pragma, c.Code)
		}
		for _, sql := range []string{"DELETE FROM t WHERE i > 200", "PRAGMA incremental_vacuum",
			"INSERT INTO t SELECT * FROM t", "DELETE FROM t WHERE i % 2", "VACUUM"} {
			cl.answer(db, sql, sql)
			cl.answer(db, sql, sql)
		}
		cl.cluster.await(db+" to verify", func() bool { return l.verify(db) })
		path := filepath.Join(cl.cluster.dir, db+".export")
		cl.cluster.must(os.WriteFile(path, cl.export(db), 0o644))
		got := cl.cluster.run("sqlite3", path, "PRAGMA integrity_check; SELECT count(*) FROM t")
		if got != "ok\n200" {
			t.Errorf("VIOLATION a file with %s ends as %q", pragma, got)
		}
	}
}

func (cl *client) checkMigrationFiles(t *testing.T) {
	const db = "rehearsed"
	cl.create(db)
	for _, sql := range []string{"CREATE TABLE parent (id INTEGER PRIMARY KEY)",
		"CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE)",
		"INSERT INTO parent VALUES (1)", "INSERT INTO child VALUES (1)"} {
		cl.expect(t, db, sql, "[]")
	}
	const rebuild = `PRAGMA foreign_keys=OFF; CREATE TABLE IF NOT EXISTS parent (id);
		CREATE TABLE new (id INTEGER PRIMARY KEY, name); INSERT INTO new (id) SELECT id FROM parent;
		DROP TABLE parent; ALTER TABLE new RENAME TO parent; PRAGMA foreign_keys=ON;`
	before := cl.export(db)
	for sql, fails := range map[string]bool{
		rebuild: false,
		"PRAGMA foreign_keys=OFF; DELETE FROM parent":          true,
		"DELETE FROM child; COMMIT; DELETE FROM parent":        true,
		"DELETE FROM child; /**/ end; DELETE FROM parent":      true,
		"ROLLBACK; DELETE FROM parent":                         true,
		"DELETE FROM libsql_flotilla_migrations":               true,
		"INSERT OR ROLLBACK INTO parent VALUES (1); SELECT 1":  true,
		"SAVEPOINT a; DELETE FROM child; RELEASE a; SELECT 1;": false,
	} {
		body, _ := json.Marshal(object{"database": db,
			"migrations": []object{{"name": "one", "sql": sql}}})
		c := cl.admin("POST", "/v1/migrations/rehearse", body)
		var result struct{ Error any }
		json.Unmarshal([]byte(c.Received), &result)
		if failed := c.Outcome != ok || result.Error != nil && result.Error != ""; failed != fails {
			t.Errorf("VIOLATION a dry run of %s gets %s %s", sql, c.Code, c.Received)
		}
	}
	if string(cl.export(db)) != string(before) {
		t.Error("VIOLATION a dry run changed the database")
	}
	body, _ := json.Marshal(object{"name": "rebuild", "sql": rebuild})
	cl.admin("POST", "/v1/migrations", body)
	cl.cluster.await("the table to be rebuilt", func() bool {
		c, _ := cl.run(db, "", "SELECT name FROM parent")
		return c.Outcome == ok
	})
	cl.expect(t, db, "SELECT count(*) FROM child", "[[{1}]]")
	cl.expect(t, db, "INSERT INTO child VALUES (2)", "SQLITE_CONSTRAINT")
}
