package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// revocable is a leader that refuses every token once it is set.
type revocable struct{ atomic.Bool }

func (r *revocable) Submit(name string, c database.Call, done func(database.Reply)) {
	if r.Load() && c.Epoch != 0 {
		done(database.Reply{Status: database.Unauthorized})
	} else {
		done(answerOK(name, c))
	}
}

func (f *fixture) hello(token, want string) *socketFixture {
	f.Helper()
	s := f.dial(echoLeader{})
	s.write(fmt.Sprintf(`{"type":"hello","jwt":%q}`, token))
	s.await(0, want)
	return s
}

func (f *fixture) connect(request string) net.Conn {
	conn, err := net.Dial("tcp", f.addr)
	check(f.T, err)
	f.Cleanup(func() { conn.Close() })
	io.WriteString(conn, request)
	return conn
}

// closed reads all that comes for some time, and reports whether the node has closed the connection.
func closed(conn net.Conn, within time.Duration) bool {
	conn.SetReadDeadline(time.Now().Add(within))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestARevokedTokenGetsNoSocket(t *testing.T) {
	secret, sign := newSecret(t)
	token, leader := sign(auth.Claims{Database: "acme"}), new(revocable)
	f := start(t, Options{Secret: secret, Router: leader})
	f.hello(token, "hello_ok")
	leader.Store(true)
	f.hello(token, `"hello_error","error":{"code":"UNAUTHORIZED"`).
		awaitClose(websocket.StatusPolicyViolation)
}

func TestOneDatabaseHasAShareOfTheSockets(t *testing.T) {
	f := start(t, Options{MaxConnections: 30})
	first := f.hello("", "hello_ok")
	for range 9 {
		f.hello("", "hello_ok")
	}
	f.hello("", `"code":"NOT_APPLIED"`).awaitClose(websocket.StatusTryAgainLater)
	check(t, first.ws.CloseNow())
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		s := f.hello("", "hello_")
		if s.ws.CloseNow(); strings.Contains(s.answers[0], "hello_ok") {
			return
		} else if time.Now().After(end) {
			t.Fatal("a socket that has closed keeps its place")
		}
	}
}

func TestAnIdleSocketKeepsNothingOfItsMessages(t *testing.T) {
	f := start(t, Options{})
	held := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // for pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const count = 100
	var sockets []*socketFixture
	for range count {
		sockets = append(sockets, f.hello("", "hello_ok"))
	}
	before := held()
	steps := strings.Repeat(`{"stmt":{"sql":""}},`, 800)
	for _, s := range sockets {
		s.await(s.send(`"batch","stream_id":1,"batch":{"steps":[`+steps[:len(steps)-1]+`]}`),
			"STREAM_NOT_FOUND")
	}
	if each := (held() - before) / count; each > 32<<10 {
		t.Errorf("each has grown by %d KiB", each>>10)
	}
}

func TestAnInsecureNodeKeepsNoToken(t *testing.T) {
	s := start(t, Options{}).hello("", "hello_ok")
	s.write(`{"type":"hello","jwt":"` + strings.Repeat("x", 24<<20) + `"}`)
	s.await(s.send(`"open_stream","stream_id":1`), "open_stream")
	// The socket's messages are handled in order, so only what it keeps is left of that one.
	if kept := heapInUse() - s.heapAfterShortHello(); kept > 12<<20 {
		t.Errorf("the socket kept %d MiB", kept>>20)
	}
}

func (s *socketFixture) heapAfterShortHello() int {
	s.write(`{"type":"hello"}`)
	s.await(s.send(`"open_stream","stream_id":2`), "open_stream")
	return heapInUse()
}

func heapInUse() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // for pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestADeeplyNestedHelloIsNotRead(t *testing.T) {
	s := dial(t, Options{})
	nested := strings.Repeat("[", 4000) + strings.Repeat("]", 4000)
	s.write(`{"type":"hello","x":"` + nested + `\""}`)
	s.await(0, "hello_ok")
	s.write(`{"type":"hello","y":"\\","x":` + nested + `}`)
	if _, answer, err := s.ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusProtocolError {
		t.Errorf("got %s, %v", answer, err)
	}
}

func TestAHeadOfThousandsOfLinesIsNotRead(t *testing.T) {
	f := start(t, Options{})
	body := strings.Repeat("\n", 9000) + "{}"
	sound := fmt.Sprintf("POST /db/acme/v3/cursor HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s",
		strings.Repeat("a: b\r\n", 100), len(body), body)
	flood := "GET /healthz HTTP/1.1\r\nHost: x\r\n" + strings.Repeat("a:\n", 5000) + "\r\n"
	for _, requests := range [][]string{{flood}, {sound, sound, flood}, {sound, "\r\n\r\n" + flood}} {
		conn := f.connect("")
		in := bufio.NewReader(conn)
		for _, request := range requests {
			io.WriteString(conn, request)
			response, err := http.ReadResponse(in, nil)
			served := err == nil && response.StatusCode == http.StatusOK
			if served != (request == sound) {
				t.Fatalf("%.30q: got %v, %v", request, response, err)
			}
			if served {
				io.Copy(io.Discard, response.Body)
			}
		}
	}
}

