package database

import "time"

// To wake a lone worker and wait for it costs a round more than a short call does. So the round's own
// goroutine takes the turns, with the buffers of a worker that sleeps. A turn cannot leave its goroutine.
// So if one waits for the disk or goes on for long, it is the rounds that leave, for a new one.

// inlineTime is how long a round begins turns. No socket is read meanwhile. A transaction holds its lock
// through some fifty such waits at various nodes, so beside one it is briefInlineTime, unless turns are running late.
const inlineTime, briefInlineTime = 2 * time.Millisecond, 200 * time.Microsecond

func (m *Manager) inlineTimeAt(now time.Duration) time.Duration {
	if now-m.caughtUp < promptLag && m.host.Interactive() {
		return briefInlineTime
	}
	return inlineTime
}

// inline is guarded by Manager.mu.
type inline struct {
	worker       *worker // the only active one, while the rounds wait for their goroutine to do its work
	began, until time.Duration
	watched      bool // watchInline is due
}

// borrowWorker returns an active worker whose goroutine stays asleep, if the round should take the turns.
func (m *Manager) borrowWorker(now time.Duration) *worker {
	s := &m.scheduler
	last := len(s.standby) - 1
	if m.options.Workers > 1 || m.closed || s.busy() || last < 0 || m.ready.len() == 0 {
		return nil
	}
	w := s.standby[last]
	s.active, s.standby = append(s.active, w), s.standby[:last]
	if !s.inline.watched {
		time.AfterFunc(roundWait, m.watchInline)
	}
	s.inline = inline{worker: w, began: now, until: now + m.inlineTimeAt(now), watched: true}
	return w
}

// watchInline outlasts many rounds, since to set a timer for each would wake a thread for each.
func (m *Manager) watchInline() {
	m.mu.Lock()
	defer m.mu.Unlock()
	in := &m.scheduler.inline
	left := in.began + roundWait - m.now()
	if left <= 0 {
		m.freeRounds()
	}
	if in.watched = in.worker != nil; in.watched {
		time.AfterFunc(left, m.watchInline)
	}
}

// freeRounds leaves their goroutine to the worker that has it, if one does.
func (m *Manager) freeRounds() {
	if in := &m.scheduler.inline; in.worker != nil {
		in.worker = nil
		m.host.Resume()
	}
}
