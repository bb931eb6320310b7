package database

import "time"

// The lane is one worker that gives the ready databases a turn each, in order. One thread that
// runs everything back to back keeps the processor's caches warm, but must never be stuck. So a
// turn that has to wait for the disk, or is still running after two rounds, keeps its thread, and
// another worker takes the lane.
const (
	// roundWait is the longest that a round waits for the worker.
	roundWait = 4 * time.Millisecond
	// A turn starts no further call after turnTime, or once it has changed turnBytes.
	turnTime  = time.Millisecond
	turnBytes = 4 << 20
	// With maxAside turns outside the lane, the next that needs the disk waits for it in the lane.
	// As many workers stay on standby.
	maxAside = 16
)

// lane is guarded by Manager.mu.
type lane struct {
	worker  *worker
	busy    bool          // it has been given work, and has not run out
	rested  chan struct{} // it has run out
	turns   uint64        // begun so far
	watched uint64        // the value of turns when a round last gave up waiting

	aside   int // turns that have lost the lane and still run
	standby []*worker
}

type worker struct {
	wake   chan struct{} // it has the lane and work, or the Manager is closed
	thread *thread       // set before its first turn
	inTurn bool
}

// passLane gives the lane to another worker, which looks for work. The caller holds mu.
func (m *Manager) passLane() {
	l := &m.lane
	l.busy = true
	if n := len(l.standby) - 1; n >= 0 {
		l.worker, l.standby = l.standby[n], l.standby[:n]
		l.worker.wake <- struct{}{}
		return
	}
	w, x := &worker{wake: make(chan struct{}, 1)}, m.newExecutor()
	l.worker, x.beforeWaiting = w, func() { m.stepAside(w) }
	m.goroutines.Go(func() { m.work(w, x) })
}

// rouse makes the lane's worker look for work.
func (l *lane) rouse() {
	if l.busy {
		return
	}
	select {
	case <-l.rested:
	default:
	}
	l.busy = true
	l.worker.wake <- struct{}{}
}

// close has every worker finish what is ready, and end.
func (l *lane) close() {
	l.rouse()
	for _, w := range l.standby {
		w.wake <- struct{}{}
	}
	l.standby = nil
}

func (m *Manager) work(w *worker, x *executor) {
	thread, l := lockThread(), &m.lane
	defer thread.release()
	m.mu.Lock()
	defer m.mu.Unlock()
	defer delete(m.executors, x)
	w.thread = thread
	for {
		switch {
		case m.ready.len() > 0 && (l.worker == w || m.closed):
			l.turns++
			w.inTurn = true
			m.ready.pop().takeTurn(x)
			w.inTurn = false
			continue
		case m.closed:
			return
		case l.worker == w:
			l.busy = false
			l.rested <- struct{}{}
		default:
			if l.aside--; m.ready.len() > 0 {
				l.rouse() // the turn has left calls behind
			}
			if !thread.reprieve() || len(l.standby) >= maxAside {
				return
			}
			l.standby = append(l.standby, w)
		}
		m.mu.Unlock()
		<-w.wake
		m.mu.Lock()
	}
}

// relieve takes the lane from a worker that is in a turn. The caller holds mu.
func (m *Manager) relieve() {
	m.lane.aside++
	m.lane.worker.thread.lowerIfBusy(writerNiceness)
	m.passLane()
}

// stepAside is called by a worker that is about to wait for the disk.
func (m *Manager) stepAside(w *worker) {
	m.metrics.diskWaits.Inc()
	m.mu.Lock()
	defer m.mu.Unlock()
	l := &m.lane
	if l.worker == w && w.inTurn && m.ready.len() > 0 && l.aside < maxAside && !m.closed {
		m.relieve()
	}
}

// RunRound lets the worker run what is queued, and waits until it has or for a few milliseconds.
// The host calls it at the start of each round, from one goroutine.
func (m *Manager) RunRound() {
	m.mu.Lock()
	m.endGathering(m.now())
	if m.closed || !m.lane.busy && m.ready.len() == 0 {
		m.mu.Unlock()
		return
	}
	m.lane.rouse()
	m.mu.Unlock()

	m.roundTimer.Reset(roundWait)
	select {
	case <-m.lane.rested:
		m.roundTimer.Stop()
	case <-m.roundTimer.C:
		m.watch()
		m.host.Kick() // so that the next round looks again
	}
}

// watch relieves a worker that is in the same turn as it was a round ago.
func (m *Manager) watch() {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := &m.lane
	if m.closed || !l.worker.inTurn || l.turns != l.watched {
		l.watched = l.turns
		return
	}
	m.metrics.demotions.Inc()
	m.relieve()
}
