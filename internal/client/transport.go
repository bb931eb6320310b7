package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
)

// A transport makes HTTP requests to one node, and to the next once that fails. It knows how they
// fail, and nothing of the API's routes.
type transport struct {
	bases   []string
	turn    atomic.Int64 // counts the nodes that it has left
	token   string
	timeout time.Duration
	http    *http.Client
}

func (t *transport) baseAt(turn int64) string { return t.bases[turn%int64(len(t.bases))] }

func (t *transport) base() string { return t.baseAt(t.turn.Load()) }

// leave goes on to the next node, unless another request has done so since that turn.
func (t *transport) leave(turn int64) { t.turn.CompareAndSwap(turn, turn+1) }

// An exchange is one request, and where its answer goes.
type exchange struct {
	base         string // set by send, if it is empty
	method, path string
	body         io.Reader
	size         int64 // of body
	out          io.Writer
	mediaType    string // of a successful answer; empty means JSON
	proof        string // of the secret, if any
	sized        bool   // nothing in that answer but its size shows that it is whole

	readOnly bool // whatever its method, it changes nothing
	lengthy  bool // the node may work on it for longer than the timeout
}

// send makes one request and copies the body of a successful response to x.out.
func (t *transport) send(ctx context.Context, x exchange) error {
	turn := t.turn.Load()
	x.base = cmp.Or(x.base, t.baseAt(turn))
	ctx, watch := t.watch(ctx, x)
	defer watch.stop()
	var connected atomic.Bool // until then, nothing can have reached a node
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	err := t.roundTrip(ctx, x, watch)
	if errors.As(err, new(noAnswerError)) && x.base == t.baseAt(turn) {
		t.leave(turn)
	}
	if err != nil && connected.Load() && x.method != http.MethodGet && !x.readOnly &&
		!refused(err) {
		return uncertainError{err}
	}
	return err
}

func (t *transport) roundTrip(ctx context.Context, x exchange, watch *watchdog) error {
	var body io.Reader
	if x.size > 0 {
		body = watchedReader{x.body, watch}
	}
	request, err := http.NewRequestWithContext(ctx, x.method, x.base+x.path, body)
	if err != nil {
		return err
	}
	request.ContentLength = x.size
	if t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	if x.proof != "" {
		request.Header.Set(auth.ProofHeader, x.proof)
	}
	response, err := t.http.Do(request)
	if err != nil {
		return noAnswer(ctx, noAnswerError{node: x.base, ofQuery: x.readOnly, cause: err})
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return refusal(x.base, response)
	}
	// A proxy's sign-in page has status 200 too.
	got, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if got != cmp.Or(x.mediaType, "application/json") {
		return fmt.Errorf("%s does not answer like a Flotilla node: it sent %q", x.base, got)
	}
	out := &watchedWriter{w: x.out, watch: watch}
	size, err := io.Copy(out, response.Body)
	if err == nil && x.sized {
		err = checkSize(response, size)
	}
	if err != nil && out.err == nil {
		return noAnswer(ctx, noAnswerError{node: x.base, ofQuery: x.readOnly, cause: err, passedOn: x.sized && size > 0})
	}
	return out.err
}

// noAnswer finds the real cause, which may be no fault of the node's.
func noAnswer(ctx context.Context, e noAnswerError) error {
	if inner, ok := errors.AsType[*url.Error](e.cause); ok {
		e.cause = inner.Err
	}
	e.cause = cmp.Or(context.Cause(ctx), e.cause)
	if errors.As(e.cause, new(bodyError)) {
		return e.cause
	}
	return e
}

func refusal(base string, response *http.Response) *Error {
	e := &Error{Status: response.StatusCode}
	if to, err := response.Location(); err == nil && e.Status < http.StatusBadRequest {
		e.Message = fmt.Sprintf("%s redirects to %s://%s; if that is the cluster, use that URL",
			base, to.Scheme, to.Host)
		return e
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody))
	if json.Unmarshal(body, e) != nil || e.Message == "" {
		e.Message = fmt.Sprintf("%s answered %s: %.100q", base, response.Status, body)
	}
	return e
}

// fetch makes one request with a small body, and returns the response's.
func (t *transport) fetch(ctx context.Context, x exchange, body []byte) ([]byte, error) {
	var out bytes.Buffer
	x.body, x.size, x.out = bytes.NewReader(body), int64(len(body)), &out
	err := t.send(ctx, x)
	return out.Bytes(), err
}

// checkSize does not trust Content-Length, which a proxy may drop, or set to what it has received.
func checkSize(response *http.Response, got int64) error {
	switch want := response.Header.Get("Flotilla-Size"); want {
	case strconv.FormatInt(got, 10):
		return nil
	case "":
		return errors.New("a proxy has dropped Flotilla-Size, which shows that a file is whole")
	default:
		return fmt.Errorf("the file was cut short, at %d of %s bytes", got, want)
	}
}
