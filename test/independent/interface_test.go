package independent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// answer repeats a statement until its database gives an answer of its own.
func (cl *client) answer(db, key, sql string) (c *call, rows [][]value) {
	cl.cluster.await(db+" to answer "+sql, func() bool {
		c, rows = cl.run(db, key, sql)
		return c.Code != "NOT_APPLIED" && c.Code != "UNSENT"
	})
	return c, rows
}

func (cl *client) create(db string) {
	cl.cluster.await(db+" to be created", func() bool {
		return cl.admin("PUT", "/v1/databases/"+db, nil).Outcome == ok
	})
}

func (cl *client) at(n *node) *client {
	return &client{cluster: cl.cluster, rec: cl.rec, http: cl.http, only: n}
}

// TestInterface tries once each the promises that no load reaches.
func TestInterface(t *testing.T) {
	cl := quietCluster(t, "acme")
	t.Run("SQL", cl.checkSQL)
	t.Run("batons and old tokens", cl.checkBatons)
	t.Run("a migration that fails", cl.checkFailedMigration)
	t.Run("arguments are not logged", cl.checkArguments)
	t.Run("SIGTERM closes sockets", cl.checkGoingAway)
	t.Run("without the directory, lost in turn", cl.checkWithoutDirectory)
	t.Run("without the directory, lost at once", cl.checkPairWaits)
	t.Run("lost at once, and one is confirmed", cl.checkConfirmedThird)
}

func (cl *client) checkSQL(t *testing.T) {
	cl.create("sql")
	for _, try := range []struct{ key, sql, code, value string }{
		{"", "CREATE TABLE parent (id INTEGER PRIMARY KEY)", "", ""},
		{"", "CREATE TABLE child (parent REFERENCES parent)", "", ""},
		{"k", "INSERT INTO child VALUES (1)", "SQLITE_CONSTRAINT", ""},
		{"k", "INSERT INTO parent VALUES (1)", "IDEMPOTENCY_MISMATCH", ""},
		{"l", "INSERT INTO parent VALUES (1)", "", ""},
		{"k", "INSERT INTO child VALUES (1)", "SQLITE_CONSTRAINT", ""}, // an error is final too
		{"l", "INSERT INTO child VALUES (1)", "IDEMPOTENCY_MISMATCH", ""},
		{"", "INSERT INTO child VALUES (1) RETURNING zeroblob(34000000)", "RESPONSE_TOO_LARGE", ""},
		{"", "SELECT count(*) FROM child", "", "0"},
		{"", "CREATE VIRTUAL TABLE words USING fts5 (body)", "", ""},
		{"", "INSERT INTO words VALUES ('month end'), ('year end')", "", ""},
		{"", "VACUUM", "", ""},
		{"", "SELECT body FROM words WHERE words MATCH 'year'", "", "year end"},
	} {
		c, rows := cl.answer("sql", try.key, try.sql)
		if (c.Outcome == ok) != (try.code == "") || !strings.HasPrefix(c.Code, try.code) ||
			try.value != "" && (len(rows) != 1 || rows[0][0].Value != try.value) {
			t.Errorf("VIOLATION %s gets %.300s", try.sql, c.Received)
		}
	}
}

func (cl *client) checkBatons(t *testing.T) {
	const db = "twice"
	cl.create(db)
	token, first := cl.cluster.issue(db), &call{DB: db}
	baton := cl.pipeline(first, token, "", "", execute("SELECT 1")).baton
	if baton == "" {
		t.Fatal("no baton in ", first.Received)
	}
	mustRefuse := func(why, db, token, baton string) {
		c := &call{DB: db}
		if cl.pipeline(c, token, "", baton, execute("SELECT 1")); c.Outcome != refused {
			t.Errorf("VIOLATION %s gets %s", why, c.Received)
		}
	}
	mustRefuse("a baton without a token", db, "", baton)
	mustRefuse("another database's baton", "acme", cl.cluster.admin, baton)
	cl.cluster.await(db+" to be deleted", func() bool {
		return cl.admin("DELETE", "/v1/databases/"+db, nil).Outcome == ok
	})
	cl.create(db)
	mustRefuse("a baton of an earlier database", db, cl.cluster.admin, baton)
	mustRefuse("a token of an earlier database", db, token, "")
}

