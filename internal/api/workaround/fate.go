package workaround

import (
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
)

// probeTime is how long a client has to show that it holds a connection.
const probeTime = 5 * time.Second

// A move is a transaction's call that has come over another connection than its last answer took.
type move struct {
	From  binding
	Fresh bool // it is that connection's first
}

// A fate is what has become of the connection that a transaction has moved from.
type fate uint8

const (
	lost fate = iota // or nothing shows otherwise
	held             // by the client, or closed by its choice
)

const askFate = rpc.Method[move, fate]("client-connection-fate")

// ask learns a connection's fate from its node. One that does not answer has taken its connections with it.
func (t *Tracker) ask(ctx context.Context, m move) (f fate) {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	if m.From.Node == t.o.Node {
		f, _ = t.fate(ctx, m)
	} else if t.o.Peers != nil && t.o.IsMember(m.From.Node) { // the client can have written anything there
		f, _ = askFate.Call(ctx, t.o.Peers, m.From.Node, m)
	}
	return f
}

func (t *Tracker) fate(ctx context.Context, m move) (fate, error) {
	t.mu.Lock()
	c := t.byID[m.From.Conn]
	f, known := t.knownFate(c, m)
	if known {
		t.mu.Unlock()
		return f, nil
	}
	c.baton = nil
	socket, ok := c.Conn.(TCPConn)
	if !ok {
		t.mu.Unlock()
		return lost, nil
	}
	// A close that came before the probe is no answer to it, even if it has yet to be read.
	unsent, _, ended := socket.Backlog()
	if ended == nil {
		c.last.progress = probed
	}
	mayBeBlocked, pause := c.last.left == manyRows, c.turnaround+skimTime
	t.mu.Unlock()

	// A client that holds an idle connection answers its end by closing it. If it has stopped reading rows,
	// only its host acknowledges the end. A host that has forgotten the connection resets it, and one that
	// cannot be reached does none of these.
	if mayBeBlocked && unsent > 0 {
		return held, nil
	}
	_ = socket.CloseWrite() // if it has ended already, that is reported all the same
	for {
		select {
		case <-c.ended:
			f, _ = t.knownFate(nil, m)
			return f, nil
		case <-ctx.Done():
			return lost, nil
		case <-time.After(pause):
			if _, acknowledged, err := socket.Backlog(); mayBeBlocked && err == nil && acknowledged {
				return held, nil
			}
		}
	}
}

// A TCPConn is a connection as package fastpath gives it.
type TCPConn interface {
	CloseWrite() error
	Backlog() (unsent int, acknowledged bool, err error)
}

// knownFate reports false if only the client can tell. c is nil once it has closed.
func (t *Tracker) knownFate(c *directConn, m move) (_ fate, known bool) {
	switch {
	case c == nil && t.released.has(m.From.Conn, false):
		return held, true
	case c == nil, c.taken == m.From.Call: // the answer to that baton has not arrived
		return lost, true
	case m.From.Call <= c.suspect:
		return lost, true
	case c.calls != m.From.Call: // another stream has taken it from the pool
		return held, true
	case c.shared && !m.Fresh: // a probe could cost another stream its answer
		return held, true
	case c.last.left == manyRows && c.last.progress == sending: // the client is amid the rows
		return held, true
	}
	return lost, m.Fresh && !c.spares // it would have taken this one
}

// wasReleased reports whether the client has closed a connection by choice, and remembers its habit.
func (t *Tracker) wasReleased(c *directConn, orderly bool) bool {
	a := c.last
	switch {
	case a.left == manyRows && a.bound && (a.progress == sending || t.skimmed.has(a.rows, false)):
		t.skimmed.has(a.rows, true)
		return t.skimmers.has(hostOf(c), true)
	case a.left == manyRows && !a.bound, a.progress == probed && orderly:
		return t.skimmers.has(hostOf(c), true)
	}
	// TCP delivers a client's orderly close only after all that it has sent, so no call was lost here.
	// But a TCP proxy closes alike when it has lost the client, so the client must have had a reason.
	return orderly && a.left == fewRows && t.skimmers.has(hostOf(c), false)
}
