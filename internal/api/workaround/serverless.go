package workaround

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// After a call without an answer, or an HTTP error, @tursodatabase/serverless forgets its baton and sends
// the rest of its transaction on a new stream. But it keeps the base_url of its last answer. So within a
// transaction that URL has the baton too, and a call that comes there without one follows a gap.

// StreamPath precedes the baton in such a URL: /db/NAME/stream/BATON/v3/pipeline.
const StreamPath = "stream/"

// maxURLBaton is more than that client's batons have, since it stores no SQL.
const maxURLBaton = 1024

const noPublicURL = "this client can stay within a transaction only if the node knows the URL under which " +
	"it is called. Start the node with --public-url, or have the proxy keep Host and set X-Forwarded-Proto"

func (t *Tracker) doServerless(v Visit) admission.Response {
	x, origin := v.Exchange, t.origin(v)
	body, cursor := x.Body, x.Kind == database.Cursor
	baton, rest, ok := cutBaton(body)
	forgot := ok && baton == nil && v.URLBaton != ""
	if forgot {
		switch intent := intentOf(x.Kind, body); {
		// A batch has a BEGIN that the application did not write, since the client believes the stream free.
		case intent.Begins() && (cursor || bytes.HasPrefix(rest, []byte(`,"requests":[{"type":"sequence"`))):
			t.rollBack(x.Grant, []byte(v.URLBaton))
			forgot = false
		default:
			body = withBaton(database.MarkGap([]byte(v.URLBaton)), rest)
			forgot = intent.First != sqlite.Rollback
		}
	}
	if origin == "" && intentOf(x.Kind, body).After.Open() {
		call := database.Call{Kind: x.Kind, Body: database.Serverless.Sign(body)}
		return t.o.Controller.AnswerUnsent(x, database.Failure(call, admission.BadRequest.Code, noPublicURL))
	}
	r := t.send(x, database.Serverless, body)
	if origin == "" || r.Problem != nil {
		return r
	}
	root := origin + "/db/" + x.Grant.Database
	switch baton = hrana.BatonOf(r.Body, cursor); {
	case database.InTransaction(baton) && len(baton) <= maxURLBaton:
		base := root + "/" + StreamPath + string(baton)
		if forgot {
			baton = nil // so that it comes back without one, and a BEGIN can set it free
		}
		r.Body = hrana.Redirect(r.Body, cursor, baton, base)
	case v.URLBaton != "":
		r.Body = hrana.Redirect(r.Body, cursor, baton, root)
	}
	return r
}

// rollBack ends a transaction that its client has given up, which would keep the next one waiting.
func (t *Tracker) rollBack(grant admission.Grant, baton []byte) {
	r := t.o.Controller.Do(&admission.Exchange{Grant: grant, Kind: database.PipelineV3, Body: closeCall(baton)})
	r.Hold.Release()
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

// origin returns what precedes /db/ in the client's URL, or "" if that cannot be told. A wrong guess
// would send its token elsewhere, or unencrypted.
func (t *Tracker) origin(v Visit) string {
	if t.o.PublicURL != "" {
		return strings.TrimRight(t.o.PublicURL, "/")
	}
	h := v.Request.Header
	host, scheme := cmp.Or(h.Get("X-Forwarded-Host"), v.Request.Host), h.Get("X-Forwarded-Proto")
	u := url.URL{Host: host}
	if port := h.Get("X-Forwarded-Port"); port != "" && u.Port() == "" {
		host += ":" + port
	}
	ownAddress := v.Conn != nil && host == v.Conn.LocalAddr().String()
	switch proxied := showsProxy(v.Request); {
	case host == "" || strings.ContainsAny(host, ", /@?#") || h["X-Forwarded-Prefix"] != nil:
	case proxied && ownAddress && h["X-Forwarded-Host"] == nil: // the proxy has put it in place of its own
	case scheme == "http" || scheme == "https":
		return scheme + "://" + host
	case t.o.TLS:
		return "https://" + host
	case u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback(),
		ownAddress && !t.o.Controller.Secure():
		return "http://" + host
	}
	return ""
}

// SharedOrigin returns what precedes /db/ in a URL that does not depend on this node, or "" if a request shows none.
// own is the node's address for clients.
func (t *Tracker) SharedOrigin(v Visit, own string) string {
	origin := t.origin(v)
	if _, host, _ := strings.Cut(origin, "://"); t.o.PublicURL == "" &&
		(host == own || v.Conn != nil && host == v.Conn.LocalAddr().String()) {
		return ""
	}
	return origin
}

func showsProxy(r *http.Request) bool {
	return !r.ProtoAtLeast(1, 1) || slices.ContainsFunc(
		[]string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-Ip"},
		func(name string) bool { return r.Header[name] != nil })
}
