package route

import (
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
