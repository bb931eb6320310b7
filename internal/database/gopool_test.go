package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stock"
)

func TestNoWriteCommitsThatGosPoolHasPartedFromItsBegin(t *testing.T) {
	write := Call{Body: stock.GoDriver.Sign(body("", insertTwo))}
	begin := func(t *testing.T, timeout time.Duration) (*fakeHost, *client) {
		h := withTable(t, Options{TransactionTimeout: timeout})
		c := h.client()
		c.expectFrom(stock.GoDriver, "ok", "BEGIN")
		return h, c
	}
	refused := func(t *testing.T, reply Reply) {
		t.Helper()
		if reply.Status != NotApplied {
			t.Errorf("the write got %v %s", reply.Status, reply.Body)
		}
	}
	t.Run("another goroutine takes the connection", func(t *testing.T) {
		h, c := begin(t, time.Minute)
		waiting := h.submit(write)
		c.expectFrom(stock.GoDriver, "ok", closeStream)
		refused(t, <-waiting)
		refused(t, <-h.submit(write))
		h.client().check(h.submit(Call{Token: auth.Identity{Digest: 7}, Body: stock.GoDriver.Sign(body("", "DELETE FROM t"))}), "ok")
		h.client().expectFrom(stock.GoDriver, "OUTCOME_UNKNOWN", "ROLLBACK")
		h.client().check(h.submit(write), "ok")
	})
	t.Run("it is a BeginTx that was cancelled", func(t *testing.T) {
		h, _ := begin(t, time.Second)
		if reply := <-h.submit(write); reply.Message == stock.MeantForBareBegin {
			t.Error("a sound write was refused")
		}
	})
	t.Run("it is a sql.Tx", func(t *testing.T) {
		h, c := begin(t, time.Minute)
		waiting := h.submit(write)
		c.expectFrom(stock.GoDriver, "ok", "COMMIT")
		c.expectFrom(stock.GoDriver, "ok", closeStream)
		h.client().check(waiting, "ok")
	})
}
