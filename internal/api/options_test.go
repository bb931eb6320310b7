package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/shutdown"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// startWithEveryRoute has nothing behind most routes, so a request that gets that far has no answer.
func startWithEveryRoute(t *testing.T) *fixture {
	return start(t, Options{
		Backup: new(restore.Backup), Usage: new(usage.Ledger), Shutdown: new(shutdown.Shutdown),
		Feeds: new(feeds.Feeds), Routes: new(migrate.Migrator).Routes(), Gatherer: prometheus.NewRegistry(),
	})
}

func TestEveryRouteRefusesAnOptionThatItDoesNotKnow(t *testing.T) {
	f := startWithEveryRoute(t)
	routes := f.server.administration()
	for pattern := range routes {
		request := wildcard.ReplaceAllString(pattern, "acme")
		f.expect(f.do(request+"?colour=red", nil), 400, `parameter \"colour\"`)
		hasJSON := strings.Contains(pattern, " /v1/") && pattern != "PUT /v1/databases/{database}"
		if hasJSON {
			f.expect(f.do(request, strings.NewReader(`{"colour":"red"}`)), 400, `field \"colour\"`)
		}
	}
	for pattern := range routeOptions {
		if routes[pattern] == nil {
			t.Errorf("%s has options, and is no route", pattern)
		}
	}
}

func TestAMisplacedOptionIsRefusedWithItsRightForm(t *testing.T) {
	f := startWithEveryRoute(t)
	for _, c := range []struct{ request, body, want string }{
		{"POST /v1/databases/acme/restore?dry_run=1", `{"at":"x"}`, `send \"dry_run\" in the JSON body`},
		{"POST /v1/databases/acme/restore", `{"dryRun":true}`, `send \"dry_run\" in the JSON body`},
		{"POST /v1/databases/acme/restore", `{"dry_run":true,"DRY_RUN":false}`, "twice"},
		{"POST /v1/databases/acme/restore", `{"at":"x"}{"dry_run":true}`, "request body"},
		{"POST /v1/databases/acme/restore", `dry_run=1`, "dry_run, only_deleted"},
		{"POST /v1/databases/acme/restore", `[]`, "not a JSON object"},
		{"POST /v1/databases/acme/fork", `{"name":"b","dry_run":true}`, "(name, at, migrate)"},
		{"POST /v1/databases/acme/tokens?read_only=true", "", `send \"read_only\" in the JSON body`},
		{"POST /v1/databases/acme/tokens?authorization=read-only", "", "(ttl, read_only, subject)"},
		{"DELETE /v1/databases/acme", `{"id":"7"}`, "send ?id= in the URL"},
		{"DELETE /v1/databases/acme?erase=no", "", "erase=true or erase=false"},
		{"DELETE /v1/databases/acme?erase=", "", "erase=true or erase=false"},
		{"DELETE /v1/databases/acme?id=1&id=2", "", "twice"},
		{"DELETE /v1/databases/acme?id=1;erase=0", "", "semicolon"},
		{"PUT /v1/databases/acme?applied_through=005", "", "no file"},
		{"PUT /v1/databases/acme?exported=true", "", "no file"},
		{"GET /v1/databases?deleted=1&after=b", "", "does not go with deleted"},
		{"GET /v1/databases?from=2027-01-01", "", "does not go with a list by name"},
		{"GET /v1/databases?node=n1&to=2027-01-01", "", "does not go with node"},
	} {
		f.expect(f.do(c.request, strings.NewReader(c.body)), 400, c.want)
	}
}

func TestAFlagMeansTheSameInEverySpelling(t *testing.T) {
	for query, want := range map[string]string{
		"erase=1&id=7": "erase=true&id=7", "erase=True": "erase=true", "erase=0": "", "erase=false": "", "": "",
	} {
		if got, err := routeOptions["DELETE /v1/databases/{database}"].checkQuery(query); got != want || err != nil {
			t.Errorf("%q became %q (%v), want %q", query, got, err, want)
		}
	}
}

func TestAnEmptyObjectIsNoOption(t *testing.T) {
	f := start(t, Options{})
	for _, body := range []string{"", "{}", " {}\r\n"} {
		f.expect(f.do("DELETE /v1/databases/acme?id=7", strings.NewReader(body)), http.StatusOK, "acme")
	}
}

func TestAnEmptyDatabaseMayBeSaidToHaveHadNoMigration(t *testing.T) {
	f := start(t, Options{})
	f.expect(f.do("PUT /v1/databases/new?applied_through=none&exported=false", nil), http.StatusCreated, "new")
}
