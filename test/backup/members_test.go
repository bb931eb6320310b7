package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestANodeIsReplacedDuringAnOutage(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Cut)
	archive := filepath.Base(filepath.Dir(storetest.Files(t, s.bucket.Dir, "/key-1")[0]))
	s.Join()
	s.Eventually("the new node has the key", func() error {
		_, err := os.Stat(filepath.Join(s.Nodes[3].Dir, "tmp", "spool", archive, "key-1"))
		return err
	})

	var leader, at string
	rows := 0
	for steady := false; !steady; rows++ { // the balancer is at work
		before, err := s.node().Describe("acme")
		s.must(err)
		s.exec("acme", insert)
		after, err := s.node().Describe("acme")
		s.must(err)
		leader, at, steady = after.Leader, now(), after.Leader != "" && after.Leader == before.Leader
	}
	s.exec("acme", "DELETE FROM t")
	s.want(1, "flotilla backup status", "node remove", leader)
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.awaitOutput("Removed", "node remove "+leader)
	s.wantExport("acme", rows, "--at", at)
}

// Its reserve is the only second copy of what the leader has spooled.
func TestAFollowerIsNotRemovedWithAReserveThatMayBeNeeded(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Cut)
	s.exec("acme", insert)
	var follower string
	s.Eventually("a node has a reserve", func() error {
		for _, n := range s.Nodes {
			if kept, _ := filepath.Glob(filepath.Join(n.Dir, "tmp", "spool", "*", "reserve-*")); len(kept) > 0 {
				follower = n.Name
				return nil
			}
		}
		return os.ErrNotExist
	})
	s.want(1, "flotilla backup status", "node remove", follower)
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s.awaitOutput("Removed", "node remove "+follower)
}
