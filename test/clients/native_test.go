package clients

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

// staleScript reads after the end of its read-only transaction was lost, and after another connection's write.
const staleScript = `
import assert from "node:assert/strict";
import Database from "libsql";
const [db, other] = [1, 2].map(() => new Database(process.argv[1], { authToken: process.argv[2] }));
const count = () => db.prepare("SELECT count(*) AS n FROM lines").get().n;
db.exec("BEGIN TRANSACTION READONLY");
const before = count();
assert.equal(count(), before);
assert.throws(() => db.exec("COMMIT"));
other.exec("INSERT INTO lines VALUES ('a', 1)");
if (count() === before) console.log("stale");
db.exec("ROLLBACK");
assert.equal(count(), before + 1);`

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
	var broken error
	if len(output) > 0 {
		broken = fmt.Errorf("the read was %s", output)
	}
	knownbug.Expect(t, "native-client-stays-in-its-transaction", broken)
}
