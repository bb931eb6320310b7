package drivers

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// An op is a step of a program that every client can run. Each language has an interpreter of them.
type op struct {
	Kind string   `json:"kind"`
	Text string   `json:"text"` // SQL, a key or a URL
	List []string `json:"list"`
	Do   []op     `json:"do"`
	// Discovers lets the client of an "open" use other addresses than its URL.
	Discovers bool `json:"discovers"`
	// Milliseconds are those of a "sleep", or between the starts of a "together".
	Milliseconds int64 `json:"milliseconds"`
}

func statement(sql string) op   { return op{Kind: "statement", Text: sql} }
func script(sql ...string) op   { return op{Kind: "script", List: sql} }
func batch(sql ...string) op    { return op{Kind: "batch", List: sql} } // in a transaction, Go's is a script
func insert(v string) op        { return statement(inserting(v)) }
func inserting(v string) string { return "INSERT INTO t VALUES ('" + v + "')" }

// transact is the client's own. A plainTx begins and commits as an ORM does.
func transact(do ...op) op { return op{Kind: "transact", Do: do} }
func plainTx(do ...op) op  { return op{Kind: "tx", Do: do} }

func retry(do ...op) op               { return op{Kind: "retry", Do: do} }
func once(key string, do ...op) op    { return op{Kind: "once", Text: key, Do: do} }
func withKey(key string, do ...op) op { return op{Kind: "key", Text: key, Do: do} }

// try hides an error. together runs each op on a connection of its own, and ends when all have, with the first error.
// later runs its ops, in their context, once the outermost op has ended.
func try(do ...op) op      { return op{Kind: "try", Do: do} }
func together(do ...op) op { return op{Kind: "together", Do: do} }
func later(do ...op) op    { return op{Kind: "later", Do: do} }

// arriving is together with one client, in which each op starts so long after the last.
func arriving(gap time.Duration, do ...op) op {
	return op{Kind: "together", Milliseconds: gap.Milliseconds(), Do: do}
}

func sleep(d time.Duration) op { return op{Kind: "sleep", Milliseconds: d.Milliseconds()} }

// fail is an error of the application's.
var fail = op{Kind: "fail"}

// What an op can end with, beside the outcomes of an error in the words of the TypeScript client.
const (
	succeeded  = "ok"
	doneBefore = "done_before"
	failed     = "failed"
	notApplied = "not_applied"
	partly     = "partly_applied"
)

// An ending is an op's. Inner has those of the ops that its last run has reached.
type ending struct {
	Outcome string    `json:"outcome"`
	Message string    `json:"message"`
	Rows    []string  `json:"rows"` // the first column of a statement's
	Inner   []*ending `json:"inner"`
}

// An interpreter runs ops. Beside those above, "open" takes a database's URL and makes an empty SQLite database with the
// language's own driver, and "file" runs a statement on that.
type interpreter func(op) *ending

var interpreters = map[string]func(*testing.T) interpreter{
	"go": func(t *testing.T) interpreter { return (&goInterpreter{t: t}).serve },
	"js": func(t *testing.T) interpreter {
		buildJS(t)
		return startInterpreter(t, "node", "js/program.mjs")
	},
	"python": func(t *testing.T) interpreter {
		return startInterpreter(t, "env", "PYTHONPATH=../../clients/python", python, "-B", "python/program.py")
	},
}

// startInterpreter is for one that takes each op as a line, and prints its ending.
func startInterpreter(t *testing.T, command ...string) interpreter {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	in, out := must(cmd.StdinPipe()), json.NewDecoder(must(cmd.StdoutPipe()))
	check(t, cmd.Start())
	t.Cleanup(func() {
		in.Close()
		check(t, cmd.Wait())
	})
	return func(o op) (e *ending) {
		if err := json.NewEncoder(in).Encode(o); err != nil {
			return &ending{Message: err.Error()}
		} else if err := out.Decode(&e); err != nil {
			return &ending{Message: err.Error()}
		}
		return e
	}
}

// A stage is a new database with the table t, which an interpreter reaches through a proxy.
type stage struct {
	*testing.T
	run  interpreter
	node *harness.Node
	name string

	mu sync.Mutex
	// mishap says whether to drop a call, or else its answer.
	mishap func(body []byte) (call, answer bool)
	// intercept, if set, sees each request before its body is read, and reports whether it has answered that.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// isRestored has a node seem to say that a restore has undone each key's commit.
	isRestored atomic.Bool
}

const tableT = "CREATE TABLE t (v NOT NULL)"

func newStage(t *testing.T, c *harness.Cluster, run interpreter, schema ...string) *stage {
	s := &stage{T: t, run: run, node: c.Nodes[0], name: strings.ToLower(rand.Text())}
	create(t, c, s.name, append([]string{tableT}, schema...)...)
	proxy := httptest.NewServer(s)
	t.Cleanup(proxy.Close)
	if e := run(op{Kind: "open", Text: proxy.URL + "/db/" + s.name + "/"}); e.Outcome != succeeded {
		t.Fatal(e.Message)
	}
	return s
}

func (s *stage) setMishap(mishap func(body []byte) (call, answer bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mishap = mishap
}

func (s *stage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if intercept := s.intercept.Load(); intercept != nil && (*intercept)(w, r) {
		return
	}
	body, err := io.ReadAll(r.Body)
	var dropsCall, dropsAnswer bool
	s.mu.Lock()
	if s.mishap != nil {
		dropsCall, dropsAnswer = s.mishap(body)
	}
	s.mu.Unlock()
	if err != nil || dropsCall {
		panic(http.ErrAbortHandler)
	}
	forwarded := must(http.NewRequest(r.Method, s.node.URL+r.URL.Path, bytes.NewReader(body)))
	forwarded.Header = r.Header
	response, err := http.DefaultClient.Do(forwarded)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	if dropsAnswer {
		panic(http.ErrAbortHandler)
	}
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	answer, _ := io.ReadAll(response.Body) // the client notices if it is cut short
	if s.isRestored.Load() {
		answer = bytes.ReplaceAll(answer, []byte("KEY_COMMITTED"), []byte("KEY_UNDONE"))
	}
	_, _ = w.Write(answer)
}

const allOfT = "SELECT ifnull(group_concat(v, ' '), '') FROM (SELECT v FROM t ORDER BY v)"

// stored reads t past the client.
func (s *stage) stored() string {
	rows, err := s.node.Exec(s.name, allOfT)
	check(s, err)
	return fmt.Sprint(rows[0][0][0])
}

func show(v any) string { return string(must(json.Marshal(v))) }
