package database

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const keysOff, keysOn = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"

func TestNoActionRunsForAClientWhosePragmaWasRefusedOrDropped(t *testing.T) {
	used := sequence(keysOff + "; UPDATE p SET name = 'b'")
	for name, miss := range map[string]func(*client){
		"refused":           func(c *client) { c.expect("SQLITE_MISUSE ok", keysOff, closeStream) },
		"in Go's pool":      func(c *client) { c.expectFrom(stock.GoDriver, "SQLITE_MISUSE", used) },
		"of the serverless": func(c *client) { c.expectFrom(stock.Serverless, "SQLITE_MISUSE", used) },
		"in a script":       func(c *client) { c.expect("SQLITE_MISUSE ok", used, closeStream) },
		"in a script that has failed ahead of its ON": func(c *client) {
			c.expect("SQLITE_ERROR ok", sequence(keysOff+"; DROP TABLE missing;"+keysOn), closeStream)
		},
		"ahead of a native transaction that is rolled back": func(c *client) {
			c.expectFrom(stock.Native, "ok", sequence(keysOff+"; BEGIN"))
			c.expectFrom(stock.Native, "ok ok", "ROLLBACK", closeStream)
		},
		"in a script that opens like a dump": func(c *client) {
			c.expectFrom(stock.Native, "SQLITE_MISUSE ok", sequence("PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE d AS SELECT * FROM p; COMMIT"), closeStream)
		},
		"ahead of a native transaction": func(c *client) {
			c.expectFrom(stock.Native, "ok", sequence(keysOff+"; BEGIN"))
			c.expectFrom(stock.Native, "ok ok ok", "UPDATE p SET name = 'b'", "COMMIT", closeStream)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newFamily(t, "CASCADE ON UPDATE SET NULL")
			h.expect("ok", sequence(`CREATE TABLE tree (id INTEGER PRIMARY KEY, up REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE);
				INSERT INTO tree VALUES (1, NULL), (2, 1); INSERT INTO p VALUES (2, 'childless'); CREATE TABLE log (a);
				CREATE TRIGGER logs AFTER DELETE ON p BEGIN INSERT INTO log VALUES (old.id); END;
				CREATE VIEW v AS SELECT 1; CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN DELETE FROM p; END`))
			miss(h.client())
			h.depose(multiraft.ErrNotApplied, false)
			for _, sql := range []string{
				"DELETE FROM p", "DELETE FROM p WHERE id = 1 RETURNING id", "WITH a AS (SELECT 1) DELETE FROM p WHERE id IN a",
				"REPLACE INTO p VALUES (1, 'c')", "UPDATE p SET id = id + 5", "INSERT INTO p VALUES (1, 'c') ON CONFLICT DO UPDATE SET id = 7",
				"INSERT INTO v VALUES (1)", "DELETE FROM tree WHERE id = 1", "UPDATE tree SET id = 3 WHERE id = 1",
			} {
				h.expect("SQLITE_CONSTRAINT 1,1", sql, "SELECT p, up FROM c, tree WHERE id = 2")
			}
			// What sets off no action runs, and runs once.
			h.expect("2 1,2,2", "DELETE FROM p WHERE id = 2 RETURNING id", "SELECT changes(), total_changes(), a FROM log")
			h.expect("ok ok ok ok ok", "BEGIN", "INSERT INTO log VALUES (3)", "REPLACE INTO p VALUES (3, 'c')", "UPDATE p SET id = id", "COMMIT")
			h.client().expectFrom(stock.GoDriver, "ok", keysOn)
			h.expect("ok 0", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
		})
	}
}

