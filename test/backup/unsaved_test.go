package backup

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// restart ends every node in some way, and starts it again.
func (s *site) restart(end func(...*harness.Node)) {
	end(s.Nodes...)
	for _, n := range s.Nodes {
		n.Start()
	}
	s.WaitReady()
}

func (s *site) stopAndLoseSpools(nodes ...*harness.Node) {
	harness.Stop(nodes...)
	for _, n := range nodes {
		s.must(os.RemoveAll(filepath.Join(n.Dir, "tmp", "spool")))
	}
}

// The database is deleted, so that no log is left to mend it from.
func TestRestartsDuringAnOutageLoseNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Cut)
	for range 3 {
		s.awaitState("behind")
		s.exec("acme", insert)
		s.restart(harness.Stop)
	}
	s.awaitState("behind")
	s.must(s.node().Delete("acme"))
	spooled := storetest.Files(t, filepath.Join(s.Nodes[0].Dir, "tmp", "spool"), "-0000000001-")
	s.must(os.WriteFile(strings.Replace(spooled[0], "-0000000001-", "-0000000009-", 1), []byte("torn by a crash"), 0o600))
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.want(0, "Undeleted", "db undelete acme")
	s.wantRows("acme", 3)
	s.want(0, "Backup is ok", "backup verify")
}

func TestUnsavedChangesThatUndoEachOther(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.exec("acme", "INSERT INTO t VALUES (1, 'b')")
	s.start()
	setAndClear := func(end func(...*harness.Node)) (between string) {
		s.exec("acme", "UPDATE t SET pad = 'a'")
		s.bookmark("acme")
		s.bucket.Set(storetest.Cut)
		s.exec("acme", "UPDATE t SET pad = 'c'")
		between = now()
		s.exec("acme", "UPDATE t SET pad = 'a'")
		s.restart(end)
		s.bucket.Set(storetest.None)
		s.exec("acme", "UPDATE t SET pad = 'b'")
		return between
	}
	at := setAndClear(harness.Kill)
	s.awaitSaved()
	s.want(0, "", "db fork acme mended --at", at)
	if got := s.exec("mended", "SELECT pad FROM t")[0][0]; got != "c" {
		t.Errorf("the fork has %v", got)
	}
	at = setAndClear(s.stopAndLoseSpools) // which may free the log
	if s.await("level", func(st status) bool { return st.Gaps > 0 || st.State == "ok" && st.Lag < 1 }).Gaps > 0 {
		s.want(1, "NOT_RESTORABLE", "db fork acme stopped --at", at)
	} else if s.want(0, "", "db fork acme stopped --at", at); s.exec("stopped", "SELECT pad FROM t")[0][0] != "c" {
		t.Error("the fork has another state")
	}
}

func TestAnUndeleteIsNeverShortUnasked(t *testing.T) {
	for name, purged := range map[string]bool{"its copy is kept": false, "its copy is purged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1)
			s.create("acme")
			s.start()
			saved := s.bookmark("acme")
			s.bucket.Set(storetest.Cut)
			s.exec("acme", insert)
			s.restart(s.stopAndLoseSpools)
			s.must(s.node().Delete("acme"))
			if s.restart(harness.Kill); purged {
				s.purgeAll()
			}
			s.bucket.Set(storetest.None)
			s.awaitSaved()
			if !purged {
				s.wantExport("acme", 1)
				s.want(0, "Undeleted", "db undelete acme")
				s.wantRows("acme", 1)
				if left := s.setAside(); len(left) > 0 {
					t.Errorf("it is saved, and still kept: %v", left)
				}
				return
			}
			s.want(1, "the last that it has is "+saved, "db undelete acme")
			if rows, refusal := s.export("acme"); !strings.Contains(refusal, "was deleted") {
				t.Errorf("the export has %d rows of 1: %s", rows, refusal)
			}
			s.want(0, "Undeleted", "db undelete acme --at", saved)
		})
	}
}

// Their followers soon checkpoint databases that have fallen idle.
func TestAKillLeavesNoGapInDatabasesThatWereWrittenOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	names := strings.Fields("a b c d e f g h i")
	s.create(names...)
	s.start()
	for _, name := range names {
		s.exec(name, insert)
		s.bookmark(name) // so that the next pack is five seconds away
	}
	for _, name := range names {
		s.exec(name, insert)
	}
	s.Nodes[0].Kill()
	time.Sleep(6 * time.Second) // in which no status makes the savers look sooner
	if st := s.await("level", func(st status) bool { return st.Gaps > 0 || st.State == "ok" && st.Lag < 5 }); st.Gaps > 0 {
		t.Fatalf("%+v", st)
	}
}

func TestAStopDuringAnOutageGivesUpNoHistory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Cut)
	s.exec("acme", insert)
	at := now()
	s.exec("acme", "DELETE FROM t")
	other := storetest.Start(t)
	s.want(1, "--discard-unsaved", "backup stop")
	s.want(1, "--discard-unsaved", "backup start", other.URL)
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.want(0, "Saving to", "backup start", other.URL)
	s.wantExport("acme", 1, "--at", at)

	other.Set(storetest.Cut)
	s.exec("acme", insert)
	s.want(0, "Backup is off", "backup stop --discard-unsaved")
}

func TestAStopDuringAnOutageGivesUpNoDeadNodesSpool(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Cut)
	s.exec("acme", insert)
	var db struct{ Leader string }
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme", nil, &db))
	s.want(1, "--discard-unsaved", "backup stop") // after which only the leader's spool has anything
	s.Node(db.Leader).Kill()
	s.Eventually("it is refused", func() error {
		code, out := s.try("backup stop")
		if code == 0 {
			t.Fatal(out)
		} else if !strings.Contains(out, "--discard-unsaved") {
			return errors.New(out)
		}
		return nil
	})
}

func TestAStopWithAFullBucketGivesUpNoDeadNodesSpool(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Full)
	s.exec("acme", insert)
	var db struct{ Leader string }
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme", nil, &db))
	s.awaitOutput("the store refuses", "backup status")
	s.Node(db.Leader).Kill()
	s.awaitOutput("the store refuses", "backup status") // says the new leader, whose spool is empty
	s.awaitOutput("--discard-unsaved", "backup stop")
	s.bucket.Set(storetest.None)
	s.awaitOutput("Backup is off", "backup stop")
}

func TestAStopGivesUpNoDatabaseThatWasNeverSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	s.bucket.Set(storetest.Full)
	s.must(s.node().Create("acme", nil)) // which puts nothing into a spool
	s.want(1, "--discard-unsaved", "backup stop")
	s.bucket.Set(storetest.None)
	s.awaitOutput("Backup is off", "backup stop")
	s.want(0, "", "backup export acme", filepath.Join(t.TempDir(), "acme.db"), "--from", s.bucket.URL)
}
