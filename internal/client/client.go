// Package client is the Go client of Flotilla's HTTP API, as the command line uses it.
//
// It repeats a call only where that cannot apply anything twice: after NOT_APPLIED, which is
// proof that nothing happened, or when the call only reads.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

const (
	// attempts and firstPause let a call outlast an election, but not an outage.
	attempts   = 5
	firstPause = 100 * time.Millisecond

	maxErrorBody = 64 << 10
)

// A Client talks to one node, which answers for the whole cluster. It is safe for concurrent use.
type Client struct {
	base  string
	token string
	http  *http.Client
}

// New returns a client of the node at address, a URL or a bare HOST:PORT. The token may be empty
// and config nil.
func New(address, token string, config *tls.Config) (*Client, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http or https URL", address)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = config
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	return &Client{strings.TrimRight(address, "/"), token, &http.Client{Transport: transport}}, nil
}

// Error is a node's refusal of a request.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// HasStatus reports whether err is a refusal with the given HTTP status.
func HasStatus(err error, status int) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Status == status
}

// Unavailable reports whether err means that the cluster gave no answer, as opposed to a no.
func Unavailable(err error) bool {
	_, unreachable := errors.AsType[*url.Error](err)
	return unreachable || code(err) == hrana.CodeNotApplied || code(err) == hrana.CodeOutcomeUnknown
}

func code(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	if e, ok := errors.AsType[*hrana.Error](err); ok {
		return e.Code
	}
	return ""
}

// retry runs try until it ends in anything but NOT_APPLIED or, if it is harmless to repeat,
// OUTCOME_UNKNOWN.
func retry(ctx context.Context, harmless bool, try func() error) error {
	for attempt := 1; ; attempt++ {
		err := try()
		again := code(err) == hrana.CodeNotApplied ||
			harmless && code(err) == hrana.CodeOutcomeUnknown
		if !again || attempt == attempts {
			return err
		}
		select {
		case <-time.After(firstPause << (attempt - 1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// send makes one request and copies the body of a successful response to out.
func (c *Client) send(
	ctx context.Context, method, path string, in io.Reader, size int64, out io.Writer,
) error {
	if size == 0 {
		in = nil
	}
	request, err := http.NewRequestWithContext(ctx, method, c.base+path, in)
	if err != nil {
		return err
	}
	request.ContentLength = size
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		refusal := &Error{Status: response.StatusCode}
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody))
		if json.Unmarshal(body, refusal) != nil || refusal.Message == "" {
			refusal.Message = fmt.Sprintf("%s answered %s: %.100q", c.base, response.Status, body)
		}
		return refusal
	}
	_, err = io.Copy(out, response.Body)
	return err
}

// post makes one request with a small body, and returns the response's.
func (c *Client) post(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	var out bytes.Buffer
	err := c.send(ctx, method, path, bytes.NewReader(body), int64(len(body)), &out)
	return out.Bytes(), err
}

// call makes an administrative request. Either of in and out may be nil.
func (c *Client) call(ctx context.Context, method, path string, in, out any) (err error) {
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	return retry(ctx, method == http.MethodGet, func() error {
		reply, err := c.post(ctx, method, path, body)
		if err != nil || out == nil {
			return err
		}
		if err := json.Unmarshal(reply, out); err != nil {
			return fmt.Errorf("%s does not answer like a Flotilla node: %w", c.base, err)
		}
		return nil
	})
}
