package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// Endpoint answers an administrative request, whose token has been checked and whose body is
// limited. body is sent as JSON, and err should wrap one of package cluster's errors.
type Endpoint = func(r *http.Request) (status int, body any, err error)

const exportRoute = "GET /v1/databases/{database}/export"

func (s *Server) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", s.serveUnknown)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		respond(w, http.StatusOK, []byte(`{"status":"alive"}`))
	})
	mux.HandleFunc("GET /readyz", s.serveReady)
	if s.o.Console != nil {
		mux.Handle("GET /{$}", s.o.Console)
		mux.Handle("GET /console/", s.o.Console)
	}
	for pattern, handler := range s.administration() {
		mux.Handle(pattern, handler)
	}
	return mux
}

// administration returns the routes that need a token, by pattern.
func (s *Server) administration() map[string]http.Handler {
	handlers := map[string]http.Handler{}
	guard := func(pattern string, h http.HandlerFunc) {
		handlers[pattern] = s.guarded(routeOptions[pattern].withQuery(h))
	}
	a := admin{cluster: s.o.Cluster, scheme: "http"}
	if s.o.CertFile != "" {
		a.scheme = "https"
	}
	guard("PUT /v1/databases/{database}", inForce(a.create)) // the cluster has queues for these
	guard(exportRoute, throttle(withBody(routeOptions[exportRoute], a.export)))
	endpoints := a.endpoints()
	if s.o.Usage != nil {
		usageRoutes{s, a.list}.addTo(endpoints)
	}
	endpoints["POST /v1/databases/{database}/tokens"] = s.issueToken
	endpoints["POST /v1/tokens"] = s.createToken
	endpoints["DELETE /v1/tokens/{id}"] = s.revokeToken
	if s.o.Backup != nil {
		backups{s.o.Backup}.addTo(endpoints)
	}
	if s.o.Feeds != nil {
		f := feedRoutes{s.o.Feeds, s.closing}
		f.addTo(endpoints)
		guard(changesRoute, withBody(routeOptions[changesRoute], f.changes))
		guard(changedRoute, serveJSON(routeOptions[changedRoute], f.changed))
	}
	for pattern, endpoint := range s.o.Routes {
		endpoints[pattern] = backups{s.o.Backup}.saveCatalog(pattern, endpoint)
	}
	for pattern, endpoint := range endpoints {
		o := routeOptions[pattern]
		o.texts += " deadline"
		more := 0
		if pattern == "DELETE /v1/databases/{database}" && s.o.Quiet != nil {
			more = quietDeletions
		}
		handlers[pattern] = s.guarded(o.withQuery(throttleUnlessQuiet(serveJSON(o, a.inTime(endpoint)), more, s.o.Quiet)))
	}
	if s.o.Shutdown != nil {
		guard(stopRoute, withBody(routeOptions[stopRoute], a.byDeadline(s.stopCluster)))
	}
	if s.o.Gatherer != nil {
		guard("GET /metrics", inForce(a.byDeadline(promhttp.HandlerFor(s.o.Gatherer, promhttp.HandlerOpts{}).ServeHTTP)))
	}
	guard("GET /debug/pprof/", inForce(pprof.Index))
	guard("GET /debug/pprof/profile", inForce(pprof.Profile))
	guard("GET /debug/pprof/trace", inForce(pprof.Trace))
	return handlers
}

func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	var unfit error
	if s.o.Unfit != nil {
		unfit = s.o.Unfit()
	}
	switch {
	case s.draining.Load():
		fail(w, r, admission.NotApplied.Because("this node is shutting down; use another"))
	case s.o.Ready != nil && !s.o.Ready():
		why := cmp.Or(s.o.Cluster.Joined(), errors.New("this node does not reach half of its cell; use another"))
		fail(w, r, admission.NotApplied.Because("%s", outcomeLabels.Replace(why.Error())))
	case unfit != nil:
		fail(w, r, admission.NotApplied.Because("%v; use another", unfit))
	default:
		s.nameCluster(w)
		respond(w, http.StatusOK, []byte(`{"status":"ready"}`))
	}
}

