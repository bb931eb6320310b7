package multiraft

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

func TestABusyLeaderAsksItsOtherFollowerOnlyIfTheFirstIsLate(t *testing.T) {
	c := newCell(t)
	a := c.nodes["a"]
	c.observe = func() {
		for range 100 {
			a.load.NoteWrite(-time.Hour)
		}
	}
	confirm := func(done func(error)) { a.Confirm(1, func(_ Config, err error) { done(err) }) }
	c.run(time.Second)
	c.check(c.await(confirm))
	g := c.replica("a")
	first := g.members.find(g.lead.checks.quickest)

	c.cut[first.Node] = true
	began := a.loop.Now()
	c.check(c.await(func(done func(error)) {
		confirm(done)
		if a.Round(); len(a.promises.hedges) != 1 {
			t.Errorf("%d heartbeats were held back", len(a.promises.hedges))
		}
	}))
	if took := a.loop.Since(began); took > 2*loop.Tick || g.lead.checks.quickest == first.Replica {
		t.Errorf("the read took %v, and the next goes to replica %d", took, g.lead.checks.quickest)
	}
}
