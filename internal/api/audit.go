package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
)

// isAct tells a request that changes something, or takes tenants' data out, from one that only looks. Reads of the
// change feed count as looks, but see [feedReaders].
func isAct(r *http.Request) bool {
	return !strings.HasPrefix(r.Pattern, "GET ") || len(routeScopes[r.Pattern]) == 0 || r.Pattern == exportRoute
}

// feedReaders are those whose read of a change feed is in the audit log. A consumer makes thousands a second, so a node logs
// the first of each token, address and database, and then forgets them all once an hour.
type feedReaders struct {
	mu     sync.Mutex
	logged map[feedReader]struct{}
	since  time.Time
}

type feedReader struct {
	token          auth.Identity
	host, database string
}

const (
	feedReadersLife = time.Hour
	maxFeedReaders  = 1 << 17 // beyond which they are forgotten sooner
)

func readsFeed(r *http.Request) bool { return r.Pattern == changesRoute || r.Pattern == changedRoute }

func feedReaderOf(r *http.Request) feedReader {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return feedReader{callerOf(r).who.Token, host, databaseOf(r)}
}

// lack reports whether a request is a read that is yet to be logged.
func (f *feedReaders) lack(r *http.Request, now time.Time) bool {
	if !readsFeed(r) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.since) >= feedReadersLife || len(f.logged) >= maxFeedReaders {
		f.logged, f.since = map[feedReader]struct{}{}, now
	}
	_, logged := f.logged[feedReaderOf(r)]
	return !logged
}

// add follows the line of a request that they may have lacked.
func (f *feedReaders) add(r *http.Request) {
	if readsFeed(r) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.logged[feedReaderOf(r)] = struct{}{}
	}
}

// A statusWriter notes the status of an answer.
type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// annotate adds attributes to the audit line of a request.
func annotate(r *http.Request, attributes ...any) {
	if act := callerOf(r).act; act != nil {
		act.Annotate(attributes...)
	}
}

// maxAudited bounds a field of an audit line. An act with a longer URL is refused, or its line would not show all
// that it asked for.
const maxAudited = 8 << 10

var (
	// misplacedToken finds a JWT that was put into a URL, as in place of its id.
	misplacedToken = regexp.MustCompile(`eyJ[\w-]*\.[\w.-]*`)
	urlPassword    = regexp.MustCompile(`://.*@`)
)

func forAudit(text string) string {
	return misplacedToken.ReplaceAllString(text[:min(len(text), maxAudited)], "TOKEN")
}

// actionOf returns a request's method and URL, in the one spelling that has no needless escapes.
func actionOf(r *http.Request) string {
	u := *r.URL
	u.RawPath, u.RawQuery = "", u.Query().Encode()
	return r.Method + " " + u.RequestURI()
}

// wishes are the fields of requests' bodies that say what is done, and to what. SQL is none of them.
type wishes struct {
	Database        string      `json:"database,omitempty"`
	Name            string      `json:"name,omitempty"`
	Names           []string    `json:"names,omitempty"`
	Only            []string    `json:"only,omitempty"`
	Node            string      `json:"node,omitempty"`
	Lost            []string    `json:"lost,omitempty"`
	LostAreOff      bool        `json:"lost_are_off,omitempty"`
	WithoutBackup   bool        `json:"without_backup,omitempty"`
	WithoutDamaged  bool        `json:"without_damaged,omitempty"`
	KeepTokens      bool        `json:"keep_tokens,omitempty"`
	URL             string      `json:"url,omitempty"`
	Keep            string      `json:"keep,omitempty"`
	Tables          []string    `json:"tables,omitempty"`
	From            string      `json:"from,omitempty"`
	At              string      `json:"at,omitempty"`
	BeforeMigration string      `json:"before_migration,omitempty"`
	Undo            bool        `json:"undo,omitempty"`
	DryRun          bool        `json:"dry_run,omitempty"`
	MaxSize         json.Number `json:"max_size,omitempty"`
	WritesOnly      bool        `json:"writes_only,omitempty"`
	ReadOnly        bool        `json:"read_only,omitempty"`
	Cell            json.Number `json:"cell,omitempty"`
	Weight          json.Number `json:"weight,omitempty"`
	Migrations      []named     `json:"migrations,omitempty"`
}

// auditBody decodes a body as its endpoint will, so that no spelling hides a field.
func auditBody(r *http.Request, body []byte) {
	act := callerOf(r).act
	if act == nil {
		return
	}
	var w wishes
	_ = json.NewDecoder(bytes.NewReader(body)).Decode(&w) // it is for the endpoint to refuse
	if databaseOf(r) == "" && admission.CheckName(w.Database) == nil {
		act.Annotate("database", w.Database)
	}
	w.Database, w.URL, w.From = "", urlPassword.ReplaceAllString(w.URL, "://"), urlPassword.ReplaceAllString(w.From, "://")
	if text, _ := json.Marshal(w); len(text) > len("{}") {
		act.Detail("with", forAudit(string(text)))
	}
}

// databaseOf returns the tenant's database that a request's path names, or "".
func databaseOf(r *http.Request) string {
	name := r.PathValue("database")
	if strings.HasPrefix(r.URL.Path, "/v1/databases/") {
		name = cmp.Or(name, r.PathValue("name"))
	}
	if admission.CheckName(name) != nil {
		return ""
	}
	return name
}

// audited serves a request, and then logs its outcome. A handler that panics has broken its answer off.
func (c *caller) audited(w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
	c.act = c.server.controller.NewAct(c.who, r.RemoteAddr, forAudit(actionOf(r)))
	if name := databaseOf(r); name != "" {
		c.act.Annotate("database", name)
	}
	answer, outcome := &statusWriter{ResponseWriter: w}, any("aborted")
	defer func() { c.act.End(outcome) }()
	serve(answer, r)
	outcome = cmp.Or(answer.status, http.StatusOK)
}
