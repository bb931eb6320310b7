package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// ErrTimeout reports a node that stayed silent.
var ErrTimeout = errors.New("timed out")

// Error is an HTTP error. It has no Code if it came from a proxy.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// noAnswerError reports a request that got no whole response.
type noAnswerError struct {
	node  string
	cause error
	// passedOn says that part of a file has been written, which another attempt would write again.
	passedOn bool
	// ofQuery says that it is one of the many reads of a command such as `sql --all`, which cannot resume.
	ofQuery bool
}

// isBrokenConnection tells a failure that the same address may not repeat, as behind a balancer, from a bad or silent one.
func (e noAnswerError) isBrokenConnection() bool {
	return errors.Is(e.cause, io.EOF) || errors.Is(e.cause, io.ErrUnexpectedEOF) || errors.Is(e.cause, syscall.ECONNRESET)
}

func (e noAnswerError) Error() string {
	return fmt.Sprintf("no answer from %s: %v", e.node, e.cause)
}

func (e noAnswerError) Unwrap() error { return e.cause }

// unavailableError reports SQL that got no answer, or none that was definite.
type unavailableError struct{ cause *flotilla.Error }

func (e unavailableError) Error() string { return e.cause.Message }
func (e unavailableError) Unwrap() error { return e.cause }

// uncertainError reports a change that was sent, and neither confirmed nor refused.
type uncertainError struct{ cause error }

func (e uncertainError) Unwrap() error { return e.cause }

func (e uncertainError) Error() string {
	if strings.HasPrefix(e.cause.Error(), hrana.CodeOutcomeUnknown) || code(e.cause) == hrana.CodeOutcomeUnknown {
		return e.cause.Error()
	}
	return fmt.Sprintf("%s: %v; the request may have taken effect",
		hrana.CodeOutcomeUnknown, e.cause)
}

// Uncertain reports whether the call that returned err may have taken effect all the same.
func Uncertain(err error) bool {
	e, isSQL := errors.AsType[*hrana.Error](err)
	return errors.As(err, new(uncertainError)) || isSQL && e.Code == hrana.CodeOutcomeUnknown
}

// Unavailable reports whether err means that the cluster gave no answer, as opposed to a no.
func Unavailable(err error) bool {
	e, isHTTP := errors.AsType[*Error](err)
	return isHTTP && e.Status >= http.StatusInternalServerError || Uncertain(err) ||
		errors.As(err, new(noAnswerError)) || errors.As(err, new(unavailableError)) || code(err) == hrana.CodeNotApplied
}

// HasStatus reports whether err is a refusal with the given HTTP status.
func HasStatus(err error, status int) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Status == status
}

// NotFound reports whether err is a node's proof that there is no such thing, not a proxy's 404.
func NotFound(err error) bool { return code(err) == "NOT_FOUND" }

// Exists reports whether err is a node's proof that a name is taken.
func Exists(err error) bool { return code(err) == "ALREADY_EXISTS" }

// MigrationFailed reports whether err says that a database was created, and has failed a migration.
func MigrationFailed(err error) bool { return code(err) == "MIGRATION_FAILED" }

// refused reports whether err proves that a request changed nothing. A proxy's 5xx does not.
func refused(err error) bool {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Status < http.StatusInternalServerError || e.Code == hrana.CodeNotApplied
	}
	return errors.As(err, new(bodyError))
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
