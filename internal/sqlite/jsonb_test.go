package sqlite

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// SQLite remembers no short text.
const editedRow = `INSERT INTO t(a) VALUES (json_set('{}', '$.o.k', 'v', '$.memo', hex(zeroblob(100))))`

func TestNoIndexHoldsJSONBThatDependsOnHowItsTextWasMade(t *testing.T) {
	const refusal, indexed = "SQLITE_AUTH", "t(a, b); CREATE INDEX i ON t"
	const stored = "t(a, b, g AS (iif(json_valid(a), jsonb(a))) STORED"
	for sql, want := range map[string]string{
		indexed + "(jsonb(a))":                         refusal,
		indexed + `(hex("JSONB_remove"(a || '')))`:     refusal,
		indexed + "(jsonb_patch(a, '{}') || a -> 0)":   refusal,
		indexed + "(b) WHERE jsonb_set(a, 0, 0) > ''":  refusal,
		indexed + "(json(jsonb(a)))":                   "",
		indexed + "(jsonb(a) ->> '$.o')":               "",
		indexed + "(jsonb_extract(jsonb(a), '$.o.k'))": "",
		indexed + "(jsonb_array(jsonb(a)))":            "",

		stored + " UNIQUE)":                                                refusal,
		stored + ", FOREIGN KEY(g) REFERENCES t(a))":                       refusal,
		stored + ", h AS (hex(g)) UNIQUE)":                                 refusal,
		stored + `); CREATE INDEX i ON t("h"); ALTER TABLE t ADD h AS (g)`: refusal,
		stored + "); CREATE INDEX i ON t('g')":                             refusal,
		stored + "); CREATE INDEX i ON t(b) WHERE b = t.'g'":               refusal,
		stored + "); CREATE INDEX i ON t(a ->> 'g') WHERE b = 'g'":         "",
		stored + " NOT NULL, h AS (hex(g)) STORED)":                        "",
		stored + ", h AS (g ->> '$.o.k') STORED UNIQUE)":                   "",
		stored + "); CREATE INDEX i ON t(json_extract(g, '$.o'))":          "",
		"t(a, b, jsonb UNIQUE, g JSONB AS (json(a)) STORED UNIQUE)":        "",
	} {
		file := new(memFile)
		c := openLenient(t, file)
		expect(t, c, "CREATE TABLE "+sql, want)
		if want != "" {
			continue
		}
		expect(t, c, editedRow, "")
		if err := verified(file.data); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
		expect(t, c, "UPDATE t SET b = 1;"+integrity, "'ok'")
	}
}

func TestAnIndexOnAnExtractedObjectHasEveryRow(t *testing.T) {
	const indexed = "t(a, b); CREATE INDEX i ON t"
	for _, sql := range []string{
		indexed + "(jsonb_extract(a, '$.o'))",
		indexed + "(jsonb_extract(jsonb(a), '$.o'))",
		indexed + "(jsonb_extract(jsonb_set(a, '$.p', 1), '$.o'))",
		indexed + "(jsonb_extract(jsonb_insert(a, '$.p', 1), '$.o'))",
		indexed + "(jsonb_extract(jsonb_replace(a, '$.p', 1), '$.o'))",
		indexed + "(jsonb_extract(jsonb_array_insert(a, '$.p[0]', 1), '$.o'))",
		indexed + "(jsonb_extract(jsonb_remove(a, '$.p'), '$.o'))",
		indexed + "(jsonb_extract(jsonb_patch('{}', a), '$.o'))",
		indexed + "(json_quote(hex(jsonb(a))))",
		indexed + "(b) WHERE jsonb_extract(a, '$.o') = x'4c176b1776'",
		"t(a, b, g AS (jsonb_extract(a, '$.o')) STORED UNIQUE)",
		"t(a, b, g AS (jsonb(a)) STORED); CREATE INDEX i ON t(jsonb_extract(g, '$.o'))",
	} {
		file := new(memFile)
		c := open(t, file)
		expect(t, c, "CREATE TABLE "+sql+";"+editedRow+";"+integrity, "'ok'")
		if err := verified(file.data); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
		if got := ask(c, "UPDATE t SET b = 1;"+integrity+"; DELETE FROM t WHERE b"); got != "'ok'" {
			t.Errorf("%s: %s", sql, got)
		}
	}
}

// stock returns a connection without this package's functions, and a way to read its file.
func stock(t *testing.T, script string) (*sql.DB, func() []byte) {
	if err := initialize(); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "stock.db")
	db, err := sql.Open("sqlite3", path+"?_sync=off")
	if err == nil {
		t.Cleanup(func() { db.Close() })
		_, err = db.Exec(script)
	}
	if err != nil {
		t.Fatal(err)
	}
	return db, func() []byte {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
}

