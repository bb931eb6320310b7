package database

import (
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// buggy makes a request panic until the test ends, and returns it.
func buggy(t *testing.T) string {
	sound := stream.ErrSQLNotFound
	stream.ErrSQLNotFound = nil
	t.Cleanup(func() { stream.ErrSQLNotFound = sound })
	return `{"type":"execute","stmt":{"sql_id":7}}`
}

func TestAPanicEndsOnlyItsCall(t *testing.T) {
	bug := buggy(t)
	h := withTable(t, Options{})
	const thrice = "INTERNAL_ERROR INTERNAL_ERROR INTERNAL_ERROR"

	// The calls before and after it are in the same turn.
	h.set(func() { h.frozen = true })
	a, b, c := h.client(), h.keyed("k"), h.client()
	before := a.send(insertTwo)
	panics := b.send("INSERT INTO t VALUES (3)", bug, closeStream)
	after := c.send("INSERT INTO t VALUES (4)")
	h.set(func() { h.frozen = false })
	h.Kick()
	a.check(before, "ok")
	b.check(panics, "INTERNAL_ERROR INTERNAL_ERROR ok")
	c.check(after, "ok")
	b.expect("INTERNAL_ERROR INTERNAL_ERROR ok", "INSERT INTO t VALUES (3)", bug, closeStream)

	// In a transaction, even one that it has committed.
	a.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (5)")
	a.expect(thrice, "INSERT INTO t VALUES (6)", "COMMIT", bug)
	a.expect("NOT_APPLIED", "COMMIT")

	// On a reader.
	c.expect("ok 1,2,4", "BEGIN READONLY", all)
	c.expect(thrice, all, bug, all)
	h.await("the reader is closed", func() bool { return h.m.readers.Load() == 0 })
	h.expect("1,2,4 ok", all, "PRAGMA integrity_check")
}

type panickyError struct{}

func (panickyError) Error() string { panic("a bug") }

func TestAPanicOutsideItsSQLTellsACallNothing(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.admitErr, h.writeErr = panickyError{}, panickyError{} })
	if r := <-h.client().send(insertTwo); r.Status != Unknown {
		t.Errorf("got %+v", r)
	}
	h.set(func() { h.admitErr, h.writeErr = nil, nil })
	h.expect("ok 1,2", insertTwo, all)
}

type panickyFile struct{ sqlite.File }

func TestAPanicEndsOnlyItsImport(t *testing.T) {
	if _, ok := errors.AsType[*sqlite.Panic](checkContent(panickyFile{}, t.TempDir(), DefaultImportCheckTime, false)); !ok {
		t.Error("it was not reported")
	}
}

// A flakyFS has nothing cached, and its next read calls bug.
type flakyFS struct {
	disk.FS
	bug atomic.Pointer[func()]
	// sparesSnapshots keeps the bug for the head's next read.
	sparesSnapshots bool
}

type flakyFile struct {
	disk.File
	fs *flakyFS
}

func (fs *flakyFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	if err == nil {
		f = flakyFile{f, fs}
	}
	return f, err
}

func (f flakyFile) ReadCached([]byte, int64) bool { return false }

func (f flakyFile) ReadAt(p []byte, off int64) (int, error) {
	if f.fs.sparesSnapshots && strings.Contains(string(debug.Stack()), "pages.(*Snapshot)") {
		return f.File.ReadAt(p, off)
	}
	if bug := f.fs.bug.Swap(nil); bug != nil {
		(*bug)()
	}
	return f.File.ReadAt(p, off)
}

// The head has the turn's earlier writes, and nobody knows what the panic has left of them.
func TestNothingIsCommittedFromAHeadThatHasPanicked(t *testing.T) {
	fs := &flakyFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour})
	h.expect("ok ok", "CREATE TABLE t(a)", "CREATE TABLE cold AS SELECT 1 a")
	h.depose(nil, false)
	h.expect("ok", "INSERT INTO t VALUES (1)")

	h.freeze()
	var committed atomic.Bool // on a busy machine the first call gets a turn of its own
	fs.bug.Store(new(func() {
		h.set(func() { committed.Store(len(h.commits) > 0) })
		panic("a bug")
	}))
	before, panics := h.client().send(insertTwo), h.client().send("UPDATE cold SET a = 2")
	h.set(func() { h.frozen, h.paused = false, true })
	h.await("it has panicked", func() bool { return fs.bug.Load() == nil })
	select {
	case r := <-panics:
		if r.Status != Unknown {
			t.Errorf("the call that panicked got %v", r.Status)
		}
	case <-time.After(time.Minute):
		t.Error("the call that panicked waits for a commit")
	}
	h.set(func() { h.paused = false })
	if r := <-before; !committed.Load() {
		if r.Status != NotLeader {
			t.Errorf("the call before it got %v", r.Status)
		}
		h.expect("1 ok", all, "PRAGMA integrity_check")
	}
}

