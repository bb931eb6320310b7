package socket

import (
	"context"
	"sync/atomic"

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
	j.delivery = d
	go func() {
		<-written
		ctx, cancel := context.WithTimeout(context.Background(), resend.Lifetime)
		defer cancel()
		answered := d.await(ctx)
		if !answered && err == nil {
			<-ctx.Done()
		}
		write.End(answered)
	}()
	return err
}

// A delivery is the way of one answer to its client.
type delivery struct {
	conn  *conn
	heard int64 // the socket's messages, up to the request
}

// send writes an answer with a ping just ahead of its last, empty fragment, in the same write. The driver
// reads nothing between its calls, so that is the last moment at which it can show that it has the answer.
// TCP's acknowledgement would not do, since a proxy gives it too.
func (d *delivery) send(message []byte) error {
	w, err := d.conn.ws.Writer(context.Background(), websocket.MessageText)
	if err == nil {
		_, err = w.Write(message)
	}
	if err != nil {
		return err
	}
	d.conn.cork.mark.Store(d.heard)
	return w.Close()
}

// outcome reports false unless the answer has arrived, or never will.
func (d *delivery) outcome() (arrived, known bool) {
	if d.conn.cork.confirmed.Load() >= d.heard || d.conn.heard.Load() > d.heard {
		return true, true
	}
	select {
	case <-d.conn.ended:
		return d.conn.saidGoodbye || d.conn.cork.confirmed.Load() >= d.heard, true
	default:
		return false, false
	}
}

func (d *delivery) await(ctx context.Context) (arrived bool) {
	await(ctx, func() (known bool) {
		arrived, known = d.outcome()
		return known
	})
	return arrived
}

// reaches reports whether the client has the answer, or shows that it is waiting.
func (d *delivery) reaches(ctx context.Context) bool {
	if arrived, known := d.outcome(); known {
		return arrived
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waits atomic.Bool
	go func() {
		if d.conn.roundTrip() {
			waits.Store(true)
			cancel()
		}
	}()
	return d.await(ctx) || waits.Load()
}
