package route

import (
	"cmp"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database"
)

func TestACancelledCallDoesNotRunAtTheNextLeader(t *testing.T) {
	for _, entry := range []string{"x", "a"} {
		for _, key := range []string{"", "key"} {
			for lost, want := range map[database.Status]database.Status{
				database.Unknown: database.Unknown, database.NotLeader: database.NotApplied,
			} {
				withTickets(t, func(w *world) {
					w.nodes["a"].script = func(c database.Call) database.Reply {
						if _, ok := w.nodes[c.Origin.Node].MakeFinal("a", c.Origin.Attempt); !ok {
							t.Errorf("%s does not know its attempt", c.Origin.Node)
						}
						w.groups[1].leader = "b"
						return database.Reply{Status: lost}
					}
					w.submit(entry, "db", database.Call{Body: []byte("write"), Key: key}).is(want)
					if n := w.applied("write"); n != 0 {
						t.Errorf("through %s with key %q, it was applied %d times", entry, key, n)
					}
				})
			}
		}
	}
}

func TestACancelledCallWithAnAttemptInDoubtStaysUnknown(t *testing.T) {
	withTickets(t, func(w *world) {
		w.nodes["a"].script = func(database.Call) database.Reply { return database.Reply{Status: database.Unknown} }
		w.nodes["b"].script = func(c database.Call) database.Reply {
			w.nodes["x"].MakeFinal("b", c.Origin.Attempt)
			return database.Reply{Status: database.NotLeader}
		}
		w.submit("x", "db", database.Call{Body: []byte("write"), Key: "key"}).is(database.Unknown)
	})
}

func TestAnAttemptThatIsOverIsFinalOnlyIfItsAnswerArrived(t *testing.T) {
	for answer, final := range map[database.Status]bool{database.OK: true, database.Unknown: false} {
		withTickets(t, func(w *world) {
			var first database.Origin
			w.nodes["a"].script = func(c database.Call) database.Reply {
				first = cmp.Or(first, c.Origin)
				return database.Reply{Status: answer}
			}
			w.submit("x", "db", database.Call{Body: []byte("write")}).is(answer)
			if _, ok := w.nodes["x"].MakeFinal("a", first.Attempt); ok != final {
				t.Errorf("after %v, final is %v", answer, ok)
			}
		})
	}
}
