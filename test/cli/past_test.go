package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestACreationWhoseMigrationFailedIsAnError(t *testing.T) {
	t.Parallel()
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	file := filepath.Join(t.TempDir(), "empty.db")
	write(t, dir, "1_tables.sql", "CREATE TABLE invoices (number)")
	o.want(0, line("migrate", dir))
	o.want(0, line("db create old"))
	o.want(0, line("db export old", file))
	o.want(0, line("sql old", "INSERT INTO invoices VALUES (1)"))
	o.want(0, line("migrate --hold held"))
	write(t, dir, "2_counter.sql", "CREATE TABLE counter (n NOT NULL); INSERT INTO counter SELECT max(number) FROM invoices")
	o.want(0, line("migrate", dir))

	content, err := os.ReadFile(file)
	must(t, err)
	for name, body := range map[string][]byte{"put": nil, "sent": content} {
		status, answer := o.request("PUT", "/v1/databases/"+name, body)
		if status != 422 || !bytes.Contains(answer, []byte("MIGRATION_FAILED")) || !bytes.Contains(answer, []byte("2_counter")) {
			t.Errorf("%s: %d %s", name, status, answer)
		}
	}
	o.want(3, line("db create created"), "exists, but has failed migration 2_counter", "NOT NULL")
	// A sign-up takes 409 for the success of its first attempt.
	if status, answer := o.request("PUT", "/v1/databases/put", nil); status != 422 {
		t.Errorf("its repeat gets %d %s", status, answer)
	}
	if status, answer := o.request("PUT", "/v1/databases/old", nil); status != 409 {
		t.Errorf("that of a sound one gets %d %s", status, answer)
	}
	o.want(3, line("db import imported", file), "Imported", "2_counter")
	o.want(3, line("db import imported", file), "already holds", "2_counter")
	o.want(0, line("db import --skip-existing imported", file), "Skipped", "2_counter")
	o.want(3, line("db import", filepath.Dir(file)), "Imported 1 database", "2_counter")
	o.want(1, line("db fork created forked --migrate"), "MIGRATION_FAILED")
	o.want(3, line("migrate"), "6 databases failed")

	o.want(0, line("db create held"), "is held")
	o.want(0, line("db fork old sound --migrate"))
}

func TestAnUnknownMigrationStopsItsDatabaseUntilItIsRetired(t *testing.T) {
	t.Parallel()
	old, exported := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, filepath.Join(t.TempDir(), "acme.db")
	dir := writeCents(t)
	old.want(0, line("migrate", dir))
	old.want(0, line("db create acme"))
	old.want(0, line("sql acme", "INSERT INTO invoices VALUES (1200)"))
	old.want(0, line("db export acme", exported))

	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	must(t, os.Remove(filepath.Join(dir, "002_cents.sql")))
	write(t, dir, "003_fee.sql", "UPDATE invoices SET amount = amount + 5")
	o.want(0, line("db import acme", exported))
	o.want(3, line("migrate --dry-run", dir), "does not know: 002_cents")
	o.want(3, line("migrate", dir), "does not know: 002_cents", "--retire")
	o.want(1, line("migrate --retire 002_cents,001_tables"), "in force")
	o.wantAmounts(map[string]string{"acme": "1200\n"})
	for range 2 {
		o.want(0, line("migrate --retire 002_cents.sql", dir), "003_fee done 1 0 1")
	}
	o.wantAmounts(map[string]string{"acme": "1205\n"})
}

func TestAFirstMigrateRepeatsNothingThatAnApplicationHasRun(t *testing.T) {
	t.Parallel()
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	o.want(0, line("db create acme"))
	o.want(0, line("sql acme", inCents))
	for i := range 30 { // the job would begin before the last is submitted
		write(t, dir, fmt.Sprintf("%03d_tables.sql", i), "CREATE TABLE IF NOT EXISTS invoices (amount)")
	}
	write(t, dir, "030_cents.sql", "UPDATE invoices SET amount = amount * 100")
	o.want(1, line("migrate", dir), "nothing was changed", "acme", "030_cents", "--applied-through")
	o.want(0, line("migrate --applied-through 30", dir))
	o.wantAmounts(map[string]string{"acme": "25000\n"})
}

