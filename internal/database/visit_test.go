package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestALongReadOutlivesItsLeadership(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	h.expect("ok", "CREATE TABLE u AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 5000")
	a.expect("ok", "BEGIN READONLY")
	report := a.send(longRead, "SELECT count(*) FROM u")
	h.await("it runs", func() bool { return h.m.scheduler.Reads() == 1 || len(report) > 0 })
	h.depose(multiraft.ErrNotApplied, false)
	h.expect("ok", "DELETE FROM u")
	a.check(report, "300000 5000")
	a.expect("5000 ok", "SELECT count(*) FROM u", "COMMIT")
}

func TestATransactionOnASnapshotIsVisitedWhereItBegan(t *testing.T) {
	old, next := withTable(t, Options{Node: "old"}), withTable(t, Options{Node: "next"})
	reading, writing := old.reporting(), old.reporting()
	old.depose(multiraft.ErrNotApplied, false)
	old.set(func() { old.leadErr = &multiraft.NotLeaderError{Leader: "next"} })

	for _, c := range []*client{reading, writing} {
		c.h = next
		if r := <-c.send("COMMIT"); r.Status != Referred || r.Leader != "old" {
			t.Fatalf("the new leader says %+v", r)
		}
		c.h, c.call.Stage = old, Visiting
	}
	reading.expect("1", all)
	reading.expect("ok", "COMMIT")
	reading.expect("not_leader", all)

	writing.expect("not_leader", insertTwo, "COMMIT")
	writing.h, writing.call.Stage = next, Last
	writing.expect("NOT_APPLIED NOT_APPLIED", insertTwo, "COMMIT")
}

func TestABusyLeaderRefersALongReadToAReplicaThatHasCaughtUp(t *testing.T) {
	o := Options{MaxCallTime: time.Hour}
	leader, follower := withTable(t, o), withTable(t, o)
	leader.expect("300000 ok", longRead, closeStream) // an idle leader keeps it
	leader.expect("ok", insertTwo)
	leader.client().send(endless)
	leader.await("it is busy", func() bool { return leader.m.scheduler.Reads() == 1 })
	report := []string{longRead, all, closeStream}
	r := <-leader.client().send(report...)
	if r.Status != Referred || r.Leader != "" {
		t.Fatalf("the leader says %+v", r)
	}

	visitor := &client{h: follower, call: Call{Stage: Visiting, Referral: r.Referral}}
	visitor.expect("not_leader", report...)
	follower.expect("ok", insertTwo)
	visitor.expect("300000 1,2 ok", report...)
	visitor.expect("not_leader", longRead, insertThree, closeStream)
	follower.client().send(endless)
	follower.await("it is as busy", func() bool { return follower.m.scheduler.Reads() == 1 })
	visitor.expect("not_leader", report...)
	follower.expect("1,2", all)

	(&client{h: leader, call: Call{Stage: Last}}).expect("300000 1,2 ok", report...)
	leader.keyed("k").expect("300000 1,2 ok", report...) // only the leader could record an error
	if r := <-leader.client().send(longRead, "PRAGMA max_page_count", closeStream); r.Status != OK {
		t.Errorf("a follower would show no limit: %v", r.Status)
	}
}

func TestALeaderThatIsNotConfirmedRefersNothing(t *testing.T) {
	h := withTable(t, Options{MaxCallTime: time.Hour})
	h.client().send(endless)
	h.await("it is busy", func() bool { return h.m.scheduler.Reads() == 1 })
	h.set(func() { h.paused = true })
	a := h.client()
	report := a.send(longRead, closeStream)
	h.awaitCommits(1)
	h.depose(multiraft.ErrNotApplied, false)
	a.check(report, "not_leader")
}

// Nothing makes such a leader step down, and it would never hear of a revocation or a deletion.
func TestALeaderWithoutAMajorityAdmitsNoCallToASnapshot(t *testing.T) {
	h, other := withTable(t, Options{Node: "cut off"}), withTable(t, Options{Node: "other"})
	readOnly, deferred, referred := h.client(), h.reporting(), other.reporting()
	readOnly.expect("ok 1", "BEGIN READONLY", all)
	referred.h = h
	h.set(func() { h.admitErr = multiraft.ErrNoQuorum })
	for _, c := range []*client{readOnly, deferred, referred} {
		c.expect("not_leader", all)
	}

	readOnly.call.Stage = Visiting // the next leader has checked its token
	readOnly.expect("1", all)
	h.set(func() { h.admitErr = nil })
	deferred.expect("ok ok", insertTwo, "COMMIT")
}

// The leader has been deposed and does not know it, so its successor may have revoked the token.
func TestNoCallOfATokenIsServedBeforeItsLeaderIsConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		begin []string
		home  string // the node that runs those
		later string // what the transaction is told by the next leader
	}{
		"BEGIN alone":    {nil, "a", "ok"},
		"on the writer":  {[]string{"BEGIN", all}, "a", "NOT_APPLIED"},
		"having written": {[]string{"BEGIN", insertTwo}, "a", "NOT_APPLIED"},
		"read-only":      {[]string{"BEGIN READONLY", all}, "a", "1"},
		"stood aside":    {[]string{"BEGIN", longRead}, "a", "1"},
		"elsewhere":      {[]string{"BEGIN READONLY", all}, "b", "referred"},
	} {
		t.Run(name, func(t *testing.T) {
			h := withTable(t, Options{Node: "a", TransactionTimeout: time.Hour})
			h.set(func() { h.settings.NotBefore = 1 })
			a, next := &client{h: h, call: Call{Epoch: 1}}, "BEGIN"
			if c.home != "a" {
				a.h = withTable(t, Options{Node: c.home})
				a.h.set(func() { a.h.settings.NotBefore = 1 })
			}
			if c.begin != nil {
				a.read(a.send(c.begin...))
				next = all
			}
			a.h = h
			h.set(func() { h.paused = true })
			reply := a.send(next)
			h.await("it waits or is answered", func() bool { return len(h.commits)+len(reply) > 0 })
			h.depose(multiraft.ErrNotApplied, false)
			a.check(reply, "not_leader")
			a.expect(c.later, next)
		})
	}
}
