package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// A billedWorld has replicas that count as a database.Manager does. Each run of a call has two rows.
type billedWorld struct {
	*world
	counted   database.Usage
	committed bool // a write has, and has left its key or receipt
}

// withBills has a end its attempts in status, after which a write is committed or not.
func withBills(t *testing.T, status database.Status, commits bool, test func(*billedWorld)) {
	simulate(t, func(plain *world) {
		w := &billedWorld{world: plain}
		for name, n := range w.nodes {
			n.withoutTickets = false
			n.script = func(c database.Call) database.Reply {
				reply := database.Reply{Bill: database.Bill{Due: true}, Recorded: c.Key != ""}
				switch leader := w.groups[1].leader; {
				case leader != name:
					return database.Reply{Status: database.NotLeader, Leader: leader}
				case w.committed:
					reply.Message, reply.Recorded = database.Replayed, true
				case c.Stage == database.Inquiring:
					return database.Reply{Status: database.Void}
				case name == "a":
					w.groups[1].leader, w.committed = "b", commits && !c.ReadOnly
					reply.Status, reply.Bill.RowsWritten = status, 2
				default:
					reply.Bill.RowsWritten = 2
				}
				if reply.Status == database.OK {
					w.counted = w.counted.Plus(database.Usage{Calls: 1, RowsWritten: reply.Bill.RowsWritten})
				}
				return reply
			}
		}
		test(w)
	})
}

// carryVerdicts delivers each twice.
func (w *billedWorld) carryVerdicts() {
	for more := true; more; {
		more = false
		for from, n := range w.nodes {
			for to, verdicts := range n.Book().Owed() {
				for range 2 {
					w.nodes[to].Book().Hear(from, verdicts)
					n.Book().Told(to, verdicts)
				}
				more = true
			}
		}
	}
}

func (w *billedWorld) expect(calls, rows int64) {
	w.t.Helper()
	w.carryVerdicts()
	w.change(func() {
		for _, n := range w.nodes {
			w.counted = w.counted.Plus(n.Book().TakeCorrections()[1])
		}
	})
	if w.counted != (database.Usage{Calls: calls, RowsWritten: rows}) {
		w.t.Errorf("counted %+v, want %d calls and %d rows", w.counted, calls, rows)
	}
}

func TestACallThatOutlivesItsLeaderCountsOnce(t *testing.T) {
	for _, c := range []database.Call{write, keyed, read} {
		t.Run(fmt.Sprintf("%s whose reply is lost", c.Body), func(t *testing.T) {
			withBills(t, database.OK, true, func(w *billedWorld) {
				o := w.strand(c)
				w.isolate("a", swallowing)
				o.is(database.OK)
				time.Sleep(24 * time.Hour)
				w.expect(1, 2)
			})
		})
		t.Run(fmt.Sprintf("%s through a relay", c.Body), func(t *testing.T) {
			withBills(t, database.Unknown, true, func(w *billedWorld) {
				w.link("x", "a", refusing)
				w.submit("x", "db", c).is(database.OK)
				w.expect(1, 2)
			})
		})
		for _, entry := range []string{"x", "a"} {
			for _, commits := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s at %s, unknown and committed %v", c.Body, entry, commits), func(t *testing.T) {
					withBills(t, database.Unknown, commits, func(w *billedWorld) {
						w.submit(entry, "db", c).is(database.OK)
						w.expect(1, 2)
					})
				})
			}
		}
	}
}

func TestAVerdictWaitsForItsAttemptToEnd(t *testing.T) {
	withBills(t, database.Unknown, true, func(w *billedWorld) {
		o := w.strand(write)
		w.isolate("a", refusing)
		o.is(database.OK)
		if w.expect(1, 0); !w.nodes["a"].Uncounted() {
			t.Error("a says that it has counted all")
		}
		time.Sleep(time.Minute)
		if w.expect(1, 2); w.nodes["a"].Uncounted() {
			t.Error("a says that it has more to count")
		}
	})
}

func TestAClientsOwnRepeatHasNoRowsThoughItOutlivesItsLeader(t *testing.T) {
	withBills(t, database.OK, true, func(w *billedWorld) {
		w.committed = true
		o := w.strand(keyed)
		w.elect("b")
		w.isolate("a", refusing)
		o.is(database.OK)
		time.Sleep(time.Minute)
		w.expect(1, 0)
	})
}
