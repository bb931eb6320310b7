package independent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

type object = map[string]any

var closeStream = object{"type": "close"}

func execute(sql string) object { return object{"type": "execute", "stmt": object{"sql": sql}} }

// transaction is a batch in the form that @libsql/client sends.
func transaction(statements ...string) object {
	var steps []object
	previous := func() object { return object{"type": "ok", "step": len(steps) - 1} }
	steps = append(steps, object{"stmt": object{"sql": "BEGIN IMMEDIATE"}})
	for _, sql := range append(statements, "COMMIT") {
		steps = append(steps, object{"stmt": object{"sql": sql}, "condition": previous()})
	}
	steps = append(steps, object{"stmt": object{"sql": "ROLLBACK"},
		"condition": object{"type": "not", "cond": previous()}})
	return object{"type": "batch", "batch": object{"steps": steps}}
}

type (
	value    struct{ Value string }
	problem  struct{ Code, Message string }
	response struct {
		Result struct {
			Rows        [][]value
			StepResults []*struct{ Rows [][]value } `json:"step_results"`
			StepErrors  []*problem                  `json:"step_errors"`
		}
	}
)

// An answer is what the first request of a call returned.
type answer struct {
	rows  [][]value
	baton string
}

func (c *call) fail(p *problem) {
	c.Outcome, c.Code = refused, p.Code
	if p.Code == "OUTCOME_UNKNOWN" {
		c.Outcome = unknown
	}
	if p.Code == "" || !strings.HasPrefix(p.Message, p.Code) {
		c.Flaw = fmt.Sprintf("a message that does not start with its code: %+v", *p)
	}
}

func (c *call) broke(err error) {
	c.Outcome, c.Code, c.Received = unknown, "BROKEN", err.Error()
	c.GaveUp = errors.Is(err, context.DeadlineExceeded)
	if op := (*net.OpError)(nil); errors.As(err, &op) && op.Op == "dial" {
		c.Outcome, c.Code = refused, "UNSENT"
	}
}

func (c *call) read(p *problem, r response) (rows [][]value) {
	if p = cmp.Or(p, cmp.Or(r.Result.StepErrors...)); p != nil {
		c.fail(p)
		return nil
	}
	c.Outcome, rows = ok, r.Result.Rows
	for _, step := range r.Result.StepResults {
		if step != nil {
			rows = append(rows, step.Rows...)
		}
	}
	return rows
}

// A client sends each request once, to a random node.
type client struct {
	cluster *cluster
	rec     *record
	http    *http.Client
	only    *node // if set, gets every request
}

func newClient(c *cluster) *client {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true,
		TLSClientConfig: c.tls}
	return &client{cluster: c, rec: c.rec, http: &http.Client{Transport: transport}}
}

// begin picks a node and a timeout. Most calls outwait a pause, and a few hang up mid-commit.
func (cl *client) begin(c *call) (context.Context, context.CancelFunc, string) {
	timeout := 8 * time.Second
	if (c.Write != 0 || c.Put != "") && rand.IntN(40) == 0 {
		timeout = rand.N(10 * time.Millisecond)
	}
	n := cmp.Or(cl.only, cl.cluster.anyNode())
	c.Node, c.Start = n.name, cl.rec.now()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	return ctx, cancel, n.url
}

// send makes an HTTP request, and returns the body if its status is a success.
func (cl *client) send(c *call, method, path, token, key string, body []byte) []byte {
	ctx, cancel, url := cl.begin(c)
	defer cancel()
	defer func() { c.End = cl.rec.now() }()
	req, _ := http.NewRequestWithContext(ctx, method, url+path, bytes.NewReader(body))
	req.GetBody = nil // or net/http would repeat keyed calls unrecorded
	req.Header.Set("Authorization", "Bearer "+token)
	if key != "" {
		req.Header.Set("Idempotency-Key", key)
	}
	c.Sent = strings.Join([]string{method, path, key, printable(body)}, " ")
	resp, err := cl.http.Do(req)
	if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		c.broke(errors.Join(err, ctx.Err()))
		return nil
	}
	c.Received = resp.Status + " " + printable(body)
	if resp.StatusCode/100 == 2 {
		c.Outcome = ok
		return body
	}
	var p problem
	json.Unmarshal(body, &p)
	c.fail(&p)
	if !slices.Contains([]int{400, 401, 403, 404, 409, 413, 503, 504}, resp.StatusCode) ||
		resp.Header.Get("Content-Type") != "application/json" {
		c.Outcome, c.Flaw = unknown, "an undocumented answer: "+c.Received
	}
	return nil
}

