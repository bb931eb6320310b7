package database

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/overload"
)

func TestRefusalsOfTheHost(t *testing.T) {
	h := newFake(t, Options{})
	for err, want := range map[error]string{
		&multiraft.NotLeaderError{Leader: "n2"}: "not_leader",
		multiraft.ErrNoGroup:                    "no_group",
		multiraft.ErrDeleted:                    "deleted",
		multiraft.ErrNoQuorum:                   "not_leader",
	} {
		h.set(func() { h.leadErr = err })
		h.expect(want, "SELECT 1")
	}
	h.await("nothing is left", func() bool { return len(h.m.tenants) == 0 })
}

func TestAFullDiskRefusesOnlyWrites(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.writeErr = multiraft.ErrDiskFull })
	h.expect("not_applied", all, "DELETE FROM t")
	h.expect("not_applied", "BEGIN")
	h.expect("1", all)
}

func TestAFullDiskTakesWritesInPlace(t *testing.T) {
	const grow = "INSERT INTO t VALUES (zeroblob(50000))"
	h := withTable(t, Options{})
	h.expect("ok", grow)
	open := h.client()
	open.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (zeroblob(60000))")
	h.set(func() { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true })
	open.expect("not_applied", "COMMIT")
	h.expect("not_applied", "DELETE FROM t WHERE a = 1", "INSERT INTO t VALUES (zeroblob(60000))")
	h.expect("2", "SELECT count(*) FROM t")
	h.expect("ok ok", "DELETE FROM t WHERE a <> 1", grow) // into the pages that it has freed
	h.expect("ok", "DROP TABLE t")
}

func TestAGoodTokenDoesNotCommitARevokedOnesWrite(t *testing.T) {
	// Zero is an administrator, whom no revocation concerns.
	for _, c := range []struct {
		writer, committer int64
		commit, rows      string
	}{{100, 200, "NOT_APPLIED", "1"}, {100, 0, "NOT_APPLIED", "1"}, {0, 0, "ok", "1,2"}} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		h.set(func() { h.settings.NotBefore = 100 })
		a := &client{h: h, call: Call{Epoch: c.writer}}
		a.expect("ok ok", "BEGIN", insertTwo)
		a.call.Epoch = 0
		a.expect("1,2", all)
		h.set(func() { h.settings.NotBefore = 200 })
		a.call.Epoch = c.committer
		a.expect(c.commit, "COMMIT")
		h.expect(c.rows, all)
	}
}

func TestATurnIsOneDelta(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.paused = true })
	a := h.client()
	reply := a.send("INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)", "VACUUM")
	h.awaitCommits(1)
	h.depose(multiraft.ErrUnknown, true)
	a.check(reply, "unknown")
	h.expect("1,2,3", all)
}

func TestOnlyTheFlooderIsRefused(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	holder, flooder := h.client(), h.client()
	holder.expect("ok", "BEGIN")
	var replies []<-chan Reply
	for i := range overload.MaxCalls {
		replies = append(replies, flooder.send("UPDATE t SET a = a + 1"))
		if i%64 == 0 || i == overload.MaxCalls-1 {
			h.awaitWriters(i + 1)
		}
	}
	flooder.expect("not_applied", "UPDATE t SET a = 0")
	(&client{h: h, call: Call{Group: 2}}).expect("1", "SELECT 1")
	holder.expect("ok", "COMMIT")
	for _, reply := range replies {
		flooder.check(reply, "ok")
	}
	h.expect("2049", all)
}

func TestALaggingNodeShedsThoseWhoAlreadyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withTable(t, Options{IdleTimeout: time.Hour})
		time.Sleep(time.Minute) // a node that has just begun to lead may be late for longer
		h.expect("1", all)
		h.freeze()
		a, b := h.client(), &client{h: h, call: Call{Group: 2}}
		first := a.send(all)
		time.Sleep(160 * time.Millisecond) // it is late, but only just now
		second := a.send(all)
		time.Sleep(700 * time.Millisecond) // it stays late
		a.expect("not_applied", all)
		other := b.send("SELECT 2")
		h.set(func() { h.frozen = false })
		a.check(first, "1")
		a.check(second, "1")
		b.check(other, "2")
	})
}

