package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
)

const (
	heldBySockets = "flotilla_websocket_held_bytes"
	heldByBodies  = "flotilla_request_held_bytes"
)

func gauge(t *testing.T, r *prometheus.Registry, name string) int {
	families, err := r.Gather()
	check(t, err)
	for _, f := range families {
		if f.GetName() == name {
			return int(f.Metric[0].Gauge.GetValue())
		}
	}
	t.Fatalf("there is no %s", name)
	return 0
}

func awaitGauge(t *testing.T, r *prometheus.Registry, name string, want func(int) bool) {
	t.Helper()
	for start := time.Now(); !want(gauge(t, r, name)); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("%s stays at %d", name, gauge(t, r, name))
		}
	}
}

func isZero(n int) bool { return n == 0 }

// another opens a further socket to the same node and database, with stream 1 open.
func (s *socketFixture) another() *socketFixture {
	other := s.fixture.dial(s.echoLeader)
	other.write(`{"type":"hello","jwt":null}`)
	other.send(`"open_stream","stream_id":1`)
	return other
}

func TestSocketsShareABudgetForStoredSQL(t *testing.T) {
	t.Parallel()
	r := prometheus.NewRegistry()
	const size = 100_000
	store := fmt.Sprintf(`"store_sql","sql_id":1,"sql":%q`, strings.Repeat("x", size))
	first := dialStreams(t, Options{Budget: 18 * size, MaxBody: 2 * size, Registerer: r})
	first.await(first.send(store), "response_ok")
	second := first.another()
	second.send(store)
	second.awaitClose(websocket.StatusTryAgainLater)

	modest := first.another()
	modest.await(modest.execute(1, "x"), `"x#0"`)
	_ = first.ws.CloseNow()
	awaitGauge(t, r, heldBySockets, isZero)
}

func TestQueuedRequestsWaitForTheBudget(t *testing.T) {
	r := prometheus.NewRegistry()
	const share = 10 * admission.Small
	s := dialStreams(t, Options{Budget: 3 * share, Registerer: r})
	first := s.execute(1, "WAIT")
	<-s.waiting
	for range 100 {
		s.execute(1, "x")
	}
	awaitGauge(t, r, heldBySockets, func(n int) bool { return n > share-2*admission.Small })
	modest := s.another()
	modest.await(modest.execute(1, "y"), `"y#0"`)
	if held := gauge(t, r, heldBySockets); held > share {
		t.Errorf("%d bytes are held", held)
	}
	s.waiting <- struct{}{}
	s.await(first+100, `"x#100"`)
	awaitGauge(t, r, heldBySockets, isZero)
}

func TestAClosedCursorCountsUntilItsRowsAreRead(t *testing.T) {
	r := prometheus.NewRegistry()
	const size = 16 << 20 // more than the kernel takes from a writer
	s := dialStreams(t, Options{Registerer: r})
	s.ws.SetReadLimit(-1)
	s.await(s.send(fmt.Sprintf(
		`"open_cursor","stream_id":1,"cursor_id":1,"batch":{"steps":[{"stmt":{"sql":%q}}]}`,
		strings.Repeat("x", size))), "response_ok")
	s.send(`"fetch_cursor","cursor_id":1,"max_count":9`)
	closed := s.send(`"close_cursor","cursor_id":1`)
	_, rows, err := s.ws.Reader(t.Context())
	check(t, err)
	if held := gauge(t, r, heldByBodies); held < size {
		t.Errorf("only %d bytes are counted", held)
	}
	if text, err := io.ReadAll(rows); err != nil || len(text) < size || !json.Valid(text) {
		t.Errorf("got %d bytes: %v", len(text), err)
	}
	s.await(closed, "response_ok")
	awaitGauge(t, r, heldByBodies, isZero)
}

func TestARevokedTokenReservesNothing(t *testing.T) {
	secret, sign := newSecret(t)
	token := sign(auth.Claims{Database: "acme"})
	f := start(t, Options{
		Secret: secret,
		Router: routerFunc(func(string, database.Call) database.Reply {
			return database.Reply{Status: database.Unauthorized}
		}),
	})
	conn, err := net.Dial("tcp", f.addr)
	check(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: x\r\n"+
		"Authorization: Bearer %s\r\nContent-Length: 30000000\r\n\r\n", token)
	check(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("got %s", response.Status)
	}

	s := f.dial(echoLeader{})
	s.write(fmt.Sprintf(`{"type":"hello","jwt":%q}`, token))
	s.send(fmt.Sprintf(`"store_sql","sql_id":1,"sql":%q`, strings.Repeat("x", 15_000)))
	s.awaitClose(websocket.StatusPolicyViolation)
}

func TestALargeCallIsHeldOnce(t *testing.T) {
	const size = 24 << 20
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	during := make(chan int, 1)
	f := start(t, Options{Router: routerFunc(func(string, database.Call) database.Reply {
		during <- live()
		return database.Reply{Status: database.NotApplied}
	})})
	stmt := `"stmt":{"sql":"SELECT '` + strings.Repeat("x", size) + `'"}`
	call := `{"baton":null,"requests":[{"type":"execute",` + stmt + `}]}`
	message := []byte(`{"type":"request","request_id":9,"request":{"type":"execute","stream_id":1,` + stmt + `}}`)
	s := f.hello("", "hello_ok")
	s.send(`"open_stream","stream_id":1`)
	for _, client := range []string{"a socket", "libsql-remote-go-0.0.1", "libsql-remote-0.9.0"} {
		before := live()
		if client == "a socket" {
			check(t, s.ws.Write(t.Context(), websocket.MessageText, message))
			s.await(9, "NOT_APPLIED")
		} else {
			f.do("POST /db/acme/v3/pipeline", text(call), workaround.VersionHeader, client)
		}
		if took := <-during - before; took > size*3/2 {
			t.Errorf("a call of %d bytes from %s took %d", size, client, took)
		}
	}
	runtime.KeepAlive(message)
	runtime.KeepAlive(call)
}

func TestANameThatIsMadeUpReservesNothing(t *testing.T) {
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, Router: routerFunc(func(string, database.Call) database.Reply {
		return database.Reply{Status: database.NoGroup}
	})})
	conn := f.connect("POST /db/none/v3/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " +
		sign(auth.Claims{Scope: auth.SQL}) + "\r\nContent-Length: 30000000\r\n\r\n")
	check(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	if response.StatusCode != http.StatusNotFound {
		t.Errorf("got %s", response.Status)
	}
}
