//go:build linux

package fastpath

import (
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/machine/timer"
)

const (
	// While rounds are paced the loop rests between turns too, so that one waking serves many requests.
	turnsPerRound = 4
	// After a step of a transaction, more are expected for this long.
	urgentFor = 20 * time.Millisecond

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

// A loop serves every connection that has not been passed on. Its goroutine owns all its fields
// but the last few, and all connections that are not waiting for their call.
type loop struct {
	fastPath *Listener
	poller   *poller
	conns    map[int32]*conn // by descriptor

	now   time.Time // as of this turn
	swept time.Time
	// continued is when a call last came that may be a step of a transaction.
	continued time.Time
	date      []byte // now, for the Date header
	in        []byte // scratch for a request that arrives whole
	out       []byte // scratch for a response
	spare     []*conn

	mu     sync.Mutex
	posted []*conn // new, or answered, or with more to write; each at most once

	phase atomic.Int32
	wake  chan struct{}
	ended chan struct{}
}

func startLoop(d *Listener) (l *loop, err error) {
	l = &loop{
		fastPath: d,
		conns:    map[int32]*conn{},
		in:       make([]byte, maxRequest),
		wake:     make(chan struct{}, 1),
		ended:    make(chan struct{}),
	}
	if l.poller, err = newPoller(l.ring); err != nil {
		return nil, err
	}
	go l.run()
	return l, nil
}

func (l *loop) ring() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// post has the next turn attend to a connection. Any goroutine may call it.
func (l *loop) post(c *conn) {
	l.mu.Lock()
	l.posted = append(l.posted, c)
	first := len(l.posted) == 1
	l.mu.Unlock()
	if first {
		l.ring()
	}
}

func (l *loop) stop(p phase) {
	l.phase.Store(p)
	l.ring()
}

func (l *loop) run() {
	defer close(l.ended)
	defer l.poller.close()
	sweep := time.NewTicker(sweepEvery)
	defer sweep.Stop()
	precise := timer.New()
	defer precise.Close()
	var restUntil time.Time
	for {
		phase := l.phase.Load() // first, so that the turn sees all that was posted before
		worked, behind := l.turn()
		due := phase != serving || l.now.Sub(l.swept) >= sweepEvery
		if due && !behind || phase == aborting { // unread news may be a request that came in time
			l.sweep(phase)
		}
		rest := l.fastPath.o.Pace.Round(l.now.Sub(l.continued) < urgentFor) / turnsPerRound
		switch {
		case phase != serving && len(l.conns) == 0:
			return
		case behind:
		case worked && rest > 0:
			// Replies come in batches, and are written at once. Requests are read along with them.
			if now := time.Now(); !restUntil.After(now) {
				restUntil = now.Add(rest)
				precise.Set(restUntil)
			}
			select {
			case <-l.wake:
			case <-precise.C:
			}
		default:
			l.poller.arm()
			select {
			case <-l.wake:
			case <-sweep.C:
			}
		}
	}
}

// turn writes the responses that are ready and reads the requests that have come. It reports
// whether there were any, and whether more are known to wait.
func (l *loop) turn() (worked, behind bool) {
	now := time.Now()
	if now.Unix() != l.now.Unix() {
		l.date = now.UTC().AppendFormat(l.date[:0], http.TimeFormat)
	}
	l.now = now

	l.mu.Lock()
	posted := l.posted
	l.posted = l.spare[:0]
	l.mu.Unlock()
	for _, c := range posted {
		l.attend(c, (*conn).resume)
	}
	clear(posted)
	l.spare = posted

	news := l.poller.news()
	for _, event := range news {
		c := l.conns[event.Fd]
		const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
		c.socket.hungUp = c.socket.hungUp || event.Events&ended != 0
		c.socket.readable = c.socket.readable || event.Events&(unix.EPOLLIN|ended) != 0
		l.attend(c, (*conn).advance)
	}
	return len(posted)+len(news) > 0, len(news) == len(l.poller.events)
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
	l.poller.remove(c.socket.fd)
	delete(l.conns, int32(c.socket.fd))
}

func (l *loop) drop(c *conn) {
	l.forget(c)
	c.standing.leave()
	unix.Close(c.socket.fd)
	l.fastPath.release()
}

func (l *loop) pass(c *conn) {
	l.forget(c)
	var err error
	c.standing.hand(func() func() {
		if err = c.socket.attach(); err != nil {
			return nil
		}
		return interrupt(c.socket.Conn)
	})
	if err != nil {
		l.fastPath.release()
		return
	}
	l.fastPath.pass(c)
}
