package console

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A desk is a page behind a proxy that can lose answers.
type desk struct {
	page
	n *harness.Node
	// The answers are lost of the next so many requests that have this text in their URL or body.
	losing *atomic.Pointer[string]
	losses *atomic.Int32
}

func newDesk(t *testing.T, nodes int) desk {
	c := harness.Start(t, harness.Options{Nodes: nodes, Secure: true})
	d := desk{n: c.Nodes[0], losing: new(atomic.Pointer[string]), losses: new(atomic.Int32)}
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.n.HTTP})
	forward.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if text := d.losing.Load(); text != nil && strings.Contains(r.URL.Path+string(body), *text) && d.losses.Add(-1) >= 0 {
			forward.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	d.page = open(t, c, proxy.URL)
	d.fill("#token", c.Token+"\r")
	d.sees("#cluster", "node")
	return d
}

func (d desk) must(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal(err)
	}
}

func (d desk) lose(answers int32, text string) {
	d.losing.Store(&text)
	d.losses.Store(answers)
}

func (d desk) eval(script string) string {
	d.t.Helper()
	got, err := chromedp.Run(d.ctx, chromedp.Evaluate[string]("($ => String("+script+"))(css => document.querySelector(css))"))
	d.must(err)
	return got
}

func (d desk) expect(what, got, want string) {
	if d.t.Helper(); !strings.Contains(got, want) {
		d.t.Errorf("%s: got %q, want %q", what, got, want)
	}
}

func (d desk) create(name string) {
	d.must(d.n.Create(name, nil))
	d.rows(name, "CREATE TABLE t AS SELECT 1000 AS cents")
}

func (d desk) rows(name, sql string) string {
	rows, err := d.n.Exec(name, sql)
	d.must(err)
	return fmt.Sprint(rows[0])
}

func (d desk) visit(name string) {
	d.eval(fmt.Sprintf("location.hash = %q", name))
	d.sees("#database-name", name)
	d.sees("#schema", "cents")
	d.sees("#actions", "Delete")
}

// run returns the page's note on a statement that may write.
func (d desk) run(sql string) string {
	d.use("#run", "0")
	d.eval(fmt.Sprintf(`($("#writes").checked = true, $("#sql").value = %q, $("#run").click())`, sql))
	d.use("#run", "0")
	return d.eval(`$("#query-note").textContent`)
}

// act returns the page's note on an action.
func (d desk) act(button string, answers ...string) string {
	d.eval(`$("#action-note").className = ""`)
	d.click(button)
	for _, answer := range answers {
		d.fill("#question input", answer+"\r")
	}
	d.use("#action-note:is(.good, .bad)", "0")
	return d.eval(`$("#action-note").textContent`)
}

// doubleClick clicks twice where an element is now.
func (d desk) doubleClick(css string) {
	d.use(css, "e.scrollIntoView({block: 'center'})")
	var x, y float64
	fmt.Sscan(d.eval(fmt.Sprintf("(r => `${r.x + 20} ${r.y + 10}`)($(%q).getBoundingClientRect())", css)), &x, &y)
	d.do(chromedp.MouseClickXY(x, y), chromedp.Sleep(200*time.Millisecond), chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	time.Sleep(500 * time.Millisecond) // for what the second must not do
}

func TestAnActionHappensOnceAndToWhatWasShown(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 1)
	const balance, debit = "SELECT cents FROM t", "UPDATE t SET cents = cents - 100"
	var open []*harness.Stream
	for _, name := range []string{"acme", "bolt", "cove"} {
		d.create(name)
		open = append(open, &harness.Stream{Database: name})
		_, err := open[len(open)-1].Run(d.n.Client, "BEGIN", "UPDATE t SET cents = cents")
		d.must(err)
	}
	d.sees("#running", "cove")
	d.doubleClick("#running button")
	d.expect("the row under the pointer", d.eval(`$("#running a").textContent`), "acme")
	for i, s := range open {
		if _, err := s.Finish(d.n.Client, "COMMIT"); (err == nil) != (i > 0) {
			t.Errorf("after a double click on the first Cancel, transaction %d ends with %v", i, err)
		}
	}

	d.visit("acme")
	d.eval(fmt.Sprintf(`($("#writes").checked = true, $("#sql").value = %q)`, debit))
	d.doubleClick("#run")
	d.sees("#query-note", "1 row changed")
	d.expect("after a double click on Run", d.rows("acme", balance), "[[900]]")
	d.rows("acme", "UPDATE t SET cents = 900")
	d.lose(1, debit)
	want := map[bool]string{true: "[[800]]", false: "[[900]]"}[strings.Contains(d.run(debit), "1 row changed")]
	d.expect("after the browser has repeated a write", d.rows("acme", balance), want)

	d.doubleClick("#suspend")
	d.use("#action-note.good", "0")
	var state struct {
		Suspended  bool
		WritesOnly bool `json:"writes_only"`
	}
	d.must(d.n.Admin("GET", "/v1/databases/acme", nil, &state))
	d.expect("after a double click on Suspend", fmt.Sprint(state), "{true false}")
	d.lose(99, "/revoke")
	d.expect("a lost answer", d.act("#revoke", "acme"), "OUTCOME_UNKNOWN")

	d.visit("bolt")
	d.eval(`window.stale = $("#suspend-writes"), $("#action-note").className = ""`)
	d.must(d.n.Admin("POST", "/v1/databases/bolt/suspend", nil, nil))
	d.eval("stale.click()")
	d.use("#action-note:is(.good, .bad)", "0")
	d.expect("a click on an old state", d.eval(`$("#action-note").textContent`), "Not done")

	for _, first := range []string{"", balance} {
		d.visit("acme")
		if d.visit("cove"); first != "" {
			d.run(first)
		}
		d.must(d.n.Delete("cove"))
		d.create("cove")
		d.run("DELETE FROM t")
		d.expect("a later database of the name", d.rows("cove", balance), "[[1000]]")
	}
}

