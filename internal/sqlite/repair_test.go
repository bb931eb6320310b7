package sqlite

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

func writtenByFirstRelease(t *testing.T) *memFile {
	needFullBuild(t)
	data, err := os.ReadFile("testdata/by-3.55.0.db")
	if err != nil {
		t.Fatal(err)
	}
	return &memFile{data: data}
}

// expectRepaired also finds what would show only after an UPDATE.
func expectRepaired(t *testing.T, file *memFile) {
	t.Helper()
	c := open(t, file)
	expect(t, c, integrity+"; SELECT count(*) FROM plain", "'ok' 1")
	for _, table := range []string{"updated", "partial", "generated", "stored", "zero", "rounded", "sound"} {
		expect(t, c, "UPDATE "+table+" SET b = 1; SELECT count(*) FROM "+table, "2")
	}
	expect(t, c, "UPDATE f SET a = a || ' y'; DELETE FROM f WHERE rowid % 3 = 0; SELECT count(*) FROM f('w')", "8")
	expect(t, c, integrity+"; SELECT count(*) FROM partial INDEXED BY partial_a WHERE typeof(a) = 'real'", "'ok' 1")
}

func TestWhatAnotherSQLiteSpoiledIsRepaired(t *testing.T) {
	file := writtenByFirstRelease(t)
	repaired, err := schema.Repair(open(t, file).Schema())
	want := []schema.Repaired{
		{Table: "updated"}, {Table: "partial"}, {Table: "generated"}, {Table: "stored"},
	}
	if err != nil || !slices.Equal(repaired, want) || IsForeign(file) {
		t.Errorf("%v, %v, still foreign: %v", repaired, err, IsForeign(file))
	}
	expectRepaired(t, file)
}

func TestAnImportOrAnExportRepairsItToo(t *testing.T) {
	file := writtenByFirstRelease(t)
	expectRepaired(t, &memFile{data: exported(t, file.data)})
	if err := Verify(file, Options{MemoryLimit: 64 << 20}, time.Minute); err != nil {
		t.Fatal(err)
	}
	expectRepaired(t, file)
}

func TestAFileOfSQLite3541IsRepairedToo(t *testing.T) {
	data, err := os.ReadFile("testdata/by-3.54.1.db")
	if err != nil {
		t.Fatal(err)
	}
	upgraded, imported := &memFile{data: slices.Clone(data)}, &memFile{data: slices.Clone(data)}
	repaired, err := schema.Repair(open(t, upgraded).Schema())
	if err = cmp.Or(err, Verify(imported, Options{MemoryLimit: 64 << 20}, time.Minute)); err != nil || len(repaired) != 6 {
		t.Fatal(repaired, err)
	}
	for _, file := range []*memFile{upgraded, imported, {data: exported(t, data)}} {
		c := open(t, file)
		expect(t, c, integrity+"; SELECT count(*) FROM flagged INDEXED BY flagged_b WHERE a", "'ok' 2")
		for _, r := range repaired {
			expect(t, c, "UPDATE "+r.Table+" SET b = 1; SELECT changes();"+integrity, "2 'ok'")
		}
	}
}

// A countingFile counts the bytes that are read.
type countingFile struct {
	*memFile
	read int
}

func (f *countingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read += len(p)
	return f.memFile.ReadAt(p, offset)
}

func TestARepairReadsNoTableThatCannotBeAffected(t *testing.T) {
	for index, affected := range map[string]bool{
		"(n, e)": false, "(n, lower(e))": false, "(e || 'x')": false, "(v)": false,
		"(n) WHERE n > 0 AND (e IS NULL OR n NOT IN (1, 2))":      false,
		"(n) WHERE NOT (e NOT BETWEEN 1 AND 2) AND e IS NOT NULL": false, "(n) WHERE e = TRUE": false,

		"(n || '')": true, `("lower"(N))`: true, "(date(e))": true, "(w)": true, "(e) WHERE n LIKE '0%'": true,
		"(e + 0)": true, "(-e)": true, "(json_error_position(e))": true, "([lower](n))": true, "(e ->> 'k')": true,
		"(n) WHERE e": true, "(n) WHERE (v)": true, "(n) WHERE n > 0 AND NOT e": true, "(n) WHERE e IS NOT (true)": true,
		"(n) WHERE coalesce(e, n = 1)": true, "(e OR e = 1)": true, "(CASE WHEN e THEN 1 END = 1)": true, "(lower(NOT e))": true,
	} {
		made := new(memFile)
		open(t, made, "CREATE TABLE t(n INT, e TEXT, v AS (upper(e)), w AS (n + 1))", "CREATE INDEX i ON t"+index,
			counted+"INSERT INTO t SELECT i, '[' || i || ']' FROM n LIMIT 20000")
		binary.BigEndian.PutUint32(made.data[96:], versionOfFirstRelease)
		file := &countingFile{memFile: &memFile{data: slices.Clone(made.data)}}
		repaired, err := schema.Repair(open(t, file).Schema())
		if err != nil || len(repaired) > 0 || file.read > 20<<10 != affected ||
			bytes.Equal(file.data, made.data) == affected {
			t.Errorf("%s: read %d bytes: %v, %v", index, file.read, repaired, err)
		}
	}
}

