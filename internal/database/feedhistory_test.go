package database

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
)

func TestTheActorIsWhoeverHasWritten(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	for want, byBob := range map[string]string{"ann": "SELECT 1 WHERE 0", "ann, bob": "INSERT INTO t(a) VALUES (2)"} {
		c := &client{h: h, call: Call{Actor: "ann"}}
		c.read(c.send("BEGIN", "INSERT INTO t(a) VALUES (1)"))
		c.call.Actor = "bob"
		c.read(c.send(byBob, "COMMIT"))
		if commits := f.all(10); len(commits) != 1 || commits[0].Actor != want {
			t.Errorf("the feed has %+v, and no commit by %s", commits, want)
		}
	}
}

func TestANamesakesReaderGetsAllThatItsFeedKeeps(t *testing.T) {
	h, _ := withFeed(t, Options{}, feedOn, feedTable)
	h.expect("ok", "INSERT INTO t VALUES (1, 'before')")
	h.install(2, h.export()) // as an undelete does
	f := &follower{h: h, group: 2, cursor: feed.Cursor{Group: 7}.Text("acme")}
	f.expect("replaced!; on!; t{id:1} null>{id:1,a:before}; recovered!")
}

// A reverter commits, and takes commits back.
type reverter struct {
	*testing.T
	h *fakeHost
	f *follower
}

func withReverter(t *testing.T, schema string) reverter {
	h, f := withFeed(t, Options{}, feedOn, schema)
	return reverter{t, h, f}
}

func (r reverter) commit(sql string) *feed.Cursor {
	r.h.expect("ok", sequence("BEGIN;"+sql+"; COMMIT"))
	r.f.all(100)
	return new(r.f.position())
}

// revert takes "" for no refusal.
func (r reverter) revert(c *feed.Cursor, refusal string) {
	r.Helper()
	if err := r.h.order(1, feed.Order{Revert: c}); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		r.Errorf("the revert of number %d gives %v, and not %q", c.Seq, err, refusal)
	}
}

func TestARefusedRevertsAdviceWorks(t *testing.T) {
	r := withReverter(t, feedTable+"; INSERT INTO t VALUES (1, 0)")
	first, second, third := r.commit("UPDATE t SET a = 1"), r.commit("UPDATE t SET a = 2"), r.commit("UPDATE t SET a = 3")
	r.revert(first, "number 4")
	r.revert(third, "")
	r.revert(first, "number 3")
	r.revert(second, "")
	r.revert(first, "")
	r.h.expect("0", "SELECT a FROM t")
	r.commit("UPDATE t SET a = 1") // on purpose
	r.revert(first, "back already")
}

func TestARevertKnowsARowByItsPrimaryKey(t *testing.T) {
	r := withReverter(t, `CREATE TABLE t(id TEXT PRIMARY KEY, a); CREATE TABLE bare(a); INSERT INTO bare VALUES (1);
		INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 3)`)
	const all = "SELECT group_concat(rowid || id || a, ' ' ORDER BY rowid) FROM t"
	update, deletion := r.commit("UPDATE t SET a = 0 WHERE id = 'b'"), r.commit("DELETE FROM t WHERE id > 'a'")
	r.commit("INSERT INTO t VALUES ('d', 4)")
	r.revert(deletion, "")
	r.h.expect("1a1 2d4 3c3 4b0", all)
	r.revert(update, "")
	r.h.expect("1a1 2d4 3c3 4b2", all)

	deletion = r.commit("DELETE FROM bare")
	r.commit("INSERT INTO bare VALUES (2)")
	r.revert(deletion, "a new row")
}

func TestTheRowsThatARepairChangesAreInTheFeed(t *testing.T) {
	needFullBuild(t)
	file, err := os.ReadFile("../sqlite/testdata/by-3.55.0.db")
	if err != nil {
		t.Fatal(err)
	}
	h := newFake(t, Options{FleetFeed: func() *feed.Setting { return &feed.Setting{On: true, Keep: time.Hour, Edition: 1} }})
	h.install(1, file)
	h.expect("ok", integrity)
	commits := (&follower{h: h, group: 1}).all(10)
	if last := commits[len(commits)-1]; last.Actor != ownActor || len(last.Changes) == 0 && last.Event != "reset" {
		t.Errorf("the feed has %s", summaryOf(commits))
	}
}
