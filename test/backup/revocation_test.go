package backup

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// wantRepeats requires that a request, repeated as it is, fails while the bucket is full and succeeds afterwards.
func (s *site) wantRepeats(method, path string) {
	s.t.Helper()
	send := func() error { return s.node().Admin(method, path, nil, nil) }
	s.bucket.Set(storetest.Full)
	for range 2 {
		if err := send(); harness.Code(err) != "OUTCOME_UNKNOWN" {
			s.t.Fatalf("%s %s gave %v", method, path, err)
		}
	}
	s.bucket.Set(storetest.None)
	s.Eventually("the repeat succeeds", send)
}

func (s *site) wantSuspended(name string) {
	s.t.Helper()
	if _, out := s.try("sql "+name+" --token", s.token(name), "SELECT 1"); !strings.Contains(out, "has suspended") {
		s.t.Errorf("the suspension is lifted: %s", out)
	}
}

// revocation returns the path of one that spares later tokens.
func (s *site) revocation(name string) string {
	var version struct{ ID, Cutoff string }
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/"+name+"/id", nil, &version))
	return "/v1/databases/" + name + "/revoke?id=" + version.ID + "&cutoff=" + version.Cutoff
}

func TestTheRepeatOfARevocationMarksTheArchiveOfABackupThatIsOff(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	leaked := s.token("acme")
	s.start()
	s.want(0, "", "backup stop")
	s.wantRepeats(http.MethodPost, s.revocation("acme"))
	s = s.destroy()
	s.want(3, "needs new tokens", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantAccess("acme", leaked, false)
}

func TestTheRepeatOfAHoldSucceedsWithTheSameID(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	const path = "/v1/databases/acme/hold"
	var hold struct{ ID string }
	s.must(s.node().Admin(http.MethodGet, path, nil, &hold))
	s.wantRepeats(http.MethodPut, path+"?id="+hold.ID)
	s.want(0, "", "migrate --release acme")
	if err := s.node().Admin(http.MethodPut, path+"?id="+hold.ID, nil, nil); harness.Status(err) != http.StatusConflict {
		t.Errorf("after a release, it gave %v", err)
	}
}

// A busy database's latest writes are never in a bucket that is some seconds behind.
func TestARevocationSucceedsWhileTheDatabasesWritesAreNotSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop")
	leaked := s.token("acme")
	s.start()
	s.holdUploads("/packs/")
	s.exec("acme", insert)
	s.exec("shop", insert)
	s.until("db revoke acme")
	s.until("db suspend shop")
	good := s.token("acme")
	s = s.destroy()
	s.try("backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantAccess("acme", leaked, false)
	s.wantAccess("acme", good, true)
	s.wantSuspended("shop")
}

func TestARevocationSucceedsInASlowBucket(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bucket.OnPut(func(string) { time.Sleep(2 * time.Second) })
	s.until("db revoke acme")
}
