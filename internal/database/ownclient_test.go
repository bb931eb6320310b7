package database

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
)

func (h *fakeHost) ownClient() *client {
	return &client{h: h, call: Call{Kind: PipelineV3, OwnClient: true}}
}

func TestTheStreamOfOurOwnClientIsOneConnection(t *testing.T) {
	t.Parallel()
	h := newFamily(t, "CASCADE")
	h.ownClient().expect("ok ok", keysOff, closeStream)
	h.ownClient().expect("ok ok", sequence(keysOff+"; UPDATE p SET name = 'b'"), closeStream)
	h.ownClient().expect("0,0", "SELECT last_insert_rowid(), changes()")
	h.ownClient().expect("SQLITE_ERROR", "COMMIT")

	c := h.ownClient()
	c.expect("ok", keysOff)
	c.expect("ok", "INSERT INTO p VALUES (17, 'c')")
	c.expect("ok", "BEGIN IMMEDIATE")
	c.expect("ok ok", "DELETE FROM p", "INSERT INTO p VALUES (last_insert_rowid(), changes())")
	c.expect("ok 17,2 1", "COMMIT", "SELECT id, name FROM p", "SELECT count(*) FROM c")
}

func TestWhatOtherClientsHaveSentIsNotHeldAgainstOurOwn(t *testing.T) {
	t.Parallel()
	h := newFamily(t, "CASCADE")
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	h.ownClient().expect("ok ok 0 ok", "BEGIN", "DELETE FROM p", "SELECT count(*) FROM c", "COMMIT")
}

func TestOurOwnClientSetsOffNoActionAfterAnIgnoredOff(t *testing.T) {
	t.Parallel()
	h := newFamily(t, "CASCADE")
	c := h.ownClient()
	c.expect("ok ok SQLITE_CONSTRAINT ok", "BEGIN", keysOff, "DELETE FROM p WHERE id > 0", "UPDATE p SET name = 'b'")
	c.expect("SQLITE_CONSTRAINT 1", "DELETE FROM p", "SELECT count(*) FROM c")
	c.expect("ok ok 0 ok", "PRAGMA foreign_keys = ON", "DELETE FROM p", "SELECT count(*) FROM c", "COMMIT")
}

func TestOurOwnClientReadsNoCounterThatItsStreamLacks(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	h.expect("ok ok", "CREATE TABLE lines (entry DEFAULT (last_insert_rowid()), v)", "CREATE VIEW last AS SELECT changes()")
	const line, entry = "INSERT INTO lines (v) VALUES (1)", "INSERT INTO t SELECT max(a) + 1 FROM t"
	for _, sql := range []string{line, "SELECT * FROM last", "SELECT total_changes()"} {
		h.ownClient().expect("SQLITE_MISUSE ok", sql, closeStream)
	}
	h.ownClient().expect("0 ok 1 ok 2 ok", "SELECT total_changes()", entry, "SELECT * FROM last", line, "SELECT entry FROM lines", closeStream)

	h.ownClient().expect("ok SQLITE_MISUSE ok", "INSERT OR IGNORE INTO t VALUES (1)", line, closeStream)

	c := h.ownClient()
	c.expect("ok", entry)
	for _, step := range []struct{ lacks, want string }{{"1", "1 SQLITE_MISUSE"}, {"3", "SQLITE_MISUSE SQLITE_MISUSE"}} {
		call := c.call
		call.Body = fmt.Appendf(nil, `%s,"lacks":%s}`, bytes.TrimSuffix(body(c.baton, "SELECT * FROM last", line), []byte("}")), step.lacks)
		c.check(h.submit(call), step.want)
	}
}

func TestAnErrorLeavesTheTransactionOfOurOwnClientOpen(t *testing.T) {
	t.Parallel()
	h := newFamily(t, "NO ACTION DEFERRABLE INITIALLY DEFERRED")
	c := h.ownClient()
	c.expect("SQLITE_CONSTRAINT", sequence("BEGIN; INSERT INTO c (p) VALUES (9); COMMIT"))
	c.expect("SQLITE_CONSTRAINT", "COMMIT")
	c.expect("ok ok", "INSERT INTO p (id) VALUES (9)", "COMMIT")
	h.expect("2", "SELECT count(*) FROM c")
}

func TestNothingOfOurOwnClientRunsOutsideItsLostTransaction(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	c := h.ownClient()
	c.expect("ok ok", "BEGIN", "DELETE FROM t")
	c.baton = string(stream.MarkGap([]byte(c.baton)))
	c.expect("NOT_APPLIED NOT_APPLIED", insertTwo, "COMMIT")
	c.expect("ok ok SQLITE_CONSTRAINT", "ROLLBACK", "BEGIN", "INSERT OR ROLLBACK INTO t VALUES (1)")
	c.expect("SQLITE_ABORT ok 1", insertTwo, "ROLLBACK", all)
}

func TestARepeatedBeginEndsItsEarlierAttempts(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	begin := func(name string) (*client, <-chan Reply) {
		c := h.ownClient()
		call := c.call
		call.Body = append([]byte(beginField+name+`",`), body("", "BEGIN IMMEDIATE", "INSERT INTO t SELECT max(a) + 1 FROM t")[1:]...)
		return c, h.submit(call)
	}
	lost, reply := begin("a")
	lost.check(reply, "ok ok")
	_, abandoned := begin("b")
	second, waited := begin("b")
	if r := <-abandoned; r.Status != NotApplied {
		t.Errorf("an attempt that still waited got %v", r.Status)
	}
	first, reply := begin("a")
	first.check(reply, "ok ok")
	lost.expect("NOT_APPLIED", "COMMIT")
	first.expect("1,2 ok", all, "COMMIT")
	second.check(waited, "ok ok")

	second.expect("1,2,3", all)
	for _, name := range []string{"a", "b"} { // whose clients have shown that they have a baton
		if _, late := begin(name); (<-late).Status != NotApplied {
			t.Errorf("a late attempt at %s was not refused", name)
		}
	}
	second.expect("ok 1,2,3", "COMMIT", all)
}

func TestABeginThatTheNodeHasUndoneCanBeRepeated(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	c := h.ownClient()
	call := c.call
	call.Body = append([]byte(beginField+`a",`), body("", "BEGIN IMMEDIATE", "INSERT INTO t SELECT max(a) + 1 FROM t")[1:]...)
	undo, begun := call.Undoing((<-h.submit(call)).Body)
	if !begun {
		t.Fatal("no transaction has begun")
	}
	<-h.submit(undo)
	c.check(h.submit(call), "ok ok")
	c.expect("1,2 ok", all, "COMMIT")
}