func (cl *client) checkFailedMigration(t *testing.T) {
	body, _ := json.Marshal(object{"name": "broken",
		"sql": "CREATE TABLE half (x); DROP TABLE missing;"})
	if c := cl.admin("POST", "/v1/migrations", body); c.Outcome != ok {
		t.Fatal(c.Code)
	}
	cl.cluster.await("the migration to pause", func() bool {
		var m struct{ State string }
		json.Unmarshal([]byte(cl.admin("GET", "/v1/migrations/broken", nil).Received), &m)
		return m.State == "paused"
	})
	for db := range (&load{client: cl}).list() {
		c, rows := cl.answer(db, "", "SELECT 1 FROM sqlite_schema WHERE name = 'half'")
		if c.Outcome != ok || len(rows) > 0 {
			t.Errorf("VIOLATION %s kept half a migration: %s", db, c.Received)
		}
	}
	// Until then the cluster is not healthy, which later checks wait for.
	cl.cluster.await("the migration to be withdrawn", func() bool {
		return cl.admin("DELETE", "/v1/migrations/broken", nil).Outcome == ok
	})
}

func (cl *client) checkArguments(t *testing.T) {
	const private = "an-argument-to-keep-private"
	for _, sql := range []string{"SELECT ?", "SELECT json(?)", "INSERT INTO missing VALUES (?)"} {
		statement := object{"sql": sql, "args": []object{{"type": "text", "value": private}}}
		cl.pipeline(&call{DB: "acme"}, cl.cluster.admin, "", "",
			object{"type": "execute", "stmt": statement}, closeStream)
	}
	for _, n := range cl.cluster.nodes() {
		log, err := os.ReadFile(filepath.Join(cl.cluster.dir, n.name+".log"))
		if err != nil || bytes.Contains(log, []byte(private)) {
			t.Errorf("VIOLATION %s logged an argument (%v)", n.name, err)
		}
	}
}

func (cl *client) checkGoingAway(t *testing.T) {
	c, n := cl.cluster, cl.cluster.nodes()[0]
	ws, _, err := websocket.Dial(t.Context(), n.url+"/db/acme/",
		&websocket.DialOptions{Subprotocols: []string{"hrana2"}})
	if err != nil {
		t.Fatal(err)
	}
	defer ws.CloseNow()
	var hello struct{ Type string }
	wsjson.Write(t.Context(), ws, object{"type": "hello", "jwt": c.admin})
	if err := wsjson.Read(t.Context(), ws, &hello); hello.Type != "hello_ok" {
		t.Fatalf("VIOLATION hrana2's hello gets %q (%v)", hello.Type, err)
	}
	c.signal(syscall.SIGTERM, n)
	if _, _, err := ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusGoingAway {
		t.Errorf("VIOLATION the socket ends with %v", err)
	}
	if resp, err := http.Get(n.url + "/readyz"); err == nil && resp.Body.Close() == nil &&
		resp.StatusCode == http.StatusOK {
		t.Error("VIOLATION a node that is stopping says that it is ready")
	}
	c.expectExit(n, 0, "SIGTERM")
	c.start(n)
	c.settle()
}

// pairOfHolders returns two nodes that have acme and know its route, and the rest.
func (cl *client) pairOfHolders() (left, others []*node) {
	left = cl.holders("acme")[:2]
	for _, n := range left {
		cl.at(n).answer("acme", "", "SELECT 1")
	}
	return left, slices.DeleteFunc(cl.cluster.nodes(), func(n *node) bool { return slices.Contains(left, n) })
}

// checkPairWaits kills three of five at once. The others are a majority of one database, but answer nothing
// until a third is back and has passed its own start, even if an operator confirms them.
func (cl *client) checkPairWaits(t *testing.T) {
	c := cl.cluster
	left, others := cl.pairOfHolders()
	c.kill(others...)
	cl.expectSilence("acme", left...)
	for _, n := range left {
		_ = c.cli(n, "node", "confirm", n.name).Run() // refused by one that has missed its keepers
	}
	cl.expectSilence("acme", left...)
	cl.checkNoDirectory(t, left[0])
	c.start(others[0])
	c.awaitPage("/healthz", others[0])
	cl.expectSilence("acme", left...) // it may be restored, and have forgotten that it fenced them
	c.start(others[1])
	if !trustsDisks() {
		cl.confirmAfterSilence("acme", others[:2]...)
	}
	cl.awaitWritesAt(left)
	c.start(others[2])
	c.settle()
}

func TestAPairWaitsWithTrustedDisks(t *testing.T) {
	trustDisks(t)
	quietCluster(t, "acme").checkPairWaits(t)
}

// checkConfirmedThird has only one of the three return, with an operator's word for its disk.
func (cl *client) checkConfirmedThird(t *testing.T) {
	c := cl.cluster
	left, others := cl.pairOfHolders()
	c.kill(others...)
	cl.expectSilence("acme", left...)
	c.start(others[0])
	c.awaitPage("/healthz", others[0])
	c.await("the pair to say whom to confirm", func() bool {
		out, _ := c.cli(left[0], "node", "confirm", left[0].name).CombinedOutput()
		return bytes.Contains(out, []byte("flotilla node confirm "+others[0].name))
	})
	c.confirm(others[0])
	cl.awaitWritesAt(left)
}

