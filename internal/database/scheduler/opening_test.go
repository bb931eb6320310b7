package scheduler

import (
	"testing"
	"time"
)

// openAmong has so many databases wait to be opened, and takes a turn in each millisecond until all have had theirs. It
// returns how long that took. If busy is set, another database is ready all the while.
func openAmong(t *testing.T, count int, busy bool, detached int) time.Duration {
	n := newNode(idleHost{})
	n.now, n.workers.detached = time.Hour, detached
	slots := make([]Slot[int, call], count)
	for i := range slots {
		slots[i].Database = -1
		n.ScheduleOpening(&slots[i], n.now)
		n.Schedule(&slots[i], n.now) // as a further call does
	}
	for opened := 0; opened < count; n.now += time.Millisecond {
		if busy {
			n.Schedule(&n.slots[0], n.now)
		}
		if n.now > 2*time.Hour {
			t.Fatalf("only %d of %d have had a turn", opened, count)
		} else if !n.next(n.now) {
			continue
		}
		var queue Queue[call]
		slot := n.ready.pop(n.now)
		if slot.Database < 0 {
			opened++
		} else if waited := n.now - slot.readyAt; waited > fewOpenings*time.Millisecond/4 {
			t.Fatalf("an open database has waited for %v", waited)
		}
		n.EndTurn(n.BeginTurn(&Worker{thread: new(Thread)}, slot, &queue), slot, &queue, false)
	}
	return n.now - time.Hour
}

func TestDatabasesAreOpenedInTheTimeThatOthersLeave(t *testing.T) {
	t.Parallel()
	const many = 1000
	for name, c := range map[string]struct {
		count, detached int
		busy            bool
		least, most     time.Duration
	}{
		"alone":           {count: many, most: many * time.Millisecond},
		"beside others":   {count: many, busy: true, least: many * openEvery * 9 / 10, most: many * openEvery},
		"a few":           {count: 20, busy: true, most: 45 * time.Millisecond},
		"behind the disk": {count: many, detached: openingTurns, least: many * heldEvery * 9 / 10, most: many * heldEvery},
	} {
		if took := openAmong(t, c.count, c.busy, c.detached); took < c.least || took > c.most {
			t.Errorf("%s: it took %v", name, took)
		}
	}
}

func TestALongLineOfOpeningsRefusesOnlyFurtherOnes(t *testing.T) {
	t.Parallel()
	n := newNode(idleHost{})
	n.ScheduleOpening(&n.slots[0], 0)
	if late := openingGrace + time.Second; n.Lag(nil, openingGrace) != 0 || n.Lag(nil, late) != time.Second || n.Lag(&n.slots[1], late) != 0 {
		t.Error("the lag is not that beyond the grace, for new databases alone")
	}
	n.options.Workers = 0 // so that Close starts none
	if n.Close(); n.ready.len() != 1 {
		t.Error("it gets no turn as the node closes")
	}
}

func TestATurnIsGivenTimeForThePagesThatItFetches(t *testing.T) {
	t.Parallel()
	n, w := newNode(idleHost{}), &Worker{thread: new(Thread), stepAside: func() {}}
	for waits, want := range map[int]time.Duration{0: 0, 10: 10 * fetchGrace, 10000: gracedFetches * fetchGrace} {
		n.BeginTurn(w, &n.slots[0], new(Queue[call]))
		for range waits {
			w.BeforeDiskWait()
		}
		if got := w.thread.grace(longWrite) - longWrite; got != want {
			t.Errorf("after %d waits it has %v more", waits, got)
		}
	}
}

func TestATurnThatWaitsForTheDiskGoesOnWithItsCalls(t *testing.T) {
	t.Parallel()
	n, w := newNode(idleHost{}), &Worker{thread: new(Thread), stepAside: func() {}}
	for waits, more := range map[int]time.Duration{0: 0, 2: 2 * timePerWait, 10000: creditedWaits * timePerWait} {
		n.BeginTurn(w, &n.slots[0], new(Queue[call]))
		for range waits {
			w.BeforeDiskWait()
		}
		if got := w.TurnTime(); got != TurnTime+more {
			t.Errorf("after %d waits it may last %v", waits, got)
		}
	}
}

func TestNoMoreDatabasesAreOpenedAtOnceThanFit(t *testing.T) {
	t.Parallel()
	const fit = 3
	n := newNode(idleHost{})
	n.options.MayOpen = func(underWay int) bool { return underWay < fit }
	slots := make([]Slot[int, call], 20)
	for i := range slots {
		if i%2 == 0 {
			n.Schedule(&slots[i], n.now) // so it is in a ready line when its leadership comes
		}
		n.ScheduleOpening(&slots[i], n.now)
	}
	var queue Queue[call]
	for opened := 0; opened < len(slots); {
		turns := map[*Slot[int, call]]Turn{}
		for n.now += time.Second; n.next(n.now); {
			if slot := n.ready.pop(n.now); n.mayBegin(slot) {
				turns[slot] = n.BeginTurn(&Worker{thread: new(Thread)}, slot, &queue)
			}
		}
		if want := min(fit, len(slots)-opened); len(turns) != want {
			t.Fatalf("%d are opened at once, want %d", len(turns), want)
		}
		for slot, turn := range turns {
			n.EndTurn(turn, slot, &queue, false)
			opened++
		}
	}
}
