package clients

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"testing"
)

// serverlessScript writes a row outside a transaction, within a sound one, and within one that has lost a call.
const serverlessScript = `
import { connect } from "@tursodatabase/serverless";
const db = connect({ url: process.argv[1], authToken: process.argv[2] });
const write = (ref) => db.exec("INSERT INTO lines VALUES ('" + ref + "', 1)");
await db.exec("DELETE FROM lines");
await write("alone");
await db.transaction(() => write("sound"))();
let wentOn;
await db.transaction(async () => {
  await write("earlier");
  await write("dropped").catch(() => {});
  wentOn = true;
  await write("later");
})().catch((error) => { if (!wentOn) throw error; });
await write("after");`

// The proxy hides its host and a prefix of the path, so that only --public-url can tell them.
func TestTheServerlessClientCommitsNoPartOfATransaction(t *testing.T) {
	install(t, "js")
	proxy := httptest.NewUnstartedServer(nil)
	t.Cleanup(proxy.Close)
	public := "http://" + proxy.Listener.Addr().String() + "/sql"
	c := startClusterWith(t, func(string) []string { return []string{"--public-url", public} })
	db := open(t, c, "acme")
	target, err := url.Parse(c.url)
	check(t, err)
	forward := http.StripPrefix("/sql", &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) },
	})
	proxy.Config.Handler = dropping("'dropped'", forward)
	proxy.Start()

	token := c.token("acme", false)
	c.Eventually("the writes are acknowledged", func() error {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", serverlessScript,
			public+"/db/acme", token)
		node.Dir = "js"
		if output, err := node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	if lines := fmt.Sprint(countLines(t, db)); lines != "map[after:1 alone:1 sound:1]" {
		t.Errorf("the lines are %s", lines)
	}
}

// dropping breaks the connection of each call that has a text.
func dropping(text string, forward http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte(text)) {
			panic(http.ErrAbortHandler)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	})
}
