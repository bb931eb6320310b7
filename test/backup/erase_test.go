package backup

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
)

func TestALateRepeatOfAnErasureSparesALaterDatabase(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	for _, name := range []string{"alive", "deleted"} {
		if s.create(name); name == "deleted" {
			s.must(s.node().Delete(name))
		}
		var first struct{ ID string }
		s.must(s.node().Admin(http.MethodGet, "/v1/databases/"+name+"/id", nil, &first))
		erase := func() error {
			var answer struct{ Erased bool }
			err := s.node().Admin(http.MethodDelete, "/v1/databases/"+name+"?erase=1&id="+first.ID, nil, &answer)
			if err == nil && !answer.Erased {
				err = fmt.Errorf("some of %s is left", name)
			}
			return err
		}
		s.Eventually("it is erased", erase)
		s.want(1, "", "db undelete", name)

		s.create(name)
		s.exec(name, insert)
		s.must(s.node().Delete(name))
		s.must(erase())
		s.want(0, "Undeleted", "db undelete", name)
		s.wantRows(name, 1)
	}
}

func TestAnUndeleteThatIsUnderWayDoesNotOutlastAnErasure(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.must(s.node().Delete("acme"))
	s.awaitSaved()
	var once sync.Once
	downloaded, erased, undeleted := make(chan struct{}), make(chan struct{}), make(chan int)
	s.bucket.AfterGet(func(key string) {
		if strings.HasSuffix(key, ".base") {
			once.Do(func() { close(downloaded); <-erased })
		}
	})
	go func() {
		code, _ := s.try("db undelete acme")
		undeleted <- code
	}()
	select {
	case <-downloaded:
	case code := <-undeleted:
		t.Fatalf("the undelete exited with %d before its download", code)
	}
	code, out := s.try("db erase acme --yes")
	if close(erased); code != 0 || <-undeleted == 0 {
		t.Errorf("both have succeeded, or the erasure has not: %s", out)
	}
	s.want(1, "", "db describe acme")
}

func TestARecoveryOfAnEarlierArchiveLeavesOutWhatWasErasedSince(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop")
	s.start()
	before, first := now(), s.awaitSaved().Archive
	s.want(0, "", "backup stop")
	s.start()
	s.want(0, "", "db erase acme --yes")
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --at "+before, "--from", first)
	s.want(1, "", "db describe acme")
}

func TestARepeatedRecoveryDoesNotMakeAgainWhatWasErased(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	first := s.awaitSaved().Archive
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", first)
	s.start()
	s.want(0, "", "db erase acme --yes")
	s.want(3, "erased in this cluster", "backup recover --lost-at unknown --from", first)
	s.want(1, "", "db describe acme")
}
