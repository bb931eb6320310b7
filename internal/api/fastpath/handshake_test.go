//go:build linux

package fastpath

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// greeter reports when its connection has sent its hello.
type greeter struct {
	net.Conn
	sent chan struct{}
}

func (g greeter) Write(p []byte) (int, error) {
	defer func() { g.sent <- struct{}{} }()
	return g.Conn.Write(p)
}

func TestAClientThatHasGivenUpCostsNoHandshake(t *testing.T) {
	hellos := make(chan string, 100)
	d := must(Open(must(net.Listen("tcp", "127.0.0.1:0")), Options{
		MaxConnections: 100, Pace: new(pace.Pace), HeaderTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler),
		TLS: &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			hellos <- hello.ServerName
			return nil, errors.New("that is far enough")
		}},
	}))
	for range cap(d.handshakes.turns) {
		d.handshakes.turns <- struct{}{}
	}
	const clients, patient = 20, 7
	var conns []net.Conn
	for i := range clients {
		conn := greeter{must(net.Dial("tcp", d.Addr().String())), make(chan struct{}, 2)}
		defer conn.Close()
		go tls.Client(conn, &tls.Config{ServerName: "client" + strconv.Itoa(i)}).Handshake()
		if <-conn.sent; i != patient {
			conn.Conn.(*net.TCPConn).CloseWrite()
		}
		conns = append(conns, conn)
	}
	await(t.Context(), func() bool {
		d.acceptQueue.mu.Lock()
		defer d.acceptQueue.mu.Unlock()
		return len(d.acceptQueue.waiting) == clients && len(slices.DeleteFunc(slices.Clone(d.acceptQueue.waiting), hungUp)) == 1
	})
	<-d.handshakes.turns
	for _, conn := range conns {
		io.Copy(io.Discard, conn)
	}
	d.Shutdown(t.Context())
	if n := len(hellos); n != 1 || <-hellos != "client7" {
		t.Errorf("%d handshakes were begun", n)
	}
}

func TestTheNewestAndTheOldestLeaveTheAcceptQueueByTurns(t *testing.T) {
	var l acceptQueue
	var conns []net.Conn
	for i := range 5 {
		conns = append(conns, new(net.TCPConn))
		l.add(conns[i])
	}
	for _, want := range []int{4, 0, 3, 1, 2} {
		if got := slices.Index(conns, l.take()); got != want {
			t.Fatalf("%d left in place of %d", got, want)
		}
	}
}

func TestHandshakesGetOnlyAShareOfABusyNode(t *testing.T) {
	h := handshakes{pace: new(pace.Pace), turns: make(chan struct{}, 1)}
	const used = 10 * time.Millisecond // of every CPU
	all := time.Duration(float64(used) * machine.CPUs())
	if debt := h.charge(all); debt > used {
		t.Errorf("an idle node has them wait %v", debt)
	}
	h.pace.Note(1, 0, time.Second)
	began := time.Now()
	h.charge(all)
	if h.awaitShare(t.Context()); time.Since(began) < 4*used {
		t.Errorf("a busy node has them wait %v", time.Since(began))
	}
	for range int(4 * enough * machine.CPUs()) {
		h.count(began)
	}
	if debt := h.charge(all); debt < 19*used {
		t.Errorf("after a crowd of them, they wait %v", debt)
	}
}

func TestHandshakesGetLessOfABusyNodeThatHasManyConnections(t *testing.T) {
	many := int(100 * enough * machine.CPUs())
	h := handshakes{pace: new(pace.Pace), open: make(chan struct{}, many)}
	for range many {
		h.open <- struct{}{}
	}
	h.pace.Note(1, 0, time.Second)
	const used = 10 * time.Millisecond // of every CPU
	if debt := h.charge(time.Duration(float64(used) * machine.CPUs())); debt < 24*used || debt > 26*used {
		t.Errorf("they wait %v", debt)
	}
}

func TestTheFirstHandshakesOfABusyNodeDoNotWait(t *testing.T) {
	h := handshakes{pace: new(pace.Pace), unpaced: 3}
	h.pace.Note(1, 0, time.Second)
	for _, waits := range []bool{false, false, true} {
		if h.count(time.Now()); (h.charge(time.Second) > 0) != waits {
			t.Errorf("with %d to go, it waits: %v", h.unpaced, !waits)
		}
	}
}

func TestClientsThatAreSlowToBeginAreChargedAsTheyAreLetIn(t *testing.T) {
	busy := new(pace.Pace)
	busy.Note(1, 0, time.Second)
	d := must(Open(must(net.Listen("tcp", "127.0.0.1:0")), Options{
		MaxConnections: 100, Pace: busy, HeaderTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler), TLS: new(tls.Config),
	}))
	defer d.Shutdown(t.Context())
	const clients = 80
	h, began := &d.handshakes, time.Now()
	h.mu.Lock()
	h.unpaced = 0
	h.mu.Unlock()
	for range clients {
		defer must(net.Dial("tcp", d.Addr().String())).Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	due := time.Duration(clients * float64(usualCost) / leastShare / machine.CPUs())
	if !await(ctx, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.paidAt.Sub(began) >= due
	}) {
		t.Errorf("they were let in within less than %v", due)
	}
}
