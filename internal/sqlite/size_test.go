package sqlite

import "testing"

func TestADatabaseThatShrinksBelowItsLimitStaysThere(t *testing.T) {
	const fill = "INSERT INTO t VALUES (zeroblob(400000))"
	c := open(t, new(memFile), "CREATE TABLE t (a)", fill)
	if err := c.LimitSize(100_000); err != nil {
		t.Fatal(err)
	}
	expect(t, c, "DELETE FROM t; VACUUM;"+fill, "SQLITE_FULL")
}
