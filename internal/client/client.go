// Package client is the Go client of Flotilla's HTTP API, as the command line uses it.
//
// It repeats a call only where that cannot apply anything twice: after NOT_APPLIED, which is
// proof that nothing happened, or when the call only reads. Once an attempt may have been applied,
// the call ends in success or in an error for which [Uncertain] holds. Every request has a
// timeout, and no redirect is followed.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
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
	// Secret, if set, is proved to a node that cannot tell whether the token has been revoked.
	Secret *auth.Secret
	TLS    *tls.Config
	// Timeout is how long a request may go without a byte moving. See [watchdog].
	Timeout time.Duration
}

// A Client talks to one node, which answers for the whole cluster. It is safe for concurrent use.
type Client struct {
	node   transport
	secret *auth.Secret
	// public is the cluster's URL that outlives any node, once a creation has told of one.
	public atomic.Pointer[string]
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
	conns := http.DefaultTransport.(*http.Transport).Clone()
	conns.TLSClientConfig = o.TLS
	// In HTTP/2 Go repeats a request unasked if a proxy says that it was not processed, as HAProxy does when a node dies.
	conns.Protocols = new(http.Protocols)
	conns.Protocols.SetHTTP1(true)
	conns.MaxIdleConnsPerHost = conns.MaxIdleConns
	return &Client{secret: o.Secret, node: transport{
		base: strings.TrimRight(address, "/"), token: o.Token,
		timeout: cmp.Or(o.Timeout, DefaultTimeout),
		http: &http.Client{
			Transport: conns,
			// Following a 301 or 302 would turn any request into a GET, which then succeeds.
			CheckRedirect: func(*http.Request, []*http.Request) error {
				return http.ErrUseLastResponse
			},
		},
	}}, nil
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
		reply, err := c.node.fetch(ctx, x, body)
		if err != nil || out == nil {
			return err
		}
		if err := json.Unmarshal(reply, out); err != nil {
			return fmt.Errorf("%s does not answer like a Flotilla node: %w", c.node.base, err)
		}
		return nil
	})
}
