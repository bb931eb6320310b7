package database

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestALongReadOutlivesItsLeadership(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	h.expect("ok", "CREATE TABLE u AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 5000")
	a.expect("ok", "BEGIN READONLY")
	report := a.send(longRead, "SELECT count(*) FROM u")
	h.await("it runs", func() bool { return h.m.reads.Len() == 1 || len(report) > 0 })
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
