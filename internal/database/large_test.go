package database

import (
	"cmp"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

func (t *fakeLeadership) AdmitStaged(int) (err error) {
	t.h.set(func() {
		if t.h.holdsStaging {
			err = multiraft.ErrOverloaded
		}
	})
	return cmp.Or(t.Admit(true), err)
}

const (
	fillLarge = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 30000) " +
		"INSERT INTO big SELECT i, 1, printf('%0400d', i * 7919 % 30011), i FROM n"
	sumLarge    = "SELECT sum(n) FROM big"
	updateLarge = "UPDATE big SET n = n + 1"
)

// staging has 8 MiB of memory for a table of 13 MB.
func staging(o Options) Options {
	o.MayStage, o.MaxMemory, o.largeDatabase, o.spillAfter = func() bool { return true }, 8<<20, 2<<20, 1<<20
	return o
}

// withLargeTable fills it by a write that outgrows a small database's connection.
func withLargeTable(t *testing.T, o Options) *fakeHost {
	h := newFake(t, staging(o))
	h.set(func() { h.maxDelta, h.lazy = 2<<20, true })
	h.expect("ok ok ok", "CREATE TABLE big (id INTEGER PRIMARY KEY, n CHECK (n < 100), text, extra)", fillLarge, closeStream)
	return h
}

// tail returns how much of the file is staged. The caller holds h.mu.
func (h *fakeHost) tail() int64 {
	v := h.groups[1].store.Pin()
	defer v.Close()
	size, _ := trailer.DatabaseSize(v, v.Size())
	return v.Size() - size
}

func (h *fakeHost) expectLarge(sum int) {
	h.tb.Helper()
	h.expect(fmt.Sprintf("%d ok", sum), sumLarge, "PRAGMA integrity_check")
	h.await("nothing is staged", func() bool { return h.tail() == 0 })
}

func TestALargeDatabaseCanBeMaintained(t *testing.T) {
	h := withLargeTable(t, Options{})
	for _, sql := range []string{
		"CREATE INDEX by_text ON big (text)", updateLarge, "VACUUM", "ALTER TABLE big DROP COLUMN extra",
		sequence("VACUUM; " + updateLarge), "DROP INDEX by_text", "DELETE FROM big WHERE id > 10", "VACUUM",
	} {
		h.expect("ok ok", sql, closeStream)
	}
	h.expectLarge(30)
	h.await("it has shrunk", func() bool { return h.groups[1].store.Size() < 1<<20 })
}

func TestALargeTransactionSpansCalls(t *testing.T) {
	h := withLargeTable(t, Options{TransactionTimeout: time.Minute})
	c := h.client()
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		c.expect("ok ok", "BEGIN", "UPDATE big SET n = 11 WHERE id = 1")
		c.expect("ok", updateLarge)
		c.expect("ok ok ok", "SAVEPOINT s", updateLarge, "ROLLBACK TO s")
		c.expect("SQLITE_CONSTRAINT", "UPDATE big SET n = 5 + id / 300")
		h.expect("30000", sumLarge)
		c.expect("60010", sumLarge)
		c.expect("ok", end)
	}
	h.expectLarge(60010)
}

func TestALargeWriteThatFailsLeavesOnlyWhatItsCallCommitted(t *testing.T) {
	h := withLargeTable(t, Options{})
	const small = "UPDATE big SET n = n + 1 WHERE id = 1"
	h.expect("ok SQLITE_CONSTRAINT ok ok", small, "UPDATE big SET n = 5 + id / 300", small, closeStream)
	h.expect("ok ok ok ok", small, "BEGIN", updateLarge, "ROLLBACK")
	closes := h.client()
	closes.expect("ok ok", "BEGIN", updateLarge)
	closes.expect("ok", closeStream)
	h.expectLarge(30003)

	// A transaction that follows a large commit in its call is lost with the connection.
	c := h.client()
	c.expect("ok ok ok", updateLarge, "BEGIN", updateLarge)
	c.expect("NOT_APPLIED", "COMMIT")
	h.expectLarge(60003)
}

func TestALargeWriteIsAppliedOnceUnderItsKey(t *testing.T) {
	h := withLargeTable(t, Options{})
	for range 2 {
		c := h.client()
		c.call.Key = "once"
		c.expect("ok ok", updateLarge, closeStream)
	}
	h.expectLarge(60000)
}