// stockVerdict is what SQLite without this package's functions says of a file.
func stockVerdict(t *testing.T, file []byte) (verdict string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "export.db")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	db, err := sql.Open("sqlite3", path)
	if err == nil {
		defer db.Close()
		err = db.QueryRow(integrity).Scan(&verdict)
	}
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func TestStockSQLiteAgreesWithEveryIndexOnExtractedJSON(t *testing.T) {
	const refusal, indexed, edit = "SQLITE_AUTH", "t(a); CREATE INDEX i ON t", "json_set(a, '$.o.k', 'v')"
	for definition, want := range map[string]string{
		indexed + "(jsonb_extract(" + edit + ", '$.o'))":                                    refusal,
		indexed + "(JSONB_EXTRACT(Json_Insert(a, '$.o.n', 'v'), '$.o'))":                    refusal,
		indexed + "(jsonb_extract(json_replace(a, '$.o.k', 'v'), '$.o'))":                   refusal,
		indexed + "(jsonb_extract(json_remove(a, '$.p'), '$.o'))":                           refusal,
		indexed + `(jsonb_extract(json_patch(a, '{"o":{"n":1}}'), '$.o'))`:                  refusal,
		indexed + "(a) WHERE jsonb_extract(" + edit + ", '$.o') > x'4c19'":                  refusal,
		"t(a, e AS (" + edit + ")); CREATE INDEX i ON t(jsonb_extract(e, '$.o'))":           refusal,
		"t(a, e AS (" + edit + "), f AS (jsonb_extract(e, '$.o'))); CREATE INDEX i ON t(f)": refusal,
		"t(a, e AS (jsonb_extract(" + edit + ", '$.o')) UNIQUE)":                            refusal,

		indexed + "(jsonb_extract(json(a), '$.o'))":                    "",
		indexed + "(jsonb_extract(jsonb_set(a, '$.o.k', 'v'), '$.o'))": "",
		indexed + "(json_extract(" + edit + ", '$.o'))":                "",
		indexed + "(json(jsonb_extract(" + edit + ", '$.o')))":         "",
	} {
		file := new(memFile)
		c := open(t, file)
		if expect(t, c, "CREATE TABLE "+definition, want); want != "" {
			continue
		}
		expect(t, c, editedRow+";"+integrity, "'ok'")
		if verdict := stockVerdict(t, file.data); verdict != "ok" {
			t.Errorf("%s: %s", definition, verdict)
		}
	}
}

const editedJSON = "jsonb_extract(json_set(a, '$.o.k', 'v'), '$.o')"

// withOlderIndex returns a file with a row, and definitions that only an earlier release took.
func withOlderIndex(t *testing.T, definitions ...string) *memFile {
	t.Helper()
	file := new(memFile)
	if err := open(t, file).runAll(append(definitions, editedRow)...); err != nil {
		t.Fatal(err)
	}
	return &memFile{data: file.data}
}

func TestAnOlderIndexOnEditedJSONTakesNoWriteUntilItIsDropped(t *testing.T) {
	file := withOlderIndex(t, "CREATE TABLE t(a, n)", "CREATE INDEX i ON t("+editedJSON+")", "CREATE TABLE u(a)")
	c := open(t, file)
	for _, sql := range []string{
		editedRow, "UPDATE t SET a = a || ' '", "UPDATE t SET rowid = 5", "WITH w AS (SELECT * FROM t) REPLACE INTO t SELECT * FROM w",
		"BEGIN; DROP INDEX i;" + editedRow + "; ROLLBACK;" + editedRow,
		"CREATE TRIGGER g AFTER DELETE ON u BEGIN " + editedRow + "; END; DELETE FROM u",
		"ALTER TABLE t RENAME TO v; INSERT INTO v (a) VALUES ('{}')",
	} {
		expect(t, c, sql, "SQLITE_ERROR")
	}
	if err := c.Query("INSERT INTO v (a) VALUES ('{}')", nil, nil); err == nil || !strings.Contains(err.Error(), "drop the index i") {
		t.Errorf("the refusal is %v", err)
	}
	expect(t, c, "ALTER TABLE v RENAME TO t; ALTER TABLE t ADD b; CREATE INDEX j ON t(n); UPDATE t SET n = 1; DELETE FROM t WHERE n = 2; INSERT INTO u VALUES (1); VACUUM", "")
	expect(t, c, "SELECT count(*) FROM t INDEXED BY i WHERE "+editedJSON+` = jsonb('{"k":"v"}');`+integrity, "1 'ok'")
	expect(t, c, "DROP INDEX i; CREATE INDEX i ON t(json_set(a, '$.o.k', 'v') ->> '$.o');"+editedRow+"; SELECT count(*) FROM t", "2")
	if verdict := stockVerdict(t, file.data); verdict != "ok" {
		t.Errorf("stock SQLite says: %s", verdict)
	}
}

