package files_test

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// The disk ends one job at a time, and some other file always wants the place for its memory's sake.
func TestTheOldestFileIsCheckpointedWhileOthersWantRelief(t *testing.T) {
	s := newScene(t)
	var writes []func()
	for group := range uint64(24) {
		h := filestest.NewHistory(4 * block)
		r := s.Found(2+group, h)
		writes = append(writes, func() { r.Commit(h.Write(4 * block)) })
	}
	s.Files.LimitMemory(0, filestest.Pending)
	s.r.Commit(s.h.Write(1))
	for i := 0; s.r.Log().Base() < s.h.Last; i++ {
		if s.Log.Overloaded() {
			t.Fatalf("the log is full after %d writes", i)
		}
		writes[i%len(writes)]()
		s.Loop.Pass(loop.Tick / 2)
		s.Log.Write(true)
		s.Files.Run(true)
		s.Loop.Env.Step()
	}
}
