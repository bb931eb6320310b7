package dump

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestOnlyAnIndexOverRenumberedRowsIsRefused(t *testing.T) {
	for sql, refused := range map[string]bool{
		"INSERT INTO t(rowid,a) VALUES (2,'rent'), (3,'draft'); CREATE VIRTUAL TABLE f USING fts4(a, content=t);": false,
		"INSERT INTO t VALUES ('rent'); CREATE VIEW v AS SELECT rowid AS rowid, a FROM t;" +
			"CREATE VIRTUAL TABLE f USING fts4(a, content=v);": true,
	} {
		path := filepath.Join(t.TempDir(), "db")
		d := Recognize(strings.NewReader("CREATE TABLE t (a);" + sql + "INSERT INTO f (docid, a) VALUES (2, 'rent');"))
		if err := d.Load(t.Context(), path); err != nil {
			t.Fatal(err)
		}
		if err := d.CheckRowIDs(t.Context(), path); (err != nil) != refused {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

func TestAnIndexThatATriggerFeedsIsRefusedIfItsRowsMayBeRenumbered(t *testing.T) {
	const (
		keyed, numbered = "CREATE TABLE t (id TEXT PRIMARY KEY, a);", "CREATE TABLE t (id INTEGER PRIMARY KEY, a);"
		rows            = "INSERT INTO t VALUES (2, 'rent'), (3, 'salary');"
		trigger         = `CREATE TRIGGER g AFTER INSERT ON t WHEN new.id = 2 BEGIN INSERT INTO "f" (rowid) VALUES (new . rowid); END;`
	)
	selecting := func(query string) string { return strings.Replace(trigger, "VALUES (new . rowid)", query, 1) }
	for _, module := range []string{"fts5(a)", "fts5(a, content='')", "fts4(a)", "fts3(a)"} {
		index := func(rowids string) string {
			return "CREATE VIRTUAL TABLE f USING " + module + "; INSERT INTO f (a, rowid) SELECT 'x', value FROM json_each('" + rowids + "');"
		}
		for sql, refused := range map[string]bool{
			keyed + rows + index("[2,3]") + trigger:                                                           true,
			keyed + rows + index("[2,3]") + strings.Replace(trigger, "new . rowid", "old.oid", 1):             true,
			keyed + rows + index("[2,3]") + strings.Replace(trigger, "new . rowid", "last_insert_rowid()", 1): true,
			keyed + rows + index("[2,3]") + selecting("SELECT rowid FROM t"):                                  true,
			keyed + rows + index("[2,3]") + selecting("SELECT x.rowid FROM t AS x"):                           true,
			keyed + rows + index("[2,3]") + selecting("SELECT rowid, a FROM parent"):                          false,
			keyed + rows + index("[2,3]") + selecting("SELECT p.rowid FROM t JOIN parent p"):                  false,
			keyed + rows + index("[3]") + trigger:                                                             true,
			keyed + rows + index("[2]") + trigger:                                                             true,
			keyed + rows + index("[1,2]") + trigger:                                                           false,
			keyed + rows + index("[]") + trigger:                                                              false,
			numbered + rows + index("[2]") + trigger:                                                          false,
			keyed + rows + index("[2,3]") + strings.Replace(trigger, ". rowid", ".id", 1):                     false,
			keyed + index("[]") + strings.Replace(trigger, "= 2", "= '2'", 1) + rows:                          false,
		} {
			path, d := filepath.Join(t.TempDir(), "db"), Recognize(strings.NewReader(sql))
			if err := d.Load(t.Context(), path); err != nil {
				t.Fatal(sql, err)
			}
			for _, err := range []error{d.CheckRowIDs(t.Context(), path), d.CheckTriggers(t.Context(), path)} {
				if (err != nil) != refused {
					t.Errorf("%s: %v", sql, err)
				}
			}
		}
	}
}

func TestAnIndexThatItsApplicationFedIsRefusedIfItsRowsAreRenumbered(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	d := Recognize(strings.NewReader(`CREATE TABLE t (id TEXT PRIMARY KEY, a); INSERT INTO t VALUES ('b', 'rent'), ('c', 'salary');
		CREATE VIRTUAL TABLE f USING fts5(a, content=''); INSERT INTO f (a, rowid) VALUES ('rent', 2), ('salary', 3);`))
	if err := d.Load(t.Context(), path); err != nil {
		t.Fatal(err)
	}
	var taken error
	if d.CheckRowIDs(t.Context(), path) == nil {
		taken = errors.New("it is taken, though 'rent' now has rowid 1")
	}
	knownbug.Expect(t, "dump-renumbers-rows-that-an-application-refers-to", taken)
}
