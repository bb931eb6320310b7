package database

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file has what a database does for the sake of particular clients, beyond what Hrana asks. Package
// api/workaround has the rest: what needs a client's URL or connection.

// A Client is a stock library that needs a workaround.
type Client uint8

// The clients.
const (
	AnyClient  Client = iota
	GoDriver          // libsql-client-go
	Native            // the libsql packages, which share a core in Rust
	Serverless        // @tursodatabase/serverless
	// HungUp speaks for a native client whose connection has closed. Its call is dropped unless the
	// transaction is still waiting for that baton, since the client may have gone on over another.
	HungUp
)

// A call's client travels as the first field of its body. Decoders skip that, also those of earlier
// versions, and a call that has none pays nothing.
var clientFields = [...]string{
	GoDriver: `{"client":"go",`, Native: `{"client":"native",`,
	Serverless: `{"client":"serverless",`, HungUp: `{"client":"hung-up",`,
}

// Sign returns the body of a call with its client's name, and leaves the given one as it is.
func (c Client) Sign(body []byte) []byte {
	if rest, ok := bytes.CutPrefix(body, []byte(`{"`)); ok && c != AnyClient {
		return slices.Concat([]byte(clientFields[c]+`"`), rest)
	}
	return body
}

func (c *Call) client() Client {
	for client := AnyClient + 1; int(client) < len(clientFields); client++ {
		if bytes.HasPrefix(c.Body, []byte(clientFields[client])) {
			return client
		}
	}
	return AnyClient
}

// hangsUpLate reports whether the call is [HungUp]'s, for a step that the open transaction is not at.
func (c *Call) hangsUpLate(s step, open *transaction) bool {
	return s.txn != 0 && (open == nil || open.step != s) && c.client() == HungUp
}

// readsInfinity is false for the clients that reject a whole response for a 1e999. No other spelling
// gives them an infinite number: see journal/decisions/unreadable-results.md.
func (c Client) readsInfinity() bool { return c != GoDriver && c != Native }

// awaitsBegin reports whether the client sends nothing behind a BEGIN before the application has its answer.
func (c Client) awaitsBegin() bool { return c == Native }

// dropsStreams reports whether the client may go on with a new stream whenever it is in no transaction.
func (c Client) dropsStreams() bool { return c == Native || c == Serverless }

// closesUnseen reports whether a call may be all that its stream gets. The Go driver's pool closes one in a
// later call. Its Begin, which keeps the stream, sends exactly this text.
func (c Client) closesUnseen(p *hrana.Pipeline) bool {
	return c == GoDriver && p.Baton == nil && (len(p.Requests) != 1 || string(p.Requests[0].Stmt.SQL) != "BEGIN")
}

// missesErrorsOf reports whether the client would commit after a step of the request has failed. The Go driver
// cuts a large text into batches without conditions, and reads the errors of only the first, after its COMMIT.
func (c Client) missesErrorsOf(r *hrana.Request) bool {
	return c == GoDriver && !slices.ContainsFunc(r.Steps, func(s hrana.Step) bool { return len(s.Cond) > 0 })
}

// ownSteps leaves out the step with which the serverless client asks a cursor whether a transaction is open.
func (s *stream) ownSteps(r *hrana.Request) int {
	if s.client == Serverless && s.onCursor && len(r.Steps) > 1 {
		return len(r.Steps) - 1
	}
	return len(r.Steps)
}

// failRequest answers a request that has not run. The native client cannot read the error of a whole cursor, and
// after that of a whole batch it does not read whether a transaction is open.
func (s *stream) failRequest(out *hrana.Writer, r *hrana.Request, code, message string) {
	inStep := s.onCursor || s.client == Native && len(r.Steps) > 0
	if inStep {
		out.Begin(hrana.Batch)
		out.FailStmt(code, message)
		for range len(r.Steps) - 1 {
			out.SkipStmt()
		}
		out.End()
	}
	if !inStep || s.onCursor {
		out.Fail(code, message)
	}
}

var errOtherStream = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
	Message: "no transaction is active on this stream, which is new. " +
		"If COMMIT was sent on an earlier one, that transaction may have committed"}

// maskErrors returns what to say in place of any error of the call, or nil.
func (c *Call) maskErrors(s *stream, p *hrana.Pipeline) error {
	if c.endsAnotherStream(s, p) {
		return errOtherStream
	}
	return nil
}

// abandons reports whether a call only rolls a transaction back, and asks whether the stream is free.
// A socket adds that question to every call, unknown to its client.
func (s *stream) abandons(p *hrana.Pipeline) bool {
	return s.stake() != noStake && !s.onSocket &&
		len(p.Requests) == 2 && p.Requests[1].Type == hrana.GetAutocommit && s.onlyVerb(p) == sqlite.Rollback
}

// endsAnotherStream reports whether the call opens a stream only to send ROLLBACK or COMMIT. Some clients
// do so after a COMMIT that failed or got no answer, and then throw this call's error in its place.
func (c *Call) endsAnotherStream(s *stream, p *hrana.Pipeline) bool {
	return p.Baton == nil && c.Kind != Socket && c.Key == "" && isEnd(s.onlyVerb(p))
}

// onlyVerb returns that of a call's one statement if it is COMMIT or ROLLBACK.
func (s *stream) onlyVerb(p *hrana.Pipeline) (found sqlite.Verb) {
	for i := range p.Requests {
		var sql []byte
		switch r := &p.Requests[i]; r.Type {
		case hrana.GetAutocommit, hrana.Close:
			continue
		case hrana.Execute, hrana.Sequence:
			sql = r.Stmt.SQL
		case hrana.Batch:
			if s.ownSteps(r) == 1 {
				sql = r.Steps[0].Stmt.SQL
			}
		}
		verb := sqlite.LoneVerbOf(sql)
		if found != sqlite.Other || !isEnd(verb) {
			return sqlite.Other
		}
		found = verb
	}
	return found
}

// rolledBackUnasked reports whether a batch's last step, which has ended a transaction that began before
// the batch, is a ROLLBACK for the case that a step fails. libsql-client-go adds that to any text of
// several statements, and in Hrana 2 the application cannot see that its transaction is over.
func (x *executor) rolledBackUnasked(steps []hrana.Step, outcomes []hrana.Outcome) bool {
	last := len(steps) - 1
	return x.call.Kind == PipelineV2 && last > 0 && len(outcomes) == len(steps) &&
		len(steps[last].Cond) > 0 && outcomes[last-1] != hrana.Succeeded &&
		x.stream.verb(&steps[last].Stmt) == sqlite.Rollback
}
