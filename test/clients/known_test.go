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
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

// A recorder keeps the calls with SQL that get through, less what they only hand back from an answer.
type recorder struct {
	next  http.Handler
	mu    sync.Mutex
	calls []string
}

var handedBack = regexp.MustCompile(`"baton":"[^"]*"|,"replication_index":\d+`)

func (c *recorder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"sql"`)) {
		header := r.Header.Clone()
		header.Del("Content-Length") // which has the baton's
		c.mu.Lock()
		c.calls = append(c.calls, fmt.Sprint(r.URL, header, handedBack.ReplaceAllString(string(body), "")))
		c.mu.Unlock()
	}
	c.next.ServeHTTP(w, r)
}

func (c *recorder) last(n int) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls[len(c.calls)-n:]
}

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
	seen := &recorder{next: httputil.NewSingleHostReverseProxy(target)}
	proxy := httptest.NewServer(dropping("COMMIT", dropping("ROLLBACK", seen)))
	t.Cleanup(proxy.Close)

	// A slow machine can cost the transaction its leader, and then the write is rightly refused.
	var output []byte
	c.Eventually("both writes are acknowledged", func() (err error) {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", nativeScript,
			proxy.URL+"/db/acme/?transactions=yes", c.token("acme", false))
		node.Dir = "js"
		if output, err = node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	if !strings.Contains(string(output), "true") {
		t.Errorf("inTransaction does not warn the application: %s", output)
	}
	if last := seen.last(2); last[0] != last[1] {
		t.Errorf("a server could tell the two writes apart:\n%s\n%s", last[0], last[1])
	}
	var broken error
	if countLines(t, db)["later"] == 0 {
		broken = errors.New("an acknowledged write was not committed")
	}
	knownbug.Expect(t, "native-client-stays-in-its-transaction", broken)
}

// The script is for the client's makers, and must keep showing what it says.
func TestTheNativeClientsBugHasAReproduction(t *testing.T) {
	install(t, "js")
	c := startCluster(t)
	open(t, c, "acme")
	var output []byte
	c.Eventually("the later write is acknowledged", func() error {
		node := exec.CommandContext(t.Context(), "node", "native-lost-commit.mjs",
			c.url+"/db/acme/", c.token("acme", false))
		node.Dir = "js"
		if output, _ = node.CombinedOutput(); !bytes.Contains(output, []byte("A later write succeeded")) {
			return errors.New(string(output))
		}
		return nil
	})
	var broken error
	if bytes.Contains(output, []byte("was NOT committed")) {
		broken = errors.New(string(output))
	}
	knownbug.Expect(t, "native-client-stays-in-its-transaction", broken)
}

func TestGoCommitsNoTransactionThatLacksAnUnansweredCall(t *testing.T) {
	c := startCluster(t)
	target, err := url.Parse(c.url)
	check(t, err)
	seen := &recorder{next: httputil.NewSingleHostReverseProxy(target)}
	proxy := httptest.NewServer(dropping("'dropped'", seen))
	t.Cleanup(proxy.Close)
	c.url = proxy.URL
	db := open(t, c, "acme")
	commit := func(refs ...string) []string {
		for range 5 { // a slow machine can cost one its leader
			tx, err := db.Begin()
			if err != nil {
				continue
			}
			for _, ref := range refs {
				_, _ = tx.Exec("INSERT INTO lines VALUES ('" + ref + "', 5)")
			}
			if tx.Commit() == nil {
				return seen.last(3)
			}
		}
		return nil
	}
	var broken error
	if calls := commit("debit", "dropped"); calls != nil {
		broken = fmt.Errorf("the lines are %v", countLines(t, db))
		if sound := commit("debit"); !slices.Equal(calls, sound) {
			t.Errorf("a server could tell the two transactions apart:\n%s\n%s", calls, sound)
		}
	}
	knownbug.Expect(t, "commit-after-an-unanswered-call-commits-half", broken)
}

func TestGoRunsNothingOutsideTheTransactionOfItsPool(t *testing.T) {
	db := open(t, startCluster(t), "acme")
	_, err := db.Exec("BEGIN")
	check(t, err)
	taken, err := db.Conn(t.Context()) // as by another goroutine
	check(t, err)
	defer taken.Close()
	var broken error
	if _, err := db.Exec("SELECT count(*) FROM lines"); err == nil { // a write would first wait for the lock
		broken = errors.New("a statement ran outside the transaction")
	}
	knownbug.Expect(t, "go-pool-parts-a-statement-from-its-begin", broken)
}

func TestAWriteThatThrowsForALargeIntegerIsNotCommitted(t *testing.T) {
	const script = `
import { createClient } from "@libsql/client";
await createClient({ url: process.argv[1], authToken: process.argv[2] })
  .execute("INSERT INTO lines VALUES ('large', 1) RETURNING 1 << 60");`
	install(t, "js")
	c := startCluster(t)
	db := open(t, c, "acme")
	c.Eventually("the client throws", func() error {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script, c.url+"/db/acme/", c.token("acme", false))
		node.Dir = "js"
		if output, _ := node.CombinedOutput(); !bytes.Contains(output, []byte("RangeError")) {
			return errors.New(string(output))
		}
		return nil
	})
	var broken error
	if countLines(t, db)["large"] > 0 {
		broken = errors.New("it was committed")
	}
	knownbug.Expect(t, "large-integer-throws-after-its-commit", broken)
}

// In @libsql/client, migrate() would keep the note, and batch() delete it.
func TestTheServerlessClientsMigrateKeepsTheChildrenOfADeletedRow(t *testing.T) {
	const script = `
import { createClient } from "@tursodatabase/serverless/compat";
const connect = () => createClient({ url: process.argv[1], authToken: process.argv[2] });
await connect().executeMultiple("CREATE TABLE IF NOT EXISTS entries (id INTEGER PRIMARY KEY);" +
  "CREATE TABLE IF NOT EXISTS notes (entry REFERENCES entries ON DELETE CASCADE);" +
  "INSERT OR IGNORE INTO entries VALUES (1); INSERT INTO notes VALUES (1)");
await connect().migrate(["DELETE FROM entries"]);
console.log((await connect().execute("SELECT * FROM notes")).rows.length);
await connect().batch(["DELETE FROM entries"], "write");`
	install(t, "js")
	c := startCluster(t)
	open(t, c, "acme")
	target, err := url.Parse(c.url)
	check(t, err)
	seen := &recorder{next: httputil.NewSingleHostReverseProxy(target)}
	proxy := httptest.NewServer(seen)
	t.Cleanup(proxy.Close)

	var output []byte
	c.Eventually("both deletions succeed", func() (err error) {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script, proxy.URL+"/db/acme", c.token("acme", false))
		node.Dir = "js"
		if output, err = node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	if calls := seen.last(3); calls[0] != calls[2] {
		t.Errorf("a node could tell the two apart:\n%s\n%s", calls[0], calls[2])
	}
	var broken error
	if string(output) == "0\n" {
		broken = errors.New("the note was deleted")
	}
	knownbug.Expect(t, "serverless-migrate-cascades-from-a-deleted-row", broken)
}
