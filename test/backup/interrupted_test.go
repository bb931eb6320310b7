package backup

import (
	"fmt"
	"path/filepath"
	"testing"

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
