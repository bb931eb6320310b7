package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A tool adds the migration to a version of the books to dir, and applies dir to a SQLite file. The
// second version rebuilds two parents.
type tool func(t *testing.T, version int, dir, file string)

// runTool needs what scripts/install-deps.sh installs.
func runTool(t *testing.T, env []string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir, cmd.Env = "../clients/js", append(os.Environ(), env...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%q: %v (has 'make deps' run?)\n%s", args, err, out)
	}
}

func drizzleKit(t *testing.T, version int, dir, file string) {
	env := []string{fmt.Sprint("VERSION=", version), "DIR=" + dir, "FILE=" + file}
	for _, command := range []string{"generate", "migrate"} {
		runTool(t, env, "node", "node_modules/drizzle-kit/bin.cjs", command,
			"--config=tools/drizzle.config.js")
	}
}

func prisma(t *testing.T, version int, dir, file string) {
	runTool(t, nil, "node", "tools/prisma.js", fmt.Sprint(version), dir, file)
}

func goose(t *testing.T, version int, dir, file string) {
	if version == 1 {
		write(t, dir, "9_books.sql", `-- The books.
-- +goose Up
CREATE TABLE accounts (id INTEGER PRIMARY KEY, name);
CREATE TABLE invoices (id INTEGER PRIMARY KEY, account REFERENCES accounts ON DELETE SET NULL);
--+goose statementbegin
CREATE TABLE postings (id INTEGER PRIMARY KEY, account REFERENCES accounts ON DELETE CASCADE,
	invoice REFERENCES invoices ON DELETE CASCADE)
-- +goose StatementEnd
--  +goose DOWN
DROP TABLE postings;
`)
	} else {
		write(t, dir, "10_accounts.sql", "-- +goose Up\r\nPRAGMA foreign_keys = ON;\r\n"+
			"CREATE TABLE x (id INTEGER PRIMARY KEY,\r\nname);\r\n"+
			"INSERT INTO x SELECT id, name || '\r\n' FROM accounts;\r\nDROP TABLE accounts;\r\n"+
			"ALTER TABLE x RENAME TO accounts;\r\n-- +goose Down\r\nDELETE FROM accounts;\r\n")
		write(t, dir, "11_invoices.sql", `-- +goose Up
PRAGMA foreign_keys = OFF;
BEGIN;
CREATE TABLE y (id INTEGER PRIMARY KEY, account NOT NULL REFERENCES accounts);
INSERT INTO y SELECT * FROM invoices;
DROP TABLE invoices;
ALTER TABLE y RENAME TO invoices;
-- +goose StatementBegin
CREATE TRIGGER kept BEFORE DELETE ON invoices BEGIN
	SELECT RAISE(ABORT, 'kept');
END;
-- +goose StatementEnd
COMMIT;
PRAGMA foreign_keys = ON;
-- +goose Down
-- +goose NO TRANSACTION
DROP TABLE invoices;
`)
		write(t, dir, "12_empty.sql", "-- +goose Up\n-- +goose Down\nDROP TABLE postings;\n")
	}
	runTool(t, nil, "../../../bin/goose", "-dir", dir, "sqlite3", file, "up")
}

func TestMigrateDoesWhatTheFilesOwnToolDoes(t *testing.T) {
	const (
		rows = `INSERT INTO accounts VALUES (1, 'Bank'); INSERT INTO invoices VALUES (2, 1);
			INSERT INTO postings VALUES (3, 1, 2)`
		books = `SELECT id, hex(name) FROM accounts; SELECT * FROM invoices; SELECT * FROM postings;
			SELECT trim(sql, char(10)) FROM sqlite_schema
			WHERE tbl_name IN ('accounts', 'invoices', 'postings') ORDER BY name`
	)
	for name, run := range map[string]tool{"drizzle-kit": drizzleKit, "prisma": prisma, "goose": goose} {
		t.Run(name, func(t *testing.T) {
			o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
			local := filepath.Join(t.TempDir(), "local.db")
			run(t, 1, dir, local)
			stock(t, local, rows)
			before := stock(t, local, books)
			o.want(0, line("db import moved", local))
			o.want(0, line("db create native"))
			o.want(3, line("migrate", dir), "moved", "left alone")
			o.want(0, line("sql native", rows))
			first := o.want(0, line("migrate --applied native"))

			run(t, 2, dir, local)
			want := stock(t, local, books)
			if want == before || stock(t, local, "SELECT * FROM postings") != "3|1|2" {
				t.Fatalf("the tool itself has made\n%s", want)
			}
			o.want(0, line("migrate --dry-run --applied-through "+first, dir), "2 databases would change")
			o.want(0, line("migrate --applied-through "+first, dir))
			o.want(1, line("db import late", local), "--applied-through")
			for _, name := range []string{"native", "moved"} {
				exported := filepath.Join(t.TempDir(), "a.db")
				o.want(0, line("db export", name, exported))
				if got := stock(t, exported, books); got != want {
					t.Errorf("%s has\n%s\nand the tool has made\n%s", name, got, want)
				}
			}
		})
	}
}
