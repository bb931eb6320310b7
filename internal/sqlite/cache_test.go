package sqlite

import (
	"fmt"
	"testing"
)

func TestDroppingPagesChangesNoAnswer(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)")
	for _, step := range []struct {
		sql  string
		rows int64
	}{
		{fill, 5000}, {"BEGIN", 5000}, {"DELETE FROM t WHERE rowid % 2", 2500},
		{"SAVEPOINT s", 2500}, {fill, 7500}, {"ROLLBACK TO s", 2500}, {"COMMIT", 2500},
		{"BEGIN", 2500}, {"DELETE FROM t", 0}, {fill, 5000}, {"ROLLBACK", 2500},
	} {
		run(t, c, step.sql)
		c.DropPages()
		c.Prefetch()
		if n := run(t, c, "SELECT count(*) FROM t WHERE length(a) = 1000"); n != step.rows {
			t.Fatalf("%d rows after %s, not %d", n, step.sql, step.rows)
		}
		c.DropPages()
	}
	if run(t, c, "SELECT integrity_check = 'ok' FROM pragma_integrity_check") != 1 {
		t.Fatal("the database is corrupt")
	}
}

func TestEachTextGetsItsOwnStatement(t *testing.T) {
	c := open(t, new(memFile))
	for i := range int64(20 * maxCachedStatements) {
		want := i * i % (3 * maxCachedStatements)
		sql := fmt.Sprint("SELECT ", want)
		for k := range c.statements {
			c.statements[k].hash = hashSQL([]byte(sql)) // as if all collided
		}
		if c.Prefetch(); run(t, c, sql) != want || len(c.statements) > maxCachedStatements {
			t.Fatalf("%s went wrong with %d statements kept", sql, len(c.statements))
		}
	}
}

func TestAStatementInUseOutlastsItsPlaceInTheCache(t *testing.T) {
	for name, displace := range map[string]func(c *Conn){
		"by others": func(c *Conn) {
			for i := 0; c.statements.find([]byte("SELECT 'held'")) != nil; i++ {
				run(t, c, fmt.Sprint("SELECT ", i))
			}
		},
		"with all": (*Conn).forgetStatements,
	} {
		c := open(t, new(memFile))
		s, err := c.Prepare([]byte("SELECT 'held'"))
		if err != nil {
			t.Fatal(err)
		}
		if displace(c); !c.usesVirtualTables() { // which counts the statements outside the cache
			t.Fatalf("displaced %s, it was freed", name)
		}
		if more, err := s.Start(nil); !more || s.Text(0) != "held" {
			t.Errorf("displaced %s, it gave no row: %v", name, err)
		}
		if s.Release(); c.usesVirtualTables() {
			t.Errorf("displaced %s, it was never freed", name)
		}
	}
}
