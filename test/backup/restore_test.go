package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// keyed adds a row to acme under an idempotency key.
func (s *site) keyed(key string, more ...string) error { return s.keyedAt("acme", key, more...) }

func (s *site) keyedAt(name, key string, more ...string) error {
	client := s.node().Client
	client.Key = key
	var err error
	s.Eventually("the call is taken", func() error {
		if _, err = client.Exec(name, append(more, insert)...); harness.Code(err) == "NOT_APPLIED" { // as on a starved machine
			return err
		}
		return nil
	})
	return err
}

func TestARestoreKeepsTokensAndKeysAndCanBeUndone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.must(s.keyed("kept"))
	token, before := s.token("acme"), now()
	s.must(s.keyed("undone"))
	s.must(s.keyed("large", "CREATE TABLE later AS SELECT randomblob(1 << 20)"))

	s.want(1, "REFUSED", "db restore acme")
	s.want(1, "REFUSED", "db undelete acme --at", before)
	s.want(1, "nothing to undo", "db restore acme --undo")
	s.want(1, "NOT_RESTORABLE", "db restore acme --at 2001-01-01T00:00:00Z")
	s.want(0, "Would restore", "db restore acme --dry-run --at", before)
	s.wantRows("acme", 3)
	s.want(0, "Restored acme", "db restore acme --at", before)
	s.wantRows("acme", 1)
	s.wantAccess("acme", token, true)
	s.must(s.keyed("kept"))
	if err := s.keyed("undone"); err == nil || !strings.Contains(err.Error(), "restored") {
		t.Errorf("the repeat of a call that was undone: %v", err)
	}
	s.exec("acme", insert)
	s.want(0, "restored to that state already", "db restore acme --at", before)
	s.wantRows("acme", 2)

	for _, text := range []string{"Restored acme", "undone already"} {
		s.want(0, text, "db restore acme --undo")
		s.wantRows("acme", 3)
	}
	s.want(0, "Restored acme", "db restore acme --at", before)
	s.exec("acme", insert)
	s.bucket.Set(storetest.Full)
	s.exec("acme", insert)
	s.want(1, "could not be undone", "db restore acme --again --at", before)
	s.wantRows("acme", 3)
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.want(0, "Restored acme", "db restore acme --again --at", before)
	s.must(s.node().Verify("acme"))
	s.awaitSaved()
	s.wantExport("acme", 1)

	s.must(s.node().Delete("acme"))
	s.create("acme")
	s.awaitSaved()
	s.want(1, "another database had the name", "db restore acme --at", before)
}

func TestAMigrationIsUndoneAcrossTheFleet(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	names := []string{"a", "b", "c", "held"}
	s.create(names...)
	s.start()
	for _, name := range names {
		s.exec(name, insert, insert)
	}
	s.want(0, "", "migrate --hold held")
	s.want(3, "", "migrate", s.migration("002_drafts", "DELETE FROM t"))
	s.exec("a", insert)
	s.want(0, "", "db fork held newcomer --migrate")

	const undo = "db restore --before-migration 002_drafts "
	s.want(1, "not found", "db restore a --before-migration 002_draft")
	s.want(1, "lacks migrations", undo+"a")
	s.want(0, "", "migrate --withdraw 002_drafts")
	s.want(3, "Would restore 3 databases", undo+"--all --dry-run")
	s.wantRows("b", 0)
	s.want(0, "Restored 1 database", undo+"--only a")
	s.exec("a", insert)
	if out := s.want(3, "Restored 2 databases; 2 needed nothing", undo+"--all"); !strings.Contains(out, "- newcomer:") {
		t.Errorf("it does not name what it has left:\n%s", out)
	}
	for name, rows := range map[string]int{"a": 3, "b": 2, "c": 2, "held": 2, "newcomer": 0} {
		s.wantRows(name, rows)
	}
	s.want(0, "Restored 3 databases", undo+"--all --undo")
	s.want(0, "Restored 0 databases", undo+"--all --undo")
	s.wantRows("a", 1)
	s.wantRows("held", 2)
}

func TestUndoingAMigrationAsDocumented(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "deleted", "replaced")
	s.start()
	s.exec("acme", insert)
	s.exec("replaced", insert, insert)
	s.want(0, "", "migrate", s.migration("002_drafts", "DROP TABLE IF EXISTS t"))
	manual, err := os.ReadFile("../../docs/guides/migrate.md")
	s.must(err)
	_, section, _ := strings.Cut(string(manual), "## Undoing a bad migration")
	section, _, _ = strings.Cut(section, "\n## ")
	steps := regexp.MustCompile(`(?m)^ {7}flotilla ([^&\n]*)`).FindAllStringSubmatch(section, -1)
	for i, step := range steps {
		s.want(0, "", step[1])
		if s.want(0, "", step[1]); i == 0 {
			s.must(errors.Join(s.node().Delete("deleted"), s.node().Delete("replaced")))
			s.create("replaced")
		}
	}
	s.wantRows("acme", 1)
	s.wantRows("replaced", 0)
	s.want(1, "not found", "db describe deleted")
}

// The power is cut at each step in package sim. Here the processes are real.
func TestNobodySeesAMixtureWhileRestoresAreInterrupted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.exec("acme", "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 1500) INSERT INTO t SELECT i, '' FROM c")
	s.start()
	var states [2]string
	for i := range states {
		s.exec("acme", fmt.Sprintf("UPDATE t SET pad = %d || hex(randomblob(1500))", i))
		states[i] = s.bookmark("acme")
	}
	const look = "SELECT group_concat(DISTINCT substr(pad, 1, 1)) FROM t"
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	reader := s.Nodes[0].Client
	wg.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if rows, err := reader.Exec("acme", look); err == nil && rows[0][0][0] != "0" && rows[0][0][0] != "1" {
				t.Errorf("a reader saw the states %v", rows)
			}
		}
	})
	began := time.Now()
	s.want(0, "Restored", "db restore acme --at", states[0])
	took := time.Since(began)
	for round := 1; round <= 4; round++ {
		var interrupted sync.WaitGroup
		interrupted.Go(func() {
			reader.Admin(http.MethodPost, "/v1/databases/acme/restore", map[string]string{"at": states[round%2]}, nil)
		})
		time.Sleep(rand.N(took))
		s.restart(harness.Kill)
		interrupted.Wait()
		s.awaitSaved()
		s.want(0, "acme", "db restore acme --at", states[round%2])
		if got := s.exec("acme", look)[0][0]; got != fmt.Sprint(round%2) {
			t.Fatalf("round %d has left the states %v", round, got)
		}
	}
	s.Eventually("the replicas agree", func() error { return s.node().Verify("acme") })
}

func TestOneBrokenDownloadOfThePresentEndsNoRestore(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	empty := s.bookmark("acme")
	s.exec("acme", insert)
	s.bookmark("acme")
	var downloads atomic.Int64
	s.bucket.BreakGet(func(key string) bool { return strings.HasSuffix(key, ".base") && downloads.Add(1) == 2 })
	if s.want(0, "Restored", "db restore acme --at", empty); downloads.Load() < 3 {
		t.Errorf("the present was not read back again: %d downloads", downloads.Load())
	}
}
