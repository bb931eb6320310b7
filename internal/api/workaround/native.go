package workaround

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// The native client decides from a statement's text whether to close its stream, and for a prepared one it
// does so when it prepares it. So it closes streams whose transactions it goes on to use. Only an error in
// place of the answer to that close makes it keep its baton. binding.go has its other fault.

const closeLast = `,{"type":"close"}]}`

const closesTransaction = "this statement was not run, since the client would close its stream in the " +
	"middle of a transaction. Prepare a statement after BEGIN if it is to run() there, and begin with BEGIN, not SAVEPOINT"

// If a transaction's COMMIT and ROLLBACK are both lost, this client sends its later statements into that transaction,
// and no node can always tell. So it gets one only if its URL asks for that. ?transactions=yes lets such a program run
// unchanged: add it only if the program opens a new Database whenever inTransaction is still true after a failure.
// See journal/bugs/native-client-stays-in-its-transaction.md.
const noTransactions = "this client's interactive transactions are refused, since a broken connection can leave it in " +
	"one, which loses its later writes and makes its reads stale. Send the transaction whole with exec(), or use " +
	stock.OwnClients + ", or accept that with ?transactions=yes in the URL"

func (t *Tracker) doNative(v Visit) (r admission.Response) {
	x := v.Exchange
	body := x.Body
	baton, rest, _ := cutBaton(body)
	if bare := t.unbind(v, baton, rest); !bytes.Equal(bare, baton) {
		baton, body = bare, withBaton(bare, rest)
	}
	// Its statements come as a batch, get_autocommit, and perhaps close.
	intent, statement := intentOf(x.Kind, body), statementOf(v, rest) // now, or the call would be held twice
	if intent.Opens && v.Request.URL.Query().Get("transactions") != "yes" {
		x.Body = stock.Native.Sign(body)
		r = t.bar(x, noTransactions)
	} else if work, closes := bytes.CutSuffix(body, []byte(`,{"type":"get_autocommit"}`+closeLast)); closes {
		r = t.doClosing(x, intent, baton, body, work)
		if r.Problem == nil {
			r.Body = leaveWithStream(r.Body)
		}
	} else {
		r = t.send(x, stock.Native, body)
	}
	if r.Problem == nil {
		r.Body = t.bind(v, statement, r.Body)
	}
	return r
}

// doClosing keeps the stream open if the client would go on with its transaction. work is the call up to
// the end of its batch.
func (t *Tracker) doClosing(x *admission.Exchange, intent stock.Intent, baton, body, work []byte) admission.Response {
	inTransaction := stream.InTransaction(baton)
	switch {
	case inTransaction && !intent.MayEnd, !inTransaction && intent.Opens:
		return t.o.Controller.AnswerUnsent(x, failAndStay(baton, stock.CodeMisuse, closesTransaction))
	case !inTransaction || intent.NeedsNoTransaction():
		return t.send(x, stock.Native, body)
	}
	// After a COMMIT that fails or is in doubt, the application may send it again, or ROLLBACK, or go on.
	r := t.send(x, stock.Native, slices.Concat(work, []byte(`,{"type":"get_autocommit"}]}`)))
	if r.Problem != nil {
		return r
	}
	if baton = stream.AfterCommit(baton, hrana.BatonOf(r.Body, false)); baton == nil {
		r.Body = hrana.Extend(r.Body, nil, func(w *hrana.Writer) { w.OK(hrana.Close) })
		return r
	}
	cause := firstError(r.Body)
	r.Body = hrana.Extend(r.Body, baton, func(w *hrana.Writer) { w.Fail(cause.Code, cause.Message) })
	return r
}

// leaveWithStream has a response say that no transaction is open, if it closes its stream. The client asks
// before the close, which rolls back a script that failed ahead of its COMMIT, and goes by that answer later.
func leaveWithStream(response []byte) []byte {
	const open, closed = `"is_autocommit":false`, `"is_autocommit":true`
	at := bytes.LastIndex(response, []byte(open))
	if at < 0 || hrana.BatonOf(response, false) != nil {
		return response
	}
	return slices.Replace(response, at, at+len(open), []byte(closed)...)
}

func failAndStay(baton []byte, code, message string) []byte {
	var w hrana.Writer
	w.Reset(nil, false)
	for range 3 {
		w.Fail(code, message)
	}
	return w.Finish(baton)
}

// firstError returns why a batch has left its transaction open.
func firstError(response []byte) *hrana.Error {
	if _, answers, err := hrana.SplitResponse(response); err == nil && len(answers) > 0 {
		batch, _ := answers[0].ParseAroundRows()
		for _, e := range append(batch.StepErrors, batch.Err) {
			if e != nil {
				return e
			}
		}
	}
	return &hrana.Error{Code: stock.CodeMisuse,
		Message: "the statement has run, but the transaction is still open; send COMMIT or ROLLBACK"}
}
