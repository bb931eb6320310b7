// Package guides runs the commands of the README and of docs/guides as they stand, on a real node.
// One node is enough, since nothing fails here and the commands are the same for five.
//
// Other packages run the rest: test/drivers the three programs of application.md, test/cli the undoing
// of a migration, and test/backup, test/elastic and test/cli all of recover.md. Commands in a fenced
// block install or start something, and are not run.
package guides

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

var (
	insecure = harness.Options{Nodes: 1}
	secure   = harness.Options{Nodes: 1, Secure: true}
)

func TestTheFirstProgramOfTheREADME(t *testing.T) {
	t.Parallel()
	r := read(t, harness.Start(t, insecure), "README.md")
	r.installClient()
	r.save("first.mjs")
	r.run("node first.mjs", "saved on two disks at least")
}

func TestStart(t *testing.T) {
	t.Parallel()
	r := read(t, harness.Start(t, insecure), "docs/guides/start.md")
	r.follow("A first query", "saved on two disks at least")
	r.installClient()
	r.save("first.mjs")
	r.follow("A first program", "saved on two disks at least", "from a program")
	r.follow("Lose a node", "leader")
}

func TestApplication(t *testing.T) {
	t.Parallel()
	r := read(t, harness.Start(t, secure), "docs/guides/application.md")
	r.follow("Sign a customer up", "/db/acme/", "ready")
}

func TestMigrate(t *testing.T) {
	t.Parallel()
	r := read(t, harness.Start(t, secure), "docs/guides/migrate.md")
	delete(r.left, "Undoing a bad migration")
	r.run("flotilla db create acme; flotilla db create globex")

	r.save("migrations/001_tables.sql")
	r.follow("The first migration")
	r.run("flotilla migrate --applied globex", "001_tables")
	r.follow("The first migration", "001_tables")

	r.save("migrations/002_add_memo.sql")
	r.follow("Changing the schema")
	if applied := r.run("flotilla migrate --applied acme"); strings.Contains(applied, "002") {
		t.Errorf("after the dry run, acme has had:\n%s", applied)
	}
	r.follow("Changing the schema")
	r.await(`flotilla sql globex "SELECT memo FROM entries"`)

	r.follow("Moving in")
	r.run(`flotilla sql hooli "SELECT memo FROM entries"`)
}

func TestOperate(t *testing.T) {
	t.Parallel()
	const setUp = "A secure cluster of five"
	r := read(t, harness.Prepare(t, secure), "docs/guides/operate.md")
	r.follow(setUp)
	secret, err := os.ReadFile(filepath.Join(r.dir, "secret"))
	r.must(err)
	r.must(os.WriteFile(r.SecretFile, secret, 0o600))
	r.Nodes[0].Start()
	r.await(`curl -fsS "$FLOTILLA_URL/healthz"`)
	r.await(r.next(setUp)) // a founder that is still starting refuses it
	r.env = append(r.env, "FLOTILLA_TOKEN="+r.NewToken("--admin"))
	r.follow(setUp, "acme")

	r.follow("Status", "identical")
	r.follow("Monitoring")
	r.run(`curl -fsS -H "Authorization: Bearer $(cat flotilla-token)" "$FLOTILLA_URL/metrics"`, "flotilla_elections_total")

	const tenant = "When one tenant is the trouble"
	r.run(`flotilla sql acme "CREATE TABLE notes AS SELECT 'exported' AS body"`)
	r.follow(tenant, "acme")
	r.follow(tenant)
	r.follow(tenant, `"acme"`, `"rows_written"`)
	r.follow("Upgrades", "version")
	r.follow("Exports")
	r.run(`sqlite3 acme.db "SELECT * FROM notes"`, "exported")
	r.run(`sqlite3 backup/2027-01-31/acme.db "SELECT * FROM notes"`, "exported")
}

func TestFeed(t *testing.T) {
	t.Parallel()
	r := read(t, harness.Start(t, secure), "docs/guides/feed.md")
	r.run(`for name in acme globex; do
		flotilla db create $name
		flotilla sql $name "CREATE TABLE invoices (id INTEGER PRIMARY KEY, cents, paid); INSERT INTO invoices VALUES (7, 1200, 0)"
	done`)
	r.follow("Turn it on")
	r.await("flotilla db log acme; flotilla db log globex") // each leader has heard of the setting
	token := regexp.MustCompile(`[\w-]+\.[\w-]+\.[\w-]+`).FindString(r.follow("Turn it on"))
	r.run(`flotilla sql acme "UPDATE invoices SET paid = 1"; flotilla sql acme "INSERT INTO invoices VALUES (8, 34, 0)"`)

	var mu sync.Mutex
	var posted strings.Builder
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		io.Copy(&posted, request.Body)
	}))
	defer hook.Close()
	r.env = append(r.env, "WEBHOOK_URL="+hook.URL, "FLOTILLA_TOKEN="+token)
	r.follow("A webhook")
	mu.Lock()
	if want := `"new":{"id":7,"cents":1200,"paid":1}`; !strings.Contains(posted.String(), want) {
		t.Errorf("the webhook did not get %s in:\n%s", want, &posted)
	}
	mu.Unlock()
	r.follow("A report across databases", "acme|1234", "globex|1200")

	log := r.follow("An undo")
	commit := regexp.MustCompile(`(?m)^\S+ +(\S+).*\n +update invoices`).FindStringSubmatch(log)
	if commit == nil {
		t.Fatalf("the log lacks the update:\n%s", log)
	}
	r.env = append(r.env, "CURSOR="+commit[1], "FLOTILLA_TOKEN="+r.Token)
	r.follow("An undo")
	r.run(`flotilla sql acme "SELECT sum(paid) || ' paid of ' || count(*) FROM invoices"`, "0 paid of 2")
}
