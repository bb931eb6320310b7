package feed

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/test/harness"
)

// mirrored brings a mirror up to date, and returns what it has in the table t.
func (f *fixture) mirrored(file string) string {
	f.Helper()
	f.insist("", "feed", "mirror", "--into", file, "--once")
	rows, err := ask(file, "SELECT group_concat(_database || '=' || a, ' ' ORDER BY _database, id) FROM t")
	f.check(err)
	return rows
}

func TestARescueThatLosesCommitsIsAnEvent(t *testing.T) {
	f := start(t)
	f.insist("", "feed", "on", "--all")
	f.create("acme", table, "INSERT INTO t VALUES (1, 'kept')")
	f.Eventually("all replicas have it", func() error { return f.Nodes[0].Verify("acme") })
	early := f.expect("acme", "", "on schema insert")
	nodes, file := f.Nodes, filepath.Join(f.dir, "mirror.db")

	nodes[0].Stop()
	f.Nodes = nodes[1:]
	f.exec("acme", "INSERT INTO t VALUES (2, 'lost')")
	late := f.expect("acme", early, "insert")
	if rows := f.mirrored(file); rows != "acme=kept acme=lost" {
		t.Errorf("before the loss, the mirror has %s", rows)
	}
	harness.Kill(nodes[1:]...)
	nodes[0].Start()
	f.Nodes = nodes[:1]
	defer func() { f.Nodes = nodes }()
	f.insist("", "db", "rescue", "--all", "--lost-are-off", "--lost", "n2,n3", "--accept-data-loss", "--keep-tokens", "--secret-file", f.SecretFile)

	f.exec("acme", "INSERT INTO t VALUES (3, 'new')")
	f.expect("acme", early, "rescued insert")
	f.expect("acme", late, "rescued insert")
	if rows, all := f.mirrored(file), f.run("feed", "status"); rows != "acme=kept acme=new" || !strings.Contains(all, "is on") {
		t.Errorf("after the rescue, the mirror has %s. %s", rows, all)
	}
}

func TestARecoveredClusterKeepsItsSettings(t *testing.T) {
	lost, bucket := start(t), "file://"+t.TempDir()
	lost.insist("", "feed", "on", "--all", "--keep", "2h")
	lost.create("acme", table, "INSERT INTO t VALUES (1, 'kept')")
	lost.create("exempt", table)
	lost.insist("", "feed", "off", "exempt")
	cursor := lost.expect("acme", "", "on schema insert")
	lost.create("deleted", table)
	unaware := lost.expect("deleted", "", "on schema")
	lost.insist("not found", "db", "delete", "deleted", "--yes")
	lost.run("backup", "start", bucket)
	lost.insist("", "backup", "stop")
	harness.Kill(lost.Nodes...)

	f := &fixture{T: t, Cluster: harness.Prepare(t, harness.Options{Nodes: 1, Secure: true}), dir: t.TempDir()}
	secret, err := os.ReadFile(lost.SecretFile)
	f.check(err)
	f.check(os.WriteFile(f.SecretFile, secret, 0o600))
	f.Token = f.NewToken("--admin")
	f.feedToken = f.Token
	f.Nodes[0].Token = f.Token
	f.Nodes[0].Start()
	f.Init()
	f.insist("", "backup", "recover", "--lost-at", "unknown", "--from", bucket, "--keep-tokens")

	f.expect("acme", cursor, "recovered")
	f.expect("deleted", unaware, "deleted")
	f.exec("exempt", "INSERT INTO t VALUES (1, 'unrecorded')")
	f.create("later", table, "INSERT INTO t VALUES (1, 'future')")
	if rows := f.mirrored(filepath.Join(f.dir, "mirror.db")); rows != "acme=kept later=future" {
		t.Errorf("the mirror has %s", rows)
	}
}

func TestAClusterThatNeverHadADatabaseDoesNotCallItDeleted(t *testing.T) {
	f := start(t)
	ofAnotherCluster := feed.Cursor{Group: 7}.Text("acme")
	if err := f.get("/db/acme/changes?after="+ofAnotherCluster, nil); harness.Status(err) != http.StatusServiceUnavailable {
		t.Errorf("a read gives %v", err)
	}
	f.create("acme", table)
	f.insist("not found", "db", "delete", "acme", "--yes")
	f.expect("acme", ofAnotherCluster, "deleted")
}