func TestStockSQLiteAgreesWithAnOlderIndexOnEditedJSON(t *testing.T) {
	file := withOlderIndex(t, "CREATE TABLE t(a, n)", "CREATE INDEX i ON t("+editedJSON+")")
	expect(t, open(t, file), integrity, "'ok'")
	var broken error
	if verdict := stockVerdict(t, file.data); verdict != "ok" {
		broken = errors.New(verdict)
	}
	knownbug.Expect(t, "stock-sqlite-misses-rows-in-an-older-json-index", broken)
}

func TestATableWithAnOlderKeyOnEditedJSONCanBeRebuilt(t *testing.T) {
	for _, definition := range []string{"e AS (" + editedJSON + ") UNIQUE", "e AS (" + editedJSON + "), UNIQUE (n, [E])"} {
		file := withOlderIndex(t, "CREATE TABLE t(a, n, k UNIQUE, "+definition+")")
		c := open(t, file)
		expect(t, c, "INSERT INTO t (a) VALUES ('{}')", "SQLITE_ERROR")
		expect(t, c, "UPDATE t SET a = '{}'", "SQLITE_ERROR")
		expect(t, c, "CREATE TABLE u(a); INSERT INTO u SELECT a FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t;"+editedRow+"; SELECT count(*) FROM t", "2")
		if verdict := stockVerdict(t, file.data); verdict != "ok" {
			t.Errorf("stock SQLite says: %s", verdict)
		}
	}
}

func TestAnOlderIndexOnEditedJSONIsImportedOnlyFromAnExport(t *testing.T) {
	file := withOlderIndex(t, "CREATE TABLE t(a)", "CREATE INDEX i ON t("+editedJSON+")")
	export := &memFile{data: exported(t, file.data)}
	if verdict := stockVerdict(t, export.data); verdict != "ok" {
		t.Errorf("of its export, stock SQLite says: %s", verdict)
	}
	if err := Verify(export, Options{MemoryLimit: 64 << 20}, time.Minute); err != nil {
		t.Fatal(err)
	}
	c := open(t, export)
	expect(t, c, "SELECT count(*) FROM t;"+integrity, "1 'ok'")
	if err := schema.CheckUsable(c.Schema()); err == nil || !strings.Contains(err.Error(), "drop the index i") {
		t.Errorf("as another program's file: %v", err)
	}
	expect(t, c, "DROP INDEX i; CREATE INDEX i ON t(jsonb_extract(a, '$.o'));"+editedRow, "")
	if err := schema.CheckUsable(c.Schema()); err != nil {
		t.Error(err)
	}
}

// Existing indexes hold what the built-in functions return.
func TestJSONBFunctionsAnswerAsTheBuiltInOnes(t *testing.T) {
	values := []string{
		"NULL", "1.5", "''", "x''", "zeroblob(1)", "'{'", "'$.o'", "'$.o.k'", "'$.p[0]'", "'[1]'", "json('[1]')",
		`'{o: {k: "é\u00e9", n: 0x10}, p: [.5]}'`, `jsonb('{"o": {"k": 1}}')`, `CAST('{"o": [2]}' AS BLOB)`,
	}
	for _, encoding := range []string{"UTF-8", "UTF-16le", "UTF-16be"} {
		db, read := stock(t, "PRAGMA encoding = '"+encoding+"'; CREATE TABLE t(a)")
		c := open(t, &memFile{data: read()})
		for _, function := range append([]string{"JSONB_EXTRACT"}, schema.KeepForms...) {
			for _, arguments := range []string{"", "%s", "%s, '$.o'", "'{o: 1}', %s", "'{}', '$.o', %s", "'{o: [1]}', '$.o[0]', %s"} {
				for _, value := range values {
					call := function + "(" + strings.ReplaceAll(arguments, "%s", value) + ")"
					query, want, got := fmt.Sprintf("SELECT quote(%s) || subtype(%[1]s)", call), "", ""
					if err := db.QueryRow(query).Scan(&want); err != nil {
						want = result.CodeError + ": " + err.Error()
					}
					if err := c.Query(query, nil, func(row *Stmt) { got = row.Text(0) }); err != nil {
						got = err.Error()
					}
					if got != want {
						t.Errorf("%s in %s: got %s, want %s", call, encoding, got, want)
					}
				}
			}
		}
	}
}

