package upgrade

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/test/harness"
)

var release = flag.String("record", "", "write the fixtures of this release, whose binary is FLOTILLA_TEST_BINARY")

var schema = map[string]string{
	"001_entries.sql": "CREATE TABLE entries (id INTEGER PRIMARY KEY, amount INTEGER NOT NULL);",
	"002_memo.sql":    "ALTER TABLE entries ADD memo TEXT; CREATE INDEX by_memo ON entries (memo);",
}

func writeMigrations(t *testing.T, files ...map[string]string) string {
	dir := t.TempDir()
	for _, some := range files {
		for name, sql := range some {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(sql), 0o644))
		}
	}
	return dir
}

// TestRecord is no test, but what testdata/record.sh runs to make fixtures.
func TestRecord(t *testing.T) {
	if *release == "" {
		t.Skip("it runs only with -record")
	}
	c, dir, first := harness.Prepare(t, options), t.TempDir(), *release == "d1d15c9"
	for _, n := range c.Nodes {
		n.WorkDir = dir
		n.Start()
	}
	c.Eventually("the cluster is founded", func() error {
		if err := c.Nodes[0].Init(); harness.Status(err) != http.StatusNotFound { // d1d15c9 needs none
			return err
		}
		return nil
	})
	c.WaitReady()
	r := &recorder{t: t, c: c, n: c.Nodes[0], names: []string{"acme", "globex", "initech", "rescued"}}
	r.facts = facts{Admin: c.NewToken("--admin", "--ttl", forever), Held: "initech", Deleted: []string{"gone"}}
	r.KeysHaveTokens = !first && clusterVersion(t, r.n) >= format.Fourth
	for _, n := range c.Nodes {
		n.Token = r.Admin
	}

	for _, name := range slices.Concat(r.names, r.Deleted) {
		must(t, r.n.Create(name, nil))
	}
	r.do("migrate", writeMigrations(t, schema))
	if r.KeysHaveTokens { // the feed came with the same version
		r.Feeds = map[string]feedTail{}
		r.do("feed", "on", "--all", "--keep", forever)
	}
	r.write("first")
	r.issue("before the rescue", r.names...)
	r.rescue("rescued", first)
	if r.Backup = !first; r.Backup {
		r.do("backup", "start", backupURL, "--keep", forever)
		r.issueScoped()
		r.Suspended = "globex"
		r.do("db", "suspend", r.Suspended, "--writes-only")
	}
	r.issue("before a revocation of globex", r.names...)
	r.issue("of a database that is deleted", "gone")
	r.do("db", "revoke", "globex")
	r.issue("after that revocation", "globex")
	r.Tokens = append(r.Tokens, token{
		Note: "read-only", Database: "acme", Token: r.do("db", "token", "acme", "--read-only", "--ttl", forever),
	})
	r.do("db", "delete", "gone", "--yes")
	r.do("db", "limit", "acme", "64MiB")
	r.do("migrate", "--hold", r.Held)
	r.write("second")
	r.end("stopped", harness.Stop)

	for _, n := range c.Nodes {
		n.Start()
	}
	awaitHealthy(t, c)
	r.do("db", "revoke", "acme") // these are only in the logs
	r.issue("after a revocation of acme", "acme")
	r.write("third")
	r.end("crashed", harness.Kill)
}

type recorder struct {
	facts
	t     *testing.T
	c     *harness.Cluster
	n     *harness.Node
	names []string
}

func (r *recorder) do(args ...string) string { return run(r.t, command(r.t, r.n, args...)) }

func (r *recorder) issue(note string, names ...string) {
	for _, name := range names {
		r.Tokens = append(r.Tokens, token{Note: note, Database: name, Token: r.do("db", "token", name, "--ttl", forever)})
	}
}

// issueScoped revokes its last token, and one of a database's, by id.
func (r *recorder) issueScoped() {
	issue := func(args ...string) (k scopedToken) {
		must(r.t, json.Unmarshal([]byte(r.do(append(args, "--ttl", forever, "--json")...)), &k))
		return k
	}
	for _, scope := range []string{"metrics", "observe", "admin", "admin"} {
		r.Scoped = append(r.Scoped, issue("token", "create", "--scope", scope, "--subject", "test"))
	}
	one := issue("db", "token", "initech")
	r.Tokens = append(r.Tokens, token{Note: "revoked by its id", Database: "initech", Token: one.Token})
	r.do("token", "revoke", one.ID)
	r.do("token", "revoke", r.Scoped[3].ID)
}

