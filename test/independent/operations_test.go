package independent

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// TestOperations tries once each what the documents tell an operator or a client to do.
func TestOperations(t *testing.T) {
	cl := quietCluster(t, "acme")
	t.Run("limits", cl.checkLimits)
	t.Run("an idle transaction", cl.checkIdleTransaction)
	t.Run("a stream outlives its leader", cl.checkStreamFailover)
	t.Run("migrations and backups", cl.checkFleet)
}

// expect requires a statement's answer to be these rows, or an error whose code starts so.
func (cl *client) expect(t *testing.T, db, sql, want string) {
	t.Helper()
	c, rows := cl.answer(db, "", sql)
	if fmt.Sprint(rows) != want && (c.Code == "" || !strings.HasPrefix(c.Code, want)) ||
		want == "[]" && c.Outcome != ok {
		t.Errorf("VIOLATION %s on %s gets %.300s, not %s", sql, db, c.Received, want)
	}
}

func (cl *client) checkLimits(t *testing.T) {
	var texts []object
	for i := range 1001 {
		texts = append(texts, object{"type": "store_sql", "sql_id": i, "sql": "SELECT 1"})
	}
	for _, try := range []struct {
		key, want string
		requests  []object
	}{
		{"", "SQL_STORE_TOO_MANY", texts},
		{"", "400 ", slices.Repeat([]object{execute("")}, 200_001)},
		{strings.Repeat("k", 256), "400 ", []object{execute("DELETE FROM t"), closeStream}},
		{"open", "400 ", []object{execute("DELETE FROM t"), execute("BEGIN")}},
	} {
		c := &call{DB: "acme"}
		cl.pipeline(c, cl.cluster.admin, try.key, "", try.requests...)
		if !strings.Contains(c.Received, try.want) {
			t.Errorf("VIOLATION a call that should get %s gets %.200s", try.want, c.Received)
		}
	}
	cl.expect(t, "acme", "SELECT x FROM t", "[[{1}]]")
}

func (cl *client) checkIdleTransaction(t *testing.T) {
	const db = "idle"
	cl.create(db)
	cl.expect(t, db, "CREATE TABLE t (x)", "[]")
	admin := cl.cluster.admin
	baton := cl.pipeline(&call{DB: db}, admin, "", "",
		execute("BEGIN"), execute("INSERT INTO t VALUES ('idle')")).baton
	cl.expect(t, db, "SELECT count(*) FROM t", "[[{0}]]")
	cl.cluster.await("a writer to get past an idle transaction", func() bool {
		c, _ := cl.run(db, "once", "INSERT INTO t VALUES ('waited')")
		return c.Outcome == ok
	})
	for _, sql := range []string{"INSERT INTO t VALUES ('late')", "SELECT 1", "COMMIT", "COMMIT"} {
		c := &call{DB: db}
		if baton = cl.pipeline(c, admin, "", baton, execute(sql)).baton; c.Outcome != refused {
			t.Errorf("VIOLATION %s in a transaction that was rolled back gets %s", sql, c.Received)
		}
	}
	cl.expect(t, db, "SELECT x FROM t", "[[{waited}]]")
}

// checkStreamFailover requires a stream to keep its stored SQL and its connection's state.
func (cl *client) checkStreamFailover(t *testing.T) {
	const db = "roaming"
	c := cl.cluster
	cl.create(db)
	cl.expect(t, db, "CREATE TABLE t (id INTEGER PRIMARY KEY)", "[]")
	const state = "SELECT last_insert_rowid(), changes(), foreign_keys FROM pragma_foreign_keys"
	baton := cl.pipeline(&call{DB: db}, c.admin, "", "", execute("PRAGMA foreign_keys = OFF"),
		execute("INSERT INTO t VALUES (5), (7)"),
		object{"type": "store_sql", "sql_id": 1, "sql": state}).baton
	cl.expect(t, db, state, "[[{0} {0} {1}]]")
	leader := cl.holders(db)[2]
	c.kill(leader)
	var got answer
	c.await("the stream to go on", func() bool {
		next := &call{DB: db}
		got = cl.pipeline(next, c.admin, "", baton,
			object{"type": "execute", "stmt": object{"sql_id": 1}})
		return next.Outcome != unknown && next.Code != "NOT_APPLIED" && next.Code != "UNSENT"
	})
	if fmt.Sprint(got.rows) != "[[{7} {2} {0}]]" {
		t.Errorf("VIOLATION after a failover the stream's state is %v", got.rows)
	}
	c.start(leader)
	c.settle()
}

