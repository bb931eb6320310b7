package database

import (
	"errors"
	"slices"
	"sync"

	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The failures of a request that are not SQLite's.
var (
	errStreamClosed = &sqlite.Error{Code: "STREAM_CLOSED",
		Message: "an earlier request closed the stream"}
	errResultTooLarge = &sqlite.Error{Code: "RESPONSE_TOO_LARGE",
		Message: "the response would pass its limit of %d bytes. Ask for fewer rows at a time, with LIMIT, " +
			"or for parts of a large value, with substr(). A statement that writes has been undone, with its transaction"}
	errOutdated = &sqlite.Error{Code: hrana.CodeNotApplied,
		Message: "this call ended a read-only transaction; send what follows it in the next"}

	errDeferred = &sqlite.Error{Code: CodeDeferred, Message: "send this request in the next call"}
)

const (
	// maxMessage bounds an error message, which can quote any amount of SQL.
	maxMessage = 512
	// Once a Failure is this large, its other requests get only the code.
	maxFailure = 1 << 20
)

// statementError returns err if it is the SQL's own doing, and not the node's.
func statementError(err error) (*sqlite.Error, bool) {
	e, ok := err.(*sqlite.Error)
	return e, ok && e != sqlite.ErrInterrupted
}

// shortage returns the refusal of a call that failed for want of something that may be there
// later. That is no result of the call, so it is never recorded.
func shortage(err error) (Reply, bool) {
	switch {
	case errors.Is(err, sqlite.ErrNoMemory), errors.Is(err, pages.ErrNoMemory), err == hrana.ErrNoRoom:
		return notApplied(noMemory), true
	case errors.Is(err, spool.ErrTooMany):
		return notApplied(spool.ErrTooMany.Error() + "; retry after a pause"), true
	case errors.Is(err, disk.ErrRot):
		return notApplied(disk.ErrRot.Error() + "; retry, and have the disk of the database's leader checked"), true
	case errors.Is(err, sqlite.ErrTempFile), errors.Is(err, pages.ErrScratch):
		return notApplied(noTempSpace), true
	case err == errStarved:
		return notApplied(noTime), true
	case err == errSuspended, err == errCallerGone:
		return notApplied(err.Error()), true
	}
	return tokenRefusal(err)
}

func describeError(err error) (code, message string) {
	code, message = "SQLITE_IOERR", err.Error()
	if e, ok := err.(*sqlite.Error); ok {
		code, message = e.Code, e.Message
	}
	return code, shorten(message)
}

func shorten(message string) string {
	if len(message) > maxMessage {
		return message[:maxMessage] + "..."
	}
	return message
}

func decode(p *hrana.Pipeline, c *Call) (err error) {
	defer func() {
		if _, panicked := err.(*sqlite.Panic); panicked {
			*p = hrana.Pipeline{Room: p.Room} // it keeps what it has seen for the next call
		}
	}()
	defer sqlite.Contain(&err)
	if c.Kind == Cursor {
		return p.DecodeCursor(c.Body)
	}
	return p.Decode(c.Body)
}

// Refusals come in floods, and a Pipeline is much faster on a shape that it has seen.
var pipelines = sync.Pool{New: func() any { return new(hrana.Pipeline) }}

// Failure returns the response that fails every request of c. It needs no state, and so works on
// any node. The caller gets its baton back, marked, unless the call closed the stream.
//
// Without state it cannot tell whether an earlier attempt has committed the call's transaction. So
// where a refusal would be taken for the transaction's outcome, it says OUTCOME_UNKNOWN.
func Failure(c Call, code, message string) []byte {
	return failAll(c, nil, 0, code, message)
}

// Bar is Failure for a call that begins a transaction which its client can never have.
func Bar(c Call, code, message string) []byte {
	c.barred = true
	return Failure(c, code, message)
}

// briefRequests is more than stock clients send with one statement, and takes under 16 KiB to fail.
const briefRequests = 16

// BriefFailure is Failure for when there is no room for that. It has only the first requests' results, and omits the
// rest. If c is a [hrana.Outline], requests is how many it stands for.
func BriefFailure(c Call, requests int, code, message string) ([]byte, *hrana.Omitted) {
	rest := new(hrana.Omitted)
	return failAll(c, rest, requests, code, message), rest
}

func failAll(c Call, rest *hrana.Omitted, requests int, code, message string) (response []byte) {
	c.Body = hrana.WithoutLongValues(c.Body)
	p := pipelines.Get().(*hrana.Pipeline)
	defer pipelines.Put(p)
	err := p.Glance(func() error {
		err := decode(p, &c)
		if err == nil {
			response = failDecoded(p, &c, rest, requests, code, message)
		}
		return err
	})
	if err != nil {
		unread := &hrana.Pipeline{Requests: []hrana.Request{{Type: hrana.Execute}}}
		return failDecoded(unread, &c, rest, requests, code, message)
	}
	return response
}

func failDecoded(p *hrana.Pipeline, c *Call, rest *hrana.Omitted, requests int, code, message string) []byte {
	message = shorten(message)
	closes, s := p.Baton == nil || p.Closes(), stream.Peek(p.Baton)
	c.carry(&s)
	had := s.TakeMark(p)
	intent := s.Intent(p)
	baton := s.BatonAfter(p, intent, stream.Refusal{Had: had, MayHaveRun: code == hrana.CodeOutcomeUnknown, Barred: c.barred})
	// These clients choose their next statements by the answer to get_autocommit. To others its error shows
	// that the whole call has failed.
	tells := s.Abandons(p) || c.client().DropsStreams() || intent.Statements == 0 && !s.OnSocket && p.Baton != nil
	if refused := code == hrana.CodeNotApplied || code == hrana.CodeSuspended; refused && s.AsksOutcome(intent) {
		code, message = inDoubtDespite(code, "cannot tell now whether the transaction has committed; ask again: ", message)
	} else if refused && (c.Repeats || IsStreamKey(c.Key)) {
		code, message = inDoubtDespite(code, MayBeRepeat, message)
	}
	if c.endsAnotherStream(&s, p) {
		code, message = stock.ErrOtherStream.Code, stock.ErrOtherStream.Message
	}
	answer := func(out *hrana.Writer, r *hrana.Request, terse bool) {
		// Stored SQL dies with its stream. Clients send these requests without waiting for the
		// answer, and take an error in one for the end of the stream, which hides the real one.
		switch t := r.Type; {
		case closes && (t == hrana.Close || t == hrana.StoreSQL || t == hrana.CloseSQL):
			out.OK(t)
		case t == hrana.GetAutocommit && tells:
			out.Autocommit(!stream.InTransaction(baton))
		case terse:
			out.Fail(code, code)
		default:
			c.client().FailRequest(out, r, s.OnCursor, code, message)
		}
	}
	var out hrana.Writer
	out.Reset(make([]byte, 0, 1024), c.Kind == Cursor)
	for i := range p.Requests {
		if r := &p.Requests[i]; rest != nil && i >= briefRequests {
			out.Omit(rest, r.Type, func(w *hrana.Writer) { answer(w, r, true) })
		} else {
			answer(&out, r, out.Len() > maxFailure)
		}
	}
	if unseen := requests - len(p.Requests); unseen > 0 && len(p.Requests) > 0 && c.Kind != Cursor {
		out.Omit(rest, hrana.Execute, func(w *hrana.Writer) { w.Fail(code, code) })
		rest.Repeat(unseen - 1)
	}
	return out.Finish(baton)
}

// inDoubtDespite replaces a refusal that would be taken for the outcome of an earlier attempt. It keeps the name of a
// suspension, so that a client can stop asking.
func inDoubtDespite(refusal, why, cause string) (code, message string) {
	if refusal == hrana.CodeSuspended {
		cause = refusal + ": " + cause
	}
	return hrana.CodeOutcomeUnknown, why + cause
}

// maxLoneCommit keeps OnlyCommits quick. It leaves room for a baton with some stored SQL.
const maxLoneCommit = 64 << 10

// OnlyCommits reports whether the call's one statement is the COMMIT of an interactive transaction
// that may have written. Like a call with a key, it can be repeated.
func (c *Call) OnlyCommits() bool {
	defer sqlite.Contain(new(error)) // the router asks on any goroutine, and no is a safe answer
	if len(c.Body) > maxLoneCommit || !HasBaton(c.Body) {
		return false
	}
	p := pipelines.Get().(*hrana.Pipeline)
	defer pipelines.Put(p)
	defer p.Release()
	if decode(p, c) != nil {
		return false
	}
	s := stream.Peek(p.Baton)
	return s.Step.CommitRow != 0 &&
		slices.Equal(slices.Collect(s.Verbs(p)), []sqlite.Verb{sqlite.Commit})
}

// Undoing returns a call that rolls back the transaction which a call has begun and left open, if its response shows one.
func (c *Call) Undoing(response []byte) (undo Call, begun bool) {
	baton := hrana.BatonOf(response, c.Kind == Cursor)
	if step := stream.Peek(baton).Step; step.Txn == 0 || step.Number != 0 {
		return Call{}, false
	}
	undo = *c
	undo.Kind, undo.Key, undo.Body = PipelineV3, "", hrana.CloseCall(baton)
	undo.Gone = nil
	return undo, true
}
