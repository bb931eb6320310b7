package api

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// echoLeader answers each statement with its text and with how many came before it on the
// stream. That count is the baton, negated inside a transaction.
type echoLeader struct {
	rollbacks chan struct{}
	waiting   chan struct{} // WAIT sends here, and then receives
}

func (l echoLeader) call(_ string, c database.Call) database.Reply {
	var p hrana.Pipeline
	if err := p.Decode(c.Body); err != nil {
		return database.Reply{Status: database.BadRequest, Message: err.Error()}
	}
	count, _ := strconv.ParseInt(string(p.Baton), 10, 64)
	stored := map[int32][]byte{}
	var w hrana.Writer
	w.Reset(nil, false)
	for _, r := range p.Requests {
		switch r.Type {
		case hrana.Execute, hrana.Batch:
			if r.Type == hrana.Execute {
				r.Steps = []hrana.Step{{Stmt: r.Stmt}}
			}
			w.Begin(r.Type)
			for _, step := range r.Steps {
				if step.Stmt.SQL == nil {
					step.Stmt.SQL = stored[step.Stmt.SQLID]
				}
				count = l.run(&w, string(step.Stmt.SQL), count)
			}
			w.End()
		case hrana.GetAutocommit:
			w.Autocommit(count >= 0)
		case hrana.Close:
			l.rollbacks <- struct{}{}
			w.OK(r.Type)
		default:
			stored[r.Stmt.SQLID] = r.Stmt.SQL
			w.OK(r.Type)
		}
	}
	return database.Reply{Body: w.Finish(fmt.Append(nil, count))}
}

func (l echoLeader) run(w *hrana.Writer, sql string, count int64) int64 {
	if sql == "" {
		w.FailStmt("SQL_NOT_FOUND", "")
		return count
	}
	if sql == "WAIT" {
		l.waiting <- struct{}{}
		<-l.waiting
	}
	w.BeginStmt(nil)
	w.BeginRow()
	w.Value(hrana.Value{Type: hrana.Text, Bytes: fmt.Appendf(nil, "%s#%d", sql, count)})
	w.EndRow()
	w.EndStmt(0, 0)
	switch {
	case sql == "BEGIN":
		return -1
	case sql == "COMMIT":
		return 0
	case count < 0:
		return count - 1
	}
	return count + 1
}

type socketFixture struct {
	*fixture
	echoLeader
	ws      *websocket.Conn
	sent    int
	answers map[int]string // by request id; hellos are 0
}

func dial(t *testing.T, o Options) *socketFixture {
	leader := echoLeader{make(chan struct{}, 10), make(chan struct{})}
	o.Router = routerFunc(leader.call)
	return start(t, o).dial(leader)
}

func (f *fixture) dial(leader echoLeader) *socketFixture {
	t := f.T
	ws, _, err := websocket.Dial(t.Context(), "ws://"+f.addr+"/db/acme",
		&websocket.DialOptions{Subprotocols: []string{"hrana3-protobuf", "hrana2", "hrana3"}})
	check(t, err)
	t.Cleanup(func() { _ = ws.CloseNow() })
	if ws.Subprotocol() != "hrana3" {
		t.Fatalf("agreed on %q", ws.Subprotocol())
	}
	return &socketFixture{fixture: f, echoLeader: leader, ws: ws, answers: map[int]string{}}
}

// dialStreams also says hello and opens streams 1 and 2.
func dialStreams(t *testing.T, o Options) *socketFixture {
	s := dial(t, o)
	s.write(`{"type":"hello","jwt":null}`)
	s.send(`"open_stream","stream_id":1`)
	s.send(`"open_stream","stream_id":2`)
	return s
}

func (s *socketFixture) write(message string) {
	check(s.T, s.ws.Write(s.Context(), websocket.MessageText, []byte(message)))
}

// send sends a request, given from the value of its "type" on, and returns its id.
func (s *socketFixture) send(request string) int {
	s.sent++
	const message = `{"type":"request","request_id":%d,"request":{"type":%s}}`
	s.write(fmt.Sprintf(message, s.sent, request))
	return s.sent
}

func (s *socketFixture) execute(stream int, sql string) int {
	return s.send(fmt.Sprintf(`"execute","stream_id":%d,"stmt":{"sql":%q}`, stream, sql))
}

func (s *socketFixture) await(id int, want string) {
	s.Helper()
	for s.answers[id] == "" {
		_, message, err := s.ws.Read(s.Context())
		check(s.T, err)
		var m struct {
			ID int `json:"request_id"`
		}
		check(s.T, json.Unmarshal(message, &m))
		s.answers[m.ID] = string(message)
	}
	if !strings.Contains(s.answers[id], want) {
		s.Fatalf("got %s, want %s", s.answers[id], want)
	}
}

