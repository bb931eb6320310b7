package api

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/shutdown"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

var everyScope = []auth.Scope{auth.Metrics, auth.Observe, auth.Provision, auth.SQL, auth.Feed}

// startScoped has every route, and returns a token of each scope. Those of services are for acme alone.
func startScoped(t *testing.T, audit *logging.Audit) (*fixture, map[auth.Scope]string) {
	secret, sign := newSecret(t)
	tokens := map[auth.Scope]string{"": sign(auth.Claims{Admin: true})}
	for _, scope := range everyScope {
		claims := auth.Claims{Scope: scope}
		if scope.IsService() {
			claims.Match = "acme"
		}
		tokens[scope] = sign(claims)
	}
	return start(t, Options{
		Secret: secret, Audit: audit, Backup: new(restore.Backup), Usage: new(usage.Ledger), Shutdown: new(shutdown.Shutdown),
		Feeds: new(feeds.Feeds), Routes: new(migrate.Migrator).Routes(), Gatherer: prometheus.NewRegistry(),
	}), tokens
}

// announce sends the head of a request, and returns the first status. That is 100 if the node wants the body.
func (f *fixture) announce(request, token string, size int) int {
	h := f.openRequest()
	defer h.Close()
	fmt.Fprintf(h, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", request, token, size)
	return h.status()
}

func TestAScopeGetsOnlyItsRoutesAndItsDatabases(t *testing.T) {
	f, tokens := startScoped(t, nil)
	routes := f.server.administration()
	for route := range routeScopes {
		if routes[route] == nil {
			t.Errorf("%s has scopes, and is no route", route)
		}
	}
	for route := range routes {
		for _, scope := range everyScope {
			for _, name := range []string{"acme", "rival"} {
				others := name == "rival" && scope.IsService() && wildcard.MatchString(route)
				allowed := slices.Contains(routeScopes[route], scope) && !others
				if status := f.announce(wildcard.ReplaceAllString(route, name), tokens[scope], 2); (status != http.StatusForbidden) != allowed {
					t.Errorf("%s of %s with the scope %s gets %d", route, name, scope, status)
				}
			}
		}
	}
}

func TestAServiceSendsOnlyParametersThatKeepToItsPattern(t *testing.T) {
	f, tokens := startScoped(t, nil)
	for _, scope := range []auth.Scope{auth.SQL, auth.Feed} {
		for _, name := range routeOptions["GET /v1/databases"].parameters() {
			status, text := http.StatusBadRequest, "the scope "+string(scope)
			if name == "partial" {
				continue // the fake cluster has no such list
			} else if name == "after" || name == "limit" {
				status, text = http.StatusOK, "databases"
			}
			f.expect(f.do("GET /v1/databases?"+name+"=1", nil, "Authorization", "Bearer "+tokens[scope]), status, text)
		}
	}
}

func TestOnlyAnAdminSendsALargeBodyAndOnlyWhereItHasFields(t *testing.T) {
	f, tokens := startScoped(t, nil)
	for route := range f.server.administration() {
		if route == "PUT /v1/databases/{database}" || !strings.Contains(route, "/v1/") && route != changesRoute {
			continue // the first streams to a file, and the others read no body
		}
		for _, scope := range append([]auth.Scope{""}, routeScopes[route]...) {
			want := http.StatusRequestEntityTooLarge
			if scope == "" && routeOptions[route].body != nil {
				want = http.StatusContinue
			}
			if status := f.announce(wildcard.ReplaceAllString(route, "acme"), tokens[scope], admission.Small+1); status != want {
				t.Errorf("%s with the scope %q gets %d", route, scope, status)
			}
		}
	}
}

func TestAnAdminsLargeBodiesAreInTheBudget(t *testing.T) {
	f := start(t, Options{Budget: 3 * maxAdminBody, Routes: new(migrate.Migrator).Routes()})
	first := f.openRequest()
	fmt.Fprintf(first, "POST /v1/migrations HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", maxAdminBody)
	if status := first.status(); status != http.StatusContinue {
		t.Fatalf("the first gets %d", status)
	}
	f.expect(f.do("POST /v1/migrations", strings.NewReader(strings.Repeat(" ", maxAdminBody))), 503, "NOT_APPLIED")
}

func TestTheListOfChangedDatabasesIsAudited(t *testing.T) {
	var lines auditLines
	audit := logging.NewAudit(logging.NewQueue(&lines), func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
	f, tokens := startScoped(t, audit)
	f.do(changedRoute+"?wait=never", nil, "Authorization", "Bearer "+tokens[auth.Feed])
	if audit.Flush(); !strings.Contains(lines.take(), "/v1/feed/changed") {
		t.Error("it has no line")
	}
}

func TestAFollowerOfTheFeedLearnsWhereTheNodesAre(t *testing.T) {
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, Cluster: new(soleCluster)})
	token := "Bearer " + sign(auth.Claims{Scope: auth.Feed, Match: "acme"})
	f.expect(f.do("GET /db/acme/nodes", nil, "Authorization", token), 200, "nodes")
	f.expect(f.do("GET /db/rival/nodes", nil, "Authorization", token), 403, "")
	f.expect(f.do("POST /db/acme/v2/pipeline", text("{}"), "Authorization", token), 403, "runs no SQL")
}

