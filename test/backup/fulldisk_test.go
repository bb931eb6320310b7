package backup

import (
	"net/http"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

const rewrite = "UPDATE t SET pad = randomblob(300000)"

// newFullSite has a database with one large row, on disks that have three quarters of their reserve free.
func newFullSite(t *testing.T) *site {
	const diskSize = 512 << 20
	s := &site{harness.Start(t, harness.Options{Secure: true, DiskSize: diskSize}), t, storetest.Start(t)}
	s.create("acme", "bulk")
	s.exec("acme", insert, rewrite)
	s.exec("bulk", "INSERT INTO t (pad) VALUES (randomblob(3000000))")
	s.start()
	for range 3 { // the log gives some space back
		for _, n := range s.Nodes {
			n.FillDisk(diskSize / 16 * 3 / 4)
		}
		time.Sleep(time.Second)
	}
	s.Eventually("the disks are full", func() error {
		if _, err := s.node().Exec("acme", "INSERT INTO t (pad) VALUES (randomblob(1000000))"); err == nil {
			t.Fatal("the disks have room")
		}
		_, err := s.node().Exec("acme", rewrite)
		return err
	})
	return s
}

// rewriteOften returns the longest time that one write took, with its repeats.
func (s *site) rewriteOften(times int) (longest time.Duration) {
	for range times {
		began := time.Now()
		s.Eventually("it takes a write", func() error { _, err := s.node().Exec("acme", rewrite); return err })
		longest = max(longest, time.Since(began))
	}
	s.t.Logf("the slowest of %d writes took %v", times, longest)
	return longest
}

func TestFullDisksAndKillsLeaveNoGap(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	for range 2 {
		if longest := s.rewriteOften(150); longest > 10*time.Second {
			t.Errorf("writes were refused for %v", longest)
		}
		described, err := s.node().Describe("acme")
		s.must(err)
		s.Node(described.Leader).Kill()
		s.Node(described.Leader).Start()
	}
	s.rewriteOften(50)
	s.Eventually("rows can be deleted", func() error { _, err := s.node().Exec("bulk", "DELETE FROM t"); return err })
	s.wantNoGap("acme")
	s.must(s.node().Delete("bulk"))
}

func (s *site) wantNoGap(name string) {
	s.t.Helper()
	s.awaitLevel("ok", "behind", "failing")
	var history struct{ Ranges []any }
	if s.must(s.node().Admin(http.MethodGet, "/v1/databases/"+name+"/history", nil, &history)); len(history.Ranges) != 1 {
		s.t.Errorf("%s has the ranges %v", name, history.Ranges)
	}
}

func TestWritesThatOutrunTheBucketOnFullDisksLeaveNoGap(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	s.bucket.OnPut(func(string) { time.Sleep(500 * time.Millisecond) })
	s.rewriteOften(100)
	s.restart(harness.Kill)
	s.rewriteOften(50)
	s.wantNoGap("acme")
}

func TestFullDisksTakeWritesWhileTheBucketIsAway(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	s.bucket.Set(storetest.Hung)
	defer s.bucket.Set(storetest.None)
	if longest := s.rewriteOften(100); longest > 9*time.Second { // in which its leader gives up
		t.Errorf("at first writes were refused for %v", longest)
	}
	for _, fault := range []storetest.Fault{storetest.Hung, storetest.Cut} {
		if s.bucket.Set(fault); s.rewriteOften(100) > 8*time.Second {
			t.Error("writes wait for the bucket again")
		}
	}
}

func TestFullDisksTakeWritesIfTheBucketHangsAndTheLeaderDies(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	described, err := s.node().Describe("acme")
	s.must(err)
	leader := s.Node(described.Leader)
	s.bucket.Set(storetest.Hung)
	defer s.bucket.Set(storetest.None)
	for i := 0; i < 100 && err == nil; i++ {
		_, err = leader.Exec("acme", rewrite)
	}
	leader.Kill()
	if longest := s.rewriteOften(100); longest > 20*time.Second {
		t.Errorf("writes were refused for %v", longest)
	}
}
