package route

import (
	"bytes"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/machine"
)

func TestAnotherNodesLargeCallIsBorrowed(t *testing.T) {
	simulate(t, func(w *world) {
		large := database.Call{Body: bytes.Repeat([]byte("x"), 1<<20)}
		machine.Account.Book(machine.Memory())
		w.submit("x", "db", write).is(database.OK)
		refused := w.submit("x", "db", large)
		time.Sleep(time.Second)
		machine.Account.Repay(machine.Memory())
		refused.is(database.NotApplied)

		before := machine.Relayed.Held(1)
		w.submit("x", "db", large).is(database.OK)
		if times, held := w.applied(string(large.Body)), machine.Relayed.Held(1)-before; times != 1 || held != 0 {
			t.Errorf("it was applied %d times, and %d bytes stay lent", times, held)
		}
	})
}