func printable(body []byte) string {
	if bytes.HasPrefix(body, []byte("SQLite format 3")) {
		return fmt.Sprintf("(a file of %d bytes)", len(body))
	}
	return string(body)
}

func (cl *client) pipeline(c *call, token, key, baton string, requests ...object) answer {
	request := object{"requests": requests}
	if baton != "" {
		request["baton"] = baton
	}
	body, _ := json.Marshal(request)
	body = cl.send(c, "POST", "/db/"+c.DB+"/v3/pipeline", token, key, body)
	if c.Outcome != ok {
		return answer{}
	}
	var reply struct {
		Baton   string
		Results []struct {
			Error    *problem
			Response response
		}
	}
	if json.Unmarshal(body, &reply) != nil || len(reply.Results) != len(requests) {
		c.Outcome, c.Flaw = unknown, "a malformed answer: "+c.Received
		return answer{}
	}
	return answer{c.read(reply.Results[0].Error, reply.Results[0].Response), reply.Baton}
}

func (cl *client) cursor(c *call, token, sql string) (a answer) {
	steps := []object{{"stmt": object{"sql": sql}}}
	body, _ := json.Marshal(object{"batch": object{"steps": steps}})
	body = cl.send(c, "POST", "/db/"+c.DB+"/v3/cursor", token, "", body)
	if c.Outcome != ok {
		return a
	}
	for line := range bytes.Lines(body) {
		var entry struct {
			Type  string
			Row   []value
			Error *problem
		}
		json.Unmarshal(line, &entry)
		switch {
		case entry.Error != nil:
			c.fail(entry.Error)
			return answer{}
		case entry.Type == "row":
			a.rows = append(a.rows, entry.Row)
		case entry.Type == "step_end":
			return a
		}
	}
	c.Outcome, c.Flaw = unknown, "a cursor without an end: "+c.Received
	return answer{}
}

func (cl *client) socket(c *call, token, sql string) answer {
	return cl.converse(c, token, []string{sql})
}

// converse runs statements on a socket's stream. It sends each round at once, and the next only if
// all of that succeeded. The call's outcome is that of the last statement sent.
func (cl *client) converse(c *call, token string, rounds ...[]string) (a answer) {
	ctx, cancel, url := cl.begin(c)
	defer cancel()
	defer func() { c.End = cl.rec.now() }()
	c.Sent = fmt.Sprint("WebSocket ", rounds)
	ws, _, err := websocket.Dial(ctx, url+"/db/"+c.DB+"/",
		&websocket.DialOptions{Subprotocols: []string{"hrana3"}, HTTPClient: cl.http})
	if err != nil {
		c.Outcome, c.Code, c.Received = refused, "UNSENT", err.Error()
		return answer{}
	}
	defer ws.CloseNow()
	id := 0
	ask := func(request object) { // a failure shows when reading
		id++
		request["stream_id"] = 1
		wsjson.Write(ctx, ws, object{"type": "request", "request_id": id, "request": request})
	}
	wsjson.Write(ctx, ws, object{"type": "hello", "jwt": token})
	ask(object{"type": "open_stream"})
	for _, round := range rounds {
		first := id + 1
		for _, sql := range round {
			ask(execute(sql))
		}
		for left := len(round); left > 0; {
			_, message, err := ws.Read(ctx)
			if err != nil {
				c.broke(cmp.Or(ctx.Err(), err))
				return answer{}
			}
			var reply struct {
				ID       int `json:"request_id"`
				Error    *problem
				Response response
			}
			if json.Unmarshal(message, &reply); reply.ID < first {
				continue
			}
			left--
			c.Received += string(message)
			if reply.ID == id {
				a.rows = append(a.rows, c.read(reply.Error, reply.Response)...)
			} else {
				a.rows = append(a.rows, reply.Response.Result.Rows...)
			}
		}
		if c.Outcome != ok {
			return answer{}
		}
	}
	return a
}

// admin makes and records an administrative call. Its body is left in Received.
func (cl *client) admin(method, path string, body []byte) *call {
	c := &call{Kind: "admin"}
	reply := cl.send(c, method, path, cl.cluster.admin, "", body)
	cl.rec.add(c)
	c.Received = string(reply)
	return c
}

type nodeState struct {
	Name, State string
	Replicas    int
}

func (cl *client) nodeState(n *node) nodeState {
	var list struct{ Nodes []nodeState }
	json.Unmarshal([]byte(cl.admin("GET", "/v1/nodes", nil).Received), &list)
	for _, state := range list.Nodes {
		if state.Name == n.name {
			return state
		}
	}
	return nodeState{}
}
