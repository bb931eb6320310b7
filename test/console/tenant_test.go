package console

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/flotilla-db/flotilla/test/harness"
)

// screenshot saves the page in the folder that FLOTILLA_TEST_SCREENSHOTS names, if it names one.
func (p page) screenshot(name string) {
	p.t.Helper()
	dir := os.Getenv("FLOTILLA_TEST_SCREENSHOTS")
	if dir == "" {
		return
	}
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, name+".png"), image, 0o644)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}

func TestARunawayTenantIsFoundAndStoppedInTheConsole(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	n := c.Nodes[0]
	for _, name := range []string{"acme", "bolt", "cove"} {
		must(n.Create(name, nil))
		_, err := n.Exec(name, `CREATE TABLE "<b>entries"(id INTEGER PRIMARY KEY, memo TEXT)`,
			`CREATE INDEX by_memo ON "<b>entries"(memo)`, `INSERT INTO "<b>entries" VALUES (1, 'rent'), (2, 'tax')`)
		must(err)
	}
	must(n.Admin(http.MethodPut, "/v1/backup", map[string]string{"url": "file://" + t.TempDir()}, nil))
	var watcher struct{ Token string }
	must(n.Admin(http.MethodPost, "/v1/tokens", map[string]string{"scope": "observe", "subject": "watcher"}, &watcher))
	tenant := n.Client
	tenant.Token = c.IssueToken("bolt")

	p := open(t, c, n.URL)
	p.sees("#sign-in", "token")
	p.fill("#token", c.Token+"\r")
	p.sees("#running", "None.")
	ended := make(chan error, 1)
	go func() {
		var err error
		for !strings.Contains(fmt.Sprint(err), "an operator") && t.Context().Err() == nil { // it may time out first
			_, err = tenant.Exec("bolt", "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*), '<i>' FROM n")
		}
		ended <- err
	}()
	p.sees("#running", "'<i>' FROM n")
	p.screenshot("overview")

	p.click("#databases")
	p.sees("#list-table tr:nth-child(2)", "acme")
	p.click(`#list-orders a[href$="cpu"]`)
	p.sees("#list-table tr:nth-child(2)", "bolt")
	p.screenshot("ranking")
	p.click(`#list-table a[href="#bolt"]`)
	p.sees("#schema", `CREATE INDEX by_memo ON "<b>entries"`)
	p.sees("#usage", "Rows written")
	p.sees("#database-running", "WITH RECURSIVE")
	p.screenshot("database")
	c.Eventually("it is cancelled", func() error { // the page may show a run that has just timed out
		if len(ended) > 0 {
			return nil
		}
		p.do(chromedp.Evaluate[chromedp.Void](
			`void (e => e?.checkVisibility() && e.click())(document.querySelector("#database-running button"))`))
		return errors.New("it runs")
	})
	if err := <-ended; harness.Code(err) != "SQLITE_INTERRUPT" {
		t.Errorf("the query ended with %v", err)
	}

	p.click("#suspend")
	p.sees("#suspension", "Suspended")
	if _, err := tenant.Exec("bolt", "SELECT 1"); harness.Code(err) != "DATABASE_SUSPENDED" {
		t.Errorf("a suspended database answered %v", err)
	}
	p.click("#resume")
	p.sees("#suspend", "Suspend")
	_, err := tenant.Exec("bolt", "SELECT 1")
	must(err)
	var history struct{ Bookmark string }
	c.Eventually("it is saved", func() error {
		if err := n.Admin(http.MethodGet, "/v1/databases/bolt/history", nil, &history); err != nil || history.Bookmark != "" {
			return err
		}
		return errors.New("there is no bookmark")
	})
	_, err = tenant.Exec("bolt", "DROP INDEX by_memo")
	must(err)
	for _, act := range [][]string{
		{"#limit", "The limit is set", "5"}, {"#verify", "identical"}, {"#fork", "Created copy", "copy"},
		{"#restore", "Restored to", history.Bookmark, "bolt"}, {"#revoke", "revoked", "bolt"},
	} {
		p.click(act[0])
		for _, answer := range act[2:] {
			p.fill("#question input", answer+"\r")
		}
		p.sees("#action-note", act[1])
	}
	p.sees("#database-note", "of at most 5.0 MiB")
	p.sees("#schema", "by_memo")
	p.click("#delete")
	p.sees("#question", "Type bolt")
	p.screenshot("question")
	p.fill("#question input", "bolt\r")
	p.sees("#action-note", "Deleted.")

	p.click("#sign-out")
	p.sees("#sign-in", "token")
	p.fill("#token", watcher.Token+"\r")
	p.sees("#cluster", "1 node")
	p.click("#home")
	p.sees("#backup", "Backup ok")
	p.click(`#nodes a[href$="node=n1"]`)
	p.sees("#list-table", "cove")
	p.click(`#list-table a[href="#cove"]`)
	p.sees("#history", "UTC")
	p.sees("#schema", "runs no SQL")
	p.click("#suspend")
	p.sees("#action-note", "needs an admin token")
	p.screenshot("observer")
	for list, text := range map[string]string{
		"nodes": "Version", "backup": "of lag", "set-aside": "None.", "migrations": "None.", "moving": "None.",
	} {
		p.click("#home")
		p.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`document.querySelector("#list-table").innerText = ""; void(location.hash = "/%s")`, list)))
		p.sees("#list", text)
	}
}