// The other SQLite is played by another expression of the same length.
func TestARepairKeepsTheStoredValuesThatNoIndexReads(t *testing.T) {
	for _, definition := range []string{
		"t(a, b, g AS (round(a, 1)) STORED)", "t(a PRIMARY KEY, b, f AS (round(a, 1)), g REAL AS (f) STORED NOT NULL) WITHOUT ROWID",
	} {
		file := new(memFile)
		open(t, file, "CREATE TABLE "+definition, "CREATE INDEX i ON t(-a)", "INSERT INTO t(a) VALUES (2.31)")
		file = &memFile{data: bytes.Replace(file.data, []byte("a, 1"), []byte("a, 0"), 1)}
		binary.BigEndian.PutUint32(file.data[96:], versionOfFirstRelease)
		imported := &memFile{data: exported(t, file.data)}
		_, err := schema.Repair(open(t, file).Schema())
		if err = cmp.Or(err, Verify(imported, Options{MemoryLimit: 64 << 20}, time.Minute)); err != nil {
			t.Fatal(err)
		}
		for _, file := range []*memFile{file, imported} {
			c := open(t, file)
			expect(t, c, "SELECT g FROM t", "2.3")
			expect(t, c, "CREATE INDEX j ON t(g)", "SQLITE_ERROR")
			expect(t, c, "UPDATE t SET b = 1; CREATE INDEX j ON t(g); SELECT g FROM t;"+integrity, "2.0 'ok'")
		}
	}
}

func TestAFileWhoseIndexHoldsAStaleValueDoesNotImport(t *testing.T) {
	for _, definition := range []string{"STORED UNIQUE)", "STORED); CREATE INDEX i ON t(a) WHERE g > 2"} {
		file := new(memFile)
		expect(t, open(t, file), "CREATE TABLE t(a, g AS (round(a, 1)) "+definition+"; INSERT INTO t VALUES (2.31)", "")
		if err := verified(file.data); err != nil || verified(bytes.Replace(file.data, []byte("a, 1"), []byte("a, 0"), 1)) == nil {
			t.Errorf("%s: the sound file gives %v, or the other is taken", definition, err)
		}
	}
}

func TestATableThatCannotBeRepairedHoldsUpNoOther(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE TABLE t(a)", "CREATE UNIQUE INDEX i ON t(round(a, 1))", "INSERT INTO t VALUES (0.1), (0.2)",
		"CREATE TABLE u(a)", "CREATE INDEX j ON u(round(a, 1))", "INSERT INTO u VALUES (0.1)")
	file = &memFile{data: asForeign(bytes.ReplaceAll(file.data, []byte("a, 1"), []byte("a, 0")))}
	c := open(t, file)
	if repaired, err := schema.Repair(c.Schema()); err != nil || len(repaired) != 2 || repaired[0].Err == nil || repaired[1].Err != nil {
		t.Errorf("%v, %v", repaired, err)
	}
	expect(t, c, "SELECT count(*) FROM t NOT INDEXED; PRAGMA integrity_check(u)", "2 'ok'")

	const search = "SELECT count(*) FROM t WHERE round(a, 0) = 0"
	for _, c := range []*Conn{c, open(t, &memFile{data: file.data})} {
		for _, sql := range []string{search, "INSERT INTO t VALUES (0)", "ALTER TABLE t RENAME TO v", "BEGIN; DROP INDEX i; ROLLBACK;" + search} {
			expect(t, c, sql, "SQLITE_ERROR")
		}
	}
	expect(t, c, "DROP INDEX i; DELETE FROM t WHERE a = 0.2; CREATE UNIQUE INDEX i ON t(round(a, 0));"+search, "1")
}

func TestARepairCoversJSONBAndSecureDeletion(t *testing.T) {
	file := new(memFile)
	c := open(t, file, "CREATE TABLE t(a)", "CREATE INDEX i ON t(jsonb_extract(a, '$.o'))", `INSERT INTO t VALUES ('{"o":[1],"p":[2]}')`,
		"CREATE VIRTUAL TABLE f USING fts5(a)", "INSERT INTO f(f, rank) VALUES ('secure-delete', 1)", "INSERT INTO f VALUES ('w'), ('w')")
	c.setOption(defensive, false)
	run(t, c, "DELETE FROM f_content WHERE id = 2", "DELETE FROM f_docsize WHERE id = 2")
	c = open(t, &memFile{data: asForeign(bytes.ReplaceAll(file.data, []byte("$.o"), []byte("$.p")))})
	if repaired, err := schema.Repair(c.Schema()); err != nil || len(repaired) != 2 {
		t.Errorf("%v, %v", repaired, err)
	}
	expect(t, c, "SELECT count(*) FROM f('w');"+integrity, "1 'ok'")
}
