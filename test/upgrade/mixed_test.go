package upgrade

import (
	"cmp"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/test/harness"
)

func buildOf(t *testing.T, commit string) string {
	dir := t.TempDir()
	source := filepath.Join(dir, "source.tar")
	if out, err := exec.Command("git", "-C", "../..", "archive", "--output", source, commit).CombinedOutput(); err != nil {
		t.Skipf("it needs a clone that has commit %s: %s", commit, out)
	}
	run(t, exec.Command("tar", "--extract", "--file", source, "--directory", dir))
	runMake(t, "", "--directory", dir, "build")
	return filepath.Join(dir, "bin", "flotilla")
}

func TestVersion3UpgradesNodeByNodeAndBack(t *testing.T) {
	upgradeAndGoBack(t, "8c37632c", format.Third)
}

func TestVersion4UpgradesNodeByNodeAndBack(t *testing.T) {
	upgradeAndGoBack(t, "94e788b1", format.Fourth)
}

// Until `cluster upgrade`, whatever one build stores, sends or hands out means the same to the other.
func upgradeAndGoBack(t *testing.T, commit string, version format.Version) {
	t.Parallel()
	const today = ""
	released := buildOf(t, commit)
	c := harness.Prepare(t, harness.Options{Secure: true, Flags: []string{"--log-limit", "64MiB"}})
	for _, n := range c.Nodes {
		n.Binary = released
		n.Start()
	}
	c.Init()
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	m := &mixture{t: t, c: c, migrations: map[string]string{"001_entries.sql": schema["001_entries.sql"]}, sums: map[string]int64{}}
	consumers := t.TempDir()
	if version >= format.Fourth { // which came with the feed and the clients
		m.do(n1, "feed", "on", "--all")
		m.earlier = newEarlierPrograms(t, released, consumers)
	}
	m.do(n1, "backup", "start", "file://"+t.TempDir())
	m.do(n1, "migrate", writeMigrations(t, m.migrations))
	load := startLoad(t, c)

	replace := func(binary string, end func(...*harness.Node), nodes ...*harness.Node) {
		for _, n := range nodes {
			end(n)
			load.awaitProgress()
			n.Binary = binary
			n.Start()
			awaitHealthy(t, c)
			load.awaitProgress()
		}
	}
	m.workAt(n1)
	replace(today, harness.Stop, n1)
	m.workAt(n1)
	if version < format.Fourth {
		if out, _ := command(t, n1, "feed", "on", "--all").CombinedOutput(); strings.Contains(string(out), "is on") {
			t.Errorf("beside a release that would record nothing: %s", out)
		}
	}
	replace(today, harness.Kill, n2)
	m.workAt(n3)
	replace(today, harness.Stop, n3)
	m.workAt(n2)
	same(t, "the version before the upgrade", clusterVersion(t, n1), version)

	replace(released, harness.Kill, n1)
	replace(released, harness.Stop, n2, n3)
	m.workAt(n3)
	awaitSaved(t, c)
	m.verifyAtTheRelease(n1)

	replace(today, harness.Stop, c.Nodes...)
	m.do(n1, "cluster", "upgrade")
	same(t, "the version after the upgrade", clusterVersion(t, n1), format.Readable().Newest)
	awaitSuccess(t, c, "feed", "on", "--all")
	m.workAt(n1)
	m.workAt(n2)
	load.audit()
	awaitSuccess(t, c, mirrorOnce(consumers)...)
	m.checkMirror(consumers)

	n3.Stop()
	files := fingerprint(t, n3.Dir)
	n3.Binary = released
	n3.Start()
	n3.ExpectExit()
	same(t, "the release's exit code after the upgrade", n3.Wait(), 65)
	same(t, "the files that it has refused", fingerprint(t, n3.Dir), files)
}

// A mixture is a cluster whose nodes change their builds, with all that it must remember meanwhile.
type mixture struct {
	t          *testing.T
	c          *harness.Cluster
	migrations map[string]string
	sums       map[string]int64 // of the amounts in each database
	tokens     []token
	scoped     []scopedToken
	deleted    string           // by the last call of workAt, for the next to undelete
	earlier    *earlierPrograms // nil if the release has none
}

// do runs a command of a node's own build against it.
func (m *mixture) do(at *harness.Node, args ...string) string {
	m.t.Helper()
	cmd := command(m.t, at, args...)
	cmd.Path = cmp.Or(at.Binary, cmd.Path)
	return run(m.t, cmd)
}

