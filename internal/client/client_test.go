package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

// failOnce returns a client of a node that refuses the first request, and the count of requests.
func failOnce(t *testing.T, status int, code, wantBody string) (*Client, *atomic.Int32) {
	calls := new(atomic.Int32)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) != wantBody {
			t.Errorf("got body %q", body)
		}
		if calls.Add(1) == 1 {
			w.WriteHeader(status)
		}
		fmt.Fprintf(w, `{"code":%q,"message":"no"}`, code)
	}))
	t.Cleanup(node.Close)
	c, err := New(node.URL, "", nil)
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
	if err := c.Delete(t.Context(), "a"); !Unavailable(err) || calls.Load() != 1 {
		t.Errorf("delete: %d calls, %v", calls.Load(), err)
	}
	c, calls = failOnce(t, http.StatusGatewayTimeout, "OUTCOME_UNKNOWN", "")
	if _, err := c.Describe(t.Context(), "a"); err != nil || calls.Load() != 2 {
		t.Errorf("describe: %d calls, %v", calls.Load(), err)
	}
}
