package backup

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

const rescueAll = "db rescue --all --lost-are-off --lost n2,n3 --accept-data-loss"

// leaveBehind makes changes that the backup gets and the first node misses, and then leaves only that node.
func (s *site) leaveBehind(change func()) {
	s.t.Helper()
	s.Nodes[0].Stop()
	change()
	s.awaitSaved()
	harness.Kill(s.Nodes[1:]...)
	s.Nodes[0].Start()
}

// awaitOutput repeats a command until it prints a text, and returns all that it printed then.
func (s *site) awaitOutput(text, words string) (out string) {
	s.t.Helper()
	s.Eventually(words+" says "+text, func() error {
		if _, out = s.try(words); !strings.Contains(out, text) {
			return errors.New(out)
		}
		return nil
	})
	return out
}

func TestARescueKeepsWhatOnlyTheBackupKnows(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme", "gone")
	s.want(0, "", "migrate", s.migration("001_bad", "CREATE TABLE bad (n)"))
	var issued struct{ Token string }
	s.must(s.node().Admin(http.MethodPost, "/v1/tokens", map[string]string{"scope": "admin", "subject": "operator"}, &issued))
	token, signed := issued.Token, s.NewToken("--admin")
	s.start()
	s.leaveBehind(func() {
		s.exec("acme", insert, insert, insert)
		s.want(0, "", "db limit acme 50MiB")
		s.want(0, "", "db suspend acme --writes-only")
		s.want(0, "", "migrate --hold acme")
		s.want(0, "", "migrate --withdraw 001_bad")
		s.want(0, "Retired", "migrate --retire 000_old")
		s.revoke(token)
		// The node that is away would take this one, so its revocation is committed but not confirmed.
		if err := s.node().Admin(http.MethodDelete, "/v1/tokens/"+auth.IDOf(signed), nil, nil); harness.Code(err) != "OUTCOME_UNKNOWN" {
			t.Fatalf("revoking a token that was made from the secret: %v", err)
		}
		s.must(s.node().Delete("gone"))
		s.awaitOutput("gone", "db undelete")
	})
	s.awaitOutput("Rescued 1 of", rescueAll)

	s.wantRows("acme", 3)
	s.wantLimit("acme", 50<<20)
	s.awaitOutput("WRITES SUSPENDED", "db describe acme")
	if _, err := s.node().Exec("gone", "SELECT 1"); harness.Status(err) != http.StatusNotFound {
		t.Errorf("a database that was deleted: %v", err)
	}
	for maker, revoked := range map[string]string{"the cluster": token, "the secret": signed} {
		err := harness.Client{URL: s.node().URL, Token: revoked}.Admin(http.MethodGet, "/v1/databases", nil, nil)
		if harness.Status(err) != http.StatusUnauthorized {
			t.Errorf("a token from %s that was revoked: %v", maker, err)
		}
	}
	if _, out := s.try("migrate"); !strings.Contains(out, "withdrawn") || !strings.Contains(out, "acme") {
		t.Errorf("the withdrawal or the hold is forgotten:\n%s", out)
	}
	s.want(0, "000_old", "migrate")
}

func TestARescueGoesOnWithoutASilentBackupOnlyIfTold(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.leaveBehind(func() { s.exec("acme", insert) })
	s.bucket.Set(storetest.Cut)
	s.awaitOutput("--without-backup", rescueAll)
	s.awaitOutput("Rescued 1 of", rescueAll+" --without-backup")
	s.wantRows("acme", 0)
}

func TestARescueTakesWhatIsSoundOfADamagedBackup(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.leaveBehind(func() {
		for range 3 {
			s.exec("acme", insert)
			s.bookmark("acme")
		}
	})
	made := func(pack string) string { return pack[strings.LastIndex(pack, "-"):] }
	last := slices.MaxFunc(storetest.Files(t, s.bucket.Dir, "/packs/"), func(a, b string) int { return strings.Compare(made(a), made(b)) })
	pack, err := os.ReadFile(last)
	s.must(err)
	pack[0] ^= 1
	s.must(os.WriteFile(last, pack, 0o600))
	if out := s.awaitOutput("Rescued 1 of", rescueAll); !strings.Contains(out, `The backup had later writes of "acme"`) {
		t.Errorf("it does not say that it has stepped back:\n%s", out)
	}
	s.wantRows("acme", 2)
}

func TestARestoreCanBeUndoneAfterARescueAndIsNotMadeTwice(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	empty := s.bookmark("acme")
	s.exec("acme", insert, insert)
	s.want(0, "Restored", "db restore acme --at", empty)
	s.want(0, "", "db fork acme copy")
	s.awaitSaved()
	harness.Kill(s.Nodes[1:]...)
	s.awaitOutput("Rescued ", rescueAll)
	s.exec("acme", insert)
	s.want(0, "restored to that state already", "db restore acme --at", empty)
	s.want(0, "Restored", "db restore acme --undo")
	s.wantRows("acme", 2)
	s.want(1, "nothing to undo", "db restore copy --undo")
}

// The recovery brings in the list by which its own token has ended too.
func TestTokensThatARescueHasEndedStaySoInARecoveryButItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	ended := s.NewToken("--admin")
	s.leaveBehind(func() {})
	s.awaitOutput("Rescued 1 of", rescueAll)
	s.revoke(s.token("acme")) // which succeeds once the list is saved
	s.awaitSaved()
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantRows("acme", 0)
	err := harness.Client{URL: s.node().URL, Token: ended}.Admin(http.MethodGet, "/v1/databases", nil, nil)
	if harness.Status(err) != http.StatusUnauthorized {
		t.Errorf("a token that the rescue had ended: %v", err)
	}
}

func TestARescueGoesOnFromTheBackupIfTheSurvivorHasNoRoom(t *testing.T) {
	t.Parallel()
	const diskSize = 512 << 20
	s := &site{harness.Start(t, harness.Options{Secure: true, DiskSize: diskSize}), t, storetest.Start(t)}
	s.create("acme")
	s.exec("acme", "INSERT INTO t (pad) VALUES (randomblob(3000000))")
	s.start()
	harness.Kill(s.Nodes[1:]...)
	s.Nodes[0].FillDisk(diskSize / 16 / 2)
	s.awaitOutput("room", rescueAll)
	s.Join()
	s.until(rescueAll + " --without-damaged")
	s.Eventually("it is rescued", func() error { _, err := s.node().Exec("acme", "SELECT 1"); return err })
	s.wantRows("acme", 1)
}

func TestARescueOfTheRootKeepsTheFeedThatOnlyTheBackupKnows(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.leaveBehind(func() { s.try("feed on --all") }) // which may wait in vain for the node that is away
	s.awaitOutput("Rescued 1 of", rescueAll)
	var feed struct{ On bool }
	s.Eventually("it answers", func() error { return s.node().Admin(http.MethodGet, "/v1/feed", nil, &feed) })
	if !feed.On {
		t.Error("it is off")
	}
}
