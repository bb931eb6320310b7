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
func readDump(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("testdata/dumps", name))
	must(t, err)
	return string(text)
}

// D1's dump differs from Python's in having this for a transaction.
var asD1 = strings.NewReplacer("BEGIN TRANSACTION", "PRAGMA defer_foreign_keys=TRUE", "COMMIT;", "").Replace

const (
	readBooks = `SELECT concat_ws('/', (SELECT group_concat(hex(note)) FROM parent),
		(SELECT group_concat(hex(scan)) FROM child), (SELECT group_concat(seq) FROM sqlite_sequence), '.')`
	dumpedBooks = "7A77C3B66C663B0D0A69742773/00FF/2/."
)

func TestDumpsImport(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	n, dir := c.Nodes[0], t.TempDir()
	o := operator{t, n}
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
		expect(name, readBooks, dumpedBooks)
	}
	current, python := readDump(t, "sqlite-3.53.sql"), readDump(t, "python-3.11.sql")
	windows := strings.ReplaceAll(python, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	must(t, err)
	loadBooks("current", current)
	expect("current", "SELECT text || b FROM memos('late'), spans WHERE a > 1", "paid late3.0")
	load("current", current, 0, "already holds")
	loadBooks("python", python)
	loadBooks("notepad", "\ufeff-- books\r\n"+windows)
	loadBooks("powershell", wide)
	loadBooks("d1", asD1(python))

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

func TestDumpsLoadThroughSQL(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Options{}).Nodes[0]
	o := operator{t, n}
	load := func(name, dump, query, want string) {
		t.Helper()
		must(t, n.Create(name, nil))
		o.pipe(dump, 0, line("sql", name))
		o.want(0, line("sql", name, query), want)
	}
	sqlite3 := func(args ...string) string {
		dump, err := exec.Command("sqlite3", append(args, ".dump --preserve-rowids")...).Output()
		must(t, err)
		return string(dump)
	}
	python := readDump(t, "python-3.11.sql")
	for name, dump := range map[string]string{
		"current": readDump(t, "sqlite-3.53.sql"), "python": python, "d1": asD1(python),
		"notepad": "\ufeff" + strings.ReplaceAll(python, "\n", "\r\n"),
	} {
		load(name, dump, readBooks, dumpedBooks)
	}
	o.want(0, line("sql current", "SELECT text || b FROM memos('late'), spans WHERE a > 1"), "paid late3.0")

	keyed, exported := n.Client, filepath.Join(t.TempDir(), "own.db")
	keyed.Key = "a key"
	_, err := keyed.Exec("python", "CREATE TABLE more (a)")
	must(t, err)
	o.want(0, line("db export python", exported))
	load("own", sqlite3(exported), readBooks, dumpedBooks)

	load("odd", sqlite3(":memory:", `CREATE TABLE t (a, at DATETIME, twice AS (a || a));
		CREATE TABLE w (k PRIMARY KEY CHECK (k REGEXP '^\d')) WITHOUT ROWID;
		CREATE VIRTUAL TABLE f USING fts5(a, content=t);
		INSERT INTO t (rowid, a, at) VALUES (7, 'word', '2027-01-01'), (8, '', 1), (9, 0.5, NULL), (10, 1e999, x'');
		INSERT INTO f (f) VALUES ('rebuild'); INSERT INTO f (f, rank) VALUES ('rank', 'bm25(0)');
		INSERT INTO w SELECT value FROM generate_series(1, 100000)`),
		`SELECT (SELECT group_concat(rowid || quote(twice) || quote(at)) FROM t) || (SELECT sum(k) FROM w) ||
			(SELECT '/' || rowid || '/' || (rank = 0) FROM f('word'))`,
		"7'wordword''2027-01-01',8''1,9'0.50.5'NULL,10'InfInf'X''5000050000/7/1")

	// These run as they are written.
	o.pipe(python, 1, line("sql python"), "child exists", "Rolled back")
	o.pipe("BEGIN TRANSACTION; CREATE TABLE c (p REFERENCES parent); INSERT INTO c VALUES (5); COMMIT;", 1,
		line("sql python"), "FOREIGN KEY", "db import")
	o.pipe("BEGIN TRANSACTION; CREATE TABLE c (p); INSERT INTO c VALUES (41) RETURNING p + 1; COMMIT;", 0,
		line("sql python"), "42")
	o.pipe("BEGIN TRANSACTION; CREATE TABLE cut (a);", 1, line("sql python"), "ended inside a transaction")
	load("upsert", `BEGIN TRANSACTION; CREATE TABLE p (id PRIMARY KEY); CREATE TABLE c (p REFERENCES p ON UPDATE CASCADE);
		INSERT INTO p VALUES (1); INSERT INTO c VALUES (1); INSERT INTO p VALUES (1) ON CONFLICT DO UPDATE SET id = 42;
		INSERT INTO p VALUES (1); COMMIT;`, "SELECT p FROM c", "42")
	o.pipe("BEGIN TRANSACTION; CREATE TABLE n (id INTEGER PRIMARY KEY AUTOINCREMENT); DELETE FROM sqlite_sequence WHERE seq; COMMIT;",
		0, line("sql python"))
	o.want(0, line("sql python", "SELECT count(*) || ' counters' FROM sqlite_sequence"), "0 counters")
	for _, module := range []string{"fts4", "fts5"} {
		partial := `CREATE TABLE t (a); INSERT INTO t VALUES ('open'), ('private');
			CREATE VIRTUAL TABLE f USING ` + module + `(a, content=t); INSERT INTO f (rowid, a) VALUES (1, 'open');`
		o.pipe(sqlite3(":memory:", partial), 1, line("sql python"), "differs from its content", "db import")
		load(module, sqlite3(":memory:", partial+"INSERT INTO f (rowid, a) VALUES (2, 'private');"),
			"SELECT 40 + rowid FROM f WHERE f MATCH 'private'", "42")
	}
}
