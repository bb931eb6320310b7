package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// A call to a node that this one cannot reach may go through a third. That one makes the call
// itself, so no call is passed on twice.
const relayMethod = "relay"

// relayPatience is more than that of any file, whose own node decides how long it may lie unread.
const relayPatience = 12 * time.Hour

type relayed struct {
	Node, Method string
	Request      json.RawMessage
}

// ServeRelay passes other nodes' calls on from now on.
func (p *Peers) ServeRelay() {
	p.Mux.HandleFunc("POST "+prefix+relayMethod, func(w http.ResponseWriter, r *http.Request) {
		var q relayed
		file, err := readRequest(w, r, &q)
		if err != nil {
			p.writeError(w, err)
			return
		}
		if p.Down(q.Node) {
			p.writeFailure(w, failure{Message: q.Node + " is down", Unreachable: true})
			return
		}
		var passed *upload
		if file != nil {
			lent := &lentReader{r: file}
			defer lent.end()
			passed = &upload{lent, r.ContentLength}
		}
		body, size, err := p.post(r.Context(), q.Node, q.Method, q.Request, passed)
		if err != nil {
			f := p.failureOf(err)
			f.Unreachable, f.Broken = errors.Is(err, ErrUnreachable), errors.Is(err, ErrBroken)
			p.writeFailure(w, f)
			return
		}
		defer body.Close()
		writeFile(w, Patient{body, relayPatience}, size)
	})
}

// A lentReader ends with the handler whose body it is. A client may go on reading after its call.
type lentReader struct {
	mu sync.Mutex
	r  io.Reader
}

func (l *lentReader) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.r == nil {
		return 0, io.ErrClosedPipe
	}
	return l.r.Read(p)
}

func (l *lentReader) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.r = nil
}

// CallVia is Call through a third node.
func (m Method[Q, A]) CallVia(ctx context.Context, p *Peers, via, node string, q Q) (A, error) {
	body, _, err := p.postVia(ctx, via, node, string(m), q, nil)
	return readAnswer[A](node, body, err)
}

// CallAround is Call, which goes through one of others if the node is out of this one's reach.
func (m Method[Q, A]) CallAround(ctx context.Context, p *Peers, node string, others []string, q Q) (
	A, error) {
	return m.CallFileAround(ctx, p, node, others, q, nil)
}

// CallFileAround is CallAround with a file, which may be nil.
func (m Method[Q, A]) CallFileAround(ctx context.Context, p *Peers, node string, others []string, q Q,
	file *io.SectionReader) (A, error) {
	body, _, err := p.postAround(ctx, node, others, string(m), q, file)
	return readAnswer[A](node, body, err)
}

// CallAround starts the download, through one of others if the node is out of this one's reach.
// It returns the file and its size.
func (d Download[Q]) CallAround(ctx context.Context, p *Peers, node string, others []string, q Q) (
	io.ReadCloser, int64, error) {
	return p.postAround(ctx, node, others, string(d), q, nil)
}

func (p *Peers) postVia(ctx context.Context, via, node, method string, q any, file *upload) (
	io.ReadCloser, int64, error) {
	encoded, err := json.Marshal(q)
	if err != nil {
		return nil, 0, err
	}
	body, size, err := p.post(ctx, via, relayMethod, relayed{node, method, encoded}, file)
	if errors.Is(err, ErrUnreachable) {
		err = fmt.Errorf("%s through %s: %w", node, via, err)
	}
	return body, size, err
}

// postAround tries another way only with proof that the last has delivered nothing.
func (p *Peers) postAround(ctx context.Context, node string, others []string, method string, q any,
	file *io.SectionReader) (body io.ReadCloser, size int64, err error) {
	down := p.Down(node)
	if !down {
		body, size, err = p.post(ctx, node, method, q, uploadOf(file))
		if !errors.Is(err, ErrUnreachable) {
			return body, size, err
		}
	}
	for _, via := range others {
		if via == node || via == p.Self || p.Down(via) || ctx.Err() != nil {
			continue
		}
		body, size, err := p.postVia(ctx, via, node, method, q, uploadOf(file))
		if !errors.Is(err, ErrUnreachable) {
			return body, size, err
		}
	}
	if down {
		return p.post(ctx, node, method, q, uploadOf(file)) // it may just have come back
	}
	return nil, 0, err
}
