package database

import (
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestAFilesWaitForTheProcessorIsOffItsClock(t *testing.T) {
	f, err := disk.NewTemp(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := EditImport(f, func(conn *sqlite.Conn) (err error) {
		interruptAfter(500*time.Millisecond, conn, func(conn *sqlite.Conn) {
			wait := sync.OnceFunc(func() { time.Sleep(time.Second) })
			err = conn.Query("WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 5000) SELECT n FROM c",
				nil, func(*sqlite.Stmt) { wait() })
		})
		return err
	}); err != nil {
		t.Error(err)
	}
}
