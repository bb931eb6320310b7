package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// failOnce returns a client of a node that refuses the first request, and the count of requests.
func failOnce(t *testing.T, status int, code, wantBody string) (*Client, *atomic.Int32) {
	calls := new(atomic.Int32)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/id") {
			answer(w, http.StatusOK, "")
			return
		}
		if body, _ := io.ReadAll(r.Body); string(body) != wantBody {
			t.Errorf("got body %q", body)
		}
		w.Header().Set("Content-Type", "application/json")
		if calls.Add(1) == 1 {
			w.WriteHeader(status)
		}
		fmt.Fprintf(w, `{"code":%q,"message":"no"}`, code)
	}))
	t.Cleanup(node.Close)
	c, err := New(node.URL, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return c, calls
}

func TestNotAppliedIsRetriedWithTheWholeBody(t *testing.T) {
	c, calls := failOnce(t, http.StatusServiceUnavailable, "NOT_APPLIED", "file")
	err := c.Import(t.Context(), "a", strings.NewReader("file"), 4)
	if err != nil || calls.Load() != 2 {
		t.Errorf("%d calls, %v", calls.Load(), err)
	}
}

func TestUnknownOutcomeIsRetriedOnlyForReads(t *testing.T) {
	c, calls := failOnce(t, http.StatusGatewayTimeout, "OUTCOME_UNKNOWN", "")
	if err := c.Delete(t.Context(), cluster.Ref{Name: "a"}); !Unavailable(err) || calls.Load() != 1 {
		t.Errorf("delete: %d calls, %v", calls.Load(), err)
	}
	c, calls = failOnce(t, http.StatusGatewayTimeout, "OUTCOME_UNKNOWN", "")
	if _, err := c.Describe(t.Context(), "a"); err != nil || calls.Load() != 2 {
		t.Errorf("describe: %d calls, %v", calls.Load(), err)
	}
}

func serve(t *testing.T, timeout time.Duration, node http.HandlerFunc) *Client {
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	c, err := New(server.URL, Options{Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// serveInBubble is serve on synctest's clock, so that no stall of the machine uses up a short timeout.
func serveInBubble(t *testing.T, timeout time.Duration, node http.HandlerFunc) *Client {
	c, err := New("http://127.0.0.1:1", Options{Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	conns := c.node.http.Transport.(*http.Transport)
	conns.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go http.Serve(&oneConn{conn: far}, node)
		t.Cleanup(func() { near.Close() })
		return near, nil
	}
	return c
}

// A oneConn is a listener that ends after one connection.
type oneConn struct{ conn net.Conn }

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return new(net.TCPAddr) }

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		err = net.ErrClosed
	}
	return conn, err
}

func answer(w http.ResponseWriter, status int, code string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"code":%q,"message":"%[1]s: no","error":"%[1]s: no"}`, code)
}

func TestARedirectIsNotFollowed(t *testing.T) {
	c := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/elsewhere" {
			answer(w, http.StatusOK, "")
		} else {
			http.Redirect(w, r, "/elsewhere", http.StatusFound)
		}
	})
	err := c.Delete(t.Context(), cluster.Ref{Name: "a"})
	if err == nil || !strings.Contains(err.Error(), "redirects") {
		t.Errorf("got %v", err)
	}
}

func TestAChangeThatMayHaveBeenMadeSaysSo(t *testing.T) {
	const timeout = 500 * time.Millisecond
	var calls atomic.Int32
	for name, node := range map[string]http.HandlerFunc{
		"a hangup":   func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a bare 503": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(503) },
		"a web page": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") },
		"silence": func(_ http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
		"a refusal of the second attempt": func(w http.ResponseWriter, _ *http.Request) {
			if calls.Add(1) == 1 {
				answer(w, http.StatusGatewayTimeout, "OUTCOME_UNKNOWN")
			} else {
				answer(w, http.StatusUnauthorized, "UNAUTHORIZED")
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := serveInBubble(t, timeout, node).Migrate(t.Context(), migrate.Submission{})
			if !Uncertain(err) || !Unavailable(err) ||
				strings.Count(err.Error(), "OUTCOME_UNKNOWN") != 1 {
				t.Errorf("%s: %v", name, err)
			}
		})
	}

	ctx, interrupt := context.WithCancel(t.Context())
	c := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) {
		interrupt()
		<-r.Context().Done()
	})
	if err := c.Delete(ctx, cluster.Ref{Name: "a"}); !Uncertain(err) ||
		!errors.Is(err, context.Canceled) {
		t.Errorf("an interrupt: %v", err)
	}
	c, _ = New("127.0.0.1:1", Options{})
	if err := c.Delete(t.Context(), cluster.Ref{Name: "a"}); Uncertain(err) || !Unavailable(err) {
		t.Errorf("no connection: %v", err)
	}
}

func TestLengthyWorkLastsAsLongAsItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probes atomic.Int32
		c := serveInBubble(t, 300*time.Millisecond, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/healthz" && probes.Add(1) == 1 {
				answer(w, http.StatusOK, "")
			} else {
				<-r.Context().Done()
			}
		})
		_, err := c.Verify(t.Context(), "a")
		if !errors.Is(err, ErrTimeout) || Uncertain(err) || probes.Load() == 0 {
			t.Errorf("after %d probes: %v", probes.Load(), err)
		}
	})
}

func TestSQLThatWouldArriveAlteredIsNotSent(t *testing.T) {
	c := serve(t, 0, func(http.ResponseWriter, *http.Request) { t.Error("it was sent") })
	for _, sql := range []string{"SELECT 'M\xfcller'", "DELETE FROM t\x00 WHERE 0"} {
		_, executeErr := c.Stream("a").Execute(t.Context(), sql)
		_, readErr := c.Read(t.Context(), "a", sql)
		if executeErr == nil || readErr == nil {
			t.Errorf("%q: %v, %v", sql, executeErr, readErr)
		}
	}
}

type unreadable struct{}

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, io.ErrNoProgress }

func TestAnUnreadableFileIsNotTheNodesFault(t *testing.T) {
	c := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		answer(w, http.StatusOK, "")
	})
	err := c.Import(t.Context(), "a", unreadable{}, 4096)
	if !errors.Is(err, io.ErrNoProgress) || Unavailable(err) {
		t.Errorf("got %v", err)
	}
}

func TestATokenMayEndWithACarriageReturn(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Authorization"); got != "Bearer abc" {
			t.Errorf("got %q", got)
		}
		answer(w, http.StatusOK, "")
	}))
	defer node.Close()
	c, err := New(node.URL, Options{Token: "abc\r"})
	if err == nil {
		err = c.Delete(t.Context(), cluster.Ref{Name: "a"})
	}
	if err != nil {
		t.Fatal(err)
	}
}
