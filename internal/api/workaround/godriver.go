package workaround

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// In Go, db.Exec("BEGIN") sends the bytes of db.Begin(), but its connection goes back to the pool, which drops the
// baton. What a connection keeps, and sends with every statement, is the highest replication_index that it has had.
// So the answer to that BEGIN has an odd one, and the next on its stream an even one. A statement that comes with an
// odd one and no baton was meant for a transaction that it has left.

const (
	goBegin  = `{"requests":[{"type":"execute","stmt":{"sql":"BEGIN",`
	indexKey = `"replication_index":`
	// A sound transaction of which only the BEGIN got through leaves the same trace. So the index is also the time of the
	// first refusal, and one that comes this long after has the pool discard the connection.
	strayFor = 5 * time.Second
	// The index is so many times the time in milliseconds, and one of these.
	perMilli, begun, refused = 4, 1, 3
)

const leftItsBegin = `this was not run, since its connection went back to the pool just after a BEGIN, as with db.Exec("BEGIN"). ` +
	"Use db.Begin(), or the driver " + stock.OwnGoClient + ". If a broken network cut that transaction short, send this again"

// goIndex returns the index in a call, or 0.
func goIndex(body []byte) int64 {
	const longest = len(indexKey) + 32
	_, digits, _ := bytes.Cut(body[max(len(body)-longest, 0):], []byte(indexKey))
	index, _ := strconv.ParseInt(string(bytes.TrimRight(digits, "}]")), 10, 63)
	return index
}

func followsGo(body []byte) bool {
	return bytes.HasPrefix(body, []byte(goBegin)) || goIndex(body)%2 == 1
}

func (t *Tracker) doGo(x *admission.Exchange) admission.Response {
	body, index, intent := x.Body, goIndex(x.Body), intentOf(x.Kind, x.Body)
	baton, _, _ := cutBaton(body)
	next := index + 1
	if bytes.HasPrefix(body, []byte(goBegin)) {
		next = laterIndex(index, begun)
	} else if !intent.Begins() && (baton == nil || string(baton) == stream.UnbegunBaton) {
		return t.refuseStray(x, index, intent)
	}
	r := t.send(x, stock.GoDriver, body)
	switch {
	case r.Problem != nil:
	case bytes.HasPrefix(r.Body, []byte(`{"results":[{"type":"ok"`)):
		r.Body = withIndex(r.Body, next)
	case intent.MayEnd || intent.Statements > 1:
		// An error carries no index, and the driver may send no more on this stream. Without a baton it discards the connection.
		r.Body = hrana.Redirect(r.Body, false, nil, "")
	}
	return r
}

func laterIndex(index, state int64) int64 {
	return max(time.Now().UnixMilli(), index/perMilli+1)*perMilli + state
}

func (t *Tracker) refuseStray(x *admission.Exchange, index int64, intent stock.Intent) admission.Response {
	var w hrana.Writer
	w.Reset(nil, false)
	ends, code := intent.Statements == 1 && intent.MayEnd, hrana.CodeNotApplied
	if ends { // which must not seem to tell of a transaction
		code = stock.CodeMisuse
	}
	w.Fail(code, leftItsBegin)
	baton := []byte(stream.UnbegunBaton)
	switch {
	case ends:
		// The leader holds back the writes of the pool's other connections until it hears of this.
		t.tell(x.Grant, stock.GoDriver, x.Body)
		baton = nil
	case index%perMilli == begun:
		// An error carries no index, but the driver takes one from any result.
		w.Begin(hrana.Execute)
		w.BeginStmt(nil)
		w.EndStmt(0, 0)
		w.End()
	case time.Since(time.UnixMilli(index/perMilli)).Abs() > strayFor:
		baton = nil
	}
	return t.o.Controller.AnswerUnsent(x, withIndex(w.Finish(baton), laterIndex(index, refused)))
}

// withIndex gives a response's first result one.
func withIndex(response []byte, index int64) []byte {
	const result = `"result":{`
	return bytes.Replace(response, []byte(result), fmt.Appendf(nil, `%s%s"%d",`, result, indexKey, index), 1)
}
