package backup

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

// interrupt gives some commands up while their leader waits for the bucket, and then lets it go on with them.
func (s *site) interrupt(commands ...string) {
	s.t.Helper()
	s.bucket.Set(storetest.Hung)
	defer s.bucket.Set(storetest.None)
	for _, command := range commands {
		s.want(4, "", command+" --max-time 1s")
	}
}

func (s *site) awaitNoRestores() {
	s.t.Helper()
	s.Eventually("no restore is running", func() error {
		if files, _ := filepath.Glob(filepath.Join(s.node().Dir, "tmp", "restore-*")); len(files) > 0 {
			return fmt.Errorf("it has %v", files)
		}
		return nil
	})
}

func TestAResumedUndoOfAMigrationCanBeTakenBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	s.want(0, "", "migrate", s.migration("002_drafts", "DELETE FROM t"))
	s.exec("acme", insert, insert, insert)
	s.want(0, "", "migrate --withdraw 002_drafts")
	s.awaitSaved()

	const undo = "db restore --all --before-migration 002_drafts"
	s.interrupt(undo, undo)
	s.want(0, "", undo)
	s.awaitNoRestores()
	s.wantRows("acme", 1)
	s.want(0, "Restored 1 database", undo+" --undo")
	s.wantRows("acme", 3)
}

func TestAnInterruptedRestoreDoesNotOvertakeItsCorrection(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.exec("acme", insert)
	s.start()
	right := s.bookmark("acme")
	for range 3 { // so that this state takes longer to fetch
		s.exec("acme", "INSERT INTO t (pad) VALUES (randomblob(10 << 20))")
	}
	s.awaitSaved()
	s.interrupt("db restore acme --at " + s.bookmark("acme"))
	s.want(0, "Restored acme", "db restore acme --at", right)
	s.exec("acme", insert)
	s.awaitNoRestores()
	s.wantRows("acme", 2)
}

func TestAnInterruptedRestoreIsNotTakenToHaveItsMigrations(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	before, dir := s.bookmark("acme"), s.migration("002_row", insert)
	s.want(0, "", "migrate", dir)
	s.exec("acme", insert)
	s.awaitSaved()
	var interrupted time.Time
	s.Eventually("it is restored and migrated", func() error {
		rows := s.exec("acme", "SELECT count(*) FROM t")[0][0].(int64)
		if rows == 2 && time.Since(interrupted) > 20*time.Second { // a slow leader drops the order
			s.interrupt("db restore acme --migrate --at " + before)
			interrupted = time.Now()
		}
		if rows != 1 {
			code, out := s.try("migrate", dir)
			return fmt.Errorf("it has %d rows, and migrate exits with %d: %s", rows, code, out)
		}
		return nil
	})
}

func TestAnUndeletedCanaryCanUndoItsMigration(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	s.want(0, "", "migrate --hold acme")
	s.want(3, "", "migrate --detach --only acme", s.migration("002_drafts", "DELETE FROM t"))
	s.want(0, "", "db delete acme --yes")
	s.Eventually("it is released", func() error { return s.node().Admin("DELETE", "/v1/databases/acme/hold", nil, nil) })
	s.want(0, "", "db undelete acme --migrate")
	s.wantRows("acme", 0)
	s.want(0, "", "migrate --withdraw 002_drafts")
	s.exec("acme", insert, insert)
	const undo = "db restore acme --before-migration 002_drafts"
	s.want(0, "Restored acme", undo)
	s.wantRows("acme", 1)
	s.want(0, "does not have", undo)
	s.want(0, "", undo+" --undo")
	s.wantRows("acme", 2)
}
