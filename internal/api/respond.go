package api

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// Exactly this: with a charset added, @libsql/client hides an error's code.
var contentTypeJSON = []string{"application/json"}

// respond sends a JSON body. A client that has gone is no concern of the handler's.
func respond(w http.ResponseWriter, status int, body []byte) {
	beginResponse(w, status, len(body))
	_, _ = w.Write(body)
}

func beginResponse(w http.ResponseWriter, status, size int) {
	h := w.Header()
	h["Content-Type"] = contentTypeJSON
	h["Content-Length"] = []string{strconv.Itoa(size)}
	deadline := time.Now().Add(admission.TransferTime(int64(size)))
	_ = http.NewResponseController(w).SetWriteDeadline(deadline)
	w.WriteHeader(status)
}

// linger is how long the body of a call that is refused is read.
const linger = 5 * time.Second

// fail sends an error.
func fail(w http.ResponseWriter, r *http.Request, p *admission.Problem) {
	switch p.Status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	if 0 <= r.ContentLength && r.ContentLength <= admission.Small {
		respond(w, p.Status, p.JSON())
		return
	}
	// Many clients read only after they have sent everything. Closing on their unread body would
	// reset the connection, and they would never see the error.
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	w.Header().Set("Connection", "close")
	respond(w, p.Status, p.JSON())
	if control.Flush() == nil && control.SetReadDeadline(time.Now().Add(linger)) == nil {
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, r.Body, make([]byte, 64<<10)) // whose own buffer is small
	}
}

func failMethod(w http.ResponseWriter, r *http.Request, allowed string) {
	w.Header().Set("Allow", allowed)
	fail(w, r, admission.MethodNotAllowed.Because("use %s here", allowed))
}

// transfer carries a file of any size, for as long as the client keeps it moving.
type transfer struct {
	// admin, if set, is an administrative request whose token must last as long.
	admin *http.Request
	w     http.ResponseWriter
	body  io.Reader
	err   error // what ended the body
}

func (t *transfer) Read(p []byte) (n int, err error) {
	// After the body, net/http watches the connection, and would take a deadline for a hangup.
	if t.err == nil {
		t.extend(http.NewResponseController(t.w).SetReadDeadline)
		n, t.err = t.body.Read(p)
		t.err = cmp.Or(t.standing(), t.err)
	}
	return n, t.err
}

func (t *transfer) Write(p []byte) (int, error) {
	if err := t.standing(); err != nil {
		return 0, err
	}
	t.extend(http.NewResponseController(t.w).SetWriteDeadline)
	return t.w.Write(p)
}

func (t *transfer) standing() error {
	if t.admin == nil {
		return nil
	}
	return standing(t.admin)
}

func (t *transfer) extend(set func(time.Time) error) {
	_ = set(time.Now().Add(admission.TransferTime(0)))
}
