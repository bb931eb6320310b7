package database

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// foreignFile makes a database with the sqlite3 shell, which has no sandbox.
func foreignFile(tb testing.TB, sql string) []byte {
	needModulesOf(tb, sql)
	path := filepath.Join(tb.TempDir(), "made.db")
	if out, err := exec.Command("sqlite3", path, sql).CombinedOutput(); err != nil {
		tb.Fatalf("sqlite3: %v: %s", err, out)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		tb.Fatal(err)
	}
	return file
}

// openTemp has a file stand in for a temporary one.
func openTemp(tb testing.TB, path string) *disk.Temp {
	tb.Helper()
	dir, err := disk.NewOS(filepath.Dir(path))
	if err != nil {
		tb.Fatal(err)
	}
	f, err := dir.Open(filepath.Base(path), disk.Existing)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { f.Close() })
	checked, err := disk.Check(f)
	if err != nil {
		tb.Fatal(err)
	}
	return &disk.Temp{Checked: checked, Dir: filepath.Dir(path)}
}

// imported checks a file, and returns it as it would be replicated.
func imported(tb testing.TB, file []byte) ([]byte, error) {
	path := filepath.Join(tb.TempDir(), "import.db")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		tb.Fatal(err)
	}
	if err := CheckImport(openTemp(tb, path), 0); err != nil {
		if _, ok := errors.AsType[*ImportError](err); !ok {
			tb.Fatalf("not blamed on the file: %v", err)
		}
		return nil, err
	}
	return os.ReadFile(path)
}

// install makes a file the replica of a group.
func (h *fakeHost) install(group uint64, file []byte) {
	dir := fmt.Sprint(group)
	stage, err := h.pool.Stage(dir)
	if err != nil {
		h.tb.Fatal(err)
	}
	_, writeErr := stage.Write(file)
	version, err := stage.Finish()
	if err := errors.Join(writeErr, err, h.pool.Install(dir, "db", version)); err != nil {
		h.tb.Fatal(err)
	}
	store := h.pool.Store(dir, "db", pages.Position{Index: 0, Version: version})
	h.set(func() { h.groups[group] = &fakeGroup{store: store} })
}

const sample = "CREATE TABLE t(a UNIQUE); INSERT INTO t VALUES (1);"

func TestImportedFilesWork(t *testing.T) {
	for _, setup := range []string{
		"PRAGMA journal_mode = wal;", "PRAGMA page_size = 512;", "PRAGMA page_size = 65536;",
		"PRAGMA auto_vacuum = full;", "PRAGMA encoding = 'utf-16';",
		keys.Create + "; CREATE TABLE libsql_flotilla_migrations(name TEXT PRIMARY KEY);",
	} {
		file, err := imported(t, foreignFile(t, setup+sample))
		if err != nil {
			t.Fatalf("%s %v", setup, err)
		}
		h := newFake(t, Options{})
		h.install(1, file)
		h.keyed("k").expect("ok ok ok", "INSERT INTO t VALUES ('é')", "VACUUM", closeStream)
		h.depose(nil, false)
		h.expect("1,é ok", all, "PRAGMA integrity_check")
	}
}

