package backup

import (
	"os"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAnErasureLeavesNothingAndSparesTheNeighbours(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme", "other")
	s.want(1, "backup is off", "db erase acme --yes")
	s.start()
	var groups []string
	for round := range 2 { // the first leaves packs of processes that are gone, and a database that is deleted
		s.exec("acme", insert)
		s.exec("other", insert)
		groups = append(groups, strings.Split(s.bookmark("acme"), "-")[0])
		if round == 0 {
			s.restart(harness.Stop)
			s.must(s.node().Delete("acme"))
			s.create("acme")
		}
		s.awaitSaved()
	}
	before := now()
	s.want(0, "Not erased, so its rows may remain in:\n  - the nodes' logs", "db erase acme --yes")
	s.awaitSaved()
	s.want(0, "Erased acme", "db erase acme --yes")
	s.want(1, "not found", "db erase acne --yes")
	for _, group := range groups {
		if left := storetest.Files(t, s.bucket.Dir, "/"+group+"/"); len(left) > 0 {
			t.Errorf("left: %v", left)
		}
	}
	s.want(1, "not in the backup", "db undelete acme")
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --at "+before, "--from", s.bucket.URL)
	s.wantRows("other", 2)
}

func TestHistoryExpires(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "deleted")
	s.start()
	first := s.bookmark("acme")
	s.must(s.node().Delete("deleted"))
	s.exec("acme", insert)
	for range 5 { // enough for another base
		s.exec("acme", "UPDATE t SET pad = randomblob(400000)")
	}
	s.want(0, "", "backup start --keep 1s", s.bucket.URL)
	s.Eventually("both have expired", func() error {
		s.awaitSaved()
		old, _ := s.export("acme", "--at", first)
		if _, refusal := s.export("deleted"); old >= 0 || !strings.Contains(refusal, "not in the backup") {
			return os.ErrExist
		}
		return nil
	})
	s.want(0, "1 drill passed", "backup drill")
	s.wantExport("acme", 1)
}
