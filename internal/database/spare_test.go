package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestAnOpenTransactionIsNotChargedForItsPeak(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	h := newFake(t, Options{
		pool: &sqlite.Pool{Size: 1 << 30, Node: node}, TransactionTimeout: time.Hour, MaxCallTime: time.Hour,
	})
	h.pool = pages.NewPool(disk.NewMem(nil), pages.Options{Node: node})
	h.expect("ok", "CREATE TABLE bulk(b)")
	a := h.client()
	a.expect("ok ok 30000000", "BEGIN IMMEDIATE", megabytes(5), "SELECT length(randomblob(30000000))")
	if lent := node.Entries()[0]; lent < 4<<20 || lent > 20<<20 {
		t.Errorf("a transaction of 5 MB has borrowed %d bytes", lent)
	}
	a.expect("ok", "COMMIT")
	h.await("all is repaid", func() bool { return node.Entries()[0] == 0 })
}