func TestStrangersAndRevokedTokensMakeWay(t *testing.T) {
	t.Parallel()
	secret, sign := newSecret(t)
	bearer := "\r\nHost: x\r\nAuthorization: Bearer " + sign(auth.Claims{Database: "acme"})
	for name, request := range map[string]string{
		"no token":               "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n",
		"a revoked one":          "POST /db/acme/v3/cursor HTTP/1.1" + bearer + "\r\nContent-Length: 2\r\n\r\n{}",
		"one that sends no body": "POST /db/acme/v3/cursor HTTP/1.1" + bearer + "\r\nContent-Length: 2\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leader := new(revocable)
			leader.Store(true)
			f := start(t, Options{Secret: secret, Router: leader, MaxConnections: 6})
			admin := sign(auth.Claims{Admin: true})
			socket := f.hello(admin, "hello_ok")
			for range 8 {
				f.connect(request)
			}
			// A newcomer that is slow to send makes way too, so it may need another try.
			for end := time.Now().Add(20 * time.Second); ; { // less than they may take otherwise
				conn := f.connect("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
				conn.SetReadDeadline(end)
				if _, err := conn.Read(make([]byte, 1)); err == nil {
					break
				} else if time.Now().After(end) {
					t.Fatal(err)
				}
			}
			socket.await(socket.send(`"open_stream","stream_id":1`), "response_ok")
		})
	}
}

func TestASocketEndsWithItsToken(t *testing.T) {
	t.Parallel()
	secret, sign := newSecret(t)
	leader := new(revocable)
	f := start(t, Options{Secret: secret, Router: leader, PingInterval: time.Second})
	revoked := f.hello(sign(auth.Claims{Database: "acme"}), "hello_ok")
	leader.Store(true)
	revoked.awaitClose(websocket.StatusPolicyViolation)
	brief, err := secret.Sign(auth.Claims{Admin: true}, 5*time.Second)
	check(t, err)
	f.hello(brief, "hello_ok").awaitClose(websocket.StatusPolicyViolation)
}

func TestASocketEndsThoughItsClientWillNot(t *testing.T) {
	t.Parallel()
	f := start(t, Options{PingInterval: 100 * time.Millisecond})
	frame := func(text string) string {
		return "\x81" + string([]byte{0x80 | byte(len(text))}) + "\x00\x00\x00\x00" + text
	}
	var conns []net.Conn
	for _, frames := range []string{
		frame(`{"type":"hello"}`),                   // and then no pong
		frame(`{`) + frame(`this frame is cut`)[:9], // in place of its close
	} {
		conn := f.connect("GET /db/acme HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\n" +
			"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: hrana3\r\n" +
			"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
		_, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		io.WriteString(conn, frames)
		conns = append(conns, conn)
	}
	for i, conn := range conns {
		if !closed(conn, time.Minute) {
			t.Errorf("socket %d is still open", i)
		}
	}
}

func TestASocketThatSendsRequestsNeedsNoPong(t *testing.T) {
	t.Parallel()
	conn := start(t, Options{PingInterval: 50 * time.Millisecond}).connect(
		"GET /db/acme HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\n" +
			"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: hrana3\r\n" +
			"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
	_, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	for range 12 { // seconds, which is longer than a ping waits
		io.WriteString(conn, "\x81\x90\x00\x00\x00\x00"+`{"type":"hello"}`)
		if closed(conn, time.Second) {
			t.Fatal("it was taken for gone")
		}
	}
}

func TestOneDatabaseCannotTakeAllConnections(t *testing.T) {
	secret, sign := newSecret(t)
	for name, header := range map[string]string{"plain": "", "through net/http": "Origin: http://x\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const connections = 8
			f := start(t, Options{Secret: secret, MaxConnections: connections})
			call := "POST /db/greedy/v2/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " +
				sign(auth.Claims{Database: "greedy"}) + "\r\n" + header + "Content-Length: 2\r\n\r\n{}"
			for range connections {
				conn := f.connect(call)
				_, err := http.ReadResponse(bufio.NewReader(conn), nil)
				check(t, err)
				io.WriteString(conn, call[:len(call)-1])
			}
			f.client.Timeout = 20 * time.Second // the others have 30 s for their bodies
			f.expect(f.do("POST /db/acme/v2/pipeline", nil, "Authorization", "Bearer "+sign(auth.Claims{Database: "acme"})), 200, "")
		})
	}
}

func TestAFloodOfStrangersDelaysNoNewcomer(t *testing.T) {
	t.Parallel()
	const connections = 8
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, MaxConnections: connections})
	began := time.Now()
	for range 2 * connections {
		f.connect("")
	}
	newcomer := f.connect("POST /db/acme/v2/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " +
		sign(auth.Claims{Database: "acme"}) + "\r\nContent-Length: 2\r\n\r\n{}")
	var delayed error
	if (heldRequest{newcomer, bufio.NewReader(newcomer)}).status() != http.StatusOK || time.Since(began) >= time.Second {
		delayed = fmt.Errorf("a good token has waited for %v", time.Since(began))
	}
	knownbug.Expect(t, "flood-keeps-new-connections-waiting", delayed)
}
