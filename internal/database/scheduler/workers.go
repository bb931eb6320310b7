package scheduler

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// Active workers give the ready databases a turn each, round robin. A node with one CPU has at most one:
// a thread that runs everything back to back keeps the processor's caches warm. But they must never be
// stuck. So a turn that has to wait for the disk, or is still running at two looks in a row, is detached:
// it keeps its thread, and leaves its place to another worker. Those that go on working then take turns: see [WritePacer].
const (
	// roundWait is the longest that a round waits for a lone worker, and the time between two looks.
	roundWait = 4 * time.Millisecond
	// With maxDetached turns detached, the next that needs the disk has the others wait too.
	// Of their workers, maxStandby stay for the next time: a new one has to learn the shapes of calls again.
	maxDetached, maxStandby = 256, 64
	// A worker is woken for each turnsPerWorker databases that are ready. Waking one costs about a turn.
	turnsPerWorker = 3
)

// DefaultWorkers leaves about a third of the CPUs to the rounds, the network and the files.
func DefaultWorkers() int { return max(1, int(machine.CPUs()*2/3+0.7)) }

// A Worker is what a [Runner] knows of the goroutine that it runs on. Its methods are for that one, without the lock.
type Worker struct {
	thread    *Thread // while it is taking turns
	diskWaits int
	stepAside func()
}

// Thread returns the thread of the present turn.
func (w *Worker) Thread() *Thread { return w.thread }

// BeforeDiskWait lets the other databases go on while this turn waits for the disk.
func (w *Worker) BeforeDiskWait() {
	w.diskWaits++
	w.thread.fetches.Add(1)
	w.stepAside()
}

// DiskWaits counts those.
func (w *Worker) DiskWaits() int { return w.diskWaits }

type worker[D any] struct {
	Worker
	runner Runner[D]
	wake   chan struct{} // it is active, or the Scheduler is closed; closed to end its goroutine
	turn   turnAge
}

type turnAge uint8

const (
	noTurn turnAge = iota
	newTurn
	seenTurn // at the last look
)

type workers[D any] struct {
	active   []*worker[D]  // awake, and at most Options.Workers
	idle     chan struct{} // the last of them has run out of work
	detached int           // turns that still run on a worker that is no longer active
	standby  []*worker[D]  // asleep, the warmest last
	lookedAt time.Duration
	inline   inline[D]
}

func (ws *workers[D]) busy() bool { return len(ws.active) > 0 }

// lone reports whether one worker shares its CPU with the rounds.
func (s *Scheduler[D, C]) lone() bool { return s.options.Workers <= 1 }

// activateStandby returns the warmest worker that sleeps, without waking it, or nil.
func (ws *workers[D]) activateStandby() *worker[D] {
	last := len(ws.standby) - 1
	if last < 0 {
		return nil
	}
	w := ws.standby[last]
	ws.active, ws.standby = append(ws.active, w), ws.standby[:last]
	return w
}

// deactivate reports whether w was active.
func (ws *workers[D]) deactivate(w *worker[D]) bool {
	i := slices.Index(ws.active, w)
	if i >= 0 {
		ws.active = slices.Delete(ws.active, i, i+1)
	}
	return i >= 0
}

func (ws *workers[D]) signalIdle() {
	select {
	case ws.idle <- struct{}{}:
	default:
	}
}

// WakeWorkers makes as many active as the ready databases call for. Every round does.
func (s *Scheduler[D, C]) WakeWorkers() {
	ws := &s.workers
	wanted := (s.ready.len() + turnsPerWorker - 1) / turnsPerWorker
	for _, w := range ws.active {
		if w.turn == noTurn {
			wanted--
		}
	}
	for ; wanted > 0 && len(ws.active) < s.options.Workers; wanted-- {
		if w := ws.activateStandby(); w != nil {
			w.wake <- struct{}{}
			continue
		}
		w := &worker[D]{wake: make(chan struct{}, 1)}
		w.stepAside = func() { s.beforeDiskWait(w) }
		w.runner = s.options.NewRunner(&w.Worker)
		ws.active = append(ws.active, w)
		s.options.Go(func() { s.work(w) })
	}
}

