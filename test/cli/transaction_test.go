package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/test/harness"
)

// misdeliver loses a request, loses its answer or turns it away, as a comment in its SQL says.
func misdeliver(forward http.Handler, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	switch {
	case bytes.Contains(body, []byte("/*unanswered*/")):
		forward.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	case bytes.Contains(body, []byte("/*undelivered*/")):
		panic(http.ErrAbortHandler)
	case bytes.Contains(body, []byte("/*refused*/")):
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"code":"NOT_APPLIED","message":"NOT_APPLIED: busy","error":"NOT_APPLIED: busy"}`)
	case bytes.Contains(body, []byte("/*leaderless*/")):
		w.Header().Set("Content-Type", "application/json")
		w.Write(database.Failure(database.Call{Body: body}, "NOT_APPLIED", "no leader"))
	default:
		forward.ServeHTTP(w, r)
	}
}

func TestNoPartOfATransactionIsCommitted(t *testing.T) {
	t.Parallel()
	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	o.want(0, line("db create acme"))
	o.want(0, line("sql acme", "CREATE TABLE t (n)"))
	proxy := proxyTo(t, o.node, misdeliver)
	clients := map[string]func([]string) []string{
		"shell": func(statements []string) (answers []string) {
			c, err := client.New(proxy, client.Options{RetryFor: 50 * time.Millisecond})
			must(t, err)
			stream := c.Stream("acme")
			for _, sql := range statements {
				answer := "ok"
				if _, err := stream.Execute(t.Context(), sql); err != nil {
					answer = err.Error()
				}
				answers = append(answers, answer)
			}
			return answers
		},
		"console": func(statements []string) []string {
			args := []string{"testdata/console.mjs", "../../internal/console/assets/stream.js", proxy, "acme"}
			out, err := exec.Command("node", append(args, statements...)...).Output()
			must(t, err)
			return strings.Split(string(out), "\n")
		},
	}
	// Each step is a statement and part of its answer. ADD inserts a row. Where the clients differ, the console's comes before a bar.
	// The shell never commits a transaction that it has given up, so only a COMMIT leaves it in doubt.
	const unknown, lost, unanswered = "OUTCOME_UNKNOWN", "ot run", "OUTCOME_UNKNOWN|transaction is lost"
	for _, c := range []struct {
		rows  int
		steps []string
	}{
		{1, []string{"BEGIN", "ok", "ADD", "ok", "ADD /*undelivered*/", unanswered, "ADD", lost,
			"COMMIT", lost, "ROLLBACK", "ok", "ADD", "ok"}},
		{0, []string{"BEGIN", "ok", "ADD /*unanswered*/", unanswered, "END", lost, "ROLLBACK", "ok"}},
		{0, []string{"BEGIN", "ok", "ADD", "ok", "ADD /*refused*/", "NOT_APPLIED", "COMMIT", lost,
			"ROLLBACK", "ok"}},
		{0, []string{"BEGIN", "ok", "ADD", "ok", "SAVEPOINT s", "ok", "ADD /*undelivered*/", unanswered,
			"ROLLBACK TO s", "ok|" + lost, "COMMIT", lost, "ROLLBACK", "ok"}},
		{0, []string{"BEGIN", "ok", "ADD", "ok", "ROLLBACK /*undelivered*/", unknown + "|ok",
			"COMMIT", lost + "|no transaction", "ROLLBACK", "ok|no transaction"}},
		{1, []string{"BEGIN", "ok", "ADD", "ok", "COMMIT /*unanswered*/", unknown,
			"COMMIT /*refused*/", unknown, "COMMIT", "ok"}},
		{1, []string{"BEGIN", "ok", "ADD", "ok", "COMMIT /*undelivered*/", unknown, "ADD", lost,
			"COMMIT", "ok"}},
		{1, []string{"BEGIN", "ok", "ADD", "ok", "COMMIT /*unanswered*/", unknown,
			"ROLLBACK /*leaderless*/", unknown, "SELECT 1", lost + "|ok", "COMMIT", "ok|no transaction"}},
		{1, []string{"SAVEPOINT s", "ok", "ADD", "ok", "RELEASE s /*unanswered*/", unknown,
			"ROLLBACK", "TRANSACTION_COMMITTED|" + unknown, "SELECT 1", "ok"}},
		{1, []string{"BEGIN", "ok", "ADD", "ok", "SELECT nothing", "SQL", "COMMIT", "ok"}},
	} {
		var statements []string
		for i := 0; i < len(c.steps); i += 2 {
			statements = append(statements, strings.Replace(c.steps[i], "ADD", "INSERT INTO t VALUES (1)", 1))
		}
		for name, run := range clients {
			answers := run(statements)
			for i := range statements {
				want, ofShell, differ := strings.Cut(c.steps[2*i+1], "|")
				if differ && name == "shell" {
					want = ofShell
				}
				if !strings.Contains(answers[i], want) {
					t.Errorf("%s, step %d of %q: got %q, want %q", name, i, statements, answers[i], want)
				}
			}
			o.want(0, line("sql acme", "SELECT 'has', count(*) FROM t; DELETE FROM t"),
				fmt.Sprint("has ", c.rows))
		}
	}
}
