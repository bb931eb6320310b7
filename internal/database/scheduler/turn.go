package scheduler

import "time"

// A turn should start no further call after [Worker.TurnTime], or once it has changed TurnBytes.
const (
	TurnTime  = time.Millisecond
	TurnBytes = 4 << 20
	// One that waits for the disk holds up nobody. To end it would give each of a cold database's calls an entry of its own, and
	// a place at the back of the line. So it has timePerWait more for each of its first creditedWaits.
	timePerWait, creditedWaits = 4 * time.Millisecond, 8
)

// TurnTime returns for how long the present turn may start calls.
func (w *Worker) TurnTime() time.Duration {
	return TurnTime + timePerWait*time.Duration(min(w.thread.fetches.Load(), creditedWaits))
}

// A Turn is one database's time on a worker.
type Turn struct {
	Began time.Duration
	// Calls were in its queue then.
	Calls int

	worker    *Worker
	waited    time.Duration // by the first of those
	diskWaits int           // the worker's
}

// BeginTurn moves the slot's inbox to the end of the queue that its turns work off.
func (s *Scheduler[D, C]) BeginTurn(w *Worker, slot *Slot[D, C], queue *Queue[C]) Turn {
	now := s.options.Now()
	slot.state, slot.turnBegan, slot.thread = running, now, w.thread
	s.coalescer.turns++
	if now-slot.readyAt < promptLag && slot.wentAhead == 0 {
		s.lateness.caughtUp = now
	} else {
		s.coalescer.lateTurns++
	}
	queue.Push(slot.inbox...)
	clear(slot.inbox)
	slot.inbox = slot.inbox[:0]
	w.thread.takingOver.Store(slot.takingOver(now))
	w.thread.fetches.Store(0)

	turn := Turn{Began: now, Calls: queue.Len(), worker: w, diskWaits: w.diskWaits}
	if turn.Calls > 0 {
		turn.waited = now - queue.Peek().Arrived()
	}
	return turn
}

// EndTurn schedules the next one if more is set, or if Schedule was called meanwhile. It reports whether it has.
func (s *Scheduler[D, C]) EndTurn(turn Turn, slot *Slot[D, C], queue *Queue[C], more bool) (again bool) {
	now := s.options.Now()
	report := turnReport{
		calls: turn.Calls - queue.Len(), misses: turn.worker.diskWaits - turn.diskWaits,
		queued: turn.waited, took: now - turn.Began,
	}
	if report.misses == 0 {
		s.coalescer.inTurns += min(report.took, 2*roundWait) // for the rest it was detached
	}
	s.disk.noteTurn(&slot.diskCost, turn.Began, report)

	s.endOpening(slot)
	again = more || slot.state == rerun
	slot.state, slot.backlog = resting, queue.Len()
	if again {
		s.Schedule(slot, now)
	}
	return again
}

// A new leader that inherits more than minInherited of deltas replays them in its first turns, and reads
// its keys. That is the node's work, so for takeOverTime a long turn is not taken for a slow query.
const minInherited, takeOverTime = 64 << 10, time.Second

// NoteLeadership says that a turn which has just begun is the first of a leadership, which inherits so many bytes.
func (s *Scheduler[D, C]) NoteLeadership(turn Turn, slot *Slot[D, C], inherited int64) {
	s.lateness.noteLeadership(turn.Began)
	if inherited > minInherited {
		slot.takeOverEnd = turn.Began + takeOverTime
		turn.worker.thread.takingOver.Store(true)
	}
}

func (s *Slot[D, C]) takingOver(now time.Duration) bool { return now < s.takeOverEnd }

// A read that overtakes a turn costs a connection, a thread, and a pass over all the deltas that are in no checkpoint.
// While the node is short of CPU or its disk is behind, every turn is slow, and as many of those as there
// are reads would stop it altogether. Reads then have so many times the patience, and so they do as soon
// as a crowd of turns is slow, which comes before the node refuses anything. On a busy node that also goes for a turn
// which has hardly worked: it has been kept from the CPU, and each read would keep others from it.
const shortagePatience, crowd = 30, 8

// Overdue reports whether a database is in a turn that the reads behind it should no longer wait for.
func (s *Scheduler[D, C]) Overdue(slot *Slot[D, C], patience, now time.Duration) bool {
	if slot.state < running || now-slot.turnBegan <= patience {
		return false
	} else if slot.takingOver(now) { // a snapshot would replay it all again
		return false
	}
	keptWaiting := s.coalescer.interval > 0 && !slot.thread.lowerThan(0)
	shortOfCPU := s.ready.len() > 0 && s.lateness.overloaded(now)
	if keptWaiting || shortOfCPU || s.workers.detached >= crowd || s.disk.behind(now) {
		patience *= shortagePatience
	}
	return now-slot.turnBegan > patience
}
