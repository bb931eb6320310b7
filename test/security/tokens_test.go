package security

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/test/harness"
)

const confidential = "the-combination-is-1234"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// start returns a cluster with two tenants, of whom victim has something to hide.
func start(t *testing.T) *harness.Cluster {
	c := harness.Start(t, harness.Options{Secure: true})
	create(t, c, "victim")
	create(t, c, "thief")
	must(c.Nodes[0].Exec("victim", "INSERT INTO t VALUES ('"+confidential+"')"))
	return c
}

func create(t *testing.T, c *harness.Cluster, name string) {
	t.Helper()
	if err := c.Nodes[0].Create(name, nil); err != nil {
		t.Fatal(err)
	}
	must(c.Nodes[0].Exec(name, "CREATE TABLE t(v)"))
}

func as(n *harness.Node, token string) harness.Client {
	return harness.Client{URL: n.URL, Token: token}
}

func foreignSecret(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "secret")
	must(harness.Command(t, "secret", path).Output())
	return path
}

// send sends a request such as "GET /metrics". A body of unknown length takes the server's general
// path, and one of known length its fast one.
func send(n *harness.Node, token, request string, body io.Reader) (status int, response string) {
	method, path, _ := strings.Cut(request, " ")
	r := must(http.NewRequest(method, n.URL+path, body))
	r.Close = true
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	resp := must(http.DefaultTransport.RoundTrip(r))
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

const readAll = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT * FROM t"}},` +
	`{"type":"close"}]}`

// expectRead reads a database at every node and by every way in, and expects one status.
func expectRead(t *testing.T, c *harness.Cluster, token, database string, want int) {
	t.Helper()
	const cursor = `{"batch":{"steps":[{"stmt":{"sql":"SELECT * FROM t"}}]}}`
	for _, n := range c.Nodes {
		for _, way := range []struct {
			endpoint string
			body     io.Reader
		}{
			{"v2/pipeline", strings.NewReader(readAll)},
			{"v3/pipeline", io.MultiReader(strings.NewReader(readAll))},
			{"v3/cursor", strings.NewReader(cursor)},
		} {
			status, body := send(n, token, "POST /db/"+database+"/"+way.endpoint, way.body)
			if status != want || (want == 200) != strings.Contains(body, `"cols"`) {
				t.Errorf("%s %s: got %d %s, want %d", n, way.endpoint, status, body, want)
			}
		}
		if s := openSocket(t, n, token, database); s.reads() != (want == 200) {
			t.Errorf("%s: a WebSocket does not agree with status %d", n, want)
		}
	}
}

type socket struct {
	ctx  context.Context
	conn *websocket.Conn
}

func openSocket(t *testing.T, n *harness.Node, token, database string) socket {
	return openSocketWith(t, nil, n.URL, token, database)
}

func openSocketWith(t *testing.T, client *http.Client, url, token, database string) socket {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	t.Cleanup(cancel)
	options := &websocket.DialOptions{Subprotocols: []string{"hrana3"}, HTTPClient: client}
	conn, _, err := websocket.Dial(ctx, url+"/db/"+database+"/", options)
	if err != nil {
		return socket{}
	}
	t.Cleanup(func() { conn.CloseNow() })
	s := socket{ctx, conn}
	s.exchange(fmt.Sprintf(`{"type":"hello","jwt":%q}`, token))
	s.exchange(`{"type":"request","request_id":1,"request":{"type":"open_stream","stream_id":1}}`)
	return s
}

func (s socket) exchange(message string) string {
	s.conn.Write(s.ctx, websocket.MessageText, []byte(message))
	_, reply, _ := s.conn.Read(s.ctx)
	return string(reply)
}

func (s socket) reads() bool {
	const request = `{"type":"request","request_id":2,"request":` +
		`{"type":"execute","stream_id":1,"stmt":{"sql":"SELECT * FROM t"}}}`
	return s.conn != nil && strings.Contains(s.exchange(request), `"cols"`)
}

func TestOnlyItsOwnTokenOpensADatabase(t *testing.T) {
	c := start(t)
	own, thief := c.IssueToken("victim"), c.IssueToken("thief")
	expectRead(t, c, own, "victim", 200)
	expectRead(t, c, thief, "victim", 403)
	expectRead(t, c, thief, "no-such-database", 403) // the same, so names cannot be probed

	encode := base64.RawURLEncoding.EncodeToString
	ours, theirs := strings.Split(thief, "."), strings.Split(own, ".")
	foreign := harness.Command(t, "token", "--secret-file", foreignSecret(t), "--admin")
	brief := c.IssueToken("victim", "--ttl", "1s")
	c.Eventually("the token expires", func() error {
		if _, err := as(c.Nodes[0], brief).Exec("victim", "SELECT 1"); harness.Status(err) != 401 {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
	for name, token := range map[string]string{
		"none":           "",
		"garbage":        "a.b.c",
		"expired":        brief,
		"another secret": strings.TrimSpace(string(must(foreign.Output()))),
		"claims swapped": ours[0] + "." + theirs[1] + "." + ours[2],
		"unsigned":       encode([]byte(`{"alg":"none"}`)) + "." + theirs[1] + ".",
		"truncated":      own[:len(own)-4],
	} {
		t.Run(name, func(t *testing.T) {
			expectRead(t, c, token, "victim", 401)
			expectRead(t, c, token, "no-such-database", 401)
		})
	}
}

func TestAdministrationNeedsAnAdminToken(t *testing.T) {
	c := start(t)
	own, node := c.IssueToken("victim"), c.Nodes[1].Name
	for _, request := range []string{
		"GET /v1/databases", "PUT /v1/databases/new", "GET /v1/databases/victim",
		"DELETE /v1/databases/victim", "PATCH /v1/databases/victim",
		"GET /v1/databases/victim/export", "POST /v1/databases/victim/verify",
		"POST /v1/databases/victim/revoke", "POST /v1/databases/victim/rescue",
		"POST /v1/rescue", "GET /v1/set-aside", "DELETE /v1/set-aside/" + node + "/1",
		"GET /v1/nodes", "POST /v1/nodes/" + node + "/drain", "DELETE /v1/nodes/" + node,
		"POST /v1/nodes/" + node + "/confirm",
		"POST /v1/migrations", "GET /v1/migrations/m", "GET /v1/status", "GET /v1/deadline",
		"GET /metrics", "HEAD /metrics", "GET /debug/pprof/", "GET /debug/pprof/heap",
	} {
		for token, want := range map[string]int{"": 401, own: 403} {
			if status, body := send(c.Nodes[0], token, request, nil); status != want {
				t.Errorf("%s: got %d %.200s, want %d", request, status, body, want)
			}
		}
	}
}

func TestSystemDatabasesAndOddPathsLeadNowhere(t *testing.T) {
	c := start(t)
	names := []string{"thief/../victim", "thief%2F..%2Fvictim", "victim%00", "VICTIM", "victim.db"}
	for name := range c.Nodes[0].Replicas() {
		if name != "victim" && name != "thief" {
			names = append(names, name)
		}
	}
	if len(names) == 5 {
		t.Fatal("found no system database to attack")
	}
	for _, name := range names {
		for _, request := range []string{
			"POST /db/" + name + "/v2/pipeline", "GET /v1/databases/" + name + "/export",
		} {
			for _, token := range []string{c.Token, c.IssueToken("thief")} {
				status, _ := send(c.Nodes[0], token, request, strings.NewReader(readAll))
				if status < 300 {
					t.Errorf("%s: %d", request, status)
				}
			}
		}
	}
}

func TestSQLStaysInsideItsDatabaseAndItsRights(t *testing.T) {
	c := start(t)
	loot := filepath.Join(t.TempDir(), "loot.db")
	thief, reader := c.IssueToken("thief"), c.IssueToken("victim", "--read-only")
	for _, n := range c.Nodes { // the leader, and nodes that forward
		for _, sql := range []string{
			"ATTACH '" + n.Replicas()["victim"][0] + "' AS v", "VACUUM INTO '" + loot + "'",
			"SELECT load_extension('libc.so.6')", "PRAGMA writable_schema=ON",
			"PRAGMA schema_version=1", "CREATE TEMP TABLE t(v)", "CREATE TABLE _flotilla_x(v)",
		} {
			_, err := as(n, thief).Exec("thief", sql)
			if !strings.HasPrefix(harness.Code(err), "SQL") {
				t.Errorf("%s: %v", sql, err)
			}
		}
		for _, sql := range []string{
			"DELETE FROM t", "WITH w AS (SELECT 1) DELETE FROM t RETURNING v", "DROP TABLE t",
			"PRAGMA user_version=7", "VACUUM", "ANALYZE",
		} {
			_, err := as(n, reader).Exec("victim", sql)
			if !strings.HasPrefix(harness.Code(err), "SQL") {
				t.Errorf("read-only %s: %v", sql, err)
			}
		}
	}
	if _, err := os.Stat(loot); err == nil {
		t.Error("SQL wrote a file")
	}
	if rows := must(as(c.Nodes[0], reader).Exec("victim", "SELECT v FROM t")); len(rows[0]) != 1 {
		t.Errorf("the database now holds %v", rows)
	}
}

func TestRevokedTokensStayDead(t *testing.T) {
	c := start(t)
	first, bystander := c.IssueToken("victim"), c.IssueToken("thief")
	expectRead(t, c, first, "victim", 200) // every node has it cached
	open := openSocket(t, c.Nodes[1], first, "victim")
	if err := c.Nodes[0].Admin("POST", "/v1/databases/victim/revoke", nil, nil); err != nil {
		t.Fatal(err)
	}
	second := c.IssueToken("victim")
	if open.reads() {
		t.Error("a WebSocket outlived its token")
	}
	expectRead(t, c, first, "victim", 401)
	expectRead(t, c, bystander, "thief", 200)

	harness.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	c.WaitReady()
	c.Eventually("the database is back", func() error { return c.Nodes[0].Healthy("victim") })
	expectRead(t, c, first, "victim", 401)
	expectRead(t, c, second, "victim", 200)

	if err := c.Nodes[0].Delete("victim"); err != nil {
		t.Fatal(err)
	}
	create(t, c, "victim")
	expectRead(t, c, second, "victim", 401)
	expectRead(t, c, c.IssueToken("victim"), "victim", 200)
}

func TestBatonsCannotBeForgedOrMoved(t *testing.T) {
	c := start(t)
	pipeline := func(token, database string, baton any, sql string) (int, string, string) {
		stmt := map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}}
		request := must(json.Marshal(map[string]any{"baton": baton, "requests": []any{stmt}}))
		status, body := send(c.Nodes[1], token, "POST /db/"+database+"/v3/pipeline",
			strings.NewReader(string(request)))
		var response struct{ Baton string }
		json.Unmarshal([]byte(body), &response)
		return status, response.Baton, body
	}
	_, baton, _ := pipeline(c.Token, "thief", nil, "SELECT 1")
	if status, _, body := pipeline(c.Token, "victim", baton, "SELECT 1"); status != 400 {
		t.Errorf("another database's baton: %d %s", status, body)
	}
	if status, _, body := pipeline("", "thief", baton, "SELECT 1"); status != 401 {
		t.Errorf("a baton without a token: %d %s", status, body)
	}
	for i := range baton {
		forged := baton[:i] + string(baton[i]^1) + baton[i+1:]
		if status, _, body := pipeline(c.Token, "thief", forged, "SELECT 1"); status != 400 {
			t.Errorf("changed at %d: %d %s", i, status, body)
		}
	}
	reader := c.IssueToken("victim", "--read-only")
	for _, opening := range []string{"SELECT 1", "BEGIN IMMEDIATE"} {
		_, baton, _ = pipeline(c.Token, "victim", nil, opening)
		_, _, body := pipeline(reader, "victim", baton, "DELETE FROM t")
		if !strings.Contains(body, `"error"`) {
			t.Errorf("after %s, a writer's baton lent its rights: %s", opening, body)
		}
	}
}

func TestLogsAndMetricsKeepNoSecrets(t *testing.T) {
	c := start(t)
	token := c.IssueToken("thief")
	expectRead(t, c, token, "victim", 403)
	expectRead(t, c, token+"x", "victim", 401)
	for _, n := range c.Nodes {
		n.Exec("victim", "INSERT INTO nowhere VALUES ('"+confidential+"')")
		send(n, c.Token, "POST /db/victim/v2/pipeline", strings.NewReader(`{"`+confidential))
	}
	var said string
	for _, n := range c.Nodes {
		_, metrics := send(n, c.Token, "GET /metrics", nil)
		said += metrics
	}
	harness.Stop(c.Nodes...)
	for _, n := range c.Nodes {
		said += n.Log()
	}
	secret := strings.TrimSpace(string(must(os.ReadFile(c.SecretFile))))
	for _, private := range []string{confidential, token, c.Token, secret} {
		if strings.Contains(said, private) {
			t.Errorf("%s was given away", private)
		}
	}
}
