package independent

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
)

// TestKeys holds idempotency keys to their promises in cases that the ledgers never meet.
func TestKeys(t *testing.T) {
	cl := quietCluster(t, "first")
	must := func(t *testing.T, db, key, sql string) [][]value {
		c, rows := cl.run(db, key, sql)
		if c.Outcome != ok {
			t.Fatalf("%s: %s", sql, c.Received)
		}
		return rows
	}
	create := func(t *testing.T, db string) {
		cl.cluster.await(db+" to be created", func() bool {
			return cl.admin("PUT", "/v1/databases/"+db, nil).Outcome == ok
		})
		must(t, db, "", "CREATE TABLE t AS SELECT 0 AS x")
	}

	t.Run("a write that changes no byte", func(t *testing.T) {
		const db, write = "same", "UPDATE t SET x = 0 RETURNING random()"
		create(t, db)
		first := must(t, db, "key", write)
		must(t, db, "", "UPDATE t SET x = 1")
		if repeat := must(t, db, "key", write); !reflect.DeepEqual(first, repeat) {
			t.Errorf("VIOLATION the repeat returned %v, and the first call %v", repeat, first)
		}
		if x := must(t, db, "", "SELECT x FROM t"); number(x[0][0]) != 1 {
			t.Error("VIOLATION the repeat undid a later write")
		}
	})

	t.Run("results and the size limit", func(t *testing.T) {
		const db, limit, result = "limited", 1_000_000, 2_000_000
		create(t, db)
		c := cl.admin("PATCH", "/v1/databases/"+db, fmt.Appendf(nil, `{"max_size":%d}`, limit))
		if c.Outcome != ok {
			t.Fatalf("setting the limit: %s", c.Code)
		}
		for i := range 20 { // each may be refused
			cl.run(db, fmt.Sprint("key-", i),
				fmt.Sprintf("INSERT INTO t VALUES (1) RETURNING randomblob(%d)", result))
		}
		var about struct{ Size int }
		cl.cluster.must(json.Unmarshal([]byte(cl.admin("GET", "/v1/databases/"+db, nil).Received),
			&about))
		if about.Size > limit+2*result { // the call that crosses the limit may keep its result
			t.Errorf("VIOLATION the database has %d bytes, and a limit of %d", about.Size, limit)
		}
	})
}

func (cl *client) run(db, key, sql string) (*call, [][]value) {
	c := &call{DB: db, Kind: "sql"}
	a := cl.pipeline(c, cl.cluster.admin, key, "", execute(sql), closeStream)
	cl.rec.add(c)
	return c, a.rows
}
