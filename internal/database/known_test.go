package database

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestHarmlessPartsOfSQLiteWork(t *testing.T) {
	h := withTable(t, Options{})
	for _, sql := range []string{"PRAGMA case_sensitive_like = ON"} {
		c := h.client()
		var broken error
		if got := c.read(c.send(sql)); got != "ok" {
			broken = fmt.Errorf("%s got %s", sql, got)
		}
		knownbug.Expect(t, "promise2-parts-of-sqlite-are-refused", broken)
	}
}

// No node runs these statements to that effect any more, but earlier versions did, as SQLite does.
func TestWhateverEarlierVersionsMadeCanBeImported(t *testing.T) {
	for _, c := range []struct{ sql, advice, remedy string }{
		{`CREATE INDEX i ON u("z"); ALTER TABLE u ADD z DEFAULT 3; ALTER TABLE u RENAME z TO y;`,
			"index i; .* REINDEX", "REINDEX"},
		{"CREATE INDEX h ON u(a); CREATE INDEX i ON u(json_array(a));", "drop the index i,", "DROP INDEX i"},
		{`ALTER TABLE u ADD z NOT NULL DEFAULT (-NULL); ALTER TABLE u DROP a;
			CREATE TABLE v(z NOT NULL); INSERT INTO v SELECT * FROM u;`,
			"in v.z; .* UPDATE", "UPDATE v SET z = 0 WHERE typeof(z) = 'null'"},
		{`CREATE VIRTUAL TABLE s USING fts5(a); CREATE UNIQUE INDEX i ON s_docsize(sz);
			INSERT INTO s VALUES ('x'), ('y');`,
			"index i .* drop it.*'rebuild'", "DROP INDEX i; INSERT INTO s(s) VALUES ('rebuild')"},
		{`CREATE VIRTUAL TABLE s USING fts5(a); CREATE UNIQUE INDEX i ON s_docsize(sz);
			INSERT INTO s VALUES ('x'), ('y'); DROP INDEX i;`,
			"main.s.*'rebuild'", "INSERT INTO s(s) VALUES ('rebuild')"},
	} {
		sql := "CREATE TABLE u(a); INSERT INTO u VALUES (1), (2);" + c.sql
		_, broken := imported(t, foreignFile(t, sql))
		knownbug.Expect(t, "old-databases-that-do-not-import", broken)
		if broken != nil && !regexp.MustCompile(c.advice).MatchString(broken.Error()) {
			t.Errorf("want %q in %q", c.advice, broken)
		}
		if _, err := imported(t, foreignFile(t, sql+c.remedy)); err != nil {
			t.Errorf("after %s: %v", c.remedy, err)
		}
	}
}
