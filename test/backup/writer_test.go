package backup

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// cloneFrom starts a copy of the disk of a cluster of one node, beside that cluster.
func (s *site) cloneFrom(copied string) *site {
	c := harness.Prepare(s.t, harness.Options{Nodes: 1, Secure: true})
	secret, err := os.ReadFile(s.SecretFile)
	s.must(err)
	s.must(os.WriteFile(c.SecretFile, secret, 0o600))
	c.Token, c.Nodes[0].Token = s.Token, s.Token
	c.Nodes[0].Restore(copied)
	c.Nodes[0].Start()
	clone := &site{c, s.t, s.bucket}
	clone.confirm()
	return clone
}

// awaitBeat returns just after the next.
func (s *site) awaitBeat() {
	s.t.Helper()
	last := func() string {
		var sealed []byte
		for _, path := range storetest.Files(s.t, s.bucket.Dir, "/beat") {
			sealed, _ = os.ReadFile(path)
		}
		return string(sealed)
	}
	for before, until := last(), time.Now().Add(harness.Patience); last() == before; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(until) {
			s.t.Fatal("the cluster does not beat")
		}
	}
}

func TestACloneOfAnIdleClusterChangesNothingInItsArchive(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop")
	good := s.token("shop")
	s.start()
	first := s.awaitSaved().Archive
	s.awaitBeat() // so that the clone knows the last, and nothing gives it away at first
	clone := s.cloneFrom(s.Nodes[0].Copy())

	clone.exec("shop", insert)
	for _, words := range []string{"db erase acme --yes", "backup rekey", "db revoke shop", "db suspend shop"} {
		if code, out := clone.try(words); code == 0 {
			t.Errorf("%s has succeeded at the clone: %s", words, out)
		}
	}
	clone.must(clone.node().Delete("acme"))
	clone.awaitState("conflict")
	clone.start() // an archive of its own
	clone.want(0, "", "db revoke shop")
	s.awaitBeat()
	s.awaitSaved()

	s = s.destroy()
	s.want(0, "Recovered 2 of 2", "backup recover --lost-at unknown --from", first)
	s.wantRows("acme", 0)
	s.wantAccess("shop", good, true)
	s.wantRows("shop", 0)
}

func TestAClusterThatACloneHasReplacedStopsSaving(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.Nodes[0].Stop()
	moved := s.cloneFrom(s.Nodes[0].Copy())
	moved.awaitSaved()
	moved.awaitBeat()
	moved.awaitBeat() // the first may repeat the count
	s.Nodes[0].Start()
	s.WaitReady()
	s.want(1, "another cluster has written", "db erase acme --yes")
	s.awaitState("conflict")
	moved.exec("acme", insert)
	moved.awaitSaved()
	s.Eventually("the archive is marked", func() error {
		if len(storetest.Files(t, s.bucket.Dir, "/contested/")) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	spare := s.sibling()
	spare.want(3, "two clusters have written", "backup recover --lost-at unknown --from", s.bucket.URL)
	spare.wantRows("acme", 1)
	spare.want(3, "two clusters have written", "backup export acme --from", s.bucket.URL, filepath.Join(t.TempDir(), "acme.db"))
}

// forgetPlaces makes the next start of some nodes look like one after a reboot.
func (s *site) forgetPlaces(nodes ...*harness.Node) {
	for _, n := range nodes {
		for _, path := range storetest.Files(s.t, n.Dir, ".place") {
			s.must(os.Remove(path))
		}
	}
}

func (st status) isWatching() bool {
	return slices.ContainsFunc(st.Problems, func(p struct{ Message string }) bool {
		return strings.Contains(p.Message, "no other cluster is alive")
	})
}

func TestAfterARebootOfAllNodesTheBackupResumesWithoutAGap(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme", "shop")
	s.start()
	s.exec("acme", insert)
	harness.Kill(s.Nodes...)
	s.forgetPlaces(s.Nodes...)
	for _, n := range s.Nodes {
		n.Start()
	}
	s.WaitReady()
	s.await("watched", status.isWatching)
	s.exec("acme", insert)
	between := now()
	s.exec("acme", insert)
	s.until("db erase shop --yes")
	if st := s.awaitSaved(); st.Gaps > 0 {
		t.Errorf("%+v", st)
	}
	s.wantExport("acme", 2, "--at", between)
	s.wantExport("acme", 3)
}

func TestARestartInPlaceOrBesideAPeerWatchesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.awaitBeat()
	harness.Kill(s.Nodes...)
	s.forgetPlaces(s.Nodes[1:]...)
	began := time.Now()
	for _, n := range s.Nodes {
		n.Start()
	}
	s.WaitReady()
	if s.awaitSaved(); time.Since(began) >= 35*time.Second {
		t.Errorf("the backup took %v to resume", time.Since(began))
	}
}

func TestACloneDoesNotTakeOverWhileTheBucketRefusesItsOriginalsBeats(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Full)
	clone := s.cloneFrom(s.Nodes[0].Copy())
	time.Sleep(40 * time.Second)
	if st, err := clone.status(); !st.isWatching() {
		t.Fatalf("the clone has been admitted: %+v, %v", st, err)
	}
	s.bucket.Set(storetest.None)
	clone.awaitState("conflict")
	s.awaitSaved()
	s.wantExport("acme", 0)
}

