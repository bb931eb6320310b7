package node

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/test/harness"
)

const (
	confidential = "the-combination-is-1234"
	readAll      = `{"stmt":{"sql":"SELECT * FROM t"}}`
	pipeline     = `{"requests":[{"type":"batch","batch":{"steps":[` + readAll + `]}},{"type":"close"}]}`
)

// A way is how a token is used.
type way struct {
	name string
	// begin does what needs the token to be good, and sets goOn.
	begin func(*use) error
}

// A use is one way, at one node, with one token.
type use struct {
	way way
	*trial
	*node
	holder
	// goOn is called once the token has ended, and returns an error unless it is refused for that.
	goOn func() error
}

func (u *use) String() string {
	return fmt.Sprintf("%s, at %s (admin: %t)", u.way.name, u.Name, u.admin)
}

// waysIn returns all of them, given the administrative routes.
func waysIn(administration []string) []way {
	ways := []way{
		{"an open socket", openSocket}, {"a new socket", newSocket}, {"an open stream", openStream}, {"a key's result", keysResult},
		{"the nodes' addresses", addresses},
	}
	routes := []endpoint{
		{"POST /db/{database}/v2/pipeline", pipeline},
		{"POST /db/{database}/v3/pipeline", pipeline},
		{"POST /db/{database}/", `{"statements":["SELECT * FROM t"]}`},
		{"POST /db/{database}/v1/execute", readAll},
		{"POST /db/{database}/v1/batch", `{"batch":{"steps":[` + readAll + `]}}`},
		{"POST /db/{database}/v3/cursor", `{"batch":{"steps":[` + readAll + `]}}`},
	}
	for _, r := range routes {
		ways = append(ways, way{r.pattern + " in one piece", r.whole(false)}, way{r.pattern + " in chunks", r.whole(true)})
	}
	for _, pattern := range administration {
		routes = append(routes, endpoint{pattern, "{}"})
	}
	for _, r := range routes {
		if ways = append(ways, way{r.pattern, r.head}); !strings.HasPrefix(r.pattern, "GET ") {
			ways = append(ways, way{r.pattern + " with a late body", r.late})
		}
	}
	return ways
}

var errBusy = errors.New("the cluster is busy")

// expect checks a reply for some text.
func expect(reply, want string) error {
	switch {
	case strings.Contains(reply, want):
		return nil
	case strings.Contains(reply, "NOT_APPLIED"), strings.Contains(reply, "OUTCOME_UNKNOWN"):
		return fmt.Errorf("%w: %.300s", errBusy, reply)
	}
	return fmt.Errorf("got %.300q, want %q", reply, want)
}

const unauthorized = "HTTP 401 "

// A request is on a connection of its own.
type request struct {
	conn    net.Conn
	replies *bufio.Reader
}

var placeholder = regexp.MustCompile(`\{\w+\}`)

// send begins a request. rest has its last headers, and as much of the body as is to go with them.
func (u *use) send(pattern, rest string) request {
	conn, err := net.Dial("tcp", u.HTTP)
	must(u.t, err)
	context.AfterFunc(u.ctx, func() { conn.Close() })
	name := u.database
	if pattern == "PUT /v1/databases/{database}" { // which reads no body for a name that is taken
		name = "new-" + strings.ToLower(rand.Text())
	}
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s",
		placeholder.ReplaceAllString(pattern, name), u.token, rest)
	return request{conn, bufio.NewReader(conn)}
}

// reply returns the next one's status, leader and body, or what went wrong.
func (r request) reply() string {
	response, err := http.ReadResponse(r.replies, nil)
	if err != nil {
		return err.Error()
	}
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusContinue {
		r.conn.Close()
	}
	return fmt.Sprintf("HTTP %d from leader %q: %s", response.StatusCode, response.Header.Get("Flotilla-Leader"), body)
}

type endpoint struct{ pattern, body string }

func (r endpoint) isSQL() bool { return strings.HasPrefix(r.pattern, "POST /db/") }

// hold sends a request's head, and keeps its body back.
func (r endpoint) hold(u *use) request {
	return u.send(r.pattern, fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(r.body)))
}

