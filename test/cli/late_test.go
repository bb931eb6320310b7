package cli

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// proxyTo serves a handler that decides how to forward each request to a node.
func proxyTo(t *testing.T, n *harness.Node,
	handle func(forward http.Handler, w http.ResponseWriter, r *http.Request)) string {
	target, err := url.Parse(n.URL)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) { handle(forward, w, r) }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestLateRequestsSlowWritesAndCutAnswers(t *testing.T) {
	t.Parallel() // it mostly waits
	o := operator{t, harness.Start(t, harness.Options{Secure: true}).Nodes[0]}
	for name, test := range map[string]func(operator){
		"a late change spares a new database":   lateChanges,
		"a late creation brings nothing back":   lateCreations,
		"a late hold or release undoes nothing": lateHolds,
		"a late revocation spares new tokens":   lateRevocation,
		"no write outlasts a revocation":        slowWrite,
		"an export that is cut is not whole":    cutExport,
	} {
		t.Run(name, func(t *testing.T) { test(operator{t, o.node}) })
	}
}

// delay runs a command whose first change is kept on its way. The function that it returns delivers
// that, and requires it to be refused for a reason. That is never its deadline, which is far off.
func (o operator) delay(command string) (deliver func(reason string)) {
	o.t.Helper()
	return o.delayWith(command, func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"deadline":"%d"}`, time.Now().Add(time.Hour).UnixMilli())
	})
}

// delayWith is delay with a handler for the request that asks for a deadline.
func (o operator) delayWith(command string,
	deadline func(http.Handler, http.ResponseWriter, *http.Request)) (deliver func(reason string)) {
	o.t.Helper()
	late := make(chan func(http.ResponseWriter), 1)
	paused := proxyTo(o.t, o.node, func(forward http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/deadline" {
			deadline(forward, w, r)
			return
		}
		if r.Method == http.MethodGet {
			forward.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		kept := r.Clone(o.t.Context())
		kept.Body = io.NopCloser(bytes.NewReader(body))
		late <- func(w http.ResponseWriter) { forward.ServeHTTP(w, kept) }
		panic(http.ErrAbortHandler)
	})
	o.want(4, line(command, "--url", paused), "OUTCOME_UNKNOWN")
	return func(reason string) {
		o.t.Helper()
		answer := httptest.NewRecorder()
		(<-late)(answer)
		if answer.Code != http.StatusConflict || !strings.Contains(answer.Body.String(), reason) {
			o.t.Errorf("a late %q got %d %s", command, answer.Code, answer.Body)
		}
	}
}

// These act on what they find when they arrive, so they must not outlive their command.
func TestLateRescuesRemovalsAndLimitsExpire(t *testing.T) {
	t.Parallel() // it mostly waits
	c := harness.Start(t, harness.Options{})
	o := operator{t, c.Nodes[0]}
	o.want(0, line("db create acme"))
	spare := c.Join()
	spare.Kill()
	must(t, o.node.Admin(http.MethodPost, "/v1/migrations",
		map[string]string{"name": "001_first", "sql": "SELECT 1"}, nil))
	var commands sync.WaitGroup
	for _, command := range []string{
		"db limit acme 1MiB", "db rescue acme --accept-data-loss", "db rescue --all --accept-data-loss",
		"node drain n2", "node remove " + spare.Name, "migrate --withdraw 001_first",
	} {
		commands.Go(func() { o.delayWith(command, http.Handler.ServeHTTP)("after its deadline") })
	}
	commands.Wait()
	if o.node.Admin(http.MethodPost, "/v1/rescue?deadline=", struct{}{}, nil) == nil {
		t.Error("an empty deadline passed for none")
	}
}

const nameHasPassedOn = "created or deleted since"

func lateChanges(o operator) {
	o.want(0, line("db create acme"))
	o.want(0, line("migrate --hold acme"))
	var late []func(string)
	for _, command := range []string{
		"db limit acme 1MiB", "db revoke acme", "migrate --release acme", "migrate --hold acme",
		"db rescue acme --accept-data-loss", "db delete acme --yes",
	} {
		late = append(late, o.delay(command))
	}
	must(o.t, o.node.Delete("acme"))
	o.want(0, line("db create acme"))
	for _, deliver := range late {
		deliver(nameHasPassedOn)
	}
	if o.node.Admin(http.MethodDelete, "/v1/databases/acme?id=", nil, nil) == nil {
		o.t.Error("an empty id passed for none")
	}
	o.want(0, line("db describe acme"))
}

func lateCreations(o operator) {
	file := o.t.TempDir() + "/copy.db"
	stock(o.t, file, "CREATE TABLE t (n)")
	for _, command := range []string{"db import copy " + file, "db create copy"} {
		deliver := o.delay(command)
		o.want(0, line(command))
		o.want(0, line("db delete copy --yes"))
		deliver(nameHasPassedOn)
		o.want(1, line("db describe copy"), "not found")
	}
}

func lateRevocation(o operator) {
	o.want(0, line("db create locked"))
	deliver := o.delay("db revoke locked")
	o.want(0, line("db revoke locked"))
	var issued struct{ Token string }
	must(o.t, o.node.Admin(http.MethodPost, "/v1/databases/locked/tokens", nil, &issued))
	deliver("revoked since")
	o.want(0, line("sql locked --token", issued.Token, "SELECT 1"))
}

func lateHolds(o operator) {
	deliver := o.delay("migrate --hold kept")
	o.want(0, line("migrate --release kept"))
	deliver("released")

	o.want(0, line("migrate --hold kept"))
	deliver = o.delay("migrate --release kept")
	o.want(0, line("migrate --hold kept"))
	deliver("held")
	o.want(0, line("migrate"), "kept")
}

func TestLateMigrationsAndTheirCommands(t *testing.T) {
	t.Parallel() // it mostly waits
	b := openBooks(t, harness.Start(t, harness.Options{}))
	b.want(0, line("db create acme"))

	// The transaction is rolled back for being idle, once the migration has waited behind it.
	queue := func(name string) {
		_, err := (&harness.Stream{Database: "acme"}).Run(b.node.Client, "BEGIN IMMEDIATE")
		must(t, err)
		write(t, b.migrations, name+".sql", badMigration)
		b.want(0, line("migrate --detach", b.migrations))
		time.Sleep(time.Second) // any order is allowed; this one has the job reach the database
	}
	staysAsItIs := func() {
		t.Helper()
		before := b.memos("acme")
		b.want(0, line("sql acme", "UPDATE entries SET memo = memo")) // it waits its turn
		b.wantMemos(map[string]string{"acme": before})
		b.want(0, line("sql acme", "UPDATE entries SET memo = 'old'"))
	}
	withdraw := func(name string) {
		b.want(0, line("migrate --withdraw", name))
		must(t, os.Remove(filepath.Join(b.migrations, name+".sql")))
	}
	queue("002_held")
	b.want(0, line("migrate --hold acme"))
	staysAsItIs()
	withdraw("002_held")
	b.want(0, line("migrate --release acme"))
	queue("003_withdrawn")
	withdraw("003_withdrawn")
	staysAsItIs()

	b.migrate(3, "004_wrong", "DELETE FROM missing", "paused")
	resume, skip := b.delay("migrate --resume"), b.delay("migrate --skip acme")
	b.migrate(3, "004_wrong", "DELETE FROM absent", "paused")
	resume("replaced")
	skip("replaced")

	b.want(3, line("migrate --resume"))
	skip = b.delay("migrate --skip acme")
	b.want(0, line("db delete acme --yes"))
	b.want(3, line("db create acme"), "failed migration")
	skip(nameHasPassedOn)
}

func slowWrite(o operator) {
	o.want(0, line("db create slow"))
	o.want(0, line("sql slow", "CREATE TABLE t (n)"))
	var issued struct{ Token string }
	must(o.t, o.node.Admin(http.MethodPost, "/v1/databases/slow/tokens", nil, &issued))
	const insert = `INSERT INTO t WITH s(i) AS
		(SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 5000000) SELECT max(i) FROM s`
	write := harness.Command(o.t, "sql", "slow", insert, "--url", o.node.URL, "--token", issued.Token)
	must(o.t, write.Start())
	time.Sleep(300 * time.Millisecond) // any order is allowed; this one makes them overlap
	o.want(0, line("db revoke slow"))
	file := o.t.TempDir() + "/slow.db"
	o.want(0, line("db export slow", file))
	if saved := stock(o.t, file, "SELECT count(*) FROM t"); write.Wait() == nil && saved != "1" {
		o.t.Error("a write was acknowledged, but is not in the export that followed the revocation")
	}
}

func cutExport(o operator) {
	o.want(0, line("db create cut"))
	proxy := proxyTo(o.t, o.node, func(forward http.Handler, w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/cut/export") {
			forward.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		forward.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del("Content-Length")
		fmt.Fprint(w, answer.Body.String()[:answer.Body.Len()/2])
	})
	o.want(3, line("db export --all", o.t.TempDir(), "--url", proxy), "cut short", "not complete")
}
