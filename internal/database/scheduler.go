package database

import "time"

// One worker, the active one, gives the ready databases a turn each, round robin. One thread that
// runs everything back to back keeps the processor's caches warm, but must never be stuck. So a
// turn that has to wait for the disk, or is still running after two rounds, is detached: it keeps
// its thread, and another worker becomes the active one.
const (
	// roundWait is the longest that a round waits for the worker.
	roundWait = 4 * time.Millisecond
	// A turn starts no further call after turnTime, or once it has changed turnBytes.
	turnTime  = time.Millisecond
	turnBytes = 4 << 20
	// With maxDetached turns detached, the next that needs the disk has the others wait too.
	// Of their workers, maxStandby stay for the next time.
	maxDetached, maxStandby = 256, 16
)

// scheduler is guarded by Manager.mu.
type scheduler struct {
	active  *worker
	busy    bool          // it has been given work, and has not run out
	idle    chan struct{} // it has run out
	turns   uint64        // begun so far
	watched uint64        // the value of turns when a round last gave up waiting

	detached int // turns that still run on a worker that is no longer active
	standby  []*worker
}

type worker struct {
	wake   chan struct{} // it is active and has work, or the Manager is closed
	thread *thread       // while it is in a turn
	inTurn bool
}

// handOff makes another worker the active one, which looks for work. The caller holds mu.
func (m *Manager) handOff() {
	s := &m.scheduler
	s.busy = true
	if n := len(s.standby) - 1; n >= 0 {
		s.active, s.standby = s.standby[n], s.standby[:n]
		s.active.wake <- struct{}{}
		return
	}
	w, x := &worker{wake: make(chan struct{}, 1)}, m.newExecutor()
	s.active, x.beforeWaiting = w, func() {
		x.diskWaits++
		m.beforeDiskWait(w)
	}
	m.goroutines.Go(func() { m.work(w, x) })
}

// wake makes the active worker look for work.
func (s *scheduler) wake() {
	if s.busy {
		return
	}
	select {
	case <-s.idle:
	default:
	}
	s.busy = true
	s.active.wake <- struct{}{}
}

// close has every worker finish what is ready, and end.
func (s *scheduler) close() {
	s.wake()
	for _, w := range s.standby {
		w.wake <- struct{}{}
	}
	s.standby = nil
}

func (m *Manager) work(w *worker, x *executor) {
	thread, s := lockThread(), &m.scheduler
	defer func() { thread.release() }()
	m.mu.Lock()
	defer m.mu.Unlock()
	defer delete(m.executors, x)
	w.thread = thread
	for {
		switch {
		case m.ready.len() > 0 && (s.active == w || m.closed):
			s.turns++
			w.inTurn = true
			m.ready.pop().takeTurn(x)
			w.inTurn = false
			continue
		case m.closed:
			return
		case s.active == w:
			s.busy = false
			s.idle <- struct{}{}
		default:
			if s.detached--; m.ready.len() > 0 {
				s.wake() // the turn has left calls behind
			}
			if !thread.cancelLowering() || len(s.standby) >= maxStandby {
				return
			}
			s.standby = append(s.standby, w)
		}
		m.mu.Unlock()
		// Without a thread of its own it is woken on the round's, which spares the kernel two switches.
		thread.release()
		<-w.wake
		thread = lockThread()
		m.mu.Lock()
		w.thread = thread
	}
}

// detach replaces the active worker, which is in a turn. The caller holds mu.
func (m *Manager) detach() {
	m.scheduler.detached++
	m.scheduler.active.thread.lowerIfBusy(writerNiceness)
	m.handOff()
}

// beforeDiskWait is called by a worker that is about to wait for the disk.
func (m *Manager) beforeDiskWait(w *worker) {
	m.metrics.diskWaits.Inc()
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.scheduler
	if s.active == w && w.inTurn && m.ready.len() > 0 && s.detached < maxDetached && !m.closed {
		m.detach()
	}
}

// RunRound lets the worker run what is queued, and waits until it has or for a few milliseconds.
// The host calls it at the start of each round, from one goroutine.
func (m *Manager) RunRound() {
	m.mu.Lock()
	m.endCoalescing(m.now())
	if m.closed || !m.scheduler.busy && m.ready.len() == 0 {
		m.mu.Unlock()
		return
	}
	m.scheduler.wake()
	m.mu.Unlock()

	m.roundTimer.Reset(roundWait)
	select {
	case <-m.scheduler.idle:
		m.roundTimer.Stop()
	case <-m.roundTimer.C:
		m.watch()
		m.host.Kick() // so that the next round looks again
	}
}

// watch detaches a worker that is in the same turn as it was a round ago.
func (m *Manager) watch() {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.scheduler
	if m.closed || !s.active.inTurn || s.turns != s.watched {
		s.watched = s.turns
		return
	}
	m.metrics.demotions.Inc()
	m.detach()
}
