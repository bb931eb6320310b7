package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The programs that the files in testdata/dumps are named for made them from books.sql. For sqlite3 it also
// had a full-text table, an R-tree and statistics.
func TestDumpsImport(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	n, dir := c.Nodes[0], t.TempDir()
	o := operator{t, n}
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join("testdata/dumps", name))
		must(t, err)
		return string(text)
	}
	load := func(name, dump string, code int, says string) {
		t.Helper()
		write(t, dir, "dump", dump)
		o.want(code, line("db import", name, filepath.Join(dir, "dump")), says)
	}
	expect := func(name, sql, want string) {
		t.Helper()
		o.want(0, line("sql", name, sql), want)
	}
	loadBooks := func(name, dump string) {
		t.Helper()
		load(name, dump, 0, "Imported")
		expect(name, `SELECT concat_ws('/', (SELECT group_concat(hex(note)) FROM parent),
			(SELECT group_concat(hex(scan)) FROM child), (SELECT group_concat(seq) FROM sqlite_sequence), '.')`,
			"7A77C3B66C663B0D0A69742773/00FF/2/.")
	}
	current, python := read("sqlite-3.53.sql"), read("python-3.11.sql")
	windows := strings.ReplaceAll(python, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	must(t, err)
	loadBooks("current", current)
	expect("current", "SELECT text || b FROM memos('late'), spans WHERE a > 1", "paid late3.0")
	load("current", current, 0, "already holds")
	loadBooks("python", python)
	loadBooks("notepad", "\ufeff-- books\r\n"+windows)
	loadBooks("powershell", wide)
	// D1's differs from Python's in having this for a transaction.
	loadBooks("d1", strings.NewReplacer("BEGIN TRANSACTION", "PRAGMA defer_foreign_keys=TRUE", "COMMIT;", "").
		Replace(python))

	keyed, exported := n.Client, filepath.Join(dir, "own.db")
	keyed.Key = "a key"
	_, err = keyed.Exec("python", "CREATE TABLE more (a)")
	must(t, err)
	o.want(0, line("db export python", exported))
	own, err := exec.Command("sqlite3", exported, ".dump").Output()
	must(t, err)
	loadBooks("own", string(own))
	loadBooks("recovered", ".dbconfig defensive off\n"+current)
	load("schema", "CREATE TABLE t (a INTEGER PRIMARY KEY AUTOINCREMENT);\nCREATE TABLE sqlite_sequence(name,seq);\n"+
		"CREATE TABLE sqlite_stat1(tbl,idx,stat);\n", 0, "Imported")

	other := filepath.Join(dir, "other.db")
	for dump, says := range map[string]string{
		strings.TrimSuffix(python, "COMMIT;\n"):                             "without COMMIT",
		python[:strings.Index(python, "zwölf")+8]:                           "cut short",
		strings.Replace(python, "COMMIT;", "ROLLBACK; -- due to errors", 1): ".recover",
		"CREATE TABLE t (a);\n\nINSERT INTO u VALUES (1);":                  "line 3: no such table",
		"CREATE TABLE t (a); DELETE FROM t\x00 WHERE a;":                    "NUL",
		"CREATE TABLE t (a); VACUUM INTO '" + other + "';":                  "authoriz",
		"CREATE TABLE t (a); ATTACH '" + other + "' AS o;":                  "authoriz",
		"BEGIN; COMMIT;": "creates nothing",
	} {
		load("bad", dump, 1, says)
	}
	if _, err := os.Stat(other); err == nil {
		t.Error("a dump wrote another file")
	}
	if _, err := n.Describe("bad"); harness.Status(err) != 404 {
		t.Errorf("a bad dump left a database: %v", err)
	}
}
