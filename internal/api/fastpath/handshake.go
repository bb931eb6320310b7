//go:build linux

package fastpath

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// A client that finds no idle connection opens one. A handshake costs as much as several calls, so a node
// that does all it is asked answers later, is asked for more, and never recovers. So handshakes get the CPU
// that calls leave, and leastShare of it at least. The connections that a node has then work its clients'
// queues off, and they stop asking. journal/decisions/connection-storms.md has the measurements.
const (
	leastShare = 0.2
	// That holds for the first enough handshakes within about recentFor, and then falls. Further
	// connections would only move calls from the clients' queues to the node's.
	enough, recentFor = 400, 10 * time.Second
	// It falls likewise once enough connections are open, but not below lowestShare for that alone.
	lowestShare = 0.04
	// The first after a start have all the CPU that they can use: until they are done, most calls wait for a connection.
	firstUnpaced = 256
	// openingCost is about what a connection takes of the CPU besides its handshake's turns.
	openingCost = 100 * time.Microsecond
	// usualCost is charged for those turns as it is let in. Its client may be slow to begin, and thousands would meanwhile be let
	// in for nothing, and then take the CPU unpaced.
	usualCost = 400 * time.Microsecond
	// maxDebt is how far handshakes may be ahead of their share.
	maxDebt = 5 * time.Millisecond
)

// handshakes shares the CPU out.
type handshakes struct {
	pace  *pace.Pace
	turns chan struct{} // one for each that is computing
	open  chan struct{} // one for each connection

	mu        sync.Mutex
	paidAt    time.Time // when their share will have covered what they have used
	recent    float64   // how many have begun, as of countedAt
	countedAt time.Time
	unpaced   int // how many more may begin before any is charged
}

func (h *handshakes) charge(used time.Duration) (debt time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unpaced > 0 {
		return 0
	}
	beyond := func(count float64) float64 { return leastShare * min(1, enough*machine.CPUs()/count) }
	least := min(beyond(h.recent), max(beyond(float64(len(h.open))), lowestShare))
	share := h.pace.Share(least) * machine.CPUs()
	now := time.Now()
	debt = max(h.paidAt.Sub(now), 0) + time.Duration(float64(used)/share)
	h.paidAt = now.Add(debt)
	return debt
}

func (h *handshakes) count(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recent = 1 + h.recent*math.Exp(-now.Sub(h.countedAt).Seconds()/recentFor.Seconds())
	h.countedAt, h.unpaced = now, max(h.unpaced-1, 0)
}

// awaitShare returns when another may begin. Those that have begun never wait for their share: their
// clients may already have sent a call.
func (h *handshakes) awaitShare(ctx context.Context) {
	h.count(time.Now())
	if debt := h.charge(openingCost); debt > maxDebt {
		select {
		case <-time.After(debt - maxDebt/2):
		case <-ctx.Done():
		}
	}
	h.turns <- struct{}{} // behind all that have begun
	<-h.turns
}

func (d *Listener) handshake(raw net.Conn, st *standing) {
	ctx, cancel := context.WithTimeout(d.closing, d.o.HeaderTimeout)
	defer cancel()
	polite := &pacedConn{Conn: raw, all: &d.handshakes, standing: st, prepaid: usualCost}
	s := newSocket(polite)
	secured := tls.Server(s, d.o.TLS)
	err := secured.HandshakeContext(ctx)
	polite.yield()
	if err == nil {
		s.Conn.Conn = raw
		st.renew()
		d.enter(&conn{socket: s, stream: secured, standing: st, secured: locate(secured)})
		return
	}
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		io.WriteString(raw, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes HTTPS only.\n")
	}
	// Anyone can cause a failed handshake, so that is not worth a line by default.
	d.o.Logger.Debug("TLS handshake failed", "from", raw.RemoteAddr(), "error", err)
	st.leave()
	raw.Close()
	d.release()
}

// A pacedConn makes handshakes take turns at the CPU. When a node fails, its clients all connect
// to the others at once, and a thousand runnable handshakes would keep the engine waiting behind
// them. A turn lasts from a read to the next read or write, so a slow client never holds one.
type pacedConn struct {
	net.Conn
	all      *handshakes
	holding  bool
	since    time.Duration // of its thread's time
	prepaid  time.Duration
	standing *standing
}

func (c *pacedConn) Read(p []byte) (int, error) {
	c.yield()
	n, err := c.Conn.Read(p)
	if err == nil {
		c.standing.waiting.Store(true)
		began := time.Now()
		c.all.turns <- struct{}{}
		if time.Since(began) > strangerGrace/10 {
			c.standing.renew()
		}
		runtime.LockOSThread()
		c.holding, c.since = true, threadTime()
	}
	return n, err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.standing.renew() // it is only now the client's turn again
	c.yield()
	return c.Conn.Write(p)
}

func (c *pacedConn) yield() {
	if c.holding {
		c.holding = false
		used := threadTime() - c.since
		c.all.charge(max(used-c.prepaid, 0))
		c.prepaid = max(c.prepaid-used, 0)
		runtime.UnlockOSThread()
		<-c.all.turns
		c.standing.waiting.Store(false)
	}
}

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // every kernel has that clock
	return time.Duration(used.Nano())
}
