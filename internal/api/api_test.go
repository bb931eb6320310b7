package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
)

const oneInsert = `{"requests":[{"type":"execute","stmt":{"sql":"INSERT"}},{"type":"close"}]}`

func text(s string) io.Reader { return strings.NewReader(s) }

// chunked hides a body's length.
func chunked(s string) io.Reader { return io.MultiReader(text(s)) }

func TestPaths(t *testing.T) {
	f := start(t, Options{})
	for _, c := range []struct {
		request string
		status  int
		text    string
	}{
		{"POST /db/acme/v2/pipeline", 200, "results"},
		{"POST /db/acme//v3/pipeline", 200, "results"},
		{"POST /db/v2/v3/cursor", 200, "results"},
		{"GET /db/acme/v3", 200, ""},
		{"GET /db/acme/v3-protobuf", 404, "JSON"},
		{"POST /db/v2/pipeline", 404, "must end in a slash"},
		{"POST /v2/pipeline", 404, "must end in a slash"},
		{"GET /db/acme/v2/pipeline", 405, "use POST"},
		{"POST /db/_root/v2/pipeline", 400, "not a database name"},
		{"POST /db/Acme/v2/pipeline", 400, "not a database name"},
		{"POST /db/../v2/pipeline", 400, "not a database name"},
		{"GET /v1/databases/_root/export", 400, "not a database name"},
		{"PUT /v1/databases/a%2Fb", 400, "not a database name"},
		{"POST /v1/databases/acme", 405, "GET, PUT, PATCH, DELETE"},
		{"PATCH /v1/databases/acme", 400, "max_size"},
		{"GET /v1/databases", 200, `"databases":[]`},
		{"GET /v1/databases?limit=x", 400, "limit"},
		{"GET /nothing", 404, ""},
		{"GET /healthz", 200, ""},
	} {
		f.expect(f.do(c.request, nil), c.status, c.text)
	}
}

func TestOutcomesOfACall(t *testing.T) {
	f := start(t, Options{Router: routerFunc(func(_ string, c database.Call) database.Reply {
		return database.Reply{Status: database.Status(c.Key[0] - '0'), Leader: "n2"}
	})})
	for status, want := range map[database.Status]struct {
		status int
		code   string
	}{
		database.NotApplied:   {200, "NOT_APPLIED"},
		database.Unknown:      {200, "OUTCOME_UNKNOWN"},
		database.NoGroup:      {404, "NOT_FOUND"},
		database.BadRequest:   {400, "BAD_REQUEST"},
		database.Unauthorized: {401, "UNAUTHORIZED"},
	} {
		key := fmt.Sprint(int(status))
		a := f.do("POST /db/acme/v2/pipeline", text(oneInsert), "Idempotency-Key", key)
		f.expect(a, want.status, `"message":"`+want.code)
		if leader := a.Header.Get("Flotilla-Leader"); leader != "n2:8080" {
			t.Errorf("%v: the leader is %q", status, leader)
		}
	}
	long := strings.Repeat("0", 256)
	f.expect(f.do("POST /db/acme/v2/pipeline", nil, "Idempotency-Key", long), 400, "255 bytes")
}

// It has a connection of its own, since on a busy machine http.Transport may replace one.
func TestConnectionFindsItsWayBackToTheFastPath(t *testing.T) {
	f := start(t, Options{})
	conn, err := net.Dial("tcp", f.addr)
	check(t, err)
	defer conn.Close()
	f.client.Transport = oneConnection{conn, bufio.NewReader(conn)}
	f.expect(f.do("GET /db/acme/v3", nil), 200, "")
	for i := 1; i <= callsBeforeReconnect; i++ {
		a := f.do("POST /db/acme/v3/pipeline", text(oneInsert))
		if a.Close != (i == callsBeforeReconnect) {
			t.Fatalf("call %d: close is %v", i, a.Close)
		}
	}
}

type oneConnection struct {
	out io.Writer
	in  *bufio.Reader
}

func (c oneConnection) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := r.Write(c.out); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.in, r)
}

func TestBodyLimit(t *testing.T) {
	const limit = 100_000
	f := start(t, Options{MaxBody: limit, Router: routerFunc(
		func(_ string, c database.Call) database.Reply {
			return database.Reply{Body: bytes.Clone(c.Body)}
		},
	)})
	for _, body := range []func(string) io.Reader{text, chunked} {
		fits := strings.Repeat("x", limit)
		f.expect(f.do("POST /db/acme/v2/pipeline", body(fits)), 200, fits)
		f.expect(f.do("POST /db/acme/v2/pipeline", body(fits+"x")), 413, "TOO_LARGE")
	}

	// A client that reads only after it has written everything must see the error too.
	conn, err := net.Dial("tcp", f.addr)
	check(t, err)
	defer conn.Close()
	const size = 20 << 20
	_, err = fmt.Fprintf(conn, "POST /db/acme/v2/pipeline HTTP/1.1\r\nHost: x\r\n"+
		"Content-Length: %d\r\n\r\n%s", size, make([]byte, size))
	check(t, err)
	if response, _ := io.ReadAll(conn); !strings.HasPrefix(string(response), "HTTP/1.1 413") {
		t.Fatalf("got %q", response)
	}
}

