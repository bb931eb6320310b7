// Package client is the Go client of Flotilla's HTTP API, as the command line uses it. Its SQL goes through package flotilla.
//
// It repeats any other call only where that cannot apply anything twice: after NOT_APPLIED, which is
// proof that nothing happened, when nothing was sent, or when the call only reads. Once an attempt may have been applied,
// the call ends in success or in an error for which [Uncertain] holds. Every request has a
// timeout, and no redirect is followed.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const (
	// DefaultTimeout outlasts a SQL call that waits its turn and then uses all of its time.
	DefaultTimeout = time.Minute

	// attempts and firstPause let a call outlast an election, but not an outage.
	attempts   = 5
	firstPause = 100 * time.Millisecond

	// defaultRetryFor is likewise, for SQL.
	defaultRetryFor = 10 * time.Second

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
	// RetryFor is how long SQL is sent again after its first failure. Zero is ten seconds, or the Timeout if that is less.
	RetryFor time.Duration
}

// A Client talks to one node at a time, which answers for the whole cluster. It is safe for concurrent use.
type Client struct {
	node     transport
	secret   *auth.Secret
	sessions func() (*flotilla.Client, error)
	// public is the cluster's URL that outlives any node, once a creation has told of one.
	public atomic.Pointer[string]
	// failedSpread has, by address, when that last failed: see fetchSpread.
	failedSpread sync.Map
}

// New returns a client of the nodes at addresses, which are separated by commas.
func New(addresses string, o Options) (*Client, error) {
	o.Token = strings.TrimSpace(o.Token) // a file saved on Windows leaves a carriage return
	var bases []string
	for address := range strings.SplitSeq(addresses, ",") {
		base, err := baseOf(strings.TrimSpace(address), o.Token != "")
		if err != nil {
			return nil, err
		}
		bases = append(bases, base)
	}
	conns := http.DefaultTransport.(*http.Transport).Clone()
	conns.TLSClientConfig = o.TLS
	// In HTTP/2 Go repeats a request unasked if a proxy says that it was not processed, as HAProxy does when a node dies.
	conns.Protocols = new(http.Protocols)
	conns.Protocols.SetHTTP1(true)
	conns.MaxIdleConnsPerHost = conns.MaxIdleConns
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	sessions := sync.OnceValues(func() (*flotilla.Client, error) {
		return flotilla.NewClient(flotilla.Config{
			Nodes: bases, OnlyGivenNodes: true, Token: o.Token, TLS: o.TLS,
			Timeout:  math.MaxInt64, // a watchdog bounds each call
			RetryFor: cmp.Or(o.RetryFor, min(defaultRetryFor, o.Timeout)),
		})
	})
	return &Client{secret: o.Secret, sessions: sessions, node: transport{
		bases: bases, token: o.Token, timeout: o.Timeout,
		http: &http.Client{
			Transport: conns,
			// Following a 301 or 302 would turn any request into a GET, which then succeeds.
			CheckRedirect: func(*http.Request, []*http.Request) error {
				return http.ErrUseLastResponse
			},
		},
	}}, nil
}

// baseOf takes a URL or a bare HOST:PORT. The latter means plain HTTP, which is never assumed for a
// token that would leave this machine.
func baseOf(address string, hasToken bool) (string, error) {
	bare := !strings.Contains(address, "://")
	if bare {
		address = "http://" + address
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return "", fmt.Errorf("%q is not an http or https URL", address)
	}
	if host := u.Hostname(); bare && hasToken && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return "", fmt.Errorf("say https://%s, or http://%[1]s to send the token unencrypted", u.Host)
	}
	return strings.TrimRight(address, "/"), nil
}

// mayRepeat reports whether another attempt is safe, and could go better.
func (c *Client) mayRepeat(err error, harmless bool) bool {
	if e, ok := errors.AsType[noAnswerError](err); ok {
		return (harmless || !Uncertain(err)) && !e.passedOn && (len(c.node.bases) > 1 || e.ofQuery && e.isBrokenConnection())
	}
	return code(err) == hrana.CodeNotApplied || harmless && code(err) == hrana.CodeOutcomeUnknown
}

// retry runs try, at one node after another, until it may not be repeated.
func (c *Client) retry(ctx context.Context, harmless bool, try func() error) error {
	var uncertain error // a later refusal says nothing about this attempt
	var refusal error   // a node's, which says more than a dead address that comes last
	for attempt := 1; ; attempt++ {
		turn := c.node.turn.Load()
		err := try()
		if err == nil {
			return nil
		}
		if Uncertain(err) {
			uncertain = err
		}
		if !c.mayRepeat(err, harmless) {
			return cmp.Or(uncertain, err)
		}
		if code(err) != "" {
			refusal = err
		}
		if attempt == attempts+len(c.node.bases)-1 {
			return cmp.Or(uncertain, refusal, err)
		}
		c.node.leave(turn)
		select {
		case <-time.After(firstPause << min(attempt-1, attempts-2)):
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
	return c.retry(ctx, x.method == http.MethodGet || x.readOnly, func() error {
		reply, err := c.node.fetch(ctx, x, body)
		if err != nil || out == nil {
			return err
		}
		if err := json.Unmarshal(reply, out); err != nil {
			return fmt.Errorf("%s does not answer like a Flotilla node: %w", c.node.base(), err)
		}
		return nil
	})
}