// A reader gets its snapshot from the turn's commit, and such a turn has none.
func TestAPanicSparesAReadThatWaitsForItsSnapshot(t *testing.T) {
	// On a busy machine the read gets a turn of its own, and comes to the disk first.
	fs := &flakyFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2))), sparesSnapshots: true}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour, TransactionTimeout: time.Hour})
	h.expect("ok ok", "CREATE TABLE t(a)", "CREATE TABLE cold AS SELECT 1 a")
	h.depose(nil, false)
	h.expect("ok", "INSERT INTO t VALUES (1)")
	reader := h.client()
	reader.expect("ok", "BEGIN READONLY")

	h.freeze()
	fs.bug.Store(new(func() { panic("a bug") }))
	read, panics := reader.send("SELECT 1"), h.client().send("UPDATE cold SET a = 2")
	h.set(func() { h.frozen = false })
	if r := <-panics; r.Status != Unknown {
		t.Errorf("the call that panicked got %v", r.Status)
	}
	if r := <-read; r.Status != NotLeader && r.Status != OK { // OK if it had a turn of its own
		t.Errorf("the read before it got %v", r.Status)
	}
	h.expect("1", all)
}

// A head that keeps few old images reads them again as it seals, when its delta is half made.
func TestAPanicInATurnsCommitRefusesItsCalls(t *testing.T) {
	fs := &flakyFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour})
	h.pool = pages.NewPool(fs, pages.Options{MaxOldImages: 1})
	other := h.clientOf(2)
	h.expect("ok ok", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
	h.depose(nil, false)
	other.expect("ok", "CREATE TABLE t(a)")

	var whileSealing func()
	whileSealing = func() {
		if fs.bug.Store(&whileSealing); strings.Contains(string(debug.Stack()), "(*Head).Seal") {
			panic("a bug")
		}
	}
	fs.bug.Store(&whileSealing)
	for range 3 {
		h.keyed("k").expect("not_applied", "UPDATE t SET a = 2", closeStream)
		h.expect("1", all)
	}
	fs.bug.Store(nil)
	other.expect("ok", insertTwo)
	h.keyed("k").expect("ok ok", "UPDATE t SET a = 2", closeStream)
	h.depose(nil, false)
	h.expect("2 ok", all, integrity)
	other.expect("2 ok", all, integrity)
}

// A buggyHost panics outside all SQL, for as long as it is told to.
type buggyHost struct {
	*fakeHost
	bug *atomic.Bool
}

type buggyLeadership struct {
	leadership
	bug *atomic.Bool
}

func (h buggyHost) Lead(group uint64, lost func(), done func(leadership, error)) {
	h.fakeHost.Lead(group, lost, func(l leadership, err error) { done(buggyLeadership{l, h.bug}, err) })
}

func (buggyHost) PinAt(uint64, multiraft.Commit, func(*pages.Snapshot, error)) { panic("a bug") }

func (l buggyLeadership) Settings() multiraft.Settings {
	if l.bug.Load() {
		panic("a bug")
	}
	return l.leadership.Settings()
}

func TestAPanicAroundACallEndsNoProcess(t *testing.T) {
	h, bug := newFake(t, Options{}), new(atomic.Bool)
	h.putBehind(buggyHost{h, bug})
	h.expect("ok ok", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")

	// In its turn, before it runs.
	bug.Store(true)
	h.expect("not_applied", insertTwo)
	bug.Store(false)

	// At a follower.
	visitor := &client{h: h, call: Call{Stage: Visiting, Referral: Referral{Backlog: 1}}}
	visitor.expect("unknown", all)

	// In its reply, which must not keep back that of the next call in its turn.
	h.freeze()
	h.m.Submit(Call{Group: 1, Body: body("", insertTwo)}, func(Reply) { panic("a bug") })
	c := h.client()
	next := c.send(all)
	h.set(func() { h.frozen = false })
	c.check(next, "1,2")
}