func TestTokens(t *testing.T) {
	secret, sign := newSecret(t)
	_, forge := newSecret(t)
	f := start(t, Options{
		Secret:   secret,
		Gatherer: prometheus.NewRegistry(),
		Routes: map[string]Endpoint{"POST /v1/extra": func(*http.Request) (int, any, error) {
			return 200, nil, nil
		}},
		Router: routerFunc(func(_ string, c database.Call) database.Reply {
			body := fmt.Appendf(nil, "read-only=%v revocable=%v", c.ReadOnly, c.Epoch != 0)
			return database.Reply{Body: body}
		}),
	})
	with := func(token, request string) answer {
		return f.do(request, nil, "Authorization", "Bearer "+token)
	}
	admin, tenant := sign(auth.Claims{Admin: true}), sign(auth.Claims{Database: "acme"})
	const call = "POST /db/acme/v2/pipeline"
	f.expect(with(tenant, call), 200, "read-only=false revocable=true")
	f.expect(with(sign(auth.Claims{Database: "acme", ReadOnly: true}), call), 200, "only=true")
	f.expect(with(admin, call), 200, "revocable=false")
	f.expect(with(admin, "POST /db/_root/v2/pipeline"), 400, "")
	f.expect(with(tenant, "POST /db/other/v2/pipeline"), 403, "another database")
	f.expect(with(forge(auth.Claims{Admin: true}), call), 401, "")
	f.expect(with("", call), 401, "no token")

	for _, request := range []string{
		"PUT /v1/databases/acme", "GET /v1/databases/acme/export", "DELETE /v1/databases/acme",
		"GET /v1/databases", "POST /v1/extra", "GET /metrics", "GET /debug/pprof/heap",
	} {
		f.expect(with("", request), 401, "")
		f.expect(with(tenant, request), 403, "admin token")
		if a := with(admin, request); a.StatusCode > 201 {
			t.Errorf("%s: %s", request, a.body)
		}
	}
	f.expect(f.do("GET /readyz", nil), 200, "")
}

func TestOtherOriginsNeedATokenToBeAskedFor(t *testing.T) {
	const call, page = "/db/acme/v2/pipeline", "https://example.com"
	insecure := start(t, Options{})
	insecure.expect(insecure.do("POST "+call, nil, "Origin", page), 403, "other origins")

	secret, _ := newSecret(t)
	preflight := start(t, Options{Secret: secret}).do("OPTIONS "+call, nil, "Origin", page)
	if preflight.StatusCode != 204 || preflight.Header.Get("Access-Control-Allow-Origin") != "*" {
		t.Fatalf("preflight: %v", preflight.Response)
	}
}

func TestImportAndExport(t *testing.T) {
	f := start(t, Options{})
	file := strings.Repeat("page", 1<<20)
	for name, c := range map[string]struct {
		body io.Reader
		want string
	}{
		"a": {nil, "empty"}, "b": {text(file), file}, "c": {chunked(file), file},
		"d": {chunked(""), "empty"},
	} {
		f.expect(f.do("PUT /v1/databases/"+name, c.body), 201, name)
		f.expect(f.do("GET /v1/databases/"+name+"/export", nil), 200, c.want)
	}
	// An empty body that claims to be a file is one, for the import to refuse.
	f.expect(f.do("PUT /v1/databases/e", nil, "Content-Type", sqliteType), 201, "e")
	f.expect(f.do("GET /v1/databases/e/export", nil), 200, "SQLite format 3")
	f.expect(f.do("PUT /v1/databases/a", text(file)), 409, "ALREADY_EXISTS")
	f.expect(f.do("GET /v1/databases/z/export", nil), 404, "NOT_FOUND")
}

func TestOnlyProofIsNotApplied(t *testing.T) {
	for err, status := range map[error]int{
		cluster.ErrNotApplied:    503,
		cluster.ErrRefused:       409,
		cluster.ErrUnknown:       504,
		context.DeadlineExceeded: 504,

		errors.Join(cluster.ErrNotApplied, cluster.ErrUnknown): 504,
	} {
		f := start(t, Options{Cluster: &fakeCluster{err: err}})
		f.expect(f.do("DELETE /v1/databases/acme", nil), status, "")
	}
}

func TestShutdownFailsReadinessFirst(t *testing.T) {
	f := start(t, Options{DrainDelay: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = f.server.Shutdown(ctx) }()
	for f.do("GET /readyz", nil).StatusCode == 200 {
	}
	f.expect(f.do("GET /readyz", nil), 503, "shutting down")
	a := f.do("POST /db/acme/v2/pipeline", text(oneInsert))
	if f.expect(a, 200, "results"); !a.Close {
		t.Error("the client was not told to close its connection")
	}
}

func TestShutdownAnswersWhatWasAccepted(t *testing.T) {
	started, stopped := make(chan *fixture, 1), make(chan error, 1)
	f := start(t, Options{Router: routerFunc(func(name string, c database.Call) database.Reply {
		f := <-started
		go func() { stopped <- f.server.Shutdown(t.Context()) }()
		for { // until the node has stopped listening
			conn, err := net.Dial("tcp", f.addr)
			if err != nil {
				return answerOK(name, c)
			}
			conn.Close()
		}
	})})
	started <- f
	f.expect(f.do("POST /db/acme/v2/pipeline", text(oneInsert)), 200, "results")
	check(t, <-stopped)
}

func TestConnectionsFitTheMemory(t *testing.T) {
	const measured = 135_000 // for one with TLS, a long head and a small body
	for _, memory := range []int64{512 << 20, 1 << 30, 3 << 30} {
		if n := connectionLimit(65536, memory); int64(n)*measured > memory*6/10 {
			t.Errorf("a node of %d MiB takes %d", memory>>20, n)
		}
	}
	if few, many := connectionLimit(1024, 1<<40), connectionLimit(1<<20, 1<<40); few != 512 || many != maxConnections {
		t.Errorf("a large node takes %d or %d", few, many)
	}
}
