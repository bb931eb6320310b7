package cli

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// proxyTo serves a handler that decides how to forward each request to a node.
func proxyTo(t *testing.T, n *harness.Node,
	handle func(forward http.Handler, w http.ResponseWriter, r *http.Request)) string {
	target, err := url.Parse(n.URL)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) { handle(forward, w, r) }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestLateRequestsSlowWritesAndCutAnswers(t *testing.T) {
	t.Parallel() // it mostly waits
	o := operator{t, harness.Start(t, harness.Options{Secure: true}).Nodes[0]}
	for name, test := range map[string]func(operator){
		"a late change spares a new database": lateChanges,
		"no write outlasts a revocation":      slowWrite,
		"an export that is cut is not whole":  cutExport,
	} {
		t.Run(name, func(t *testing.T) { test(operator{t, o.node}) })
	}
}

func lateChanges(o operator) {
	commands := []string{
		"db limit acme 1MiB", "db revoke acme", "migrate --release acme", "db delete acme --yes",
	}
	late := make(chan func() int, len(commands))
	paused := proxyTo(o.t, o.node, func(forward http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			forward.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		kept := r.Clone(o.t.Context())
		kept.Body = io.NopCloser(bytes.NewReader(body))
		late <- func() int {
			answer := httptest.NewRecorder()
			forward.ServeHTTP(answer, kept)
			return answer.Code
		}
		panic(http.ErrAbortHandler)
	})
	o.want(0, line("db create acme"))
	o.want(0, line("migrate --hold acme"))
	for _, command := range commands {
		o.want(4, line(command, "--url", paused), "OUTCOME_UNKNOWN")
	}
	must(o.t, o.node.Delete("acme"))
	o.want(0, line("db create acme"))
	o.want(0, line("migrate --hold acme"))
	for _, command := range commands {
		if status := (<-late)(); status != http.StatusConflict {
			o.t.Errorf("a late %q got %d", command, status)
		}
	}
	if o.node.Admin(http.MethodDelete, "/v1/databases/acme?id=", nil, nil) == nil {
		o.t.Error("an empty id passed for none")
	}
	o.want(0, line("db describe acme"))
}

func slowWrite(o operator) {
	o.want(0, line("db create slow"))
	o.want(0, line("sql slow", "CREATE TABLE t (n)"))
	var issued struct{ Token string }
	must(o.t, o.node.Admin(http.MethodPost, "/v1/databases/slow/tokens", nil, &issued))
	const insert = `INSERT INTO t WITH s(i) AS
		(SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 5000000) SELECT max(i) FROM s`
	write := harness.Command(o.t, "sql", "slow", insert, "--url", o.node.URL, "--token", issued.Token)
	must(o.t, write.Start())
	time.Sleep(300 * time.Millisecond) // any order is allowed; this one makes them overlap
	o.want(0, line("db revoke slow"))
	file := o.t.TempDir() + "/slow.db"
	o.want(0, line("db export slow", file))
	if saved := stock(o.t, file, "SELECT count(*) FROM t"); write.Wait() == nil && saved != "1" {
		o.t.Error("a write was acknowledged, but is not in the export that followed the revocation")
	}
}

func cutExport(o operator) {
	o.want(0, line("db create cut"))
	proxy := proxyTo(o.t, o.node, func(forward http.Handler, w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/cut/export") {
			forward.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		forward.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del("Content-Length")
		fmt.Fprint(w, answer.Body.String()[:answer.Body.Len()/2])
	})
	o.want(3, line("db export --all", o.t.TempDir(), "--url", proxy), "cut short", "not complete")
}