func TestALimitThatIsNullMakesNoToken(t *testing.T) {
	f, tokens := startScoped(t, nil)
	for route, body := range map[string]string{
		"POST /v1/tokens": `{"scope":"sql","MATCH":null}`, "POST /v1/databases/acme/tokens": `{"read_only":null}`,
	} {
		f.expect(f.do(route, strings.NewReader(body), "Authorization", "Bearer "+tokens[""]), 400, "cannot be null")
	}
}

func TestANodeWithoutAClusterLetsNoCallIn(t *testing.T) {
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, Cluster: new(clusterAt), Router: routerFunc(func(name string, c database.Call) database.Reply {
		t.Error("a call waits for the node to join")
		return answerOK(name, c)
	})})
	token := "Bearer " + sign(auth.Claims{Admin: true, Cluster: "another"})
	const call = `{"requests":[{"type":"execute","stmt":{"sql":"DELETE FROM t"}},{"type":"close"}]}`
	f.expect(f.do("POST /db/acme/v2/pipeline", text(call), "Authorization", token), 200, "NOT_APPLIED")
	f.expect(f.do("POST /db/acme/v1/execute", text(`{"stmt":{"sql":"SELECT 1"}}`), "Authorization", token), 503, "NOT_APPLIED")
}

// wakingCluster hears of a revocation only when it asks, as after a suspension in which no clock has run.
type wakingCluster struct {
	fakeCluster
	missed atomic.Pointer[auth.Revoked]
}

func (c *wakingCluster) LearnRevocations(context.Context) auth.Awareness {
	if missed := c.missed.Load(); missed != nil {
		c.known.SetRevoked(*missed)
	}
	return auth.Current
}

func TestANodeAsksAboutRevocationsBeforeEachAct(t *testing.T) {
	secret, sign := newSecret(t)
	c, token := new(wakingCluster), sign(auth.Claims{Admin: true})
	f := start(t, Options{Secret: secret, Cluster: c})
	f.expect(f.do("GET /v1/databases", nil, "Authorization", "Bearer "+token), 200, "databases")
	c.missed.Store(&auth.Revoked{IDs: []string{auth.IDOf(token)}})
	f.expect(f.do("DELETE /v1/databases/acme", nil, "Authorization", "Bearer "+token), 401, "revoked")
}

// soleCluster has one node.
type soleCluster struct{ fakeCluster }

func (*soleCluster) HTTPAddress(string) string { return "" }

func (*soleCluster) Cells() ([]cluster.Cell, error) { return nil, nil }

func TestRowsAreFetchedOnlyFromAMember(t *testing.T) {
	f := start(t, Options{Node: "n1", Cluster: new(soleCluster)})
	for _, node := range []string{"127.0.0.1:1", "n2/cluster/v1/feed-changed?"} {
		if _, err := f.server.fetchSpooled(t.Context(), hrana.Spooled{Node: node}); err == nil || !strings.Contains(err.Error(), "no node") {
			t.Errorf("%s: %v", node, err)
		}
	}
}
