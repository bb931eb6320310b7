package clients

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
)

// The proxy's redirect stands for HTTP/2's REFUSED_STREAM: after either, Go sends the same call again, unknown to its driver.
// This test cannot be parallel, since the driver knows only the default client.
func TestGoWritesOnceBehindAProxyThatHasItRepeatACall(t *testing.T) {
	c := startCluster(t)
	target, err := url.Parse(c.url)
	check(t, err)
	nodes := httputil.NewSingleHostReverseProxy(target)
	var armed atomic.Bool
	nodes.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusOK && r.Request.Header.Get("Writes") != "" && armed.Swap(false) {
			r.StatusCode = http.StatusTemporaryRedirect
			r.Header.Set("Location", r.Request.URL.RequestURI())
		}
		return nil
	}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("INSERT")) {
			r.Header.Set("Writes", "yes")
		}
		nodes.ServeHTTP(w, r)
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	http.DefaultClient.Transport = proxy.Client().Transport
	t.Cleanup(func() { http.DefaultClient.Transport = nil })
	c.url = proxy.URL
	db := open(t, c, "acme")

	try := 0
	c.Eventually("a write is repeated, and acknowledged", func() error { // a slow machine can cost one its leader
		try++
		ref := fmt.Sprint("try ", try)
		armed.Store(true)
		_, err := db.Exec("INSERT INTO lines VALUES (?, 1)", ref)
		if err != nil {
			return err
		}
		if lines := countLines(t, db)[ref]; lines != 1 || armed.Load() {
			t.Errorf("one Exec wrote %d lines; it was repeated: %v", lines, !armed.Load())
		}
		return nil
	})
	c.Eventually("a transaction commits", func() error { return post(db, "in a transaction") })
}
