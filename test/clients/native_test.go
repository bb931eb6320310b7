package clients

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"testing"
)

// staleScript reads after the end of its read-only transaction would have been lost, and after another connection's write.
const staleScript = `
import assert from "node:assert/strict";
import Database from "libsql";
const [db, other] = [1, 2].map(() => new Database(process.argv[1], { authToken: process.argv[2] }));
const count = () => db.prepare("SELECT count(*) AS n FROM lines").get().n;
try {
  db.exec("BEGIN TRANSACTION READONLY");
} catch (error) {
  assert.match(error.message, /transactions=yes/);
}
const before = count();
assert.throws(() => db.exec("COMMIT"));
other.exec("INSERT INTO lines VALUES ('a', 1)");
if (count() === before) console.log("stale");`

func TestTheNativeClientReadsNothingStaleAfterALostCommit(t *testing.T) {
	install(t, "js")
	c := startCluster(t)
	open(t, c, "acme")
	target, err := url.Parse(c.url)
	check(t, err)
	proxy := httptest.NewServer(dropping("COMMIT", httputil.NewSingleHostReverseProxy(target)))
	t.Cleanup(proxy.Close)
	var output []byte
	c.Eventually("the script has run", func() (err error) { // a slow machine can cost the transaction its leader
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", staleScript,
			proxy.URL+"/db/acme/", c.token("acme", false))
		node.Dir = "js"
		if output, err = node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	if len(output) > 0 {
		t.Errorf("the read was %s", output)
	}
}
