package backup

import (
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestMigrateSaysThatAReleaseOrResumptionIsNotSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop")
	s.want(0, "", "migrate --only acme", s.migration("001", "CREATE TABLE added (a);"))
	s.start()
	s.awaitSaved()
	s.bucket.Set(storetest.Full)
	const warning = "not in the backup yet"
	s.wantUnsaved("migrate --hold acme")
	s.want(3, warning, "migrate --release acme")
	s.want(0, `"warning": "this is in force, but `+warning, "migrate --resume --json")
}

func (s *site) wantUnsaved(words string) {
	s.t.Helper()
	if code, out := s.try(words); code == 0 || !strings.Contains(out, "in force, but not in the backup yet") {
		s.t.Fatalf("%s exited with %d: %s", words, code, out)
	}
}

func TestWhatTakesAccessAwaySucceedsOnlyOnceItIsSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop", "suspended")
	ofAcme, ofShop := s.token("acme"), s.token("shop")
	s.want(0, "", "migrate --only shop", s.migration("001", "CREATE TABLE added (a);"))
	var version struct{ ID, Cutoff string }
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme/id", nil, &version))
	revoke := func() error {
		return s.node().Admin(http.MethodPost, "/v1/databases/acme/revoke?id="+version.ID+"&cutoff="+version.Cutoff, nil, nil)
	}
	commands := []string{"token revoke " + ofShop, "db suspend suspended", "migrate --hold acme", "migrate --withdraw 001"}
	s.start()

	s.bucket.Set(storetest.Full)
	for range 2 {
		if err := revoke(); err == nil || !strings.Contains(err.Error(), "OUTCOME_UNKNOWN") {
			t.Fatal("the revocation gave", err)
		}
	}
	for _, words := range commands {
		s.wantUnsaved(words)
	}
	for range 2 {
		s.wantUnsaved("migrate --retire 000")
	}
	s.wantAccess("acme", ofAcme, false)
	s.wantAccess("shop", ofShop, false)
	later := s.token("acme")

	s.bucket.Set(storetest.None)
	s.Eventually("the repeat succeeds", revoke)
	for _, words := range commands {
		s.until(words)
	}
	s = s.destroy()
	s.want(0, "Recovered 3 of 3", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantAccess("acme", ofAcme, false)
	s.wantAccess("acme", later, true)
	s.wantAccess("shop", ofShop, false)
	s.wantSuspended("suspended")
}
