package route

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// withTickets has x give tickets, and the replicas go by them. Each node leads in a term of its own.
func withTickets(t *testing.T, test func(*world)) {
	simulate(t, func(w *world) {
		w.nodes["x"].withoutTickets = false
		receipted := map[receipts.ID]bool{}
		for name, term := range map[string]uint64{"a": 3, "b": 4, "c": 9} {
			w.nodes[name].script = func(c database.Call) database.Reply {
				g, reply := w.groups[1], database.Reply{Status: database.Void, Position: receipts.Position{Term: term}}
				switch {
				case g.leader != name:
					return database.Reply{Status: database.NotLeader, Leader: g.leader}
				case c.Stage == database.Inquiring && receipted[c.Ticket.ID]:
					reply.Status, reply.Recorded = database.OK, true
				case c.Stage != database.Inquiring && term <= c.Ticket.Term:
					g.applied[string(c.Body)]++
					reply.Status, receipted[c.Ticket.ID] = database.OK, true
				}
				return reply
			}
		}
		w.submit("x", "db", database.Call{Body: []byte("first")}).is(database.OK)
		test(w)
	})
}

func TestAWriteOutlivesItsLeader(t *testing.T) {
	for _, heir := range []string{"b", "c"} {
		for _, arrives := range []bool{true, false} {
			withTickets(t, func(w *world) {
				if !arrives {
					w.isolate("a", swallowing)
				}
				o := w.strand(write)
				w.isolate("a", swallowing)
				w.elect(heir)
				if o.is(database.OK); w.applied("write") != 1 {
					w.t.Errorf("it was applied %d times", w.applied("write"))
				}
			})
		}
	}
}

func TestAnInquiryThatProvesNothingLeavesTheOutcomeUnknown(t *testing.T) {
	for _, status := range []database.Status{database.NotApplied, database.NotLeader, database.NoGroup, database.Unauthorized} {
		withTickets(t, func(w *world) {
			o := w.strand(write)
			w.change(func() {
				w.groups[1].leader = "b"
				w.nodes["b"].script = func(c database.Call) database.Reply {
					if c.Stage != database.Inquiring {
						w.t.Error("it was sent again")
					}
					return database.Reply{Status: status}
				}
			})
			w.isolate("a", refusing)
			o.is(database.Unknown)
		})
	}
}

func TestAKnownLeaderTurnsNoTicketBack(t *testing.T) {
	withTickets(t, func(w *world) {
		began := time.Now()
		if w.submit("x", "db", write).is(database.OK); time.Since(began) != 2*latency {
			w.t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestAnInquiryIsRepeatedAtALeaderThatIsBusy(t *testing.T) {
	withTickets(t, func(w *world) {
		o, refusals := w.strand(write), 0
		w.change(func() {
			w.groups[1].leader = "b"
			answer := w.nodes["b"].script
			w.nodes["b"].script = func(c database.Call) database.Reply {
				if refusals++; refusals <= 3 {
					return database.Reply{Status: database.NotApplied, Message: "the node is overloaded"}
				}
				return answer(c)
			}
		})
		w.isolate("a", refusing)
		if o.is(database.OK); w.applied("write") != 1 {
			w.t.Errorf("it was applied %d times", w.applied("write"))
		}
	})
}
