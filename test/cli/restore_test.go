package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// procedure returns the blocks of commands under a heading of a file in docs/.
func procedure(t *testing.T, file, heading string) []string {
	text, err := os.ReadFile(filepath.Join("../../docs", file))
	must(t, err)
	_, section, _ := strings.Cut(string(text), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	steps := regexp.MustCompile(`(?m)(^ {4,}\S.*\n)+`).FindAllString(section, -1)
	if len(steps) == 0 {
		t.Fatalf("%s has no commands under %q", file, heading)
	}
	return steps
}

// follow runs a block of commands in a directory, as if pasted into a shell.
func follow(t *testing.T, dir, url, step string) (output string, ok bool) {
	cmd := exec.Command("bash", "-c", `flotilla() { "$0" "$@"; }`+"\n"+step, harness.Binary(t))
	cmd.Dir, cmd.Env = dir, append(harness.Command(t).Env, "FLOTILLA_URL="+url)
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

// A lossyProxy loses the answer to one request, after the node has carried it out.
type lossyProxy struct {
	URL       string
	countdown atomic.Int32
	onlyPuts  atomic.Bool // count no other request
}

func newLossyProxy(t *testing.T, n *harness.Node) *lossyProxy {
	target, err := url.Parse(n.URL)
	must(t, err)
	p, forward := new(lossyProxy), httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewUnstartedServer(http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) {
			if (r.Method == http.MethodPut || !p.onlyPuts.Load()) && p.countdown.Add(-1) == 0 {
				forward.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
			forward.ServeHTTP(w, r)
		}))
	server.Config.SetKeepAlivesEnabled(false) // or Go's client would repeat a lost GET by itself
	server.Start()
	t.Cleanup(server.Close)
	p.URL = server.URL
	return p
}

// loseAnswer loses the answer to the nth request from now.
func (p *lossyProxy) loseAnswer(n int) { p.countdown.Store(int32(n)) }

func stock(t *testing.T, path, sql string) string {
	t.Helper()
	text, err := exec.Command("sqlite3", path, sql).Output()
	must(t, err)
	return strings.TrimSpace(string(text))
}

func TestRestoringAClusterAsDocumented(t *testing.T) {
	const firms = 20
	dir, again := t.TempDir(), t.TempDir()
	backup, migrations := filepath.Join(dir, "backup/2027-01-31"), filepath.Join(dir, "migrations")
	old := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	fresh := operator{t, harness.Start(t, harness.Options{}).Nodes[1]}
	createFirms(t, old.node, firms)
	must(t, os.Mkdir(migrations, 0o700))
	write(t, migrations, "1_noise.sql", `INSERT INTO t SELECT randomblob(100000)`)
	old.want(0, line("migrate", migrations))
	pages := map[string]string{"Exports": "guides/operate.md", "Restoring a cluster": "reference/operations.md"}
	run := func(o operator, heading string, lose int, wantOK bool, text string) {
		t.Helper()
		proxy := newLossyProxy(t, o.node)
		proxy.onlyPuts.Store(o == fresh) // an import's reads come in no fixed order with them
		proxy.loseAnswer(lose)
		out, ok := follow(t, dir, proxy.URL, procedure(t, pages[heading], heading)[0])
		if ok != wantOK || !strings.Contains(out, text) {
			t.Fatalf("%s: success is %v; want %q in:\n%s", heading, ok, text, out)
		}
	}

	run(old, "Exports", 5, false, "it lacks 1 database")
	run(fresh, "Restoring a cluster", 0, false, "was not finished, so nothing was imported")
	run(old, "Exports", 0, true, "Kept 19 databases")
	run(old, "Exports", 0, false, "needs a new directory")

	run(fresh, "Restoring a cluster", 4, false, "1 database, which may have been imported")
	run(fresh, "Restoring a cluster", 0, true, "Found 20 databases already imported")
	// The files know which migrations they have had.
	fresh.want(0, line("migrate"), "1_noise done 20 0 20")
	fresh.want(0, line("db export --all", again))
	for i := range firms {
		file := firm(i) + ".db"
		a := stock(t, filepath.Join(backup, file), ".dump")
		if b := stock(t, filepath.Join(again, file), ".dump"); a != b || len(a) < 200000 {
			t.Errorf("%s dumps as %d bytes, and restored as %d", firm(i), len(a), len(b))
		}
	}

	// Each of these keeps the import from being a success, and none holds up the rest.
	fresh.want(0, line("sql firm000", "DELETE FROM t"))
	fresh.want(3, line("db import", backup), "firm000: the database exists and differs")
	for i := 1; i <= 3; i++ {
		must(t, fresh.node.Delete(firm(i)))
	}
	must(t, os.Remove(filepath.Join(backup, "firm001.db")))
	stock(t, filepath.Join(backup, "firm002.db"), "DELETE FROM t")
	stock(t, filepath.Join(backup, "stray.db"), "CREATE TABLE t (n)")
	fresh.want(3, line("db import --skip-existing", backup), "Imported 1 database", "firm001: ",
		"firm002.db is not as it was exported", "stray: its file is not in", "did not import 3")
	fresh.want(1, line("db import copy", filepath.Join(backup, "firm002.db")), "checksum")
}

func TestSingleFiles(t *testing.T) {
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	file := filepath.Join(dir, "a.db")

	o.want(0, line("db create empty"))
	o.want(0, line("db export empty", file))
	if got := stock(t, file, "PRAGMA integrity_check"); got != "ok" {
		t.Errorf("the export of an empty database: %s", got)
	}
	o.want(0, line("db import a", file), "Imported a")
	wantDurable(t, o.node, "db", "export", "a", filepath.Join(t.TempDir(), "a.db"))
	wantDurable(t, o.node, "db", "export", "--all", "--parallel=1", t.TempDir())
	o.want(0, line("sql a", "CREATE TABLE t (n)"))
	o.want(1, line("db export a", file), "--overwrite")
	o.want(0, line("db export a --overwrite", file))

	stock(t, file, "PRAGMA journal_mode = WAL")
	o.want(0, line("db import b", file), "Imported b")
	o.want(0, line("db import b", file), "already holds")

	write(t, dir, "failed.db", o.want(1, line("db export missing -"), "not a whole export"))
	o.want(1, line("db import c", filepath.Join(dir, "failed.db")), "is empty")
	write(t, dir, "d.sqlite", "")
	o.want(1, line("db import", dir), "d.sqlite would be left out")
}

// wantDurable requires an export to sync each file before it names it, and the names before it
// marks a set as complete or reports success.
func wantDurable(t *testing.T, n *harness.Node, args ...string) {
	t.Helper()
	log := filepath.Join(t.TempDir(), "trace")
	must(t, exec.Command("strace", slices.Concat(
		line("--follow-forks --decode-fds=path --trace=fsync,linkat,write --output", log),
		[]string{harness.Binary(t)}, args, line("--url", n.URL))...).Run())
	trace, err := os.ReadFile(log)
	must(t, err)
	events := regexp.MustCompile(
		`fsync\(.*(partial|jsonl)>|(fsync)\(|(linkat)\(|(complete|Exported)`)
	var order string
	for _, match := range events.FindAllStringSubmatch(string(trace), -1) {
		order += strings.Join(match[1:], "") + " "
	}
	const one = `partial linkat fsync `
	const set = `partial fsync jsonl (partial jsonl linkat )+fsync complete jsonl `
	if !regexp.MustCompile(`^(` + one + `|` + set + `)Exported $`).MatchString(order) {
		t.Errorf("flotilla %q: the order was %s", args, order)
	}
}
