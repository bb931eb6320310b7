package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/logging"
)

// A heldRequest has sent its head, and keeps its body back.
type heldRequest struct {
	net.Conn
	*bufio.Reader
}

var wildcard = regexp.MustCompile(`\{\w+\}`)

func (f *fixture) openRequest() heldRequest {
	conn, err := net.Dial("tcp", f.addr)
	check(f.T, err)
	f.Cleanup(func() { conn.Close() })
	return heldRequest{conn, bufio.NewReader(conn)}
}

func (f *fixture) hold(route, token string) heldRequest {
	h := f.openRequest()
	fmt.Fprintf(h, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n",
		wildcard.ReplaceAllString(route, "acme"), token)
	return h
}

// status is zero if the handler has panicked, as most do once they get to the fake cluster.
func (h heldRequest) status() int {
	h.SetReadDeadline(time.Now().Add(20 * time.Second))
	response, err := http.ReadResponse(h.Reader, nil)
	if err != nil {
		return 0
	}
	return response.StatusCode
}

// The list is the rows of node.TestEveryRouteRefusesATokenThatHasEndedInAnyWay.
func TestEveryRouteIsListed(t *testing.T) {
	f := startWithEveryRoute(t)
	listed, err := os.ReadFile("testdata/routes.txt")
	check(t, err)
	if want := strings.Join(slices.Sorted(maps.Keys(f.server.administration())), "\n") + "\n"; string(listed) != want {
		t.Errorf("testdata/routes.txt should be:\n%s", want)
	}
}

// revokingCluster revokes a token in the middle of each export and import.
type revokingCluster struct {
	fakeCluster
	id string
}

func (c *revokingCluster) Export(context.Context, cluster.Ref) (io.ReadCloser, int64, error) {
	c.known.SetRevoked(auth.Revoked{IDs: []string{c.id}})
	return http.NoBody, 0, nil
}

func (c *revokingCluster) Create(ctx context.Context, _ cluster.Ref, _ io.Reader) (string, error) {
	c.known.SetRevoked(auth.Revoked{IDs: []string{c.id}})
	return "", auth.Standing(ctx)
}

func TestAnExportOrACreationEndsWithItsToken(t *testing.T) {
	secret, sign := newSecret(t)
	token := sign(auth.Claims{Admin: true})
	f := start(t, Options{Secret: secret, Cluster: &revokingCluster{id: auth.IDOf(token)}})
	f.expect(f.do("PUT /v1/databases/acme", nil, "Authorization", "Bearer "+token), 401, "revoked")

	f = start(t, Options{Secret: secret, Cluster: &revokingCluster{id: auth.IDOf(token)}})
	export := f.hold("GET /v1/databases/acme/export", token)
	if status := export.status(); status != http.StatusContinue {
		t.Fatalf("its body was not asked for: status %d", status)
	}
	fmt.Fprint(export.Conn, "{}")
	response, err := http.ReadResponse(export.Reader, nil)
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	if err == nil {
		t.Errorf("the export went on to its end, with status %d", response.StatusCode)
	}
}

// loneCluster is out of touch.
type loneCluster struct{ fakeCluster }

func (*loneCluster) LearnRevocations(context.Context) auth.Awareness { return auth.OutOfTouch }

func (*loneCluster) CheckDeadline(context.Context, string) error {
	return fmt.Errorf("%w: it got to the endpoint", cluster.ErrRefused)
}

func TestANodeThatIsOutOfTouchAsksForProofOfTheSecret(t *testing.T) {
	secret, sign := newSecret(t)
	other, _ := newSecret(t)
	f := start(t, Options{Secret: secret, Cluster: new(loneCluster)})
	for _, route := range []string{
		"POST /v1/nodes/n1/confirm", "POST /v1/cluster/confirm", "POST /v1/rescue", "POST /v1/databases/acme/rescue",
	} {
		try := func(query, proof string) answer {
			return f.do(route+query, strings.NewReader("{}"),
				"Authorization", "Bearer "+sign(auth.Claims{Admin: true}), auth.ProofHeader, proof)
		}
		f.expect(try("", secret.Proof("")), 403, "--secret-file")
		for _, proof := range []string{"", other.Proof("now"), secret.Proof("earlier")} {
			f.expect(try("?deadline=now", proof), 403, "--secret-file")
		}
		f.expect(try("?deadline=now", secret.Proof("now")), 409, "it got to the endpoint")
	}
}

func TestANodeThatIsOutOfTouchShowsItselfOnlyToTheSecret(t *testing.T) {
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, Cluster: new(loneCluster), Gatherer: prometheus.NewRegistry()})
	for _, route := range []string{"GET /v1/status", "GET /metrics"} {
		try := func(query, proof string) answer {
			return f.do(route+query, nil, "Authorization", "Bearer "+sign(auth.Claims{Admin: true}), auth.ProofHeader, proof)
		}
		f.expect(try("", ""), 503, "--secret-file")
		f.expect(try("?deadline=now", secret.Proof("earlier")), 503, "--secret-file")
		f.expect(try("?deadline=now", secret.Proof("now")), 409, "it got to the endpoint")
	}
}

