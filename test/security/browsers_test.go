package security

import (
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAWebPageCannotUseAnInsecureCluster(t *testing.T) {
	c := harness.Start(t, harness.Options{Flags: []string{"--allow-host", "books.example.com"}})
	create(t, c, "victim")
	n := c.Nodes[0]
	// fetch sends what a browser would for a page whose host has come to resolve to address.
	fetch := func(host, address, request, body string) int {
		method, path, _ := strings.Cut(request, " ")
		r := must(http.NewRequest(method, "http://"+address+path, strings.NewReader(body)))
		r.Host, r.Close = host, true
		r.Header.Set("Accept-Language", "en")
		if method != "GET" {
			r.Header.Set("Origin", "http://"+host)
		}
		response := must(http.DefaultTransport.RoundTrip(r))
		response.Body.Close()
		return response.StatusCode
	}
	for request, body := range map[string]string{
		"POST /db/victim/v2/pipeline": readAll, "GET /v1/databases/victim/export": "",
	} {
		for host, want := range map[string]int{
			"evil.example:8080": 403, "books.example.com": 200, n.HTTP: 200,
		} {
			if status := fetch(host, n.HTTP, request, body); status != want {
				t.Errorf("%s at %s: got %d, want %d", request, host, status, want)
			}
		}
	}
	const phantom = `{"name":"phantom","peer":"127.0.0.1:1","http":"evil.example:80"}`
	if status := fetch("evil.example", n.Peer, "POST /cluster/v1/join", phantom); status != 403 {
		t.Errorf("joining through the peer port: %d", status)
	}
}
