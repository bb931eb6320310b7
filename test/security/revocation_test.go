package security

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/test/harness"
)

func admin(t *testing.T, n *harness.Node, request string, body, reply any) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	if err := n.Admin(method, path, body, reply); err != nil {
		t.Fatalf("%s: %v", request, err)
	}
}

// issue has the cluster make a token.
func issue(t *testing.T, n *harness.Node, database string, flags ...string) string {
	args := append([]string{"db", "token", database, "--url", n.URL, "--token", n.Token}, flags...)
	return strings.TrimSpace(string(must(harness.Command(t, args...).Output())))
}

// signOffline makes a token as `flotilla token --db` once did, on a machine whose clock is ahead.
func signOffline(c *harness.Cluster, database string, ahead time.Duration) string {
	claims := jwt.MapClaims{
		"db": database, "iat_us": time.Now().Add(ahead).UnixMicro(), "exp": time.Now().Add(24 * time.Hour).Unix(),
	}
	key := must(auth.LoadSecret(c.SecretFile)).Key("token")
	return must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key))
}

func TestATokenOpensOnlyTheDatabaseThatItWasMadeFor(t *testing.T) {
	c := start(t)
	n := c.Nodes[0]

	t.Run("made from the secret alone", func(t *testing.T) {
		const step = "flotilla db token"
		out, err := harness.Command(t, "token", "--secret-file", c.SecretFile, "--db", "thief").
			CombinedOutput()
		if err == nil || !strings.Contains(string(out), step) {
			t.Errorf("flotilla token --db: %v: %s", err, out)
		}
		for _, ahead := range []time.Duration{0, time.Second, time.Hour} {
			token := signOffline(c, "thief", ahead)
			expectRead(t, c, token, "thief", 401)
			if _, err := as(n, token).Exec("thief", "SELECT 1"); !strings.Contains(err.Error(), step) {
				t.Errorf("the refusal does not name the step: %v", err)
			}
		}
	})

	t.Run("made by the cluster", func(t *testing.T) {
		reader := issue(t, n, "thief", "--read-only", "--ttl", "30d")
		expectRead(t, c, reader, "thief", 200)
		expectRead(t, c, reader, "victim", 403)
		if _, err := as(n, reader).Exec("thief", "DELETE FROM t"); err == nil {
			t.Error("a read-only token wrote")
		}
		admin(t, n, "POST /v1/databases/thief/revoke", nil, nil)
		expectRead(t, c, reader, "thief", 401)
		writer := issue(t, n, "thief")
		must(as(n, writer).Exec("thief", "DELETE FROM t"))
		admin(t, n, "DELETE /v1/databases/thief", nil, nil)
		err := n.Admin("POST", "/v1/databases/thief/tokens", nil, nil)
		if harness.Status(err) != 404 {
			t.Errorf("a token for no database: %v", err)
		}
		create(t, c, "thief")
		expectRead(t, c, writer, "thief", 401)
	})

	t.Run("imported into a cluster with the same secret", func(t *testing.T) {
		old := []string{issue(t, n, "victim")}
		admin(t, n, "POST /v1/databases/victim/revoke", nil, nil)
		old = append(old, issue(t, n, "victim"))
		var file []byte
		admin(t, n, "GET /v1/databases/victim/export", nil, &file)
		harness.Kill(c.Nodes...)
		for _, n := range c.Nodes {
			n.Wipe()
			n.Start()
		}
		c.Init()
		c.Eventually("the import", func() error { return n.Create("victim", file) })
		for _, token := range old {
			expectRead(t, c, token, "victim", 401)
		}
		expectRead(t, c, c.IssueToken("victim"), "victim", 200)
	})
}

// missRevocation revokes a database's tokens while the survivor is down, and then loses its other
// two replicas. It returns the tokens that were revoked, and those made afterwards.
func missRevocation(t *testing.T, c *harness.Cluster, database string, survivor *harness.Node,
	lost []*harness.Node) (revoked, valid []string) {
	tokens := func() []string {
		return []string{issue(t, lost[0], database, "--read-only"), issue(t, lost[0], database)}
	}
	revoked = tokens()
	c.Eventually("all replicas are level", func() error { return survivor.Healthy(database) })
	survivor.Stop()
	c.Eventually("the revocation", func() error {
		return lost[0].Admin("POST", "/v1/databases/"+database+"/revoke", nil, nil)
	})
	valid = tokens()
	harness.Kill(lost...)
	survivor.Start()
	for _, n := range lost {
		n.Wipe()
		n.Start()
	}
	return revoked, valid
}

// steal tries revoked tokens on a database until it is stopped.
func steal(t *testing.T, n *harness.Node, tenant string, revoked []string) (stop func()) {
	var done atomic.Bool
	var thieves sync.WaitGroup
	for _, token := range slices.Repeat(revoked, 4) {
		thieves.Go(func() {
			for ; !done.Load(); time.Sleep(time.Millisecond) {
				if _, err := as(n, token).Exec(tenant, "SELECT * FROM t"); err == nil {
					t.Error("a revoked token read the database")
					return
				}
			}
		})
	}
	return func() {
		done.Store(true)
		thieves.Wait()
	}
}

