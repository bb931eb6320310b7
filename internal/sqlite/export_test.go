package sqlite

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func exported(t testing.TB, data []byte) []byte {
	t.Helper()
	file, err := Export(t.Context(), bytes.NewReader(data), Options{MemoryLimit: 64 << 20, TempDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	all, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// Stock SQLite deletes as d1d15c9 did, and erases nothing.
func TestAnExportHasEveryRowAndNothingDeleted(t *testing.T) {
	for seed, setup := range []string{
		"", "PRAGMA page_size = 512;", "PRAGMA page_size = 65536;", "PRAGMA page_size = 512; PRAGMA auto_vacuum = 2;",
		"PRAGMA page_size = 1024; PRAGMA auto_vacuum = 1;",
	} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		script := setup + `BEGIN; CREATE TABLE t(id INTEGER PRIMARY KEY, a); CREATE INDEX i ON t(a);
			CREATE TABLE w(a, id, PRIMARY KEY (a, id)) WITHOUT ROWID; CREATE TABLE dropped(a, SECRET);
			CREATE TABLE narrowed(a, b);`
		for range 600 {
			word := []string{"SECRET", "public"}[random.IntN(2)]
			value := fmt.Sprintf("replace(hex(zeroblob(%d)), '00', '%s')", 1+random.IntN(1<<random.IntN(14)), word)
			script += fmt.Sprintf(`REPLACE INTO t VALUES (%d, %s); REPLACE INTO w VALUES (%[2]s, %[1]d);
				INSERT INTO dropped(a) VALUES ('SECRET'); INSERT INTO narrowed VALUES (1, 'SECRET');`,
				random.Int64()>>random.IntN(64), value)
		}
		_, read := stock(t, script+`DELETE FROM w WHERE a GLOB 'S*'; DELETE FROM t WHERE a GLOB 'S*' AND id % 2;
			UPDATE t SET a = 'x' WHERE a GLOB 'S*'; DROP TABLE dropped; ALTER TABLE narrowed DROP b; COMMIT`)
		file := read()
		export := exported(t, file)
		if !bytes.Contains(file, []byte("SECRET")) || bytes.Contains(export, []byte("SEC")) {
			t.Errorf("%s: the file has %d, and its export %d", setup,
				bytes.Count(file, []byte("SECRET")), bytes.Count(export, []byte("SEC")))
		}
		const all = "SELECT * FROM t; SELECT * FROM w; SELECT * FROM narrowed; PRAGMA freelist_count"
		if ask(open(t, bytes.NewReader(export)), all) != ask(open(t, bytes.NewReader(file)), all) {
			t.Errorf("%s: the rows differ", setup)
		}
		if verdict := stockVerdict(t, export); verdict != "ok" || !bytes.Equal(exported(t, export), export) {
			t.Errorf("%s: %s, or a second export differs", setup, verdict)
		}
	}
}

func TestADeletedRowIsErasedFromItsPage(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE TABLE t(a)", "INSERT INTO t VALUES ('one'), ('SECRET'), ('two')", "DELETE FROM t WHERE rowid = 2")
	if bytes.Contains(file.data, []byte("SECRET")) {
		t.Error("it is still there")
	}
}

func TestAFullTextIndexGivesNoDeletedWordAway(t *testing.T) {
	const remove = "DELETE FROM f WHERE rowid = 2"
	for definition, deletion := range map[string]string{
		"fts5(a)": remove, "fts4(a)": remove, "fts3(a)": remove, "fts5(a, prefix=5)": "UPDATE f SET a = 1 WHERE rowid = 2",
		"fts5(a, content='', contentless_delete=1)": remove,
		"fts5(a, content='')":                       "INSERT INTO f(f, rowid, a) VALUES ('delete', 2, 'zqsecret')",
	} {
		file := new(memFile)
		c := open(t, file, "CREATE VIRTUAL TABLE f USING "+definition,
			"INSERT INTO f(rowid, a) VALUES (1, 'kept'), (2, 'zqsecret')", deletion)
		before := slices.Clone(file.data)
		export := exported(t, file.data)
		if !bytes.Contains(before, []byte("qsec")) || bytes.Contains(export, []byte("qsec")) {
			t.Errorf("%s: the word is exported, or was never there", definition)
		}
		if !bytes.Equal(file.data, before) || !bytes.Equal(exported(t, export), export) {
			t.Errorf("%s: the source has changed, or a second export differs", definition)
		}
		expect(t, open(t, &memFile{data: export}), "SELECT rowid FROM f WHERE f MATCH 'kept';"+integrity, "1 'ok'")

		raw := []string{"block FROM f_segments", "hex(ROOT) FROM main.F_SEGDIR"}
		if strings.HasPrefix(definition, "fts5") {
			raw = []string{"* FROM f_data", "id FROM f_data WHERE instr(block, 'zq')", "term FROM f_idx"}
		}
		for _, what := range raw {
			expect(t, c, "SELECT "+what, "SQLITE_AUTH")
			expect(t, c, "CREATE TABLE copied AS SELECT "+what, "SQLITE_AUTH")
			expect(t, c, "DROP VIEW IF EXISTS v; CREATE VIEW v AS SELECT "+what+"; SELECT count(*) FROM v", "SQLITE_AUTH")
		}
		expect(t, c, "DROP VIEW v; VACUUM; ANALYZE; ALTER TABLE f RENAME TO g; SELECT rowid FROM g WHERE g MATCH 'kept'", "1")
	}
}

func TestNoOrderOfMergesLeavesADeletedWordInAnExport(t *testing.T) {
	for _, definition := range []string{"fts5(a)", "fts5(a, detail=none)", "fts5(a, content='', contentless_delete=1)", "fts4(a)"} {
		merges := []string{"(f) VALUES ('optimize')", "(f) VALUES ('merge=1,2')"}
		if strings.HasPrefix(definition, "fts5") {
			merges = append(merges[:1], "(f, rank) VALUES ('merge', 1)", "(f, rank) VALUES ('merge', -1)", "(f, rank) VALUES ('pgsz', 64)")
		}
		for seed := range uint64(100) {
			file, random := new(memFile), rand.New(rand.NewPCG(seed, 0))
			c := open(t, file, "CREATE VIRTUAL TABLE f USING "+definition)
			kept := 0
			for i := range 1 + random.IntN(60) {
				switch random.IntN(4) {
				case 0:
					run(t, c, fmt.Sprintf("INSERT INTO f(rowid, a) VALUES (%d, '%c%[1]dsecret')", 2*i+1, 'a'+random.IntN(26)))
				case 1:
					run(t, c, fmt.Sprintf("INSERT INTO f(rowid, a) VALUES (%d, 'kept k%[1]d')", 2*i+2))
					kept++
				case 2:
					run(t, c, "DELETE FROM f WHERE rowid % 2")
				default:
					run(t, c, "INSERT INTO f"+merges[random.IntN(len(merges))])
				}
			}
			run(t, c, "DELETE FROM f WHERE rowid % 2")
			export := exported(t, file.data)
			if bytes.Contains(export, []byte("secret")) || !bytes.Equal(exported(t, export), export) {
				t.Errorf("%s, seed %d: the word is exported, or a second export differs", definition, seed)
			}
			expect(t, open(t, &memFile{data: export}), "SELECT count(*) FROM f WHERE f MATCH 'kept';"+integrity, fmt.Sprint(kept, " 'ok'"))
		}
	}
}

func TestAForeignKeyKeepsNoDeletedWordInAnExport(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE VIRTUAL TABLE f USING fts5(a)", "INSERT INTO f VALUES ('secret')", "DELETE FROM f",
		"CREATE TABLE child(x REFERENCES f_idx(term))")
	if bytes.Contains(exported(t, file.data), []byte("secret")) {
		t.Error("it is exported")
	}
}

func TestOnlyAVirtualTablesRawIndexIsHidden(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE TABLE sensor_data(block)")
	expect(t, c, "INSERT INTO sensor_data VALUES (7); UPDATE sensor_data SET block = block + 1; SELECT * FROM sensor_data", "8")
	expect(t, c, "SELECT count(*) > 0 FROM f_data; SELECT count(*) FROM f_content", "1 0")
	expect(t, c, "CREATE VIRTUAL TABLE g USING fts5(block, content='f_data', content_rowid=id)", "SQLITE_AUTH")
	expect(t, c, `CREATE VIEW v AS SELECT id, block FROM f_data;
		CREATE VIRTUAL TABLE g USING fts5(block, content=v, content_rowid=id); SELECT * FROM g`, "SQLITE_AUTH")
}

func TestAnRTreeGivesNoDeletedBoxAway(t *testing.T) {
	file := new(memFile)
	c := open(t, file, "CREATE VIRTUAL TABLE r USING rtree(id, low, high, +name)",
		"INSERT INTO r VALUES (1, 1, 2, 'a'), (2, 1234.5, 1234.5, 'b')", "DELETE FROM r WHERE id = 2")
	bound, export := binary.BigEndian.AppendUint32(nil, math.Float32bits(1234.5)), exported(t, file.data)
	if !bytes.Contains(file.data, bound) || bytes.Contains(export, bound) {
		t.Error("the box is exported, or was never there")
	}
	expect(t, c, "SELECT rtreenode(1, data) FROM r_node", "SQLITE_AUTH")
	expect(t, c, "SELECT rtreecheck('r')", "'ok'")
	expect(t, open(t, &memFile{data: export}), "SELECT * FROM r;"+integrity, "1 1.0 2.0 'a' 'ok'")
}
