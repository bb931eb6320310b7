package independent

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

var stuckRounds = flag.Int("stuck", 1, "how many writes TestStuckWrites leaves without a majority")

// TestStuckWrites takes a database's majority away amid a write that is larger than the log. The
// node that is left must go on with its other databases, also after it has failed in its turn. When
// the majority is back, the write must be whole or absent, and all that was acknowledged be there.
func TestStuckWrites(t *testing.T) {
	defer func(was string) { *serveFlags = was }(*serveFlags)
	*serveFlags += " --log-limit 16777216"
	dir := runDirectory(t)
	cl := quietClusterIn(t, dir, canMount(t, dir), "acme")
	c, l := cl.cluster, &load{client: cl}
	s := &storm{cluster: c, load: l, rand: rand.New(rand.NewPCG(*seed, 0))}
	counts := map[string]int{}
	for i := range 20 {
		db := fmt.Sprint("side-", i)
		cl.create(db)
		cl.persist(db, "table", "CREATE TABLE t AS SELECT 0 AS x, NULL AS pad")
		counts[db] = 0
	}
	cl.persist("acme", "table", "CREATE TABLE big (round, pad)")
	failures := []func(...*node){c.kill, c.terminate, func(...*node) {}}
	if c.images {
		failures = append([]func(...*node){c.powerOff, s.tearAndPowerOff}, failures...)
	}
	spilled := 0
	for round := range *stuckRounds {
		c.settle()
		holders := cl.holders("acme")
		left, gone := holders[2], holders[:2]
		if round%3 == 2 { // a follower with a part of the write
			left, gone = holders[0], holders[1:]
		}
		var others []string
		for db := range counts {
			at := cl.holders(db)
			if slices.Contains(at, left) &&
				!(slices.Contains(at, gone[0]) && slices.Contains(at, gone[1])) {
				others = append(others, db)
			}
		}
		if len(others) == 0 {
			t.Fatal("no other database has a replica on ", left.name)
		}
		goOn := func() { // with more than the log holds
			for i := range 40 {
				db := others[i%len(others)]
				counts[db]++
				cl.at(left).persist(db, fmt.Sprint(counts[db]),
					"UPDATE t SET x = x + 1, pad = randomblob(500000)")
			}
		}
		key, write := fmt.Sprint("round-", round), fmt.Sprintf(`INSERT INTO big
			WITH n(i) AS (VALUES (1) UNION SELECT i + 1 FROM n LIMIT 200)
			SELECT %d, randomblob(100000) FROM n`, round)
		cl.persist("acme", key+"-room", fmt.Sprint("DELETE FROM big WHERE round < ", round-1))
		var writer sync.WaitGroup
		var first *call
		c.signal(syscall.SIGSTOP, gone[0])
		cl.at(left).persist("acme", key+"-last", "UPDATE t SET x = x + 1") // on two disks only
		if left == holders[2] {
			c.signal(syscall.SIGSTOP, gone[1])
		}
		writer.Go(func() { first, _ = cl.at(holders[2]).run("acme", key, write) })
		time.Sleep(time.Duration(s.rand.IntN(200)) * time.Millisecond)
		c.signal(syscall.SIGSTOP, gone[1])
		time.Sleep(time.Second)
		goOn()
		if files, _ := filepath.Glob(filepath.Join(left.data(), "log", "spill-*")); len(files) > 0 {
			spilled++
		}
		if failures[round%len(failures)](left); round%len(failures) < len(failures)-1 {
			c.start(left)
		}
		goOn()
		if s.rand.IntN(2) == 0 { // so that the node that was left is the only one that can lead
			c.kill(gone...)
			c.start(gone[0])
			cl.at(left).persist("acme", "", "SELECT 1")
			c.start(gone[1])
		}
		c.signal(syscall.SIGCONT, gone...)
		writer.Wait()
		if x := cl.persist("acme", "", "SELECT x FROM t"); number(x[0][0]) != int64(round+2) {
			t.Fatalf("VIOLATION %d acknowledged increments of 1 give %v", round+1, x)
		}

		count := fmt.Sprint("SELECT count(*) FROM big WHERE round = ", round)
		got := fmt.Sprint(cl.persist("acme", "", count))
		if got != "[[{200}]]" && (got != "[[{0}]]" || first.Outcome == ok) ||
			got != "[[{0}]]" && first.Outcome == refused {
			t.Fatalf("VIOLATION the write got %.200s, and left %s rows", first.Received, got)
		}
		t.Logf("round %d: the write was %s, and left %s", round, first.Outcome, got)
		cl.persist("acme", key, write)
		cl.expect(t, "acme", count, "[[{200}]]")
	}
	t.Logf("%d of %d writes were seen in a spill file", spilled, *stuckRounds)
	c.settle()
	for db, count := range counts {
		cl.expect(t, db, "SELECT x FROM t", fmt.Sprintf("[[{%d}]]", count))
	}
	c.await("the spill files to go", func() bool {
		files, _ := filepath.Glob(filepath.Join(dir, "disks", "*", "data", "log", "spill-*"))
		return len(files) == 0
	})
	l.awaitRest()
	listed := l.list()
	c.terminate(c.nodes()...)
	for _, v := range checkFiles(listed, c.replicaFiles()) {
		t.Error("VIOLATION ", v)
	}
}

// persist repeats a read, or a write with its key, until it succeeds.
func (cl *client) persist(db, key, sql string) (rows [][]value) {
	cl.cluster.t.Helper()
	cl.cluster.await(db+" to run "+sql, func() bool {
		var c *call
		c, rows = cl.run(db, key, sql)
		return c.Outcome == ok
	})
	return rows
}
