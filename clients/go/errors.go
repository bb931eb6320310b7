package flotilla

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Each [Error] has one of these outcomes, and errors.Is finds it.
var (
	// ErrNotApplied says that the call has committed nothing, and never will.
	ErrNotApplied = errors.New("nothing was committed")
	// ErrPartlyApplied says that a script, a statement with OR FAIL, or the work of [Retry] or of a key committed changes
	// before it failed.
	ErrPartlyApplied = errors.New("what it changed before the error is committed")
	// ErrOutcomeUnknown says that the write or the transaction is applied wholly or not at all, or may yet be.
	ErrOutcomeUnknown = errors.New("it may have been applied")
	// ErrKeyUsed says that an earlier attempt with the key has run, and that its result cannot be had:
	// it is too old, a restore has undone it, or that attempt was another request. Look in the database for what it did.
	ErrKeyUsed = errors.New("an earlier call with its key has run")
	// ErrKeyCommitted says that no transaction was begun, because one with its key has committed.
	ErrKeyCommitted = errors.New("a transaction with its key has committed")
)

// Error is the failure of a call.
type Error struct {
	// Outcome says whether the write happened. It is one of the errors above.
	Outcome error
	// Code is the cause as a node gave it, such as "SQLITE_CONSTRAINT", "UNAUTHORIZED" or
	// "DATABASE_SUSPENDED". It is empty if no node answered. Only Outcome speaks for all attempts.
	Code    string
	Message string
	// Retryable says that the cause may pass, and that it is safe to start the work over.
	Retryable bool
	// Key is that of the write or the transaction, if it had one. See [WithKey].
	Key string
	// RequestID is set if the node that gave the cause has a line about the call in its log.
	RequestID string

	cause  error // of the network or the context; never an *Error, which would have another Outcome
	keptIn *run  // whose open transaction has the rows of an OR FAIL
	status int   // of HTTP, if the answer was no Hrana
}

func (e *Error) Error() string {
	switch {
	case e.Outcome == ErrNotApplied:
		return "flotilla: " + e.Message
	case e.Key != "":
		return fmt.Sprintf("flotilla: %s; %v (key %s)", e.Message, e.Outcome, e.Key)
	}
	return fmt.Sprintf("flotilla: %s; %v", e.Message, e.Outcome)
}

// Is reports whether target is the Outcome.
func (e *Error) Is(target error) bool { return target == e.Outcome }

// Unwrap returns the error of the network or the context, if that was the cause.
func (e *Error) Unwrap() error { return e.cause }

// orNil keeps a nil *Error from becoming an error.
func (e *Error) orNil() error {
	if e == nil {
		return nil
	}
	return e
}

// clone keeps a caller from changing an error that the driver goes by. e may be nil.
func (e *Error) clone() *Error {
	if e == nil {
		return nil
	}
	copied := *e
	return &copied
}

// failureOf returns why a call or one of its steps has failed, if one has.
func failureOf(r *reply, err *Error) *Error {
	if err == nil {
		return r.err
	}
	return err
}

// needsUpgrade reports whether a cluster before version 4 has refused a key. e may be nil.
func (e *Error) needsUpgrade() bool {
	return e != nil && e.status == http.StatusBadRequest && strings.Contains(e.Message, "opens and closes its own stream")
}

// Codes that package hrana has no name for.
const (
	codeTooLarge  = "RESPONSE_TOO_LARGE"
	codeCommitted = "TRANSACTION_COMMITTED"
	codeKeyUndone = "KEY_UNDONE"
)

// refuse returns an error that the client has found by itself, under the code that a node would give it.
func refuse(code, format string, args ...any) *Error {
	return &Error{Outcome: ErrNotApplied, Code: code, Message: code + ": " + fmt.Sprintf(format, args...)}
}

func misuse(format string, args ...any) *Error { return refuse("SQLITE_MISUSE", format, args...) }

// answered returns what a node's error says of the one attempt that got it.
func answered(from *hrana.Error) *Error {
	e := &Error{Outcome: ErrNotApplied, Code: from.Code, Message: from.Message}
	switch {
	case from.NotUndone:
		e.Outcome = ErrPartlyApplied
	case from.Code == hrana.CodeNotApplied:
		e.Retryable = true
	case from.Code == hrana.CodeOutcomeUnknown && strings.Contains(from.Message, hrana.CodeSuspended):
		e.Outcome, e.Code = ErrOutcomeUnknown, hrana.CodeSuspended
	case from.Code == hrana.CodeOutcomeUnknown:
		e.Outcome, e.Retryable = ErrOutcomeUnknown, true
	case from.Code == hrana.CodeKeyExpired, from.Code == hrana.CodeKeyMismatch, from.Code == codeKeyUndone:
		e.Outcome = ErrKeyUsed
	case from.Code == hrana.CodeKeyCommitted:
		e.Outcome = ErrKeyCommitted
	}
	return e
}

// unanswered returns the error of an attempt that may have reached a node, and got no whole answer.
func unanswered(from *node, cause error) *Error {
	return &Error{
		Outcome: ErrOutcomeUnknown, Retryable: true, cause: cause,
		Message: fmt.Sprintf("no answer from %s: %v", from.url, cause),
	}
}
