package rpc

import (
	"context"
	"io"
	"net/http"
	"time"
)

// TCP does not notice a process that is paused, so each end of a call looks for signs of life.
const (
	// silence is how long a caller may send nothing of its request, or a callee ignore a probe.
	silence = 10 * time.Second
	// unread is how long a caller may take nothing of an answer. It may be passing that on to a slow
	// client, and TCP lets the writer go on only once much of its buffer is free.
	unread = 2 * time.Minute
	// probeEvery is how many seconds a call lasts before its callee is probed, and between probes.
	probeEvery = 10
)

// whileUp returns a context that ends when the node is down. It lets a transfer take as long as it
// needs without waiting for ever on a silent node. Most nodes of other cells are not watched, and so
// never known to be down, which is what the probes are for.
func (p *Peers) whileUp(ctx context.Context, node string) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	var check func()
	seconds := 0
	check = func() {
		if seconds++; seconds%probeEvery == 0 {
			go func() {
				if p.ignoresProbe(ctx, node) {
					cancel()
				}
			}()
		}
		if p.Down(node) {
			cancel()
		} else if ctx.Err() == nil {
			time.AfterFunc(time.Second, check)
		}
	}
	first := time.AfterFunc(time.Second, check)
	return ctx, func() { first.Stop(); cancel() }
}

// ignoresProbe takes any answer for a sign of life, so the probe needs no handler. A connection
// that breaks says nothing about the call's own.
func (p *Peers) ignoresProbe(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+node+prefix, nil)
	for err == nil && ctx.Err() == nil {
		if resp, err := p.Client.Do(r); err == nil {
			resp.Body.Close()
			return false
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
	return true
}

// A requestReader fails if the caller falls silent.
type requestReader struct {
	w    http.ResponseWriter
	body io.Reader
	err  error // what ended the body
}

func (r *requestReader) Read(p []byte) (n int, _ error) {
	// After the body, net/http watches the connection, and would take a deadline for a hangup.
	if r.err == nil {
		r.extend()
		n, r.err = r.body.Read(p)
	}
	return n, r.err
}

func (r *requestReader) extend() {
	_ = http.NewResponseController(r.w).SetReadDeadline(time.Now().Add(silence))
}

// Patient is a file of a [Download] whose caller may leave it unread for that long.
type Patient struct {
	io.ReadCloser
	For time.Duration
}

// An answerWriter fails if the caller stops reading. net/http lifts the deadline after the answer.
type answerWriter struct {
	w        http.ResponseWriter
	patience time.Duration
}

func (a answerWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(a.w).SetWriteDeadline(time.Now().Add(a.patience))
	return a.w.Write(p)
}
