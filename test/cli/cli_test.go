// Package cli tests the commands that talk to a cluster, as a user runs them: the real binary
// against real nodes.
package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/test/harness"
)

// An operator runs commands against one node.
type operator struct {
	t    *testing.T
	node *harness.Node
}

// want runs a command line, and requires an exit code and some texts in its output.
func (o operator) want(code int, args []string, texts ...string) (stdout string) {
	o.t.Helper()
	return o.pipe("", code, args, texts...)
}

// pipe is want with standard input.
func (o operator) pipe(stdin string, code int, args []string, texts ...string) (stdout string) {
	o.t.Helper()
	var out, errs strings.Builder
	cmd := harness.Command(o.t, args...)
	cmd.Env = append(cmd.Env, "FLOTILLA_URL="+o.node.URL, "FLOTILLA_TOKEN="+o.node.Token)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	err := cmd.Run()
	all := out.String() + errs.String()
	if cmd.ProcessState.ExitCode() != code {
		o.t.Fatalf("flotilla %q: %v, want exit code %d:\n%s", args, err, code, all)
	}
	for _, text := range texts {
		if !strings.Contains(squeeze(all), text) {
			o.t.Fatalf("flotilla %q did not print %q:\n%s", args, text, all)
		}
	}
	return out.String()
}

// squeeze makes a table's text independent of its columns' widths.
func squeeze(s string) string { return strings.Join(strings.Fields(s), " ") }

// line splits words at spaces, and keeps further arguments whole.
func line(words string, more ...string) []string { return append(strings.Fields(words), more...) }

func firm(i int) string { return fmt.Sprintf("firm%03d", i) }

// createFirms creates databases, each with a table t that holds its number.
func createFirms(t *testing.T, n *harness.Node, count int) {
	var g errgroup.Group
	g.SetLimit(16)
	for i := range count {
		g.Go(func() error {
			if err := n.Create(firm(i), nil); err != nil {
				return err
			}
			_, err := n.Exec(firm(i), "CREATE TABLE t (n)",
				fmt.Sprintf("INSERT INTO t VALUES (%d)", i))
			return err
		})
	}
	must(t, g.Wait())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, dir, name, content string) {
	t.Helper()
	must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
}

func TestLifeOfADatabaseOnASecureCluster(t *testing.T) {
	c := harness.Start(t, harness.Options{Secure: true})
	o := operator{t, c.Nodes[0]}
	o.want(1, line("db list --token="), "needs --token")
	o.want(0, line("db create acme"), "/db/acme/")
	o.want(1, line("db create acme"), "exists")
	o.want(0, line("db list"), "acme n")
	o.want(0, line("__complete db describe ac"), "acme")
	o.want(0, line("db limit acme 1MiB"))
	o.want(0, line("db describe acme"), "at most 1.0 MiB", "leader")
	o.want(1, line("sql acme", "CREATE TABLE big AS SELECT zeroblob(2000000)"), "SQLITE_FULL")
	o.want(0, line("db verify acme"), "identical")
	o.want(0, line("status"), "Healthy", "n3 up")

	token := c.IssueToken("acme", "--read-only")
	o.want(0, line("sql acme --token", token, "SELECT 6 * 7"), "42")
	o.want(1, line("sql acme --token", token, "CREATE TABLE t (n)"))
	o.want(1, line("migrate --token", token))
	o.want(0, line("db revoke acme"))
	o.want(1, line("sql acme --token", token, "SELECT 1"))

	o.want(2, line("db delete acme"), "add --yes")
	o.want(0, line("db delete acme --yes"))
	o.want(1, line("db describe acme"))
}

