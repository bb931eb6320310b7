package backup

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestAFormerArchiveThatWasClosedRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	leaked := s.token("acme")
	s.start()
	former := s.bucket
	s.bucket = storetest.Start(t)
	s.start()
	former.Set(storetest.Full)
	s.want(0, "", "db revoke acme")
	s = s.destroy()
	s.want(3, "needs new tokens", "backup recover --lost-at unknown --from", former.URL)
	s.wantRows("acme", 0)
	s.wantAccess("acme", leaked, false)
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --keep-tokens --lost-at unknown --from", former.URL)
	s.wantAccess("acme", leaked, true)
}

func TestNoRevocationSucceedsUntilAFormerArchiveIsMarkedOrGivenUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	for _, end := range []func(*storetest.Bucket){
		func(former *storetest.Bucket) { former.Set(storetest.None) },
		func(*storetest.Bucket) { s.want(0, "Saving to", "backup start --discard-unsaved", s.bucket.URL) },
		func(*storetest.Bucket) { s.want(0, "Backup is off", "backup stop --discard-unsaved") },
	} {
		former, archive := s.bucket, s.awaitSaved().Archive
		former.Set(storetest.Full)
		s.bucket = storetest.Start(t)
		s.start()
		if code, out := s.try("db revoke acme"); code == 0 || !strings.Contains(out, "the former archive "+archive) {
			t.Fatalf("the revocation exited with %d: %s", code, out)
		}
		end(former)
		s.want(0, "", "db revoke acme")
		former.Set(storetest.Full)
		s.want(0, "", "db revoke acme")
	}
}
