package security

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func serviceToken(t *testing.T, n *harness.Node, flags ...string) string {
	t.Helper()
	command := n.Command(t, append([]string{"token", "create", "--scope", "sql"}, flags...)...)
	return strings.TrimSpace(string(must(command.Output())))
}

func refused(t *testing.T, c harness.Client, database, sql, why string) {
	t.Helper()
	if _, err := c.Exec(database, sql); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("%s, on %s at %s: %v, want %q", sql, database, c.URL, err, why)
	}
}

// Each check is made at every node, so also where the call is forwarded.
func TestAServiceToken(t *testing.T) {
	t.Parallel()
	c := start(t)
	first := c.Nodes[0]
	writer, reader := serviceToken(t, first, "--match", "ACME-*, thief", "--no-ddl"), serviceToken(t, first, "--read-only")
	for _, name := range []string{"aaa", "acme-1", "acme-2", "beta"} {
		create(t, c, name)
	}

	t.Run("reaches only its pattern", func(t *testing.T) {
		for _, n := range c.Nodes {
			must(as(n, writer).Exec("acme-1", "INSERT INTO t VALUES (1)", "ANALYZE", "PRAGMA user_version"))
			must(as(n, reader).Exec("victim", "SELECT * FROM t"))
			refused(t, as(n, reader), "victim", "DELETE FROM t", "READONLY")
			refused(t, as(n, writer), "victim", "SELECT * FROM t", "403")
			refused(t, as(n, writer), "acme", "SELECT 1", "403") // and not that there is none
		}
	})

	t.Run("changes no schema", func(t *testing.T) {
		must(first.Exec("acme-2", "CREATE INDEX i ON t(v)", "CREATE TRIGGER audit AFTER DELETE ON t BEGIN SELECT 1; END"))
		for _, n := range c.Nodes {
			for _, sql := range []string{
				"CREATE TABLE u(v)", "CREATE TABLE u AS SELECT 1", "/* a */ drop table t", "\ufeffDROP INDEX i", "DROP TRIGGER audit",
				"ALTER TABLE t ADD w", "ALTER TABLE t RENAME TO u", "ALTER TABLE t ALTER COLUMN v TO v TEXT", "CREATE VIEW w AS SELECT 1",
				"CREATE VIRTUAL TABLE f USING fts5(v)", "PRAGMA user_version = 7", "PRAGMA main.Application_ID(7)",
			} {
				refused(t, as(n, writer), "acme-2", sql, "may not change the schema")
				script := fmt.Sprintf(`{"requests":[{"type":"sequence","sql":%s}]}`, must(json.Marshal("SELECT 1;"+sql)))
				if _, body := send(n, writer, "POST /db/acme-2/v3/pipeline", strings.NewReader(script)); !strings.Contains(body, "may not change") {
					t.Errorf("%s, in a script: %s", sql, body)
				}
			}
		}
		must(as(first, serviceToken(t, first)).Exec("acme-2", "DROP INDEX i"))
	})

	t.Run("lists only its pattern", func(t *testing.T) {
		var names []string
		for after := ""; ; {
			var page struct {
				Databases []struct{ Name string }
				Next      string
			}
			must(0, as(first, writer).Admin(http.MethodGet, "/v1/databases?limit=1&after="+after, nil, &page))
			names = append(names, page.Databases[0].Name, page.Next)
			if after = page.Next; after == "" {
				break
			}
		}
		if got := strings.Join(names, " "); got != "acme-1 acme-1 acme-2 acme-2 thief " {
			t.Errorf("the pages and their cursors are %q", got)
		}
		for _, query := range []string{"sort=size", "node=" + first.Name, "state=at_risk"} {
			if status, body := send(first, writer, "GET /v1/databases?"+query, nil); status != http.StatusBadRequest {
				t.Errorf("%s: %d %s", query, status, body)
			}
		}
		read := as(first, writer).Command(t, "sql", "--all", "--match", "*-?,victim", "--format", "csv", "SELECT count(*) n FROM t")
		if out := string(must(read.Output())); out != "database,n\nacme-1,3\nacme-2,0\n" {
			t.Errorf("sql --all prints %q", out)
		}
	})

	t.Run("is suspended with the database", func(t *testing.T) {
		admin(t, first, "POST /v1/databases/thief/suspend", nil, nil)
		for _, n := range c.Nodes {
			refused(t, as(n, writer), "thief", "SELECT 1", "DATABASE_SUSPENDED")
			refused(t, as(n, reader), "thief", "SELECT 1", "DATABASE_SUSPENDED")
		}
	})

	for _, body := range []string{
		`{"scope": "sql", "match": ""}`, `{"scope": "sql", "match": "a,"}`, `{"scope": "sql", "match": "a/%"}`,
		`{"scope": "feed", "no_ddl": true}`, `{"scope": "observe", "subject": "a", "match": "a"}`, `{"scope": "admin", "subject": "a", "no_ddl": true}`,
		fmt.Sprintf(`{"scope": "sql", "subject": %q, "match": %q}`, strings.Repeat("<", 80), strings.Repeat("a", 200)),
	} {
		if status, answer := send(first, c.Token, "POST /v1/tokens", strings.NewReader(body)); status != http.StatusBadRequest {
			t.Errorf("%s: %d %s", body, status, answer)
		}
	}
}
