// Package rpc carries typed control calls between nodes, as JSON over the peer port's HTTP.
//
// A call is made at most once. Its error is either the callee's, with the sentinels that a [Peers]
// was given still recognisable, or says how far the call got: [ErrUnreachable] or [ErrBroken].
//
// A call may take as long as it needs, but neither end waits for ever on one that has fallen silent.
package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
)

var (
	// ErrUnreachable is proof that a call was not delivered.
	ErrUnreachable = errors.New("unreachable")
	// ErrNotServed comes with that from a node which runs, and does not know the call.
	ErrNotServed = errors.New("it is starting, or of another version")
	// ErrBroken reports a call that may have been carried out.
	ErrBroken = errors.New("no answer")
)

const (
	prefix = format.ControlPrefix
	// maxMessage bounds a request or an answer. The topology of 1,000 nodes takes 150 KB.
	maxMessage = 16 << 20
	// requestHeader holds the request of a call whose body is a file.
	requestHeader = "Flotilla-Request"
	// patienceHeader holds that of a [Patient] file, so that a relay has the same.
	patienceHeader = "Flotilla-Patience"
)

// Peers makes and serves calls.
type Peers struct {
	Self   string // this node's name
	Client *http.Client
	Mux    *http.ServeMux
	// Sentinels are the errors that keep their identity between nodes, matched by their text.
	Sentinels []error
	// Down reports whether a node is known to be dead. Calls to it are then given up.
	Down func(node string) bool
}

// Method names a call and fixes its types.
type Method[Request, Answer any] string

// Path returns where the method is served.
func (m Method[Q, A]) Path() string { return prefix + string(m) }

// Handle serves the method.
func (m Method[Q, A]) Handle(p *Peers, serve func(context.Context, Q) (A, error)) {
	m.HandleFile(p, func(ctx context.Context, q Q, _ io.Reader) (A, error) { return serve(ctx, q) })
}

// HandleFile serves a method that may come with a file; file is nil if it did not.
func (m Method[Q, A]) HandleFile(p *Peers, serve func(context.Context, Q, io.Reader) (A, error)) {
	p.Mux.HandleFunc("POST "+m.Path(), func(w http.ResponseWriter, r *http.Request) {
		var q Q
		var answer A
		file, err := readRequest(w, r, &q)
		if err == nil {
			answer, err = serve(r.Context(), q, file)
		}
		if err != nil {
			p.writeError(w, err)
			return
		}
		json.NewEncoder(answerWriter{w, unread}).Encode(answer)
	})
}

func readRequest(w http.ResponseWriter, r *http.Request, q any) (file io.Reader, err error) {
	body := &requestReader{w: w, body: r.Body}
	body.extend() // net/http reads a file that the handler leaves
	if header := r.Header.Get(requestHeader); header != "" {
		return body, json.Unmarshal([]byte(header), q)
	}
	return nil, readJSON(body, q)
}

// readJSON reads to the end, which lets the connection be reused and its closing be noticed.
func readJSON(r io.Reader, v any) error {
	b, err := io.ReadAll(io.LimitReader(r, maxMessage))
	if err != nil {
		return err
	}
	return json.Unmarshal(b, v)
}

// Call calls a node, by name or by HOST:PORT.
func (m Method[Q, A]) Call(ctx context.Context, p *Peers, node string, q Q) (A, error) {
	return m.CallFile(ctx, p, node, q, nil)
}

// CallFile is Call with a file, which may be nil.
func (m Method[Q, A]) CallFile(ctx context.Context, p *Peers, node string, q Q,
	file *io.SectionReader) (A, error) {
	body, _, err := p.post(ctx, node, string(m), q, uploadOf(file))
	return readAnswer[A](node, body, err)
}

// An upload is the file of a call.
type upload struct {
	io.Reader
	size int64
}

// uploadOf reads a file, which may be nil, from its start.
func uploadOf(file *io.SectionReader) *upload {
	if file == nil {
		return nil
	}
	return &upload{io.NewSectionReader(file, 0, file.Size()), file.Size()}
}

func readAnswer[A any](node string, body io.ReadCloser, err error) (answer A, _ error) {
	if err != nil {
		return answer, err
	}
	defer body.Close()
	if err := readJSON(body, &answer); err != nil {
		return answer, fmt.Errorf("%w from %s: %v", ErrBroken, node, err)
	}
	return answer, nil
}

// Download names a call that is answered with a file.
type Download[Request any] string

// Handle serves the download. It closes the file.
func (d Download[Q]) Handle(p *Peers,
	serve func(context.Context, Q) (io.ReadCloser, int64, error)) {
	p.Mux.HandleFunc("POST "+prefix+string(d), func(w http.ResponseWriter, r *http.Request) {
		var q Q
		if _, err := readRequest(w, r, &q); err != nil {
			p.writeError(w, err)
			return
		}
		file, size, err := serve(r.Context(), q)
		if err != nil {
			p.writeError(w, err)
			return
		}
		defer file.Close()
		writeFile(w, file, size)
	})
}

// writeFile makes a copy that fails halfway an error at the reader too. size is -1 if unknown.
func writeFile(w http.ResponseWriter, file io.Reader, size int64) {
	if size >= 0 {
		w.Header().Set("Content-Length", fmt.Sprint(size))
	}
	patience := unread
	if patient, ok := file.(Patient); ok {
		patience = patient.For
		w.Header().Set(patienceHeader, patience.String())
	}
	if _, err := io.Copy(answerWriter{w, patience}, file); err != nil && size < 0 {
		panic(http.ErrAbortHandler)
	}
}

func (p *Peers) post(ctx context.Context, node, method string, q any, file *upload) (
	io.ReadCloser, int64, error) {
	encoded, err := json.Marshal(q)
	if err != nil {
		return nil, 0, err
	}
	ctx, stop := p.whileUp(ctx, node)
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node+prefix+method,
		bytes.NewReader(encoded))
	if err != nil {
		stop()
		return nil, 0, fmt.Errorf("%s is %w: %v", node, ErrUnreachable, err)
	}
	if file != nil {
		r.Header.Set(requestHeader, string(encoded))
		r.Body, r.GetBody, r.ContentLength = io.NopCloser(file), nil, file.size
	}
	resp, err := p.Client.Do(r)
	if err != nil {
		stop()
		if e, ok := errors.AsType[*net.OpError](err); ok && e.Op == "dial" {
			return nil, 0, fmt.Errorf("%s is %w: %v", node, ErrUnreachable, e.Err)
		}
		if e, ok := errors.AsType[*url.Error](err); ok {
			err = e.Err
		}
		return nil, 0, fmt.Errorf("%w from %s: %v", ErrBroken, node, err)
	}
	body := &watchedBody{resp.Body, stop}
	if resp.StatusCode != http.StatusOK {
		defer body.Close()
		return nil, 0, p.readError(node, resp)
	}
	if patience, err := time.ParseDuration(resp.Header.Get(patienceHeader)); err == nil {
		return Patient{body, patience}, resp.ContentLength, nil
	}
	return body, resp.ContentLength, nil
}

type watchedBody struct {
	io.ReadCloser
	stop func()
}

func (b *watchedBody) Close() error {
	defer b.stop()
	return b.ReadCloser.Close()
}

// None is the request or answer of a call that has nothing to say.
type None struct{}
