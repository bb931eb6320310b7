// Package stock holds what a database guesses about stock clients, beyond what Hrana asks. Most of them open and end
// streams unknown to the application, which takes itself to have one connection. Whatever it would lose that way is
// refused: see journal/decisions/stock-clients.md.
//
// A [Guard] follows one call, a [Transaction] is what it keeps for the next, and a [Memory] is what a database knows
// of calls on other streams. Flotilla's own clients meet only what own.go has. Package api/workaround has the
// guesses that need a client's URL or connection.
package stock

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Client is a library that needs a workaround.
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
	// Stateless is any that uses an API without streams. It needs format.Fourth.
	Stateless
)

// A call's client travels as the first field of its body. Decoders skip that, and a call that has none pays nothing.
var clientFields = [...]string{
	GoDriver: `{"client":"go",`, Native: `{"client":"native",`,
	Serverless: `{"client":"serverless",`, HungUp: `{"client":"hung-up",`, Stateless: `{"client":"stateless",`,
}

// Sign returns the body of a call with its client's name, and leaves the given one as it is.
func (c Client) Sign(body []byte) []byte {
	if rest, ok := bytes.CutPrefix(body, []byte(`{"`)); ok && c != AnyClient {
		return slices.Concat([]byte(clientFields[c]+`"`), rest)
	}
	return body
}

// AsRepeated returns what of a signed body stays the same when its application sends the call again, through any node. The
// serverless client drops its baton after a failure, and each connection of Go's pool has its own baton and index.
func AsRepeated(body []byte) []byte {
	client := Signer(body)
	if client == AnyClient || client == Stateless { // whose body a node has made
		return body
	}
	start, rest := "{", body[len(clientFields[client]):]
	if baton, has := bytes.CutPrefix(rest, []byte(`"baton":"`)); has && client != Native {
		if _, rest, _ = bytes.Cut(baton, []byte(`",`)); client == Serverless {
			start = `{"baton":null,`
		}
	}
	if client == GoDriver {
		rest = goIndex.ReplaceAll(rest, nil)
	}
	return slices.Concat([]byte(start), rest)
}

var goIndex = regexp.MustCompile(`,"replication_index":\d+`)

// Signer returns the client that has signed a body.
func Signer(body []byte) Client {
	for client := AnyClient + 1; int(client) < len(clientFields); client++ {
		if bytes.HasPrefix(body, []byte(clientFields[client])) {
			return client
		}
	}
	return AnyClient
}

// What a refusal names as its cure.
const (
	OwnGoClient = "github.com/flotilla-db/flotilla/clients/go"
	OwnClients  = "Flotilla's own client (@flotilla-db/client, flotilla for Python, or " + OwnGoClient + ")"
)

// CodeMisuse is that of a refusal which no retry would end.
const CodeMisuse = "SQLITE_MISUSE"

func (c Client) refusal(message string) *sqlite.Error {
	if c == GoDriver {
		message += ". The driver " + OwnGoClient + " keeps its streams, and needs no such care"
	} else {
		message += ". Or use " + OwnClients
	}
	return &sqlite.Error{Code: CodeMisuse, Message: message}
}

// Habits returns what a stream must know of the client, for a call that may be a cursor's.
func (c Client) Habits(onCursor bool) stream.Habits {
	return stream.Habits{AwaitsBegin: c == Native, EndsWithProbe: c == Serverless && onCursor}
}

// ReadsInfinity is false for the clients that reject a whole response for a 1e999. No other spelling
// gives them an infinite number: see journal/decisions/unreadable-results.md.
func (c Client) ReadsInfinity() bool { return c != GoDriver && c != Native }

// DropsStreams reports whether the client may go on with a new stream whenever it is in no transaction.
func (c Client) DropsStreams() bool { return c == Native || c == Serverless }

// closesUnseen reports whether a call may be all that its stream gets. The Go driver's pool closes one in a
// later call. Its Begin, which keeps the stream, sends exactly this text.
func (c Client) closesUnseen(p *hrana.Pipeline) bool {
	return c == GoDriver && p.Baton == nil && (len(p.Requests) != 1 || string(p.Requests[0].Stmt.SQL) != "BEGIN")
}

// MissesErrorsOf reports whether the client would commit after a step of the request has failed. The Go driver
// cuts a large text into batches without conditions, and reads the errors of only the first, after its COMMIT.
func (c Client) MissesErrorsOf(r *hrana.Request) bool {
	return c == GoDriver && !slices.ContainsFunc(r.Steps, func(s hrana.Step) bool { return len(s.Cond) > 0 })
}

// FailRequest answers a request that has not run. The native client cannot read the error of a whole cursor, and
// after that of a whole batch it does not read whether a transaction is open.
func (c Client) FailRequest(out *hrana.Writer, r *hrana.Request, onCursor bool, code, message string) {
	inStep := onCursor || c == Native && len(r.Steps) > 0
	if inStep {
		out.Begin(hrana.Batch)
		out.FailStmt(code, message)
		for range len(r.Steps) - 1 {
			out.SkipStmt()
		}
		out.End()
	}
	if !inStep || onCursor {
		out.Fail(code, message)
	}
}

// ErrOtherStream stands for any error of a call that opens a stream only to send ROLLBACK or COMMIT. Some clients
// do so after a COMMIT that failed or got no answer, and then throw this call's error in its place.
var ErrOtherStream = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
	Message: "no transaction is active on this stream, which is new. " +
		"If COMMIT was sent on an earlier one, that transaction may have committed"}

// RolledBackUnasked reports whether a batch's last step, which has ended a transaction that began before
// the batch, is a ROLLBACK for the case that a step fails. libsql-client-go adds that to any text of
// several statements, and in Hrana 2 the application cannot see that its transaction is over.
func RolledBackUnasked(s *stream.State, steps []hrana.Step, outcomes []hrana.Outcome) bool {
	last := len(steps) - 1
	previousFailed := last > 0 && len(outcomes) == len(steps) && outcomes[last-1] != hrana.Succeeded
	return previousFailed && len(steps[last].Cond) > 0 && s.Verb(&steps[last].Stmt) == sqlite.Rollback
}
