package drivers

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A trap is one thing that goes wrong, once, with one class of call.
type trap struct{ class, mishap string }

const (
	lostRequest = "the request is lost"
	lateRequest = "the request arrives after its connection broke"
	lostAnswer  = "the answer is lost"
	cutAnswer   = "the answer is cut short"
	badGateway  = "the answer becomes a 502"
)

// A balancer passes each request to the next node that is ready, unless a trap takes it.
type balancer struct {
	url       string
	nodes     []*harness.Node
	down      []atomic.Bool // for each of them
	transport *http.Transport
	turn      atomic.Int64
	late      sync.WaitGroup

	mu    sync.Mutex
	traps map[trap]bool
}

func startBalancer(t *testing.T, nodes []*harness.Node) *balancer {
	// Like any balancer, it has a limit on a node's silence.
	b := &balancer{nodes: nodes, transport: &http.Transport{MaxIdleConnsPerHost: 64, ResponseHeaderTimeout: 8 * time.Second}}
	b.down = make([]atomic.Bool, len(nodes))
	for i, n := range nodes {
		go func() {
			for probe := (harness.Client{URL: n.URL, Timeout: time.Second}); t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				b.down[i].Store(probe.Admin(http.MethodGet, "/readyz", nil, nil) != nil)
			}
		}()
	}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

// classOf goes by what any client must send.
func classOf(r *http.Request, body []byte) string {
	has := func(text string) bool { return bytes.Contains(body, []byte(text)) }
	switch keyed := r.Header.Get("Idempotency-Key") != ""; {
	case keyed && has("INSERT"):
		return "write"
	case has("BEGIN"):
		return "begin"
	case has("INSERT"):
		return "step"
	case has("COMMIT"):
		return "commit"
	}
	return ""
}

// setTraps sets one of each kind for these classes.
func (b *balancer) setTraps(classes ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.traps = map[trap]bool{}
	for _, class := range classes {
		for _, mishap := range []string{lostRequest, lateRequest, lostAnswer, cutAnswer, badGateway} {
			b.traps[trap{class, mishap}] = true
		}
	}
}

func (b *balancer) allSprung() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.traps) > 0 {
		return fmt.Errorf("these traps are left: %v", slices.Collect(maps.Keys(b.traps)))
	}
	return nil
}

func (b *balancer) spring(class string) (mishap string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for t := range b.traps {
		if t.class == class {
			delete(b.traps, t)
			return t.mishap
		}
	}
	return ""
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	mishap := ""
	if b.turn.Add(1)%4 == 0 { // or the repeats of one call would spring all of its class's traps
		mishap = b.spring(classOf(r, body))
	}
	if mishap == lateRequest {
		b.late.Go(func() {
			time.Sleep(300 * time.Millisecond)
			b.forward(r, body)
		})
	}
	if err != nil || mishap == lostRequest || mishap == lateRequest {
		panic(http.ErrAbortHandler)
	}
	response, answer, err := b.forward(r, body)
	switch {
	case err != nil, mishap == badGateway:
		http.Error(w, "Bad Gateway", http.StatusBadGateway)
		return
	case mishap == lostAnswer:
		panic(http.ErrAbortHandler)
	case mishap == cutAnswer:
		response.Header.Del("Content-Length")
		answer = answer[:len(answer)/2]
	}
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.StatusCode)
	w.Write(answer)
}

func (b *balancer) forward(r *http.Request, body []byte) (*http.Response, []byte, error) {
	at := int(b.turn.Load()) % len(b.nodes)
	if b.down[at].Load() {
		at = (at + 1) % len(b.nodes)
	}
	out, err := http.NewRequest(r.Method, b.nodes[at].URL+r.URL.Path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	out.Header, out.GetBody = r.Header, nil
	response, err := b.transport.RoundTrip(out)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response, answer, err
}
