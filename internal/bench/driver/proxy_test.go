package driver

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

func TestAProxyThatLosesItsNodeLeavesTheOutcomeUnknown(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusGatewayTimeout} {
		if _, o, err := parse(status, []byte("<html>")); o != ledger.Unknown || err != nil {
			t.Errorf("HTTP %d counts as %v: %v", status, o, err)
		}
	}
}

func TestAnAdministrativeRequestIsRepeatedAfterABadGateway(t *testing.T) {
	var asked atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer proxy.Close()
	d, err := New(Options{URLs: []string{proxy.URL}, Routing: AnyNode, Probe: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := d.Delete(t.Context(), "acme"); err != nil || asked.Load() != 2 {
		t.Errorf("after %d requests: %v", asked.Load(), err)
	}
}
