package database

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func (h *fakeHost) fillDisk() { h.set(func() { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true }) }

func (h *fakeHost) takes(sql string) bool {
	c := h.client()
	return c.read(c.send(sql)) == "ok"
}

func TestAFullDiskTakesNoCommitFromTheFeed(t *testing.T) {
	needFullBuild(t)
	h, f := withFeed(t, Options{}, feedOn, feedTable+`; CREATE VIRTUAL TABLE words USING fts5(a); INSERT INTO words VALUES ('a');
		CREATE TRIGGER r AFTER UPDATE ON t BEGIN REPLACE INTO words(rowid, a) VALUES (1, 'a'); END;`+
		counted+"INSERT INTO t SELECT i, printf('%0100d', 0) FROM n LIMIT 2000")
	h.fillDisk()
	taken := 0
	for id := 1; id <= 100; id++ {
		for _, sql := range []string{"UPDATE t SET a = printf('%%0100d', 1) WHERE id = %d", "REPLACE INTO t VALUES (%d, printf('%%0100d', 2))"} {
			if h.takes(fmt.Sprintf(sql, id)) {
				taken++
			}
		}
	}
	if got := summaryOf(f.all(1000)); strings.Count(got, "}>{") != taken || strings.Contains(got, "!") || taken == 200 {
		t.Errorf("%d writes were taken, and the feed has %.300s", taken, got)
	}
	for id := 1; id < 2000; id += 4 { // which frees no page
		h.expect("ok", fmt.Sprint("DELETE FROM t WHERE id = ", id))
		if got := summaryOf(f.all(10)); got != "reset!" && !strings.HasSuffix(got, ">null") {
			t.Fatalf("a deletion gives %q", got)
		}
	}
	h.expect("ok", "DELETE FROM t") // whose rows would fill the pages that it frees
	f.expect("reset!")
	if got := summaryOf((&follower{h: h, group: 1}).all(1000)); strings.Count(got, "}>{") != taken {
		t.Errorf("the deletions have left %.300s", got)
	}
}

func withFleetFeed(t *testing.T) (h *fakeHost, f *follower, set func(feed.Setting)) {
	var fleet atomic.Pointer[feed.Setting]
	fleet.Store(new(feed.Setting))
	h = newFake(t, Options{FleetFeed: fleet.Load})
	h.mustOrder(1, feed.Order{})
	h.expect("ok ok", feedTable, "INSERT INTO t VALUES (1, 1), (2, 2)")
	return h, &follower{h: h, group: 1}, func(s feed.Setting) { fleet.Store(&s) }
}

func TestAFeedThatCannotStartOnAFullDiskLetsOnlyDeletionsPass(t *testing.T) {
	h, _, set := withFleetFeed(t)
	set(feed.Setting{On: true, Keep: time.Hour, Edition: 1})
	if h.fillDisk(); h.takes("UPDATE t SET a = 0") || !h.takes("DELETE FROM t WHERE id = 1") {
		t.Error("an update is in no feed, or a deletion is refused")
	}
}

func TestAnotherKeepTakesNoWrite(t *testing.T) {
	h, f, set := withFleetFeed(t)
	set(feed.Setting{On: true, Keep: time.Hour, Edition: 1})
	h.expect("ok", "DELETE FROM t WHERE id = 1")
	set(feed.Setting{On: true, Keep: 3 * time.Hour, Edition: 2})
	h.set(func() { h.writeErr = multiraft.ErrDiskFull })
	f.ahead = 2 * time.Hour
	f.expect("on!; t{id:1} {id:1,a:1}>null")
}

func TestADatabaseThatSleepsThroughOffLosesItsFeed(t *testing.T) {
	for _, wake := range []feed.Order{{}, {Set: &feedOn}} {
		h, f, set := withFleetFeed(t)
		set(feed.Setting{On: true, Keep: time.Hour, Edition: 1})
		h.expect("ok", "DELETE FROM t")
		if set(feed.Setting{Edition: 2}); wake.Set == nil {
			set(feed.Setting{On: true, Keep: time.Hour, Edition: 3, Cleared: 2})
		}
		h.mustOrder(1, wake)
		f.expect("trimmed!; off!; on!")
		h.expect("ok", "INSERT INTO t VALUES (1, 1)")
		h.mustOrder(1, wake)
		f.expect("t{id:1} null>{id:1,a:1}")
	}
}

func TestALackOfMemoryRefusesAWriteThatItWouldLeaveOutOfTheFeed(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	h, f := withFeed(t, Options{pool: &sqlite.Pool{Size: 1 << 30, Node: node}}, feedOn,
		feedTable+";"+counted+"INSERT INTO t SELECT i, 0 FROM n LIMIT 100000")
	node.Book(700 << 20)
	h.expect("not_applied", "UPDATE t SET a = 1")
	f.expect("")
	node.Book(-700 << 20)
	h.expect("ok", "UPDATE t SET a = 1")
	if commits := f.all(10); len(commits) != 1 || len(commits[0].Changes) != 100000 {
		t.Errorf("the feed has %.100s", summaryOf(commits))
	}
}