// head is refused without its body, unless only the leader can tell.
func (r endpoint) head(u *use) error {
	u.goOn = func() error {
		switch {
		case !u.byEpoch:
			return expect(r.hold(u).reply(), unauthorized)
		case !r.isSQL(): // as it was for a good token
			return expect(r.hold(u).reply(), "HTTP 403 ")
		}
		if err := r.late(u); err != nil {
			return err
		}
		return u.goOn()
	}
	return nil
}

func (r endpoint) late(u *use) error {
	if !u.admin && !r.isSQL() {
		r.head(u)
		return expect(r.hold(u).reply(), "HTTP 403 ")
	}
	held := r.hold(u)
	u.goOn = func() error {
		io.WriteString(held.conn, r.body)
		if u.byEpoch {
			return expect(held.reply(), unauthorized)
		}
		return expect(held.reply(), unauthorized+`from leader ""`) // one of 0.1.0 would not know every ending
	}
	return expect(held.reply(), "HTTP 100 ")
}

// whole takes the server's general path if it is chunked, and else its fast one.
func (r endpoint) whole(chunked bool) func(*use) error {
	if chunked {
		return r.twice(fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(r.body), r.body))
	}
	return r.twice(r.sized())
}

func (r endpoint) sized() string {
	return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(r.body), r.body)
}

// twice sends one request before the token ends, and again after.
func (r endpoint) twice(rest string) func(*use) error {
	return func(u *use) error {
		u.goOn = func() error {
			reply := u.send(r.pattern, rest).reply()
			if strings.Contains(reply, confidential) {
				return fmt.Errorf("it has read %s", reply)
			}
			return expect(reply, unauthorized)
		}
		return expect(u.send(r.pattern, rest).reply(), confidential)
	}
}

func keysResult(u *use) error {
	insert := "INSERT INTO t VALUES ('" + confidential + "') RETURNING v"
	r := endpoint{"POST /db/{database}/v2/pipeline", strings.Replace(pipeline, "SELECT * FROM t", insert, 1)}
	return r.twice("Idempotency-Key: " + auth.IDOf(u.token) + "\r\n" + r.sized())(u)
}

func addresses(u *use) error {
	ask := func() string { return u.send("GET /db/{database}/nodes", "\r\n").reply() }
	u.goOn = func() error { return expect(ask(), unauthorized) }
	return expect(ask(), `"`+u.HTTP+`"`)
}

func openStream(u *use) error {
	stream := harness.Stream{Database: u.database}
	read := func() string { return fmt.Sprint(stream.Run(clientOf(u.node, u.token), "SELECT * FROM t")) }
	u.goOn = func() error { return expect(read(), unauthorized) }
	return expect(read(), confidential)
}

// A socket sends a message, and returns the reply or what went wrong.
type socket func(message string) string

// hello returns a socket and its first reply.
func (u *use) hello() (socket, string) {
	conn, _, err := websocket.Dial(u.ctx, "ws://"+u.HTTP+"/db/"+u.database, &websocket.DialOptions{Subprotocols: []string{"hrana3"}})
	must(u.t, err)
	context.AfterFunc(u.ctx, func() { conn.CloseNow() })
	s := func(message string) string {
		conn.Write(u.ctx, websocket.MessageText, []byte(message))
		_, reply, err := conn.Read(u.ctx)
		return fmt.Sprintf("%s %v", reply, err)
	}
	return s, s(fmt.Sprintf(`{"type":"hello","jwt":%q}`, u.token))
}

func (s socket) open() string {
	return s(`{"type":"request","request_id":1,"request":{"type":"open_stream","stream_id":1}}`)
}

func (s socket) read() string {
	return s(`{"type":"request","request_id":2,"request":{"type":"batch","stream_id":1,"batch":{"steps":[` + readAll + `]}}}`)
}

func openSocket(u *use) error {
	s, greeting := u.hello()
	u.goOn = func() error { return expect(s.read(), "UNAUTHORIZED") }
	return errors.Join(expect(greeting, "hello_ok"), expect(s.open(), "response_ok"), expect(s.read(), confidential))
}

func newSocket(u *use) error {
	u.goOn = func() error {
		s, reply := u.hello()
		if u.byEpoch && strings.Contains(reply, "hello_ok") {
			s.open()
			reply = s.read()
		}
		return expect(reply, "UNAUTHORIZED")
	}
	return nil
}
