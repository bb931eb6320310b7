package security

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// deleteOnce sends a keyed call whose result is the row that it deletes.
func deleteOnce(n harness.Client, database string) string {
	const call = `{"requests":[{"type":"execute","stmt":{"sql":"DELETE FROM t RETURNING v"}},{"type":"close"}]}`
	r := must(http.NewRequest("POST", n.URL+"/db/"+database+"/v2/pipeline", strings.NewReader(call)))
	r.Close = true
	r.Header.Set("Authorization", "Bearer "+n.Token)
	r.Header.Set("Idempotency-Key", "erase-1")
	resp := must(http.DefaultTransport.RoundTrip(r))
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func TestAKeyOutlivesItsResultWhichThenNobodySees(t *testing.T) {
	const lifetime = 3 * time.Second
	c := harness.Start(t, harness.Options{Secure: true, Flags: []string{"--key-lifetime", lifetime.String()}})
	n := c.Nodes[0]
	create(t, c, "victim")
	must(n.Exec("victim", "INSERT INTO t VALUES ('"+confidential+"')"))
	if first := deleteOnce(n.Client, "victim"); !strings.Contains(first, confidential) {
		t.Fatal(first)
	}
	must(n.Exec("victim", "INSERT INTO t VALUES ('later')"))
	rows := must(as(n, issue(t, n, "victim", "--read-only")).Exec("victim", "SELECT record FROM libsql_flotilla_keys"))
	if rows[0][0][0] != nil {
		t.Errorf("a read-only token reads %q", rows)
	}

	// No process that is left has timed the result.
	harness.Kill(c.Nodes...)
	time.Sleep(lifetime + time.Second)
	for _, n := range c.Nodes {
		n.Start()
	}
	c.WaitReady()
	var file []byte
	c.Eventually("the export", func() error { return n.Admin("GET", "/v1/databases/victim/export", nil, &file) })
	if bytes.Contains(file, []byte(confidential)) {
		t.Error("the deleted row is exported")
	}
	c.Eventually("the import", func() error { return n.Create("copy", file) })
	for _, name := range []string{"victim", "copy"} {
		if repeat := deleteOnce(n.Client, name); !strings.Contains(repeat, "IDEMPOTENCY_EXPIRED") {
			t.Errorf("a repeat at %s gets %s", name, repeat)
		}
		if rows := must(n.Exec(name, "SELECT v FROM t")); len(rows[0]) != 1 {
			t.Errorf("%s holds %v", name, rows)
		}
	}
}