type auditLines struct {
	sync.Mutex
	text []byte
}

func (l *auditLines) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	l.text = append(l.text, p...)
	return len(p), nil
}

func (l *auditLines) take() string {
	l.Lock()
	defer l.Unlock()
	defer func() { l.text = nil }()
	return string(l.text)
}

func TestAnActIsLoggedInFullBeforeItTakesEffect(t *testing.T) {
	secret, sign := newSecret(t)
	var lines auditLines
	var logged atomic.Value // when the act took effect
	audit := logging.NewAudit(logging.NewQueue(&lines), func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
	routeOptions["POST /v1/act"] = options{texts: "a", flags: "erase", body: struct {
		wishes
		SQL string `json:"sql"`
	}{}}
	defer delete(routeOptions, "POST /v1/act")
	f := start(t, Options{
		Secret: secret, Audit: audit,
		Routes: map[string]Endpoint{"POST /v1/act": func(*http.Request) (int, any, error) {
			logged.Store(lines.take())
			return 200, nil, nil
		}},
		Router: routerFunc(func(name string, c database.Call) database.Reply {
			logged.Store(lines.take())
			return answerOK(name, c)
		}),
	})
	f.expect(f.do("POST /v1/act", nil, "Authorization", "Bearer "+sign(auth.Claims{Database: "acme"})), 403, "")
	if audit.Flush(); lines.take() != "" {
		t.Error("a database's token has written to the audit log")
	}
	admin := "Bearer " + sign(auth.Claims{Admin: true})
	for _, test := range []struct{ request, body, want string }{
		{"POST /db/acme/v2/pipeline", "{}", "action=sql database=acme"},
		{"POST /v1/act?a=" + strings.Repeat("x", 600) + "&%65rase=1", "", "erase=1"},
		{"POST /v1/act", `{"DATABASE":"acme"}`, "database=acme"},
		{"POST /v1/act", `{"name":"copy","sql":"private","migrations":[{"name":"001","sql":"private"}]}`, "copy.*001"},
		{"POST /v1/act", `{"names":["001"],"keep_tokens":true}`, "001.*keep_tokens"},
		{"POST /v1/act", `{"url":"s3://me:private@bucket"}`, "s3://bucket"},
	} {
		f.expect(f.do(test.request, strings.NewReader(test.body), "Authorization", admin), 200, "")
		got := logged.Load().(string)
		if !regexp.MustCompile("msg=audit_begun .*"+test.want).MatchString(got) || strings.Contains(got, "private") {
			t.Errorf("%.30s %s had logged %q", test.request, test.body, got)
		}
	}
	f.expect(f.do("POST /v1/act?a="+strings.Repeat("x", maxAudited), nil, "Authorization", admin), 400, "URL")
	f.expect(f.do("POST /v1/act", strings.NewReader(`{"database":"globex","DATABASE":"acme"}`), "Authorization", admin), 400, "twice")
}

func TestNoActTakesEffectWithoutRoomForItsAuditLine(t *testing.T) {
	secret, sign := newSecret(t)
	reader, writer := io.Pipe()
	defer reader.Close()
	audit := logging.NewAudit(logging.NewQueue(writer), func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
	var done atomic.Int32
	f := start(t, Options{
		Secret: secret, Audit: audit,
		Routes: map[string]Endpoint{"POST /v1/act": func(*http.Request) (int, any, error) {
			done.Add(1)
			return 200, nil, nil
		}},
		Router: routerFunc(func(name string, c database.Call) database.Reply {
			done.Add(1)
			return answerOK(name, c)
		}),
	})
	for audit.Log(logging.Act, strings.Repeat("x", 1<<20)) {
	}
	admin, tenant := "Bearer "+sign(auth.Claims{Admin: true}), "Bearer "+sign(auth.Claims{Database: "acme"})
	const call = `{"requests":[{"type":"execute","stmt":{"sql":"DELETE FROM t"}},{"type":"close"}]}`
	f.expect(f.do("POST /v1/act", nil, "Authorization", admin), 503, "audit")
	f.expect(f.do("POST /db/acme/v2/pipeline", strings.NewReader(call), "Authorization", admin), 200, "NOT_APPLIED")
	if done.Load() != 0 {
		t.Fatal("an act took effect, and the audit log lacks it")
	}
	f.expect(f.do("GET /v1/databases", nil, "Authorization", admin), 200, "databases")
	f.expect(f.do("POST /db/acme/v2/pipeline", strings.NewReader(call), "Authorization", tenant), 200, `"results":[]`)

	go io.Copy(io.Discard, reader)
	for !audit.Log(logging.Refusal, "the reader has caught up") {
		time.Sleep(time.Millisecond)
	}
	f.expect(f.do("POST /v1/act", nil, "Authorization", admin), 200, "")
}