func TestNullsCountAsLittleAsTheyTakeInAnEntry(t *testing.T) {
	columns := "a"
	for i := range 400 {
		columns += fmt.Sprint(", c", i)
	}
	h, f := withFeed(t, Options{}, feedOn, "CREATE TABLE t("+columns+");"+counted+"INSERT INTO t(a) SELECT 0 FROM n LIMIT 10000")
	h.expect("ok", "UPDATE t SET a = 1")
	if commits := f.all(10); len(commits) != 1 || len(commits[0].Changes) != 10000 {
		t.Errorf("the feed has %.100s", summaryOf(commits))
	}
}

func TestThePagesThatAFeedFreesAreNotTheTenants(t *testing.T) {
	const limit, row = 2 << 20, 100_000
	h, _ := withFeed(t, Options{}, feedOn, feedTable)
	h.set(func() { h.settings.MaxSize = limit })
	stored := 0
	for range 100 {
		if h.takes(fmt.Sprintf("INSERT INTO t(a) VALUES (randomblob(%d))", row)) {
			stored += row
		}
	}
	if stored < limit-2*row || stored > limit*5/4 {
		t.Errorf("the tenant has stored %d bytes", stored)
	}
	h.expect("ok ok", "DELETE FROM t WHERE id < 9", "INSERT INTO t(a) VALUES (1)")
}

func TestAReaderSkipsALargeExpiredFeedInFewCalls(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	h.expect("ok", sequence(strings.Repeat("REPLACE INTO t VALUES (1, randomblob(10000));", 600)))
	cutoff, calls := time.Now(), 0
	h.expect("ok", "INSERT INTO t VALUES (2, 2)")
	source := feed.Source{Group: 1, Now: cutoff.Add(feedOn.Keep), Query: func(stmts ...hrana.Statement) ([]hrana.Result, error) {
		calls++
		return h.steps(Call{System: true, ReadOnly: true, FeedOrder: feed.Reading}, stmts...)
	}}
	page, err := source.Read(f.position(), 10)
	if err != nil || calls > 4 || page.Entries[0].Cursor.Seq != 601 {
		t.Errorf("after %d calls it is at %+v: %v", calls, page.Next, err)
	}
}

func TestWrongClocksNeitherKeepNorDropOtherEntries(t *testing.T) {
	var ahead atomic.Int64
	var doubted atomic.Bool
	clock := func() (time.Time, bool) { return time.Now().Add(time.Duration(ahead.Load())), !doubted.Load() }
	h, f := withFeed(t, Options{FeedClock: clock}, feedOn, feedTable)
	insert := func(id int, in time.Duration, inDoubt bool) {
		ahead.Store(int64(in))
		doubted.Store(inDoubt)
		h.expect("ok", fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", id))
	}
	insert(1, 0, false)
	insert(2, 1000*time.Hour, true)
	insert(3, 0, false)
	if commits := new(*f).all(10); len(commits) != 3 {
		t.Errorf("a clock in doubt has left %s", summaryOf(commits))
	}
	f.ahead = 2 * time.Hour
	f.expect("trimmed!")
	insert(4, 2*time.Hour, false)
	h.expect("1", "SELECT count(*) FROM "+feed.TableName+" WHERE id > 0")
}

func TestTheFeedTellsOfALargeTableThatIsEmptiedUnseen(t *testing.T) {
	const fill = counted + "INSERT INTO large SELECT i FROM n LIMIT 260000"
	emptied := func(tables ...string) (*fakeHost, *follower) {
		s := feedOn
		s.Tables = tables
		h, f := withFeed(t, Options{}, s, feedTable+"; CREATE TABLE large(id INTEGER PRIMARY KEY);"+fill)
		h.expect("ok ok 260000 ok ok", "BEGIN", "DELETE FROM large", "SELECT changes()", "INSERT INTO t VALUES (1, 1)", "COMMIT")
		return h, f
	}
	_, f := emptied()
	f.expect("reset!")
	h, f := emptied("t")
	f.expect("t{id:1} null>{id:1,a:1}")

	h.expect("ok", sequence(fill+"; CREATE TRIGGER r AFTER DELETE ON large WHEN old.id = 7 BEGIN DELETE FROM t; END"))
	h.expect("ok", "DELETE FROM large")
	f.expect("schema; t{id:1} {id:1,a:1}>null")

	h.expect("ok", sequence(fill+`; DROP TRIGGER r; CREATE TABLE child(id REFERENCES large ON DELETE CASCADE); INSERT INTO child VALUES (7);
		CREATE TRIGGER r AFTER DELETE ON child BEGIN DELETE FROM t; END; INSERT INTO t VALUES (2, 2)`))
	f.all(10)
	h.expect("ok", "DELETE FROM large")
	f.expect("t{id:2} {id:2,a:2}>null")
}
