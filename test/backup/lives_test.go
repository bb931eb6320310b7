package backup

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// namesakeIn returns the bookmark that a refusal offers for an earlier database of a name.
func (s *site) namesakeIn(refusal string) string {
	s.t.Helper()
	_, bookmark, ok := strings.Cut(refusal, "all the same, give --at ")
	if !ok {
		s.t.Fatalf("no namesake is refused: %s", refusal)
	}
	return strings.Fields(bookmark)[0]
}

func (s *site) setAside() []struct{ Node, ID string } {
	var list struct{ Copies []struct{ Node, ID string } }
	s.must(s.node().Admin(http.MethodGet, "/v1/set-aside", nil, &list))
	return list.Copies
}

func (s *site) awaitKept() { s.awaitOutput("the database is deleted", "set-aside list") }

func (s *site) purgeAll() {
	s.awaitKept()
	for _, c := range s.setAside() {
		s.must(s.node().Admin(http.MethodDelete, "/v1/set-aside/"+c.Node+"/"+c.ID, nil, nil))
	}
}

func (s *site) wantNone(name string) {
	s.t.Helper()
	if _, err := s.node().Describe(name); harness.Status(err) != http.StatusNotFound {
		s.t.Errorf("%s should not exist: %v", name, err)
	}
}

func TestWritesThatRaceADeletionOutlastAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	var writers sync.WaitGroup
	acknowledged := make([]int, 4)
	for i := range acknowledged {
		writers.Go(func() {
			for _, err := s.node().Exec("acme", insert); err == nil; _, err = s.node().Exec("acme", insert) {
				acknowledged[i]++
			}
		})
	}
	s.bookmark("acme")
	s.must(s.node().Delete("acme"))
	writers.Wait()
	s.restart(harness.Kill)
	s.awaitSaved()
	s.want(0, "Undeleted", "db undelete acme")
	want := acknowledged[0] + acknowledged[1] + acknowledged[2] + acknowledged[3]
	if got := s.exec("acme", "SELECT count(*) FROM t")[0][0].(int64); got < int64(want) {
		t.Errorf("it has %d of %d acknowledged rows", got, want)
	}
}

func TestADeletionIsDatedByItsCommitAndOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("early", "late", "unsaved")
	s.start()
	s.must(s.node().Delete("early"))
	s.bucket.Set(storetest.Cut)
	s.must(s.node().Delete("unsaved"))
	between := now()
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.create("brief")
	s.must(s.node().Delete("brief"))
	s.must(s.node().Delete("late"))
	s.restart(harness.Kill)
	s.awaitSaved()

	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --at "+between, "--from", s.bucket.URL)
	s.wantRows("late", 0)
	s.destroy().want(0, "Recovered 0 of 0", "backup recover --lost-at unknown --from", s.bucket.URL)
}

func TestNamesakesOfAnOutageKeepTheirOrder(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("shop")
	s.start()
	s.must(s.node().Delete("shop"))
	s.awaitOutput("shop", "db undelete")
	s.bucket.Set(storetest.Full)
	s.create("shop", "acme")
	s.want(1, "NOT_RESTORABLE", "db fork shop other --at", now())
	s.bucket.Set(storetest.Cut)
	s.awaitState("behind")
	s.exec("shop", insert)
	s.must(s.node().Delete("shop"))
	s.restart(harness.Stop)
	s.must(s.node().Delete("acme"))
	s.create("acme")
	s.exec("acme", insert, insert)
	s.bucket.Set(storetest.None)
	s.awaitSaved()

	s.want(0, "Undeleted", "db undelete shop")
	s.wantRows("shop", 1)
	s.wantExport("acme", 2)
	s.wantExport("acme", 2, "--at", now())
	harness.Kill(s.Nodes[1:]...)
	s.awaitOutput("Rescued 2 of 2", rescueAll)
	s.wantRows("acme", 2)
}

func TestAnUndeleteKeepsASuspension(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.want(0, "", "db suspend acme --writes-only")
	s.want(0, "", "db fork acme other --at", s.bookmark("acme"))
	s.must(s.node().Delete("acme"))
	s.want(0, "", "db undelete acme")
	s.want(0, "WRITES SUSPENDED", "db describe acme")
	if out := s.want(0, "", "db describe other"); strings.Contains(out, "SUSPENDED") {
		t.Errorf("a fork is suspended:\n%s", out)
	}
}

// holdUploads keeps those whose key has a text from the bucket until release is called. begun is closed by the first.
func (s *site) holdUploads(text string) (begun <-chan struct{}, release func()) {
	return s.holdRequests(s.bucket.OnPut, text)
}

