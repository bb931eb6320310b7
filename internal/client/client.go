// Package client is the Go client of Flotilla's HTTP API, as the command line uses it.
//
// It repeats a call only where that cannot apply anything twice: after NOT_APPLIED, which is
// proof that nothing happened, or when the call only reads. Once an attempt may have been applied,
// the call ends in success or in an error for which [Uncertain] holds. Every request has a
// timeout, and no redirect is followed.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

const (
	// DefaultTimeout outlasts a SQL call that waits its turn and then uses all of its time.
	DefaultTimeout = time.Minute

	// attempts and firstPause let a call outlast an election, but not an outage.
	attempts   = 5
	firstPause = 100 * time.Millisecond

	maxErrorBody = 64 << 10
)

// Options configure a Client. The zero value suits an insecure cluster.
type Options struct {
	Token string
	TLS   *tls.Config
	// Timeout is how long a request may go without a byte moving. See [watchdog].
	Timeout time.Duration
}

// A Client talks to one node, which answers for the whole cluster. It is safe for concurrent use.
type Client struct {
	base    string
	token   string
	timeout time.Duration
	http    *http.Client
}

// New returns a client of the node at address, a URL or a bare HOST:PORT. The latter means plain
// HTTP, which is never assumed for a token that would leave this machine.
func New(address string, o Options) (*Client, error) {
	bare := !strings.Contains(address, "://")
	if bare {
		address = "http://" + address
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http or https URL", address)
	}
	if host := u.Hostname(); bare && o.Token != "" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("say https://%s, or http://%[1]s to send the token unencrypted", u.Host)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = o.TLS
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	return &Client{
		base: strings.TrimRight(address, "/"), token: o.Token,
		timeout: cmp.Or(o.Timeout, DefaultTimeout),
		http: &http.Client{
			Transport: transport,
			// Following a 301 or 302 would turn any request into a GET, which then succeeds.
			CheckRedirect: func(*http.Request, []*http.Request) error {
				return http.ErrUseLastResponse
			},
		},
	}, nil
}

// retry runs try until it ends in anything but NOT_APPLIED or, if it is harmless to repeat,
// OUTCOME_UNKNOWN.
func retry(ctx context.Context, harmless bool, try func() error) error {
	var uncertain error // a later refusal says nothing about this attempt
	for attempt := 1; ; attempt++ {
		err := try()
		if err == nil {
			return nil
		}
		if Uncertain(err) {
			uncertain = err
		}
		again := code(err) == hrana.CodeNotApplied ||
			harmless && code(err) == hrana.CodeOutcomeUnknown
		if !again || attempt == attempts {
			return cmp.Or(uncertain, err)
		}
		select {
		case <-time.After(firstPause << (attempt - 1)):
		case <-ctx.Done():
			return cmp.Or(uncertain, context.Cause(ctx))
		}
	}
}

// An exchange is one request, and where its answer goes.
type exchange struct {
	method, path string
	body         io.Reader
	size         int64 // of body
	out          io.Writer
	mediaType    string // of a successful answer; empty means JSON
	sized        bool   // nothing in that answer but its size shows that it is whole

	readOnly bool // whatever its method, it changes nothing
	lengthy  bool // the node may work on it for longer than the timeout
}

// send makes one request and copies the body of a successful response to x.out.
func (c *Client) send(ctx context.Context, x exchange) error {
	ctx, watch := c.watch(ctx, x.lengthy)
	defer watch.stop()
	var connected atomic.Bool // until then, nothing can have reached a node
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	err := c.roundTrip(ctx, x, watch)
	if err != nil && connected.Load() && x.method != http.MethodGet && !x.readOnly &&
		!refused(err) {
		return uncertainError{err}
	}
	return err
}

func (c *Client) roundTrip(ctx context.Context, x exchange, watch *watchdog) error {
	var body io.Reader
	if x.size > 0 {
		body = watchedReader{x.body, watch}
	}
	request, err := http.NewRequestWithContext(ctx, x.method, c.base+x.path, body)
	if err != nil {
		return err
	}
	request.ContentLength = x.size
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return c.noAnswer(ctx, err)
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return c.refusal(response)
	}
	// A proxy's sign-in page has status 200 too.
	got, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if got != cmp.Or(x.mediaType, "application/json") {
		return fmt.Errorf("%s does not answer like a Flotilla node: it sent %q", c.base, got)
	}
	out := &watchedWriter{w: x.out, watch: watch}
	size, err := io.Copy(out, response.Body)
	if err == nil && x.sized {
		err = checkSize(response, size)
	}
	if err != nil && out.err == nil {
		return c.noAnswer(ctx, err)
	}
	return out.err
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

func (c *Client) noAnswer(ctx context.Context, err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		err = e.Err
	}
	err = cmp.Or(context.Cause(ctx), err)
	if errors.As(err, new(bodyError)) {
		return err
	}
	return noAnswerError{c.base, err}
}

func (c *Client) refusal(response *http.Response) *Error {
	e := &Error{Status: response.StatusCode}
	if to, err := response.Location(); err == nil && e.Status < http.StatusBadRequest {
		e.Message = fmt.Sprintf("%s redirects to %s://%s; if that is the cluster, use that URL",
			c.base, to.Scheme, to.Host)
		return e
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody))
	if json.Unmarshal(body, e) != nil || e.Message == "" {
		e.Message = fmt.Sprintf("%s answered %s: %.100q", c.base, response.Status, body)
	}
	return e
}

// fetch makes one request with a small body, and returns the response's.
func (c *Client) fetch(ctx context.Context, x exchange, body []byte) ([]byte, error) {
	var out bytes.Buffer
	x.body, x.size, x.out = bytes.NewReader(body), int64(len(body)), &out
	err := c.send(ctx, x)
	return out.Bytes(), err
}

// call makes an administrative request. Either of in and out may be nil.
func (c *Client) call(ctx context.Context, method, path string, in, out any) error {
	return c.callAs(ctx, exchange{method: method, path: path}, in, out)
}

// callAs is call for a request that is read-only or lengthy.
func (c *Client) callAs(ctx context.Context, x exchange, in, out any) (err error) {
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	return retry(ctx, x.method == http.MethodGet || x.readOnly, func() error {
		reply, err := c.fetch(ctx, x, body)
		if err != nil || out == nil {
			return err
		}
		if err := json.Unmarshal(reply, out); err != nil {
			return fmt.Errorf("%s does not answer like a Flotilla node: %w", c.base, err)
		}
		return nil
	})
}
