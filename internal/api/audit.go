package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// isAct tells a request that changes something, or takes tenants' data out, from one that only looks.
func isAct(r *http.Request) bool {
	return !strings.HasPrefix(r.Pattern, "GET ") || len(scopesFor(r.Pattern)) == 0
}

// An act is an administrative request on its way to the audit log. It notes the status of its answer.
type act struct {
	http.ResponseWriter
	status     int
	attributes []any
}

func (a *act) WriteHeader(status int) {
	a.status = status
	a.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (a *act) Unwrap() http.ResponseWriter { return a.ResponseWriter }

type actKey struct{}

// annotate adds attributes to the audit line of a request.
func annotate(r *http.Request, attributes ...any) {
	if a, ok := r.Context().Value(actKey{}).(*act); ok {
		a.attributes = append(a.attributes, attributes...)
	}
}

// misplacedToken finds a JWT that was put into a URL, as in place of its id.
var misplacedToken = regexp.MustCompile(`eyJ[\w-]*\.[\w.-]*`)

// audited serves a request, and then logs it. A handler that panics has broken its answer off.
func (s *Server) audited(who admission.Holder, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
	a, outcome := &act{ResponseWriter: w}, any("aborted")
	if name := cmp.Or(r.PathValue("database"), r.PathValue("name")); admission.CheckName(name) == nil &&
		strings.HasPrefix(r.URL.Path, "/v1/databases/") {
		a.attributes = []any{"database", name}
	}
	defer func() {
		action := fmt.Sprintf("%s %.500s", r.Method, misplacedToken.ReplaceAllString(r.URL.RequestURI(), "TOKEN"))
		s.controller.Audit(who, r.RemoteAddr, action, append(a.attributes, "outcome", outcome)...)
	}()
	serve(a, r.WithContext(context.WithValue(r.Context(), actKey{}, a)))
	outcome = cmp.Or(a.status, http.StatusOK)
}
