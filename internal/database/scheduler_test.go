package database

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A stickyFS has nothing cached, and makes reads of group 1 wait while it is locked.
type stickyFS struct {
	disk.FS
	sync.RWMutex
}

type stickyFile struct {
	disk.File
	fs *stickyFS
}

func (fs *stickyFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	if err == nil && strings.HasPrefix(path, "1/") {
		f = stickyFile{f, fs}
	}
	return f, err
}

func (f stickyFile) ReadAt(p []byte, off int64) (int, error) {
	f.fs.RLock()
	defer f.fs.RUnlock()
	return f.File.ReadAt(p, off)
}

func (h *fakeHost) freeze() {
	h.await("every worker is idle", func() bool {
		s := h.m.scheduler.Stats()
		h.frozen = !h.inRound && s.Active+s.Ready+s.Detached == 0
		return h.frozen
	})
}

// There are no rounds here, so nothing but the turn itself can detach it.
func TestATurnThatWaitsForTheDiskIsDetached(t *testing.T) {
	fs := &stickyFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
	// On a busy machine a call could be left coalescing, which only a round ends.
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour, noBursts: true})
	slow, quick := h.client(), &client{h: h, call: Call{Group: 2}}
	slow.expect("ok", "CREATE TABLE t AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 2000")
	quick.expect("1", "SELECT 1")

	for range 3 { // the later ones find a worker on standby
		h.freeze()
		fs.Lock()
		waiting, passing := slow.send("SELECT max(i) FROM t"), quick.send("SELECT 2")
		h.m.mu.Lock()
		h.m.scheduler.WakeWorkers()
		h.m.mu.Unlock()
		h.awaitCommits(1)
		fs.Unlock()
		h.set(func() { h.frozen = false })
		quick.check(passing, "2")
		slow.check(waiting, "2000")
		h.await("every turn is back", func() bool { return h.m.scheduler.Stats().Detached == 0 })
	}
}

func TestSeveralWorkersKeepEachDatabaseInOrderAndPassLongTurns(t *testing.T) {
	const workers, databases, calls = 4, 24, 50
	h := newFake(t, Options{Workers: workers, IdleTimeout: time.Hour, MaxCallTime: time.Hour})
	for group := range uint64(workers + 1) {
		(&client{h: h, call: Call{Group: 100 + group}}).send("CREATE TABLE t AS " + endless)
	}
	var wg sync.WaitGroup
	for group := range uint64(databases) {
		wg.Go(func() {
			c := &client{h: h, call: Call{Group: group + 1}}
			c.expect("ok ok ok", "CREATE TABLE t(a)", "INSERT INTO t VALUES (0)", closeStream)
			var replies []<-chan Reply
			for range calls {
				replies = append(replies, c.send("UPDATE t SET a = a + 1 RETURNING a", closeStream))
			}
			for i, reply := range replies {
				c.check(reply, fmt.Sprint(i+1, " ok"))
			}
		})
	}
	wg.Wait()
	h.await("only the endless turns run, and are detached", func() bool {
		return h.m.scheduler.Stats().Active == 0 && h.m.scheduler.Stats().Detached == workers+1
	})
}

func TestAQueryIsKnownWithoutDecodingIt(t *testing.T) {
	t.Parallel()
	for sql, want := range map[string]bool{all: true, "\n\t" + all: true, endless: true, insertTwo: false, "BEGIN": false} {
		if j := (&job{Call: Call{Body: body("", sql)}}); j.SeemsToRead() != want {
			t.Errorf("%q seems to read: %v", sql, !want)
		}
	}
}
