package api

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
)

type clusterAt struct {
	fakeCluster
	version format.Version
}

func (c *clusterAt) Allows(v format.Version) bool { return v <= c.version }

func TestTheCallOfOurOwnClientReachesItsLeaderAsItIs(t *testing.T) {
	t.Parallel()
	// Without the header these would be taken for the serverless client's.
	const pipeline = `{"baton":null,"requests":[{"type":"sequence","sql":"DELETE FROM t"},{"type":"get_autocommit"}]}`
	const cursor = `{"baton":null,"batch":{"steps":[{"stmt":{"sql":"BEGIN"}},` +
		`{"stmt":{"sql":"SELECT 1","args":[],"named_args":[],"want_rows":false},"condition":{"type":"is_autocommit"}}]}}`
	for _, version := range []format.Version{format.Third, format.Fourth} {
		calls := make(chan database.Call, 1)
		f := start(t, Options{Cluster: &clusterAt{version: version}, Router: routerFunc(func(_ string, c database.Call) database.Reply {
			c.Body = []byte(string(c.Body))
			calls <- c
			return database.Reply{Status: database.NotApplied}
		})})
		for _, c := range []struct{ path, body, header, value string }{
			{"v3/pipeline", pipeline, "User-Agent", "node"}, // on the fast path
			{"v3/pipeline", pipeline, workaround.VersionHeader, "libsql-remote-0.9"},
			{"v3/pipeline", pipeline, "User-Agent", "Deno/2.9.11"},
			{"v3/pipeline", strings.Replace(pipeline, " t", strings.Repeat(" ", admission.Small)+"t", 1), "User-Agent", "node"},
			{"v3/cursor", cursor, "Via", "a proxy"},
		} {
			f.do("POST /db/acme/"+c.path, text(c.body), admission.ClientHeader, "go/0.2.0", c.header, c.value)
			// A node at an earlier version would refuse the message that has the flag.
			if got := <-calls; string(got.Body) != c.body || got.Key != "" || got.OwnClient != (version == format.Fourth) {
				t.Errorf("version %d, %s: the leader got %.100s, key %q, own %v", version, c.value, got.Body, got.Key, got.OwnClient)
			}
		}
	}
}

type namedCluster struct{ fakeCluster }

func (*namedCluster) Issuer() string { return "ours" }

func TestAnAnswerNamesItsRequestAndACallForAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, Cluster: &namedCluster{}})
	token := "Bearer " + sign(auth.Claims{Database: "acme", Cluster: "ours"})
	for _, path := range []string{"v3/pipeline", "v3/cursor"} { // on the fast path, and off it
		call := func(headers ...string) answer {
			return f.do("POST /db/acme/"+path, text(`{"requests":[]}`), append(headers, admission.ClientHeader, "go/0.3.0")...)
		}
		first := call("Authorization", token, admission.EchoHeader, "a1")
		name := first.Header.Get(admission.ClusterHeader)
		if first.Header.Get(admission.EchoHeader) != "a1" || name == "" {
			t.Errorf("%s: the answer has %v", path, first.Header)
		}
		f.expect(call("Authorization", token, admission.ClusterHeader, name), 200, "")
		f.expect(call("Authorization", "Bearer of-another-cluster", admission.ClusterHeader, "theirs"), 421, "OTHER_CLUSTER")
		if plain := call("Authorization", token); plain.Header.Get(admission.EchoHeader) != "" {
			t.Errorf("%s: a later answer has %v", path, plain.Header)
		}
	}
}

// An earlier leader would take such a call for an administrator's.
func TestAServiceTokenWaitsForTheUpgrade(t *testing.T) {
	t.Parallel()
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret, Cluster: &clusterAt{version: format.Third}})
	service, admin := "Bearer "+sign(auth.Claims{Scope: auth.SQL}), "Bearer "+sign(auth.Claims{Admin: true})
	f.expect(f.do("POST /db/acme/v3/pipeline", text(`{"requests":[]}`), "Authorization", service), 503, "cluster upgrade")
	f.expect(f.do("POST /v1/tokens", text(`{"scope":"sql"}`), "Authorization", admin), 409, "cluster upgrade")
}
