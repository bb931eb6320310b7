package database

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestSpooledRowsCountAsReturned(t *testing.T) {
	space := sqlite.NewTempSpace(func() int64 { return 1 << 30 })
	h := withTable(t, Options{MaxResultSize: 16 << 10, TempSpace: space, MayStage: func() bool { return true }})
	sql := quote(counted + "SELECT randomblob(100) FROM n LIMIT 2000")
	for range 2 { // the second finds its statement cached
		reply := <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":` + sql + `}}]}}`)})
		if reply.Bill.RowsReturned != 2000 {
			t.Errorf("it counts as %+v", reply.Bill)
		}
	}
}
