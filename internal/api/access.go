package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
)

// scopesFor returns the scopes that may make a request. An admin token may make any.
func scopesFor(pattern string) []auth.Scope {
	switch pattern {
	case "GET /metrics":
		return []auth.Scope{auth.Metrics, auth.Observe}
	case "PUT /v1/databases/{database}", "POST /v1/databases/{database}/tokens":
		return []auth.Scope{auth.Provision}
	case "GET /v1/databases/{name}", "GET /v1/databases/{name}/id", "GET /v1/deadline":
		return []auth.Scope{auth.Observe, auth.Provision}
	case "GET /v1/databases/{database}/export": // no other GET under /v1/ may show a tenant's rows
		return nil
	}
	if strings.HasPrefix(pattern, "GET /v1/") {
		return []auth.Scope{auth.Observe}
	}
	return nil
}

// recovery lists the requests that a node serves even if it is out of touch: those that show that it is, and
// those that end it. They then need a token that is not [auth.Issued], whose revocation must reach every node.
var recovery = []string{
	"GET /v1/status", "GET /metrics", "POST /v1/cluster/init", "POST /v1/nodes/{node}/confirm",
	"POST /v1/rescue", "POST /v1/databases/{name}/rescue", "GET /v1/databases/{name}/id", "GET /v1/deadline",
}

const outOfTouch = "this node reaches neither half of its cell nor the root, so it cannot tell whether the token " +
	"has been revoked; use another node. `flotilla status`, `flotilla node confirm` and `flotilla db rescue` still work here"

func (s *Server) authorizeAdmin(r *http.Request) (admission.Holder, *admission.Problem) {
	token := admission.Bearer(r.Header.Get("Authorization"))
	who, aware, p := s.controller.AuthorizeAdmin(token, scopesFor(r.Pattern))
	if p != nil || !s.controller.Secure() {
		return who, p
	}
	if aware != auth.Current && auth.Issued(who.TokenID) {
		return who, admission.NotApplied.Because(outOfTouch + ", with a token from `flotilla token --admin`")
	}
	if slices.Contains(recovery, r.Pattern) {
		return who, p
	}
	if err := s.o.Cluster.Joined(); err != nil {
		return who, problemOf(err) // which says what to do
	}
	if aware == auth.OutOfTouch || aware == auth.Survivor && isAct(r) {
		p = admission.NotApplied.Because(outOfTouch)
	}
	return who, p
}

// guarded checks the token and the name in a pattern's {database}, and audits acts. A stranger's
// attempts are only counted, or anyone could flood the log.
func (s *Server) guarded(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		who, p := s.authorizeAdmin(r)
		stranger := p != nil && p.Status == http.StatusUnauthorized
		if name := r.PathValue("database"); p == nil && name != "" {
			p = admission.CheckName(name)
		}
		serve := func(w http.ResponseWriter, r *http.Request) {
			if p != nil {
				fail(w, r, p)
				return
			}
			trust(r, true)
			next(w, r)
		}
		if stranger || !isAct(r) {
			serve(w, r)
		} else {
			s.audited(who, w, r, serve)
		}
	}
}
