package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
)

// A node that is out of touch serves only the requests that show that it is, and those that end it. They need a
// token that is not [auth.Issued], whose revocation must reach every node. A restored disk may have lost even that
// one, so those that show anything, or would put tenants' data back into service, need the secret too.
var (
	preliminary = []string{"POST /v1/cluster/init", "GET /v1/databases/{name}/id", "GET /v1/deadline"}
	diagnosis   = []string{"GET /v1/status", "GET /metrics"}
	recovery    = []string{
		"POST /v1/nodes/{node}/confirm", "POST /v1/cluster/confirm", "POST /v1/rescue", "POST /v1/databases/{name}/rescue",
	}
)

const (
	cannotTell = "this node reaches neither half of its cell nor the root, so it cannot tell whether the token has been revoked"
	outOfTouch = cannotTell + "; use another node. With --secret-file, `flotilla status`, `flotilla node confirm` and " +
		"`flotilla db rescue` still work here"
	needsSecret = cannotTell + ". Show that you have the cluster's secret: give the command --secret-file, or set " +
		"FLOTILLA_SECRET_FILE"
)

// needsLatest reports whether a request may not rely on what the node has learned some seconds ago. Creations come by the
// thousand, and take nothing away.
func needsLatest(r *http.Request) bool {
	return isAct(r) && r.Pattern != "PUT /v1/databases/{database}"
}

func tokenOf(r *http.Request) string { return admission.Bearer(r.Header.Get("Authorization")) }

func (s *Server) authorizeAdmin(r *http.Request) (admission.Holder, *admission.Problem) {
	who, aware, p := s.controller.AuthorizeAdmin(tokenOf(r), routeScopes[r.Pattern], needsLatest(r))
	switch {
	case p != nil || !s.controller.Secure():
		return who, p
	case aware != auth.Current && auth.Issued(who.TokenID):
		return who, admission.NotApplied.Because(outOfTouch + ", with a token from `flotilla token --admin`")
	case slices.Contains(preliminary, r.Pattern):
		return who, nil
	case slices.Contains(diagnosis, r.Pattern):
		// A survivor has run since it was in touch, and no revocation of such a token succeeds without it.
		if aware != auth.OutOfTouch || s.provesSecret(r) {
			return who, nil
		} else if s.o.Cluster.Joined() == nil {
			return who, admission.NotApplied.Because(needsSecret)
		}
	case slices.Contains(recovery, r.Pattern):
		if aware < auth.Unconfirmed && !s.provesSecret(r) {
			p = admission.Forbidden.Because(needsSecret)
		}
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

// provesSecret leaves it to the endpoint to see that the deadline has not passed.
func (s *Server) provesSecret(r *http.Request) bool {
	return s.o.Secret.Proves(r.Header.Get(auth.ProofHeader), r.URL.Query().Get("deadline"))
}

// A caller is who makes an administrative request. Its token is judged as the request arrives, again once that
// has its turn and its body, and for as long as a file travels. It belongs to the request's goroutine.
type caller struct {
	server     *Server
	who        admission.Holder
	authorized time.Time
	act        *admission.Act // nil if the request only looks
}

type callerKey struct{}

// callerOf is for requests that have passed [Server.guarded].
func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// judge returns why the request may not go on, if there is a reason. It asks other nodes once a second at most.
func (c *caller) judge(r *http.Request) (p *admission.Problem) {
	if !auth.HasPassed(c.authorized.Add(time.Second)) {
		return c.server.controller.Verify(tokenOf(r))
	}
	if _, p = c.server.authorizeAdmin(r); p == nil {
		c.authorized = time.Now()
	}
	return p
}

// A refusal is a Problem on its way through code that knows only errors.
type refusal struct{ *admission.Problem }

func (r refusal) Error() string { return r.Message }

// standing is [caller.judge] for such code.
func standing(r *http.Request) error {
	if p := callerOf(r).judge(r); p != nil {
		return refusal{p}
	}
	return nil
}

// guarded checks the token and the name in a pattern's {database}, and audits acts. The attempts of strangers
// and tenants are only counted, or they could flood the log. next must have [inForce] in it.
func (s *Server) guarded(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		who, p := s.authorizeAdmin(r)
		stranger := p != nil && who == admission.Holder{}
		if name := r.PathValue("database"); p == nil && name != "" {
			p = admission.CheckName(name)
		}
		if name := cmp.Or(r.PathValue("database"), r.PathValue("name")); p == nil && name != "" {
			p = who.Reaches(name)
		}
		if p == nil && isAct(r) && len(actionOf(r)) > maxAudited {
			p = admission.BadRequest.Because("the URL can have at most %d bytes", maxAudited)
		}
		serve := func(w http.ResponseWriter, r *http.Request) {
			if p != nil {
				fail(w, r, p)
				return
			}
			trust(r, true)
			clientsTurn(w, r, who.TokenID)
			defer clientsTurn(w, r, who.TokenID)
			next(w, r)
		}
		if who.Scope != "" {
			r = r.WithContext(auth.WithoutRows(r.Context()))
		}
		c := &caller{server: s, who: who, authorized: time.Now()}
		r = r.WithContext(context.WithValue(r.Context(), callerKey{}, c))
		if !stranger && (isAct(r) || s.feedReaders.lack(r, c.authorized)) {
			c.audited(w, r, serve)
		} else {
			serve(w, r)
		}
	}
}

// inForce is the last step before a request takes effect. It judges the token again, and logs an act.
func inForce(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := callerOf(r)
		if p := c.judge(r); p != nil {
			trust(r, false)
			fail(w, r, p)
			return
		}
		if nodesTurn(r, c.who.TokenID); c.act != nil {
			logged := make(chan struct{})
			if !c.act.Begin(func() { close(logged) }) {
				fail(w, r, admission.NotApplied.Because(admission.AuditFull))
				return
			}
			<-logged
			c.server.feedReaders.add(r)
		}
		next(w, r.WithContext(auth.WithStanding(r.Context(), c.who.Token, func() error { return standing(r) })))
	}
}
