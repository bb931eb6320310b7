package database

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestAFullDiskRunsOnlyCallsThatMayFit(t *testing.T) {
	insert := func(size int) string { return fmt.Sprintf("INSERT INTO t VALUES (zeroblob(%d))", size) }
	h := withTable(t, Options{})
	h.expect("ok ok", insert(50_000), "INSERT INTO t VALUES ('a')")
	h.set(func() { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true })
	h.m.retrials.paidUntil.Store(math.MaxInt64 / 2) // other databases have had them all

	h.expect("not_applied", insert(45_000))
	h.expect("not_applied", insert(1)) // it would have fitted, had it run
	h.expect("ok", "UPDATE t SET a = 'b' WHERE a = 'a'")
	h.expect("not_applied", insert(1))
	h.expect("3", "SELECT count(*) FROM t")

	h.expect("not_applied", "UPDATE t SET a = '"+strings.Repeat("c", 9000)+"' WHERE a = 'b'")
	h.expect("ok", "UPDATE t SET a = 'c' WHERE a = 'b'") // it is far smaller

	h.expect("ok", "DELETE FROM t WHERE length(a) > 100")
	h.expect("ok", insert(40_000)) // into the pages that have been freed
	h.expect("not_applied", insert(45_000))

	h.m.retrials.paidUntil.Store(0)
	h.expect("ok", insert(1))
	h.expect("not_applied", insert(45_000))
	h.m.retrials.paidUntil.Store(math.MaxInt64 / 2)
	h.set(func() { h.writeErr = nil })
	h.expect("ok", insert(45_000))
}

func TestAFullDiskTakesADeletionThatFitsAfterOneThatDidNot(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("ok ok ok", "INSERT INTO t VALUES (2), (3)", "CREATE TABLE kept(a)",
		"CREATE TRIGGER keep AFTER DELETE ON t WHEN old.a = 1 BEGIN INSERT INTO kept VALUES (zeroblob(50000)); END")
	h.set(func() { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true })
	h.m.retrials.paidUntil.Store(math.MaxInt64 / 2) // other databases have had them all

	h.expect("ok", "DELETE FROM t WHERE a = 3")
	h.expect("not_applied", "DELETE FROM t WHERE a = 1")
	var broken error
	c := h.client()
	if got := c.read(c.send("DELETE FROM t WHERE a = 2")); got != "ok" {
		broken = fmt.Errorf("a deletion that fits got %s", got)
	}
	knownbug.Expect(t, "deletion-that-fits-is-refused-untried", broken)
	h.m.retrials.paidUntil.Store(0)
	h.expect("ok", "DELETE FROM t WHERE a = 2")
}

func TestRetrialsKeepTheirPace(t *testing.T) {
	var r retrials
	taken := 0
	for now := time.Hour; now < time.Hour+time.Second; now += time.Millisecond {
		if r.take(now) {
			taken++
		}
	}
	if want := int(time.Second/retrialGap) + retrialBurst - 1; taken != want {
		t.Errorf("%d in a second, not %d", taken, want)
	}
}
