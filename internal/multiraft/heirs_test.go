package multiraft

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

func TestTheSurvivorsOfALeaderGetEqualSharesOfItsBusyGroups(t *testing.T) {
	const groups = 60
	c := crowdedCell(t, groups)
	a := c.nodes["a"]
	var proposers []*Proposer
	for id := range uint64(groups) {
		a.Lead(id+1, nil, func(p *Proposer, err error) {
			c.check(err)
			proposers = append(proposers, p)
		})
	}
	for range 5 {
		c.run(time.Second)
		for _, p := range proposers {
			p.Commit(nil, c.check)
			a.Mark(p.group.id, func(_ uint64, err error) { c.check(err) })
		}
	}
	c.run(time.Second)

	delete(c.nodes, "a")
	c.run(loop.Tick)
	c.nodes["b"].LinkBroke("a")
	c.nodes["c"].LinkBroke("a")
	c.run(2 * time.Second)
	for id, g := range a.groups {
		if heir := g.members.find(g.lead.heir); heir == nil || c.nodes[heir.Node].groups[id].lead == nil {
			t.Errorf("group %d is not led by its heir, replica %d", id, g.lead.heir)
		}
	}
	for _, name := range []string{"b", "c"} {
		if led := c.nodes[name].Stats().Leaders; led != groups/2 {
			t.Errorf("%s leads %d of %d", name, led, groups)
		}
	}
}
