package database

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

const keysOff, keysOn = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"

func TestNoActionRunsForAClientWhosePragmaWasRefusedOrDropped(t *testing.T) {
	used := sequence(keysOff + "; UPDATE p SET name = 'b'")
	for name, miss := range map[string]func(*client){
		"refused":           func(c *client) { c.expect("SQLITE_MISUSE ok", keysOff, closeStream) },
		"in Go's pool":      func(c *client) { c.expectFrom(GoDriver, "ok", used) },
		"of the serverless": func(c *client) { c.expectFrom(Serverless, "ok", used) },
		"in a script that had no use for it": func(c *client) {
			c.expect("ok ok", sequence(keysOff+"; UPDATE p SET name = 'b'; CREATE TABLE d(id, name); INSERT INTO d SELECT * FROM p"), closeStream)
		},
		"in a script that only reads": func(c *client) { c.expect("ok ok", sequence(keysOff+"; SELECT 1"), closeStream) },
		"ahead of a native transaction that is rolled back": func(c *client) {
			c.expectFrom(Native, "ok", sequence(keysOff+"; BEGIN"))
			c.expectFrom(Native, "ok ok", "ROLLBACK", closeStream)
		},
		"in a script that opens like a dump": func(c *client) {
			c.expectFrom(Native, "ok ok", sequence("PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE d AS SELECT * FROM p; COMMIT"), closeStream)
		},
		"ahead of a native transaction": func(c *client) {
			c.expectFrom(Native, "ok", sequence(keysOff+"; BEGIN"))
			c.expectFrom(Native, "ok ok ok", "UPDATE p SET name = 'b'", "COMMIT", closeStream)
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
			h.client().expectFrom(GoDriver, "ok", keysOn)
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
		{0, []string{sequence(keysOff + "; CREATE TABLE n(id INTEGER PRIMARY KEY, name); INSERT INTO n SELECT * FROM p; DROP TABLE p; ALTER TABLE n RENAME TO p"), closeStream}},
		{0, []string{sequence(keysOff + "; DELETE FROM p; INSERT INTO p VALUES (1, 'b')"), closeStream}},
		{0, []string{sequence(keysOff + "; UPDATE c SET p = 1"), closeStream}},
		{0, []string{sequence(keysOff + "; ALTER TABLE p ALTER COLUMN name TO name TEXT"), closeStream}},
		{0, []string{sequence(keysOff + "; CREATE TABLE c(a); DROP TABLE p"), closeStream}}, // which stops early
		{0, []string{sequence(keysOff + ";" + update)}},
		{7, []string{sequence(keysOff + ";" + update), closeStream}},
		{7, []string{keysOff, closeStream}},
	} {
		h := newFamily(t, "CASCADE")
		<-h.submit(Call{Kind: PipelineV3, Token: auth.Identity{Digest: c.token}, Body: body("", c.requests...)})
		h.expect("ok 0", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
	}
}

func TestAStreamWhosePragmaWasRefusedNeedsItsOwnOn(t *testing.T) {
	h := newFamily(t, "CASCADE")
	c := h.client()
	c.expectFrom(GoDriver, "SQLITE_MISUSE", keysOff)
	h.expect("ok", keysOn)
	c.expect("SQLITE_CONSTRAINT 1", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
	c.expect("ok", keysOn)
	c.expect("ok 0", "DELETE FROM p WHERE id = 1", "SELECT count(*) FROM c")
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

func TestAnOffOutlastsTheClustersUpgrade(t *testing.T) {
	var upgraded atomic.Bool
	h := familyOn(newFake(t, Options{OldNodes: func() bool { return !upgraded.Load() }}), "CASCADE")
	c := h.client()
	c.call.Token.Digest = 7
	c.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	upgraded.Store(true)
	c.expect("SQLITE_CONSTRAINT ok", "DELETE FROM p", closeStream)
	c.expect("ok ok", keysOn, closeStream)
	c.expect("ok", "DELETE FROM p")
}

func TestADatabaseThatIsClosedRemembersItsClients(t *testing.T) {
	h := familyOn(newFake(t, Options{IdleTimeout: time.Millisecond, TransactionTimeout: time.Minute}), "CASCADE")
	pooled := h.client()
	pooled.expectFrom(GoDriver, "ok", "BEGIN")
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	pooled.expectFrom(GoDriver, "ok", closeStream)
	for open := 1; open > 0; time.Sleep(time.Millisecond) {
		h.m.mu.Lock()
		open = len(h.m.tenants)
		h.m.mu.Unlock()
	}
	h.expect("SQLITE_CONSTRAINT", "DELETE FROM p")
	if reply := <-h.submit(Call{Body: GoDriver.Sign(body("", "DELETE FROM c"))}); reply.Status != NotApplied {
		t.Errorf("the write behind the BEGIN got %s", reply.Body)
	}
}

func TestARefillAfterAScriptThatLeftForeignKeysOffKeepsTheChildren(t *testing.T) {
	h := newFamily(t, "CASCADE")
	h.expect("ok ok", sequence(keysOff+"; UPDATE c SET p = 1; CREATE TABLE copy AS SELECT * FROM p"), closeStream)
	for _, sql := range []string{"DELETE FROM p", "REPLACE INTO p SELECT * FROM copy", "DELETE FROM p WHERE id IN (SELECT id FROM copy)"} {
		h.expect("SQLITE_CONSTRAINT 1 ok", sql, "SELECT count(*) FROM c", closeStream)
	}
	h.expect("ok ok", "REPLACE INTO p SELECT id + 1, name FROM copy", closeStream) // which sets off no action

	var broken error
	if reply := <-h.client().send("DELETE FROM p WHERE id = 1", closeStream); !bytes.Contains(reply.Body, []byte("SQLITE_CONSTRAINT")) {
		broken = errors.New("a DELETE has cascaded")
	}
	knownbug.Expect(t, "script-leaves-foreign-keys-off-for-no-later-call", broken)
}

func TestOrFailKeepsItsRowsAfterAMissedOffUnlessAnActionRan(t *testing.T) {
	h := newFamily(t, "CASCADE ON UPDATE SET NULL")
	h.expect("ok", "INSERT INTO p (id) VALUES (2), (3), (13)")
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	const state = "SELECT sum(id), (SELECT p FROM c) FROM p"
	h.expect("SQLITE_CONSTRAINT 19,1", "UPDATE OR FAIL p SET id = id + 10 WHERE id < 10", state)
	h.expect("ok SQLITE_CONSTRAINT ok 29,1", "BEGIN", "UPDATE OR FAIL p SET id = id + 10 WHERE id IN (2, 3)", "COMMIT", state)
}
