package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

// emptyingFolder has a migration that makes the table t, and one that empties it.
func emptyingFolder(t *testing.T, files int) string {
	dir := t.TempDir()
	for _, file := range [][2]string{
		{"001_table.sql", "CREATE TABLE t (n INTEGER PRIMARY KEY, pad)"}, {"002_empty.sql", "DELETE FROM t"},
	}[:files] {
		if err := os.WriteFile(filepath.Join(dir, file[0]), []byte(file[1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestARecoveryOfAnEarlierTimeHasLaterWithdrawalsAndHolds(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.must(s.node().Create("acme", nil))
	s.want(0, "", "migrate", emptyingFolder(t, 1))
	s.exec("acme", insert)
	s.start()
	before := now()
	s.want(0, "", "migrate", emptyingFolder(t, 2))
	s.want(0, "", "migrate --withdraw 002_empty")
	s.want(0, "", "migrate --hold later")
	s.awaitSaved()
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --at "+before, "--from", s.bucket.URL)
	s.want(1, "withdrawn", "migrate", emptyingFolder(t, 2))
	s.awaitOutput(`"later"`, "migrate --json")
	s.wantRows("acme", 1)
}

func TestARecoveryRunsNoMigrationThatWasWithdrawnWhileBackupWasOff(t *testing.T) {
	t.Parallel()
	for _, marked := range []bool{false, true} {
		s := newSite(t, 1)
		s.must(s.node().Create("acme", nil))
		s.want(0, "", "migrate", emptyingFolder(t, 2))
		s.start()
		if s.want(0, "", "backup stop"); marked { // after which the archive hears of nothing
			s.want(0, "", "db revoke acme")
		}
		s.want(0, "", "migrate --withdraw 002_empty")
		for _, kind := range []string{"/postscripts/", "/outdated/"} { // any one object may be lost
			if paths := storetest.Files(t, s.bucket.Dir, kind); len(paths) > 0 {
				s.must(os.Remove(paths[0]))
			}
		}
		if s = s.destroy(); marked {
			s.want(3, "no migration is installed", "backup recover --lost-at unknown --from", s.bucket.URL)
			s.create("new") // which would fail if it had got the table
			continue
		}
		s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
		s.must(s.node().Create("new", nil))
		s.wantRows("new", 0)
		s.want(1, "withdrawn", "migrate", emptyingFolder(t, 2))
	}
}

func TestAnArchiveThatNoSecretOfTheClusterOpensIsStillMarked(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	leaked := s.token("acme")
	s.start()
	s.want(0, "", "backup stop")
	key := storetest.Files(t, s.bucket.Dir, "/key-1")[0]
	sealed, err := os.ReadFile(key)
	s.must(err)
	s.must(os.WriteFile(key, make([]byte, len(sealed)), 0o600)) // as under another secret
	s.want(0, "", "db revoke acme")
	s.must(os.WriteFile(key, sealed, 0o600))
	s = s.destroy()
	s.want(3, "needs new tokens", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantAccess("acme", leaked, false)
}

func TestAStartAfterAStopKeepsTheRetention(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.want(0, "Saving to", "backup start --keep 90d", s.bucket.URL)
	s.awaitSaved()
	s.want(0, "", "backup stop")
	s.start()
	s.want(0, "90d", "backup status")
}

func TestASalvageKeepsSuspensionsAndWithdrawals(t *testing.T) {
	t.Parallel()
	s, one, chosen := newSite(t, 1), filepath.Join(t.TempDir(), "one"), filepath.Join(t.TempDir(), "chosen")
	s.must(s.node().Create("acme", nil))
	s.must(s.node().Create("shop", nil))
	s.want(0, "", "migrate", emptyingFolder(t, 2))
	s.want(0, "", "migrate --withdraw 002_empty")
	s.want(0, "", "db suspend acme")
	s.want(0, "", "db suspend shop")
	s.want(0, "", "db resume shop")
	s.Nodes[0].Stop()
	s.want(0, "", "salvage", s.Nodes[0].Dir, one)
	s.want(0, "", "salvage --choose", one, chosen)
	s = s.sibling()
	s.want(0, "", "db import", chosen)
	s.wantSuspended("acme")
	s.wantAccess("shop", s.token("shop"), true)
	s.want(1, "withdrawn", "migrate", emptyingFolder(t, 2))
}

func TestARecoveryHeedsWhatAnEarlierRecoverysClusterHasForbidden(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.must(s.node().Create("acme", nil))
	s.must(s.node().Create("shop", nil))
	s.want(0, "", "migrate", emptyingFolder(t, 2))
	s.start()
	old := s.token("acme")
	first := s.awaitSaved().Archive
	s = s.destroy()
	s.want(0, "Recovered 2 of 2", "backup recover --lost-at unknown --from", first)
	s.start()
	s.want(0, "", "db suspend shop")
	s.want(0, "", "migrate --withdraw 002_empty")
	s.want(0, "", "db erase acme --yes")
	s = s.destroy()
	s.want(3, "acme has since been erased", "backup recover --lost-at unknown --from", first)
	s.wantSuspended("shop")
	s.wantAccess("acme", old, false)
	s.want(1, "withdrawn", "migrate", emptyingFolder(t, 2))
}

func TestARecoveryKeepsNoTokenThatASuccessorMayHaveRevokedElsewhere(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	leaked, first := s.token("acme"), s.awaitSaved().Archive
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", first)
	s.start()
	s.want(0, "", "backup stop")
	s.want(0, "", "db revoke acme")
	s = s.destroy()
	s.want(3, "needs new tokens", "backup recover --lost-at unknown --from", first)
	s.wantAccess("acme", leaked, false)
}