// briefAlarm is all the problems of a release's node that has just come to lead a database, and has yet to read its history.
var briefAlarm = regexp.MustCompile(`Problems:\n(  - n\d: \d+ of its databases are not known to be saved up to \w+ ago\n)+  Check the store[^\n]*\nflotilla: `)

// verifyAtTheRelease requires that a release finds the backup sound. It is asked again only after a briefAlarm.
func (m *mixture) verifyAtTheRelease(at *harness.Node) {
	m.c.Eventually("the release finds the backup sound", func() error {
		cmd := command(m.t, at, "backup", "verify")
		cmd.Path = at.Binary
		out, err := cmd.CombinedOutput()
		if err != nil && (!briefAlarm.Match(out) || !strings.Contains(string(out), " 0 gaps")) {
			m.t.Fatalf("backup verify: %v\n%s", err, out)
		}
		return err
	})
}

func clusterVersion(t *testing.T, n *harness.Node) format.Version {
	var status struct {
		Version format.Version `json:"cluster_version"`
	}
	must(t, n.Admin(http.MethodGet, "/v1/status", nil, &status))
	return status.Version
}

// workAt has a node make one more of each kind of thing that a cluster keeps, and asks every node for all of them.
func (m *mixture) workAt(n *harness.Node) {
	const posted = 1 + 2 + 3
	step := len(m.migrations) + 1
	name := fmt.Sprint("firm-", step)
	m.t.Logf("step %d at %s", step, n)
	if m.deleted != "" {
		m.do(n, "db", "undelete", m.deleted)
		m.sums[m.deleted] = posted
	}
	m.migrations[fmt.Sprintf("%03d_more.sql", step)] = fmt.Sprintf("ALTER TABLE entries ADD c%d;", step)
	m.do(n, "migrate", writeMigrations(m.t, m.migrations))
	m.do(n, "db", "create", name)
	m.postAcrossNodes(name, n)
	m.useTheGoClient(name+"-go", n)

	file := filepath.Join(m.t.TempDir(), "export.db")
	m.do(n, "db", "export", name, file)
	m.do(n, "db", "import", name+"-imported", file)
	m.deleted = name + "-fork"
	m.do(n, "db", "fork", name, m.deleted)
	m.sums[name], m.sums[name+"-imported"] = posted, posted
	awaitSaved(m.t, m.c)
	m.do(n, "db", "delete", m.deleted, "--yes")

	revoked := token{Note: "revoked", Database: name, Token: m.do(n, "db", "token", name)}
	m.do(n, "db", "revoke", name)
	if revoked = revoked.try(n); revoked.Read == "" || revoked.Write == "" {
		m.t.Errorf("a revoked token works: %+v", revoked)
	}
	m.tokens = append(m.tokens, revoked, token{Database: name, Token: m.do(n, "db", "token", name)})
	m.scoped = append(m.scoped, scopedToken{Token: m.do(n, "token", "create", "--scope", "observe", "--subject", "test")})
	m.check()
	if m.earlier != nil {
		m.useEarlierPrograms(name, n)
	}
}

// postAcrossNodes hands one transaction's baton to every node.
func (m *mixture) postAcrossNodes(name string, first *harness.Node) {
	stream := harness.Stream{Database: name}
	_, err := stream.Run(first.Client, "BEGIN IMMEDIATE")
	must(m.t, err)
	for i, n := range m.c.Nodes {
		_, err = stream.Run(n.Client, fmt.Sprintf("INSERT INTO entries (amount) VALUES (%d)", i+1))
		must(m.t, err)
	}
	_, err = stream.Finish(first.Client, "COMMIT")
	must(m.t, err)
}

func (m *mixture) check() {
	t := m.t
	for _, n := range m.c.Nodes {
		for name, want := range m.sums {
			rows, err := n.Exec(name, "SELECT sum(amount) FROM entries")
			must(t, err)
			same(t, "the sum of "+name+" at "+n.Name, rows[0][0][0], any(want))
			same(t, "the migrations of "+name+" at "+n.Name,
				strings.Fields(m.do(n, "migrate", "--applied", name)), migrations(t, n))
		}
		same(t, "the number of migrations at "+n.Name, len(migrations(t, n)), len(m.migrations))
		for _, k := range m.tokens {
			same(t, "a token at "+n.Name, k.try(n), k)
		}
		for _, k := range m.scoped {
			same(t, "a scoped token at "+n.Name, k.try(n), k)
		}
		_, err := n.Describe(m.deleted)
		same(t, "the status of a deleted database at "+n.Name, harness.Status(err), http.StatusNotFound)
	}
	if t.Failed() {
		t.FailNow()
	}
}
