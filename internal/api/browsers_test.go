package api

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func TestBrowsersReachAnInsecureClusterOnlyUnderItsOwnNames(t *testing.T) {
	const (
		page    = "User-Agent: Mozilla/5.0|Accept-Language: en"
		nodeJS  = "User-Agent: node|Accept-Language: *|Sec-Fetch-Mode: cors"
		program = "User-Agent: curl/8"
	)
	policy := newBrowserPolicy([]string{"N1.example.com:8080"})
	for _, c := range []struct {
		method, host, headers string
		allowed               bool
	}{
		{"GET", "evil.example:8080", page, false},
		{"GET", "evil.example", "User-Agent: disguised|Accept-Language: ", false},
		{"GET", "evil.example", "Sec-Fetch-Site: same-origin|Sec-Fetch-Mode: cors", false},
		{"GET", "evil.example", "Upgrade: websocket|Origin: http://evil.example", false},
		{"POST", "evil.example:8080", "Origin: http://evil.example:8080", false},
		{"GET", "127.0.0.1.evil.example", page, false},
		{"GET", "localhost.evil.example", page, false},

		{"POST", "n1.example.com:80", "Origin: http://n1.example.com:80", true},
		{"GET", "n1.example.com.", page, true},
		{"GET", "127.0.0.1:8080", page, true},
		{"GET", "[::1]:8080", page, true},
		{"GET", "[::1]", page, true},
		{"GET", "localhost:8080", page, true},
		{"GET", "flotilla:8080", page, true},
		{"GET", "db.books.svc.cluster.local", page, true},

		{"GET", "balancer.example.com", program, true},
		{"GET", "balancer.example.com", nodeJS, true},
		{"DELETE", "balancer.example.com", page, true},
	} {
		r := httptest.NewRequest(c.method, "http://"+c.host+"/v1/databases/acme", nil)
		for header := range strings.SplitSeq(c.headers, "|") {
			name, value, _ := strings.Cut(header, ": ")
			r.Header.Set(name, value)
		}
		if p := policy.check(r); (p == nil) != c.allowed {
			t.Errorf("%s at %s with %s: %v", c.method, c.host, c.headers, p)
		}
	}
}
