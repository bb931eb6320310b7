// Package upgrade checks that today's build opens what released builds have stored, and that a
// cluster's version rises only when every node can follow.
package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A fixture is testdata/RELEASE-ENDING.tar.gz: the data directories of a secure cluster of five, its
// secret, its backup and export if it had them, and in factsFile what the release that wrote them answered last.

const (
	factsFile = "facts.json"
	forever   = "36500d" // keys and tokens must not expire with the fixture's age
	// A cluster keeps its backup's URL, so this one leads to wherever the fixture is unpacked.
	backupDir = "backup"
	backupURL = "file:///proc/self/cwd/" + backupDir
	exportDir = "export"
)

var options = harness.Options{
	Nodes: 5, Secure: true, Flags: []string{"--key-lifetime", forever, "--log-limit", "16MiB"},
}

type facts struct {
	Admin      string // a token
	Cluster    string
	Databases  map[string]database
	Deleted    []string
	Tokens     []token
	Keys       []keyedCall
	Migrations []string
	Held       string // a database that is to get no migration
	SetAside   []setAside

	// The rest is what d1d15c9 did not have.
	Backup      bool
	Suspended   string // a database that takes no writes
	Scoped      []scopedToken
	Day         string           // of the recording
	RowsWritten map[string]int64 // on that day, before the last writes

	// Exported says that exportDir has what `db export --all` wrote. The first to have it is 8c37632c.
	Exported bool
	// KeysHaveTokens says that the rows of Keys go only to Admin, as they do from 0.2.0 on.
	KeysHaveTokens bool
	// Feeds has each database's, from 0.2.0 on.
	Feeds map[string]feedTail
}

// scopedToken has the statuses of its errors at /metrics and /v1/databases.
type scopedToken struct {
	Token, ID     string
	Metrics, List int
}

func (k scopedToken) try(n *harness.Node) scopedToken {
	status := func(path string) int {
		return harness.Status(harness.Client{URL: n.URL, Token: k.Token}.Admin(http.MethodGet, path, nil, nil))
	}
	k.Metrics, k.List = status("/metrics"), status("/v1/databases")
	return k
}

func rowsWritten(t *testing.T, n *harness.Node, name, day string) int64 {
	var usage struct {
		RowsWritten int64 `json:"rows_written"`
	}
	must(t, n.Admin(http.MethodGet, "/v1/databases/"+name+"/usage?from="+day+"&to="+day, nil, &usage))
	return usage.RowsWritten
}

type database struct {
	ID         string
	MaxSize    int64
	Content    string
	Migrations []string
}

// token says with which HTTP status or Hrana code it read and wrote; "" is success.
type token struct{ Note, Database, Token, Read, Write string }

type keyedCall struct{ Database, Key, SQL, Answer string }

type setAside struct{ Node, ID, Name string }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd.Args, err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func command(t *testing.T, at *harness.Node, args ...string) *exec.Cmd {
	return at.Command(t, args...)
}

func awaitHealthy(t *testing.T, c *harness.Cluster) {
	t.Helper()
	c.WaitReady()
	awaitSuccess(t, c, "status")
}

// awaitSuccess repeats a command until it exits 0.
func awaitSuccess(t *testing.T, c *harness.Cluster, args ...string) {
	t.Helper()
	c.Eventually(fmt.Sprint(args, " succeeds"), func() error {
		if out, err := command(t, c.Nodes[0], args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

func inspect(t *testing.T, n *harness.Node, name string) database {
	t.Helper()
	var d struct {
		ID      string
		MaxSize int64 `json:"max_size"`
	}
	must(t, n.Admin(http.MethodGet, "/v1/databases/"+name, nil, &d))
	rows, err := n.Exec(name, "SELECT * FROM entries ORDER BY id", "PRAGMA integrity_check",
		"SELECT sql FROM sqlite_schema WHERE tbl_name = 'entries' ORDER BY name")
	must(t, err)
	applied := run(t, command(t, n, "migrate", "--applied", name))
	return database{d.ID, d.MaxSize, fmt.Sprint(rows), strings.Fields(applied)}
}

// try returns what a token may do. Its write changes nothing.
func (k token) try(n *harness.Node) token {
	outcome := func(sql string) string {
		if _, err := (harness.Client{URL: n.URL, Token: k.Token}).Exec(k.Database, sql); err != nil {
			return fmt.Sprint(harness.Status(err), " ", harness.Code(err))
		}
		return ""
	}
	k.Read, k.Write = outcome("SELECT count(*) FROM entries"), outcome("DELETE FROM entries WHERE id < 0")
	return k
}

func (k keyedCall) send(t *testing.T, n *harness.Node) string {
	t.Helper()
	client := n.Client
	client.Key = k.Key
	rows, err := client.Exec(k.Database, k.SQL)
	must(t, err)
	return fmt.Sprint(rows)
}

func clusterID(t *testing.T, n *harness.Node) string {
	var status struct{ Cluster string }
	must(t, n.Admin(http.MethodGet, "/v1/status", nil, &status))
	return status.Cluster
}

func migrations(t *testing.T, n *harness.Node) (names []string) {
	var list struct{ Migrations []struct{ Name string } }
	must(t, n.Admin(http.MethodGet, "/v1/migrations", nil, &list))
	for _, m := range list.Migrations {
		names = append(names, m.Name)
	}
	return names
}

func copiesSetAside(t *testing.T, n *harness.Node) []setAside {
	var list struct{ Copies []setAside }
	must(t, json.Unmarshal([]byte(run(t, command(t, n, "set-aside", "list", "--json"))), &list))
	return list.Copies
}
