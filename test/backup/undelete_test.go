package backup

import (
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAnUndeleteToAnEarlierLifeHasTheLastSettings(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.must(s.node().Create("acme", nil))
	s.start()
	first := s.bookmark("acme")
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db undelete acme")
	s.want(0, "", "db limit acme 50MiB")
	s.want(0, "", "db suspend acme --writes-only")
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db undelete acme --at", first)
	s.wantLimit("acme", 50<<20)
	s.want(0, "WRITES SUSPENDED", "db describe acme")
}

func TestKeysStaySpentAfterAnUndeleteToAnEarlierState(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	before := s.bookmark("acme")
	s.must(s.keyed("payment"))
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db undelete acme --at", before)
	if err := s.keyed("payment"); harness.Code(err) != "IDEMPOTENCY_EXPIRED" {
		t.Errorf("the repeat of a call that was taken back: %v", err)
	}
}

func TestARestoreCanBeUndoneAfterAnUndelete(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	empty := s.bookmark("acme")
	s.exec("acme", insert)
	s.want(0, "Restored", "db restore acme --at", empty)
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db undelete acme")
	s.want(0, "Restored", "db restore acme --undo")
	s.wantRows("acme", 1)

	undone := s.bookmark("acme")
	s.exec("acme", insert)
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db restore acme --at", undone)
	s.want(1, "nothing to undo", "db restore acme --undo --again")
}

func TestADryRunCountsTheWritesBeforeAnUndelete(t *testing.T) {
	t.Parallel()
	const writes = 20
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	at := s.bookmark("acme")
	for range 2 {
		for range writes / 2 {
			s.exec("acme", insert)
		}
		s.must(s.node().Delete("acme"))
		s.want(0, "Undeleted", "db undelete acme")
	}
	var answer struct{ Batches int }
	s.must(s.node().Admin(http.MethodPost, "/v1/databases/acme/restore", map[string]any{"at": at, "dry_run": true}, &answer))
	if answer.Batches < writes || answer.Batches >= 2*writes {
		t.Errorf("it counts %d of %d", answer.Batches, writes)
	}
}

func TestTheRepeatOfARestoreThatUndeletedChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	before := now()
	s.exec("acme", insert, insert)
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db restore acme --at", before)
	s.exec("acme", insert)
	s.want(0, "already", "db restore acme --at", before)
	s.wantRows("acme", 1)
	s.want(0, "Restored", "db restore acme --again --at", before)
	s.wantRows("acme", 0)
}

func TestTheListOfDeletedDatabasesNeedsTheDirectory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db undelete acme")
	harness.Kill(s.Nodes[1:]...)
	var list struct{ Databases []any }
	client := harness.Client{URL: s.node().URL, Token: s.Token}
	if err := client.Admin(http.MethodGet, "/v1/databases?deleted=1", nil, &list); err == nil && len(list.Databases) > 0 {
		t.Errorf("it lists %v", list.Databases)
	}
}
