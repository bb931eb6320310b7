package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func (s *site) token(name string) string {
	s.t.Helper()
	var issued struct{ Token string }
	s.must(s.node().Admin(http.MethodPost, "/v1/databases/"+name+"/tokens", struct{}{}, &issued))
	return issued.Token
}

func (s *site) revoke(token string) {
	s.t.Helper()
	s.must(s.node().Admin(http.MethodDelete, "/v1/tokens/"+auth.IDOf(token), nil, nil))
}

func (s *site) wantAccess(name, token string, granted bool) {
	s.t.Helper()
	_, err := harness.Client{URL: s.node().URL, Token: token}.Exec(name, "SELECT 1")
	if status := harness.Status(err); granted && err != nil ||
		!granted && status != http.StatusUnauthorized && status != http.StatusForbidden {
		s.t.Errorf("a token of %s that should work (%v): %v", name, granted, err)
	}
}

func (s *site) wantLimit(name string, want int64) {
	s.t.Helper()
	var d struct {
		MaxSize int64 `json:"max_size"`
	}
	if s.must(s.node().Admin(http.MethodGet, "/v1/databases/"+name, nil, &d)); d.MaxSize != want {
		s.t.Errorf("%s has a limit of %d, want %d", name, d.MaxSize, want)
	}
}

// migration returns a directory with one.
func (s *site) migration(name, sql string) string {
	dir := s.t.TempDir()
	s.must(os.WriteFile(filepath.Join(dir, name+".sql"), []byte(sql), 0o600))
	return dir
}

func TestForkAndUndelete(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.exec("acme", insert)
	s.want(0, "", "db limit acme 50MiB")
	token := s.token("acme")
	s.want(0, "as it is now", "db fork acme present")
	s.wantRows("present", 1)
	s.wantLimit("present", 50<<20)
	s.wantAccess("present", token, false)
	s.want(1, "already exists", "db fork acme present")
	s.want(1, "not found", "db fork nobody other")
	early := now()
	s.want(1, "backup is off", "db fork acme past --at", early)

	s.start()
	s.want(1, "NOT_RESTORABLE", "db fork acme past --at", early)
	s.want(1, "in the future", "db fork acme past --at 2999-01-01T00:00:00Z")
	s.want(2, "nor a bookmark", "db fork acme past --at", "2027-01-31 17:00")
	s.want(2, "--at is empty", "db fork acme past --at", "")
	s.exec("acme", insert)
	two := s.bookmark("acme")
	s.exec("acme", insert)
	three := now()
	s.exec("acme", "DELETE FROM t")
	s.want(0, "Forked past", "db fork acme past --at", three) // which no pack has had time to save
	s.wantRows("past", 3)
	s.want(1, "is not in the backup", "db fork past other --at", two)

	s.want(0, "", "migrate", s.migration("001_row", insert))
	s.want(1, "001_row", "db fork acme old --at", two)
	s.want(0, "", "db fork acme migrated --migrate --at", two)
	s.wantRows("migrated", 3)
	s.want(0, "", "migrate --hold old")
	s.want(0, two, "db fork acme old --at", two)
	s.wantRows("old", 2)

	s.want(1, "cannot be restored in place", "db undelete acme")
	s.exec("acme", insert)
	s.must(s.node().Delete("acme")) // at once
	s.want(0, "acme", "db undelete")
	s.want(0, "Undeleted acme", "db undelete acme")
	s.wantRows("acme", 2)
	s.wantLimit("acme", 50<<20)
	s.wantAccess("acme", token, false)
	s.wantAccess("acme", s.token("acme"), true)
	if listed := s.want(0, "", "db undelete"); strings.Contains(listed, "acme") {
		t.Errorf("it is still listed as deleted:\n%s", listed)
	}
	s.want(0, "", "db fork acme first --migrate --at", three) // of the database that had the name then
	s.wantRows("first", 4)
}

func TestRecoveryAfterEveryNodeIsLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.start()
	s.create("acme", "held", "revoked", "deleted", "reborn")
	s.want(0, "", "migrate --hold held")
	s.want(3, "Held: held", "migrate", s.migration("001_row", insert))
	s.want(0, "", "db limit acme 50MiB")
	good, old := s.token("acme"), s.token("revoked")
	s.awaitSaved()
	s.want(0, "", "db revoke revoked")
	renewed, leaked := s.token("revoked"), s.token("acme")
	s.revoke(leaked)
	s.must(s.node().Delete("deleted"))
	s.must(s.node().Delete("reborn"))
	s.want(3, "failed migration", "db create reborn") // for want of the table
	s.exec("acme", insert)
	s.awaitSaved()

	stranger := &site{harness.Start(t, harness.Options{Nodes: 1, Secure: true}), t, s.bucket}
	stranger.want(1, "use the secret file of the cluster that wrote it", "backup recover --lost-at unknown --from", s.bucket.URL)
	stranger.Nodes[0].Kill()

	s = s.destroy()
	objects := len(storetest.Files(t, s.bucket.Dir, ""))
	s.want(0, "Recovered 4 of 4 databases", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantRows("acme", 2)
	s.wantRows("held", 0)
	s.wantLimit("acme", 50<<20)
	s.wantAccess("acme", good, true)
	s.wantAccess("acme", leaked, false)
	s.wantAccess("revoked", old, false)
	s.wantAccess("revoked", renewed, true)
	if _, err := s.node().Describe("deleted"); harness.Status(err) != http.StatusNotFound {
		t.Errorf("a deleted database came back: %v", err)
	}
	if _, err := s.node().Exec("reborn", "SELECT * FROM t"); err == nil {
		t.Error("a name leads to its earlier database")
	}
	s.want(0, "4 databases had been recovered already", "backup recover --lost-at unknown --from", s.bucket.URL)

	s.exec("reborn", "CREATE TABLE t (n INTEGER PRIMARY KEY, pad)")
	s.want(3, "Held: held", "migrate --retry", s.migration("001_row", insert))
	s.wantRows("acme", 2) // it is not run again
	s.wantRows("held", 0)
	s.want(0, "", "migrate --release held")
	s.want(0, "", "migrate", s.migration("001_row", insert))
	s.wantRows("held", 1)
	if now := len(storetest.Files(t, s.bucket.Dir, "")); now != objects {
		t.Errorf("the archive went from %d objects to %d", objects, now)
	}
}

func TestNoRecoveryRevivesAToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "rekeyed")
	good, leaked, old := s.token("acme"), s.token("acme"), s.token("rekeyed")
	s.start()
	before, lists := now(), storetest.Files(t, s.bucket.Dir, "/lists/")
	s.revoke(leaked)
	s.want(0, "", "db revoke rekeyed")
	s.exec("acme", insert)
	s.awaitSaved()

	s = s.destroy()
	s.want(0, "Recovered 2 of 2", "backup recover --at "+before, "--from", s.bucket.URL)
	s.wantRows("acme", 0)
	s.wantAccess("acme", good, true)
	s.wantAccess("acme", leaked, false)
	s.wantAccess("rekeyed", old, false)

	s = s.destroy()
	for _, path := range storetest.Files(t, s.bucket.Dir, "/lists/") {
		if !slices.Contains(lists, path) {
			storetest.Damages["corrupt"](t, path)
		}
	}
	s.want(3, "every database needs new tokens", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantRows("acme", 1)
	s.wantAccess("acme", leaked, false)
}

func TestARecoveryResumesAfterItsNodeDies(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	names := make([]string, 100)
	for i := range names {
		names[i] = fmt.Sprint("firm", i)
		s.create(names[i])
		s.exec(names[i], insert)
	}
	s.start()
	s = s.destroy()
	n, recovery := s.Nodes[0], struct{ Done int }{}
	s.must(n.Admin(http.MethodPost, "/v1/backup/recover", map[string]string{"from": s.bucket.URL, "lost_at": "unknown"}, nil))
	for recovery.Done == 0 {
		s.must(n.Admin(http.MethodGet, "/v1/backup/recover", nil, &recovery))
	}
	n.Kill()
	n.Start()
	s.WaitReady()
	s.want(0, "had been recovered already", "backup recover --lost-at unknown --from", s.bucket.URL)
	for _, name := range names {
		s.wantRows(name, 1)
	}
}

func TestARecoverySaysWhatItLacks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("lost")
	s.start()
	lost := storetest.Files(t, s.bucket.Dir, ".base")[0]
	s.create("cut", "taken", "whole")
	s.awaitSaved()
	var packs []string
	for range 3 {
		s.exec("cut", insert)
		s.bookmark("cut")
		all := storetest.Files(t, s.bucket.Dir, "/packs/")
		packs = append(packs, all[len(all)-1])
	}
	s.exec("whole", insert)
	s.awaitSaved()
	s = s.destroy()
	s.must(os.RemoveAll(filepath.Dir(filepath.Dir(lost))))
	s.must(os.Remove(packs[1]))
	s.create("taken")

	out := s.want(3, "Recovered 2 of 4 databases", "backup recover --lost-at unknown --from", s.bucket.URL)
	for _, text := range []string{"lost: missing", "it ends before a gap", "taken: left alone"} {
		if !strings.Contains(out, text) || strings.Contains(out, "whole") {
			t.Errorf("want %q, and nothing of the one that is whole:\n%s", text, out)
		}
	}
	s.want(3, "cut: it ends before a gap", "backup recover --lost-at unknown --from", s.bucket.URL) // a repeat looks no better
	s.wantRows("cut", 1)
	s.wantRows("whole", 1)
}
