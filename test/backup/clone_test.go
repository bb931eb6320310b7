package backup

import (
	"errors"
	"net/http"
	"testing"
)

// snapshot returns a function that puts a cluster of one node back as it is now. So one node can play a cluster and its
// clone in turn.
func (s *site) snapshot() (back func()) {
	n := s.Nodes[0]
	n.Stop()
	copied := n.Copy()
	n.Start()
	s.WaitReady()
	return func() {
		n.Stop()
		n.Restore(copied)
		n.Start()
		s.confirm()
	}
}

// confirm admits the copied disk of a cluster of one node.
func (s *site) confirm() {
	s.until("node confirm n1 --accept-data-loss")
	s.WaitReady()
}

// until repeats a command until it succeeds.
func (s *site) until(words string) {
	s.t.Helper()
	s.Eventually(words+" succeeds", func() error {
		if code, out := s.try(words); code != 0 {
			return errors.New(out)
		}
		return nil
	})
}

func TestACloneChangesNothingInItsOriginalsArchive(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop")
	leaked, shop := s.token("acme"), s.token("shop")
	s.start()
	clone := s.snapshot()
	for range 10 {
		s.exec("acme", insert)
	}
	s.want(0, "", "db revoke acme")
	good, first := s.token("acme"), s.awaitSaved().Archive
	original := s.snapshot()

	clone()
	s.awaitState("conflict")
	s.want(1, "another cluster has written", "db erase acme --yes")
	s.want(1, "another cluster has written", "backup rekey")
	s.want(0, "", "backup stop")
	s.start()
	s.must(s.node().Delete("shop"))
	s.awaitSaved()
	spare := s.sibling() // so far it may have been rolled back
	spare.want(0, "Recovered 2 of 2", "backup recover --lost-at unknown --from", first)
	spare.wantAccess("acme", leaked, false)
	spare.wantAccess("acme", good, true)
	spare.wantAccess("shop", shop, false)

	for range 8 { // epochs rise by random steps, and this one is to pass the original's
		s.want(0, "", "db revoke acme")
	}
	staging := s.token("acme")
	spare = spare.destroy()
	spare.want(0, "needs new tokens", "backup recover --lost-at unknown --from", first)
	spare.wantAccess("acme", staging, false)
	original()
	s.exec("acme", insert)
	s.bookmark("acme")
	spare = spare.destroy()
	spare.want(0, "Recovered 2 of 2", "backup recover --lost-at unknown --from", first)
	spare.wantAccess("shop", shop, true)
	spare.wantAccess("acme", staging, false)
	spare.wantAccess("acme", good, true)
}

func TestARollbackThatNobodyNoticedRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "suspended")
	leaked := s.token("acme")
	back := s.snapshot()
	s.start()
	s.want(0, "", "db revoke acme")
	s.want(0, "", "db suspend suspended")
	good, first := s.token("acme"), s.awaitSaved().Archive
	back()
	s.start()
	s = s.destroy()
	s.want(3, "Recovered 2 of 2", "backup recover --lost-at unknown --from", first) // since the cluster has gone on in another
	s.wantAccess("acme", leaked, false)
	s.wantAccess("acme", good, true)
	s.wantSuspended("suspended")
}

func TestAForkThatIsHeldUpRevivesNoNameThatWasDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	at, forked := s.bookmark("acme"), make(chan error)
	begun, release := s.holdRequests(s.bucket.OnGet, ".base")
	go func() {
		forked <- s.node().Admin(http.MethodPost, "/v1/databases/acme/fork", map[string]string{"name": "copy", "at": at}, nil)
	}()
	<-begun
	s.Eventually("it is fetching", func() error {
		var list struct{ Restores []struct{} }
		if err := s.node().Admin(http.MethodGet, "/v1/backup/restores", nil, &list); err != nil || len(list.Restores) > 0 {
			return err
		}
		return errors.New("nothing is")
	})
	s.create("copy")
	s.must(s.node().Delete("copy"))
	if release(); <-forked == nil {
		t.Error("the fork has succeeded")
	}
	s.wantNone("copy")
}

func TestABookmarkOfAHistoryThatWasRolledBackNamesNoOtherState(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	back := s.snapshot()
	s.exec("acme", insert)
	s.exec("acme", insert)
	givenUp := s.bookmark("acme")
	back()
	s.want(0, "", "backup stop --discard-unsaved") // which does not wait for the conflict to show
	s.start()
	for range 5 {
		s.exec("acme", insert)
	}
	present := s.bookmark("acme")
	s.want(1, "rolled back", "db fork acme wrong --at", givenUp)
	s.exec("acme", insert)
	s.want(0, "Restored", "db restore acme --at", present)
	s.wantRows("acme", 5)
	s.want(0, "Restored", "db restore acme --undo")
	s.wantRows("acme", 6)
}
