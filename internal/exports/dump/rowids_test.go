package dump

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

// checkRowIDs returns what a dump gets without the flag that accepts new rowids, and with it.
func checkRowIDs(t *testing.T, sql string) (plain, accepted error) {
	path, d := filepath.Join(t.TempDir(), "db"), Recognize(strings.NewReader(sql))
	if err := d.Load(t.Context(), path); err != nil {
		t.Fatal(sql, err)
	}
	return d.CheckRowIDs(t.Context(), path, false), d.CheckRowIDs(t.Context(), path, true)
}

func TestAnIndexThatNamesItsContentIsComparedWithThat(t *testing.T) {
	t.Parallel()
	const index = "CREATE VIRTUAL TABLE f USING fts4(a, content=t);"
	for sql, refused := range map[string]bool{
		"INSERT INTO t(rowid,a) VALUES (2,'rent'), (3,'draft');" + index:                            false,
		"INSERT INTO t VALUES ('rent');" + index:                                                    true,
		"INSERT INTO t VALUES (''), ('rent');" + index + "INSERT INTO f (docid, a) VALUES (1, '');": false,
		"INSERT INTO t VALUES ('rent'); CREATE VIEW v AS SELECT rowid AS rowid, a FROM t;" +
			"CREATE VIRTUAL TABLE f USING fts4(a, content=v);": true,
		"INSERT INTO t VALUES ('rent'); CREATE TABLE u (id INTEGER PRIMARY KEY, a); INSERT INTO u VALUES (2, 'rent'), (3, 'draft');" +
			"CREATE VIEW v AS SELECT rowid AS rowid, a FROM u; CREATE VIRTUAL TABLE f USING fts4(a, content=v);": false,
		"INSERT INTO t VALUES ('rent'); CREATE TABLE u (id INTEGER PRIMARY KEY, a); INSERT INTO u VALUES (2, 'rent'), (3, 'draft');" +
			"CREATE VIRTUAL TABLE f USING fts4(a, content=u);": false,
	} {
		plain, accepted := checkRowIDs(t, "CREATE TABLE t (a);"+sql+"INSERT INTO f (docid, a) VALUES (2, 'rent');")
		if (plain != nil) != refused || (accepted != nil) != refused {
			t.Errorf("%s: %v; with the flag, %v", sql, plain, accepted)
		}
	}
}

func TestNewRowIDsBesideAFilledVirtualTableMustBeAccepted(t *testing.T) {
	t.Parallel()
	const (
		keyed, numbered = `CREATE TABLE "my t" (id TEXT PRIMARY KEY, a);`, `CREATE TABLE "my t" (id INTEGER PRIMARY KEY, a);`
		rows, keptRows  = `INSERT INTO "my t" VALUES (2, 'rent'), (3, 'salary');`, `INSERT INTO "my t"(rowid,id) VALUES (2, 2);`
		trigger         = `CREATE TRIGGER g AFTER INSERT ON "my t" BEGIN INSERT INTO f (rowid, a, b) VALUES (new.rowid, 1, 2); END;`
	)
	for _, module := range []string{
		"fts5(a, b UNINDEXED)", "fts5(a, b, content='')", "fts5(a, b, content='', columnsize=0)", "fts4(a, b)", "fts3(a, b)", "rtree(id, a, b)",
	} {
		index := "CREATE VIRTUAL TABLE f USING " + module + ";"
		filled := index + "INSERT INTO f (rowid, a, b) VALUES (1, 2, 2), (2, 3, 3);"
		for sql, refused := range map[string]bool{
			keyed + rows + filled:           true,
			keyed + rows + filled + trigger: true,
			keyed + rows + filled + "CREATE TABLE u (a); INSERT INTO u(rowid,a) VALUES (5, 1);":     true,
			`CREATE TABLE "my t" (id, a);` + rows + filled:                                          true,
			`CREATE TABLE o (oid TEXT PRIMARY KEY); INSERT INTO "o" ("oid") VALUES ('b');` + filled: true,

			`CREATE TABLE o (oid); INSERT INTO o(rowid,oid) VALUES (2, 'b');` + filled: false,
			keyed + keptRows + filled:      false,
			numbered + rows + filled:       false,
			keyed + filled:                 false,
			keyed + rows + index + trigger: false,
			keyed + index + trigger + rows: false,
			keyed + rows + index + `INSERT INTO f (rowid, a, b) SELECT rowid, 1, 2 FROM "my t";`: false,
			strings.Replace(keyed, ";", " WITHOUT ROWID;", 1) + rows + filled:                    false,
		} {
			if plain, accepted := checkRowIDs(t, sql); (plain != nil) != refused || accepted != nil {
				t.Errorf("%s: %v; with the flag, %v", sql, plain, accepted)
			}
		}
	}
}

func TestAViewOfAViewCanPassOnNewRowIDs(t *testing.T) {
	t.Parallel()
	const views = `CREATE VIEW w AS SELECT oid AS k, a FROM t; CREATE VIEW v AS SELECT k, a FROM w;
		CREATE VIRTUAL TABLE f USING fts5(a, content=v, content_rowid=k);`
	for indexedAs, refused := range map[string]bool{"1": false, "2": true} {
		_, err := checkRowIDs(t, "CREATE TABLE t (a); INSERT INTO t VALUES ('rent');"+views+"INSERT INTO f (rowid, a) VALUES ("+indexedAs+", 'rent');")
		if (err != nil) != refused {
			t.Errorf("indexed as row %s: %v", indexedAs, err)
		}
	}
}

func TestAScriptMayVacuumButTouchesNoOtherFile(t *testing.T) {
	t.Parallel()
	other := filepath.Join(t.TempDir(), "other")
	for last, want := range map[string]error{
		"vacuum;": nil, "VACUUM main;": nil, "VACUUM INTO '" + other + "';": errOtherFile, "ATTACH '" + other + "' AS o;": errOtherFile,
	} {
		d := Recognize(strings.NewReader("BEGIN; CREATE TABLE t (a); COMMIT;" + last))
		if err := d.Load(t.Context(), filepath.Join(t.TempDir(), "db")); !errors.Is(err, want) || !d.EndsInCommit() {
			t.Errorf("%s: %v", last, err)
		}
	}
}
