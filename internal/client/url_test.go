package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestANewDatabaseIsNamedByThePublicURL(t *testing.T) {
	const public, atNode = "https://db.example.com/db/acme/", "http://n2.internal/db/acme/"
	for _, told := range []string{public, atNode} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"name":"acme","id":"1","url":%q,"node_url":%q}`, told, atNode)
		}))
		defer server.Close()
		c, err := New(server.URL, Options{})
		if err == nil {
			err = c.Create(t.Context(), "acme")
		}
		if err != nil {
			t.Fatal(err)
		}
		want := map[string]string{public: public, atNode: server.URL + "/db/acme/"}[told]
		if got := c.URL("acme"); got != want {
			t.Errorf("told %s, it gives %s; want %s", told, got, want)
		}
	}
}
