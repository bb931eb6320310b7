package roster

import (
	"reflect"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

func founded() Config {
	return Founding(Config{Name: "db", Members: []Member{{1, "a", 7, false}, {4, "b", 8, false}}})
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
	c.Members[1] = Member{c.NextReplica, "c", 9, true}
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
	c.Index, c.Deleted, c.Settings, c.Members[0].Learner = 3, true, Settings{1 << 30, 99}, true
	d := codec.NewDecoder(c.Append(nil))
	if got := Decode(&d); d.Err() != nil || !reflect.DeepEqual(got, c) {
		t.Errorf("got %+v, %v; want %+v", got, d.Err(), c)
	}
}