func TestTheQueryBoxCommitsNoPartOfATransaction(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 1)
	d.create("acme")
	d.create("bolt")
	d.visit("acme")
	d.lose(99, `"BEGIN"`)
	d.run("BEGIN")
	d.lose(0, "")
	d.expect("behind a lost BEGIN", d.run("UPDATE t SET cents = 1000"), "Not run")
	d.run("ROLLBACK")

	d.visit("bolt")
	d.run("BEGIN")
	d.run("INSERT INTO t VALUES (-5)")
	d.click("#home")
	d.use("#search", "0")
	d.visit("bolt")
	d.run("INSERT INTO t VALUES (5)")
	d.run("COMMIT")
	d.expect("after a look at the overview", d.rows("bolt", "SELECT cents FROM t"), "[[1000] [-5] [5]]")
}

func TestTheQueryBoxDropsNoTableWhoseCopyLacksRows(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 1)
	d.create("acme")
	d.rows("acme", "CREATE TABLE __new_t AS SELECT * FROM t")
	d.rows("acme", "INSERT INTO t VALUES (5)")
	d.visit("acme")
	const drop, tables = "; /* at last */ DROP TABLE t", "SELECT count(*) FROM sqlite_schema WHERE name = 't'"
	d.expect("the note", d.run(drop), "__new_t")
	d.expect("beside a copy that lacks a row", d.rows("acme", tables), "[[1]]")
	d.rows("acme", "INSERT INTO __new_t VALUES (5)")
	d.run(drop)
	d.expect("beside a whole copy", d.rows("acme", tables), "[[0]]")
}

func TestWhatTheConsoleShowsIsTrue(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 3)
	for i := range 11 {
		d.create(fmt.Sprint("firm", i))
	}
	d.must(d.n.Admin("PUT", "/v1/backup", map[string]string{"url": "file://" + t.TempDir()}, nil))
	d.fill("#search", "f")
	d.sees("#matches", "firm0")
	d.expect("a search", d.eval(`$("#matches").innerText`), "There are more")
	d.cluster.Eventually("it is saved", func() error {
		var history struct{ Ranges []any }
		if err := d.n.Admin("GET", "/v1/databases/firm0/history", nil, &history); err != nil || len(history.Ranges) > 0 {
			return err
		}
		return errors.New("there is no range")
	})

	d.visit("firm0")
	var usage struct{ Calls int }
	d.must(d.n.Admin("GET", "/v1/databases/firm0/usage", nil, &usage))
	d.expect("the usage after a look", fmt.Sprint(usage), "{1}")
	d.run("SELECT 1.0, -0.0, 'a  b' || char(10) || 'c', x'00ff', 9e999")
	d.expect("values", d.eval(`$("#result tr:last-child").innerText`), "1.0\t-0.0\ta  b\nc\tx'00ff'\t9e999")

	d.use("#history span", "0")
	from := d.eval(`$("#history span").textContent`)
	for _, want := range [][2]string{{"Restored", "[[1000]]"}, {"Left firm0 as it is", "[]"}, {"Restored", "[[1000]]"}} {
		d.rows("firm0", "DELETE FROM t")
		d.expect("a restore to "+from, d.act("#restore", from, "firm0"), want[0])
		d.expect("its rows", d.rows("firm0", "SELECT cents FROM t"), want[1])
	}

	d.eval(`($("#sql").value = "SELECT nothing", $("#run").click(), location.hash = "firm1")`)
	d.visit("firm1")
	d.use("#run", "0")
	d.expect("another database's error", d.eval(`$("#query-note").textContent || "none"`), "none")

	list := func(kind string) string {
		d.eval(fmt.Sprintf(`($("#list-note").textContent = "Loading", location.hash = "/%s")`, kind))
		d.cluster.Eventually(kind+" is loaded", func() error {
			if strings.HasPrefix(d.eval(`$("#list-note").textContent`), "Loading") {
				return errors.New("it is not")
			}
			return nil
		})
		return d.eval(`$("#list").innerText`)
	}
	d.expect("the failures of no migration", list("failures"), "None.")
	if t.Failed() {
		return // each of the rest would wait for long
	}
	d.visit("firm1")
	d.cluster.Nodes[2].Kill()
	d.sees("#replicas", "n3 unreachable")
	d.visit("firm2")
	d.sees("#usage", "incomplete")
	d.expect("with a node down", list("set-aside"), "incomplete")
	list("nodes")
	d.sees("#list-table", "down")
	d.cluster.Nodes[2].Start()
	d.sees("#list-table tr:last-child", "up")
	d.sees("#verdict", "Nothing at risk")

	d.n.Pause()
	defer d.n.Resume()
	paused := time.Now()
	if d.sees("#verdict", "Lost contact"); time.Since(paused) > 14*time.Second {
		t.Errorf("the verdict of a paused node stood for %v", time.Since(paused))
	}
}

func TestTheRefusalOfABrowsersRepeatDoesNotPassForTheActions(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 1)
	d.create("acme")
	d.visit("acme")
	d.lose(1, "/fork")
	d.expect("a lost answer", d.act("#fork", "copy"), "may have taken effect")
}
