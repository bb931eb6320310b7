package workaround

import (
	"net/http/httptest"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
)

func TestOriginIsKnownOrEmpty(t *testing.T) {
	const proto = "X-Forwarded-Proto"
	for _, c := range []struct {
		o       Options
		host    string
		headers []string
		want    string
	}{
		{Options{PublicURL: "https://a.example/sql/"}, "b.example", nil, "https://a.example/sql"},
		{Options{TLS: true}, "a.example:8080", nil, "https://a.example:8080"},
		{Options{}, "[::1]:8080", nil, "http://[::1]:8080"},
		{Options{}, "a.example", nil, ""},
		{Options{}, "localhost", []string{"Connection", "upgrade"}, ""},
		{Options{}, "localhost:8080", []string{"X-Forwarded-For", "::1"}, ""},
		{Options{}, "localhost:8080", []string{"Sec-Fetch-Mode", "cors"}, ""},
		{Options{}, "a.example", []string{proto, "https"}, "https://a.example"},
		{Options{}, "a.example", []string{proto, "https", "X-Forwarded-Port", "8443"}, "https://a.example:8443"},
		{Options{}, "inner", []string{proto, "https", "X-Forwarded-Host", "a.example"}, "https://a.example"},
		{Options{}, "a.example", []string{proto, "https", "X-Forwarded-Prefix", "/sql"}, ""},
		{Options{}, "a.example", []string{proto, "https, http"}, ""},
	} {
		r := httptest.NewRequest("POST", "/", nil)
		r.Host, c.o.Controller = c.host, admission.New(admission.Options{})
		for i := 0; i < len(c.headers); i += 2 {
			r.Header.Set(c.headers[i], c.headers[i+1])
		}
		if got := New(c.o).origin(Visit{Request: r}); got != "" && c.headers != nil || got != c.want && c.headers == nil {
			t.Errorf("%s %q: a client is sent to %q", c.host, c.headers, got)
		}
		if got := New(c.o).SharedOrigin(Visit{Request: r}, ""); got != c.want {
			t.Errorf("%s %q: got %q, want %q", c.host, c.headers, got, c.want)
		}
	}
}

func TestAPublicURLNamesNoDatabase(t *testing.T) {
	for public, good := range map[string]bool{
		"": true, "https://a.example": true, "http://a.example:80/sql/": true,
		"a.example": false, "libsql://a.example": false, "https://a.example/db/acme/": false, "https://a.example?x": false,
	} {
		if err := CheckPublicURL(public); (err == nil) != good {
			t.Errorf("%q: %v", public, err)
		}
	}
}

// A program that speaks Hrana by itself must not be refused for the serverless client's sake.
func TestOtherClientsAreNotTakenForServerless(t *testing.T) {
	for _, body := range []string{
		`{"baton":null,"requests":[{"type":"execute","stmt":{"sql":"BEGIN"}},{"type":"get_autocommit"}]}`,
		`{"requests":[{"type":"sequence","sql":"BEGIN"},{"type":"get_autocommit"}]}`,
		`{"baton":null,"requests":[{"type":"sequence","sql":"BEGIN"}]}`,
	} {
		if client := Identify(nil, database.PipelineV3, []byte(body)); client != stock.AnyClient {
			t.Errorf("%s is from client %d", body, client)
		}
	}
}