func TestALargeWriteWithoutTemporarySpaceIsNotApplied(t *testing.T) {
	room := new(counter)
	room.Store(1 << 30)
	space := sqlite.NewTempSpace(room.Load)
	h := withLargeTable(t, Options{TempSpace: space})
	room.Store(8 << 20)
	h.expect(NotApplied.String(), updateLarge, closeStream)
	refused := <-h.submit(Call{Kind: PipelineV3, Body: body("", "VACUUM", closeStream)})
	if !regexp.MustCompile(`needs up to [1-9]\d+ MiB free`).MatchString(refused.Message) {
		t.Errorf("VACUUM got %v: %s", refused.Status, refused.Message)
	}
	if h.expectLarge(30000); !space.Take(8 << 20) {
		t.Error("it has kept some of the space")
	}
	h.expect("ok ok", "DELETE FROM big WHERE id <= 2000", closeStream) // which is how a tenant makes room
	h.expectLarge(28000)
}

// The leader is deposed with one of the steps in flight, which may commit all the same.
func TestALargeWriteIsAllOrNothingAtEveryStep(t *testing.T) {
	h := withLargeTable(t, Options{})
	for steps := 0; ; steps += 4 {
		h.set(func() { h.paused = true })
		reply := h.client().send(updateLarge, closeStream)
		last := false
		for step := 0; !last; step++ {
			h.awaitCommits(1)
			var c fakeCommit
			h.set(func() {
				c = h.commits[0]
				if last = pages.Rewrites(c.delta) > 0; !last && step < steps {
					h.apply(c)
					h.commits = nil
				}
			})
			if step == steps {
				break
			} else if !last {
				c.done(nil)
			}
		}
		h.depose(multiraft.ErrUnknown, true)
		if last {
			h.client().check(reply, Unknown.String())
			h.expectLarge(60000)
			return
		}
		h.client().check(reply, NotLeader.String())
		h.expectLarge(30000)
	}
}

func TestWhileAWriteIsStagedReadsGoOnAndAnOperatorCanEndIt(t *testing.T) {
	cancelStaging(t, "")
	cancelStaging(t, "key")
}

func cancelStaging(t *testing.T, key string) {
	h := withLargeTable(t, Options{readPatience: time.Millisecond})
	h.set(func() { h.paused = true })
	c := h.client()
	c.call.Key = key
	reply := c.send(updateLarge, closeStream)
	h.awaitCommits(1)
	h.set(func() { h.paused, h.holdsStaging = false, true })
	h.await("something is staged", func() bool { return h.tail() > 0 })
	h.expect("30000 ok", sumLarge, closeStream)
	running := h.m.Activities(0)
	if len(running) != 1 || h.m.Cancel(running[0].ID) == nil {
		t.Fatalf("cannot cancel %v", running)
	}
	h.set(func() { h.holdsStaging = false })
	if c.check(reply, "SQLITE_INTERRUPT ok"); key != "" {
		c.expect("SQLITE_INTERRUPT ok", updateLarge, closeStream)
	}
	h.expectLarge(30000)
}

func TestWhatAFailedWriteHasStagedDoesNotRaiseTheSizeLimit(t *testing.T) {
	h := withLargeTable(t, Options{MaxSize: 14 << 20})
	h.set(func() { h.paused = true })
	reply := h.client().send(updateLarge, closeStream)
	for range 16 {
		h.awaitCommits(1)
		var c fakeCommit
		h.set(func() {
			c, h.commits = h.commits[0], nil
			h.apply(c)
		})
		c.done(nil)
	}
	h.awaitCommits(1)
	h.set(func() { h.keepsTail = true })
	h.depose(multiraft.ErrUnknown, true)
	h.client().check(reply, NotLeader.String())
	for range 3 {
		h.expect("ok SQLITE_FULL ok", "UPDATE big SET n = n + 1 WHERE id = 1", "INSERT INTO big (text) VALUES (zeroblob(2e6))", closeStream)
	}
	h.set(func() {
		if h.tail() < 4<<20 {
			t.Error("the pages are no longer staged")
		}
	})
}

func TestKeysAreReadRightlyAfterALargeCommitOfTheSameCall(t *testing.T) {
	const fill = "INSERT INTO big (text) SELECT text FROM big LIMIT 1700;"
	h := withLargeTable(t, Options{})
	h.expect("ok ok", sequence(`CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p ON DELETE CASCADE);
		INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)`), closeStream)
	h.depose(multiraft.ErrNotApplied, false)
	h.expect("ok ok", sequence(fill+fill+"UPDATE big SET n = 2, extra = 2 WHERE id = 1"), closeStream)
	for i := range 200 {
		h.keyed(fmt.Sprint(i)).expect("ok ok", fmt.Sprint("DELETE FROM big WHERE id = ", i), closeStream)
	}
	h.expect("SQLITE_MISUSE ok", keysOff, closeStream)
	h.expect("SQLITE_CONSTRAINT ok", sequence("VACUUM; DELETE FROM p"), closeStream)
	h.expect("1", "SELECT count(*) FROM c")
}