// rescue rescues databases in order, and tries revoked tokens on the last of them all the while.
func rescue(t *testing.T, c *harness.Cluster, survivor *harness.Node, revoked []string,
	databases ...string) {
	tenant := databases[len(databases)-1]
	defer steal(t, survivor, tenant, revoked)()
	for _, name := range databases {
		c.Eventually(name+" is rescued", func() error {
			return survivor.Admin("POST", "/v1/databases/"+name+"/rescue",
				map[string]string{"node": survivor.Name}, nil)
		})
	}
	c.WaitReady()
	c.Eventually("the database is whole", func() error { return survivor.Healthy(tenant) })
}

func systemDatabases(t *testing.T, n *harness.Node) []string {
	var status struct{ Shards int }
	admin(t, n, "GET /v1/status", nil, &status)
	names := []string{"_root"}
	for i := range status.Shards {
		names = append(names, fmt.Sprint("_shard-", i))
	}
	return names
}

// Of five nodes all have the directory, which so outlives the two that the database loses.
func TestARescueKeepsTheRevocationsThatItsReplicaMissed(t *testing.T) {
	// Slow syncs lengthen the moment between the rescue and the return of the revocation.
	c := harness.Start(t, harness.Options{
		Nodes: 5, Secure: true, Flags: []string{"--slow-sync", "30ms"},
	})
	create(t, c, "victim")
	var holders []*harness.Node
	for _, r := range must(c.Nodes[0].Describe("victim")).Replicas {
		holders = append(holders, c.Node(r.Node))
	}
	survivor := holders[0]
	revoked, later := missRevocation(t, c, "victim", survivor, holders[1:])
	c.Eventually("the survivor is confirmed", func() error { // two of its keepers are gone
		return survivor.Admin("POST", "/v1/nodes/"+survivor.Name+"/confirm", nil, nil)
	})
	rescue(t, c, survivor, revoked, "victim")
	for i := range revoked {
		expectRead(t, c, revoked[i], "victim", 401)
		expectRead(t, c, later[i], "victim", 200)
	}
}

// The restored node and the stale one would be a majority, if the rescue ended the wait.
func TestARescueBesideAWaitKeepsRevocations(t *testing.T) {
	c := start(t)
	lost, restored, stale := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	revoked := []string{issue(t, lost, "victim"), c.IssueToken("victim")}
	c.Eventually("all replicas are level", func() error { return stale.Healthy("victim") })
	stale.Kill()
	old := restored.Copy()
	c.Eventually("the revocation", func() error {
		return lost.Admin("POST", "/v1/databases/victim/revoke", nil, nil)
	})
	harness.Kill(lost, restored)
	restored.Restore(old)
	restored.Start()
	stale.Start()
	c.Eventually("the restored node waits", func() error {
		if !strings.Contains(restored.Log(), "until it has heard from") {
			return errors.New("it does not")
		}
		return nil
	})
	defer steal(t, stale, "victim", revoked)()
	var said string
	c.Eventually("the rescue", func() error {
		out, err := harness.Command(t, "db", "rescue", "--all", "--accept-data-loss", "--lost", lost.Name, "--lost-are-off",
			"--url", stale.URL, "--token", stale.Token, "--secret-file", c.SecretFile).CombinedOutput()
		if said += string(out); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	if !strings.Contains(said, "tokens of the rescued databases are revoked") {
		t.Errorf("the operator is not told: %s", said)
	}
	var issued struct{ Token string }
	c.Eventually("a new token", func() error {
		return stale.Admin("POST", "/v1/databases/victim/tokens", nil, &issued)
	})
	judged := func(want int, tokens ...string) {
		for _, token := range tokens {
			c.Eventually(fmt.Sprint("a token gets ", want), func() error {
				_, err := as(stale, token).Exec("victim", "SELECT * FROM t")
				if err == nil && want != 200 {
					t.Fatal("a revoked token read the database")
				} else if harness.Status(err) == want {
					return nil
				}
				return err
			})
		}
	}
	valid := []string{issued.Token, c.IssueToken("victim")}
	judged(401, revoked...)
	judged(200, valid...)
	c.Eventually("another revocation", func() error {
		return stale.Admin("POST", "/v1/databases/victim/revoke", nil, nil)
	})
	judged(401, valid...)
}

func TestARescueOfTheDirectoryTooRevokesAllTokens(t *testing.T) {
	c := start(t)
	survivor, system := c.Nodes[0], systemDatabases(t, c.Nodes[0])
	revoked, later := missRevocation(t, c, "victim", survivor, c.Nodes[1:])
	rescue(t, c, survivor, revoked, append(system, "victim")...)
	for _, token := range append(revoked, later...) {
		expectRead(t, c, token, "victim", 401)
	}
	expectRead(t, c, issue(t, survivor, "victim"), "victim", 200)
}

func TestATokenThatOneClusterMadeOpensNoOtherWithTheSecret(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	n, made := c.Nodes[0], issueAdmin(t, c)
	create(t, c, "victim")
	expectAdmin(t, c, made.Token, 200)
	n.Kill()
	n.Wipe()
	n.Start()
	c.Init()
	c.WaitReady()
	create(t, c, "victim")
	expectAdmin(t, c, made.Token, 401)
	expectAdmin(t, c, c.Token, 200)
}
