package workaround

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// In Go, db.Exec("BEGIN") sends the bytes of db.Begin(), but its connection goes back to the pool, which drops the
// baton. What a connection keeps, and sends with every statement, is the highest replication_index that it has had.
// So the answer to that BEGIN has an odd one, and the next on its stream an even one. A statement that comes with an
// odd one and no baton was meant for a transaction that it has left.

const (
	goBegin  = `{"requests":[{"type":"execute","stmt":{"sql":"BEGIN",`
	indexKey = `"replication_index":`
	// A sound transaction of which only the BEGIN got through leaves the same trace. So the index is also the time,
	// and the first refusal that comes this long after has the pool discard the connection.
	strayFor = 5 * time.Second
)

const leftItsBegin = `this was not run, since its connection went back to the pool just after a BEGIN, as with db.Exec("BEGIN"). ` +
	"Use db.Begin(): see Upgrade steps in CHANGELOG.md. If a broken network cut that transaction short, send this again"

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
		next = max(2*time.Now().UnixMilli(), next) | 1
	} else if !intent.Begins() && (baton == nil || string(baton) == database.Unbegun) {
		var w hrana.Writer
		w.Reset(nil, false)
		w.Fail(database.ErrBeginsInVain.Code, leftItsBegin)
		if intent.Statements == 1 && intent.MayEnd || time.Since(time.UnixMilli(index/2)).Abs() > strayFor {
			return t.o.Controller.AnswerUnsent(x, w.Finish(nil))
		}
		return t.o.Controller.AnswerUnsent(x, w.Finish([]byte(database.Unbegun)))
	}
	r := t.send(x, database.GoDriver, body)
	const result = `"result":{`
	switch {
	case r.Problem != nil:
	case bytes.HasPrefix(r.Body, []byte(`{"results":[{"type":"ok"`)):
		r.Body = bytes.Replace(r.Body, []byte(result), fmt.Appendf(nil, `%s%s"%d",`, result, indexKey, next), 1)
	case intent.MayEnd || intent.Statements > 1:
		// An error carries no index, and the driver may send no more on this stream. Without a baton it discards the connection.
		r.Body = hrana.Redirect(r.Body, false, nil, "")
	}
	return r
}