func TestAnExportKeepsWithdrawalsAndSuspensions(t *testing.T) {
	t.Parallel()
	old, exported := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, filepath.Join(t.TempDir(), "all")
	dir := writeCents(t)
	old.want(0, line("migrate", dir))
	old.want(0, line("db create early"))
	old.want(0, line("migrate --withdraw 002_cents"))
	for _, name := range []string{"closed", "frozen"} {
		old.want(0, line("db create", name))
	}
	old.want(0, line("db suspend closed"))
	old.want(0, line("db suspend frozen --writes-only"))
	old.want(0, line("db export --all", exported))
	old.want(0, line("db resume frozen"))
	old.want(0, line("db delete early --yes"))
	old.want(0, line("db import", exported), "Imported 1 database", "Found 2")
	if _, answer := old.request("GET", "/v1/databases/frozen", nil); bytes.Contains(answer, []byte(`"suspended":true`)) {
		t.Errorf("the import has changed a database that exists: %s", answer)
	}

	other := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	other.want(0, line("migrate", dir))
	other.want(1, line("db import", exported), "nothing was imported", "002_cents is in force here")

	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	o.want(0, line("db import", exported), "Retired 002_cents")
	o.want(1, line("migrate", dir), "was withdrawn")
	must(t, os.Remove(filepath.Join(dir, "002_cents.sql")))
	write(t, dir, "003_memo.sql", "ALTER TABLE invoices ADD memo")
	o.want(0, line("migrate", dir), "003_memo done 3 0 3")
	o.want(0, line("db import copy", filepath.Join(exported, "closed.db")))
	for name, want := range map[string]string{"early": "", "copy": "", "closed": "suspended", "frozen": "suspended writes_only"} {
		var got []string
		_, answer := o.request("GET", "/v1/databases/"+name, nil)
		for _, field := range []string{"suspended", "writes_only"} {
			if bytes.Contains(answer, []byte(`"`+field+`":true`)) {
				got = append(got, field)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s is %s", name, answer)
		}
	}
}

func TestALaterMigrateTakesNoColumnForProofThatItAlsoDrops(t *testing.T) {
	t.Parallel()
	o, dir := operator{t, harness.Start(t, harness.Options{Nodes: 1}).Nodes[0]}, t.TempDir()
	o.want(0, line("db create acme"))
	o.want(0, line("sql acme", inCents))
	write(t, dir, "1_tables.sql", "CREATE TABLE IF NOT EXISTS invoices (amount)")
	o.want(0, line("migrate", dir))
	write(t, dir, "2_cents.sql", "ALTER TABLE invoices ADD done; UPDATE invoices SET amount = amount * 100")
	write(t, dir, "3_tidy.sql", "ALTER TABLE invoices DROP done")
	o.want(1, line("migrate", dir), "nothing was changed", "acme", "2_cents", "--applied-through")
	o.want(0, line("migrate --applied-through 3", dir))
	o.wantAmounts(map[string]string{"acme": "25000\n"})
}

func TestAnExportKeepsSizeLimits(t *testing.T) {
	t.Parallel()
	old, exported := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, filepath.Join(t.TempDir(), "all")
	for _, name := range []string{"free", "limited", "raised"} {
		old.want(0, line("db create", name))
	}
	old.want(0, line("db limit limited 1MiB"))
	old.want(0, line("db limit raised 1MiB"))
	old.want(0, line("db export --all", exported))

	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	o.want(0, line("db import", exported), "Imported 3 databases")
	o.want(0, line("db limit raised 2MiB"))
	o.want(0, line("db import", exported), "Found 3")
	o.want(0, line("db import copy", filepath.Join(exported, "limited.db")))
	for name, want := range map[string]int64{"free": 0, "limited": 1 << 20, "raised": 2 << 20, "copy": 0} {
		var got struct {
			MaxSize int64 `json:"max_size"`
		}
		_, answer := o.request("GET", "/v1/databases/"+name, nil)
		if must(t, json.Unmarshal(answer, &got)); got.MaxSize != want {
			t.Errorf("%s has a limit of %d, want %d", name, got.MaxSize, want)
		}
	}
}
