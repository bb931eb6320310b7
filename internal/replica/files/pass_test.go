package files_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

const mixedFiles, mixedWrites = 12, 30

// crashBusyNode returns the next boot of a node whose files all have entries in the log, some in pieces.
func crashBusyNode(t *testing.T) (*filestest.Node, map[uint64]*filestest.History) {
	n, histories := filestest.New(t), map[uint64]*filestest.History{}
	for group := uint64(1); group <= mixedFiles; group++ {
		histories[group] = filestest.NewHistory(int(group) * block)
		n.Found(group, histories[group])
	}
	for i := range mixedWrites {
		for group := uint64(1); group <= mixedFiles; group++ {
			n.Replicas[group].Commit(histories[group].WriteIn(1+i%3, 300)...)
		}
	}
	n.Log.Write(true)
	n.Loop.Env.Settle()
	return filestest.Open(t, n.Disk.Synced()), histories
}

func onLogRead(n *filestest.Node, do func() error) {
	n.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRead && strings.HasPrefix(path, datadir.Log) {
			return do()
		}
		return nil
	})
}

func TestOnePassOverTheLogFeedsAllFiles(t *testing.T) {
	n, histories := crashBusyNode(t)
	reads := 0
	onLogRead(n, func() error { reads++; return nil })
	for group, h := range histories {
		n.WantContent(n.Replicas[group], h.Content())
	}
	if reads == 0 || reads > mixedFiles*mixedWrites/10 {
		t.Errorf("the log was read %d times", reads)
	}
}

func TestFilesOutliveAPassThatFails(t *testing.T) {
	n, histories := crashBusyNode(t)
	reads := 0
	onLogRead(n, func() error {
		if reads++; reads == 2 {
			return syscall.EIO
		}
		return nil
	})
	for group, h := range histories {
		n.WantContent(n.Replicas[group], h.Content())
	}
}

func TestFileThatIsAwaitedOrWrittenDuringAPassGetsEachEntryOnce(t *testing.T) {
	n, histories := crashBusyNode(t)
	n.Replicas[3].Wanted = true
	n.Replicas[3].File().Hurry()
	for range 10 {
		n.Replicas[3].Commit(histories[3].WriteIn(2, 200)...)
		n.Replicas[4].Commit(histories[4].Write(200))
		n.Round()
	}
	for group, h := range histories {
		n.WantContent(n.Replicas[group], h.Content())
	}
}

func TestStopFinishesAPass(t *testing.T) {
	n, _ := crashBusyNode(t)
	(&scene{Node: n}).shutDown()
	if left := n.Files.Unwritable() + n.Files.Replaying(); left > 0 {
		t.Errorf("%d files are unfinished", left)
	}
}

func TestNodeThatJoinsABusyCellLetsItsClientsGoFirst(t *testing.T) {
	n, _ := crashBusyNode(t)
	n.Busy = true
	if n.Run(2 * time.Second); n.Files.Replaying() != mixedFiles {
		t.Errorf("only %d files have yet to be replayed", n.Files.Replaying())
	}
	n.Until("all are replayed", func() bool { return n.Files.Replaying() == 0 })
}
