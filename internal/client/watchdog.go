package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// lengthyTimeouts is how many timeouts a node that is alive gets for lengthy work.
const lengthyTimeouts = 60

// A watchdog cancels a request once no byte has moved for the client's timeout, so that a transfer
// may be of any size. Checking or hashing a large database is silent for longer than that. Such a
// request goes on while its node answers /healthz, for up to lengthyTimeouts.
type watchdog struct {
	began   time.Time
	moved   atomic.Int64 // when a byte last moved, since began
	writing atomic.Bool  // the request waits for its own output, such as a pager, and not the node
	cancel  context.CancelCauseFunc
}

// watch returns the context for one request.
func (t *transport) watch(ctx context.Context, x exchange) (context.Context, *watchdog) {
	w := &watchdog{began: time.Now()}
	ctx, w.cancel = context.WithCancelCause(ctx)
	go func() {
		for wait := t.timeout; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
			}
			switch silent := w.silence(); {
			case silent < t.timeout:
				wait = t.timeout - silent
			case x.lengthy && silent/lengthyTimeouts < t.timeout && t.alive(ctx, x.base):
				wait = t.timeout
			default:
				w.cancel(fmt.Errorf("%w after %v", ErrTimeout, silent.Round(t.timeout)))
			}
		}
	}()
	return ctx, w
}

// alive asks the node at an address, or for "" each in turn.
func (t *transport) alive(ctx context.Context, base string) bool {
	if base == "" {
		return slices.ContainsFunc(t.bases, func(base string) bool { return t.alive(ctx, base) })
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return t.send(ctx, exchange{base: base, method: http.MethodGet, path: "/healthz", out: io.Discard}) == nil
}

func (w *watchdog) stop() { w.cancel(nil) }

func (w *watchdog) reset() { w.moved.Store(int64(time.Since(w.began))) }

// awaitOutput has no time count until done is called.
func (w *watchdog) awaitOutput() (done func()) {
	w.writing.Store(true)
	return func() {
		w.reset()
		w.writing.Store(false)
	}
}

func (w *watchdog) silence() time.Duration {
	if w.writing.Load() {
		return 0
	}
	return time.Since(w.began) - time.Duration(w.moved.Load())
}

// A bodyError is a failure to read a request's body. No node has then got all of it.
type bodyError struct{ error }

func (e bodyError) Unwrap() error { return e.error }

type watchedReader struct {
	r     io.Reader
	watch *watchdog
}

func (r watchedReader) Read(p []byte) (int, error) {
	n, err := r.r.Read(p)
	r.watch.reset()
	if err != nil && err != io.EOF {
		err = bodyError{err}
		r.watch.cancel(err)
	}
	return n, err
}

type watchedWriter struct {
	w     io.Writer
	watch *watchdog
	err   error // w's, which is no fault of the node's
}

func (w *watchedWriter) Write(p []byte) (n int, _ error) {
	defer w.watch.awaitOutput()()
	n, w.err = w.w.Write(p)
	return n, w.err
}
