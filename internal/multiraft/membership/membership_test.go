package membership

import (
	"reflect"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

func founded() Config {
	return Founding(Config{Name: "db", Members: []Member{{1, "a", 7, false, Staying}, {4, "b", 8, false, Staying}}})
}

func TestMove(t *testing.T) {
	first := founded()
	c := first.Clone()
	expect := func(step string, placed bool, voters int) {
		t.Helper()
		state := c.ConfState()
		if c.Placed() != placed || c.Voters() != voters ||
			len(state.Voters) != voters || len(state.Learners) != len(c.Members)-voters {
			t.Errorf("%s: placed %v, %d voters, %v", step, c.Placed(), c.Voters(), state)
		}
	}
	expect("founded", true, 2)
	c.Want[1] = "c"
	expect("wanted elsewhere", false, 2)
	if c.Removed(c.NextReplica) || c.Removed(4) {
		t.Error("a member or a future member counts as removed")
	}
	c.Members[1] = Member{c.NextReplica, "c", 9, true, Staying}
	c.NextReplica++
	expect("learning", false, 1)
	c.MemberAt("c").Learner = false
	expect("promoted", true, 2)
	if !c.Removed(4) || c.Member(4) != nil || c.Member(5).Node != "c" {
		t.Errorf("after the move: %+v", c)
	}
	if !reflect.DeepEqual(first, founded()) {
		t.Errorf("changing a clone changed the original: %+v", first)
	}
}

func TestRoundTrip(t *testing.T) {
	c := founded()
	c.Index, c.Deleted, c.Members[0].Learner = 3, true, true
	c.Rescue = Rescue{Below: 4, Survivor: 1}
	for _, c.Settings = range []Settings{
		{MaxSize: 1 << 30, MaxSizeVersion: 7, NotBefore: 99},
		{Suspension: WritesSuspended, SuspensionVersion: 3},
		{NotBefore: 99, Serial: 5, Origin: Origin{Group: 8, Term: 2, Index: 40}},
	} {
		d := codec.NewDecoder(c.Append(nil))
		if got := Decode(&d); d.Err() != nil || !reflect.DeepEqual(got, c) {
			t.Errorf("got %+v, %v; want %+v", got, d.Err(), c)
		}
	}
}

func TestWhatAConfigProves(t *testing.T) {
	voters := []Member{{Replica: 2}, {Replica: 11}}
	learning := []Member{{Replica: 2}, {Replica: 11, Learner: true}}
	rescue := Rescue{Below: 10, Survivor: 3}
	for _, c := range []struct {
		about                       string
		members                     []Member
		rescue                      Rescue
		replica                     uint64
		removed, descends, replaced bool
	}{
		{"a member", voters, Rescue{}, 2, false, true, false},
		{"one that a later configuration adds", voters, Rescue{}, 12, false, false, false},
		{"one whose successor votes", voters, Rescue{}, 1, true, true, true},
		{"one whose successor still learns", learning, Rescue{}, 1, true, true, false},
		{"one that a rescue dropped", voters, rescue, 9, true, false, false},
		{"the survivor, moved since", voters, rescue, 3, true, true, true},
		{"one added after the rescue, and moved since", voters, rescue, 10, true, true, true},
	} {
		config := Config{Members: c.members, Want: []string{"a", "b"}, NextReplica: 12, Rescue: c.rescue}
		got := [...]bool{config.Removed(c.replica), config.Descends(c.replica), config.Replaced(c.replica)}
		if got != [...]bool{c.removed, c.descends, c.replaced} {
			t.Errorf("%s: removed, descends, replaced = %v", c.about, got)
		}
	}
}

func TestTwoMembersOnOneNode(t *testing.T) {
	c := founded()
	c.Members = append(c.Members, Member{5, "b", 9, true, Staying})
	if c.MemberAt("b").Replica != 5 || len(c.Nodes()) != 2 || c.Placed() {
		t.Errorf("newest %+v, nodes %v, placed %v", c.MemberAt("b"), c.Nodes(), c.Placed())
	}
}
