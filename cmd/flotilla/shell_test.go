package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/client"
)

func TestTheShellCommitsNothingWithoutAStatementThatItWithheld(t *testing.T) {
	for _, lines := range [][]string{
		{"BEGIN;", "INSERT INTO t VALUES ('caf\uFFFD');", "COMMIT;"},
		{"BEGIN;", "SELECT nope; INSERT INTO t VALUES (1);", "COMMIT;"},
		{"SELECT nope; BEGIN;", "INSERT INTO never VALUES (1);", "ROLLBACK;"},
	} {
		var begun atomic.Bool
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			call, autocommit := string(body), "true"
			result := `{"type":"ok","response":{"type":"execute","result":{"cols":[],"rows":[]}}}`
			if strings.Contains(call, "COMMIT") || strings.Contains(call, "never") {
				t.Errorf("of %q, the shell sent %s", lines, call)
			} else if strings.Contains(call, "nope") {
				result = `{"type":"error","error":{"code":"SQLITE_ERROR","message":"no such column"}}`
			}
			if begun.Store(begun.Load() || strings.Contains(call, "BEGIN")); begun.Load() {
				autocommit = "false"
			}
			w.Header().Set("Content-Type", "application/json")
			io.WriteString(w, `{"baton":"b","results":[`+result+
				`,{"type":"ok","response":{"type":"get_autocommit","is_autocommit":`+autocommit+`}}]}`)
		}))
		c, err := client.New(node.URL, client.Options{})
		if err != nil {
			t.Fatal(err)
		}
		s := session{shell: &shell{remote: &remote{out: io.Discard}, stream: c.Stream("db")}}
		for _, line := range lines {
			s.feed(t.Context(), line)
		}
		node.Close()
	}
}
