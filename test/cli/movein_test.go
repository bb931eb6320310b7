package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

const (
	// inCents is a database on which an earlier system has run both of writeCents' migrations.
	inCents    = "CREATE TABLE invoices (amount); INSERT INTO invoices VALUES (25000);"
	byDrizzle  = "CREATE TABLE __drizzle_migrations (hash); INSERT INTO __drizzle_migrations VALUES (1);"
	allAmounts = "SELECT amount FROM invoices"
)

func writeCents(t *testing.T) (dir string) {
	dir = t.TempDir()
	write(t, dir, "001_tables.sql", "CREATE TABLE IF NOT EXISTS invoices (amount)")
	write(t, dir, "002_cents.sql", "UPDATE invoices SET amount = amount * 100")
	return dir
}

func (o operator) wantAmounts(want map[string]string) {
	o.t.Helper()
	for name, amount := range want {
		if got := o.want(0, line("sql --format csv", name, allAmounts)); got != "amount\n"+amount {
			o.t.Errorf("%s has %q, want %q", name, got, amount)
		}
	}
}

// request returns the status and the body of an answer.
func (o operator) request(method, path string, body []byte) (int, []byte) {
	o.t.Helper()
	r, err := http.NewRequest(method, o.node.URL+path, bytes.NewReader(body))
	must(o.t, err)
	response, err := http.DefaultClient.Do(r)
	must(o.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(o.t, err)
	return response.StatusCode, answer
}

func TestAnImportRepeatsNoMigration(t *testing.T) {
	o, files := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	file, early := filepath.Join(files, "old.db"), filepath.Join(t.TempDir(), "early")
	stock(t, file, inCents)
	o.want(1, line("db import early --applied-through 002_cents", file), "has none yet")
	o.want(0, line("db import early", file))
	o.want(0, line("db export --all", early))
	o.want(0, line("db delete early --yes"))
	o.want(0, line("migrate", writeCents(t)))

	o.want(1, line("db import a", file), "--applied-through", "002_cents")
	o.want(3, line("db import", files), "--applied-through")
	o.want(1, line("db import a --applied-through 003", file), "from 001_tables to 002_cents")
	o.want(2, line("db import a --applied-through=", file))
	if out := o.want(0, line("db import a --applied-through 002_cents", file)); strings.Contains(out, "Ran") {
		t.Error(out)
	}
	o.want(0, line("db import b --applied-through 001_tables.sql", file), "Ran migration 002_cents")
	o.want(0, line("db import c --json --applied-through none", file), `"001_tables": 1, "002_cents": 1`)
	o.want(0, line("db import --applied-through 2", files), "Imported 1 database")
	o.want(3, line("db import", early), "left alone")

	content, err := os.ReadFile(file)
	must(t, err)
	for _, c := range []struct {
		path   string
		status int
		text   string
	}{
		{"d", 400, "applied_through"}, {"d?applied_through=", 400, "applied_through"},
		{"d?applied_through=002_cents", 201, `"name":"d"`},
		{"e?applied_through=001_tables", 201, `"migrations":["002_cents"]`},
	} {
		status, body := o.request("PUT", "/v1/databases/"+c.path, content)
		if status != c.status || !bytes.Contains(body, []byte(c.text)) {
			t.Errorf("%s: %d %s", c.path, status, body)
		}
	}

	// What was said travels with the file, and then counts for more than a flag.
	again := filepath.Join(t.TempDir(), "a.db")
	o.want(0, line("db export a", again))
	o.want(0, line("db import f", again))
	o.want(0, line("db import g --applied-through none", again))
	stock(t, again, "DELETE FROM libsql_flotilla_migrations WHERE name = '002_cents'")
	o.want(1, line("db import h --applied-through 002_cents", again), "its own record")

	const once, twice = "25000\n", "2500000\n"
	o.wantAmounts(map[string]string{
		"a": once, "old": once, "d": once, "f": once, "g": once, "early": once,
		"b": twice, "c": twice, "e": twice,
	})
}

func TestMigrateLeavesAloneWhatAnotherToolHasMigrated(t *testing.T) {
	o, files := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	want := map[string]string{"new": ""}
	for i := range 12 { // more than a trial takes, and ahead of the rest
		name := fmt.Sprint("firm", i)
		stock(t, filepath.Join(files, name+".db"), inCents+byDrizzle)
		want[name] = "25000\n"
	}
	o.want(0, line("db import", files))
	o.want(0, line("db create new"))
	dir := writeCents(t)
	o.want(3, line("migrate --dry-run", dir), "1 database would change, 12 would fail")
	o.want(3, line("migrate", dir), "002_cents done 1 12 13", "firm11 001_tables left alone",
		"__drizzle_migrations", "--applied-through")
	o.wantAmounts(want)

	// Its export's manifest does not make it known either.
	backup := filepath.Join(t.TempDir(), "backup")
	o.want(0, line("db export --all", backup))
	o.want(3, line("db import copy", filepath.Join(backup, "firm0.db")), "left alone")
	want["copy"] = "25000\n"

	write(t, dir, "003_fee.sql", "UPDATE invoices SET amount = amount + 1")
	o.want(1, line("migrate --applied-through 004", dir), "nothing was changed")
	o.want(0, line("migrate --dry-run --applied-through 002_cents", dir), "14 databases would change")
	o.wantAmounts(want)
	for range 2 {
		o.want(0, line("migrate --applied-through 002_cents", dir), "003_fee done 14 0 14")
	}
	for name := range want {
		want[name] = strings.Replace(want[name], "25000", "25001", 1)
	}
	o.wantAmounts(want)
}

func TestTheFirstMigrateTakesAppliedThrough(t *testing.T) {
	for through, amount := range map[string]string{"002_cents": "25000\n", "none": "2500000\n"} {
		o, files := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
		stock(t, filepath.Join(files, "plain.db"), inCents)
		stock(t, filepath.Join(files, "tooled.db"), inCents+byDrizzle)
		o.want(0, line("db import", files))
		o.want(0, line("db create new"))
		o.want(0, line("migrate --applied-through", through, writeCents(t)), "in 2 databases")
		o.wantAmounts(map[string]string{"plain": amount, "tooled": amount, "new": ""})
	}
}

func TestEveryExportCarriesAChecksum(t *testing.T) {
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	o.want(0, line("db create a"))
	o.want(0, line("sql a", `CREATE TABLE t (memo); INSERT INTO t VALUES ('pay 100');
		CREATE VIRTUAL TABLE s USING fts5(a, content=''); INSERT INTO s VALUES ('invoice')`))
	o.want(0, line("db export a", filepath.Join(dir, "single.db")))
	o.want(0, line("db export --all", filepath.Join(dir, "all")))
	read := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		return content
	}
	_, overHTTP := o.request("GET", "/v1/databases/a/export", nil)
	for way, export := range map[string][]byte{
		"single": read("single.db"), "all": read("all/a.db"), "http": overHTTP,
		"output": []byte(o.want(0, line("db export a -"))),
	} {
		alone := t.TempDir()
		file := filepath.Join(alone, "copy")
		for was, is := range map[string]string{"pay 100": "pay 900", "invoice": "invoicf"} {
			damaged := bytes.Replace(export, []byte(was), []byte(is), 1)
			write(t, alone, "copy", string(damaged))
			o.want(1, line("db import", way, file), "not as it was exported")
			if status, body := o.request("PUT", "/v1/databases/"+way, damaged); status != 400 {
				t.Errorf("%s: %d %s", way, status, body)
			}
		}
		write(t, alone, "copy", string(export))
		o.want(0, line("db import", way, file), "Imported")
		o.want(0, line("db import", way, file), "already holds")
		stock(t, file, "UPDATE t SET memo = 'pay 200'")
		o.want(1, line("db import", way, file), "differs")
		o.want(0, line("db import", way+"-edited", file), "Imported")
		o.want(0, line("db import", way+"-edited", file), "already holds")
		o.want(0, line("sql", way+"-edited", "SELECT memo FROM t"), "pay 200")
	}

	// An export leaves out the room that a program has set aside at a file's end.
	const page = 4096
	stock(t, filepath.Join(dir, "padded"), "CREATE TABLE t AS SELECT 1")
	write(t, dir, "padded", string(read("padded"))+string(make([]byte, 2*page)))
	o.want(0, line("db import padded", filepath.Join(dir, "padded")), "Imported")
	o.want(0, line("db import padded", filepath.Join(dir, "padded")), "already holds")
}