func TestHostileFilesAreRefused(t *testing.T) {
	good := foreignFile(t, sample)
	for name, file := range map[string][]byte{
		"text":      []byte("not a database"),
		"cut":       good[:len(good)-1],
		"page lost": good[:len(good)-4096],
		"zeroed":    slices.Concat(good[:4096], make([]byte, len(good)-4096)),
		"future":    slices.Concat(good[:18], []byte{9, 9}, good[20:]),
		"view":      foreignFile(t, "CREATE VIEW libsql_flotilla_keys AS SELECT 1"),
		"keys":      foreignFile(t, "CREATE TABLE LIBSQL_FLOTILLA_KEYS(a)"),
		"trigger": foreignFile(t, "CREATE TABLE libsql_flotilla_migrations(a); CREATE TRIGGER g "+
			"BEFORE INSERT ON libsql_flotilla_migrations BEGIN SELECT RAISE(IGNORE); END"),
		"subtype":   foreignFile(t, "CREATE TABLE t(a); CREATE INDEX i ON t(json_array(a))"),
		"reference": foreignFile(t, "CREATE TABLE t(a REFERENCES libsql_flotilla_keys(id))"),
		"schema": foreignFile(t, sample+"PRAGMA writable_schema = on;"+
			"UPDATE sqlite_schema SET sql = 'ATTACH ''x'' AS x' WHERE name = 't'"),
	} {
		if _, err := imported(t, file); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// FuzzImport checks that a file is either refused, or can be used without harm.
func FuzzImport(f *testing.F) {
	const small = "PRAGMA page_size = 512;" + sample
	f.Add(foreignFile(f, small))
	f.Add(foreignFile(f, small+keys.Create+"; INSERT INTO "+keys.TableName+" VALUES (1, 2, 3, x'01')"))
	f.Add(foreignFile(f, small+"CREATE VIRTUAL TABLE d USING fts5(a); INSERT INTO d VALUES ('x')"))
	f.Fuzz(func(t *testing.T, file []byte) {
		file, err := imported(t, file)
		if err != nil {
			return
		}
		h := newFake(t, Options{MaxCallTime: time.Second})
		h.install(1, file)
		k := h.keyed("k")
		r := <-k.send("INSERT INTO t VALUES (2)", "SELECT * FROM d('x')", "VACUUM", closeStream)
		if r.Status != OK {
			t.Errorf("%+v", r)
		}
	})
}

// The index of keys is sized in advance by the range of their ids, which a file can forge.
func TestForgedKeyIDsCostNoMemory(t *testing.T) {
	file, err := imported(t, foreignFile(t, fmt.Sprintf(
		"%s; INSERT INTO %s VALUES (1, 1, 0, x'01'), (%d, 2, 0, x'01')",
		keys.Create, keys.TableName, keys.MaxImported)))
	if err != nil {
		t.Fatal(err)
	}
	h := newFake(t, Options{})
	h.install(1, file)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	h.keyed("k").expect("ok", closeStream)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 32<<20 {
		t.Fatalf("a file of %d bytes took %d", len(file), after.TotalAlloc-before.TotalAlloc)
	}
}

// export returns the file of group 1.
func (h *fakeHost) export() []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	head := h.groups[1].leadership.head
	file := make([]byte, head.Size())
	if _, err := head.ReadAt(file, 0); err != nil {
		h.tb.Fatal(err)
	}
	return file
}

func TestWhateverSQLMadeCanBeImported(t *testing.T) {
	for name, sql := range map[string]string{
		"a check that no longer holds": `CREATE TABLE u(a CHECK (a = changes()));
			INSERT INTO u VALUES (changes())`,
		"a check that now fails to run": `CREATE TABLE u(a CHECK (json(iif(changes(), 1, a))));
			INSERT INTO u VALUES ('{')`,
		"an FTS4 index that is behind": "CREATE VIRTUAL TABLE s USING fts4(content=t, a)",
		"an FTS5 index that is behind": "CREATE VIRTUAL TABLE s USING fts5(a, c=t)",
		"an FTS5 index told a lie": `CREATE VIRTUAL TABLE s USING fts5(a, content='');
			INSERT INTO s VALUES ('x'), ('y');
			INSERT INTO s(s, rowid, a) VALUES ('delete', 1, 'z')`,
		"an index whose content is gone": `CREATE TABLE u(a);
			CREATE VIRTUAL TABLE s USING fts4(content=u); DROP TABLE u`,
		"a vocabulary of nothing": "CREATE VIRTUAL TABLE s USING fts5vocab(gone, row)",
		"a view of nothing":       "CREATE VIEW v AS SELECT * FROM gone",
		"a column that fails on old rows": `CREATE TABLE u(a); INSERT INTO u VALUES ('{');
			CREATE INDEX i ON u(a); ALTER TABLE u ADD b TEXT AS (json(a))`,
		"generated columns": `CREATE TABLE u(a INT, b BLOB NOT NULL AS (zeroblob(a)) UNIQUE,
			"c,(" TEXT GENERATED ALWAYS AS (a || ')') STORED) STRICT; INSERT INTO u VALUES (1)`,
		"an index on large values": `CREATE TABLE u(a); INSERT INTO u VALUES (zeroblob(1e5));
			CREATE INDEX i ON u(length(hex(a)))`,
		"an index whose string became a column": `CREATE TABLE u(a); CREATE INDEX i ON u(a = "paid");
			INSERT INTO u VALUES ('paid'); ALTER TABLE u ADD paid DEFAULT 0`,
		"a partial index whose string became a column": `CREATE TABLE u(a);
			CREATE INDEX i ON u(a) WHERE a = "paid"; INSERT INTO u VALUES ('paid'), (0), (0);
			ALTER TABLE u ADD paid DEFAULT 0; ALTER TABLE u RENAME paid TO settled`,
		"a generated column whose string became a column": `CREATE TABLE u(a, b AS ("paid") UNIQUE);
			INSERT INTO u VALUES (1); ALTER TABLE u ADD paid`,
		"an index whose TRUE became a column": `CREATE TABLE u(a); CREATE INDEX i ON u(a = true);
			INSERT INTO u VALUES (1); ALTER TABLE u ADD "true"`,
		"checks that do not compile": `CREATE TABLE u(a CHECK (a > 0 OR RAISE(ABORT, 'no')));
			CREATE TABLE v(a CHECK (a = 1 COLLATE unknown)); CREATE TABLE w(a CHECK ((a, a)))`,
		"a type of no letters": `CREATE TABLE u(a); INSERT INTO u VALUES ('1');
			ALTER TABLE u ALTER COLUMN a TO a ""`,
		"an index on what was JSON when it was inserted": `CREATE TABLE u(a);
			CREATE INDEX i ON u(json_array(a || '')); INSERT INTO u VALUES (json('[1]'))`,
		"an index whose string became the first column": `CREATE TABLE u(a); INSERT INTO u VALUES (1);
			CREATE INDEX i ON u(1 || "paid"); ALTER TABLE u ADD paid; ALTER TABLE u DROP a`,
		"a name that only Unicode takes for a reserved one": "CREATE TABLE libſql_flotilla_keys(a)",
		"orphans": `PRAGMA foreign_keys = OFF; CREATE TABLE u(a REFERENCES t(a));
			INSERT INTO u VALUES (7); PRAGMA foreign_keys = ON`,
		"a reserved word in a column": `CREATE VIEW v AS SELECT 1 AS _flotilla;
			CREATE TABLE u AS SELECT * FROM v; CREATE VIRTUAL TABLE s USING fts4(_flotilla)`,
		"tables named like PRAGMAs": `CREATE TABLE pragma_table_xinfo(a);
			CREATE TABLE pragma_foreign_key_list(a); CREATE TABLE "1"(a UNIQUE, b AS (a))`,
	} {
		h := withTable(t, Options{})
		c := h.keyed("k")
		c.call.System = strings.Contains(sql, `"paid"`) // only an earlier migration can still have such a string
		c.expect("ok ok", sequence("UPDATE t SET a = 1;"+sql), closeStream)
		if _, err := imported(t, h.export()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// No node lets ADD COLUMN do this, but SQLite does.
func TestADefaultThatIsNullAfterAllCanBeImported(t *testing.T) {
	if _, err := imported(t, foreignFile(t, sample+`PRAGMA writable_schema = on;
		UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a UNIQUE, b NOT NULL DEFAULT (CAST(NULL AS INT)))'
		WHERE name = 't'`)); err != nil {
		t.Error(err)
	}
}

func TestDamageIsRefusedWhateverTheSchema(t *testing.T) {
	const rows = "INSERT INTO u(a) VALUES ('needle'), ('other');"
	for _, sql := range []string{
		"CREATE TABLE u(a UNIQUE);",
		"CREATE TABLE u(a UNIQUE CHECK (a > '')); CREATE VIRTUAL TABLE s USING fts4(content=u);",
		"CREATE TABLE u(a UNIQUE); CREATE TABLE w(a, b AS (a));",
		"CREATE TABLE u(a UNIQUE, b AS (a));",
		"CREATE TABLE u(a); CREATE INDEX i ON u(upper(a));",
		"CREATE TABLE u(a); CREATE INDEX i ON u(a) WHERE a > '';",
		`CREATE TABLE u(a, id INTEGER PRIMARY KEY); CREATE INDEX i ON u(upper("a"));`,
		"CREATE VIRTUAL TABLE u USING fts4(a, content, tokenize=porter);",
	} {
		good := foreignFile(t, "PRAGMA page_size = 512;"+sql+rows)
		if _, err := imported(t, good); err != nil {
			t.Fatalf("%s %v", sql, err)
		}
		bad := [][]byte{bytes.Replace(good, []byte("needle"), []byte("noodle"), 1)}
		for size := 0; size < len(good); size += 256 {
			bad = append(bad, good[:size])
			// Without the header's count of pages, too.
			bad = append(bad, slices.Concat(good[:28], make([]byte, 4), good[32:])[:size])
		}
		for i, file := range bad {
			if _, err := imported(t, file); err == nil {
				t.Errorf("%s: damage %d was accepted", sql, i)
			}
		}
	}
}

// This function would take hours.
func TestAnImportRunsNoEndlessExpression(t *testing.T) {
	const slow = "instr(hex(zeroblob(a)), hex(zeroblob(a / 2)) || 1)"
	for _, sql := range []string{
		"CREATE TABLE u(a); CREATE INDEX i ON u(abs(a));",
		"CREATE TABLE u(a, b INT AS (abs(a)));",
		"CREATE TABLE u(a CHECK (abs(a)));",
	} {
		_, _ = imported(t, foreignFile(t, sql+`INSERT INTO u VALUES (8000000);
			PRAGMA writable_schema = on;
			UPDATE sqlite_schema SET sql = replace(sql, 'abs(a)', '`+slow+"')"))
	}
}

func TestOfTooManyKeysTheNewestAreImported(t *testing.T) {
	file, err := imported(t, foreignFile(t, fmt.Sprintf(
		"%s; INSERT INTO %s(id) VALUES (1), (2), (%d)",
		keys.Create, keys.TableName, keys.MaxImported+1)))
	if err != nil {
		t.Fatal(err)
	}
	h := newFake(t, Options{})
	h.install(1, file)
	h.expect("2", "SELECT min(id) FROM "+keys.TableName)
}

// Stock SQLite can leave some of these files without any damage, so those are mended and not refused.
func TestNoImportedIndexDisagreesWithItsTable(t *testing.T) {
	const table = `CREATE TABLE u(id INTEGER PRIMARY KEY, a);
		INSERT INTO u VALUES (2, 'needle'), (3, 'other');`
	const large = "INSERT INTO u VALUES (1, hex(zeroblob(50000)));"
	for _, c := range []struct {
		sql    string
		search string // for the changed row, through the index; empty if the file must be refused
	}{
		{`CREATE INDEX i ON u(upper("a"))`, "upper(a) = 'NOODLE'"},
		{"CREATE INDEX i ON u(json_array(lower(a)))", ""},
		{large + `CREATE INDEX i ON u(substr("a", 1, 9))`, "substr(a, 1, 9) = 'noodle'"},
		{"CREATE INDEX i ON u(a); ALTER TABLE u ADD fails TEXT AS (json(a))", "a = 'noodle'"},
		{large + "CREATE INDEX i ON u(substr(a, 1, 9))", ""},
		{"CREATE INDEX i ON u(json(iif(a LIKE 'no%', '{', 1)))", ""},
		{`CREATE UNIQUE INDEX i ON u("a" LIKE 'ne%')`, ""},
	} {
		good := foreignFile(t, table+c.sql)
		file, err := imported(t, good)
		if err != nil || !bytes.Equal(file, good) && !strings.Contains(c.sql, "fails") {
			t.Errorf("%s: a sound file was changed, or refused: %v", c.sql, err)
		}
		file, err = imported(t, bytes.Replace(good, []byte("needle"), []byte("noodle"), 1))
		if (err != nil) != (c.search == "") {
			t.Errorf("%s: the import said %v", c.sql, err)
		} else if err == nil {
			h := newFake(t, Options{})
			h.install(1, file)
			h.expect("2", "SELECT id FROM u INDEXED BY i WHERE "+c.search)
		}
	}
}

// The first row's expression would take hours, so the check never gets to the second.
func TestDamageIsFoundUnderAnIndexThatIsSlowToCheck(t *testing.T) {
	file := foreignFile(t, `CREATE TABLE u(a, b UNIQUE); CREATE INDEX i ON u(abs(a));
		INSERT INTO u VALUES (8000000, ''), (0, 'needle'); PRAGMA writable_schema = on;
		UPDATE sqlite_schema
		SET sql = replace(sql, 'abs(a)', 'a + instr(hex(zeroblob(a)), hex(zeroblob(a / 2)) || 1)')`)
	path := filepath.Join(t.TempDir(), "import.db")
	if err := os.WriteFile(path, bytes.Replace(file, []byte("needle"), []byte("noodle"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if CheckImport(openTemp(t, path), time.Second) == nil {
		t.Error("a row that its index does not have was imported")
	}
}

// The slow column is in no index, so the tables that it kept from being compared can be rebuilt.
func TestWhatAnImportHadNoTimeToCompareIsRebuilt(t *testing.T) {
	file := foreignFile(t, `CREATE TABLE slow(a, b INT AS (abs(a))); INSERT INTO slow VALUES (8000000);
		CREATE TABLE u(a); CREATE INDEX i ON u(substr(a, 1, 9));
		INSERT INTO u VALUES (hex(zeroblob(50000))), ('needle'); PRAGMA writable_schema = on;
		UPDATE sqlite_schema
		SET sql = replace(sql, 'abs(a)', 'instr(hex(zeroblob(a)), hex(zeroblob(a / 2)) || 1)')`)
	file, err := imported(t, bytes.Replace(file, []byte("needle"), []byte("noodle"), 1))
	if err != nil {
		t.Fatal(err)
	}
	h := newFake(t, Options{})
	h.install(1, file)
	h.expect("2", "SELECT rowid FROM u INDEXED BY i WHERE substr(a, 1, 9) = 'noodle'")
}

// Each index is made for what another version of SQLite would have computed.
func TestAnIndexThatAnotherSQLiteComputedOtherwiseIsRebuilt(t *testing.T) {
	for expression, then := range map[string]string{
		"round(a, 2)": "a + 0.005", "printf('%.2f', a)": "'2.68'", "a || ''": "'2.67499'",
		"date(a)": "'2023-02-31'", "a + 0": "a + 4e-16",
	} {
		file := foreignFile(t, fmt.Sprintf(`CREATE TABLE u(a); INSERT INTO u VALUES (2.675);
			CREATE INDEX i ON u(coalesce(%s, a)); PRAGMA writable_schema = on;
			UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON u(%s)' WHERE name = 'i'`,
			then, strings.ReplaceAll(expression, "'", "''")))
		file, err := imported(t, file)
		if err != nil {
			t.Errorf("%s: %v", expression, err)
			continue
		}
		h := newFake(t, Options{})
		h.install(1, file)
		h.expect("1 ok", fmt.Sprintf("SELECT count(*) FROM u INDEXED BY i WHERE %s = "+
			"(SELECT %[1]s FROM u NOT INDEXED)", expression), integrity)
	}

	// In a file from this version, the same is damage.
	h := newFake(t, Options{})
	h.expect("ok", sequence("CREATE TABLE u(a); CREATE INDEX i ON u(a || ''); INSERT INTO u VALUES ('needle')"))
	if _, err := imported(t, bytes.Replace(h.export(), []byte("needle"), []byte("noodle"), 1)); err == nil {
		t.Error("a damaged export was imported")
	}
}

// The shell's version is unknown, so round is made to have computed what that of 3.40 does.
func TestAStoredAmountThatWouldChangeIsNotImported(t *testing.T) {
	const made = `CREATE TABLE u(a REAL, b, g AS (2.68 + 0) STORED); CREATE INDEX i ON u(g);
		INSERT INTO u(a) VALUES (2.675); PRAGMA writable_schema = on;
		UPDATE sqlite_schema SET sql = replace(sql, '2.68 + 0', 'round(a, 2)');`
	if _, err := imported(t, foreignFile(t, made)); !strings.Contains(fmt.Sprint(err), "u.g holds 2.68") {
		t.Errorf("the import said %v", err)
	}
	for rebuilt, want := range map[string]string{
		"v(a REAL, b, g); INSERT INTO v SELECT a, b, g FROM u":                       "2.68",
		"v(a REAL, b, g AS (round(a, 2)) VIRTUAL); INSERT INTO v SELECT a, b FROM u": "2.67",
	} {
		file, err := imported(t, foreignFile(t, made+"PRAGMA writable_schema = reset; CREATE TABLE "+
			rebuilt+"; DROP TABLE u; ALTER TABLE v RENAME TO u; CREATE INDEX i ON u(g)"))
		if err != nil {
			t.Fatalf("%s: %v", rebuilt, err)
		}
		h := newFake(t, Options{})
		h.install(1, file)
		h.expect("ok 1 ok", "UPDATE u SET b = 1", "SELECT count(*) FROM u WHERE g = "+want, integrity)
	}
}

func TestAStoredColumnThatIsSlowToCheckIsNotTakenUnseen(t *testing.T) {
	file := foreignFile(t, `CREATE TABLE u(a, g AS (abs(a)) STORED); INSERT INTO u VALUES (8000000);
		PRAGMA writable_schema = on; UPDATE sqlite_schema
		SET sql = replace(sql, 'abs(a)', 'instr(hex(zeroblob(a)), hex(zeroblob(a / 2)) || 1)')`)
	path := filepath.Join(t.TempDir(), "import.db")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	if CheckImport(openTemp(t, path), time.Second) == nil {
		t.Error("it was imported")
	}
}

func TestAnIndexWhoseStringBecameAColumnIsRebuilt(t *testing.T) {
	const rows = "; INSERT INTO u(id, a) VALUES (1, 'needle'), (2, 'other');"
	const later = "INSERT INTO u(id, a, z) VALUES (3, 'third', 'z');"
	for _, sql := range []string{
		`u(id INTEGER PRIMARY KEY, a UNIQUE); CREATE INDEX i ON u("z")`,
		`u(id PRIMARY KEY, a UNIQUE); CREATE UNIQUE INDEX i ON u(id, ("Z") COLLATE NOCASE DESC)`,
		`u(id PRIMARY KEY, a UNIQUE) WITHOUT ROWID; CREATE INDEX i ON u("z")`,
	} {
		spoiled := foreignFile(t, "CREATE TABLE "+sql+rows+"ALTER TABLE u ADD z DEFAULT 3;"+later)
		file, err := imported(t, spoiled)
		if err != nil {
			t.Errorf("%s: %v", sql, err)
			continue
		}
		h := newFake(t, Options{})
		h.install(1, file)
		h.expect("1,2 ok", "SELECT id FROM u INDEXED BY i WHERE z = 3 ORDER BY id", integrity)
		if _, err := imported(t, bytes.Replace(spoiled, []byte("needle"), []byte("noodle"), 1)); err == nil {
			t.Errorf("%s: damage under another index was accepted", sql)
		}
	}

	// A column in quotes is no excuse, even if a row has its name.
	good := foreignFile(t, `CREATE TABLE u(id, a, z); CREATE INDEX i ON u("a", "z")`+rows+later)
	if file, err := imported(t, good); err != nil || !bytes.Equal(file, good) {
		t.Errorf("a sound file was changed, or refused: %v", err)
	}
	if _, err := imported(t, bytes.Replace(good, []byte("needle"), []byte("noodle"), 1)); err == nil {
		t.Error("damage was accepted")
	}
}

// The next row of the same length would replace this one's size, and the export would not import.
func TestAUniqueIndexOnAFullTextTablesDataIsNotImported(t *testing.T) {
	if _, err := imported(t, foreignFile(t, `CREATE VIRTUAL TABLE s USING fts5(a);
		CREATE UNIQUE INDEX i ON s_docsize(sz); INSERT INTO s VALUES ('x')`)); err == nil {
		t.Error("it was imported")
	}
}

// A slowFile is one whose reader waits, as for a crowded processor or disk.
type slowFile struct{ disk.File }

func (slowFile) ReadCached([]byte, int64) bool { return false }

func (f slowFile) ReadAt(p []byte, off int64) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return f.File.ReadAt(p, off)
}

func TestAnImportDoesNotFailForItsWaits(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "import.db")
	file := foreignFile(t, `CREATE TABLE u(a UNIQUE);
		WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 2000) INSERT INTO u SELECT randomblob(100) FROM n`)
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	f := openTemp(t, path)
	f.File = slowFile{f.File}
	began := time.Now()
	if err := CheckImport(f, 500*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	if limit := 500*time.Millisecond + time.Duration(len(file))*importTimePerByte; time.Since(began) < 2*limit {
		t.Errorf("the check took %v, which does not try a limit of %v", time.Since(began), limit)
	}
}
