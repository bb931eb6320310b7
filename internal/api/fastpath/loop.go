//go:build linux

package fastpath

import (
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
	"github.com/flotilla-db/flotilla/internal/prefetch"
)

const (
	// While rounds are paced the loop rests between turns too, so that one waking serves many requests.
	turnsPerRound = 4

	sweepEvery = time.Second // for connections past their deadline

	// Once nine slots in ten are taken, connections that have been idle for crowdedIdle are closed.
	// Pools that grew during a rush would otherwise lock every newcomer out until they time out.
	crowdedIdle = 2 * time.Second
)

type phase = int32

const (
	serving   phase = iota
	finishing       // close each connection once it is between requests
	aborting        // close them all now
)

// A loop serves its share of the connections that have not been passed on. Its turns own all its fields
// but the last few, and all connections that are not waiting for their call.
type loop struct {
	fastPath *Listener
	service  *poll.Service
	conns    map[int]*conn // by descriptor

	now   time.Time // as of this turn
	swept time.Time
	// continued is when a call last came that may be a step of a transaction.
	continued time.Time
	date      []byte // now, for the Date header
	in        []byte // scratch for a request that arrives whole
	out       []byte // scratch for a response
	spare     []*conn
	stirred   []*conn // scratch for those that have news

	mu     sync.Mutex
	posted []*conn // new, or answered, or with more to write; each at most once

	phase atomic.Int32
	ended chan struct{} // closed once it has stopped, and has no connection
	end   func()
}

func startLoop(d *Listener) (l *loop, err error) {
	l = &loop{
		fastPath: d,
		conns:    map[int]*conn{},
		in:       make([]byte, maxRequest),
		ended:    make(chan struct{}),
	}
	l.end = sync.OnceFunc(func() { close(l.ended) })
	if l.service, err = poll.NewService(l); err != nil {
		return nil, err
	}
	l.service.Start(sweepEvery)
	return l, nil
}

// post has the next turn attend to a connection. Any goroutine may call it.
func (l *loop) post(c *conn) {
	l.mu.Lock()
	l.posted = append(l.posted, c)
	first := len(l.posted) == 1
	l.mu.Unlock()
	if first {
		l.service.Ring()
	}
}

func (l *loop) stop(p phase) {
	l.phase.Store(p)
	l.service.Reclaim()
}

// Turn writes the responses that are ready and reads the requests that have come.
func (l *loop) Turn(news []poll.Event) (more bool) {
	phase := l.phase.Load() // first, so that the turn sees all that was posted before
	for _, event := range news {
		c := l.conns[event.FD]
		prefetch.Value(c)
		l.stirred = append(l.stirred, c)
	}
	for i, c := range l.stirred {
		c.socket.Note(news[i])
	}
	l.Output()
	l.attendAll(l.stirred, (*conn).warm, (*conn).advance)
	l.stirred = l.stirred[:0]
	due := phase != serving || l.now.Sub(l.swept) >= sweepEvery
	if due && len(news) < poll.MaxNews || phase == aborting { // unread news may be a request that came in time
		l.sweep(phase)
	}
	if phase != serving && len(l.conns) == 0 {
		l.end()
	}
	return false
}

// Rest lets requests gather. Replies come in batches, and end it.
func (l *loop) Rest() time.Duration {
	return l.fastPath.o.Pace.Round(l.now.Sub(l.continued) < pace.UrgentFor) / turnsPerRound
}

// Output attends to the connections that were posted.
func (l *loop) Output() {
	now := time.Now()
	if now.Unix() != l.now.Unix() {
		l.date = now.UTC().AppendFormat(l.date[:0], http.TimeFormat)
	}
	l.now = now

	l.mu.Lock()
	posted := l.posted
	l.posted = l.spare[:0]
	l.mu.Unlock()
	l.attendAll(posted, (*conn).warmPosted, (*conn).resume)
	l.spare = posted
}

// attend takes one step with a connection. As with net/http, a panic costs that connection only.
func (l *loop) attend(c *conn, step func(*conn, *loop) error) {
	defer func() {
		if v := recover(); v != nil {
			l.fastPath.o.Logger.Error("a request panicked", "panic", v, "stack", string(debug.Stack()))
			l.drop(c)
		}
	}()
	switch err := step(c, l); err {
	case nil:
	case errForeign:
		l.pass(c)
	default:
		l.drop(c)
	}
}

func (l *loop) sweep(p phase) {
	l.swept = l.now
	l.fastPath.strangers.fit(0) // some may have lost their trust
	l.fastPath.strangers.evictStalled(l.fastPath.surplus())
	crowded := 10*len(l.fastPath.slots) >= 9*cap(l.fastPath.slots)
	if crowded {
		l.fastPath.idlers.expire(l.now.Add(-crowdedIdle))
	}
	for _, c := range l.conns {
		late := c.state != calling && c.state != yielding && l.now.After(c.deadline)
		// A client that has only just connected is about to send.
		resting := c.state == idle && l.now.Sub(c.entered) >= sweepEvery/2
		surplus := crowded && c.state == idle && c.entered.IsZero() &&
			c.deadline.Sub(l.now) <= l.fastPath.o.IdleTimeout-crowdedIdle
		if late || surplus || p == aborting || p == finishing && resting {
			l.drop(c)
		}
	}
}

func (l *loop) forget(c *conn) {
	c.state = gone
	c.hold.Release()
	l.service.Remove(&c.socket.Conn)
	delete(l.conns, c.socket.FD())
}

func (l *loop) drop(c *conn) {
	l.forget(c)
	c.standing.leave()
	c.socket.Close()
	l.fastPath.release()
}

func (l *loop) pass(c *conn) {
	l.forget(c)
	var err error
	c.standing.hand(func() func() {
		if err = c.socket.Attach(); err != nil {
			return nil
		}
		return interrupt(c.socket.ordinary())
	})
	if err != nil {
		l.fastPath.release()
		return
	}
	l.fastPath.pass(c)
}
