package dump

import (
	"path/filepath"
	"strings"
	"testing"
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
