package files_test

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

func TestIdleFilesDoNotPileUpWhileOthersAreWritten(t *testing.T) {
	const most, written = 8, 64
	n := filestest.New(t)
	n.Files.LimitDirty(most)
	var writes []func()
	for group := range uint64(written) {
		h := filestest.NewHistory(block)
		r := n.Found(group+1, h)
		writes = append(writes, func() { r.Commit(h.Write(8)) })
	}
	for _, write := range writes {
		write()
	}
	// They are idle after 4 s, and the log does not need them yet.
	for end := n.Loop.Now() + 6*time.Second; n.Loop.Now() < end; n.Round() {
		n.Load.NoteWrite(-time.Hour)
	}
	if dirty := len(n.Files.Dirty()); dirty > most {
		t.Errorf("%d files are still open", dirty)
	}
}
