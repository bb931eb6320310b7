package console

import (
	"errors"
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestRowsAreBrowsedAndACommitIsRevertedInTheConsole(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	exec := func(statements ...string) error {
		_, err := n.Exec("acme", statements...)
		return err
	}
	err := errors.Join(n.Create("acme", nil), exec(`CREATE TABLE "<b>""t"(id INTEGER PRIMARY KEY, memo)`,
		`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) INSERT INTO "<b>""t" SELECT i, 'rent ' || i FROM n LIMIT 60`))
	if err != nil {
		t.Fatal(err)
	}
	p := open(t, c, n.URL+"/#acme")
	p.sees("#commits", "feed is off")
	p.use("#table:has(option + option)", `e.selectedIndex = 1, e.dispatchEvent(new Event("change"))`)
	p.sees("#rows", "Rows 1 to 50.")
	p.click("#later-rows")
	p.sees("#rows", "rent 60")

	err = errors.Join(n.Admin(http.MethodPut, "/v1/databases/acme/feed", nil, nil), exec(`UPDATE "<b>""t" SET memo = '<i>' WHERE id = 60`))
	if err != nil {
		t.Fatal(err)
	}
	p.click("#refresh-commits")
	p.sees("#commits", `update <b>"t [id=60] memo="rent 60" → "<i>"`)
	p.click("#commits button")
	p.fill("#question input", "acme\r")
	p.sees("#commits-note", "Reverted.")
	p.sees("#commits", `memo="<i>" → "rent 60"`)
	p.screenshot("rows")
}