func (s *site) holdRequests(on func(func(key string)), text string) (begun <-chan struct{}, release func()) {
	first, released := make(chan struct{}), make(chan struct{})
	begin, release := sync.OnceFunc(func() { close(first) }), sync.OnceFunc(func() { close(released) })
	s.t.Cleanup(release)
	on(func(key string) {
		if strings.Contains(key, text) {
			begin()
			<-released
		}
	})
	return first, release
}

func TestAnErasureWaitsForAnUpload(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	begun, release := s.holdUploads(".base")
	s.must(s.node().Create("acme", nil))
	<-begun
	var answer struct{ Erased bool }
	if s.must(s.node().Admin(http.MethodDelete, "/v1/databases/acme?erase=1", nil, &answer)); answer.Erased {
		t.Fatal("it is called erased while its file is on its way")
	}
	release()
	s.want(0, "Erased acme", "db erase acme --yes")
	if left := storetest.Files(t, s.bucket.Dir, "/db/"); len(left) > 0 {
		t.Errorf("left: %v", left)
	}
}

func TestARescueLeavesAnErasedDatabaseErased(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme", "erased")
	s.start()
	s.leaveBehind(func() { s.want(0, "Erased", "db erase erased --yes") })
	s.awaitOutput("Rescued ", rescueAll)
	s.wantRows("acme", 0)
	s.wantNone("erased")
}

func TestARestoreOrForkWithAnOldIDChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	var old struct{ ID string }
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme/id", nil, &old))
	at := s.bookmark("acme")
	s.must(s.node().Delete("acme"))
	for _, want := range []int{http.StatusNotFound, http.StatusConflict} {
		for _, q := range []struct{ action, name, at string }{{"restore", "", at}, {"fork", "other", at}, {"fork", "other", ""}} {
			err := s.node().Admin(http.MethodPost, "/v1/databases/acme/"+q.action+"?id="+old.ID,
				map[string]string{"name": q.name, "at": q.at}, nil)
			if harness.Status(err) != want {
				t.Fatalf("%+v: %v, want %d", q, err, want)
			}
		}
		if want == http.StatusNotFound {
			s.create("acme")
			s.exec("acme", insert)
		}
	}
	s.wantRows("acme", 1)
}

func TestANamesakeDoesNotStandInForADatabaseThatWasNeverSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.must(s.node().Delete("acme"))
	s.awaitOutput("acme", "db undelete")
	s.bucket.Set(storetest.Cut)
	s.awaitState("behind")
	s.create("acme")
	s.must(s.node().Delete("acme"))
	s.restart(harness.Kill)
	s.purgeAll()
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.want(0, `"bookmark": ""`, "db history --json acme")
	s.want(1, "NOT_RESTORABLE", "db undelete acme")
	s.wantExport("acme", -1)
}

func TestARescueBringsBackADatabaseThatOnlyTheBackupKnows(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.start()
	root, err := s.node().Describe("_root")
	s.must(err)
	survivor := s.Node(root.Replicas[0].Node)
	survivor.Stop()
	s.create("acme")
	s.exec("acme", insert)
	s.want(0, "", "db limit acme 50MiB")
	s.bookmark("acme")
	var lost []string
	for _, n := range s.Others(survivor) {
		lost = append(lost, n.Name)
	}
	harness.Kill(s.Others(survivor)...)
	survivor.Start()
	s.awaitOutput("Rescued 1 of 1", "db rescue --all --accept-data-loss --lost-are-off --lost "+strings.Join(lost, ","))
	s.wantRows("acme", 1)
	s.wantLimit("acme", 50<<20)
}

func TestAnUndeleteNeedsNoUpload(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "other")
	s.start()
	s.must(s.node().Delete("acme"))
	s.awaitOutput("acme", "db undelete")
	s.holdUploads("/packs/")
	s.exec("other", insert)
	s.want(0, "Undeleted", "db undelete acme")
}

func TestAKeptCopyOfAnErasedDatabaseIsNeverSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.start()
	s.bucket.Set(storetest.Cut)
	s.awaitState("behind")
	s.create("acme")
	s.must(s.node().Delete("acme"))
	s.awaitKept()
	keeper := s.Node(s.setAside()[0].Node)
	keeper.Stop()
	s.bucket.Set(storetest.None)
	s.Eventually("the erasure is taken", func() error {
		return s.node().Admin(http.MethodDelete, "/v1/databases/acme?erase=1", nil, nil)
	})
	s.want(0, "", "backup stop")
	s.start()
	s.bucket.Set(storetest.Cut) // until it has heard of the new archive
	keeper.Start()
	keeper.WaitReady()
	s.awaitState("behind")
	s.bucket.Set(storetest.None)
	s.awaitOutput(`"copies": []`, "set-aside list --json")
	if saved := storetest.Files(t, s.bucket.Dir, ".base"); len(saved) > 0 {
		t.Errorf("saved: %v", saved)
	}
}
