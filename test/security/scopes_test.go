package security

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

type scopedToken struct{ Token, ID string }

func createToken(t *testing.T, c *harness.Cluster, scope, subject string) (made scopedToken) {
	t.Helper()
	command := harness.Command(t, "token", "create", "--url", c.Nodes[0].URL, "--token", c.Token,
		"--scope", scope, "--subject", subject, "--ttl", "30d", "--json")
	if err := json.Unmarshal(must(command.Output()), &made); err != nil {
		t.Fatal(err)
	}
	return made
}

func TestEachScopeAllowsOnlyItsRequests(t *testing.T) {
	t.Parallel()
	c := start(t)
	for _, scope := range []string{"metrics", "observe", "provision", "sql", "feed", "admin"} {
		made := createToken(t, c, scope, "a service")
		for _, r := range []struct{ request, body, allowed string }{
			{"GET /metrics", "", "metrics observe"},
			{"GET /v1/status", "", "observe"},
			{"GET /v1/databases", "", "observe sql feed"},
			{"GET /v1/migrations", "", "observe"},
			{"PUT /v1/databases/" + scope, "", "provision"},
			{"GET /v1/databases/victim", "", "observe provision"},
			{"POST /v1/databases/thief/tokens", "", "provision"},
			{"GET /v1/databases/victim/export", "", "feed"},
			{"GET /db/victim/changes", "", "feed"},
			{"GET /v1/feed/changed", "", "feed"},
			{"GET /v1/databases/victim/feed", "", "observe feed"},
			{"DELETE /v1/feed", "", ""},
			{"GET /debug/pprof/heap", "", ""},
			{"POST /db/victim/v2/pipeline", readAll, "sql"},
			{"POST /v1/tokens", `{"scope": "metrics", "subject": "a"}`, ""},
			{"POST /v1/databases/thief/revoke", "", ""},
			{"DELETE /v1/databases/thief", "", ""},
		} {
			status, body := send(c.Nodes[1], made.Token, r.request, strings.NewReader(r.body))
			allowed := scope == "admin" || strings.Contains(r.allowed, scope)
			if allowed && status/100 != 2 || !allowed && status != http.StatusForbidden {
				t.Errorf("%s, %s: %d %.200s", scope, r.request, status, body)
			}
		}
		if scope == "provision" { // the commands make further requests
			for _, command := range []string{"create", "token"} {
				must(harness.Command(t, "db", command, "newcomer", "--url", c.Nodes[0].URL, "--token", made.Token).Output())
			}
		}
		if err := c.Nodes[0].Admin(http.MethodDelete, "/v1/tokens/"+made.ID, nil, nil); err != nil {
			t.Fatal(err)
		}
		c.Eventually("the token's end", func() error {
			if status, _ := send(c.Nodes[2], made.Token, "GET /metrics", nil); status != http.StatusUnauthorized {
				return fmt.Errorf("status %d", status)
			}
			return nil
		})
	}
	for _, body := range []string{
		``, `{"scope": "root", "subject": "a"}`, `{"scope": "metrics"}`, `{"subject": "a"}`,
		`{"scope": "admin", "subject": "a", "ttl": "-1h"}`, `{"scope": "admin", "subject": "a", "read_only": true}`,
	} {
		if status, answer := send(c.Nodes[0], c.Token, "POST /v1/tokens", strings.NewReader(body)); status != 400 {
			t.Errorf("%s: %d %s", body, status, answer)
		}
	}
}

func TestEachActAndEachAdminSQLCallHasOneAuditLine(t *testing.T) {
	t.Parallel()
	c := start(t)
	n, tenant := c.Nodes[1], c.IssueToken("victim")
	admin, watcher := createToken(t, c, "admin", `on call" outcome=0`), createToken(t, c, "observe", "dashboard")

	send(n, tenant, "POST /db/victim/v2/pipeline", strings.NewReader(readAll))
	send(n, watcher.Token, "GET /v1/status", nil)
	send(n, "forged", "DELETE /v1/databases/victim", nil)

	send(n, admin.Token, "POST /db/victim/v2/pipeline", strings.NewReader(readAll))
	send(n, admin.Token, "POST /db/victim/v3/pipeline", io.MultiReader(strings.NewReader(readAll)))
	send(n, admin.Token, "GET /v1/databases/victim/export", nil)
	send(n, watcher.Token, "DELETE /v1/databases/victim", nil)
	send(n, admin.Token, "DELETE /v1/tokens/"+watcher.Token, nil)
	openSocket(t, n, admin.Token, "thief").reads()

	const from = ` from=127\.[\d.]+:\d+ `
	byAdmin := `subject="on call\\" outcome=0" token_id=` + admin.ID + from
	count := func(n *harness.Node, line string) int {
		return len(regexp.MustCompile(`msg=audit .*`+line).FindAllString(n.Log(), -1))
	}
	c.Eventually("the audit lines", func() error {
		onSocket := count(n, byAdmin+`action=sql database=thief outcome=answered`)
		for line, want := range map[string]int{
			byAdmin + `action=sql database=victim outcome=answered`:                          2,
			byAdmin + `action="GET /v1/databases/victim/export" database=victim outcome=200`: 1,
			byAdmin + `action="DELETE /v1/tokens/TOKEN" outcome=404`:                         1,
			`subject=dashboard .*action="DELETE /v1/databases/victim" .*outcome=403`:         1,
			``: 5 + max(onSocket, 1),
		} {
			if got := count(n, line); got != want {
				return fmt.Errorf("%d lines match %s, want %d", got, line, want)
			}
		}
		if count(c.Nodes[0], `action="POST /v1/tokens" made=`+watcher.ID+` scope=observe for=dashboard outcome=201`) != 1 {
			return fmt.Errorf("no line names the token that was made")
		}
		return nil
	})
}

func TestOnlyAnAdminTokenSeesWhatADatabaseSaidToAMigration(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	n := c.Nodes[0]
	create(t, c, "victim")
	must(n.Exec("victim", "INSERT INTO t VALUES ('"+confidential+"')"))
	admin(t, n, "POST /v1/migrations", map[string]string{"name": "001", "sql": "UPDATE t SET v = json_extract('{}', v)"}, nil)
	const failures = "GET /v1/migrations/001/failures"
	c.Eventually("it fails", func() error {
		if _, body := send(n, c.Token, failures, nil); !strings.Contains(body, confidential) {
			return fmt.Errorf("an admin token sees %s", body)
		}
		return nil
	})
	_, body := send(n, createToken(t, c, "observe", "dashboard").Token, failures, nil)
	if strings.Contains(body, confidential) || !strings.Contains(body, "SQLITE_ERROR") {
		t.Errorf("the scope observe sees %s", body)
	}
}

func TestTheScopeProvisionImportsADirectory(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	n, dir := c.Nodes[0], t.TempDir()
	create(t, c, "victim")
	var file []byte
	admin(t, n, "GET /v1/databases/victim/export", nil, &file)
	must(0, os.WriteFile(filepath.Join(dir, "acme.db"), file, 0o600))
	provision := as(n, createToken(t, c, "provision", "sign-up").Token)
	for _, want := range []string{"Imported 1 database", "add --skip-existing"} {
		if out, _ := provision.Command(t, "db", "import", dir).CombinedOutput(); !strings.Contains(string(out), want) {
			t.Errorf("it says %s, want %q", out, want)
		}
	}
}
