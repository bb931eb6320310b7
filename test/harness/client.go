package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// A Client speaks HTTP to one node, with code that shares nothing with the server's. It never
// retries. Copy it to change a field. It is safe for concurrent use.
type Client struct {
	URL   string
	Token string
	// secretFile, if set, points to the name of the secret that confirmations and rescues prove.
	secretFile *string
	Key        string        // sent as Idempotency-Key
	Timeout    time.Duration // for one request; zero means a minute
}

// An Error is an answer that is not a success: an HTTP status, or a Hrana error under status 200.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return fmt.Sprintf("HTTP %d %s: %s", e.Status, e.Code, e.Message) }

// Code returns the code of an *Error, or "".
func Code(err error) string { return answer(err).Code }

// Status returns the HTTP status of an *Error, or 0.
func Status(err error) int { return answer(err).Status }

func answer(err error) *Error {
	e, _ := errors.AsType[*Error](err)
	return cmp.Or(e, &Error{})
}

// Refused reports whether an error proves that a request changed nothing and may be repeated.
func Refused(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return Code(err) == "NOT_APPLIED" || ok && op.Op == "dial"
}

// Unknown reports whether an error leaves open if a request was applied.
func Unknown(err error) bool {
	return err != nil && !Refused(err) && (Status(err) == 0 || Code(err) == "OUTCOME_UNKNOWN")
}

var connections = &http.Transport{MaxIdleConnsPerHost: 128, IdleConnTimeout: 10 * time.Second}

// Admin sends a request. A body is nil, []byte, or a value to send as JSON; reply is nil, *[]byte,
// or a value to decode into. Any status but 2xx is an *Error.
// It proves the secret as the commands do: for a confirmation or a rescue, and if a node that is out of
// touch asks for it.
func (c Client) Admin(method, path string, body, reply any) error {
	route, _, _ := strings.Cut(path, "?")
	err := c.send(method, path, body, reply, strings.HasSuffix(route, "/confirm") || strings.HasSuffix(route, "/rescue"))
	if Refused(err) && c.hasSecret() && strings.Contains(err.Error(), "FLOTILLA_SECRET_FILE") {
		return c.send(method, path, body, reply, true)
	}
	return err
}

func (c Client) send(method, path string, body, reply any, proving bool) (err error) {
	content, raw := body.([]byte)
	if !raw && body != nil {
		if content, err = json.Marshal(body); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.Timeout, time.Minute))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(content))
	if err == nil && proving {
		err = c.prove(request)
	}
	if err != nil {
		return err
	}
	request.GetBody = nil // or net/http would repeat a keyed request behind the caller's back
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if c.Key != "" {
		request.Header.Set("Idempotency-Key", c.Key)
	}
	response, err := connections.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		e := &Error{Status: response.StatusCode}
		if json.Unmarshal(content, e) != nil {
			e.Message = string(content)
		}
		return e
	}
	if out, raw := reply.(*[]byte); raw {
		*out = content
	} else if reply != nil && json.Unmarshal(content, reply) != nil {
		return &Error{Status: response.StatusCode, Message: "malformed reply: " + string(content)}
	}
	return nil
}

// Create creates a database from a SQLite file, or an empty one from nil.
func (c Client) Create(name string, file []byte) error {
	return c.Admin(http.MethodPut, "/v1/databases/"+name, file, nil)
}

// Delete deletes a database.
func (c Client) Delete(name string) error {
	return c.Admin(http.MethodDelete, "/v1/databases/"+name, nil, nil)
}

// A Database is the answer to Describe.
type Database struct {
	Name, Leader string
	Size         int64
	Replicas     []struct {
		Node, Role string
		Applied    uint64
		Damaged    bool
	}
}

// Describe asks where a database lives and how its replicas are.
func (c Client) Describe(name string) (d Database, err error) {
	err = c.Admin(http.MethodGet, "/v1/databases/"+name, nil, &d)
	return d, err
}

// Healthy fails unless a database has three voting replicas that are level and identical.
func (c Client) Healthy(name string) error {
	d, err := c.Describe(name)
	if err != nil {
		return err
	}
	for _, r := range d.Replicas {
		voter := r.Role == "leader" || r.Role == "follower"
		if len(d.Replicas) != 3 || !voter || r.Damaged || r.Applied != d.Replicas[0].Applied {
			return fmt.Errorf("%s is not healthy: %+v", name, d)
		}
	}
	return c.Verify(name)
}

// Verify fails unless three replicas of a database hash to the same at one index.
func (c Client) Verify(name string) error {
	var v struct {
		Identical bool
		Replicas  []map[string]any
	}
	if err := c.Admin(http.MethodPost, "/v1/databases/"+name+"/verify", nil, &v); err != nil {
		return err
	}
	if !v.Identical || len(v.Replicas) != 3 {
		return fmt.Errorf("the replicas of %s are not identical: %+v", name, v)
	}
	return nil
}

// Init asks once for the cluster to be founded.
func (c Client) Init() error { return c.Admin(http.MethodPost, "/v1/cluster/init", nil, nil) }
