package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
)

func TestACallGoesOnAtTheNextAddressOnlyIfThatIsSafe(t *testing.T) {
	t.Parallel()
	var served atomic.Int32
	address := func(node http.HandlerFunc) string {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		return server.URL
	}
	dead := "http://" + porttest.Reserve(t, "127.0.0.1")
	dying := address(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/export") {
			w.Header().Set("Content-Type", "application/vnd.sqlite3")
			fmt.Fprint(w, "half")
			w.(http.Flusher).Flush()
		}
		panic(http.ErrAbortHandler)
	})
	var breaks atomic.Bool
	var key atomic.Value
	good := address(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			return
		} else if breaks.Swap(false) {
			panic(http.ErrAbortHandler)
		}
		served.Add(1)
		key.Store(r.Header.Get("Idempotency-Key"))
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Type", "application/json")
		result, closed := `{"cols":[]}`, ""
		if bytes.Contains(body, []byte(`"close"`)) {
			result, closed = `{"step_results":[{},{}]}`, ",{}"
		}
		fmt.Fprintf(w, `{"baton":"b","results":[{"response":{"result":%s}},{"response":{"is_autocommit":true}}%s]}`, result, closed)
	})
	at := func(addresses ...string) *Client {
		served.Store(0)
		c, err := New(strings.Join(addresses, ", "), Options{})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}

	if _, err := at(dead, dying, good).Read(t.Context(), "a", "SELECT 1"); err != nil {
		t.Errorf("a read: %v", err)
	}
	breaks.Store(true)
	if _, err := at(good).Read(t.Context(), "a", "SELECT 1"); err != nil {
		t.Errorf("a read whose one connection broke: %v", err)
	}
	if err := at(dead, good).call(t.Context(), http.MethodPost, "/v1/tokens", nil, nil); err != nil || served.Load() != 1 {
		t.Errorf("a change that was not sent: %d calls, %v", served.Load(), err)
	}
	if err := at(dying, good).call(t.Context(), http.MethodPost, "/v1/tokens", nil, nil); !Uncertain(err) || served.Load() != 0 {
		t.Errorf("a change in doubt: %d calls, %v", served.Load(), err)
	}
	if _, err := at(dying, good, dying).Stream("a").Execute(t.Context(), "DELETE FROM t"); err != nil || key.Load() == "" {
		t.Errorf("a write, with the key %q: %v", key.Load(), err)
	}
	busy := address(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"code":"NOT_APPLIED","message":"too few nodes","error":"too few nodes"}`)
	})
	if err := at(busy, dead).call(t.Context(), http.MethodPost, "/v1/tokens", nil, nil); code(err) != "NOT_APPLIED" {
		t.Errorf("a dead address hid the cluster's refusal: %v", err)
	}
	var file bytes.Buffer
	if err := at(dying, good).Export(t.Context(), cluster.Ref{Name: "a"}, &file); !Unavailable(err) || served.Load() != 0 {
		t.Errorf("an export that has written %q: %d calls, %v", &file, served.Load(), err)
	}
}
