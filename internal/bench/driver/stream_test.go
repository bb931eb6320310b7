package driver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
)

const (
	broken  = "the connection breaks"
	integer = `{"type":"integer","value":"7"}`
	goodRow = integer + "," + integer + "," + integer
)

func rowResult(row string) string { return `{"response":{"result":{"rows":[[` + row + `]]}}}` }
func failure(code string) string  { return `{"type":"error","error":{"code":"` + code + `"}}` }

// scripted is a node that answers every request well but one. It reports each request's first verb.
func scripted(t *testing.T, verbs chan<- string, at int, result string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		type step struct{ Stmt struct{ SQL string } }
		var call struct {
			Baton    string
			Requests []struct {
				step
				Batch struct{ Steps []step }
			}
		}
		if err := json.NewDecoder(r.Body).Decode(&call); err != nil {
			t.Error(err)
			return
		}
		first, answer := call.Requests[0].step, rowResult(goodRow)
		if steps := call.Requests[0].Batch.Steps; steps != nil {
			first = steps[0]
			answer = `{"response":{"result":{"step_results":[{},{"rows":[[` + goodRow + `]]}]}}}`
		}
		verb, _, _ := strings.Cut(first.Stmt.SQL, " ")
		verbs <- verb
		n, _ := strconv.Atoi(call.Baton) // the request's number in its stream
		if n == at && verb != "ROLLBACK" {
			if answer = result; result == broken {
				panic(http.ErrAbortHandler)
			}
		}
		fmt.Fprintf(w, `{"baton":"%d","results":[%s]}`, n+1, answer)
	}
}

func TestStreams(t *testing.T) {
	const (
		never  = -1
		writes = "BEGIN SELECT INSERT INSERT INSERT UPDATE UPDATE "
		txn    = load.Transaction
	)
	for _, c := range []struct {
		kind   load.Kind
		at     int
		result string
		want   ledger.Outcome
		verbs  string
	}{
		{txn, never, "", ledger.OK, writes + "COMMIT"},
		{txn, 0, broken, ledger.Refused, "BEGIN"},
		{txn, 2, failure("NOT_APPLIED"), ledger.Refused, "BEGIN SELECT INSERT ROLLBACK"},
		{txn, 6, broken, ledger.Refused, writes + "ROLLBACK"},
		{txn, 7, broken, ledger.Unknown, writes + "COMMIT ROLLBACK"},
		{txn, 7, failure("OUTCOME_UNKNOWN"), ledger.Unknown, writes + "COMMIT ROLLBACK"},
		{txn, 7, "{}", ledger.Wrong, writes + "COMMIT ROLLBACK"},
		{txn, 1, rowResult(""), ledger.Wrong, "BEGIN SELECT ROLLBACK"},
		{txn, 1, failure("SQLITE_INTERRUPT"), ledger.Wrong, "BEGIN SELECT ROLLBACK"},
		{load.Report, never, "", ledger.OK, "SELECT"},
		{load.DeferredReport, never, "", ledger.OK, "BEGIN COMMIT"},
		{load.DeferredReport, 0, failure("SQLITE_INTERRUPT"), ledger.Refused, "BEGIN ROLLBACK"},
		{load.DeferredReport, 0, rowResult(integer), ledger.Wrong, "BEGIN ROLLBACK"},
	} {
		verbs := make(chan string, 16)
		d := start(t, scripted(t, verbs, c.at, c.result), scripted(t, verbs, c.at, c.result))
		if got := load.Do(d, load.Call{Kind: c.kind, Firm: ledger.NewFirm("a", 0)}); got != c.want {
			t.Errorf("%+v: outcome %d", c, got)
		}
		for want := range strings.FieldsSeq(c.verbs) {
			if got := <-verbs; got != want {
				t.Fatalf("%+v: %s in place of %s", c, got, want)
			}
		}
	}
}
