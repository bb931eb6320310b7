package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

type J = map[string]any

const (
	lost   = -1 // no answer came
	unsent = -2 // no connection was made
)

var web = &http.Client{
	Transport:     &http.Transport{MaxIdleConnsPerHost: 300, DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func anyNode() *Node {
	m := members()
	for try := 0; ; try++ {
		n := m[rand.Intn(len(m))]
		if n.shunned.Load() < now() || try > 8 || rand.Intn(50) == 0 {
			return n
		}
	}
}

// request sends once, and never again by itself.
func request(n *Node, method, path, token string, body []byte, patience time.Duration, header ...string) (int, []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, method, "http://"+n.ip+":8080"+path, bytes.NewReader(body))
	req.GetBody = nil
	req.Header.Set("Authorization", "Bearer "+token)
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := web.Do(req)
	if err == nil {
		defer resp.Body.Close()
		var b []byte
		if b, err = io.ReadAll(resp.Body); err == nil {
			if size := resp.Header.Get("Flotilla-Size"); size == "" || size == strconv.Itoa(len(b)) {
				return resp.StatusCode, b
			}
		}
	}
	var op *net.OpError
	if errors.As(err, &op) && op.Op == "dial" {
		n.shunned.Store(now() + 3e8)
		return unsent, nil
	}
	return lost, nil
}

// A Res is the answer to one statement. Its Code is OK, SKIPPED, LOST, UNSENT, HTTPnnn, or that of a Hrana error.
type Res struct {
	Code, Msg string
	Rows      [][]int64
	RowID     int64
}

type hranaError struct{ Code, Message string }
type hranaRow []struct{ Value string }
type hranaResult struct {
	Rows        []hranaRow
	RowID       int64          `json:"last_insert_rowid,string"`
	StepResults []*hranaResult `json:"step_results"`
	StepErrors  []*hranaError  `json:"step_errors"`
}
type hranaReply struct {
	Type      string
	RequestID int `json:"request_id"`
	Error     *hranaError
	Response  struct{ Result hranaResult }
}

func ints(rows []hranaRow) (out [][]int64) {
	for _, r := range rows {
		row := make([]int64, len(r))
		for i, v := range r {
			row[i], _ = strconv.ParseInt(v.Value, 10, 64)
		}
		out = append(out, row)
	}
	return out
}

func all(n int, code, msg string) []Res {
	out := make([]Res, n)
	for i := range out {
		out[i] = Res{Code: code, Msg: msg}
	}
	return out
}

func httpFailure(n, status int, body []byte) []Res {
	switch status {
	case lost:
		return all(n, "LOST", "")
	case unsent:
		return all(n, "UNSENT", "")
	}
	var e hranaError
	json.Unmarshal(body, &e)
	return all(n, fmt.Sprint("HTTP", status), e.Message)
}

// batch makes each step depend on the one before.
func batch(sql []string) J {
	var steps []J
	for i, s := range sql {
		step := J{"stmt": statement(s)}
		if i > 0 {
			step["condition"] = J{"type": "ok", "step": i - 1}
		}
		steps = append(steps, step)
	}
	return J{"steps": steps}
}

func requests(mode string, sql []string) (out []J) {
	if mode == "script" {
		return []J{{"type": "sequence", "sql": strings.Join(sql, ";")}}
	} else if mode != "each" {
		return []J{{"type": "batch", "batch": batch(sql)}}
	}
	for _, s := range sql {
		out = append(out, J{"type": "execute", "stmt": statement(s)})
	}
	return out
}

func results(mode string, n int, replies []hranaReply) []Res {
	out := all(n, "SKIPPED", "")
	for i := range out {
		r := replies[0]
		if mode == "each" {
			r = replies[i]
		}
		switch res := r.Response.Result; {
		case r.Error != nil:
			out[i] = Res{Code: r.Error.Code, Msg: r.Error.Message}
		case mode == "each" || mode == "script":
			out[i] = Res{Code: "OK", Rows: ints(res.Rows), RowID: res.RowID}
		case res.StepErrors[i] != nil:
			out[i] = Res{Code: res.StepErrors[i].Code, Msg: res.StepErrors[i].Message}
		case res.StepResults[i] != nil:
			out[i] = Res{Code: "OK", Rows: ints(res.StepResults[i].Rows), RowID: res.StepResults[i].RowID}
		}
	}
	return out
}

// A Stream is a Hrana stream over HTTP or a WebSocket. It writes each call into its operation's record.
type Stream struct {
	op         *Op
	token, key string
	baton      string
	node       *Node // any, if nil
	once       bool  // the call closes the stream
	tagged     bool  // its statements name its operation, for the canceller
	ws         *Socket
	t0, t1     int64 // of the latest call
}

// run sends statements as "each" a request of its own, as a "batch", as one "script", or through a "cursor".
func (s *Stream) run(mode string, patience time.Duration, sql ...string) (res []Res) {
	n := s.node
	if n == nil {
		n = anyNode()
	}
	if s.tagged {
		sql = slices.Clone(sql)
		for i, q := range sql {
			if strings.HasPrefix(q, "SELECT") || strings.HasPrefix(q, "INSERT") || strings.HasPrefix(q, "WITH") {
				sql[i] = fmt.Sprintf("%s /*op %d*/", q, s.op.ID)
			}
		}
	}
	s.t0 = now()
	if s.ws != nil {
		n, res = s.ws.node, s.ws.run(mode, patience, sql)
	} else {
		res = s.post(n, mode, patience, sql)
	}
	s.t1 = now()
	c := Call{Node: n.name, T0: s.t0, T1: s.t1, How: mode}
	if s.ws != nil {
		c.How += " ws"
	}
	for i, r := range res {
		c.Got = append(c.Got, strings.TrimSpace(fmt.Sprintf("%.18s -> %s", sql[i], r.Code)))
		if r.Code != "OK" && r.Code != "SKIPPED" && c.Code == "" {
			c.Code, c.Msg = r.Code, r.Msg
		}
	}
	s.op.Calls = append(s.op.Calls, c)
	return res
}

func (s *Stream) post(n *Node, mode string, patience time.Duration, sql []string) []Res {
	body := J{}
	if s.baton != "" {
		body["baton"] = s.baton
	}
	if mode == "cursor" {
		body["batch"] = batch(sql)
		b, _ := json.Marshal(body)
		status, answer := request(n, "POST", "/db/"+s.op.DB+"/v3/cursor", s.token, b, patience)
		if status != 200 {
			return httpFailure(len(sql), status, answer)
		}
		out, step := all(len(sql), "SKIPPED", ""), 0
		for d := json.NewDecoder(bytes.NewReader(answer)); d.More(); {
			var e struct {
				Type, Baton string
				Step        int
				Row         hranaRow
				Error       hranaError
			}
			if d.Decode(&e) != nil {
				return all(len(sql), "GARBAGE", string(answer))
			}
			switch e.Type {
			case "":
				if e.Baton != "" {
					s.baton = e.Baton
				}
			case "step_begin":
				step = e.Step
			case "row":
				out[step].Rows = append(out[step].Rows, ints([]hranaRow{e.Row})...)
			case "step_end":
				out[step].Code = "OK"
			case "step_error":
				out[e.Step] = Res{Code: e.Error.Code, Msg: e.Error.Message}
			case "error":
				return all(len(sql), e.Error.Code, e.Error.Message)
			}
		}
		return out
	}
	reqs := requests(mode, sql)
	if s.once {
		reqs = append(reqs, J{"type": "close"})
	}
	body["requests"] = reqs
	b, _ := json.Marshal(body)
	var header []string
	if s.key != "" {
		header = []string{"Idempotency-Key", s.key}
	}
	status, answer := request(n, "POST", "/db/"+s.op.DB+"/v2/pipeline", s.token, b, patience, header...)
	if status != 200 {
		return httpFailure(len(sql), status, answer)
	}
	var a struct {
		Baton   string
		Results []hranaReply
	}
	if json.Unmarshal(answer, &a) != nil || len(a.Results) != len(reqs) {
		return all(len(sql), "GARBAGE", string(answer))
	}
	if !s.once && (a.Baton != "" || s.op.Kind == "blind") {
		s.baton = a.Baton
	}
	return results(mode, len(sql), a.Results)
}

func (s *Stream) close() {
	if s.ws != nil {
		s.ws.conn.Close()
	} else if s.baton != "" {
		b, _ := json.Marshal(J{"baton": s.baton, "requests": []J{{"type": "close"}}})
		request(anyNode(), "POST", "/db/"+s.op.DB+"/v2/pipeline", s.token, b, 2*time.Second)
	}
}

type Socket struct {
	node    *Node
	conn    net.Conn
	mu      sync.Mutex
	next    int
	waiting map[int]chan hranaReply
	dead    chan struct{}
}

func dial(n *Node, db, token string) *Socket {
	conn, err := net.DialTimeout("tcp", n.ip+":8080", time.Second)
	if err != nil {
		return nil
	}
	conn.SetDeadline(time.Now().Add(2 * time.Second))
	fmt.Fprintf(conn, "GET /db/%s/ HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"+
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: hrana3\r\n\r\n", db, n.ip)
	in := bufio.NewReader(conn)
	if resp, err := http.ReadResponse(in, nil); err != nil || resp.StatusCode != 101 {
		conn.Close()
		return nil
	}
	conn.SetDeadline(time.Now().Add(3 * time.Minute))
	s := &Socket{node: n, conn: conn, waiting: map[int]chan hranaReply{}, dead: make(chan struct{})}
	go s.read(in)
	s.send(J{"type": "hello", "jwt": token})
	s.ask(J{"type": "open_stream", "stream_id": 1})
	return s
}

func (s *Socket) send(m J) {
	b, _ := json.Marshal(m)
	head := []byte{0x81, 0x80 | byte(len(b)), 0, 0, 0, 0}
	if len(b) > 125 {
		head = []byte{0x81, 0xfe, byte(len(b) >> 8), byte(len(b)), 0, 0, 0, 0}
	}
	s.conn.Write(append(head, b...))
}

func (s *Socket) ask(req J) chan hranaReply {
	c := make(chan hranaReply, 1)
	s.mu.Lock()
	s.next++
	id := s.next
	s.waiting[id] = c
	s.mu.Unlock()
	s.send(J{"type": "request", "request_id": id, "request": req})
	return c
}

func (s *Socket) read(in *bufio.Reader) {
	defer close(s.dead)
	for message := []byte(nil); ; {
		var h [10]byte
		if _, err := io.ReadFull(in, h[:2]); err != nil || h[0]&15 == 8 {
			return
		}
		size := uint64(h[1])
		if size == 126 {
			io.ReadFull(in, h[2:4])
			size = uint64(binary.BigEndian.Uint16(h[2:]))
		} else if size == 127 {
			io.ReadFull(in, h[2:])
			size = binary.BigEndian.Uint64(h[2:])
		}
		b := make([]byte, size)
		if _, err := io.ReadFull(in, b); err != nil {
			return
		}
		if h[0]&15 > 8 {
			continue
		}
		if message = append(message, b...); h[0]&0x80 != 0 {
			var r hranaReply
			json.Unmarshal(message, &r)
			message = nil
			s.mu.Lock()
			if c := s.waiting[r.RequestID]; c != nil {
				c <- r
				delete(s.waiting, r.RequestID)
			}
			s.mu.Unlock()
		}
	}
}

func (s *Socket) run(mode string, patience time.Duration, sql []string) []Res {
	var answers []chan hranaReply
	for _, r := range requests(mode, sql) {
		r["stream_id"] = 1
		answers = append(answers, s.ask(r))
	}
	var replies []hranaReply
	timeout := time.After(patience)
	for _, c := range answers {
		select {
		case r := <-c:
			replies = append(replies, r)
		case <-timeout:
			return all(len(sql), "LOST", "")
		case <-s.dead:
			return all(len(sql), "LOST", "")
		}
	}
	return results(mode, len(sql), replies)
}
