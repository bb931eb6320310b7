// Package console tests the web console in a real browser, against real nodes.
package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A page is a browser tab that ends with the test.
type page struct {
	t       *testing.T
	cluster *harness.Cluster
	ctx     context.Context
}

func open(t *testing.T, c *harness.Cluster, url string) page {
	browser, err := exec.LookPath(cmp.Or(os.Getenv("FLOTILLA_TEST_BROWSER"), "chromium"))
	if err != nil {
		t.Fatalf("%v; run 'make deps', or set FLOTILLA_TEST_BROWSER", err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser),
		chromedp.WindowSize(1280, 1000), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, cancel := context.WithTimeout(context.Background(), 3*harness.Patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	p := page{t, c, ctx}
	p.do(chromedp.Navigate(url))
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// use waits until an element e is visible and enabled, and runs a script on it. It is one evaluation, so the
// page cannot replace the element in between.
func (p page) use(css, script string) {
	p.t.Helper()
	attempt := fmt.Sprintf(
		`(e => !!e?.checkVisibility() && !e.disabled && (%s, true))(document.querySelector(%q))`, script, css)
	p.cluster.Eventually(css+" can be used", func() error {
		used, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](attempt))
		if err == nil && !used {
			return errors.New("it is missing, hidden or disabled")
		}
		return err
	})
}

func (p page) click(css string) { p.t.Helper(); p.use(css, "e.click()") }

// fill types into a field, over what it held.
func (p page) fill(css, text string) {
	p.t.Helper()
	p.use(css, "e.focus(), e.select()")
	p.do(chromedp.KeyEvent(text))
}

// sees waits until an element is visible and shows a text.
func (p page) sees(css, text string) {
	p.t.Helper()
	visibleText := fmt.Sprintf(
		`(e => e?.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, css)
	p.cluster.Eventually(fmt.Sprintf("%s shows %q", css, text), func() error {
		got, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](visibleText))
		if err == nil && !strings.Contains(got, text) {
			return fmt.Errorf("it shows %q", got)
		}
		return err
	})
}

func TestConsole(t *testing.T) {
	const markup = "<img src=x onerror=alert(1)>"
	c := harness.Start(t, harness.Options{Secure: true})
	n := c.Nodes[0]
	for _, name := range []string{"acme", "bolt", "bolton"} {
		if err := n.Create(name, nil); err != nil {
			t.Fatal(err)
		}
	}
	migration := map[string]string{
		"name": "notes", "sql": "CREATE TABLE notes AS SELECT '" + markup + "' AS text",
	}
	if err := n.Admin(http.MethodPost, "/v1/migrations", migration, nil); err != nil {
		t.Fatal(err)
	}

	p := open(t, c, n.URL)
	p.sees("#sign-in", "needs an admin token")
	p.fill("#token", "wrong\r")
	p.sees("#sign-in-error", "token")
	p.fill("#token", c.Token+"\r")
	p.sees("#verdict", "Nothing at risk")
	p.sees("#databases", "3")
	p.sees("#backup", "Backup off")
	p.sees("#work", "Migration notes done: 3 of 3")
	p.sees("#awake", "9 replicas, 0 awake") // although the page keeps asking

	p.fill("#search", "bolt")
	p.sees("#matches tr:last-child:not(:first-child)", "bolton")
	p.click(`#matches a[href="#bolt"]`)
	p.sees("#replicas", "leader")
	p.fill("#sql", "DELETE FROM notes")
	p.click("#run")
	p.sees("#query-note", "SQLITE_")
	p.fill("#sql", "SELECT text FROM notes")
	p.click("#run")
	p.sees("#result", markup)
	run := func(sql, note string) {
		t.Helper()
		p.fill("#sql", sql)
		const forget = `document.querySelector("#query-note").innerText = ""`
		p.do(chromedp.Evaluate[chromedp.Void](forget))
		p.click("#run")
		p.sees("#query-note", note)
	}
	run("PRAGMA foreign_keys = OFF", "Not run")
	run("/* first */ SAVEPOINT a", "Not run")
	p.click("#writes")
	run("PRAGMA foreign_keys = OFF", "0 rows")
	run("PRAGMA foreign_keys", "1 row")
	p.sees("#result td", "0")
	run("BEGIN", "0 rows")
	p.sees("#transaction", "In a transaction")
	run("DELETE FROM notes", "1 row changed")
	run("ROLLBACK", " changed in ")
	run("DELETE FROM notes", "1 row changed")

	p.click("#home")
	c.Node("n3").Kill()
	p.sees("#verdict", "n3 down · 3 databases short of a replica")
	p.sees("#node-n3", "down")
	p.sees("#findings", "flotilla db list --state at_risk")
	p.click(`#findings a[href$="at_risk"]`)
	p.sees("#list-table", "bolton")
	p.screenshot("at-risk")
	p.click("#home")
	c.Node("n2").Kill()
	p.sees("#verdict", "3 databases without a majority")
	c.Node("n2").Start()
	c.Node("n3").Start()
	p.sees("#verdict", "Nothing at risk")

	n.Kill()
	p.sees("#verdict", "Lost contact")
	p.sees("#details a", "n2")
	n.Start()
	p.sees("#verdict", "Nothing at risk")
}