func TestLongWorkHoldsUpNobodyElse(t *testing.T) {
	h := withTable(t, Options{MaxCallTime: time.Hour})
	report, writer := h.client(), &client{h: h, call: Call{Group: 2}}
	reading := report.send(endless)
	writing := writer.send("CREATE TABLE t(a)", "CREATE TABLE u AS "+endless)
	h.await("both are detached", func() bool {
		return h.m.scheduler.Stats().Detached == 1 && h.m.readers.Load() == 1 && len(h.commits) == 0
	})
	h.expect("ok 1,2", "INSERT INTO t VALUES (2)", all)
	h.m.Close()
	report.check(reading, "not_leader")
	writer.check(writing, "not_leader")
	h.await("the write has left nothing", func() bool { return h.groups[2].index == 0 })
}

func TestALongReadMayTurnOutToWrite(t *testing.T) {
	h := withTable(t, Options{})
	const long = counted + "SELECT count(*) FROM (SELECT i FROM n LIMIT 100000)"
	h.expect("100000 1", long, all)
	h.keyed("k").expect("100000 ok ok", long, counted+"INSERT INTO t VALUES (2)", closeStream)
	h.keyed("l").expect("100000 ok ok", long, "INSERT INTO t VALUES (3)", closeStream)
	h.expect("1,2,3", all)
}

func TestIdleDatabasesLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withTable(t, Options{IdleTimeout: time.Millisecond, TransactionTimeout: 200 * time.Millisecond})
		h.client().send("BEGIN READONLY", all)
		h.client().send("BEGIN", "DELETE FROM t")
		h.await("all is released", func() bool {
			return len(h.m.tenants) == 0 && !h.m.sweeping && h.groups[1].leadership.lost &&
				h.m.readers.Load() == 0 && h.m.callBytes.Load() == 0
		})
	})
}

func TestOpenDatabasesAreBoundedByMemory(t *testing.T) {
	const databases = 700
	for memory, fit := range map[int64]bool{1 << 30: true, 4 << 20: false} {
		h := newFake(t, Options{IdleTimeout: time.Hour, OpenMemory: memory})
		for group := range uint64(databases) {
			(&client{h: h, call: Call{Group: group + 1}}).expect("1", "SELECT 1")
		}
		h.await("those that fit are open, and no others", func() bool {
			var used int64
			for _, t := range h.m.tenants {
				used += max(t.footprint, minFootprint)
			}
			return used == h.m.residence.used && used <= memory && (len(h.m.tenants) == databases) == fit
		})
	}
}

func TestAnUnusedDatabaseStaysOpenWhileOthersAreUsed(t *testing.T) {
	h := withTable(t, Options{IdleTimeout: time.Hour})
	h.atRest(func(tn *tenant) {
		now := tn.usedAt + 2*time.Hour
		if h.m.residence.usedAt = now; tn.idle(now) {
			t.Error("it is closed on a node that is at work")
		}
		if !tn.idle(now + time.Hour) {
			t.Error("it stays open on an idle node")
		}
		now += keptFor * time.Hour
		if h.m.residence.usedAt = now; !tn.idle(now) {
			t.Error("it stays open for ever")
		}
	})
}

func TestNoRoomForTemporaryFilesRefusesTheWholeCall(t *testing.T) {
	h := withTable(t, Options{})
	if err := os.Remove(h.m.options.TempDir); err != nil {
		t.Fatal(err)
	}
	reply := <-h.client().send("INSERT INTO t VALUES (2)",
		"CREATE TABLE big AS SELECT randomblob(4000000)", "VACUUM")
	if reply.Status != NotApplied {
		t.Fatalf("got %v: %s", reply.Status, reply.Body)
	}
	h.expect("1", all)
}

// A higher one may be from a revocation that a rescue has lost. Zero is an administrator.
func TestATokenNeedsTheVeryEpochThatItWasMadeAt(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.settings.NotBefore = 100 })
	for epoch, want := range map[int64]string{0: "1", 99: "unauthorized", 100: "1", 101: "unauthorized"} {
		(&client{h: h, call: Call{Epoch: epoch}}).expect(want, all)
	}
}

// It may have missed a revocation, or its database's deletion and the creation of the name's next.
func TestADeposedLeaderRefusesNoGoodTokenOrBaton(t *testing.T) {
	baton := string(new(stream.Codec).Encode(new(stream.State), 2))
	for want, c := range map[string]client{
		"unauthorized": {call: Call{Epoch: 101}},
		"bad_request":  {baton: baton},
	} {
		h := withTable(t, Options{})
		h.set(func() { h.settings.NotBefore, h.paused = 100, true })
		c.h = h
		reply := c.send(all)
		h.await("it is answered or waits", func() bool { return len(reply)+len(h.commits) > 0 })
		h.depose(multiraft.ErrNotApplied, false)
		c.again().check(reply, "not_leader")
		c.expect(want, all)
	}
}
