package driver

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Transaction and a DeferredReport are several requests on one Hrana stream. Each is sent when
// the last has been answered, and like any other goes to a random node.

// A position says which of its call's requests a request is.
type position uint8

const (
	opening position = iota // BEGIN, or the whole of a call that is one request
	reading
	insertingEntry
	insertingDebit
	insertingCredit
	updatingDebit
	updatingCredit
	committing
	rollingBack // after the call has failed, and ended
)

// The requests of a transaction, cut where the arguments go.
var transactionRequests = [...][]string{
	opening:         {`{"type":"execute",` + control("BEGIN IMMEDIATE") + `}`},
	reading:         execute(ledger.ReadBalance, number),
	insertingEntry:  execute(ledger.InsertEntry, text, number, text),
	insertingDebit:  execute(ledger.InsertLine, number, number),
	insertingCredit: execute(ledger.InsertLine, number, number),
	updatingDebit:   execute(ledger.UpdateBalance, number, number),
	updatingCredit:  execute(ledger.UpdateBalance, number, number),
	committing:      {`{"type":"execute",` + control("COMMIT") + `},{"type":"close"}`},
	rollingBack:     {`{"type":"execute",` + control("ROLLBACK") + `},{"type":"close"}`},
}

func execute(sql string, args ...string) []string {
	return strings.Split(`{"type":"execute",`+statement(sql, args...)+`}`, "@")
}

func statement(sql string, args ...string) string {
	return `"stmt":{"sql":"` + sql + `","args":[` + strings.Join(args, ",") +
		`],"named_args":[],"want_rows":true}`
}

// appendStreamBody appends the body of a transaction's request, or of the end of a report's.
func appendStreamBody(b []byte, r request) []byte {
	if b = append(b, '{'); r.baton != "" {
		b = append(hrana.AppendString(append(b, `"baton":`...), r.baton), ',')
	}
	parts, p := transactionRequests[r.at], r.Posting
	b = append(append(b, `"requests":[`...), parts[0]...)
	numbers := func(args ...int64) {
		for i, n := range args {
			b = append(strconv.AppendInt(b, n, 10), parts[1+i]...)
		}
	}
	switch r.at {
	case reading:
		numbers(r.Account)
	case insertingEntry:
		b = append(p.AppendRef(b), parts[1]...)
		b = append(strconv.AppendInt(b, r.Due.UnixMilli(), 10), parts[2]...)
		b = append(p.AppendMemo(b), parts[3]...)
	case insertingDebit:
		numbers(p.Debit, p.Amount)
	case insertingCredit:
		numbers(p.Credit, -p.Amount)
	case updatingDebit:
		numbers(p.Amount, p.Debit)
	case updatingCredit:
		numbers(-p.Amount, p.Credit)
	}
	return append(b, "]}"...)
}

// appendReportBody appends a report. In a transaction, @libsql/client and the ORMs that use it
// hold BEGIN back, and send it in one batch with the first statement.
func appendReportBody(b []byte, c *load.Call) []byte {
	sql, args := c.Report.SQL()
	var values []string
	for _, arg := range args {
		values = append(values, strings.Replace(number, "@", fmt.Sprint(arg), 1))
	}
	stmt := statement(sql, values...)
	if c.Kind == load.Report {
		return fmt.Appendf(b, `{"requests":[{"type":"execute",%s},{"type":"close"}]}`, stmt)
	}
	return fmt.Appendf(b, `{"requests":[{"type":"batch","batch":{"steps":[{%s},`+
		`{"condition":{"type":"ok","step":0},%s}]}}]}`, control("BEGIN DEFERRED"), stmt)
}

// proceed takes the response to one request of a transaction or a report, and sends the next
// request or ends the call.
func (d *Driver) proceed(r request, status int, body []byte) {
	if r.at == rollingBack {
		return
	}
	resp, o, err := parse(status, body)
	if r.Kind.Reports() && hasCode(err, "SQLITE_INTERRUPT") { // it ran past the server's time limit
		o, err = ledger.Refused, nil
	}
	if r.baton = resp.Baton; o == ledger.OK {
		err = r.absorb(resp)
	}
	last := r.at == committing || r.Kind == load.Report
	if err == nil && o == ledger.OK && !last && r.baton == "" {
		err = errors.New("the stream was closed in a transaction")
	}
	switch {
	case err != nil:
		r.Firm.Complain(err)
		d.giveUp(r, ledger.Wrong)
	case o != ledger.OK:
		d.giveUp(r, o)
	case last:
		r.End(ledger.OK, 0)
	case r.Kind == load.DeferredReport:
		d.send(request{Call: r.Call, route: r.route, baton: r.baton, at: committing})
	default:
		d.send(request{Call: r.Call, route: r.route, baton: r.baton, at: r.at + 1})
	}
}

// absorb hands the call what a response without an error has for it.
func (r request) absorb(resp hrana.Response) error {
	var result *hrana.Result
	if len(resp.Answers) > 0 {
		a := resp.Answers[0]
		if result = a.Result; len(a.StepResults) == 2 {
			result = a.StepResults[1]
		}
	}
	switch {
	case result == nil:
		return errors.New("a statement got neither a result nor an error")
	case r.at == reading:
		balance, ok := onlyValue(resp)
		if !ok || balance.Type != hrana.Integer {
			return errors.New("a transaction's read returned no balance")
		}
		r.Saw(balance.Int)
	case r.at == opening && r.Kind.Reports():
		for _, row := range result.Rows {
			if len(row) != 3 || row[0].Type != hrana.Integer || row[1].Type != hrana.Integer ||
				row[2].Type != hrana.Integer {
				return fmt.Errorf("a row of a %v is not three integers: %v", r.Report.Kind, row)
			}
			r.Answer.AddRow([3]int64{row[0].Int, row[1].Int, row[2].Int})
		}
	}
	return nil
}

// giveUp ends a call that failed, and rolls back any transaction of its, as a client would.
func (d *Driver) giveUp(r request, o ledger.Outcome) {
	if r.at == rollingBack {
		return
	}
	// Whatever became of this request, a transaction that is never sent COMMIT must not commit.
	if r.Kind == load.Transaction && r.at != committing && o == ledger.Unknown {
		o = ledger.Refused
	}
	if r.baton != "" {
		rollback := &load.Call{Kind: load.Transaction, Due: time.Now(), Avoid: r.Avoid}
		d.send(request{Call: rollback, route: r.route, baton: r.baton, at: rollingBack})
	}
	r.End(o, 0)
}
