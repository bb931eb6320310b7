package socket

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/api/resend"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Hrana 1 is a subset of the later versions, and its one remaining user is the Go driver. Under that,
// database/sql does two things that this file makes safe:
//   - It puts a connection back into its pool after a COMMIT or a ROLLBACK, even one that failed.
//   - It sends a statement again, on another connection, if its socket breaks outside a transaction.

const (
	hrana1 = "hrana1"
	// The driver breaks its socket at a message of over 16 MiB.
	maxHrana1Answer = 16<<20 - 1<<10
	// firstStatement is the number of its message on a socket, after hello and open_stream.
	firstStatement = 3
	// idlePatience is how long an equal write waits for the next request of a socket that looks idle.
	idlePatience = 250 * time.Millisecond
)

// askForGo is ask for one job of Hrana 1.
func (s *stream) askForGo(j *job) hrana.RawAnswer {
	if closed := s.conn.spoiled.Load(); closed != nil {
		<-*closed // the driver takes that for a bad connection, and goes to another
		return failure(hrana.CodeNotApplied, spoiledSocket)
	}
	jobs := []*job{j}
	intent := s.intent(jobs, database.Belief{})
	if !s.inTransaction && intent.First != sqlite.Other && !intent.MayEnd && !intent.After.Open() &&
		(intent.First == sqlite.Change || !createsIfAbsent(j.Request)) {
		if err := s.guard(j); err != nil {
			if err == resend.ErrIdle && j.delivery.heard > firstStatement {
				// The pool has an attempt left, since it makes its last on a new socket. If the idle one is
				// its own, it takes that next, which ends the doubt.
				s.conn.close(websocket.StatusTryAgainLater, "this statement was not run; send it on another socket")
			}
			// Any refusal may be all that the application hears of an earlier attempt.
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

// createsIfAbsent reports whether a request is a CREATE ... IF NOT EXISTS, whose repeat does no harm.
func createsIfAbsent(request []byte) bool {
	var r struct{ Stmt struct{ SQL string } }
	_ = json.Unmarshal(request, &r) // or else it is none
	w := sqltext.Words(sqltext.SkipEmpty([]byte(r.Stmt.SQL)))
	if !w.Take("CREATE") {
		return false
	}
	_ = w.Take("UNIQUE") || w.Take("VIRTUAL")
	return slices.ContainsFunc([]string{"TABLE", "INDEX", "VIEW", "TRIGGER"}, w.Take) && w.Take("IF") && w.Take("NOT")
}

// guard fails if a write may be a repeat. Otherwise it keeps repeats of this one from running.
func (s *stream) guard(j *job) error {
	d := &delivery{conn: s.conn, heard: s.conn.heard.Load(), followed: *s.conn.latest.Load()}
	write, err := s.conn.server.o.Resends.Begin(s.conn.database, j.Request, d.reaches)
	written := j.watchWriting()
	j.delivery = d
	go func() {
		<-written
		write.End(d.arrives())
	}()
	return err
}

func (c *conn) noteMessage() {
	if before := c.latest.Swap(new(make(chan struct{}))); before != nil {
		close(*before)
	}
}

// A delivery is the way of one answer to its client. The driver sends nothing between an answer's last byte
// and its next call, so only that call shows that all has arrived, or a goodbye behind the answer's pong.
type delivery struct {
	conn     *conn
	heard    int64         // the socket's messages, up to the request
	followed chan struct{} // closed at the next
}

// send writes an answer with a ping just ahead of its last, empty fragment. The driver also says goodbye on a
// socket that has ended one way, but it takes an end behind that ping for the end of the answer.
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

// arrives waits until the client has shown that it has the answer, or never will.
func (d *delivery) arrives() bool {
	select {
	case <-d.followed:
		return true
	case <-d.conn.ended:
		return d.conn.heard.Load() > d.heard || d.conn.saidGoodbye && d.ponged()
	}
}

func (d *delivery) ponged() bool { return d.conn.cork.confirmed.Load() >= d.heard }

// reaches gives the client some time to show that it has the answer, or is waiting for it.
func (d *delivery) reaches(ctx context.Context) resend.Delivery {
	waits := make(chan bool, 1)
	go func() { waits <- d.conn.roundTrip() }()
	for {
		select {
		case <-d.followed:
			return resend.Reaches
		case <-d.conn.ended:
			if d.arrives() {
				return resend.Reaches
			}
			return resend.Lost
		case waiting := <-waits:
			if waiting {
				return resend.Reaches
			}
		case <-time.After(idlePatience):
			if d.ponged() {
				return resend.Idle
			}
		case <-ctx.Done():
			return resend.Lost
		}
	}
}
