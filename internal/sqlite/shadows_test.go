package sqlite

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestNoVirtualTableTakesANameThatWouldFreezeATable(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE notes_content(body)")
	expect(t, c, "CREATE VIRTUAL TABLE search USING fts5(body, content = notes_content)", "")
	for _, sql := range []string{
		"CREATE VIRTUAL TABLE notes USING fts5(body, content = notes_content)", "CREATE VIRTUAL TABLE notes USING fts4(body, content=notes_content)",
		"ALTER TABLE search RENAME TO notes",
	} {
		if err := c.Query(sql, nil, nil); err == nil || !strings.Contains(err.Error(), "another name") {
			t.Errorf("%s: %v", sql, err)
		}
	}
	run(t, c, "INSERT INTO notes_content VALUES (1)", "ALTER TABLE search RENAME TO found")
	if err := schema.CheckUsable(c.Schema()); err != nil {
		t.Error(err)
	}
	err := c.StepAside(func(db Aside) error { return db.Run("ALTER TABLE found RENAME TO notes", nil) }) // as in a file from elsewhere
	if err != nil || schema.CheckUsable(c.Schema()) == nil {
		t.Errorf("an import would be taken: %v", err)
	}
}

func TestATableThatIsOnlyNamedLikeAShadowCanBeWritten(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE old_docsize(a)", "CREATE VIRTUAL TABLE old USING fts3(body)")
	knownbug.Expect(t, "table-named-like-a-shadow-is-read-only", c.Query("INSERT INTO old_docsize VALUES (1)", nil, nil))
}
