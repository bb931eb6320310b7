package api

import "testing"

func TestACreationReturnsTheBalancersURL(t *testing.T) {
	f := start(t, Options{})
	f.expect(f.do("PUT /v1/databases/acme", nil, "X-Forwarded-Host", "db.example.com", "X-Forwarded-Proto", "https"),
		201, `"url":"https://db.example.com/db/acme/","node_url":"http://`)
	f = start(t, Options{PublicURL: "https://example.com/sql/"})
	f.expect(f.do("PUT /v1/databases/acme", nil), 201, `"url":"https://example.com/sql/db/acme/"`)
}
