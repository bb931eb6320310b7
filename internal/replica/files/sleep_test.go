package files_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

const hotBytes = 40 * block

// sleepingHeir has been busy, and has then been left alone for an hour.
func sleepingHeir(t *testing.T) (s *scene, rehearsals *int) {
	s, rehearsals = busyFollower(t, true), new(int)
	s.Files.WithAccount(48 << 20)
	s.Files.Cache.RehearseWith(func(*pages.Rehearsal) { *rehearsals++ })
	s.post(2 * time.Second)
	s.r.Commit(s.h.Write(hotBytes))
	s.Busy = false
	if s.Run(time.Hour); len(s.Files.Dirty()) > 0 {
		t.Fatalf("it is not asleep: %v", s.r.File())
	}
	return s, rehearsals
}

func TestAFileThatHasSleptLeadsWithoutReadingItsPages(t *testing.T) {
	s, rehearsals := sleepingHeir(t)
	reads := 0
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRead {
			reads++
		}
		return nil
	})
	head, got := s.r.File().Head(), make([]byte, hotBytes)
	defer head.Close()
	if _, err := head.ReadAt(got, 0); err != nil || !bytes.Equal(got, s.h.Content()[:hotBytes]) {
		t.Fatalf("its pages are wrong: %v", err)
	}
	if reads > 1 || *rehearsals == 0 { // the one is of its hashes
		t.Errorf("it has made %d reads, after %d rehearsals", reads, *rehearsals)
	}
}

func TestAFileThatHasSleptFollowsAndSleepsAgain(t *testing.T) {
	s, _ := sleepingHeir(t)
	s.r.Third = true // until its leader names it again
	if s.post(2 * time.Second); !s.standing() {
		t.Error("it has let its pages go")
	}
	s.wantLevel()
	if s.Run(time.Minute); len(s.Files.Dirty()) > 0 || s.r.Log().Base() != s.h.Last {
		t.Errorf("it is not asleep: %v", s.r.File())
	}
}

func TestSleepersGiveWayBeforeMemoryIsShort(t *testing.T) {
	s, _ := sleepingHeir(t)
	account := s.Files.WithAccount(48 << 20)
	if s.Round(); !s.standing() {
		t.Fatal("it has not kept its pages")
	}
	account.Book(40<<20 - hotBytes*5/4)
	if s.Round(); s.standing() {
		t.Error("it has kept its pages")
	}
	account.Book(0)
	s.r.Commit(s.h.Write(filestest.Chunk))
	s.wantLevel()
}

func TestALeaderRehearsesBeforeItFallsAsleep(t *testing.T) {
	s, rehearsals := sleepingHeir(t)
	s.r.Acts = files.Leader
	head := s.r.File().Head()
	_, err := head.ReadAt(make([]byte, hotBytes), 0)
	s.Check(err)
	s.Round()
	head.Close()
	*rehearsals = 0
	if s.Run(time.Hour); len(s.Files.Dirty()) > 0 || !s.standing() || *rehearsals == 0 {
		t.Errorf("after %d rehearsals it stands by: %v, as %v", *rehearsals, s.standing(), s.r.File())
	}
}
