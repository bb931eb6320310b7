package clients

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

// nativeScript writes a row within a transaction, and again after that has failed.
const nativeScript = `
import Database from "libsql";
const db = new Database(process.argv[1], { authToken: process.argv[2] });
const write = () => db.exec("INSERT INTO lines VALUES ('later', 1)");
let first;
try {
  db.transaction(() => { write(); first = true; })();
} catch (error) {
  if (!first) throw error;
}
console.log(db.inTransaction);
write();`

func TestTheNativeClientsWritesAreCommittedAfterABrokenConnection(t *testing.T) {
	install(t, "js")
	c := startCluster(t)
	db := open(t, c, "acme")
	target, err := url.Parse(c.url)
	check(t, err)
	forward, baton := httputil.NewSingleHostReverseProxy(target), regexp.MustCompile(`"baton":"[^"]*"`)
	var mu sync.Mutex
	var calls []string // that got through
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("COMMIT")) || bytes.Contains(body, []byte("ROLLBACK")) {
			panic(http.ErrAbortHandler)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		mu.Lock()
		calls = append(calls, fmt.Sprint(r.URL, r.Header, baton.ReplaceAllString(string(body), "baton")))
		mu.Unlock()
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)

	// A slow machine can cost the transaction its leader, and then the write is rightly refused.
	var output []byte
	c.Eventually("both writes are acknowledged", func() (err error) {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", nativeScript,
			proxy.URL+"/db/acme/", c.token("acme", false))
		node.Dir = "js"
		if output, err = node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	if !strings.Contains(string(output), "true") {
		t.Errorf("inTransaction does not warn the application: %s", output)
	}
	mu.Lock()
	defer mu.Unlock()
	if last := calls[len(calls)-2:]; last[0] != last[1] {
		t.Errorf("a server could tell the two writes apart:\n%s\n%s", last[0], last[1])
	}
	var broken error
	if countLines(t, db)["later"] == 0 {
		broken = errors.New("an acknowledged write was not committed")
	}
	knownbug.Expect(t, "native-client-stays-in-its-transaction", broken)
}

// serverlessScript writes a row outside a transaction, and again within one that has lost a call.
const serverlessScript = `
import { connect } from "@tursodatabase/serverless";
const open = () => connect({ url: process.argv[1], authToken: process.argv[2] });
const write = (db, ref) => db.exec("INSERT INTO lines VALUES ('" + ref + "', 1)");
await open().exec("DELETE FROM lines");
await write(open(), "later");
const db = open();
let written;
await db.transaction(async () => {
  await write(db, "earlier");
  await write(db, "dropped").catch(() => {});
  await write(db, "later");
  written = true;
})().catch((error) => { if (!written) throw error; });`

func TestTheServerlessClientCommitsNoPartOfATransaction(t *testing.T) {
	install(t, "js")
	c := startCluster(t)
	db := open(t, c, "acme")
	target, err := url.Parse(c.url)
	check(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	var mu sync.Mutex
	calls := map[string]bool{} // of the later writes
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("'dropped'")) {
			panic(http.ErrAbortHandler)
		} else if bytes.Contains(body, []byte("'later'")) {
			mu.Lock()
			calls[fmt.Sprint(r.URL, r.Header, string(body))] = true
			mu.Unlock()
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)

	token := c.token("acme", false)
	c.Eventually("the writes are acknowledged", func() error {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", serverlessScript,
			proxy.URL+"/db/acme", token)
		node.Dir = "js"
		if output, err := node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	mu.Lock()
	defer mu.Unlock()
	if len(calls) != 1 {
		t.Errorf("a server could tell the two writes apart: %v", calls)
	}
	var broken error
	if lines := countLines(t, db); lines["later"] > 1 && lines["earlier"] == 0 {
		broken = errors.New("a part of a transaction was committed")
	}
	knownbug.Expect(t, "serverless-client-leaves-its-transaction", broken)
}
