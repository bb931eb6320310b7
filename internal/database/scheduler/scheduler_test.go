package scheduler

import (
	"slices"
	"sync"
	"testing"
	"time"
)

type call struct {
	arrived time.Duration
	read    bool
}

func (c call) Arrived() time.Duration { return c.arrived }
func (c call) SeemsToRead() bool      { return c.read }

type idleHost struct{ interactive bool }

func (idleHost) Kick()               {}
func (idleHost) Resume()             {}
func (h idleHost) Interactive() bool { return h.interactive }
func (idleHost) LoopShare() float64  { return 0 }

// A node has no workers. Its test sets the time, and takes the turns.
type node struct {
	*Scheduler[int, call]
	now   time.Duration
	slots [20]Slot[int, call]
}

func newNode(host Host) *node {
	n := new(node)
	n.Scheduler = New[int, call](Options[int]{
		Lock: new(sync.Mutex), Host: host, Now: func() time.Duration { return n.now }, Workers: 1, LongWrites: 1,
	})
	for i := range n.slots {
		n.slots[i].Database = i
	}
	return n
}

// shortOfCPU returns a node whose calls wait for a burst that is an hour off.
func shortOfCPU(interval time.Duration) *node {
	n := newNode(idleHost{})
	n.coalescer.interval, n.coalescer.burstAt, n.coalescer.measuredAt = interval, time.Hour, 2*time.Hour
	return n
}

func (n *node) send(database int, read bool) {
	n.Enqueue(&n.slots[database], call{n.now, read}, Arrival{Overlaps: true})
}

// round takes every turn that is due, and returns the database of each call that they have run.
func (n *node) round() (ran []int) {
	for n.endCoalescing(n.now); n.feed(1, n.now); {
		var queue Queue[call]
		slot := n.ready.pop(n.now)
		turn := n.BeginTurn(&Worker{thread: new(Thread)}, slot, &queue)
		for ; queue.Len() > 0; queue.Pop() {
			ran = append(ran, slot.Database)
		}
		n.EndTurn(turn, slot, &queue, false)
	}
	return ran
}

func TestCallsCoalesceUntilABurstOrUntilATurnIsFull(t *testing.T) {
	t.Parallel()
	for want, end := range map[int]func(*node){
		FullTurn:     func(n *node) { n.send(0, true) },
		FullTurn - 1: func(n *node) { n.coalescer.burstAt = -time.Hour },
	} {
		n := shortOfCPU(maxCoalesce)
		for range FullTurn - 1 {
			n.send(0, true)
		}
		if ran := n.round(); len(ran) > 0 || !n.slots[0].Resting() {
			t.Fatalf("%d calls did not coalesce", len(ran))
		}
		end(n)
		if ran := n.round(); len(ran) != want {
			t.Errorf("%d calls have run, of %d", len(ran), want)
		}
	}
}

func TestAReadGoesAheadOfTheWritesThatWaitForABurst(t *testing.T) {
	t.Parallel()
	n := shortOfCPU(minCoalesce)
	n.send(0, false)
	for range 10 {
		if n.send(0, true); len(n.round()) != 1 || len(n.slots[0].gathered) != 1 {
			t.Fatal("the read has waited, or has taken the write along")
		}
	}
	n.options.Workers = 0 // so that Close starts none
	if n.Close(&n.slots[0]); len(n.round()) != 1 {
		t.Error("the write got no turn as the node closed")
	}
}

func TestACallThatDoesNotWaitGoesAheadOfMostOfABurst(t *testing.T) {
	t.Parallel()
	n := shortOfCPU(minCoalesce)
	last := len(n.slots) - 1
	for database := range last {
		n.send(database, false)
	}
	n.beginBurst(time.Hour)
	n.feed(turnsPerWorker, 0)
	n.send(last, true)
	if ran := n.round(); len(ran) != len(n.slots) || slices.Index(ran, last) > last/2 {
		t.Errorf("the read of %d ran so: %v", last, ran)
	}
}

func TestRoundsRunTurnsForLongerAsThoseWait(t *testing.T) {
	t.Parallel()
	n := newNode(idleHost{})
	n.Schedule(&n.slots[0], 0)
	for lag, want := range map[time.Duration]time.Duration{
		inlineTime: inlineTime, 2 * lagShare * inlineTime: 2 * inlineTime, time.Second: longestInlineTime,
	} {
		if got := n.inlineTimeAt(lag); got != want {
			t.Errorf("after a wait of %v, for %v", lag, got)
		}
	}
}

// A runner's turns take half of inlineTime.
type runner struct {
	*node
	worker *Worker
	turns  *int
}

func (r runner) Retire() {}

func (r runner) TakeTurn(database int) {
	var queue Queue[call]
	turn := r.BeginTurn(r.worker, &r.slots[database], &queue)
	r.now += inlineTime / 2
	*r.turns++
	r.EndTurn(turn, &r.slots[database], &queue, false)
}

func TestALoneWorkerOnItsOwnGoroutineGivesTheTurnsBackToTheRounds(t *testing.T) {
	t.Parallel()
	n, turns := newNode(idleHost{}), 0
	n.options.NewRunner = func(w *Worker) Runner[int] { return runner{n, w, &turns} }
	n.options.Go = func(work func()) { go work() }
	n.options.Lock.Lock()
	for i := range n.slots {
		n.Schedule(&n.slots[i], 0)
	}
	n.WakeWorkers()
	n.options.Lock.Unlock()
	<-n.workers.idle
	n.options.Lock.Lock()
	defer n.options.Lock.Unlock()
	if turns != 1 {
		t.Errorf("it has taken %d turns", turns)
	}
	n.Close()
}

// A watchedRunner has the watch on the rounds look after each turn.
type watchedRunner struct{ runner }

