package database

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// Active workers give the ready databases a turn each, round robin. A node with one CPU has at most one:
// a thread that runs everything back to back keeps the processor's caches warm. But they must never be
// stuck. So a turn that has to wait for the disk, or is still running at two looks in a row, is detached:
// it keeps its thread, and leaves its place to another worker. Those that go on working then take turns: see longwrite.go.
const (
	// roundWait is the longest that a round waits for a lone worker, and the time between two looks.
	roundWait = 4 * time.Millisecond
	// A turn starts no further call after turnTime, or once it has changed turnBytes.
	turnTime  = time.Millisecond
	turnBytes = 4 << 20
	// With maxDetached turns detached, the next that needs the disk has the others wait too.
	// Of their workers, maxStandby stay for the next time.
	maxDetached, maxStandby = 256, 16
	// A worker is woken for each turnsPerWorker databases that are ready. Waking one costs about a turn.
	turnsPerWorker = 3
)

// defaultWorkers leaves about a third of the CPUs to the rounds, the network and the files.
func defaultWorkers() int { return max(1, int(machine.CPUs()*2/3+0.7)) }

// scheduler is guarded by Manager.mu.
type scheduler struct {
	active   []*worker     // awake, and at most Options.Workers
	idle     chan struct{} // the last of them has run out of work
	detached int           // turns that still run on a worker that is no longer active
	standby  []*worker     // asleep, the warmest last
	lookedAt time.Duration
	inline   inline
}

type worker struct {
	wake   chan struct{} // it is active, or the Manager is closed; closed to end its goroutine
	x      *executor
	thread *thread // while it is in a turn
	tenant *tenant // whose turn it is
	turn   turnAge
}

type turnAge uint8

const (
	noTurn turnAge = iota
	newTurn
	seenTurn // at the last look
)

func (s *scheduler) busy() bool { return len(s.active) > 0 }

// deactivate reports whether w was active.
func (s *scheduler) deactivate(w *worker) bool {
	i := slices.Index(s.active, w)
	if i >= 0 {
		s.active = slices.Delete(s.active, i, i+1)
	}
	return i >= 0
}

// wakeWorkers makes as many active as the ready databases call for. The caller holds mu.
func (m *Manager) wakeWorkers() {
	s := &m.scheduler
	wanted := (m.ready.len() + turnsPerWorker - 1) / turnsPerWorker
	for _, w := range s.active {
		if w.turn == noTurn {
			wanted--
		}
	}
	for ; wanted > 0 && len(s.active) < m.options.Workers; wanted-- {
		if n := len(s.standby) - 1; n >= 0 {
			s.standby[n].wake <- struct{}{}
			s.active, s.standby = append(s.active, s.standby[n]), s.standby[:n]
			continue
		}
		x := m.newExecutor()
		w := &worker{wake: make(chan struct{}, 1), x: x}
		s.active, x.beforeWaiting = append(s.active, w), func() {
			if x.diskWaits++; w.tenant != nil {
				w.tenant.pacer.standAside()
			}
			m.beforeDiskWait(w)
		}
		m.goroutines.Go(func() { m.work(w) })
	}
}

// stopWorkers has them finish what is ready, and end. The caller holds mu, and has closed the Manager.
func (m *Manager) stopWorkers() {
	s := &m.scheduler
	// Every active one may be in a statement that cannot be interrupted.
	s.active = nil
	m.freeRounds()
	m.wakeWorkers()
	for _, w := range s.standby {
		w.wake <- struct{}{}
	}
	s.standby = nil
}

func (m *Manager) work(w *worker) {
	defer logging.ExitOnPanic()
	for awake := true; awake && m.workUntilIdle(w); {
		_, awake = <-w.wake
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.executors, w.x)
}

// workUntilIdle reports whether the worker has gone on standby, or else must end. It has a thread of its
// own only meanwhile, so that it can be woken on the round's, which spares the kernel two switches.
func (m *Manager) workUntilIdle(w *worker) bool {
	thread, s, x := lockThread(), &m.scheduler, w.x
	defer thread.release()
	m.mu.Lock()
	defer m.mu.Unlock()
	w.thread, x.thread = thread, thread
	for now := m.now(); m.feed(1, now) && (m.closed || slices.Contains(s.active, w)); {
		w.turn, w.tenant = newTurn, m.ready.pop(now)
		w.tenant.takeTurn(x)
		w.turn, w.tenant, now = noTurn, nil, m.now()
		if s.inline.worker == w && now > s.inline.until {
			m.host.Kick()
			break
		}
	}
	if s.inline.worker == w {
		s.inline.worker = nil
	}
	switch {
	case m.closed:
		return false
	case !s.deactivate(w):
		s.detached--
		m.wakeWorkers() // the turn may have left calls behind
	case !s.busy():
		s.signalIdle()
	}
	if !thread.cancelLowering() || len(s.standby) >= maxStandby+m.options.Workers {
		return false
	}
	s.standby = append(s.standby, w)
	return true
}

// detach frees the place of an active worker, which is in a turn. The caller holds mu.
func (m *Manager) detach(w *worker) {
	m.scheduler.deactivate(w)
	m.scheduler.detached++
	m.freeRounds()
	w.thread.lowerIfBusy(m.options.niceness(writerNiceness))
	m.wakeWorkers()
}

// beforeDiskWait is called by a worker that is about to wait for the disk.
func (m *Manager) beforeDiskWait(w *worker) {
	m.metrics.diskWaits.Inc()
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.scheduler
	if w.turn != noTurn && slices.Contains(s.active, w) && s.detached < maxDetached && !m.closed {
		if m.detach(w); !s.busy() {
			s.signalIdle() // the round need not wait for the disk either
		}
	}
}

func (s *scheduler) signalIdle() {
	select {
	case s.idle <- struct{}{}:
	default:
	}
}

// RunRound has the workers run what is queued. The host calls it at the start of each round. A lone worker
// shares its CPU with the round, which therefore does its work or waits for it, for a few milliseconds
// at most. Several work beside the rounds, and what they commit leaves with a later one.
func (m *Manager) RunRound() {
	m.mu.Lock()
	s, now := &m.scheduler, m.now()
	m.endCoalescing(now)
	if w := m.borrowWorker(now); w != nil {
		m.mu.Unlock()
		if !m.workUntilIdle(w) {
			close(w.wake)
		}
		return
	}
	if !m.closed {
		m.look(now)
		m.wakeWorkers()
	}
	busy := !m.closed && s.busy()
	select {
	case <-s.idle:
	default:
	}
	m.mu.Unlock()

	switch {
	case !busy:
	case m.options.Workers > 1:
		m.reminder.Reset(roundWait) // so that a round looks again
	default:
		m.roundTimer.Reset(roundWait)
		select {
		case <-s.idle:
			m.roundTimer.Stop()
		case <-m.roundTimer.C:
			m.host.Kick() // likewise
		}
	}
}

// look detaches the workers that are in the same turn as at the last look. The caller holds mu.
func (m *Manager) look(now time.Duration) {
	s := &m.scheduler
	if now-s.lookedAt < roundWait {
		return
	}
	s.lookedAt = now
	for _, w := range slices.Clone(s.active) {
		switch w.turn {
		case newTurn:
			w.turn = seenTurn
		case seenTurn:
			m.metrics.demotions.Inc()
			m.detach(w)
		}
	}
}
