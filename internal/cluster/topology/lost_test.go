package topology

import "testing"

func TestGiveUp(t *testing.T) {
	before := New("test", []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}})
	after, id := before.Clone(), Identity{"a", 7}
	after.GiveUp([]Identity{id}, []string{"a"})
	if !after.Disowns(id) || after.Disowns(Identity{"a", 8}) || !after.GivenUp("a") ||
		after.GivenUp("b") || before.Disowns(id) || before.GivenUp("a") {
		t.Fatalf("%+v became %+v", before, after)
	}
	if after.Version < before.Version+1000 {
		t.Error("the lost nodes' topology could overtake this one")
	}
	again := after.Clone()
	if again.GiveUp([]Identity{id}, []string{"a"}); string(again.Encode()) != string(after.Encode()) {
		t.Error("a repeat changed it")
	}
	if err := after.Retire("a", Removed); err != nil || after.Join(Node{Name: "a"}) != nil ||
		after.GivenUp("a") || !after.Disowns(id) {
		t.Errorf("a new node of that name: %+v, %v", after, err)
	}
}
