package upgrade

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	_ "github.com/mattn/go-sqlite3"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A fixture with a feed has the files of a mirror and a webhook in consumersDir. Both stopped before the last writes.
const (
	consumersDir = "consumers"
	mirrorFile   = "mirror.db"
	webhookFile  = "webhook.db"
)

// feedTail is what a database's feed has beyond the place where the consumers stopped.
type feedTail struct {
	After   string // a cursor
	Commits []commit
}

type commit struct {
	Database, Cursor, Time, Actor, Event string
	Changes                              []any
}

func readFeed(t *testing.T, n *harness.Node, name, query string) (commits []commit, next string) {
	t.Helper()
	var page struct {
		Commits []commit
		Next    string
		Behind  int
	}
	must(t, n.Admin(http.MethodGet, "/db/"+name+"/changes?"+query, nil, &page))
	same(t, "the commits of "+name+" that did not fit", page.Behind, 0)
	return page.Commits, page.Next
}

func mirrorOnce(dir string) []string {
	return []string{"feed", "mirror", "--once", "--into", filepath.Join(dir, mirrorFile)}
}

// sendOnce runs a webhook's sender to its end, and returns what it posted for each database.
func sendOnce(t *testing.T, c *harness.Cluster, dir string) map[string][]commit {
	var mu sync.Mutex
	posted := map[string][]commit{}
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var one commit
		if err := json.NewDecoder(r.Body).Decode(&one); err != nil {
			t.Errorf("a post: %v", err)
		}
		mu.Lock()
		defer mu.Unlock()
		name := one.Database
		one.Database = ""
		posted[name] = append(posted[name], one)
	}))
	awaitSuccess(t, c, "feed", "send", "--once", "--to", hook.URL, "--state", filepath.Join(dir, webhookFile))
	hook.Close()
	return posted
}

// follow brings the consumers up to date, and notes where they stand.
func (r *recorder) follow() {
	dir := filepath.Join(r.n.WorkDir, consumersDir)
	run(r.t, exec.Command("mkdir", "-p", dir))
	r.do(mirrorOnce(dir)...)
	sendOnce(r.t, r.c, dir)
	for _, name := range r.names {
		_, now := readFeed(r.t, r.n, name, "last=0")
		r.Feeds[name] = feedTail{After: now}
	}
}

// currentFeeds reads on from the cursors in f.Feeds.
func (f facts) currentFeeds(t *testing.T, n *harness.Node) map[string]feedTail {
	feeds := map[string]feedTail{}
	for name, tail := range f.Feeds {
		tail.Commits, _ = readFeed(t, n, name, "limit=1000&after="+tail.After)
		feeds[name] = tail
	}
	return feeds
}

// checkConsumersGoOn has today's build continue from copies of the release's files.
func (f facts) checkConsumersGoOn(t *testing.T, c *harness.Cluster) {
	if len(f.Feeds) == 0 {
		return
	}
	n, dir := c.Nodes[0], filepath.Join(t.TempDir(), consumersDir)
	run(t, exec.Command("cp", "-a", filepath.Join(n.WorkDir, consumersDir), dir))
	posted := sendOnce(t, c, dir)
	awaitSuccess(t, c, mirrorOnce(dir)...)
	for name, tail := range f.Feeds {
		if !slices.EqualFunc(posted[name], tail.Commits, func(a, b commit) bool { return fmt.Sprint(a) == fmt.Sprint(b) }) {
			t.Errorf("the webhook got of %s\n%+v\nand not\n%+v", name, posted[name], tail.Commits)
		}
		same(t, "the mirror of "+name, askMirror(t, dir, allEntries, name), entries(t, n, name))
	}
}

const allEntries = "SELECT coalesce(group_concat(quote(id) || ' ' || quote(amount) || ' ' || quote(memo), ', ' ORDER BY id), '') FROM entries"

func entries(t *testing.T, n *harness.Node, name string) string {
	rows, err := n.Exec(name, allEntries)
	must(t, err)
	return rows[0][0][0].(string)
}

// askMirror runs a query for one value on the rows of one database.
func askMirror(t *testing.T, dir, query, name string) (value string) {
	db, err := sql.Open("sqlite3", filepath.Join(dir, mirrorFile))
	must(t, err)
	defer db.Close()
	must(t, db.QueryRow(query+" WHERE _database = ?", name).Scan(&value))
	return value
}
