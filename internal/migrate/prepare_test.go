package migrate

import (
	"context"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A firstWrite runs a function when a file first grows.
type firstWrite func()

func (f firstWrite) Write(p []byte) (int, error) { f(); return len(p), nil }

func TestAFileStartsNoMigrationOnceThatIsWithdrawnOrItsNameHeld(t *testing.T) {
	for how, want := range map[string]int{"withdrawn": 1, "held": 1, "left": 2} {
		f := startFleet(t)
		must(0, f.submit("1", table))
		must(0, f.submit("2", insert))
		f.work()
		file := must(disk.NewTemp(t.TempDir()))
		defer file.Close()
		meanwhile := sync.OnceFunc(func() {
			switch how {
			case "withdrawn":
				must(0, f.Withdraw(t.Context(), "2"))
			case "held":
				must(0, f.Hold(t.Context(), "acme", ""))
			}
		})
		must(0, f.Prepare(t.Context(), "acme", func() (*disk.Temp, error) { return file, nil }, firstWrite(meanwhile), ""))
		must(0, database.EditImport(file, func(conn *sqlite.Conn) error {
			if had := must(ledgerOf(conn)); len(had) != want {
				t.Errorf("%s during the first: it has had %v", how, had)
			}
			return nil
		}))
	}
}

func TestAMigrationInAFileHasItsLimitOfTime(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	must(0, f.submit("1", "CREATE TABLE t AS WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT 1 FROM c) SELECT count(*) FROM c"))
	f.work()
	file := must(disk.NewTemp(t.TempDir()))
	defer file.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	runtime.LockOSThread() // the limit is on the thread's CPU time
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	if err := f.Prepare(ctx, "acme", func() (*disk.Temp, error) { return file, nil }, io.Discard, ""); err != nil {
		t.Errorf("it is to be created all the same: %v", err)
	}
	must(0, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	worked := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	if limit := database.DefaultMaxCallTime; worked < limit/2 || worked > 3*limit {
		t.Errorf("it has worked for %v, with a limit of %v", worked, limit)
	}
}