// write makes enough keyed calls in one database that its keys have summaries too.
func (r *recorder) write(memo string) {
	for _, name := range r.names {
		calls := map[bool]int{true: 100, false: 3}[name == "acme"]
		for i := range calls {
			k := keyedCall{Database: name, Key: fmt.Sprint(memo, i), SQL: fmt.Sprintf(
				"INSERT INTO entries (amount, memo) VALUES (random() %% 1000, '%s') RETURNING id, amount", memo)}
			k.Answer = k.send(r.t, r.n)
			r.Keys = append(r.Keys, k)
		}
	}
}

// rescue gives up two of a database's nodes, which then return and set their replicas aside.
func (r *recorder) rescue(name string, endsWait bool) {
	for _, name := range r.names {
		r.c.Eventually(name+" is level", func() error { return r.n.Healthy(name) })
	}
	d, err := r.n.Describe(name)
	must(r.t, err)
	lost := []*harness.Node{r.c.Node(d.Replicas[0].Node), r.c.Node(d.Replicas[1].Node)}
	harness.Kill(lost...)
	r.n = r.c.Node(d.Replicas[2].Node)
	if endsWait { // which under d1d15c9 leaves a floor under all tokens
		r.n.Kill()
		r.n.Flags = []string{"--strict-start"}
		r.n.Start()
		r.n.Flags = nil
	}
	r.c.Eventually("everything is rescued", func() error {
		return command(r.t, r.n, "db", "rescue", "--all", "--accept-data-loss",
			"--lost", lost[0].Name+","+lost[1].Name).Run()
	})
	for _, n := range lost {
		n.Start()
	}
	awaitHealthy(r.t, r.c)
}

// end notes what the cluster says, ends its nodes, and packs their directories.
func (r *recorder) end(ending string, how func(...*harness.Node)) {
	t := r.t
	awaitHealthy(t, r.c)
	r.Cluster, r.Migrations, r.SetAside = clusterID(t, r.n), migrations(t, r.n), copiesSetAside(t, r.n)
	for i, k := range r.Tokens {
		r.Tokens[i] = k.try(r.n)
	}
	for i, k := range r.Scoped {
		r.Scoped[i] = k.try(r.n)
	}
	if r.Backup {
		r.Day, r.RowsWritten = time.Now().UTC().Format(time.DateOnly), map[string]int64{}
		for _, name := range r.names {
			r.RowsWritten[name] = rowsWritten(t, r.n, name, r.Day)
		}
	}
	if r.KeysHaveTokens {
		r.follow()
	}
	r.write("last-" + ending)
	r.Feeds = r.currentFeeds(t, r.n)
	r.Databases = map[string]database{}
	for _, name := range r.names {
		r.Databases[name] = inspect(t, r.n, name)
	}
	if r.Backup && ending == "stopped" { // after the crash, the next build must save the rest
		awaitSaved(t, r.c)
	}
	dir := t.TempDir()
	if r.Exported = ending == "stopped"; r.Exported {
		r.do("db", "export", "--all", filepath.Join(dir, exportDir))
	}
	how(r.c.Nodes...)

	text, err := json.MarshalIndent(r.facts, "", " ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, factsFile), text, 0o644))
	run(t, exec.Command("cp", r.c.SecretFile, dir))
	if r.Backup {
		run(t, exec.Command("cp", "-a", filepath.Join(r.n.WorkDir, backupDir), dir))
	}
	if len(r.Feeds) > 0 {
		run(t, exec.Command("cp", "-a", filepath.Join(r.n.WorkDir, consumersDir), dir))
	}
	for _, n := range r.c.Nodes {
		run(t, exec.Command("cp", "-a", n.Dir, filepath.Join(dir, n.Name)))
	}
	run(t, exec.Command("tar", "--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner",
		"--file", filepath.Join("testdata", *release+"-"+ending+".tar.gz"), "--directory", dir, "."))
}
