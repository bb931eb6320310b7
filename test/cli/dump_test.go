package cli

import (
	"fmt"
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

func dumpOf(t *testing.T, sql string) string {
	dump, err := exec.Command("sqlite3", ":memory:", sql, ".dump").Output()
	must(t, err)
	return string(dump)
}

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
	load("current", current, 1, "--accept-new-rowids")
	o.want(0, line("db import --accept-new-rowids current", filepath.Join(dir, "dump")), "Imported")
	expect("current", readBooks, dumpedBooks)
	expect("current", "SELECT text || b FROM memos('late'), spans WHERE a > 1", "paid late3.0")
	o.want(0, line("db import --accept-new-rowids current", filepath.Join(dir, "dump")), "already holds")
	loadBooks("python", python)
	loadBooks("notepad", "\ufeff-- books\r\n"+windows)
	loadBooks("powershell", wide)
	load("d1", asD1(python), 1, "--whole")
	o.want(0, line("db import --whole d1", filepath.Join(dir, "dump")), "Imported")
	expect("d1", readBooks, dumpedBooks)

	keyed, exported := n.Client, filepath.Join(dir, "own.db")
	keyed.Key = "a key"
	_, err = keyed.Exec("python", "CREATE TABLE more (a)")
	must(t, err)
	o.want(0, line("db export python", exported))
	own, err := exec.Command("sqlite3", exported, ".dump").Output()
	must(t, err)
	loadBooks("own", string(own))
	loadBooks("recovered", ".dbconfig defensive off\n"+python)
	load("schema", "BEGIN; CREATE TABLE t (a INTEGER PRIMARY KEY AUTOINCREMENT);\nCREATE TABLE sqlite_sequence(name,seq);\n"+
		"CREATE TABLE sqlite_stat1(tbl,idx,stat);\nCOMMIT;", 0, "Imported")

	other := filepath.Join(dir, "other.db")
	for dump, says := range map[string]string{
		strings.TrimSuffix(python, "COMMIT;\n"):                             "without COMMIT",
		python[:strings.Index(python, "zwölf")+8]:                           "cut short",
		strings.Replace(python, "COMMIT;", "ROLLBACK; -- due to errors", 1): ".recover",
		"CREATE TABLE t (a);\n\nINSERT INTO u VALUES (1);":                  "line 3: no such table",
		"CREATE TABLE t (a); DELETE FROM t\x00 WHERE a;":                    "NUL",
		"CREATE TABLE t (a); VACUUM INTO '" + other + "';":                  "names another file",
		"CREATE TABLE t (a); ATTACH '" + other + "' AS o;":                  "names another file",
		"BEGIN; COMMIT;": "creates nothing",
		dumpOf(t, `CREATE TABLE t (a); INSERT INTO t (rowid, a) VALUES (2, 'rent'), (3, 'tax');
			CREATE VIRTUAL TABLE f USING fts5(a, content=t); INSERT INTO f (f) VALUES ('rebuild')`): "--preserve-rowids",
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
		o.pipe(dump, 0, line("sql --accept-new-rowids", name))
		o.want(0, line("sql", name, query), want)
	}
	sqlite3 := func(args ...string) string {
		dump, err := exec.Command("sqlite3", append(args, ".dump --preserve-rowids")...).Output()
		must(t, err)
		return string(dump)
	}
	python := readDump(t, "python-3.11.sql")
	for name, dump := range map[string]string{
		"current": readDump(t, "sqlite-3.53.sql"), "python": python,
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
	o.pipe("BEGIN TRANSACTION; CREATE TABLE cut (a);", 1, line("sql python"), "without COMMIT")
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

func TestAPipedDumpLoadsWhollyOrNotAtAll(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Options{}).Nodes[0]
	o, python := operator{t, n}, readDump(t, "python-3.11.sql")
	d1 := asD1(python)
	must(t, n.Create("acme", nil))
	o.want(0, line("sql acme", "CREATE TABLE parent (a INTEGER PRIMARY KEY)"))
	o.pipe(d1, 1, line("sql acme"), "--whole")
	o.pipe("PRAGMA foreign_keys=OFF;\nCREATE TABLE t (a);\nINSERT INTO t VALUES(1);\n", 1, line("sql acme"), "--whole")
	for dump, says := range map[string]string{
		d1:                                       "already exists",
		d1[:strings.Index(d1, "TABLE parent")+3]: "cut short",
		d1[:strings.Index(d1, "AUTOINCREMENT")]:  "cut short",
		strings.Replace(python, "COMMIT;", "ROLLBACK; -- due to errors", 1):                                    ".recover",
		dumpOf(t, "CREATE TABLE first (a)") + python:                                                           "already exists",
		dumpOf(t, "CREATE TABLE t (a); CREATE TABLE _flotillas AS SELECT 1"):                                   "db import",
		dumpOf(t, "CREATE VIRTUAL TABLE f USING fts5(a, -- none\n content=''); INSERT INTO f VALUES ('rent')"): "without content",
	} {
		o.pipe(dump, 1, line("sql acme --whole"), says)
		o.want(0, line("sql acme", "SELECT count(*) || ' object' FROM sqlite_schema WHERE name NOT LIKE '%flotilla\\_%' ESCAPE '\\'"), "1 object")
	}

	must(t, n.Create("whole", nil))
	o.pipe(d1, 0, line("sql whole --whole"))
	o.want(0, line("sql whole", readBooks), dumpedBooks)
	o.pipe("PRAGMA defer_foreign_keys=TRUE;\n"+strings.Repeat("INSERT INTO child VALUES (9, 0);\n", 20000)+
		"INSERT INTO parent VALUES (9, '');", 0, line("sql whole --whole"))
	o.pipe(dumpOf(t, `CREATE TABLE docs (id INTEGER PRIMARY KEY, body); INSERT INTO docs VALUES (1, 'rent');
		CREATE VIRTUAL TABLE page USING fts5(body, content='docs'); INSERT INTO page (page) VALUES ('rebuild');
		CREATE TABLE page_content AS SELECT 'kept' AS a;
		CREATE VIRTUAL TABLE old USING fts3(body); CREATE TABLE old_docsize AS SELECT 'too' AS b;
		CREATE VIRTUAL TABLE notes USING fts5(note -- , content='docs'
		); INSERT INTO notes VALUES ('due')`), 0, line("sql whole --accept-new-rowids"))
	o.want(0, line("sql whole", `SELECT concat_ws(' ', body, a, b, note, (SELECT count(*) FROM child))
		FROM page('rent'), page_content, old_docsize, notes('due')`), "rent kept too due 20002")
}

func TestAnImportOfAFolderLeavesNothingOut(t *testing.T) {
	t.Parallel()
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	stock(t, filepath.Join(dir, "acme.db"), "CREATE TABLE t (a)")
	write(t, dir, "README.md", "Create each firm from these.")
	must(t, os.Mkdir(filepath.Join(dir, "more"), 0o700))
	for name, text := range map[string]string{
		"globex.sql": "-- a dump", "globex.dump": "BEGIN;", "initech.db.gz": "\x1f\x8b", "more/hooli.db": "SQLite format 3\x00",
	} {
		write(t, dir, name, text)
		o.want(1, line("db import", dir), name+" would be left out")
		must(t, os.Remove(filepath.Join(dir, name)))
	}
	o.want(0, line("db import", dir), "Imported 1 database")

	exported := filepath.Join(t.TempDir(), "all")
	o.want(0, line("migrate --hold absent"))
	o.want(0, line("db export --all", exported))
	o.want(0, line("migrate --release absent"))
	o.want(0, line("db import", exported))
	o.want(0, line("migrate"), "Held: absent")
}

func TestAnExportWithoutItsLastPageIsRefused(t *testing.T) {
	t.Parallel()
	o, file := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, filepath.Join(t.TempDir(), "acme.db")
	o.want(0, line("db create acme"))
	o.want(0, line("sql acme", "CREATE TABLE t AS SELECT 1"))
	o.want(0, line("db export acme", file))
	info, err := os.Stat(file)
	must(t, err)
	must(t, os.Truncate(file, info.Size()-4096))
	o.want(1, line("db import cut", file), "last page")
	for name, command := range map[string]string{"saved": ".backup %s", "vacuumed": "VACUUM INTO '%s'"} {
		copied := filepath.Join(t.TempDir(), "copy.db")
		must(t, exec.Command("sqlite3", file, fmt.Sprintf(command, copied)).Run())
		o.want(0, line("db import", name, copied))
	}
}

func TestNoDumpsTextIsGarbled(t *testing.T) {
	t.Parallel()
	n, dir := harness.Start(t, harness.Options{}).Nodes[0], t.TempDir()
	o, file := operator{t, n}, filepath.Join(dir, "dump")
	const notes = "BEGIN TRANSACTION;\nCREATE TABLE notes (body);\nINSERT INTO notes VALUES('%s');\nINSERT INTO notes VALUES('%s');\nCOMMIT;\n"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(fmt.Sprintf(notes, "é", "a"))
	must(t, err)
	for name, c := range map[string]struct{ dump, says, stored string }{
		"windows": {fmt.Sprintf(notes, "a", "\xe9"), "line 4 is not UTF-8. If", "61,E9"},
		"stray":   {fmt.Sprintf(notes, "a\xff", "é"), "line 3 is not UTF-8, but", "61FF,C3A9"},
		"marked":  {"\ufeff" + fmt.Sprintf(notes, "é", "a\xff"), "line 4 is not UTF-8, but", "C3A9,61FF"},
		"comment": {"-- caf\xe9\n" + fmt.Sprintf(notes, "é", "a"), "", "C3A9,61"},
		"wide":    {wide, "", "C3A9,61"},
	} {
		write(t, dir, "dump", c.dump)
		must(t, n.Create(name+"-piped", nil))
		flag := ""
		if c.says != "" {
			o.want(1, line("db import", name, file), c.says, "--keep-bytes")
			o.pipe(c.dump, 1, line("sql", name+"-piped"), c.says, "--keep-bytes")
			flag = " --keep-bytes"
		}
		o.want(0, line("db import"+flag, name, file))
		o.pipe(c.dump, 0, line("sql"+flag, name+"-piped"))
		for _, name := range []string{name, name + "-piped"} {
			o.want(0, line("sql", name, "SELECT group_concat(hex(body)) || '.' FROM notes"), c.stored+".")
		}
	}
	o.pipe(fmt.Sprintf(notes, "a\xff", "b"), 1, line("sql stray --keep-bytes"), "nothing of the dump was loaded", "notes exists")
	o.pipe("SELECT 'a\xff'", 1, line("sql stray --keep-bytes"), "line 1 is not UTF-8", "CAST")
	o.pipe("\x1f\x8b\x08\xff", 1, line("sql stray"), "gunzip")
}

func TestADumpWhoseIndexMayHaveLostRowidsNeedsAFlag(t *testing.T) {
	t.Parallel()
	n, dir := harness.Start(t, harness.Options{}).Nodes[0], t.TempDir()
	const notes = `CREATE TABLE notes (ref TEXT PRIMARY KEY, memo);
		INSERT INTO notes (rowid, ref, memo) VALUES (2, 'b', 'rent'), (3, 'c', 'salary');
		CREATE VIRTUAL TABLE search USING fts5(note UNINDEXED, memo); INSERT INTO search SELECT rowid, memo FROM notes`
	kept, err := exec.Command("sqlite3", ":memory:", notes, ".dump --preserve-rowids").Output()
	must(t, err)
	o, file := operator{t, n}, filepath.Join(dir, "dump")
	for name, c := range map[string]struct{ dump, flag, finds string }{
		"plain": {dumpOf(t, notes), " --accept-new-rowids", "salary"}, "kept": {string(kept), "", "rent"},
	} {
		write(t, dir, "dump", c.dump)
		must(t, n.Create(name+"-piped", nil))
		if c.flag != "" {
			o.want(1, line("db import", name, file), "--preserve-rowids", c.flag)
			o.pipe(c.dump, 1, line("sql", name+"-piped"), "--preserve-rowids", c.flag)
		}
		o.want(0, line("db import"+c.flag, name, file))
		o.pipe(c.dump, 0, line("sql"+c.flag, name+"-piped"))
		for _, name := range []string{name, name + "-piped"} {
			o.want(0, line("sql", name, "SELECT notes.memo FROM search('rent') JOIN notes ON notes.rowid = note"), c.finds)
		}
	}
}

func TestAPipedDumpMayDropWhatItCreates(t *testing.T) {
	t.Parallel()
	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	o.want(0, line("db create acme"))
	o.pipe(`BEGIN TRANSACTION;
		DROP TABLE IF EXISTS "books"; CREATE TABLE IF NOT EXISTS "books" (writer REFERENCES writers);
		DROP TABLE IF EXISTS "writers"; CREATE TABLE IF NOT EXISTS "writers" (id INTEGER PRIMARY KEY);
		INSERT INTO books VALUES (41); INSERT INTO writers VALUES (41); COMMIT;`, 0, line("sql acme"))
	o.want(0, line("sql acme", "SELECT id + 1 FROM books JOIN writers ON writer = id"), "42")
	o.pipe(`BEGIN TRANSACTION; DROP TABLE IF EXISTS main."Books"; CREATE TABLE shelves (a); COMMIT;`, 0, line("sql acme"))
	o.want(1, line("sql acme", "SELECT * FROM books"), "no such table")
}
