package database

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// sendKeyed gives a key to one call of a stream.
func (c *client) sendKeyed(key string, requests ...string) <-chan Reply {
	keyed := *c
	keyed.call.Key = key
	return keyed.send(requests...)
}

const takeLock = "BEGIN IMMEDIATE"

// beginKeyed returns a stream whose keyed BEGIN was answered so.
func (h *fakeHost) beginKeyed(key, want string) *client {
	h.tb.Helper()
	c := h.client()
	c.check(c.sendKeyed(key, takeLock), want)
	return c
}

func TestAKeyedCallOnAStreamRunsOnceAndKeepsTheStreamsState(t *testing.T) {
	t.Parallel()
	for _, applied := range []bool{false, true} {
		h := withTable(t, Options{})
		c := h.client()
		c.check(c.sendKeyed("pragma", "PRAGMA recursive_triggers = ON"), "ok")
		write := []string{"INSERT INTO t (rowid, a) VALUES (70, 2), (71, 3)", "PRAGMA foreign_keys = OFF"}
		h.set(func() { h.paused = true })
		lost := c.sendKeyed("k", write...)
		h.awaitCommits(1)
		h.depose(multiraft.ErrUnknown, applied)
		c.check(lost, "unknown")

		first, repeat := <-c.sendKeyed("k", write...), c.sendKeyed("k", write...)
		if (first.Message == Replayed) != applied || !first.Recorded {
			t.Errorf("applied %v, and then %+v", applied, first)
		}
		c.check(repeat, "ok ok")
		c.expect("71,2 1 0 1,2,3", "SELECT last_insert_rowid(), changes()", "PRAGMA recursive_triggers", "PRAGMA foreign_keys", all)
	}
}

func TestWhichCallsMayHaveAKey(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	for i, c := range []struct {
		want     string
		requests []string
	}{
		{"ok", []string{insertTwo}},
		{"ok ok ok", []string{takeLock, "DELETE FROM t WHERE a = 2", "COMMIT"}},
		{"ok", []string{sequence("SAVEPOINT s; UPDATE t SET a = a; RELEASE s")}},
		{"bad_request", []string{"BEGIN"}},
		{"bad_request", []string{"SAVEPOINT s"}},
		{"bad_request", []string{takeLock, insertThree}},
		{"bad_request", []string{insertThree, takeLock}},
	} {
		stream := h.client()
		stream.expect("1", "SELECT 1")
		stream.check(stream.sendKeyed(fmt.Sprint(i), c.requests...), c.want)
	}
	for _, sql := range []string{insertThree, "COMMIT", takeLock} {
		c := h.client()
		c.expect("ok ok", takeLock, insertTwo)
		c.check(c.sendKeyed("within", sql), "bad_request")
		c.expect("NOT_APPLIED", "COMMIT")
	}
	h.expect("1", all)
}

func TestAKeyedCallLeavesNoTransactionOpenAgainstItsText(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	const beginsOnError = `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"INSERT INTO t VALUES (1)"}},` +
		`{"condition":{"type":"error","step":0},"stmt":{"sql":"BEGIN IMMEDIATE"}}]}}`
	c := h.client()
	first, repeat := <-c.sendKeyed("k", insertTwo, beginsOnError), c.sendKeyed("k", insertTwo, beginsOnError)
	if c.check(repeat, "ok ok"); !first.Recorded || !strings.Contains(string(first.Body), c.baton) {
		t.Errorf("the repeat differs from %s", first.Body)
	}
	c.expect("SQLITE_ABORT ok", insertThree, "ROLLBACK")
	h.expect("ok 2", "DELETE FROM t WHERE a = 1", all)
}

func TestKeysOnStreamsAndOwnersOfResultsWaitForTheUpgrade(t *testing.T) {
	t.Parallel()
	var upgraded atomic.Bool
	h := withTable(t, Options{Allows: func(v format.Version) bool { return v < format.Fourth || upgraded.Load() }})
	for _, sql := range []string{insertTwo, takeLock} {
		if r := <-h.keyed("k").send(sql); r.Status != BadRequest || !strings.Contains(r.Message, "cluster upgrade") {
			t.Errorf("%s got %v: %s", sql, r.Status, r.Message)
		}
	}
	h.keyed(StreamKey("browser")).expect("ok", insertTwo)
	h.keyed("whole").expect("3 ok", insertThree+" RETURNING a", closeStream)
	hash := xxh3.HashString128("whole")
	if !bytes.Contains(h.export(), binary.LittleEndian.AppendUint64([]byte{format.KeyRow}, hash.Hi)) {
		t.Error("an earlier release could not read the key")
	}
	upgraded.Store(true)
	h.keyed("whole").expect("3 ok", insertThree+" RETURNING a", closeStream)
	h.beginKeyed("k", "ok")
}

func TestATransactionsKeyCommitsWithIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		calls     [][]string
		committed bool
		rows      string
	}{
		"a commit":             {[][]string{{insertTwo}, {"COMMIT"}}, true, "1,2"},
		"one that closes":      {[][]string{{insertTwo, "COMMIT", closeStream}}, true, "1,2"},
		"one that only read":   {[][]string{{all}, {"COMMIT"}}, true, "1"},
		"an empty one":         {[][]string{{"END", closeStream}}, true, "1"},
		"after a long read":    {[][]string{{counted + "SELECT max(i) FROM (SELECT i FROM n LIMIT 200000)"}, {insertTwo}, {"COMMIT"}}, true, "1,2"},
		"a rollback":           {[][]string{{insertTwo}, {"ROLLBACK"}}, false, "1"},
		"a named rollback":     {[][]string{{all}, {"ROLLBACK TRANSACTION x"}}, false, "1"},
		"a close":              {[][]string{{insertTwo, closeStream}}, false, "1"},
		"an error that undoes": {[][]string{{"INSERT OR ROLLBACK INTO t VALUES (1)"}, {"COMMIT"}}, false, "1"},
		"a rollback, and another transaction": {
			[][]string{{insertTwo}, {"ROLLBACK", takeLock, insertThree, "COMMIT"}}, false, "1,3"},
		"a rollback, and one that goes on": {
			[][]string{{insertTwo}, {"ROLLBACK", takeLock, insertThree}, {"COMMIT"}}, false, "1,3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := withTable(t, Options{})
			stream := h.beginKeyed("k", "ok")
			for _, call := range c.calls {
				stream.read(stream.send(call...))
			}
			want := map[bool]string{false: "ok", true: hrana.CodeKeyCommitted}[c.committed]
			for range 2 {
				h.beginKeyed("k", want).expect("ok", closeStream)
				h.depose(nil, false)
			}
			h.expect(c.rows, all)
		})
	}
}

func TestATransactionsKeySharesTheFateOfACommitInDoubt(t *testing.T) {
	t.Parallel()
	for applied, want := range map[bool][3]string{false: {"NOT_APPLIED", "ok", "1"}, true: {"ok", hrana.CodeKeyCommitted, "1,2"}} {
		h := withTable(t, Options{})
		c := h.beginKeyed("k", "ok")
		c.expect("ok", insertTwo)
		h.set(func() { h.paused = true })
		lost := c.send("COMMIT")
		h.awaitCommits(1)
		early := h.client().sendKeyed("k", takeLock)
		h.awaitCommits(2)
		h.depose(multiraft.ErrUnknown, applied)
		c.check(lost, "unknown")
		c.check(early, "not_leader") // it has seen the key, but that was not committed
		c.expect(want[0], "COMMIT")
		h.beginKeyed("k", want[1]).expect("ok", closeStream)
		h.expect(want[2], all)
	}
}

func TestATransactionsKeyIsLookedUpUnderTheLock(t *testing.T) {
	t.Parallel()
	for end, want := range map[string]string{"COMMIT": hrana.CodeKeyCommitted, "ROLLBACK": "ok"} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		first, second := h.beginKeyed("k", "ok"), h.client()
		waiting := second.sendKeyed("k", takeLock)
		h.awaitWriters(1)
		first.expect("ok ok", insertTwo, end)
		second.check(waiting, want)
	}
}

func TestATransactionsKeyLastsADayAndThroughAnExport(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	h.keyed("k").expect("SQLITE_CONSTRAINT ok", "INSERT INTO t VALUES (1)", closeStream) // a call's key is another
	h.beginKeyed("k", "ok").expect("ok ok", insertTwo, "COMMIT")
	for hour := range 24 {
		if hour%12 == 0 {
			file, err := imported(t, h.exportErased())
			if err != nil {
				t.Fatal(err)
			}
			h = newFake(t, Options{})
			h.install(1, file)
		}
		h.beginKeyed(fmt.Sprint(hour), "ok").expect("ok", "COMMIT")
		h.age(time.Hour)
		h.beginKeyed("k", hrana.CodeKeyCommitted)
	}
	h.age(5 * time.Hour)
	h.beginKeyed("last", "ok").expect("ok", "COMMIT")
	h.beginKeyed("k", "ok")
}

func TestAKeysResultShowsAnotherWriterNoDeletedRow(t *testing.T) {
	t.Parallel()
	const erase = "DELETE FROM t RETURNING a"
	for name, call := range map[string]func(*fakeHost) Call{
		"a pipeline":  func(*fakeHost) Call { return Call{Key: "k", Body: body("", insertTwo, erase, closeStream)} },
		"a browser's": func(*fakeHost) Call { return Call{Key: StreamKey("k"), Body: body("", erase)} },
		"a cursor": func(*fakeHost) Call {
			return Call{Key: "k", Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":"` + erase + `"}}]}}`)}
		},
		"a commit": func(h *fakeHost) Call {
			return Call{Body: body(h.beginKeyed("k", "ok").baton, erase, "COMMIT", closeStream)}
		},
	} {
		h := newFake(t, Options{})
		h.expect("ok", "CREATE TABLE t AS SELECT 'private' AS a")
		c := call(h)
		refusal := map[bool]string{true: hrana.CodeKeyExpired, false: stream.ErrCommitted.Code}[c.Key != ""]
		for _, token := range []auth.Digest{1, 2, 0, 1} {
			c.Token.Digest = token
			got := string((<-h.submit(c)).Body)
			if own := token == 1; strings.Contains(got, "private") != own || strings.Contains(got, refusal) == own {
				t.Errorf("%s: token %d got %s", name, token, got)
			}
			h.depose(nil, false)
		}
		h.expect("0", count)
	}
}

func TestAResultWithoutRowsGoesToARenewedToken(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	for token := range auth.Digest(2) {
		c := h.keyed("k")
		c.call.Token.Digest = token + 1
		c.expect("ok ok ok", insertTwo, `SELECT a AS '"rows":[[' FROM t WHERE 0`, closeStream)
	}
}

func TestACursorWhoseRowsWereSpooledKeepsOnlyItsKey(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{MaxResultSize: 64 << 10, MayStage: always(true)})
	call := Call{Key: "k", Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":"` +
		counted + `INSERT INTO t SELECT -i FROM n LIMIT 5000 RETURNING a"}}]}}`)}
	first, repeat := <-h.submit(call), <-h.submit(call)
	if !hrana.HasSpooled(first.Body) || !bytes.Contains(repeat.Body, []byte(hrana.CodeKeyExpired)) {
		t.Errorf("the repeat got %.200s", repeat.Body)
	}
}
