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

// On a file, this program's INSERT joins the transaction, and is rolled back.
func TestGoRunsNothingOutsideTheTransactionOfItsPool(t *testing.T) {
	c := startCluster(t)
	db := open(t, c, "acme")
	c.Eventually("it begins", func() error { _, err := db.Exec("BEGIN"); return err })
	c.Eventually("the refusals end", func() error { _, err := db.Exec("INSERT INTO lines VALUES ('undone', 1)"); return err })
	_, _ = db.Exec("ROLLBACK")
	var broken error
	if countLines(t, db)["undone"] > 0 {
		broken = errors.New("a write that was sent again has committed outside the transaction")
	}
	knownbug.Expect(t, "go-pool-parts-a-statement-from-its-begin", broken)
}