func TestNoIndexHoldsStoredJSONBOfAnotherForm(t *testing.T) {
	const whole, part = "t(a, b, g BLOB AS (jsonb(a)) STORED NOT NULL, z)", "t(a, b, g AS (jsonb_extract(a, '$.o')) STORED)"
	const strict = "t(a TEXT, b INT DEFAULT 0 PRIMARY KEY, g ANY AS (jsonb(a)) STORED, z INT) STRICT, WITHOUT ROWID"
	for _, c := range []struct{ table, index, want string }{
		{whole, "(jsonb_extract(g, '$.o'))", result.CodeError},
		{whole, "(b) WHERE jsonb_extract(g, '$.o') > x'4c19'", result.CodeError},
		{whole, "(z, jsonb_extract(g, '$.o.k'))", ""},
		{whole, "(jsonb_extract(a, '$.o'))", ""},
		{strict, "(jsonb_extract(g, '$.o'))", result.CodeError},
		{strict, "(z, jsonb_extract(g, '$.o.k'))", ""},
		{part, "(g)", result.CodeError},
		{part, "(g ->> 'k')", ""},
	} {
		table, index := "CREATE TABLE "+c.table+";", "CREATE INDEX i ON t"+c.index+";"
		_, read := stock(t, table+index+editedRow)
		file := &memFile{data: read()}
		if err := Verify(file, Options{MemoryLimit: 64 << 20}, time.Minute); (err != nil) != (c.want != "") {
			t.Errorf("importing %s: %v", table+index, err)
		} else if err == nil {
			expect(t, open(t, file), "UPDATE t SET b = 1;"+integrity, "'ok'")
		}

		_, read = stock(t, table+editedRow)
		if err := verified(read()); err != nil {
			t.Errorf("importing %s: %v", table, err)
		}
		file = &memFile{data: read()}
		conn := open(t, file)
		if ask(conn, "EXPLAIN "+index) == c.want {
			t.Errorf("EXPLAIN ran %s", index)
		}
		expect(t, conn, "BEGIN; CREATE TABLE u(a);"+index, c.want)
		expect(t, conn, "SELECT count(*) FROM u; ROLLBACK", "0")
		expect(t, conn, index, c.want)
		if c.want != "" {
			if !bytes.Equal(file.data, read()) {
				t.Errorf("%s: the refusal changed the file", index)
			}
			expect(t, conn, "UPDATE t SET b = b;"+index, "")
		}
		expect(t, conn, "UPDATE t SET b = 1;"+integrity, "'ok'")
		expect(t, conn, "SELECT sql FROM sqlite_schema WHERE name = 't'", "'CREATE TABLE "+c.table+"'")
	}
}

// To compute a column takes a pass over the table, and there is only so much time.
func TestOnlyTheStoredJSONBThatAnIndexReadsIsComputed(t *testing.T) {
	file := new(memFile)
	c := open(t, file,
		"CREATE TABLE t(a UNIQUE, g AS (jsonb(a)) STORED, costly AS (jsonb(length(hex(zeroblob(a))))) STORED, v AS (COSTLY))",
		"INSERT INTO t VALUES (5000000)")
	leaveMemory(c, 5<<20)
	expect(t, c, "CREATE INDEX i ON t(a); CREATE INDEX j ON t(g ->> '$')", "")
	expect(t, c, `CREATE INDEX k ON t(a) WHERE t."V" ->> '$'`, CodeNoMemory)
	if err := Verify(file, Options{MemoryLimit: 5 << 20}, time.Minute); err != nil {
		t.Error(err)
	}
}

// SQLite takes an index's name from its SQL, and lets the schema's row spell it in another case.
func TestAnImportsIndexIsCheckedInWhicheverCaseItIsNamed(t *testing.T) {
	_, read := stock(t, "CREATE TABLE t(a, g AS (jsonb_extract(a, '$.o')) STORED); CREATE INDEX i ON t(g);"+editedRow+
		"; PRAGMA writable_schema = 1; UPDATE sqlite_schema SET name = 'I' WHERE name = 'i'")
	err := Verify(&memFile{data: read()}, Options{MemoryLimit: 64 << 20}, time.Minute)
	if !strings.Contains(fmt.Sprint(err), "STORED JSONB") {
		t.Error(err)
	}
}

func TestNoKeyOfAnImportHoldsStoredJSONBOfAnotherForm(t *testing.T) {
	const g = "g AS (jsonb_extract(a, '$.o')) STORED"
	for _, columns := range []string{g + " UNIQUE", g + ", CHECK (1) UNIQUE (b, [G])", "v AS (g) unique, " + g} {
		_, read := stock(t, "CREATE TABLE t(a, b, "+columns+");"+editedRow)
		err := Verify(&memFile{data: read()}, Options{MemoryLimit: 64 << 20}, time.Minute)
		if !strings.Contains(fmt.Sprint(err), "STORED JSONB") {
			t.Errorf("%s: %v", columns, err)
		}
	}
}