// checkWithoutDirectory leaves two nodes of five, which are a majority of one database alone.
func (cl *client) checkWithoutDirectory(t *testing.T) {
	c := cl.cluster
	left, others := cl.pairOfHolders()
	for i, n := range others {
		time.Sleep([]time.Duration{3, 3, 13}[i] * time.Second) // three wait 10 s for a fourth
		c.kill(n)
	}
	cl.awaitWritesAt(left)
	cl.checkNoDirectory(t, left[0])
	c.start(others...)
	c.settle()
}

func (cl *client) awaitWritesAt(nodes []*node) {
	for i, n := range nodes {
		cl.cluster.await("acme to take a write at "+n.name, func() bool {
			write, _ := cl.at(n).run("acme", "", fmt.Sprintf("UPDATE t SET x = %d", i+2))
			return write.Outcome == ok
		})
	}
}

func (cl *client) checkNoDirectory(t *testing.T, n *node) {
	if unsure, _ := cl.at(n).run("unmade", "", "SELECT 1"); unsure.Code != "NOT_APPLIED" {
		t.Errorf("VIOLATION a node that cannot know of a name answers %s", unsure.Received)
	}
	if created := cl.at(n).admin("PUT", "/v1/databases/late", nil); created.Outcome == ok {
		t.Error("VIOLATION two nodes created a database")
	}
}

// TestAbandonedImports hangs up on imports at every stage and deletes those that took effect. After
// SIGTERM no copy that they staged may pass for a replica.
func TestAbandonedImports(t *testing.T) {
	cl := quietCluster(t, "acme")
	c, l := cl.cluster, &load{client: cl}
	file := l.sqliteFile("seed", "CREATE TABLE t AS SELECT 1 AS x")
	var names []string
	abandon := func(step time.Duration) {
		var imports sync.WaitGroup
		for i := range 100 {
			name := fmt.Sprint("abandoned-", len(names))
			names = append(names, name)
			imports.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i)*step)
				defer cancel()
				url := c.anyNode().url + "/v1/databases/" + name
				req, _ := http.NewRequestWithContext(ctx, "PUT", url, bytes.NewReader(file))
				req.Header.Set("Authorization", "Bearer "+c.admin)
				if resp, err := cl.http.Do(req); err == nil {
					resp.Body.Close()
				}
			})
			time.Sleep(step)
		}
		imports.Wait()
	}
	abandon(200 * time.Microsecond)
	abandon(time.Millisecond)
	s := &storm{cluster: c, rand: rand.New(rand.NewPCG(*seed, 0))}
	s.slow(c.nodes(), func() { abandon(20 * time.Millisecond) }) // which lengthens every stage
	for _, name := range names {
		c.await(name+" to be created", func() bool {
			created := cl.admin("PUT", "/v1/databases/"+name, nil)
			return created.Outcome == ok || created.Code == "ALREADY_EXISTS"
		})
		c.await(name+" to be deleted", func() bool {
			return cl.admin("DELETE", "/v1/databases/"+name, nil).Outcome == ok
		})
	}
	c.settle()
	l.awaitRest()
	listed := l.list()
	c.terminate(c.nodes()...)
	for _, v := range checkFiles(listed, c.replicaFiles()) {
		t.Error("VIOLATION ", v)
	}
}

// TestCreatorKilled kills a node amid its imports, and stops the others at once. No file may pass
// for a replica of a database that never was, and every import that was acknowledged must last.
func TestCreatorKilled(t *testing.T) {
	cl := quietCluster(t, "acme")
	c, l := cl.cluster, &load{client: cl}
	file := l.sqliteFile("seed", "CREATE TABLE t AS SELECT 1 AS x")
	n, created := c.nodes(), make([]*call, 150)
	name := func(i int) string { return fmt.Sprint("cut-short-", i) }
	var imports sync.WaitGroup
	for i := range created {
		imports.Go(func() { created[i] = cl.at(n[0]).admin("PUT", "/v1/databases/"+name(i), file) })
		time.Sleep(time.Millisecond)
	}
	c.kill(n[0])
	imports.Wait()
	c.terminate(n[1:]...)
	left := c.replicaFiles()
	c.start(n...)
	c.settle()
	for i, create := range created {
		read, rows := cl.answer(name(i), "", "SELECT x FROM t")
		exists := fmt.Sprint(rows) == "[[{1}]]"
		if !exists && (create.Outcome == ok || len(left[name(i)]) > 0) ||
			exists && create.Outcome == refused {
			t.Errorf("VIOLATION the import of %s was %s and left %v, but it answers %s",
				name(i), create.Outcome, left[name(i)], read.Received)
		}
	}
}