func TestActionsRunForAClientThatCannotTakeForeignKeysToBeOff(t *testing.T) {
	const update = "UPDATE p SET name = 'b'"
	for _, c := range []struct {
		token    auth.Digest
		requests []string
	}{
		{0, []string{sequence(keysOff + ";" + update + ";" + keysOn), closeStream}},
		{0, []string{sequence("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCREATE TABLE d(a);\nINSERT INTO d VALUES('select');\nCREATE VIEW w AS SELECT 1;\nCOMMIT;"), closeStream}},
		{0, []string{keysOff, update, closeStream}},
		{0, []string{sequence("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCOMMIT;"), closeStream}},
		{0, []string{sequence(keysOff + "; CREATE TABLE n(id INTEGER PRIMARY KEY, name); INSERT INTO n SELECT * FROM p; DROP TABLE p; ALTER TABLE n RENAME TO p;" + keysOn), closeStream}},
		{0, []string{sequence(keysOff + "; DELETE FROM p; INSERT INTO p VALUES (1, 'b');" + keysOn), closeStream}},
		{0, []string{batchOf(keysOff, update), closeStream}},
		{0, []string{sequence(keysOff + ";" + update)}},
		{7, []string{sequence(keysOff + ";" + update), closeStream}},
		{7, []string{keysOff, closeStream}},
	} {
		h := newFamily(t, "CASCADE")
		reply := <-h.submit(Call{Kind: PipelineV3, Token: auth.Identity{Digest: c.token}, Body: body("", c.requests...)})
		if c.token == 0 && bytes.Contains(reply.Body, []byte(`"code"`)) {
			t.Errorf("%s got %s", c.requests, reply.Body)
		}
		h.expect("ok 0", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
	}
}

func TestAStreamWhosePragmaWasRefusedNeedsItsOwnOn(t *testing.T) {
	h := newFamily(t, "CASCADE")
	c := h.client()
	c.expectFrom(stock.GoDriver, "SQLITE_MISUSE", keysOff)
	h.expect("ok", keysOn)
	c.expect("SQLITE_CONSTRAINT 1", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
	c.expect("ok", keysOn)
	c.expect("ok 0", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
}

func TestAMissedOffIsRememberedUntilAnOn(t *testing.T) {
	h := newFamily(t, "CASCADE")
	later := func() {
		for i := range 3 { // old rows go as new ones are recorded
			h.age(time.Hour)
			h.expect("1", "SELECT count(*) FROM c")
			h.keyed(rand.Text()).expect("ok ok", "UPDATE p SET name = 'b'", closeStream)
			if i == 1 {
				h.depose(multiraft.ErrNotApplied, false)
			}
		}
	}
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	h.age(time.Hour)
	h.expect("SQLITE_CONSTRAINT", "DELETE FROM p")
	later()
	h.expect("SQLITE_CONSTRAINT", "DELETE FROM p")
	h.expect("ok ok", keysOn, closeStream)
	later()
	h.expect("ok 0", "DELETE FROM p", "SELECT count(*) FROM c")
}

func TestAnOnCountsWhileAnotherStreamWrites(t *testing.T) {
	h := newFamily(t, "CASCADE")
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	writer := h.client()
	writer.expect("ok", "BEGIN IMMEDIATE")
	h.expect("ok ok", keysOn, closeStream)
	writer.expect("ok", "COMMIT")
	h.expect("ok 0", "DELETE FROM p", "SELECT count(*) FROM c")
}

func TestADatabaseThatIsClosedRemembersItsClients(t *testing.T) {
	h := familyOn(newFake(t, Options{IdleTimeout: time.Millisecond, TransactionTimeout: time.Minute}), "CASCADE")
	pooled := h.client()
	pooled.expectFrom(stock.GoDriver, "ok", "BEGIN")
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	pooled.expectFrom(stock.GoDriver, "ok", closeStream)
	for open := 1; open > 0; time.Sleep(time.Millisecond) {
		h.m.mu.Lock()
		open = len(h.m.tenants)
		h.m.mu.Unlock()
	}
	h.expect("SQLITE_CONSTRAINT", "DELETE FROM p")
	if reply := <-h.submit(Call{Body: stock.GoDriver.Sign(body("", "DELETE FROM c"))}); reply.Status != NotApplied {
		t.Errorf("the write behind the BEGIN got %s", reply.Body)
	}
}

func TestAScriptThatLeavesForeignKeysOffIsRefused(t *testing.T) {
	t.Parallel()
	const script = keysOff + "; UPDATE c SET p = 1; CREATE TABLE copy AS SELECT * FROM p;"
	h := newFamily(t, "CASCADE")
	h.expect("SQLITE_MISUSE ok", sequence(script), closeStream)
	h.client().check(h.submit(Call{Kind: Socket, Body: MarkLast(body("", sequence(script)))}), "SQLITE_MISUSE")
	h.client().expectFrom(stock.GoDriver, "SQLITE_MISUSE", batchOf(keysOff, "UPDATE c SET p = 1"))
	h.expect("SQLITE_ERROR SQLITE_CONSTRAINT ok", "SELECT * FROM copy", "DELETE FROM p WHERE id = 1", closeStream)

	h.expect("ok ok", sequence(script+keysOn), closeStream)
	h.expect("ok 0 ok", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c", closeStream)
}

func TestOrFailKeepsItsRowsAfterAMissedOffUnlessAnActionRan(t *testing.T) {
	h := newFamily(t, "CASCADE ON UPDATE SET NULL")
	h.expect("ok", "INSERT INTO p (id) VALUES (2), (3), (13)")
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	const state = "SELECT sum(id), (SELECT p FROM c) FROM p"
	h.expect("SQLITE_CONSTRAINT 19,1", "UPDATE OR FAIL p SET id = id + 10 WHERE id < 10", state)
	h.expect("ok SQLITE_CONSTRAINT ok 29,1", "BEGIN", "UPDATE OR FAIL p SET id = id + 10 WHERE id IN (2, 3)", "COMMIT", state)
}
