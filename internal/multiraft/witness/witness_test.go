package witness

import "testing"

// restart boots from what h would have stored.
func restart(t *testing.T, h History, boot uint64) (next History) {
	t.Helper()
	if err := next.Resume(h.Append(nil), h.EncodeEarlier()); err != nil {
		t.Fatal(err)
	}
	next.Boot = boot
	return next
}

func TestRollbackIsNoticed(t *testing.T) {
	backup := History{Standing: Standing{7, 1, 10}}
	node := backup
	node.Position = 20
	seen := node.Standing
	if honest := restart(t, restart(t, node, 2), 3); !honest.Knows(seen) {
		t.Error("a node that forgot nothing is taken for rolled back")
	}
	restored := restart(t, backup, 2)
	restored.Position = 30 // growing back hides nothing
	for s, want := range map[Standing]bool{
		seen: false, backup.Standing: true, {7, 9, 0}: false, {8, 2, 0}: false, {6, 9, 99}: true,
	} {
		if restored.Knows(s) != want {
			t.Errorf("knows %v: %v", s, !want)
		}
	}
}

func TestNewBootMustVouch(t *testing.T) {
	stored := Standing{7, 1, 20}
	for name, c := range map[string]struct {
		claimed, vouched, want Standing
		believed               bool
	}{
		"further on":      {Standing{7, 1, 21}, Standing{}, Standing{7, 1, 21}, true},
		"late frame":      {Standing{7, 1, 19}, Standing{}, stored, true},
		"new boot":        {Standing{7, 2, 30}, Standing{7, 1, 19}, stored, false},
		"that vouches":    {Standing{7, 2, 30}, stored, Standing{7, 2, 30}, true},
		"new incarnation": {Standing{8, 3, 0}, Standing{}, Standing{8, 3, 0}, true},
		"old incarnation": {Standing{6, 1, 99}, stored, stored, false},
	} {
		got, believed := stored.Update(c.claimed, c.vouched)
		if got != c.want || believed != c.believed {
			t.Errorf("%s: stores %v, believed %v", name, got, believed)
		}
	}
}

func TestHistoryIsBounded(t *testing.T) {
	var h History
	for boot := range uint64(maxHistory + 1) {
		h = restart(t, h, boot+1)
	}
	if h.Knows(Standing{Boot: 0}) || !h.Knows(Standing{Boot: 1}) {
		t.Errorf("remembers %d boots", len(h.earlier))
	}
}

func TestUnreadableHistoryIsRefused(t *testing.T) {
	var h History
	if h.Resume(h.Append(nil), nil) == nil || h.Resume(nil, h.EncodeEarlier()) == nil {
		t.Error("resumed from half a record")
	}
}
