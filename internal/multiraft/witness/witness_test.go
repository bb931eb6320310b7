package witness

import (
	"testing"
)

// work restarts from what h would have stored, and syncs some batches in a new boot.
func work(t *testing.T, h History, boot uint64, batches int) History {
	t.Helper()
	next, err := DecodeHistory(h.Append(nil), h.EncodeEarlier())
	if err != nil {
		t.Fatal(err)
	}
	for range batches {
		next.Standing, _ = next.Next(boot, 0)
	}
	return next
}

func TestRollbackIsNoticed(t *testing.T) {
	backup := work(t, History{Standing: Standing{Incarnation: 7}}, 1, 10)
	node := work(t, backup, 2, 10)
	seen := node.Standing
	if honest := work(t, work(t, node, 3, 1), 4, 1); !honest.Knows(seen) {
		t.Error("a node that forgot nothing is taken for rolled back")
	}
	restored := work(t, backup, 5, 30) // growing back hides nothing
	for s, want := range map[Standing]bool{
		seen: false, backup.Standing: true, {7, 1, 11}: false, {7, 0, 0}: true,
	} {
		if restored.Knows(s) != want {
			t.Errorf("knows %v: %v", s, !want)
		}
	}
}

func TestAStartThatSyncsNothingLeavesNoTrace(t *testing.T) {
	before := work(t, History{}, 1, 1)
	h := before
	for boot := range uint64(2 * maxHistory) {
		h = work(t, h, boot+2, 0)
	}
	if h.Standing != before.Standing || len(h.earlier) > 0 || h.Knows(Standing{Boot: 9, Position: 1}) {
		t.Errorf("the history is %+v", h)
	}
}

func TestAWitnessThatSleptThroughACrashLoopHasNoObjection(t *testing.T) {
	h := work(t, History{}, 1, 5)
	seen := h.Standing
	for boot := range uint64(maxHistory + 10) {
		h = work(t, h, boot+2, 1)
	}
	if len(h.earlier) > maxHistory || !h.Knows(seen) || h.Knows(Standing{Boot: 1, Position: h.Position}) {
		t.Errorf("remembers %d boots, and knows the first: %v", len(h.earlier), h.Knows(seen))
	}
}

func TestOtherIncarnationsDoNotEraseTheEvidence(t *testing.T) {
	real := Standing{1, 5, 20}
	needed := func(incarnation uint64) bool { return incarnation == real.Incarnation }
	var r Record
	r.Note(real, needed)
	for blank := range uint64(100) {
		r.Note(Standing{Incarnation: blank + 2}, needed)
	}
	r.Disown(3)
	r, err := DecodeRecord(r.Encode())
	if err != nil || r.Of(1) != real || len(r.seen) > maxIncarnations+1 || !r.Disowns(3) || r.Disowns(1) {
		t.Fatalf("%+v, %v", r, err)
	}
	if r.Note(Standing{1, 5, 19}, needed); r.Current() != real {
		t.Errorf("after a late frame of the real disk, the current standing is %v", r.Current())
	}
}

func TestUnreadableHistoryIsRefused(t *testing.T) {
	var h History
	_, noEarlier := DecodeHistory(h.Append(nil), nil)
	_, noStanding := DecodeHistory(nil, h.EncodeEarlier())
	if noEarlier == nil || noStanding == nil {
		t.Error("resumed from half a record")
	}
}
