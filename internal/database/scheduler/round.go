package scheduler

import "time"

// RunRound takes the lock, and has the workers run what is queued. The host calls it at the start of each round. A lone
// worker shares its CPU with the round, which therefore does its work or waits for it, for a few milliseconds
// at most. Several work beside the rounds, and what they commit leaves with a later one.
func (s *Scheduler[D, C]) RunRound() {
	s.options.Lock.Lock()
	ws, now := &s.workers, s.options.Now()
	s.endCoalescing(now)
	if s.feedOpenings(s.options.Workers, now); s.openings.line.Len() > 0 {
		s.openings.reminder.Reset(openEvery)
	}
	if w := s.borrowWorker(now); w != nil {
		s.options.Lock.Unlock()
		if !s.workUntilIdle(w) {
			close(w.wake)
		}
		return
	}
	if !s.closed {
		s.look(now)
		s.WakeWorkers()
	}
	busy := !s.closed && ws.busy()
	select {
	case <-ws.idle:
	default:
	}
	s.options.Lock.Unlock()

	switch {
	case !busy:
	case !s.lone():
		s.reminder.Reset(roundWait) // so that a round looks again
	default:
		s.roundTimer.Reset(roundWait)
		select {
		case <-ws.idle:
			s.roundTimer.Stop()
		case <-s.roundTimer.C:
			s.options.Host.Kick() // likewise
		}
	}
}

// To wake a lone worker and wait for it costs a round more than a short call does. So the round's own
// goroutine takes the turns, with the buffers of a worker that sleeps. A turn cannot leave its goroutine.
// So if one waits for the disk or goes on for long, it is the rounds that leave, for a new one.

const (
	// inlineTime is how long a round begins turns. No socket is read meanwhile. A transaction holds its lock
	// through some fifty such waits at various nodes, so beside one it is briefInlineTime, unless turns are running late.
	inlineTime, briefInlineTime = time.Millisecond, 200 * time.Microsecond
	// On a full CPU that sets the length of the rounds. A write waits for six of those and for one turn, so they grow only
	// with the wait for a turn: by one part in lagShare of it, up to longestInlineTime. See journal/decisions/cell-pace.md.
	lagShare, longestInlineTime = 4, 6 * time.Millisecond
)

func (s *Scheduler[D, C]) inlineTimeAt(now time.Duration) time.Duration {
	if now-s.lateness.caughtUp < promptLag && s.options.Host.Interactive() {
		return briefInlineTime
	}
	return min(max(inlineTime, s.ready.lag(now)/lagShare), longestInlineTime)
}

type inline[D any] struct {
	worker       *worker[D]    // the only active one, while the rounds wait for their goroutine to do its work
	began, until time.Duration // when its present turn began, and after which it begins no other
	watched      bool          // watchInline is due
}

// borrowWorker returns an active worker whose goroutine stays asleep, if the round should take the turns.
func (s *Scheduler[D, C]) borrowWorker(now time.Duration) *worker[D] {
	ws := &s.workers
	if !s.lone() || s.closed || ws.busy() || s.ready.len() == 0 {
		return nil
	}
	w := ws.activateStandby()
	if w == nil {
		return nil
	}
	if !ws.inline.watched {
		time.AfterFunc(roundWait, s.watchInline)
	}
	ws.inline = inline[D]{worker: w, began: now, until: now + s.inlineTimeAt(now), watched: true}
	return w
}

// watchInline takes the lock. It outlasts many rounds, since to set a timer for each would wake a thread for each.
func (s *Scheduler[D, C]) watchInline() {
	s.options.Lock.Lock()
	defer s.options.Lock.Unlock()
	in := &s.workers.inline
	left := in.began + roundWait - s.options.Now()
	if left <= 0 {
		s.freeRounds()
	}
	if in.watched = in.worker != nil; in.watched {
		time.AfterFunc(left, s.watchInline)
	}
}

// freeRounds leaves their goroutine to the worker that has it, if one does.
func (s *Scheduler[D, C]) freeRounds() {
	if in := &s.workers.inline; in.worker != nil {
		in.worker = nil
		s.options.Host.Resume()
	}
}
