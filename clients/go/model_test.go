package flotilla

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A model is a cluster in memory that keeps the promises of docs/reference/api.md, for one table. The
// statement "INSERT ?" adds its argument. A baton is "-" outside a transaction, and else has its
// number and that of its next call.
type model struct {
	mu        sync.Mutex
	rows      map[string]int
	results   map[string][]byte // by key
	txnKeys   map[string]bool
	committed map[int]bool
	open      *modelTxn
	begun     int
}

type modelTxn struct {
	id, next int
	key      string
	rows     []string
}

func newModel() *model {
	return &model{rows: map[string]int{}, results: map[string][]byte{}, txnKeys: map[string]bool{}, committed: map[int]bool{}}
}

func (m *model) failOver() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open = nil
}

func statementsOf(body []byte) (baton string, statements []hrana.Stmt, first hrana.RequestType) {
	var p hrana.Pipeline
	if err := p.Decode(body); err != nil {
		panic(err)
	}
	if r := p.Requests[0]; r.Type == hrana.Execute {
		statements = []hrana.Stmt{r.Stmt}
	}
	for _, s := range p.Requests[0].Steps {
		statements = append(statements, s.Stmt)
	}
	return string(p.Baton), statements, p.Requests[0].Type
}

// failure is the answer to a call that has failed as a whole.
func failure(code string) []byte {
	var w hrana.Writer
	w.Reset(nil, false)
	w.Fail(code, "by the model")
	w.Fail(code, "by the model")
	return w.Finish(nil)
}

// refusal is what a node says that could not take a call. It cannot know a transaction's fate.
func refusal(body []byte, code string) []byte {
	if _, statements, _ := statementsOf(body); string(statements[0].SQL) != "COMMIT" {
		return failure(code)
	}
	return bytes.ReplaceAll(failure(hrana.CodeOutcomeUnknown), []byte("by the model"), []byte(code))
}

func (m *model) serve(key string, body []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	baton, statements, requestType := statementsOf(body)
	isCommit := func(s hrana.Stmt) bool { return string(s.SQL) == "COMMIT" }
	opens := strings.HasPrefix(string(statements[0].SQL), "BEGIN") && !slices.ContainsFunc(statements, isCommit)
	var txn *modelTxn
	var id, next int
	fmt.Sscanf(baton, "%d.%d", &id, &next)
	switch mine := m.open != nil && m.open.id == id; {
	case mine && m.open.next == next:
		txn, m.open = m.open, nil
	case id != 0 && m.committed[id]:
		if !isCommit(statements[0]) {
			return failure(codeCommitted)
		}
	case id != 0:
		if mine {
			m.open = nil
		}
		return failure(hrana.CodeNotApplied)
	case opens && m.txnKeys[key]:
		return failure(hrana.CodeKeyCommitted)
	case m.results[key] != nil:
		return m.results[key]
	default:
		m.open = nil // as if it had waited for that to time out
	}
	var w hrana.Writer
	w.Reset(nil, false)
	w.Begin(requestType)
	for _, s := range statements {
		switch verb, _, _ := strings.Cut(string(s.SQL), " "); {
		case verb == "BEGIN":
			m.begun++
			if txn = (&modelTxn{id: m.begun}); opens {
				txn.key = key
			}
		case verb == "INSERT" && txn == nil:
			m.rows[s.Args[0].Text()]++
		case verb == "INSERT":
			txn.rows = append(txn.rows, s.Args[0].Text())
		case verb == "COMMIT" && txn != nil:
			for _, row := range txn.rows {
				m.rows[row]++
			}
			m.committed[txn.id], m.txnKeys[txn.key], txn = true, txn.key != "", nil
		case verb == "ROLLBACK":
			txn = nil
		}
		w.BeginStmt(nil)
		w.EndStmt(1, 1)
	}
	w.End()
	w.Autocommit(txn == nil)
	if baton = "-"; txn != nil {
		txn.next++
		m.open, baton = txn, fmt.Sprintf("%d.%d", txn.id, txn.next)
	}
	response := w.Finish([]byte(baton))
	if key != "" && !opens {
		m.results[key] = response
	}
	return response
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func respond(status int, body []byte) (*http.Response, error) {
	return &http.Response{
		StatusCode: status, Header: http.Header{"Content-Type": {"application/json"}},
		Body: io.NopCloser(bytes.NewReader(body)),
	}, nil
}

func problem(status int, code string) (*http.Response, error) {
	return respond(status, fmt.Appendf(nil, `{"code":%q,"message":%[1]q,"error":%[1]q}`, code))
}
