package flotilla

import (
	"crypto/rand"
	"errors"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A step is a statement with its arguments.
type step struct {
	sql      string
	verb     verb
	args     []hrana.Value
	wantRows bool
	hasMore  bool   // see [statement]
	isScript bool   // it is sent as it is, alone, and has no result
	setting  string // the one of streamSettings that it sets, if any
	// readsSetting names the PRAGMA whose value it reads for the client itself. See [conn.settings].
	readsSetting string
	reads, sets  counters
}

// A request runs steps on a stream, until one fails.
type request struct {
	kind
	baton string // empty for a new stream
	key   string
	lane  *lane // of its transaction, if that spans calls
	steps []step
	// rollsBack says that it ends a transaction which a failed step has left open.
	rollsBack bool
	// asCursor has the rows of its one step streamed.
	asCursor bool
	// closes ends the stream, which a key needs before cluster version 4.
	closes bool
	// lacks are the counters that are out of date on its stream, which a node then refuses to read.
	lacks counters
	// inDoubt says that an earlier request with its key may have been applied.
	inDoubt bool
	// readsFeed is the query of a request that has no steps, and reads the change feed.
	readsFeed string
}

// A reply is a node's answer to a request.
type reply struct {
	results []*hrana.Result // of the steps before err
	err     *Error
	page    *feedPage // if the request readsFeed
	cursor  *cursor   // has the rows, if the request was asCursor and there is no err

	// baton continues the stream. It is empty if the call failed as a whole, or has closed that.
	baton      string
	autocommit bool

	// committed says of a script in several calls that one of them has committed something.
	committed bool
}

// isInTransaction reports whether the stream goes on, within one. r may be nil.
func (r *reply) isInTransaction() bool { return r != nil && r.baton != "" && !r.autocommit }

// close lets go of a reply that nobody will read. r may be nil.
func (r *reply) close() {
	if r != nil && r.cursor != nil {
		r.cursor.close()
	}
}

func (r *request) path() string {
	if r.readsFeed != "" {
		return "/changes?" + r.readsFeed
	} else if r.asCursor {
		return "/v3/cursor"
	}
	return "/v3/pipeline"
}

func (r *request) isBatch() bool { return len(r.steps) > 1 }

func (r *request) encode() []byte {
	if r.readsFeed != "" {
		return nil
	}
	b := append(make([]byte, 0, 512), '{')
	if r.begins { // by which name a node ends an attempt whose answer was lost
		b = append(append(append(b, `"begin":"`...), rand.Text()...), `",`...)
	}
	if r.baton != "" {
		b = append(hrana.AppendString(append(b, `"baton":`...), r.baton), ',')
	}
	switch {
	case r.asCursor:
		return r.appendEnd(r.appendBatch(b))
	case r.steps[0].isScript:
		b = hrana.AppendString(append(b, `"requests":[{"type":"sequence","sql":`...), r.steps[0].sql)
	case r.isBatch():
		b = r.appendBatch(append(b, `"requests":[{"type":"batch",`...))
	default:
		b = r.steps[0].append(append(b, `"requests":[{"type":"execute",`...))
	}
	b = append(b, `},{"type":"get_autocommit"}`...) // by which an older node sees that this is no stock client
	if r.closes {
		b = append(b, `,{"type":"close"}`...)
	}
	return r.appendEnd(append(b, ']'))
}

func (r *request) appendEnd(b []byte) []byte {
	if r.lacks != 0 {
		b = strconv.AppendInt(append(b, `,"lacks":`...), int64(r.lacks), 10)
	}
	return append(b, "}\n"...)
}

func (r *request) appendBatch(b []byte) []byte {
	b = append(b, `"batch":{"steps":[{`...)
	for i, s := range r.steps {
		if i > 0 {
			b = append(strconv.AppendInt(append(b, `,{"condition":{"type":"ok","step":`...), int64(i-1), 10), "},"...)
		}
		b = append(s.append(b), '}')
	}
	if r.rollsBack {
		b = append(b, `,{"condition":{"type":"not","cond":{"type":"is_autocommit"}},"stmt":{"sql":"ROLLBACK"}}`...)
	}
	for _, s := range r.steps {
		if r.closes && s.setting != "" { // or the node would take it for one that was meant for later calls
			undo := initialStep(s.setting)
			b = append(undo.append(append(b, ",{"...)), '}')
		}
	}
	return append(b, "]}"...)
}

func (s *step) append(b []byte) []byte {
	b = hrana.AppendString(append(b, `"stmt":{"sql":`...), s.sql)
	if !s.wantRows {
		b = append(b, `,"want_rows":false`...)
	}
	b = append(b, `,"args":[`...)
	for i, arg := range s.args {
		if i > 0 {
			b = append(b, ',')
		}
		b = hrana.AppendValue(b, arg)
	}
	return append(b, "]}"...)
}

var errMalformed = errors.New("the answer does not match the request")

func (r *request) decode(body []byte) (*reply, error) {
	requests := 2
	if r.closes {
		requests++
	}
	response, err := hrana.ParseResponseAroundRows(body)
	if err != nil {
		return nil, err
	} else if len(response.Answers) != requests {
		return nil, errMalformed
	}
	answer, state := response.Answers[0], response.Answers[1]
	if r.steps[0].isScript && answer.Err == nil {
		answer.Result = new(hrana.Result)
	}
	results, failures := answer.StepResults, answer.StepErrors
	if !r.isBatch() || answer.Err != nil {
		results, failures = []*hrana.Result{answer.Result}, []*hrana.Error{answer.Err}
	}
	succeeded := 0
	for succeeded < min(len(results), len(r.steps)) && results[succeeded] != nil {
		succeeded++
	}
	reply := &reply{results: results[:succeeded]}
	if succeeded < len(r.steps) {
		if succeeded >= len(failures) || failures[succeeded] == nil {
			return nil, errMalformed
		}
		reply.err = answered(failures[succeeded])
		reply.err.Key = r.key
	}
	if state.Err == nil {
		reply.baton, reply.autocommit = response.Baton, state.IsAutocommit
	}
	if reply.baton == "" && reply.err == nil && !r.closes {
		return nil, errMalformed
	}
	return reply, nil
}