// serveUnknown gives the errors that the mux would give as plain text.
func (s *Server) serveUnknown(w http.ResponseWriter, r *http.Request) {
	var allowed []string
	for _, method := range []string{"GET", "PUT", "POST", "PATCH", "DELETE"} {
		probe := &http.Request{Method: method, URL: r.URL}
		if _, pattern := s.mux.Handler(probe); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	switch {
	case len(allowed) > 0:
		failMethod(w, r, strings.Join(allowed, ", "))
	case isHranaPath(r.URL.Path[1:]):
		fail(w, r, lostName())
	default:
		fail(w, r, admission.NotFound.Because("no such path; SQL is under /db/NAME/ and "+
			"administration under /v1/"))
	}
}

func serveJSON(o options, endpoint Endpoint) http.HandlerFunc {
	return withBody(o, func(w http.ResponseWriter, r *http.Request) {
		status, body, err := endpoint(r)
		finish(w, r, status, body, err)
	})
}

// withBody reads the whole body first. Its sender decides when that comes, and what it says.
func withBody(o options, next http.HandlerFunc) http.HandlerFunc {
	serve := inForce(next)
	return func(w http.ResponseWriter, r *http.Request) {
		body, hold, p := readBody(w, r, bodyLimit(r, o))
		defer hold.Release()
		if p != nil {
			fail(w, r, p)
			return
		}
		auditBody(r, body)
		if err := o.checkBody(body); err != nil {
			fail(w, r, problemOf(err))
			return
		}
		whole := *r
		whole.Body = io.NopCloser(bytes.NewReader(body))
		serve(w, &whole)
	}
}

// readBody returns a hold on the node's memory for a body that may be large.
func readBody(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, hold admission.Hold, p *admission.Problem) {
	size := r.ContentLength
	switch {
	case size > limit:
		return nil, hold, problemOf(&http.MaxBytesError{Limit: limit})
	case size == 0:
		return nil, hold, nil
	case size < 0:
		size = limit
	}
	if hold, p = callerOf(r).server.controller.Reserve(admission.Grant{}, size); p != nil {
		return nil, hold, p
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if err != nil {
		return nil, hold, problemOf(fmt.Errorf("%w request body: %w", cluster.ErrInvalid, err))
	}
	hold.Shrink(int64(len(body)))
	return body, hold, nil
}

// finish sends what an Endpoint returned.
func finish(w http.ResponseWriter, r *http.Request, status int, body any, err error) {
	var text []byte
	if err == nil {
		text, err = json.Marshal(body)
	}
	if err != nil {
		fail(w, r, problemOf(err))
		return
	}
	respond(w, status, append(text, '\n'))
}

// problemOf claims that nothing happened only for an error that says so.
func problemOf(err error) *admission.Problem {
	if refused, ok := errors.AsType[refusal](err); ok {
		return refused.Problem
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return admission.TooLarge.Because("the body can have at most %d bytes", tooLarge.Limit)
	}
	text := outcomeLabels.Replace(err.Error())
	switch {
	case errors.Is(err, cluster.ErrUnknown):
	case errors.Is(err, cluster.ErrNotApplied):
		return admission.NotApplied.Because("%s; retry shortly", text)
	case errors.Is(err, cluster.ErrNotFound):
		return admission.NotFound.Because("%s; check the name", text)
	case errors.Is(err, cluster.ErrExists):
		return admission.Exists.Because("%s; choose another name, or delete it first", text)
	case errors.Is(err, migrate.ErrFailed):
		return admission.MigrationFailed.Because("%s", text)
	case errors.Is(err, cluster.ErrFounded):
		return admission.Exists.Because("%s", text)
	case errors.Is(err, cluster.ErrInvalid):
		return admission.BadRequest.Because("%s", text)
	case errors.Is(err, cluster.ErrRefused):
		return admission.Refused.Because("%s", text)
	}
	return admission.OutcomeUnknown.Because("%s; check whether it took effect before repeating it", text)
}

// outcomeLabels removes what the layers below have said of the outcome. The problem's code says it
// once, and an inner "not applied" may be about one step of a call that did take effect.
var outcomeLabels = strings.NewReplacer(
	cluster.ErrRefused.Error()+": ", "",
	cluster.ErrNotApplied.Error()+": ", "", admission.NotApplied.Code+": ", "",
	cluster.ErrUnknown.Error()+": ", "", admission.OutcomeUnknown.Code+": ", "",
)
