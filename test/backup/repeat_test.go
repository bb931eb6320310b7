package backup

import (
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestARepeatedRecoveryNamesWhatDiffers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("written", "deleted", "suspended", "idle")
	s.start()
	first, spare := s.awaitSaved().Archive, s.sibling()
	spare.want(0, "Recovered 4 of 4", "backup recover --lost-at unknown --from", first)
	s.exec("written", insert)
	s.must(s.node().Delete("deleted"))
	s.want(0, "", "db suspend suspended")
	s.awaitSaved()
	out := spare.want(3, "1 database had been recovered already", "backup recover --lost-at unknown --from", first)
	for _, text := range []string{"written: left alone", "suspended: left alone", "deleted is left from"} {
		if !strings.Contains(out, text) {
			t.Errorf("want %q:\n%s", text, out)
		}
	}
	s.want(0, "", "backup stop")
	s.start()
	spare.want(3, "idle: left alone: it was recovered from another archive", "backup recover --lost-at unknown --from", s.awaitSaved().Archive)
}

func TestARecoveryRemembersAGapThroughARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", "INSERT INTO t (pad) VALUES (randomblob(30000))") // so that the damage spares the footer
	s.awaitSaved()
	s = s.destroy()
	storetest.Damages["corrupt"](t, storetest.Files(t, s.bucket.Dir, "/packs/")[0])
	s.want(3, "it ends before a gap", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.restart(harness.Kill)
	s.want(3, "it ends before a gap", "backup recover --lost-at unknown --from", s.bucket.URL)
}

func TestARecoveryKeepsOnlyTheTokensThatWereGoodAtTheEnd(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	tokens := map[string]string{}
	for _, name := range []string{"kept", "deleted", "undeleted", "revoked", "by-id"} {
		s.create(name)
		tokens[name] = s.token(name)
	}
	s.start()
	first, before := s.awaitSaved().Archive, now()
	s.must(s.node().Delete("deleted"))
	s.must(s.node().Delete("undeleted"))
	s.want(0, "", "db undelete undeleted")
	renewed := s.token("undeleted")
	s.want(0, "", "backup stop")
	s.start()
	s.want(0, "", "db revoke revoked")
	s.revoke(tokens["by-id"])

	s = s.destroy()
	s.want(0, "Recovered 5 of 5", "backup recover --at "+before, "--from", first)
	for name, token := range tokens {
		s.wantAccess(name, token, name == "kept")
	}
	s.wantAccess("undeleted", renewed, true)
}

func TestAnArchiveThatWasLeftHearsOfARevocation(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	token := s.token("acme")
	s.start()
	first := s.awaitSaved().Archive
	s.want(0, "", "backup stop")
	spare := s.sibling()
	spare.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
	spare.wantAccess("acme", token, true)
	s.want(0, "", "db revoke acme")
	spare = spare.destroy()
	spare.want(3, "every database needs new tokens", "backup recover --lost-at unknown --from", s.bucket.URL)
	spare.wantAccess("acme", token, false)

	s.holdUploads("/db/") // so that the next archive has only its lists
	s.must(s.node().Admin(http.MethodPut, "/v1/backup", map[string]string{"url": s.bucket.URL}, nil))
	s.revoke(s.token("acme"))
	spare = spare.destroy()
	spare.want(3, "needs new", "backup recover --lost-at unknown --from", first)
	spare.wantAccess("acme", token, false)
}

func TestARehearsalEndsNoToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("deleted", "revoked")
	deleted, revoked := s.token("deleted"), s.token("revoked")
	s.start()
	first, spare := s.awaitSaved().Archive, s.sibling()
	spare.want(0, "", "backup recover --lost-at unknown --from", first)
	spare.start()
	spare.must(spare.node().Delete("deleted"))
	spare.want(0, "", "db revoke revoked")
	s.exec("revoked", insert)
	s.bookmark("revoked")
	spare = spare.destroy()
	spare.want(0, "Recovered 2 of 2", "backup recover --lost-at unknown --from", first)
	spare.wantAccess("deleted", deleted, true)
	spare.wantAccess("revoked", revoked, true)
}

func TestARecoveryTakesAGroupThatNoListHasYet(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	names := []string{"a", "b", "c", "d"} // so that the survivor has not led all
	s.create(names...)
	s.start()
	s.holdUploads("/lists/")
	harness.Kill(s.Nodes[1:]...)
	s.awaitOutput("Rescued 4 of", rescueAll)
	for _, name := range names {
		s.exec(name, insert)
		s.bookmark(name)
	}
	s = s.destroy()
	s.want(0, "Recovered 4 of 4", "backup recover --lost-at unknown --from", s.bucket.URL)
	for _, name := range names {
		s.wantRows(name, 1)
	}
}

func TestNoRecoveryRunsAMigrationThatWasWithdrawn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.exec("acme", insert)
	s.start()
	s.want(0, "", "migrate", s.migration("001_bad", "DELETE FROM t"))
	s.awaitSaved()
	inForce := now()
	s.want(0, "", "migrate --withdraw 001_bad")
	s.awaitSaved()
	for _, flags := range []string{" --lost-at unknown", " --at " + inForce} {
		s = s.destroy()
		s.want(0, "Recovered 1 of 1", "backup recover"+flags, "--from", s.bucket.URL)
		s.want(0, "withdrawn", "migrate")
	}
}
