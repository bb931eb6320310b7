package socket

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/api/resend"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Hrana 1 is a subset of the later versions, and its one remaining user is the Go driver. Under that,
// database/sql does two things that this file makes safe:
//   - It puts a connection back into its pool after a COMMIT or a ROLLBACK, even one that failed.
//   - It sends a statement again, on another connection, if its socket breaks outside a transaction.

const (
	hrana1 = "hrana1"
	// The driver breaks its socket at a message of over 16 MiB.
	maxHrana1Answer = 16<<20 - 1<<10

	// The driver answers no ping between its calls, so only TCP tells that it has an answer. A proxy in
	// between acknowledges that first, and has proxyTime to report that it could not pass it on.
	proxyTime = 50 * time.Millisecond
	// followTime is how long a break still counts after the acknowledgement.
	followTime = time.Second
	// resendTime is how soon a client that has been told of a break sends its statement again.
	resendTime = 5 * time.Second
)

// askForGo is ask for one job of Hrana 1.
func (s *stream) askForGo(j *job) hrana.RawAnswer {
	if closed := s.conn.spoiled.Load(); closed != nil {
		<-*closed // the driver takes that for a bad connection, and goes to another
		return failure(hrana.CodeNotApplied, spoiledSocket)
	}
	jobs := []*job{j}
	intent := s.intent(jobs, database.Belief{})
	if !s.inTransaction && intent.First != sqlite.Other && !intent.MayEnd && !intent.After.Open() {
		// Either refusal may be all that the application hears of an earlier attempt.
		if err := s.guard(j); err != nil {
			return failure(hrana.CodeOutcomeUnknown, "%v", err)
		}
	}
	answer := s.ask(jobs)[0]
	ends := intent.First == sqlite.Commit || intent.First == sqlite.Rollback
	if s.lost || ends && s.inTransaction || s.opening.state != notRefused {
		s.opening = opening{}
		written, closed := j.watchWriting(), make(chan struct{})
		s.conn.spoiled.Store(&closed)
		go func() {
			defer close(closed)
			<-written
			s.conn.close(websocket.StatusTryAgainLater, spoiledSocket)
		}()
		s.rollBack()
	}
	if len(answer.Response) > maxHrana1Answer {
		return failure(hrana.CodeOutcomeUnknown, "the statement has run, but this client cannot read a result "+
			"of over 16 MiB; page through it, or use HTTP")
	}
	return answer
}

const spoiledSocket = "this socket's transaction has failed to begin or end; connect again"

func (j *job) watchWriting() <-chan struct{} {
	if j.written == nil {
		j.written = make(chan struct{})
	}
	return j.written
}

// guard fails if a write may be a repeat. Otherwise it keeps repeats of this one from running.
func (s *stream) guard(j *job) error {
	d := &delivery{conn: s.conn, heard: s.conn.heard.Load()}
	write, err := s.conn.server.o.Resends.Begin(s.conn.database, j.Request, d.reaches)
	written := j.watchWriting()
	go func() {
		<-written
		switch answered := d.follow(); {
		case answered || err != nil:
			write.End(answered)
		case d.acknowledged.Load() != nil:
			time.AfterFunc(resendTime, func() { write.End(false) })
		default:
			time.AfterFunc(resend.Lifetime, func() { write.End(false) })
		}
	}()
	return err
}

// A delivery is the way of one answer to its client.
type delivery struct {
	conn         *conn
	heard        int64                     // the socket's messages, up to the request
	acknowledged atomic.Pointer[time.Time] // when TCP was seen to have delivered it
}

// outcome reports false unless the answer has arrived, or was acknowledged so long ago, or never will be.
func (d *delivery) outcome(ago time.Duration) (arrived, known bool) {
	if d.conn.heard.Load() > d.heard {
		return true, true
	}
	select {
	case <-d.conn.ended:
		return d.conn.saidGoodbye, true
	default:
	}
	at := d.acknowledged.Load()
	arrived = at != nil && time.Since(*at) >= ago
	return arrived, arrived
}

// follow waits for the outcome of an answer that has been written.
func (d *delivery) follow() (arrived bool) {
	await(context.Background(), func() (known bool) {
		if d.acknowledged.Load() == nil && d.conn.client.Acknowledged() {
			d.acknowledged.Store(new(time.Now()))
		}
		arrived, known = d.outcome(followTime)
		return known
	})
	return arrived
}

// reaches reports whether the client has the answer, or shows that it is waiting.
func (d *delivery) reaches(ctx context.Context) (arrived bool) {
	if arrived, known := d.outcome(proxyTime); known {
		return arrived
	}
	var waits atomic.Bool
	go func() { waits.Store(d.conn.roundTrip()) }()
	await(ctx, func() (known bool) {
		arrived, known = d.outcome(proxyTime)
		return known || waits.Load()
	})
	return arrived || waits.Load()
}
