package backup

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestDeletionsThatAreSlowToSaveRaiseNoAlarmAndRefuseNoUndelete(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	begun, release := s.holdUploads("/deleted/")
	deleted := make(chan error)
	go func() { deleted <- s.node().Delete("acme") }()
	<-begun
	if st, err := s.status(); err != nil || st.State == "unknown" {
		t.Errorf("while its end is saved, the status is %+v: %v", st, err)
	}
	s.must(<-deleted)
	s.awaitKept()
	err := s.node().Admin(http.MethodPost, "/v1/databases/acme/restore", nil, nil)
	if harness.Status(err) != http.StatusServiceUnavailable {
		t.Errorf("while a node still has its last state, an undelete gets: %v", err)
	}
	release()
	s.want(0, "Undeleted", "db undelete acme")
	s.wantRows("acme", 1)
}

func TestARevocationWaitsForUploadsThatAreSlow(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bucket.OnPut(func(key string) {
		if strings.Contains(key, "/db/") {
			time.Sleep(7 * time.Second) // for the settings, and again for their marker
		}
	})
	s.want(0, "", "db revoke acme")
}
