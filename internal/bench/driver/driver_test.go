package driver

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

func batchReply(commit, firstError string) string {
	return `{"results":[{},{},{},{"response":{"result":{"step_results":[{},{},{},{},{},{},` +
		commit + `,null],"step_errors":[` + firstError + `]}}}]}`
}

func errorReply(code string) string {
	return `{"results":[{"type":"error","error":{"code":"` + code + `","message":""}}]}`
}

const readReply = `{"results":[{"response":{"result":{"rows":` +
	`[[{"type":"integer","value":"7"}]]}}}]}`

// deadURL refuses connections. Its port stays bound, or another process might listen there.
func deadURL(t *testing.T) string {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Close(fd) })
	if err := syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		t.Fatal(err)
	}
	address, _ := syscall.Getsockname(fd)
	return fmt.Sprint("http://127.0.0.1:", address.(*syscall.SockaddrInet4).Port)
}

func start(t *testing.T, handlers ...http.HandlerFunc) *Driver {
	o := Options{Routing: AnyNode, Connections: 4, Probe: time.Hour}
	for _, handler := range handlers {
		if handler == nil {
			o.URLs = append(o.URLs, deadURL(t))
			continue
		}
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		o.URLs = append(o.URLs, server.URL)
	}
	d, err := New(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	return d
}

func TestOutcomes(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		want   ledger.Outcome
	}{
		{200, batchReply("{}", "null"), ledger.OK},
		{200, errorReply("NOT_APPLIED"), ledger.Refused},
		{200, batchReply("null", `{"code":"NOT_APPLIED"}`), ledger.Refused},
		{200, errorReply("OUTCOME_UNKNOWN"), ledger.Unknown},
		{0, "the connection breaks", ledger.Unknown},
		{200, batchReply("null", "null"), ledger.Wrong},
		{200, batchReply("null", `{"code":"SQLITE_CORRUPT"}`), ledger.Wrong},
		{200, "{", ledger.Wrong},
		{404, "{}", ledger.Wrong},
	} {
		var requests atomic.Int64
		d := start(t, func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1); c.status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		})
		got := load.Do(d, load.Call{Firm: ledger.NewFirm("a", 0)})
		if got != c.want || requests.Load() != 1 {
			t.Errorf("%d %s: outcome %d after %d requests", c.status, c.body, got, requests.Load())
		}
	}
}

func TestOnlyNumbersMayDifferFromAKnownAcknowledgement(t *testing.T) {
	const known = `[{"id":"99"},null]`
	for body, want := range map[string]bool{
		known: true, `[{"id":"100"},null]`: true,
		`[{"id":""},null]`: false, `[null,null]`: false, known[:9]: false, known + "1": false,
	} {
		if sameButNumbers([]byte(known), []byte(body)) != want {
			t.Errorf("%s: want %v", body, want)
		}
	}
}

func TestLoadGoesAroundADeadNode(t *testing.T) {
	var writes, keyed atomic.Int64
	d := start(t, nil, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if !json.Valid(body) || r.URL.Path != "/db/a/v2/pipeline" {
			t.Errorf("%s: %s", r.URL, body)
		}
		if !strings.Contains(string(body), "COMMIT") {
			fmt.Fprint(w, readReply)
			return
		}
		if writes.Add(1); r.Header.Get("Idempotency-Key") != "" {
			keyed.Add(1)
		}
		fmt.Fprint(w, batchReply("{}", "null"))
	})
	s := load.Offer(d, time.Now(), load.OneFirm(load.Batch, ledger.NewFirm("a", 0), 500))
	total := report.Total(s.Seconds(s.Stop()))
	w, r := total.Writes, total.Reads
	if w.OK != w.Offered || w.OK != writes.Load() || r.OK != r.Offered ||
		r.OK == 0 || keyed.Load() == 0 || keyed.Load() == w.OK {
		t.Errorf("writes %+v, reads %+v; the node saw %d, %d with keys",
			w, r, writes.Load(), keyed.Load())
	}
}

func TestVerifyComparesTheHashesItself(t *testing.T) {
	for last, differ := range map[string]bool{"aa": false, "bb": true} {
		d := start(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"identical":true,"replicas":[{"sha256":"aa"},{"sha256":%q}]}`, last)
		})
		if err := d.Verify(t.Context(), "a"); (err != nil) != differ {
			t.Errorf("hashes aa and %s: %v", last, err)
		}
	}
}

func FuzzInterpret(f *testing.F) {
	f.Add(batchReply("{}", "null"), uint8(load.Batch))
	f.Add(readReply, uint8(load.Read))
	f.Fuzz(func(t *testing.T, body string, kind uint8) {
		o, _, err := interpret(&load.Call{Kind: load.Kind(kind)}, http.StatusOK, []byte(body))
		if (err != nil) != (o == ledger.Wrong) {
			t.Fatalf("outcome %d with error %v", o, err)
		}
	})
}

// lateFor is a node at which so many calls run out of time.
type lateFor struct{ calls int }

func (l *lateFor) RoundTrip(*http.Request) (*http.Response, error) {
	w, body := httptest.NewRecorder(), `{"results":[`+rowResult(`{"type":"text","value":"7"}`)+`]}`
	if l.calls--; l.calls >= 0 {
		time.Sleep(30 * time.Second)
		body = errorReply("SQLITE_INTERRUPT")
	}
	fmt.Fprint(w, body)
	return w.Result(), nil
}

func TestTheAuditRepeatsAQueryThatRanOutOfTimeButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &lateFor{2}
		d := &Driver{client: &http.Client{Transport: node}}
		d.nodes.Store(&[]*endpoint{{url: "http://node"}})
		if got, err := d.Query(t.Context(), "a", "SELECT 7"); got != "7" || err != nil {
			t.Errorf("a firm that answers the third time: %q, %v", got, err)
		}
		node.calls = 10
		if _, err := d.Query(t.Context(), "a", "SELECT 7"); !hasCode(err, "SQLITE_INTERRUPT") {
			t.Errorf("a firm that does not answer for five minutes: %v", err)
		}
		node.calls = 1
		if err := d.Run(t.Context(), "a", "VACUUM"); !hasCode(err, "SQLITE_INTERRUPT") {
			t.Errorf("a neighbour's statement, which is measured: %v", err)
		}
	})
}
