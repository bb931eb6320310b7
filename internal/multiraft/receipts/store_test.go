package receipts

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Groups share a store that wraps around several times, skip entries, and hear from origins whose clocks disagree.
func TestAnAttemptThatWasAppliedIsNeverAbsent(t *testing.T) {
	type attempt struct {
		Ticket
		group  int
		answer []byte // nil unless it was applied
	}
	var (
		store    Store
		chains   [5]Chain
		last     [len(chains)]uint64
		attempts []attempt
		seen     [Absent + 1]int
	)
	random := rand.New(rand.NewPCG(1, 2))
	origins := []ID{{1, 1}, {2, 1 << 40}, {2 + lanes, 1}}
	for n := range 20000 {
		origin, group := &origins[random.IntN(len(origins))], random.IntN(len(chains))
		origin.Serial++
		a := attempt{Ticket: Ticket{*origin, Position{Index: last[group] - random.Uint64N(min(last[group], 500)+1)}}, group: group}
		var list []byte
		if random.IntN(4) > 0 {
			a.answer = bytes.Repeat([]byte{byte(n)}, 1+random.IntN(4000))
			list = Append(Append(nil, ID{9, 1}, nil), a.ID, a.answer)
		}
		if last[group]++; group > 0 || random.IntN(300) > 0 {
			store.Note(&chains[group], last[group], list)
		}
		last[group]++
		store.Note(&chains[group], last[group], nil)
		attempts = append(attempts, a)

		a = attempts[random.IntN(len(attempts))]
		outcome, answer := store.Find(&chains[a.group], a.Ticket)
		if seen[outcome]++; outcome != Unknown && !bytes.Equal(answer, a.answer) {
			t.Fatalf("%+v has outcome %d with %d bytes, and had an answer of %d", a.Ticket, outcome, len(answer), len(a.answer))
		}
		if a = attempts[max(0, n-1000)]; a.group > 0 && a.Origin == 1 {
			if outcome, _ := store.Find(&chains[a.group], a.Ticket); outcome == Unknown {
				t.Fatalf("%+v is recent, and unknown", a.Ticket)
			}
		}
	}
	if min(seen[Unknown], seen[Applied], seen[Absent]) < 1000 {
		t.Errorf("the outcomes were %v", seen)
	}
}

func TestAFullFenceTakesNoMore(t *testing.T) {
	var f Fence
	for serial := range uint64(maxFenced + 1) {
		if id, room := (ID{1, serial}), serial < maxFenced; f.Has(id) || f.Add(id) != room || f.Has(id) != room {
			t.Fatal(serial)
		}
	}
}
