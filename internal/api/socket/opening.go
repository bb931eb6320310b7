package socket

import (
	"context"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// In SQLite a plain BEGIN cannot fail, so a client may send the rest of its transaction without waiting.
// Here it can be refused, and that rest must then not commit one by one. But a client that has waited,
// and been refused, goes on without a ROLLBACK. A ping tells the two apart: whatever arrives after its
// pong was sent by a client that had read all that came before the ping.

// An opening is a transaction that its client may believe in, and that has not begun.
type opening struct {
	state  openingState
	belief database.Belief
}

type openingState uint8

const (
	notRefused openingState = iota
	// Nothing had been sent behind the BEGIN. Only the requests that cross its refusal are withheld.
	refusedAlone
	// The same, but the client has answered no ping since, so any request may have crossed it.
	refusedUnheard
	// The client does not wait. All is withheld until it ends that transaction, or begins another.
	refusedWithRest
)

const (
	// pongPatience bounds how long a stream waits to learn what its client has sent.
	pongPatience = time.Second
	// maxLoneBegin spares larger requests a look. It has room for a savepoint's longest name.
	maxLoneBegin = 512
)

func (s *stream) intent(jobs []*job, before database.Belief) database.Intent {
	body, _ := s.pipeline(jobs)
	return (&database.Call{Kind: database.Socket, Body: body}).Intent(before)
}

// noteFailure follows a call that has failed as a whole, before it is answered.
func (s *stream) noteFailure(jobs []*job) {
	if s.inTransaction {
		return // the leader withholds the rest
	}
	after := s.intent(jobs, database.Belief{}).After
	if !after.Open() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(jobs) > 1 || slices.ContainsFunc(s.queue, (*job).needsLeader) {
		s.opening = opening{refusedWithRest, after}
	} else {
		s.opening, jobs[0].written = opening{refusedAlone, after}, make(chan struct{})
	}
}

// markCrossed finds the requests that may have been sent before the refusal of BEGIN arrived.
func (s *stream) markCrossed() {
	if s.opening.state = refusedAlone; !s.conn.roundTrip() {
		s.opening.state = refusedUnheard
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, j := range s.queue {
		j.crossed = true
	}
}

// roundTrip returns once all is queued that the client had sent when it read what has been written so far.
// It reports false if it has given up.
func (c *conn) roundTrip() bool {
	pong := make(chan error, 1)
	go func() {
		// It has more time, since a ping that runs out of it while it is being written closes the socket.
		ctx, cancel := context.WithTimeout(context.Background(), helloTimeout)
		defer cancel()
		pong <- c.ws.Ping(ctx)
	}()
	select {
	case err := <-pong:
		return err == nil
	case <-time.After(pongPatience):
		return false
	}
}

// withhold returns the answer to a job that must not reach the leader, or else nil. Such a job is alone.
func (s *stream) withhold(jobs []*job) []hrana.RawAnswer {
	j := jobs[0]
	if s.opening.state == refusedUnheard {
		s.markCrossed()
	} else if s.opening.state == refusedAlone && !j.crossed {
		s.opening = opening{}
	}
	if s.opening.state == notRefused {
		if len(jobs) == 1 && s.beginsInVain(j) {
			return []hrana.RawAnswer{failure(database.ErrBeginsInVain.Code, "%s", database.ErrBeginsInVain.Message)}
		}
		return nil
	}
	intent := s.intent(jobs, s.opening.belief)
	switch {
	case intent.Statements == 0:
		return nil
	case intent.NeedsNoTransaction():
		s.opening = opening{}
		return nil
	case intent.After.Open():
		s.opening.belief = intent.After
	default:
		s.opening = opening{}
	}
	return []hrana.RawAnswer{failure(hrana.CodeNotApplied, "%s", database.Unbegun)}
}

// beginsInVain reports whether a stream was opened only to begin a transaction, and is being closed. That
// is what execute("BEGIN") sends.
func (s *stream) beginsInVain(j *job) bool {
	if s.baton != nil || j.Type != hrana.MsgOnStream || j.size() > maxLoneBegin {
		return false
	}
	if intent := s.intent([]*job{j}, database.Belief{}); intent.Statements != 1 || !intent.After.Open() {
		return false
	}
	if s.peek() == nil {
		s.conn.roundTrip()
	}
	next := s.peek()
	return next != nil && next.Type == hrana.MsgCloseStream
}

func (s *stream) peek() *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return nil
	}
	return s.queue[0]
}