func (cl *client) checkFleet(t *testing.T) {
	c, dir := cl.cluster, filepath.Join(cl.cluster.dir, "migrations")
	c.must(os.Mkdir(dir, 0o755))
	write := func(name, sql string) {
		c.must(os.WriteFile(filepath.Join(dir, name), []byte(sql), 0o644))
	}
	flotilla := func(want int, args ...string) {
		t.Helper()
		cmd := c.cli(c.anyNode(), args...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != want {
			t.Fatalf("VIOLATION flotilla %v exits %d, not %d: %s", args,
				cmd.ProcessState.ExitCode(), want, out)
		}
	}
	const history = "SELECT group_concat(n) FROM steps"
	write("001_steps.sql", "CREATE TABLE steps (n); INSERT INTO steps VALUES (1);")
	flotilla(0, "migrate", dir, "--dry-run")
	cl.expect(t, "acme", history, "SQLITE_ERROR")
	flotilla(0, "migrate", dir)
	cl.expect(t, "acme", "DELETE FROM libsql_flotilla_migrations", "SQLITE_AUTH")

	// Every database is in the trial, so one that refuses pauses the job.
	cl.create("odd")
	cl.create("ahead")
	cl.expect(t, "odd", history, "[[{1}]]")
	cl.expect(t, "odd", "CREATE TABLE second (x)", "[]")
	cl.expect(t, "ahead", "CREATE TABLE second (x)", "[]")
	write("002_second.sql", "INSERT INTO steps VALUES (2); CREATE TABLE second (x);")
	write("003_third.sql", "INSERT INTO steps VALUES (3);")
	flotilla(3, "migrate", dir)
	flotilla(3, "migrate", "--resume")
	cl.expect(t, "odd", history, "[[{1}]]")
	cl.expect(t, "acme", history, "[[{1,2,3}]]")
	flotilla(3, "migrate", "--skip", "ahead")
	cl.expect(t, "odd", "DROP TABLE second", "[]")
	flotilla(0, "migrate", "--retry")
	cl.expect(t, "odd", history, "[[{1,2,3}]]")
	cl.expect(t, "ahead", history, "[[{1,3}]]")
	changed, _ := json.Marshal(object{"name": "001_steps", "sql": "SELECT 1"})
	if got := cl.admin("POST", "/v1/migrations", changed); got.Outcome != refused {
		t.Error("VIOLATION a migration that databases had taken was changed")
	}

	backup := filepath.Join(c.dir, "backup")
	flotilla(0, "db", "export", "--all", backup)
	c.await("odd to be deleted", func() bool {
		return cl.admin("DELETE", "/v1/databases/odd", nil).Outcome == ok
	})
	cl.expect(t, "acme", "INSERT INTO steps VALUES (4)", "[]")
	flotilla(3, "db", "import", backup) // acme is not restored, so this is no success
	flotilla(0, "db", "import", backup, "--skip-existing")
	cl.expect(t, "odd", history, "[[{1,2,3}]]")
	cl.expect(t, "acme", history, "[[{1,2,3,4}]]")
}

// TestRenewedCertificate also requires the port to refuse plain HTTP and old versions of TLS.
func TestRenewedCertificate(t *testing.T) {
	defer func(was bool) { *clientTLS = was }(*clientTLS)
	*clientTLS = true
	c := quietCluster(t, "acme").cluster
	_, address, _ := strings.Cut(c.anyNode().url, "//")
	if resp, err := http.Get("http://" + address + "/healthz"); err == nil &&
		resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
		t.Error("VIOLATION the port answers without TLS")
	}
	old := &tls.Config{RootCAs: c.tls.RootCAs, MinVersion: tls.VersionTLS10,
		MaxVersion: tls.VersionTLS11}
	if conn, err := tls.Dial("tcp", address, old); err == nil && conn.Close() == nil {
		t.Error("VIOLATION the port speaks TLS 1.1")
	}
	c.tls = c.certify()
	c.awaitPage("/readyz", c.nodes()...)
}

// TestDirectoryRescued loses three disks of five, and follows docs/guides/recover.md from there.
func TestDirectoryRescued(t *testing.T) {
	const db = "acme"
	cl := quietCluster(t, db)
	c, holders := cl.cluster, cl.holders(db)
	identical := func() bool { return (&load{client: cl}).verify(db) }
	c.await(db+" to verify", identical)
	survivor := holders[0]
	other := slices.DeleteFunc(c.nodes(), func(n *node) bool { return slices.Contains(holders, n) })
	var status struct{ Shards int }
	out, _ := c.cli(survivor, "status", "--json").Output()
	c.must(json.Unmarshal(out, &status))
	lost := append(holders[1:], other[0])
	c.kill(lost...)
	for _, n := range lost {
		c.wipe(n)
	}
	c.start(lost...)
	if read, _ := cl.at(survivor).run(db, "", "SELECT x FROM t"); read.Outcome == ok {
		t.Fatal("VIOLATION one replica answered ", read.Received)
	}
	rescue := func(name string) {
		args := []string{"db", "rescue", name, "--node", survivor.name, "--accept-data-loss"}
		if !eventually(func() bool { return c.cli(survivor, args...).Run() == nil }) {
			t.Errorf("VIOLATION %s cannot be rescued", name)
		}
	}
	rescue("_root")
	var shards sync.WaitGroup
	for i := range status.Shards {
		shards.Go(func() { rescue(fmt.Sprint("_shard-", i)) })
	}
	shards.Wait()
	rescue(db)
	c.settle()
	cl.expect(t, db, "SELECT x FROM t", "[[{1}]]")
	c.await(db+" to have three identical replicas", identical)
	cl.create("afterwards")
}
