package members

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// at gives a node a version of a topology in which a has joined first, and b as it says.
func (m *Members) at(version uint64, b topology.Node) *Members {
	b.Name = "b"
	t := &topology.Topology{Version: version, Nodes: []topology.Node{{Name: "a"}, b}}
	m.view.Store(&View{Topology: t, Self: *t.Node(m.Self.Name)})
	return m
}

func named(name string) *Members { return New(&env.Env{Self: topology.Node{Name: name}}, "") }

func (m *Members) takes(other *Members) bool {
	return m.Meet(other.Self.Name, "", other.CardFor(m.Self.Name)) == nil
}

func TestTheNewerTopologyIsBelieved(t *testing.T) {
	first, second := topology.Node{Joined: 1}, topology.Node{Joined: 2}
	draining := topology.Node{Joined: 1, State: topology.Draining}
	removed := topology.Node{Joined: 1, State: topology.Removed}
	for name, c := range map[string]struct {
		a, b           *Members
		empty          bool
		aTakes, bTakes bool
	}{
		"a member":               {named("a").at(3, first), named("b").at(2, first), false, true, true},
		"removed":                {named("a").at(3, removed), named("b").at(2, first), true, true, false},
		"removed, and knows it":  {named("a").at(2, first), named("b").at(3, removed), false, true, false},
		"removed as it drained":  {named("a").at(3, removed), named("b").at(2, draining), false, true, false},
		"drained":                {named("a").at(3, removed), named("b").at(2, draining), true, true, true},
		"replaced":               {named("a").at(4, second), named("b").at(2, draining), true, false, false},
		"its successor":          {named("a").at(3, removed), named("b").at(4, second), false, true, true},
		"an unheard-of change":   {named("a").at(2, first), named("b").at(4, second), false, true, true},
		"rescued, and so ahead":  {named("a").at(4, second), named("b").at(9, first), false, true, true},
		"blank, under that name": {named("a").at(3, removed), named("b"), true, true, true},
	} {
		c.b.NoteEmpty(c.empty)
		if a, b := c.a.takes(c.b), c.b.takes(c.a); a != c.aTakes || b != c.bTakes {
			t.Errorf("%s: a takes b: %v; b takes a: %v", name, a, b)
		}
	}

	b := named("b").at(2, first)
	b.takes(named("a").at(3, removed))
	if b.Meet("a", "", transport.Card{}) == nil {
		t.Error("once told, it deals with a node that has not heard")
	}
	if !b.at(9, first).takes(named("a").at(3, removed)) {
		t.Error("a rescue that has kept it does not overrule that")
	}
}

// Those who knew of its removal were lost before it could fetch their topology.
func TestASilentNodeFetchesTheTopologyOfARescue(t *testing.T) {
	member := topology.Node{Joined: 1}
	b := named("b").at(2, member)
	b.Meet("a", "lost", named("a").at(3, topology.Node{Joined: 1, State: topology.Removed}).CardFor("b"))
	b.Meet("a", "survivor", named("a").at(9, member).CardFor("b"))
	if from := *b.ahead.Load(); from != "survivor" {
		t.Errorf("it asks the %s node", from)
	}
}