// stopWorkers has them finish what is ready, and end.
func (s *Scheduler[D, C]) stopWorkers() {
	ws := &s.workers
	// Every active one may be in a statement that cannot be interrupted.
	ws.active = nil
	s.freeRounds()
	s.WakeWorkers()
	for _, w := range ws.standby {
		w.wake <- struct{}{}
	}
	ws.standby = nil
}

// work is a worker's goroutine.
func (s *Scheduler[D, C]) work(w *worker[D]) {
	defer logging.ExitOnPanic()
	for awake := true; awake && s.workUntilIdle(w); {
		_, awake = <-w.wake
	}
	s.options.Lock.Lock()
	defer s.options.Lock.Unlock()
	w.runner.Retire()
}

// workUntilIdle takes the lock, and reports whether the worker has gone on standby, or else must end. It has a thread of
// its own only meanwhile, so that it can be woken on the round's, which spares the kernel two switches.
func (s *Scheduler[D, C]) workUntilIdle(w *worker[D]) bool {
	thread, ws := LockThread(), &s.workers
	defer thread.Release()
	s.options.Lock.Lock()
	defer s.options.Lock.Unlock()
	w.thread = thread
	for now := s.options.Now(); s.next(now) && (s.closed || slices.Contains(ws.active, w)); {
		slot := s.ready.pop(now)
		if !s.mayBegin(slot) {
			continue
		}
		if w.turn = newTurn; ws.inline.worker == w {
			ws.inline.began = now
		}
		w.runner.TakeTurn(slot.Database)
		w.turn, now = noTurn, s.options.Now()
		// A lone worker that has lost the rounds' goroutine, or never had it, gives the turns back too. On a busy
		// node it would otherwise never run out of them, and each round would wait roundWait for it.
		if s.lone() && !s.closed && now > ws.inline.until {
			s.options.Host.Kick()
			break
		}
	}
	if ws.inline.worker == w {
		ws.inline.worker = nil
	}
	switch {
	case s.closed:
		return false
	case !ws.deactivate(w):
		ws.detached--
		s.WakeWorkers() // the turn may have left calls behind
	case !ws.busy():
		ws.signalIdle()
	}
	if !thread.cancelLowering() || len(ws.standby) >= maxStandby+s.options.Workers {
		return false
	}
	ws.standby = append(ws.standby, w)
	return true
}

// detach frees the place of an active worker, which is in a turn.
func (s *Scheduler[D, C]) detach(w *worker[D]) {
	s.workers.deactivate(w)
	s.workers.detached++
	s.freeRounds()
	w.thread.LowerIfBusy(niceness(WriterNiceness, s.options.Crowded))
	s.feedOpenings(1, s.options.Now())
	s.WakeWorkers()
}

// beforeDiskWait takes the lock.
func (s *Scheduler[D, C]) beforeDiskWait(w *worker[D]) {
	s.options.DiskWaits.Inc()
	s.options.Lock.Lock()
	defer s.options.Lock.Unlock()
	ws := &s.workers
	holdsPlace := w.turn != noTurn && slices.Contains(ws.active, w)
	if !holdsPlace || ws.detached >= maxDetached || s.closed {
		return
	}
	if s.detach(w); !ws.busy() {
		ws.signalIdle() // the round need not wait for the disk either
	}
}

// look detaches the workers that are in the same turn as at the last look.
func (s *Scheduler[D, C]) look(now time.Duration) {
	ws := &s.workers
	if now-ws.lookedAt < roundWait {
		return
	}
	ws.lookedAt = now
	for _, w := range slices.Clone(ws.active) {
		switch w.turn {
		case newTurn:
			w.turn = seenTurn
		case seenTurn:
			s.options.Demotions.Inc()
			s.detach(w)
		}
	}
}