func (s *socketFixture) awaitClose(want websocket.StatusCode) {
	s.Helper()
	var err error
	for err == nil {
		_, _, err = s.ws.Read(s.Context())
	}
	if websocket.CloseStatus(err) != want {
		s.Fatalf("closed with %v, want %v", err, want)
	}
}

func TestSocketKeepsEachStreamInOrderAndStreamsApart(t *testing.T) {
	s := dialStreams(t, Options{})
	first := s.execute(1, "WAIT")
	<-s.waiting
	for range 300 {
		s.execute(1, "x")
	}
	s.await(s.execute(2, "y"), `"y#0"`)
	s.waiting <- struct{}{}
	for i := 1; i <= 300; i++ {
		s.await(first+i, fmt.Sprintf(`"x#%d"`, i))
	}
	s.await(s.execute(3, "z"), "STREAM_NOT_FOUND")
}

func TestSocketStoredSQLIsThatOfTheMomentOfTheRequest(t *testing.T) {
	s := dialStreams(t, Options{})
	const use = `"execute","stream_id":1,"stmt":{"sql_id":7}`
	s.execute(1, "WAIT")
	<-s.waiting
	s.send(`"store_sql","sql_id":7,"sql":"old"`)
	old := s.send(use)
	s.send(`"close_sql","sql_id":7`)
	missing := s.send(use)
	s.send(`"store_sql","sql_id":7,"sql":"new"`)
	renewed := s.send(use)
	s.await(s.send(`"execute","stream_id":2,"stmt":{"sql_id":7}`), `"new#0"`)
	s.waiting <- struct{}{}
	s.await(old, `"old#1"`)
	s.await(missing, `"response_error"`)
	s.await(renewed, `"new#2"`)
}

func TestSocketCursor(t *testing.T) {
	s := dialStreams(t, Options{})
	s.send(`"open_cursor","stream_id":1,"cursor_id":5,` +
		`"batch":{"steps":[{"stmt":{"sql":"a"}},{"stmt":{"sql_id":9}}]}`)
	s.await(s.send(`"fetch_cursor","cursor_id":5,"max_count":2`), `"a#0"}]}],"done":false`)
	s.await(s.execute(1, "b"), "CURSOR_OPEN")
	rest := s.send(`"fetch_cursor","cursor_id":5,"max_count":9`)
	s.await(rest, `{"type":"step_error","step":1,`)
	s.await(rest, `"done":true`)
	s.send(`"close_cursor","cursor_id":5`)
	s.await(s.execute(1, "b"), `"b#1"`)
}

func TestSocketRollsBackWhatIsLeftOpen(t *testing.T) {
	s := dialStreams(t, Options{})
	s.await(s.execute(1, "BEGIN"), "response_ok")
	s.await(s.send(`"close_stream","stream_id":1`), "response_ok")
	<-s.rollbacks
	s.await(s.execute(2, "BEGIN"), "response_ok")
	_ = s.ws.CloseNow()
	<-s.rollbacks
}

func TestSocketFinishesItsTransactionBeforeShutdown(t *testing.T) {
	s := dialStreams(t, Options{})
	s.await(s.execute(1, "BEGIN"), "response_ok")
	stopped := make(chan error)
	go func() { stopped <- s.server.Shutdown(t.Context()) }()
	for id := 0; !strings.Contains(s.answers[id], "NOT_APPLIED"); s.await(id, "") {
		id = s.execute(2, "x")
	}
	s.await(s.execute(1, "COMMIT"), "response_ok")
	s.awaitClose(websocket.StatusGoingAway)
	check(t, <-stopped)
}

func TestSocketNeedsItsDatabasesToken(t *testing.T) {
	secret, sign := newSecret(t)
	s := dial(t, Options{Secret: secret})
	s.write(fmt.Sprintf(`{"type":"hello","jwt":%q}`, sign(auth.Claims{Database: "acme"})))
	s.send(`"open_stream","stream_id":1`)
	s.await(s.execute(1, "BEGIN"), "response_ok")

	delete(s.answers, 0)
	s.write(fmt.Sprintf(`{"type":"hello","jwt":%q}`, sign(auth.Claims{Database: "other"})))
	s.await(0, `"hello_error","error":{"code":"FORBIDDEN"`)
	s.awaitClose(websocket.StatusPolicyViolation)
	<-s.rollbacks

	s = dial(t, Options{Secret: secret})
	s.send(`"open_stream","stream_id":1`)
	s.awaitClose(websocket.StatusProtocolError)
}

