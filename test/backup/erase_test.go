package backup

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/knownbug"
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

func TestAFileThatArrivesAfterItsErasureIsTakenBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	var held atomic.Bool
	begun, erased := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(erased) })
	t.Cleanup(release)
	s.bucket.OnPut(func(key string) {
		if strings.HasSuffix(key, ".base") && held.CompareAndSwap(false, true) {
			close(begun)
			<-erased
		}
	})
	s.create("late")
	<-begun
	leader := s.LeaderOf("late")
	leader.Pause()
	s.Eventually("it is erased", func() error {
		var answer struct{ Erased bool }
		err := s.Others(leader)[0].Admin(http.MethodDelete, "/v1/databases/late?erase=1", nil, &answer)
		if err == nil && !answer.Erased {
			err = errors.New("some is left")
		}
		return err
	})
	release()
	files := func(want int) func() error {
		return func() error {
			if bases := storetest.Files(t, s.bucket.Dir, ".base"); len(bases) != want {
				return fmt.Errorf("the bucket has %v", bases)
			}
			return nil
		}
	}
	s.Eventually("the file arrives", files(2))
	knownbug.Expect(t, "upload-arrives-after-its-erasure", files(1)())
	leader.Resume()
	s.Eventually("only the neighbour's is left", files(1))
}