func TestSQL(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	o := operator{t, c.Nodes[0]}
	createFirms(t, o.node, 3)

	o.pipe(`CREATE TABLE log (text);
		CREATE TRIGGER note AFTER INSERT ON t BEGIN
			INSERT INTO log VALUES ('a;
b');
		END;
		BEGIN; INSERT INTO t VALUES (7); COMMIT;
.tables
.mode json
		SELECT * FROM log`, 0, line("sql firm000"), "log t", `{"text":"a;\nb"}`)
	o.pipe("BEGIN; DELETE FROM t; SELEC; COMMIT;", 1, line("sql firm000"), "syntax error")
	o.pipe("BEGIN; DELETE FROM t;", 1, line("sql firm000"), "Rolled back")

	o.want(3, line("sql --all", "WITH x AS (SELECT 1) DELETE FROM t"), "3 of 3 databases failed")
	got := o.want(0, line("sql --all --format csv", "SELECT n FROM t"))
	if want := "database,n\nfirm000,0\nfirm000,7\nfirm001,1\nfirm002,2\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	o.want(3, line("sql --all --json", "SELECT count(*) AS n FROM log"),
		`{"database":"firm000","n":1}`, "firm001: SQLITE_ERROR", "firm002: SQLITE_ERROR")
}

func TestTheShellShowsASchemaThatIsNotUTF8(t *testing.T) {
	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	for name, sql := range map[string]string{
		"latin": "CREATE TABLE B\xfccher(a DEFAULT '\xd6')",
		"wide":  "PRAGMA encoding = 'UTF-16'; CREATE TABLE Bücher(a DEFAULT 'Ö')",
	} {
		file := filepath.Join(t.TempDir(), name+".db")
		if output, err := exec.Command("sqlite3", file, sql).CombinedOutput(); err != nil {
			t.Fatal(err, string(output))
		}
		o.want(0, line("db import", name, file))
	}
	o.pipe(".tables\n.schema\n", 0, line("sql latin"), "B\uFFFDcher CREATE TABLE B\uFFFDcher(a DEFAULT '\uFFFD');")
	o.pipe(".tables\n.schema\n", 0, line("sql wide"), "Bücher CREATE TABLE Bücher(a DEFAULT 'Ö');")
}

func TestNodesAreDrainedAndRemoved(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 5})
	o := operator{t, c.Nodes[0]}
	createFirms(t, o.node, 20)
	o.want(1, line("node remove n9"), "no node is named")
	o.want(0, line("node drain n5"), "Drained n5")
	o.want(0, line("node list"), "n5 drained")
	c.Node("n5").ExpectExit()
	o.want(0, line("node remove n5"), "Removed n5")

	c.Node("n4").Kill()
	c.Eventually("n4 is down", func() error {
		var reply struct{ Nodes []struct{ State string } }
		err := o.node.Admin(http.MethodGet, "/v1/nodes", nil, &reply)
		if err == nil && (len(reply.Nodes) != 4 || reply.Nodes[3].State != "down") {
			return fmt.Errorf("%+v", reply)
		}
		return err
	})
	o.want(3, line("status"), "AT RISK", "1 node down")
	o.want(0, line("node remove n4"), "Removed n4")
	for i := range 20 {
		c.Eventually("the replicas are rebuilt", func() error { return o.node.Healthy(firm(i)) })
	}
}

// This follows docs/reference/operations.md.
func TestRescueAfterTwoDisksAreLost(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	o := operator{t, c.Nodes[0]}
	createFirms(t, o.node, 1)
	c.Eventually("the replicas are level", func() error { return o.node.Healthy(firm(0)) })
	var status struct{ Shards int }
	must(t, json.Unmarshal([]byte(o.want(0, line("status --json"))), &status))

	harness.Kill(c.Nodes[1:]...)
	for _, n := range c.Nodes[1:] {
		must(t, os.RemoveAll(n.Dir))
		n.Start()
	}
	c.WaitReady()
	rescue := func(name string) {
		o.want(0, line("db rescue --node n1 --accept-data-loss", name), "Rescued")
	}
	rescue("_root")
	for i := range status.Shards {
		rescue(fmt.Sprint("_shard-", i))
	}
	rescue(firm(0))
	c.Eventually("the replicas are rebuilt", func() error { return o.node.Healthy(firm(0)) })
	wantEverywhere(o, "SELECT n FROM t", 1, "0")
}
