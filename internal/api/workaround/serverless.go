package workaround

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// After a call without an answer, or an HTTP error, @tursodatabase/serverless forgets its baton and sends
// the rest of its transaction on a new stream. But it keeps the base_url of its last answer. So within a
// transaction that URL has the baton too, and a call that comes there without one follows a gap.

// StreamPath precedes the baton in such a URL: /db/NAME/stream/BATON/v3/pipeline.
const StreamPath = "stream/"

// maxURLBaton is more than that client's batons have, since it stores no SQL.
const maxURLBaton = 1024

const noPublicURL = "this client can stay within a transaction only if the node knows the URL under which " +
	"it is called. Start the nodes with --public-url, or use " + stock.OwnClients

func (t *Tracker) doServerless(v Visit) admission.Response {
	x, origin := v.Exchange, t.origin(v)
	body, cursor := x.Body, x.Kind == database.Cursor
	baton, rest, ok := cutBaton(body)
	if ok && baton == nil && v.URLBaton != "" {
		baton = stream.MarkGap([]byte(v.URLBaton))
		body = withBaton(baton, rest)
	}
	x.Body = stock.Serverless.Sign(body)
	if origin == "" && intentOf(x.Kind, x.Body).Opens {
		return t.bar(x, noPublicURL)
	}
	r := t.o.Controller.Do(x)
	if origin == "" || r.Problem != nil {
		return r
	}
	root := origin + "/db/" + x.Grant.Database
	switch baton = hrana.BatonOf(r.Body, cursor); {
	case stream.InTransaction(baton) && len(baton) <= maxURLBaton:
		r.Body = hrana.Redirect(r.Body, cursor, baton, root+"/"+StreamPath+string(baton))
	case v.URLBaton != "":
		r.Body = hrana.Redirect(r.Body, cursor, baton, root)
	}
	return r
}

// CheckPublicURL says what is wrong with a value for Options.PublicURL.
func CheckPublicURL(public string) error {
	u, err := url.Parse(public)
	if public != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" ||
		u.User != nil || strings.ContainsAny(public, "?#") || strings.Contains(u.Path+"/", "/db/")) {
		return fmt.Errorf("--public-url is what precedes /db/NAME in a client's URL, such as "+
			"https://flotilla.example.com, and not %q", public)
	}
	return nil
}

// origin returns what precedes /db/ in the client's URL, or "" if that cannot be told. A wrong guess would send its
// token elsewhere, or unencrypted, and a proxy may have changed the scheme, the host, the port and the path.
func (t *Tracker) origin(v Visit) string {
	switch host := v.Request.Host; {
	case t.o.PublicURL != "":
		return strings.TrimRight(t.o.PublicURL, "/")
	case !isHost(host) || showsProxy(v.Request):
	case t.o.TLS:
		return "https://" + host
	case isLoopback(host), v.isOwn(host) && !t.o.Controller.Secure():
		return "http://" + host
	}
	return ""
}

// SharedOrigin returns what precedes /db/ in a URL that does not depend on this node, or "" if a request shows none.
// own is the node's address for clients. No client follows this one by itself, so a proxy's word will do if it keeps
// a token encrypted, or on its machine.
func (t *Tracker) SharedOrigin(v Visit, own string) string {
	origin, h := t.origin(v), v.Request.Header
	if t.o.PublicURL != "" {
		return origin
	}
	host, scheme := cmp.Or(h.Get("X-Forwarded-Host"), v.Request.Host), h.Get("X-Forwarded-Proto")
	hasPort := (&url.URL{Host: host}).Port() != ""
	if port := h.Get("X-Forwarded-Port"); port != "" && !hasPort {
		host, hasPort = host+":"+port, true
	}
	switch {
	case !isHost(host) || host == own || v.isOwn(host) || h["X-Forwarded-Prefix"] != nil:
		return ""
	case scheme == "https", scheme == "http" && (isLoopback(host) && hasPort || !t.o.Controller.Secure()):
		return scheme + "://" + host
	}
	return origin
}

func (v Visit) isOwn(host string) bool { return v.Conn != nil && host == v.Conn.LocalAddr().String() }

func isHost(host string) bool { return host != "" && !strings.ContainsAny(host, ", /@?#") }

func isLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}

// showsProxy also knows one that adds no header. It does not pass on the keep-alive that goes with Sec-Fetch-Mode
// in Node and in browsers.
func showsProxy(r *http.Request) bool {
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Forwarded-") || slices.Contains([]string{"Forwarded", "Via", "X-Real-Ip"}, name) {
			return true
		}
	}
	connection := r.Header.Get("Connection")
	return !r.ProtoAtLeast(1, 1) || r.Close ||
		!strings.EqualFold(connection, "keep-alive") && (connection != "" || r.Header["Sec-Fetch-Mode"] != nil)
}
