package database

import "time"

// The lane is one worker that gives the ready databases a turn each, in order. One thread that
// runs everything back to back keeps the processor's caches warm, but must never be stuck. So a
// turn that is still running after two rounds keeps its thread, and the lane gets a new one.
const (
	// roundWait is the longest that a round waits for the worker.
	roundWait = 4 * time.Millisecond
	// A turn starts no further call after turnTime, or once it has changed turnBytes.
	turnTime  = time.Millisecond
	turnBytes = 4 << 20
)

type worker struct {
	wake   chan struct{} // it has work; sent only while it is not busy
	rested chan struct{} // it has run out of work

	// Guarded by Manager.mu.
	thread  *thread
	busy    bool
	turns   uint64 // begun so far
	watched uint64 // the value of turns when a round last gave up waiting
}

// startWorker gives the lane to a new worker. The caller holds mu.
func (m *Manager) startWorker() {
	w := &worker{wake: make(chan struct{}, 1), rested: make(chan struct{}, 1), busy: true}
	m.worker = w
	x := m.newExecutor()
	m.goroutines.Go(func() { m.work(w, x) })
}

// rouse makes the worker look for work. The caller holds Manager.mu.
func (w *worker) rouse() {
	if w.busy {
		return
	}
	select {
	case <-w.rested:
	default:
	}
	w.busy = true
	w.wake <- struct{}{}
}

func (m *Manager) work(w *worker, x *executor) {
	thread := lockThread()
	defer thread.release()
	m.mu.Lock()
	defer m.mu.Unlock()
	defer delete(m.executors, x)
	w.thread = thread
	for {
		switch {
		case m.ready.len() > 0 && (m.worker == w || m.closed):
			w.turns++
			m.ready.pop().takeTurn(x)
		case m.closed:
			return
		case m.worker != w:
			m.worker.rouse() // the long turn may have left calls behind
			return
		default:
			w.busy = false
			w.rested <- struct{}{}
			m.mu.Unlock()
			<-w.wake
			m.mu.Lock()
		}
	}
}

// RunRound lets the worker run what is queued, and waits until it has or for a few milliseconds.
// The host calls it at the start of each round, from one goroutine.
func (m *Manager) RunRound() {
	m.mu.Lock()
	m.endGathering(m.now())
	w := m.worker
	if m.closed || !w.busy && m.ready.len() == 0 {
		m.mu.Unlock()
		return
	}
	w.rouse()
	m.mu.Unlock()

	m.roundTimer.Reset(roundWait)
	select {
	case <-w.rested:
		m.roundTimer.Stop()
	case <-m.roundTimer.C:
		m.watch(w)
		m.host.Kick() // so that the next round looks again
	}
}

// watch replaces a worker that is in the same turn as it was a round ago.
func (m *Manager) watch(w *worker) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || !w.busy || w.turns == 0 || w.turns != w.watched {
		w.watched = w.turns
		return
	}
	m.metrics.demotions.Inc()
	w.thread.lowerIfBusy(writerNiceness)
	m.startWorker()
}
