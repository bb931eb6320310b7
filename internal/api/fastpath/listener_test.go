//go:build linux

package fastpath

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

var large = bytes.Repeat([]byte("0123456789abcde"), 1<<20)

// A fixture's router echoes, except for databases whose name says otherwise. Its net/http echoes
// in capitals.
type fixture struct {
	*testing.T
	fastPath *Listener
	secure   bool
	held     chan func()
}

func (*fixture) KnownRevocations() *auth.Revocations             { return new(auth.Revocations) }
func (*fixture) LearnRevocations(context.Context) auth.Awareness { return auth.Current }

func (*fixture) HTTPAddress(node string) string { return node + ":80" }
func (*fixture) Observe(time.Duration)          {}

func (f *fixture) Submit(name string, c database.Call, done func(database.Reply)) {
	echo := func() { done(database.Reply{Body: bytes.Clone(c.Body), Leader: "n1"}) }
	switch name {
	case "held":
		f.held <- echo
	case "large":
		done(database.Reply{Body: large})
	case "revoked":
		done(database.Reply{Status: database.Unauthorized})
	case "panic":
		panic("as asked")
	default:
		time.AfterFunc(rand.N(time.Millisecond), echo)
	}
}

func bothWays(t *testing.T, o Options, test func(*fixture)) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": certified.TLS, "lent": certified.TLS} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := o
			if name == "lent" {
				o.Lend = borrow
			}
			f := &fixture{T: t, secure: config != nil, held: make(chan func(), 1)}
			o.Controller, o.TLS = admission.New(admission.Options{Router: f, Cluster: f}), config
			o.Logger, o.Draining = slog.New(slog.DiscardHandler), new(atomic.Bool)
			o.Pace = cmp.Or(o.Pace, new(pace.Pace))
			o.MaxConnections = cmp.Or(o.MaxConnections, 1000)
			o.HeaderTimeout = cmp.Or(o.HeaderTimeout, time.Hour)
			o.IdleTimeout = cmp.Or(o.IdleTimeout, time.Hour)
			f.fastPath = must(Open(must(net.Listen("tcp", "127.0.0.1:0")), o))
			go http.Serve(f.fastPath, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				w.Write(bytes.ToUpper(body))
			}))
			t.Cleanup(func() { f.fastPath.Shutdown(t.Context()) }) // which has ended: no waiting
			test(f)
		})
	}
}

