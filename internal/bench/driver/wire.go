package driver

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// These bodies are byte for byte what @libsql/client 0.18 sends for batch([...], "write") and
// for execute(), cut where the arguments go. JavaScript's numbers travel as floats.
var (
	postingBody = strings.Split(`{"requests":[`+
		`{"type":"store_sql","sql_id":0,"sql":"`+ledger.InsertEntry+`"},`+
		`{"type":"store_sql","sql_id":1,"sql":"`+ledger.InsertLine+`"},`+
		`{"type":"store_sql","sql_id":2,"sql":"`+ledger.UpdateBalance+`"},`+
		`{"type":"batch","batch":{"steps":[{`+control("BEGIN IMMEDIATE")+`},`+
		step(0, 0, text, number, text)+
		step(1, 1, number, number)+step(2, 1, number, number)+
		step(3, 2, number, number)+step(4, 2, number, number)+
		`{"condition":{"type":"ok","step":5},`+control("COMMIT")+`},`+
		`{"condition":{"type":"not","cond":{"type":"ok","step":6}},`+control("ROLLBACK")+`}`+
		`]}},{"type":"close"}]}`, "@")
	readBody = strings.Split(`{"requests":[{"type":"execute","stmt":{"sql":"`+ledger.ReadBalance+
		`","args":[`+number+`],"named_args":[],"want_rows":true}},{"type":"close"}]}`, "@")
)

const (
	text   = `{"type":"text","value":"@"}`
	number = `{"type":"float","value":@}`

	batchRequest = 3 // where the batch is among a posting's requests
	commitStep   = 6 // where COMMIT is among its steps
)

func control(sql string) string {
	return `"stmt":{"sql":"` + sql + `","args":[],"named_args":[],"want_rows":false}`
}

func step(after, sqlID int, args ...string) string {
	return fmt.Sprintf(`{"condition":{"type":"ok","step":%d},`+
		`"stmt":{"sql_id":%d,"args":[%s],"named_args":[],"want_rows":true}},`,
		after, sqlID, strings.Join(args, ","))
}

func appendBody(b []byte, r request) []byte {
	switch {
	case r.Kind == load.Batch:
		return appendBatchBody(b, r.Call)
	case r.Kind == load.Read:
		return append(strconv.AppendInt(append(b, readBody[0]...), r.Account, 10), readBody[1]...)
	case r.Kind.Reports() && r.at == opening:
		return appendReportBody(b, r.Call)
	}
	return appendStreamBody(b, r)
}

func appendBatchBody(b []byte, c *load.Call) []byte {
	p := c.Posting
	b = p.AppendRef(append(b, postingBody[0]...))
	b = strconv.AppendInt(append(b, postingBody[1]...), c.Due.UnixMilli(), 10)
	b = p.AppendMemo(append(b, postingBody[2]...))
	for i, n := range [...]int64{
		p.Debit, p.Amount, p.Credit, -p.Amount, // the lines
		p.Amount, p.Debit, -p.Amount, p.Credit, // the balances
	} {
		b = strconv.AppendInt(append(b, postingBody[3+i]...), n, 10)
	}
	return append(b, postingBody[len(postingBody)-1]...)
}

func requestHead(database, token string) []byte {
	head := "POST /db/" + database + "/v2/pipeline HTTP/1.1\r\ncontent-type: application/json\r\n"
	if token != "" {
		head += "authorization: Bearer " + token + "\r\n"
	}
	return []byte(head)
}

func appendRequest(b []byte, host string, r request) []byte {
	var scratch [2048]byte
	body := appendBody(scratch[:0], r)
	b = append(append(append(b, r.route.head...), "host: "...), host...)
	if r.Keyed {
		b = r.Posting.AppendRef(append(b, "\r\nidempotency-key: "...))
	}
	b = strconv.AppendInt(append(b, "\r\ncontent-length: "...), int64(len(body)), 10)
	return append(append(b, "\r\n\r\n"...), body...)
}

// parse reads any response. It is OK if it holds no error. An error means a wrong answer.
func parse(status int, body []byte) (resp hrana.Response, _ ledger.Outcome, err error) {
	switch status {
	case http.StatusOK:
	case http.StatusServiceUnavailable:
		return resp, ledger.Refused, nil
	case http.StatusBadGateway, http.StatusGatewayTimeout: // a proxy may have passed the call on
		return resp, ledger.Unknown, nil
	default:
		return resp, ledger.Wrong, fmt.Errorf("HTTP %d: %s", status, body)
	}
	if resp, err = hrana.ParseResponse(body); err == nil {
		err = firstError(resp)
	}
	switch {
	case hasCode(err, "NOT_APPLIED"), hasCode(err, "DATABASE_SUSPENDED"):
		return resp, ledger.Refused, nil
	case hasCode(err, "OUTCOME_UNKNOWN"):
		return resp, ledger.Unknown, nil
	case err != nil:
		return resp, ledger.Wrong, err
	}
	return resp, ledger.OK, nil
}

// interpret reads the outcome of a batch or a read. An error means a wrong answer.
func interpret(c *load.Call, status int, body []byte) (_ ledger.Outcome, balance int64, _ error) {
	resp, o, err := parse(status, body)
	switch a := resp.Answers; {
	case o != ledger.OK:
		return o, 0, err
	case c.Kind == load.Read:
		if v, ok := onlyValue(resp); ok && v.Type == hrana.Integer {
			return ledger.OK, v.Int, nil
		}
	case len(a) > batchRequest && len(a[batchRequest].StepResults) > commitStep:
		if a[batchRequest].StepResults[commitStep] != nil {
			return ledger.OK, 0, nil
		}
	}
	return ledger.Wrong, 0, fmt.Errorf("neither a result nor an error: %s", body)
}

// firstError returns the error that a stock client would throw.
func firstError(resp hrana.Response) error {
	for _, a := range resp.Answers {
		if a.Err != nil {
			return a.Err
		}
		for _, err := range a.StepErrors {
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func hasCode(err error, code string) bool {
	e, ok := errors.AsType[*hrana.Error](err)
	return ok && e.Code == code
}

// onlyValue returns the first value that the first request returned.
func onlyValue(resp hrana.Response) (hrana.Value, bool) {
	if len(resp.Answers) > 0 && resp.Answers[0].Result != nil {
		if rows := resp.Answers[0].Result.Rows; len(rows) > 0 && len(rows[0]) > 0 {
			return rows[0][0], true
		}
	}
	return hrana.Value{}, false
}

// sameButNumbers reports whether a and b are equal, if every run of digits counts as the same.
func sameButNumbers(a, b []byte) bool {
	digit := func(text []byte, i int) bool { return i < len(text) && text[i]-'0' < 10 }
	i, j := 0, 0
	for i < len(a) && j < len(b) {
		if digit(a, i) && digit(b, j) {
			for ; digit(a, i); i++ {
			}
			for ; digit(b, j); j++ {
			}
		} else if a[i] == b[j] {
			i, j = i+1, j+1
		} else {
			return false
		}
	}
	return i == len(a) && j == len(b)
}
