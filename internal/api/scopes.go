package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
)

// A scope may send only what this file gives it. An admin token may send anything.

// observed are the routes of the scope observe. None of them may show a tenant's rows.
var observed = []string{
	"GET /metrics", "GET /v1/status", "GET /v1/cells", "GET /v1/nodes", "GET /v1/deadline", "GET /v1/set-aside",
	"GET /v1/backup", "GET /v1/backup/recover", "GET /v1/backup/restores",
	"GET /v1/databases", "GET /v1/databases/{name}", "GET /v1/databases/{name}/id", "GET /v1/databases/{database}/history",
	"GET /v1/feed", "GET /v1/databases/{database}/feed",
	"GET /v1/migrations", "GET /v1/migrations/{name}", "GET /v1/migrations/{name}/failures",
	"GET /v1/databases/{database}/hold", "GET /v1/databases/{database}/migrations",
	"GET /v1/queries", "GET /v1/usage", "GET /v1/databases/{database}/usage",
}

// clusterScopes have routes with all their parameters, since they are for every database.
var clusterScopes = map[auth.Scope][]string{
	auth.Metrics: {"GET /metrics"},
	auth.Observe: observed,
	auth.Provision: {
		"PUT /v1/databases/{database}", "POST /v1/databases/{database}/tokens",
		"GET /v1/databases/{name}", "GET /v1/databases/{name}/id", "GET /v1/deadline",
	},
}

// serviceScopes have routes with only those parameters that are known to keep within a token's pattern. With a name in
// its path a route has all of them, since [Server.guarded] holds that name against the pattern.
var serviceScopes = map[auth.Scope]map[string]string{
	auth.SQL: {"GET /v1/databases": "after limit partial deadline"},
	auth.Feed: {
		"GET /v1/databases": "after limit partial deadline", "GET /v1/feed": "deadline", changedRoute: "after wait limit",
		"GET /v1/databases/{database}/feed": "", exportRoute: "", changesRoute: "",
	},
}

// routeScopes has, for each of those routes, the scopes that may use it.
var routeScopes = func() map[string][]auth.Scope {
	scopes := map[string][]auth.Scope{}
	for _, scope := range slices.Sorted(maps.Keys(clusterScopes)) {
		for _, route := range clusterScopes[scope] {
			scopes[route] = append(scopes[route], scope)
		}
	}
	for _, scope := range slices.Sorted(maps.Keys(serviceScopes)) {
		for route := range serviceScopes[scope] {
			scopes[route] = append(scopes[route], scope)
		}
	}
	return scopes
}()

// checkScope refuses a request that its route takes, with a parameter that is not for its token.
func checkScope(r *http.Request) *admission.Problem {
	scope := callerOf(r).who.Scope
	if !scope.IsService() || r.PathValue("database") != "" {
		return nil
	}
	allowed, params := strings.Fields(serviceScopes[scope][r.Pattern]), r.URL.Query()
	for _, name := range slices.Sorted(maps.Keys(params)) {
		if params.Get(name) != "" && !slices.Contains(allowed, name) {
			return admission.BadRequest.Because("invalid parameter %q: it does not go with the scope %s", name, scope)
		}
	}
	return nil
}

// maxAdminBody bounds the JSON of an administrative request. The largest are migrations.
const maxAdminBody = 8 << 20

// bodyLimit is small unless the route has fields and the token is an admin's, since small bodies are in no budget.
func bodyLimit(r *http.Request, o options) int64 {
	if o.body == nil || callerOf(r).who.Scope != "" {
		return admission.Small
	}
	return maxAdminBody
}