func (r watchedRunner) TakeTurn(database int) {
	r.runner.TakeTurn(database)
	r.options.Lock.Unlock()
	defer r.options.Lock.Lock()
	r.watchInline()
}

type resumedHost struct {
	idleHost
	resumes *int
}

func (h resumedHost) Resume() { *h.resumes++ }

func TestALongRoundOfShortTurnsKeepsItsGoroutine(t *testing.T) {
	t.Parallel()
	var turns, resumes int
	n := newNode(resumedHost{resumes: &resumes})
	n.options.NewRunner = func(w *Worker) Runner[int] { return watchedRunner{runner{n, w, &turns}} }
	n.options.Go = func(work func()) { go work() }
	n.options.Lock.Lock()
	for i := range n.slots {
		n.Schedule(&n.slots[i], 0)
	}
	n.WakeWorkers()
	n.options.Lock.Unlock()
	<-n.workers.idle
	n.options.Lock.Lock()
	n.now, turns = time.Second, 0
	n.options.Lock.Unlock()
	n.RunRound()
	n.options.Lock.Lock()
	defer n.options.Lock.Unlock()
	if took := n.now - time.Second; took < longestInlineTime || took > longestInlineTime+inlineTime || resumes > 0 {
		t.Errorf("it has taken %d turns in %v, and left its goroutine %d times", turns, took, resumes)
	}
	n.Close()
}

func TestBulkWorkIsNotStarved(t *testing.T) {
	t.Parallel()
	var q readyLines[int, call]
	bulk, small := &Slot[int, call]{Bulk: true}, &Slot[int, call]{}
	q.bulk.Push(bulk, bulk)
	q.small.Push(small, small, small)
	for i, want := range []*Slot[int, call]{bulk, small, bulk, small, small} {
		if q.pop(promptLag+time.Duration(i)*promptLag/2) != want {
			t.Errorf("turn %d went to the wrong line", i)
		}
	}
}

func TestATransactionGoesAheadOfALongLineForAFewTurns(t *testing.T) {
	t.Parallel()
	for lag, want := range map[time.Duration][]int{
		longLag / 2: {1, 2, 0, 0, 0, 0, 0, 0},
		time.Second: {0, 0, 0, 0, 1, 2, 0, 0},
	} {
		n := newNode(idleHost{})
		n.send(1, false)
		n.send(2, false)
		n.now, n.slots[0].InTransaction = lag, true
		n.send(0, false)
		var ran []int
		for range want {
			var queue Queue[call]
			slot := n.ready.pop(n.now)
			turn := n.BeginTurn(&Worker{thread: new(Thread)}, slot, &queue)
			if ran = append(ran, slot.Database); n.ready.lag(n.now) == time.Second && !n.lateness.overloaded(n.now) {
				t.Errorf("the turns %v have hidden the shortage", ran)
			}
			n.EndTurn(turn, slot, &queue, slot.InTransaction)
		}
		if !slices.Equal(ran, want) {
			t.Errorf("behind a line of %v, the turns went to %v", lag, ran)
		}
	}
}

func TestRoundsAreBriefBesideATransactionUntilTurnsRunLate(t *testing.T) {
	t.Parallel()
	plain, beside := newNode(idleHost{}), newNode(idleHost{interactive: true})
	if plain.inlineTimeAt(0) != inlineTime || beside.inlineTimeAt(0) != briefInlineTime || beside.inlineTimeAt(promptLag) != inlineTime {
		t.Error(plain.inlineTimeAt(0), beside.inlineTimeAt(0), beside.inlineTimeAt(promptLag))
	}
}

func TestNewLeadershipsPutSheddingOffButNotForEver(t *testing.T) {
	t.Parallel()
	var l lateness
	now := time.Duration(0)
	for ; !l.overloaded(now) && now < time.Minute; now += time.Millisecond {
		l.noteLeadership(now)
	}
	if now != burstTime+warmUpTime {
		t.Fatalf("shedding began after %v", now)
	}
}

func TestReadsArePatientWithATurnWhileTheWholeNodeIsSlow(t *testing.T) {
	t.Parallel()
	const now, patience = time.Hour, 100 * time.Millisecond
	for name, slowDown := range map[string]func(*node){
		"its disk is behind":  func(n *node) { n.disk.behindUntil = now + 1 },
		"many turns are slow": func(n *node) { n.workers.detached = 2 * crowd },
		"it is overloaded":    func(n *node) { n.Schedule(&n.slots[0], 0) },
	} {
		overtakes := func(slow bool, lasted time.Duration) bool {
			n := newNode(idleHost{})
			if slow {
				slowDown(n)
			}
			return n.Overdue(&Slot[int, call]{state: running, turnBegan: now - lasted}, patience, now)
		}
		if overtakes(true, 10*patience) {
			t.Errorf("reads add to the work of a node, though %s", name)
		}
		if !overtakes(false, 2*patience) || !overtakes(true, 40*patience) {
			t.Errorf("reads wait for a long statement, whether or not %s", name)
		}
	}
}

func TestOnABusyNodeReadsOvertakeOnlyATurnThatHasWorked(t *testing.T) {
	t.Parallel()
	const now, patience = time.Hour, 100 * time.Millisecond
	n := newNode(idleHost{})
	n.coalescer.interval = minCoalesce
	slot := &Slot[int, call]{state: running, turnBegan: now - 2*patience, thread: new(Thread)}
	if n.Overdue(slot, patience, now) {
		t.Error("reads overtake a turn that has been kept from the CPU")
	}
	if slot.thread.niceness = WriterNiceness; !n.Overdue(slot, patience, now) {
		t.Error("reads wait for a long statement")
	}
}