func TestAStaleCopyDoesNotShutOutAnOriginalThatHasNeverBeaten(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	_, release := s.holdRequests(s.bucket.OnGet, "/beat")
	s.start()
	n := s.Nodes[0]
	stale := n.Copy()
	s.exec("acme", insert)
	s.awaitSaved()
	n.Stop()
	release()
	clone := s.cloneFrom(stale)
	clone.awaitState("conflict")
	clone.Nodes[0].Stop()
	n.Start()
	s.WaitReady()
	s.want(0, "", "backup rekey") // which reads the beat
}

func TestAWatchGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	s.awaitSaved()
	n := s.Nodes[0]
	n.Kill()
	s.forgetPlaces(n)
	n.Start()
	s.WaitReady()
	s.exec("acme", insert)
	var history struct {
		Ranges []struct{ To struct{ Time string } }
	}
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme/history", nil, &history))
	s.want(0, "", "db fork acme copy --at", history.Ranges[0].To.Time)
	s.wantRows("copy", 1)
	for range 12 { // no process lives for a whole watch
		if time.Sleep(15 * time.Second); len(storetest.Files(t, s.bucket.Dir, ".base")) > 1 {
			return
		}
		n.Kill()
		n.Start()
		s.WaitReady()
	}
	t.Error("nothing has been saved")
}

func TestACopyWithoutItsRootIsNotAdmitted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	harness.Kill(s.Nodes...)
	s.forgetPlaces(s.Nodes...)
	s.Nodes[0].Start()
	time.Sleep(45 * time.Second)
	var place []byte
	s.Eventually("it notes its place", func() error {
		for _, path := range storetest.Files(t, s.Nodes[0].Dir, ".place") {
			if place, _ = os.ReadFile(path); len(place) > 0 {
				return nil
			}
		}
		return os.ErrNotExist
	})
	if bytes.Count(place, []byte("\n")) != 2 { // a watch has a second line
		t.Errorf("it has been admitted: %q", place)
	}
}

func TestADirectoryThatIsPutBackInPlaceMarksNoArchive(t *testing.T) {
	t.Parallel()
	s, snapshot := newSite(t, 1), t.TempDir()
	n := s.Nodes[0]
	s.create("acme")
	s.start()
	s.awaitBeat()
	n.Stop()
	s.must(exec.Command("cp", "-r", n.Dir+"/.", snapshot).Run())
	n.Start()
	s.WaitReady()
	s.awaitBeat()
	s.awaitBeat() // the first may repeat the count
	s.awaitBeat()
	n.Stop()
	s.must(exec.Command("find", n.Dir, "-mindepth", "1", "-delete").Run())
	s.must(exec.Command("cp", "-r", snapshot+"/.", n.Dir).Run())
	n.Start()
	s.confirm()
	s.awaitState("conflict")
	s.sibling().want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
}
