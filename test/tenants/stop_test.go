package tenants

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

const (
	counted = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "
	endless = counted + "SELECT count(*) FROM n WHERE i != 'private'"
)

type query struct {
	ID, Database, SQL string
	Seconds           float64
}

// runAway repeats a statement until an operator has ended it, and then sends the error.
func runAway(t *testing.T, client harness.Client, sql string) <-chan error {
	ended := make(chan error, 1)
	go func() {
		var err error
		for !strings.Contains(fmt.Sprint(err), "an operator") && t.Context().Err() == nil {
			_, err = client.Exec("acme", sql)
		}
		ended <- err
	}()
	return ended
}

func awaitQuery(c *harness.Cluster, client harness.Client) query {
	var list struct{ Queries []query }
	c.Eventually("a query is listed", func() error {
		if err := client.Admin("GET", "/v1/queries", nil, &list); err != nil || len(list.Queries) > 0 {
			return err
		}
		return errors.New("none is")
	})
	return list.Queries[0]
}

func expectSuspended(t *testing.T, c *harness.Cluster, tenant harness.Client, sql string) {
	t.Helper()
	c.Eventually(sql+" is refused", func() error {
		_, err := tenant.Exec("acme", sql)
		if err == nil {
			t.Fatalf("%s was served", sql)
		} else if harness.Code(err) == "DATABASE_SUSPENDED" {
			return nil
		}
		return err
	})
}

func TestARunawayIsListedLoggedCancelledAndSuspended(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3, Secure: true, Flags: []string{"--slow-statement", "50ms"}})
	n := c.Nodes[0]
	create(c, "acme")
	var made struct{ Token string }
	command(t, c, n, &made, "token", "create", "--scope", "observe", "--subject", "watcher")
	tenant, watcher := c.Nodes[1].Client, c.Nodes[2].Client
	tenant.Token, watcher.Token = c.IssueToken("acme"), made.Token
	exec(c, tenant, "acme", "CREATE TABLE IF NOT EXISTS t(a)")

	ended := runAway(t, tenant, endless)
	for _, n := range c.Nodes {
		if q := awaitQuery(c, n.Client); q.Database != "acme" || q.SQL != endless || q.Seconds <= 0 {
			t.Errorf("%s lists %+v", n, q)
		}
	}
	if q := awaitQuery(c, watcher); !strings.HasSuffix(q.SQL, "WHERE i != ?") {
		t.Errorf("an observer sees %q", q.SQL)
	}
	c.Eventually("it is cancelled", func() error {
		return n.Admin("DELETE", "/v1/queries/"+awaitQuery(c, n.Client).ID, nil, nil)
	})
	if err := <-ended; harness.Code(err) != "SQLITE_INTERRUPT" {
		t.Errorf("it ended with %v", err)
	}
	c.Eventually("it is logged", func() error {
		logs := c.Nodes[0].Log() + c.Nodes[1].Log() + c.Nodes[2].Log()
		if strings.Contains(logs, "'private") {
			t.Fatal("a value was logged")
		} else if !strings.Contains(logs, "database=acme seconds=") || !strings.Contains(logs, "WHERE i != ?") {
			return errors.New("not yet")
		}
		return nil
	})

	ended = runAway(t, tenant, "INSERT INTO t "+endless)
	awaitQuery(c, n.Client)
	command(t, c, n, new(any), "db", "suspend", "acme")
	<-ended
	var left struct{ Queries []query }
	if command(t, c, n, &left, "query", "list"); len(left.Queries) > 0 {
		t.Errorf("%+v outlived the suspension", left.Queries)
	}
	harness.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	exec(c, n.Client, "acme", "INSERT INTO t VALUES (1)")
	expectSuspended(t, c, tenant, "SELECT * FROM t")

	command(t, c, n, new(any), "db", "suspend", "acme", "--writes-only")
	exec(c, tenant, "acme", "SELECT * FROM t")
	expectSuspended(t, c, tenant, "DELETE FROM t")
	command(t, c, n, new(any), "db", "resume", "acme")
	exec(c, tenant, "acme", "DELETE FROM t")
}

func TestARescueKeepsASuspension(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3})
	n := c.Nodes[0]
	create(c, "acme")
	command(t, c, n, new(any), "db", "suspend", "acme", "--writes-only")
	c.Eventually("all replicas have it", func() error { return n.Verify("acme") })
	harness.Kill(c.Nodes[1:]...)
	command(t, c, n, new(any), "db", "rescue", "--all", "--lost", "n2,n3", "--lost-are-off", "--accept-data-loss")
	exec(c, n.Client, "acme", "SELECT 1")
	expectSuspended(t, c, n.Client, "CREATE TABLE t(a)")
}
