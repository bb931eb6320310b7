package backup

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

type foreseen struct {
	Batches   int
	Commits   int
	Uncounted bool
	Note      string
}

func (s *site) dryRun(name, field, state string) (answer foreseen) {
	s.t.Helper()
	s.must(s.node().Admin(http.MethodPost, "/v1/databases/"+name+"/restore", map[string]any{field: state, "dry_run": true}, &answer))
	return answer
}

func TestADryRunCountsWhatIsNotSaved(t *testing.T) {
	t.Parallel()
	const writes = 20
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	at := s.bookmark("acme")
	s.want(0, "take back no writes", "db restore acme --dry-run --at", at)
	s.bucket.Set(storetest.Full)
	for range writes {
		s.exec("acme", insert)
	}
	if got := s.dryRun("acme", "at", at); got.Batches < writes || got.Batches >= 2*writes || got.Uncounted {
		t.Errorf("of %d writes it says %+v", writes, got)
	}
	s.want(0, "in 1 of them take back up to 2", "db restore --only acme --dry-run --at", at)
}

func TestADryRunDoesNotPassBatchesOffAsTransactions(t *testing.T) {
	t.Parallel()
	const clients, each = 16, 20
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	at := s.bookmark("acme")
	var writers errgroup.Group
	for range clients {
		writers.Go(func() (err error) {
			for i := 0; i < each && err == nil; i++ {
				_, err = s.node().Exec("acme", insert)
			}
			return err
		})
	}
	s.must(writers.Wait())
	if got := s.dryRun("acme", "at", at); got.Batches < each || got.Commits != got.Batches {
		t.Errorf("of %d writes in %d batches or more it says %+v", clients*each, each, got)
	}
	s.want(0, "may be many transactions", "db restore acme --dry-run --at", at)
}

func TestADryRunsCommitsAreNoFewerThanTheTransactions(t *testing.T) {
	t.Parallel()
	const writes = 200
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	at := s.bookmark("acme")
	s.exec("acme", slices.Repeat([]string{insert}, writes)...) // each commits by itself
	var broken error
	if got := s.dryRun("acme", "at", at); got.Commits < writes {
		broken = fmt.Errorf("it says %d commits of %d", got.Commits, writes)
	}
	knownbug.Expect(t, "dry-runs-commits-counts-batches", broken)
}

func TestADryRunCountsWhatOnlyARescueKept(t *testing.T) {
	t.Parallel()
	const writes = 20
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	at := s.bookmark("acme")
	s.bucket.Set(storetest.Full)
	for range writes {
		s.exec("acme", insert)
	}
	harness.Kill(s.Nodes[1:]...)
	s.awaitOutput("Rescued 1 of", rescueAll)
	s.Eventually("it is served", func() error { _, err := s.node().Exec("acme", "SELECT 1"); return err })
	kept := int(s.exec("acme", "SELECT count(*) FROM t")[0][0].(int64))
	if got := s.dryRun("acme", "at", at); kept < 2 || got.Batches < kept || got.Uncounted {
		t.Errorf("of %d writes it says %+v", kept, got)
	}
}

// The write waits for the migration's lock, and so could have its turn together with that commit.
func TestADryRunCountsAWriteThatWaitedForTheMigration(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil { // only the first that follows the migration changes anything
				if _, err := s.node().Exec("acme", "INSERT OR IGNORE INTO later VALUES (1)"); err == nil {
					return
				}
			}
		})
	}
	s.want(0, "", "migrate", s.migration("001_later", "CREATE TABLE later (n INTEGER PRIMARY KEY)"))
	writers.Wait()
	s.want(0, "", "migrate --withdraw 001_later")
	if got := s.dryRun("acme", "before_migration", "001_later"); got.Batches == 0 {
		t.Errorf("it says %+v", got)
	}
}

func TestARestoreSaysThatIDsReturn(t *testing.T) {
	t.Parallel()
	const said = "rowids from after that state will be given out again"
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	at := s.bookmark("acme")
	s.exec("acme", insert)
	if s.dryRun("acme", "at", at).Note == "" {
		t.Error("the answer has no note")
	}
	for _, command := range []string{"acme --dry-run", "--only acme --dry-run", "acme", "--only acme --again"} {
		s.want(0, said, "db restore "+command+" --at", at)
	}
	s.must(s.node().Delete("acme"))
	s.want(0, said, "db restore acme --at", at)
}

func TestUsageSaysWhatARecoveryLacks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	used := time.Now().UTC()
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
	for _, path := range []string{"/v1/databases/acme/usage", "/v1/usage", "/v1/usage?deleted=true"} {
		var got struct {
			Incomplete bool
			Days       []string `json:"incomplete_days"`
		}
		s.must(s.node().Admin(http.MethodGet, path, nil, &got))
		for _, day := range []time.Time{used, used.AddDate(0, 0, -60)} {
			if !got.Incomplete || !slices.Contains(got.Days, day.Format(time.DateOnly)) {
				t.Errorf("%s passes %v for complete: %+v", path, day, got)
			}
		}
	}
	var later struct{ Incomplete bool }
	s.must(s.node().Admin(http.MethodGet, fmt.Sprint("/v1/usage?from=", used.AddDate(0, 0, 2).Format(time.DateOnly)), nil, &later))
	if later.Incomplete {
		t.Error("the days after the recovery are incomplete")
	}
}
