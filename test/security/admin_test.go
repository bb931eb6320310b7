package security

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/test/harness"
)

type issued struct{ Token, ID string }

func newAdmin(t *testing.T, c *harness.Cluster) (admin issued) {
	if err := json.Unmarshal([]byte(c.NewToken("--admin", "--json")), &admin); err != nil {
		t.Fatal(err)
	}
	return admin
}

// issueAdmin has the cluster make an admin token.
func issueAdmin(t *testing.T, c *harness.Cluster) (made issued) {
	admin(t, c.Nodes[0], "POST /v1/tokens", map[string]string{"scope": "admin", "subject": "operator"}, &made)
	return made
}

func revoke(t *testing.T, n *harness.Node, what string) {
	t.Helper()
	out, err := harness.Command(t, "token", "revoke", what, "--url", n.URL, "--token", n.Token).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func expectAdmin(t *testing.T, c *harness.Cluster, token string, want int) {
	t.Helper()
	expectRead(t, c, token, "victim", want)
	for _, n := range c.Nodes {
		for _, request := range []string{"GET /metrics", "GET /v1/databases/victim/export"} {
			if status, _ := send(n, token, request, nil); status != want {
				t.Errorf("%s at %s: got %d, want %d", request, n, status, want)
			}
		}
	}
}

// earlierAdmin makes an admin token as the first release did.
func earlierAdmin(c *harness.Cluster) string {
	claims := jwt.MapClaims{"admin": true, "jti": rand.Text(), "iat_us": 1, "exp": time.Now().Add(time.Hour).Unix()}
	key := must(auth.LoadSecret(c.SecretFile)).Key("token")
	return must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key))
}

func TestOneTokenOfAnyKindCanBeRevoked(t *testing.T) {
	c := start(t)
	n, leaked := c.Nodes[0], newAdmin(t, c)
	var tenant issued
	admin(t, n, "POST /v1/databases/victim/tokens", nil, &tenant)
	sibling, old := issue(t, n, "victim"), []string{earlierAdmin(c), earlierAdmin(c)}
	expectAdmin(t, c, leaked.Token, 200)
	var sockets []socket
	for _, n := range c.Nodes {
		sockets = append(sockets, openSocket(t, n, leaked.Token, "victim"), openSocket(t, n, tenant.Token, "victim"))
	}
	for token, want := range map[string]int{"": 401, sibling: 403} {
		if status, _ := send(n, token, "DELETE /v1/tokens/"+leaked.ID, nil); status != want {
			t.Errorf("a stranger's revocation: got %d, want %d", status, want)
		}
	}
	if status, _ := send(n, c.Token, "DELETE /v1/tokens/victim", nil); status != 404 {
		t.Errorf("what is no id: got %d", status)
	}

	revoke(t, n, leaked.ID)
	revoke(t, c.Nodes[1], leaked.ID)
	admin(t, c.Nodes[2], "DELETE /v1/tokens/"+tenant.ID, nil, nil)
	revoke(t, n, old[0])
	for _, s := range sockets {
		if s.reads() {
			t.Error("a WebSocket outlived its token")
		}
	}
	expectAdmin(t, c, old[0], 401)
	expectAdmin(t, c, old[1], 200)
	revoke(t, n, "earlier-admin")

	for _, restart := range []bool{false, true} {
		if restart {
			harness.Kill(c.Nodes...)
			for _, n := range c.Nodes {
				n.Start()
			}
			c.WaitReady()
			c.Eventually("the database is back", func() error { return n.Healthy("victim") })
		}
		expectAdmin(t, c, leaked.Token, 401)
		expectAdmin(t, c, old[1], 401)
		expectRead(t, c, tenant.Token, "victim", 401)
		expectRead(t, c, sibling, "victim", 200)
		expectAdmin(t, c, c.Token, 200)
	}
}

func TestANodeThatMissedARevocationServesNothingToItsToken(t *testing.T) {
	c := start(t)
	away := c.Nodes[2]
	for name, fault := range map[string][2]func(){
		"killed": {away.Kill, away.Start}, "paused": {away.Pause, away.Resume},
	} {
		leaked := issueAdmin(t, c)
		expectAdmin(t, c, leaked.Token, 200)
		fault[0]()
		c.Eventually("the revocation", func() error {
			return c.Nodes[0].Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil)
		})
		time.Sleep(10 * time.Second)
		fault[1]()
		thief, stop := as(away, leaked.Token), steal(t, away, "victim", []string{leaked.Token})
		c.Eventually("it refuses the token", func() error {
			err := thief.Admin("GET", "/v1/databases/victim/export", nil, new([]byte))
			if err == nil {
				t.Errorf("a node that was %s has exported a database", name)
			}
			if harness.Status(err) != 401 {
				return errors.Join(err, errors.New("not yet"))
			}
			if !strings.Contains(err.Error(), "revoked") {
				t.Errorf("the refusal does not say why: %v", err)
			}
			return nil
		})
		stop()
		c.WaitReady()
		c.Eventually("the database is whole", func() error { return away.Healthy("victim") })
	}
}

func TestARescueOfTheRootKeepsATokenRevoked(t *testing.T) {
	c := start(t)
	survivor, system, leaked := c.Nodes[0], systemDatabases(t, c.Nodes[0]), newAdmin(t, c)
	revoke(t, c.Nodes[1], leaked.ID)
	missRevocation(t, c, "victim", survivor, c.Nodes[1:])
	rescue(t, c, survivor, []string{leaked.Token}, append(system, "victim")...)
	expectAdmin(t, c, leaked.Token, 401)
}
