package clients

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestTheAPIsWithoutStreams(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	check(t, c.Nodes[0].Create("acme", nil))
	token, costs := c.IssueToken("acme"), regexp.MustCompile(`,"rows_read":[^}]*`)
	const insert, bad = `"INSERT INTO t VALUES (1)"`, `"INSERT INTO t VALUES (NULL)"`
	const off, on = `"PRAGMA foreign_keys = OFF"`, `"PRAGMA foreign_keys = ON"`
	list := func(queries ...string) string { return `{"statements":[` + strings.Join(queries, ",") + "]}" }
	for _, r := range []struct{ path, key, body, want string }{
		{"", "", list(`"CREATE TABLE t (v NOT NULL)"`), `200 [{"results":{"columns":[],"rows":[]}}]`},
		{"/", "", list(), "200 []"},
		{"/", "", list(`{"q":"SELECT ?, ?, ?, ?, ?, ?, -1e999","params":[9223372036854775807, 1.0, "\"é", null, true, {"base64":"AP8="}]}`),
			`"rows":[[9223372036854775807,1.0,"\"é",null,1,{"base64":"AP8"},-1e999]]`},
		{"/", "", list(`"SELECT 1"`, `{"q":"SELECT :a a, @b b UNION ALL SELECT 3, 4","params":{"@b":2,"a":1}}`), `{"columns":["a","b"],"rows":[[1,2],[3,4]]}}]`},

		// None of these may leave a row.
		{"/", "", list(insert, bad), `400 {"code":"SQLITE_CONSTRAINT"`},
		{"/", "", list(`"BEGIN"`, insert, bad, `"COMMIT"`), `400 {"code":"SQLITE_CONSTRAINT"`},
		{"/", "", list(`"BEGIN"`, insert), `400 {"code":"SQLITE_MISUSE"`},
		{"/", "", list(`"BEGIN"`), `400 {"code":"SQLITE_MISUSE"`},
		{"/", "", list(`"COMMIT"`), `400 {"code":"SQLITE_ERROR"`},
		{"/", "", list(insert, bad, `"COMMIT"`), `400 {"code":"SQLITE_ERROR"`},
		{"/", "", list(insert, `"ROLLBACK"`), `400 {"code":"SQLITE_ERROR"`},
		{"/", "", list(insert, `"BEGIN"`, insert), `400 {"code":"SQLITE_MISUSE"`},
		{"/", "", list(insert, off, insert), `400 {"code":"SQLITE_MISUSE"`},
		{"/", "", list(off, insert, bad, on), `400 {"code":"SQLITE_CONSTRAINT"`},
		{"/v1/execute", "", `{"stmt":{"sql":"ROLLBACK"}}`, `400 {"code":"SQLITE_ERROR"`},
		{"/", "", list(insert, `{"q":"SELECT ?","params":[9223372036854775808]}`), "statement 2"},
		{"/", "", list(insert, `{"q":"SELECT ?","params":["\ud83d"]}`), "surrogate"},
		{"/", "", list(insert, `{"sql":"SELECT 1"}`), `400 {"code":"BAD_REQUEST"`},
		{"/", "", list(insert, `"`+strings.Repeat(" ", 1<<20)+`"`), `413 {"code":"TOO_LARGE"`},
		{"/v1/execute", "", `{"stmt":{"sql":` + bad + `}}`, `400 {"code":"SQLITE_CONSTRAINT"`},
		{"/v1/execute", "", `{"sql":` + insert + `}`, `400 {"code":"BAD_REQUEST"`},
		{"/v1/execute", "", `{"stmt":{"sql":"PRAGMA foreign_keys = OFF"}}`, "@flotilla-db/client"},
		{"/v1/batch", "", `{"batch":{"steps":[{"stmt":{"sql":"BEGIN"}},{"stmt":{"sql":` + insert + `}}]}}`, "SQLITE_MISUSE"},

		{"/", "k", list(insert, `"SELECT last_insert_rowid()"`), `"rows":[[1]]`},
		{"/", "k", list(insert, `"SELECT last_insert_rowid()"`), `"rows":[[1]]`},
		{"/", "", list(`"SELECT last_insert_rowid()"`), "would give 0"},
		{"/", "", list(`{"q":"INSERT INTO t SELECT 2 WHERE ?1 IN (?` + strings.Repeat(",?", 20000) + `)","params":[1` + strings.Repeat(",1", 20001) + "]}"), "200 ["},
		{"/v1/batch", "", `{"batch":{"steps":[{"stmt":{"sql":` + bad + `}},{"stmt":{"sql":` + insert + `}}]}}`, `200 {"result":{"step_results":[null,{`},
		{"/v1/execute", "", `{"stmt":{"sql":"SELECT group_concat(v) FROM t"}}`, `"rows":[[{"type":"text","value":"1,2,1"}]]`},

		{"/", "", list(`"CREATE TABLE p (id PRIMARY KEY)"`, `"CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)"`,
			`"INSERT INTO p VALUES (7)"`, `"INSERT INTO c VALUES (7)"`), "200 ["},
		{"/", "", list(off, `"DELETE FROM p WHERE id = 7"`, `"INSERT INTO p VALUES (7)"`, `"SELECT p FROM c"`, on),
			`"rows":[[7]]}},{"results":{"columns":[],"rows":[]}}]`},
		// These have committed a part, and so get no 4xx.
		{"/", "", list(`"BEGIN"`, insert, `"COMMIT"`, bad), `500 {"code":"SQLITE_CONSTRAINT"`},
		{"/v1/execute", "", `{"stmt":{"sql":"INSERT OR FAIL INTO t VALUES (5), (NULL)"}}`, `"not_undone":true`},
	} {
		request, err := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/db/acme"+r.path, strings.NewReader(r.body))
		check(t, err)
		if request.Header.Set("Authorization", "Bearer "+token); r.key != "" {
			request.Header.Set("Idempotency-Key", r.key)
		}
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if got := fmt.Sprint(response.StatusCode, " ", costs.ReplaceAllString(string(body), "")); !strings.Contains(got, r.want) {
			t.Errorf("%s %.200s\n got %.400s\nwant %s", r.path, r.body, got, r.want)
		}
	}
}
