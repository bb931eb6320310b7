package api

import (
	"bytes"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestWhatABrowserMayHaveRepeatedIsNotToldThatItNeverRan(t *testing.T) {
	f := start(t, Options{Budget: admission.Small, Router: routerFunc(func(string, database.Call) database.Reply {
		return database.Reply{Status: database.NotApplied}
	})})
	for _, size := range []int{0, admission.Small} {
		call := `{"requests":[{"type":"sequence","sql":"DELETE FROM t` + strings.Repeat(" ", size) + `"},{"type":"close"}]}`
		for _, a := range []answer{
			f.do("POST /db/acme/v3/pipeline?"+keyParameter+"=k", text(call)),
			f.do("POST /db/acme/v3/pipeline", text(call), "Idempotency-Key", "its own", "User-Agent", "Deno/2.9.11"),
		} {
			if strings.Contains(a.body, hrana.CodeNotApplied) || !strings.Contains(a.body, hrana.CodeOutcomeUnknown) {
				t.Errorf("got %s %s", a.Status, a.body)
			}
		}
	}
}

func TestAWriteThatItsRuntimeMayRepeatIsRedirectedToAKey(t *testing.T) {
	const goDriver = "libsql-remote-go-1"
	keys := make(chan string, 1)
	f := start(t, Options{Router: routerFunc(func(_ string, c database.Call) database.Reply {
		keys <- c.Key
		return database.Reply{Status: database.NotApplied}
	})})
	for _, c := range []struct {
		version, agent, sql string
		keyed               bool
	}{
		{"", "Deno/2.9.11", "DELETE FROM t", true}, {"", "Deno/2.9.11", "SELECT 1", false}, {"", "node", "DELETE FROM t", false},
		{"", "Bun/1.2.23", "DELETE FROM t", true}, {"", "Bun/1.3.14", "DELETE FROM t", false},
		{goDriver, "Go-http-client/2.0", "DELETE FROM t", true}, {goDriver, "Go-http-client/2.0", "SELECT 1", false},
		{goDriver, "ledger/1.0", "DELETE FROM t", true}, {goDriver, "Go-http-client/1.1", "DELETE FROM t", false},
	} {
		f.do("POST /db/acme/v2/pipeline", text(`{"requests":[{"type":"sequence","sql":"`+c.sql+`"},{"type":"close"}]}`),
			"User-Agent", c.agent, workaround.VersionHeader, c.version)
		if key := <-keys; database.IsStreamKey(key) != c.keyed {
			t.Errorf("%s, %s: its key is %q", c.agent, c.sql, key)
		}
	}
}

func TestDenoIsKnownUnderAnyAgentAndAWholeTransactionGetsAKeyAtAnyURL(t *testing.T) {
	calls := make(chan database.Call, 1)
	f := start(t, Options{Router: routerFunc(func(_ string, c database.Call) database.Reply {
		calls <- database.Call{Key: c.Key, Body: bytes.Clone(c.Body)}
		return database.Reply{Status: database.NotApplied}
	})})
	deno := []string{"User-Agent", "ledger/1.0", "Accept-Language", "*"}
	send := func(path, sql string, headers ...string) database.Call {
		f.do("POST /db/acme/"+path+"v3/pipeline",
			text(`{"baton":null,"requests":[{"type":"sequence","sql":"`+sql+`"},{"type":"get_autocommit"}]}`), headers...)
		return <-calls
	}
	for _, c := range []struct {
		path, sql string
		headers   []string
		keyed     bool
	}{
		{"", "DELETE FROM t", deno, true}, {"", "DELETE FROM t", append(deno, "Sec-Fetch-Mode", "cors"), false},
		{"stream/b/", "BEGIN; DELETE FROM t; COMMIT", deno, true}, {"stream/b/", "DELETE FROM t", deno, false},
	} {
		if key := send(c.path, c.sql, c.headers...).Key; database.IsStreamKey(key) != c.keyed {
			t.Errorf("%+v: its key is %q", c, key)
		}
	}
	if got := send("", "DELETE FROM t", "Idempotency-Key", "k"); stock.Signer(got.Body) != stock.Serverless {
		t.Errorf("with a key of its own the leader gets %s", got.Body)
	}
}