// borrow takes a service's turns as a small node's rounds do.
func borrow(s *poll.Service) {
	w := must(poll.NewWaiter())
	s.Lend(w.Ring, w.Ring)
	go func() {
		defer w.Close()
		for s.Turn() {
			s.Output()
			w.Wait(time.Now().Add(sweepEvery/4), s.Set)
		}
	}()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type client struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (f *fixture) dial() client {
	conn := must(net.Dial("tcp", f.fastPath.Addr().String()))
	f.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	c := client{Conn: conn, t: f.T}
	if f.secure {
		c.Conn = tls.Client(dribbler{conn}, &tls.Config{InsecureSkipVerify: true})
	}
	c.in = bufio.NewReader(c.Conn)
	return c
}

// A dribbler cuts TLS records in two.
type dribbler struct{ net.Conn }

func (d dribbler) Write(p []byte) (int, error) {
	cut := rand.IntN(len(p) + 1)
	d.Conn.Write(p[:cut])
	n, err := d.Conn.Write(p[cut:])
	return cut + n, err
}

func post(name, body string, headers ...string) string {
	return fmt.Sprintf("POST /db/%s/v3/pipeline HTTP/1.1\r\nHost: x\r\n"+
		"%sContent-Length: %d\r\n\r\n%s", name,
		strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

func (c client) send(requests ...string) client {
	io.WriteString(c, strings.Join(requests, ""))
	return c
}

func (c client) expect(status int, body string) *http.Response {
	c.t.Helper()
	r := must(http.ReadResponse(c.in, nil))
	got := must(io.ReadAll(r.Body))
	if r.StatusCode != status || status == 200 && string(got) != body {
		c.t.Errorf("got %d %.60q, want %d %.60q", r.StatusCode, got, status, body)
	}
	return r
}

func (c client) expectClosed() {
	c.t.Helper()
	if _, err := c.in.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Errorf("the connection is still open: %v", err)
	}
}

func TestRequestsCutAnywhereAndPipelinedAreAnsweredInOrder(t *testing.T) {
	var busy pace.Pace // so that the loop rests between turns
	busy.Note(1, 0, time.Second)
	bothWays(t, Options{Pace: &busy}, func(f *fixture) {
		var clients sync.WaitGroup
		for id := range 64 {
			c := f.dial()
			var bodies []string
			var stream string
			for i := range 30 {
				padding := strings.Repeat(" ", rand.IntN(1<<(i%14)))
				bodies = append(bodies, fmt.Sprint("id", id, i, padding))
				stream += post("acme", bodies[i])
			}
			clients.Go(func() {
				for n := 0; stream != ""; stream = stream[n:] {
					n = min(1+rand.IntN(1<<rand.IntN(16)), len(stream))
					c.send(stream[:n])
				}
			})
			clients.Go(func() {
				for _, body := range bodies {
					c.expect(200, body)
				}
			})
		}
		clients.Wait()
	})
}

func TestForeignRequestTakesTheRestOfTheConnectionToNetHTTP(t *testing.T) {
	bothWays(t, Options{}, func(f *fixture) {
		smuggled := post("acme", "smuggled")
		chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(smuggled), smuggled)
		long := strings.Repeat("x", 3*maxRequest)
		c := f.dial().send(post("acme", "one"), post("acme", chunks, "Transfer-Encoding: chunked"))
		if r := c.expect(200, "one"); r.Header.Get("Flotilla-Leader") != "n1:80" {
			f.Errorf("%v", r.Header)
		}
		c.expect(200, strings.ToUpper(smuggled))
		f.dial().send(post("acme", long)).expect(200, strings.ToUpper(long))
	})
}

func TestSlowReaderOfALargeResponseHoldsUpNobody(t *testing.T) {
	bothWays(t, Options{}, func(f *fixture) {
		slow := f.dial().send(post("large", ""), post("acme", "after"))
		must(slow.in.Peek(1))
		f.dial().send(post("acme", "meanwhile")).expect(200, "meanwhile")
		slow.expect(200, string(large))
		slow.expect(200, "after")
	})
}

func TestErrorsAndEndings(t *testing.T) {
	bothWays(t, Options{MaxConnections: 1}, func(f *fixture) { // so each must free its slot
		c := f.dial().send(post("_root", ""), post("revoked", ""))
		c.send(post("a", "x", "Connection: close"))
		c.expect(400, "")
		if h := c.expect(401, "").Header; h.Get("WWW-Authenticate") != "Bearer" {
			f.Errorf("%v", h)
		}
		c.expect(200, "x")
		c.expectClosed()

		f.dial().send(post("panic", "")).expectClosed()
		f.dial().send(post("large", "")).Close()
		f.dial().send(post("acme", "cut short")[:70]).Close()
		f.dial().send("GET / HTTP/1.0\r\n\r\n").expect(200, "")

		c = f.dial().send(post("acme", "half closed"))
		closeWrite(c.Conn)
		c.expect(200, "half closed")
		c.expectClosed()
	})
}

func TestSilentClientsAreDroppedButNotSlowCalls(t *testing.T) {
	bothWays(t, Options{HeaderTimeout: 2 * time.Second, IdleTimeout: 1}, func(f *fixture) {
		waiting := f.dial().send(post("held", "x"))
		answer := <-f.held
		mute, partial := f.dial(), f.dial().send("POST /db/")
		rested := f.dial().send(post("acme", ""))
		rested.expect(200, "")
		for _, c := range []client{mute, partial, rested} {
			c.expectClosed()
		}
		answer()
		waiting.expect(200, "x")
	})
}

func TestIdleConnectionsMakeRoomForNewOnes(t *testing.T) {
	bothWays(t, Options{MaxConnections: 2}, func(f *fixture) {
		waiting := f.dial().send(post("held", "x"))
		answer := <-f.held
		rested := f.dial().send(post("acme", ""))
		rested.expect(200, "")
		f.dial().send(post("acme", "new")).expect(200, "new")
		rested.expectClosed()
		answer()
		waiting.expect(200, "x")
	})
}

func TestStalledHandshakesKeepNobodyFromTheirTurn(t *testing.T) {
	bothWays(t, Options{}, func(f *fixture) {
		for range 2 * cap(f.fastPath.handshakes.turns) {
			conn := must(net.Dial("tcp", f.fastPath.Addr().String()))
			defer conn.Close()
			io.WriteString(conn, "\x16\x03\x01")
		}
		f.dial().send(post("acme", "x")).expect(200, "x")
	})
}

func TestShutdown(t *testing.T) {
	bothWays(t, Options{}, func(f *fixture) {
		rested := f.dial().send(post("acme", ""))
		rested.expect(200, "")
		accepted := f.dial().send(post("held", "x"))
		answer := <-f.held
		stuck := f.dial().send(post("held", "y"))
		defer (<-f.held)()

		f.fastPath.o.Draining.Store(true)
		ctx, cancel := context.WithCancel(f.Context())
		stopped := make(chan error)
		go func() { stopped <- f.fastPath.Shutdown(ctx) }()
		rested.expectClosed()
		if answer(); !accepted.expect(200, "x").Close {
			f.Error("the client was not told to close")
		}
		cancel()
		stuck.expectClosed()
		if err := <-stopped; err != context.Canceled {
			f.Error(err)
		}
	})
}

func TestStrangersShareOneBudget(t *testing.T) {
	const room = 4
	bothWays(t, Options{StrangerBudget: room * (plainCost + tlsCost + httpCost)}, func(f *fixture) {
		known := f.dial().send(post("acme", "x"))
		known.expect(200, "x")
		// These stall in a TLS hello, or in a head that net/http reads.
		stall := "GET / HTTP/1.1\r\n"
		if f.secure {
			stall = "\x16\x03\x01\x40\x00\x01\x00\xff\xff"
		}
		var strangers []net.Conn
		for range 5 * room {
			conn := must(net.Dial("tcp", f.fastPath.Addr().String()))
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			io.WriteString(conn, stall)
			strangers = append(strangers, conn)
		}
		var closed atomic.Int32
		for _, conn := range strangers {
			go func() {
				if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
					closed.Add(1)
				}
			}()
		}
		for end := time.Now().Add(30 * time.Second); closed.Load() < 3*room; time.Sleep(strangerPoll) {
			if time.Now().After(end) {
				f.Fatalf("%d strangers are still there", 5*room-closed.Load())
			}
		}
		known.send(post("acme", "y")).expect(200, "y")
	})
}

func TestAHugeTLSMessageIsNotCollected(t *testing.T) {
	bothWays(t, Options{}, func(f *fixture) {
		if !f.secure {
			return
		}
		conn := must(net.Dial("tcp", f.fastPath.Addr().String()))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(30 * time.Second))
		hello := "\x01\x00\xff\xff" + strings.Repeat("x", 60_000) // of 65,535 bytes
		for record := range slices.Chunk([]byte(hello), 1<<8) {
			conn.Write(append([]byte{0x16, 3, 1, byte(len(record) >> 8), byte(len(record))}, record...))
		}
		client{conn, f.T, bufio.NewReader(conn)}.expectClosed()
	})
}

func (*fixture) Allows(format.Version) bool { return true }
