package sqlite

import (
	"fmt"
	"strings"
	"testing"
)

type diary []string

func (d *diary) Define(what Definition) {
	*d = append(*d, fmt.Sprint("define ", what.Table, " ", what.Drops))
}
func (d *diary) Defined()            { (*d)[len(*d)-1] += "." }
func (d *diary) Empties(string) bool { return false }
func (d *diary) Vacuumed()           { *d = append(*d, "vacuumed") }

func (d *diary) Row(c *RowChange) {
	var values []Value
	for _, packed := range [][]byte{c.Old, c.New} {
		if len(packed) > 0 {
			values = Unpack(values, packed, c.Columns)
		}
	}
	line := string(c.Table)
	for _, v := range values {
		line += " " + v.Brief()
	}
	*d = append(*d, line)
}

func TestAnObserverSeesEveryRowButThoseOfAnAside(t *testing.T) {
	if !CanObserve {
		t.Skip("it needs the tag sqlite_preupdate_hook")
	}
	c := open(t, new(memFile), "CREATE TABLE t(a INT)", "CREATE INDEX i ON t(a || '')", "DELETE FROM t")
	var seen diary
	c.Observe(&seen)
	run(t, c, "INSERT INTO t VALUES (1)", "UPDATE t SET a = 2")
	if err := c.StepAside(func(db Aside) error { return db.Run("INSERT INTO t VALUES (?)", nil, Int(3)) }); err != nil {
		t.Fatal(err)
	}
	expect(t, c, "SELECT last_insert_rowid(), total_changes()", "1 2")
	run(t, c, "DELETE FROM t", "CREATE INDEX j ON t(a)", "EXPLAIN VACUUM", "VACUUM", "CREATE TABLE u(a)", "DROP TABLE u")
	c.Observe(nil)
	run(t, c, "INSERT INTO t VALUES (4)")
	if got, want := strings.Join(seen, ", "), "t 1, t 1 2, t 2, t 3, define t false., vacuumed, define u false., define u true."; got != want {
		t.Errorf("it saw %s, and not %s", got, want)
	}
}

type blindDiary struct{ diary }

func (d *blindDiary) Empties(table string) bool { return table == "t" }

func TestATableIsEmptiedAtOnceIfItsObserverAgrees(t *testing.T) {
	if !CanObserve {
		t.Skip("it needs the tag sqlite_preupdate_hook")
	}
	c := open(t, new(memFile), "CREATE TABLE t(a)", "CREATE TABLE u(a)")
	var seen blindDiary
	c.Observe(&seen)
	for range 2 { // the second time, the statements are in the cache
		run(t, c, "INSERT INTO t VALUES (1), (2)", "INSERT INTO u VALUES (3)", "DELETE FROM u", "DELETE FROM t")
		expect(t, c, "SELECT changes(), count(*) FROM t", "2 0")
		if c.Deliver(); strings.Join(seen.diary, ", ") != "t 1, t 2, u 3, u 3" {
			t.Errorf("it saw %q", seen.diary)
		}
		seen.diary = nil
	}
}
