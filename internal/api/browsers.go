package api

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// browserPolicy keeps the web pages that an operator visits away from an insecure cluster.
type browserPolicy struct {
	origins http.CrossOriginProtection
	hosts   []string // as hostName returns them
}

func newBrowserPolicy(hosts []string) *browserPolicy {
	p := new(browserPolicy)
	for _, host := range hosts {
		p.hosts = append(p.hosts, hostName(host))
	}
	return p
}

func (p *browserPolicy) check(r *http.Request) *admission.Problem {
	if p.origins.Check(r) != nil {
		return admission.Forbidden.Because("an insecure cluster refuses pages of other origins")
	}
	// A page can have its own name resolve to this node, and is then of the same origin.
	if host := hostName(r.Host); mayBeBrowser(r) && !p.trusts(host) {
		return admission.Forbidden.Because("an insecure cluster answers browsers only under names that "+
			"it knows; if %.100q is yours, start the nodes with --allow-host", host)
	}
	return nil
}

// trusts reports whether no stranger can serve a page under a name: it is ours, or an address, or
// one that the public DNS does not give out.
func (p *browserPolicy) trusts(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil || slices.Contains(p.hosts, host) {
		return true
	}
	dot := strings.LastIndexByte(host, '.')
	return dot < 0 || slices.Contains([]string{".localhost", ".local", ".internal"}, host[dot:])
}

// mayBeBrowser goes by headers that a page cannot make its browser leave out.
func mayBeBrowser(r *http.Request) bool {
	has := func(header string) bool { return r.Header[header] != nil }
	switch {
	case has("Origin") || has("Sec-Fetch-Site"):
		return true
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		return false // a browser would have sent Origin
	case has("Sec-Fetch-Mode"):
		return false // as Node.js does; a browser would have sent Sec-Fetch-Site with it
	}
	return has("Accept-Language") || strings.HasPrefix(r.UserAgent(), "Mozilla/")
}

// hostName returns the name or address in HOST or HOST:PORT, in one spelling.
func hostName(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return strings.ToLower(strings.TrimSuffix(strings.Trim(address, "[]"), "."))
}