func TestSocketTellsTheLeaderOfAStatementThatMetAnExpiredToken(t *testing.T) {
	secret, _ := newSecret(t)
	var s *socketFixture
	hello := func(ttl time.Duration) bool {
		token, err := secret.Sign(auth.Claims{Database: "acme", Epoch: 1}, ttl)
		check(t, err)
		delete(s.answers, 0)
		s.write(fmt.Sprintf(`{"type":"hello","jwt":%q}`, token))
		s.await(0, "hello")
		return strings.Contains(s.answers[0], "hello_ok")
	}
	for ttl, greeted := time.Second/4, false; !greeted; ttl *= 2 { // a slow machine needs longer
		s = dial(t, Options{Secret: secret})
		hello(time.Hour)
		s.send(`"open_stream","stream_id":1`)
		s.await(s.execute(1, "BEGIN"), "response_ok")
		greeted = hello(ttl)
	}
	for id := 0; !strings.Contains(s.answers[id], "UNAUTHORIZED"); s.await(id, "") {
		time.Sleep(50 * time.Millisecond)
		id = s.execute(1, "x")
	}
	hello(time.Hour)
	s.await(s.execute(1, "COMMIT"), `"COMMIT#0"`) // this leader cannot read a marked baton
}

// @libsql/client stores up to 100 texts of under 5,000 UTF-16 units, and ignores a refusal.
func TestSocketStoresAllThatTheStockClientCaches(t *testing.T) {
	s := dialStreams(t, Options{})
	for id := range 100 {
		const store = `"store_sql","sql_id":%d,"sql":"%s"`
		s.await(s.send(fmt.Sprintf(store, id, strings.Repeat(`\t`, 4999))), "response_ok")
	}
	s.await(s.send(`"store_sql","sql_id":100,"sql":"`+strings.Repeat("x", 200_000)+`"`), "TOO_MANY")
}

func TestSocketClosesOnBadMessages(t *testing.T) {
	for _, request := range []string{
		`"open_stream","stream_id":1`, `"execute","stream_id":1`, `"close","stream_id":1`, `[`,
	} {
		s := dialStreams(t, Options{})
		s.send(request)
		s.awaitClose(websocket.StatusProtocolError)
	}
	s := dialStreams(t, Options{MaxBody: 20_000})
	s.execute(1, strings.Repeat("x", 20_000))
	s.awaitClose(websocket.StatusMessageTooBig)
}

func TestSocketRefusesOtherSubprotocols(t *testing.T) {
	f := start(t, Options{})
	a := f.do("GET /db/acme", nil, "Upgrade", "websocket", "Sec-WebSocket-Protocol", "hrana3-protobuf")
	f.expect(a, 400, "hrana3 or hrana2")
}

// A buggyRouter panics on the goroutine that gives it a call which says BUG.
type buggyRouter struct{ routerFunc }

func (r buggyRouter) Submit(name string, c database.Call, done func(database.Reply)) {
	if strings.Contains(string(c.Body), "BUG") {
		panic("a bug")
	}
	r.routerFunc.Submit(name, c, done)
}

func TestAPanicEndsOnlyItsStream(t *testing.T) {
	leader := echoLeader{make(chan struct{}, 10), make(chan struct{})}
	s := start(t, Options{Router: buggyRouter{leader.call}}).dial(leader)
	s.write(`{"type":"hello","jwt":null}`)
	s.send(`"open_stream","stream_id":1`)
	s.send(`"open_stream","stream_id":2`)
	s.await(s.execute(1, "BEGIN"), "response_ok")
	s.await(s.execute(1, "BUG"), hrana.CodeOutcomeUnknown)
	s.await(s.execute(1, "COMMIT"), "STREAM_CLOSED")
	s.await(s.execute(2, "x"), `"x#0"`)
	s.await(s.send(`"close_stream","stream_id":1`), "response_ok")
	<-s.rollbacks
}

func TestASocketOutlivesABriefRefusal(t *testing.T) {
	leader := echoLeader{make(chan struct{}, 10), make(chan struct{})}
	s := start(t, Options{Budget: 3 * admission.Small, Router: routerFunc(func(name string, c database.Call) database.Reply {
		if strings.Contains(string(c.Body), `"batch"`) {
			return database.Reply{Status: database.NotApplied, Message: strings.Repeat("why", 150)}
		}
		return leader.call(name, c)
	})}).dial(leader)
	s.write(`{"type":"hello","jwt":null}`)
	s.send(`"open_stream","stream_id":1`)
	s.await(s.execute(1, "first"), "first#0")
	var steps []string
	for id := range 60 { // each makes two requests of the call
		s.await(s.send(fmt.Sprintf(`"store_sql","sql_id":%d,"sql":"x"`, id)), "response_ok")
		steps = append(steps, fmt.Sprintf(`{"stmt":{"sql_id":%d}}`, id))
	}
	s.await(s.send(`"batch","stream_id":1,"batch":{"steps":[`+strings.Join(steps, ",")+"]}"), hrana.CodeNotApplied)
	s.await(s.execute(1, "next"), "next#")
}
