package multiraft

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// replicaFile tracks committed entries on their way into one generation of a replica's file:
//
//	applied ─feed→ in memory ─flush→ in the file ─checkpoint→ durable, and free to leave the log
//
// Each step is as lazy as memory and the log allow, since a page that changes a hundred times in
// between is written once.
//
//	log.Base().Index <= flushed <= whole <= fed, and the file has no delta above durableCommit
type replicaFile struct {
	generation uint32
	// store is nil only while the file is exactly as it was checkpointed.
	store *pages.Store
	// version is that of the checkpoint.
	version pages.Version

	// fed is the last entry taken in, and whole the last of them that is not inside a unit.
	fed, whole uint64
	unit       entries.Assembler
	// lastDelta is the last entry that changed the file, and changedAt is when it was fed.
	lastDelta uint64
	changedAt time.Duration
	// flushed is where the file stands; flushAsked is how far the last flush was allowed to go.
	flushed, flushAsked uint64
	flushedVersion      pages.Version
	// pending is the bytes between flushed and fed.
	pending int64
	// footprint adds what the leader's head holds for them, as of the last feed or flush.
	footprint int64
	// unsynced is the bytes fed since the last checkpoint began.
	unsynced int64

	// blurredTo, after a restart, is the last entry that may have reached the file in part. The
	// file is not read until replay has passed it. It is zero from then on.
	blurredTo uint64
	// damaged files are not fed or read. The replica goes on voting and keeping its log.
	damaged bool
	// An unpublished file is still under its temporary name, and has no store.
	unpublished bool

	// working is set while a job runs on the file. afterwards is called when it ends.
	working, checkpointing bool
	afterwards             func()
	retryAt                time.Duration
}

func newReplicaFile(generation uint32, index uint64, version pages.Version) *replicaFile {
	return &replicaFile{
		generation: generation, version: version, flushedVersion: version,
		fed: index, whole: index, flushed: index, flushAsked: index,
	}
}

func (f *replicaFile) readable() bool { return !f.damaged && f.blurredTo == 0 }

func (g *group) dir(f *replicaFile) string { return datadir.Replica(g.id, g.replica, f.generation) }

// store opens the group's file. It stays open until the group has been idle and checkpointed.
func (e *Engine) store(g *group) *pages.Store {
	f := g.file
	if f.store == nil {
		e.publishFile(g, func() {})
		blurred := f.blurredTo != 0
		f.store = e.pool.Store(g.dir(f), g.config.Name, g.log.Base().Index, f.version, blurred)
		f.changedAt = e.now
		e.dirty.add(g)
	}
	return f.store
}

func (e *Engine) closeStore(f *replicaFile) {
	if f != nil && f.store != nil {
		f.store.Close()
		f.store = nil
		e.measure(f)
	}
}

// measure updates the books of the memory that a file takes.
func (e *Engine) measure(f *replicaFile) {
	var pending, footprint int64
	if f.store != nil {
		pending, footprint = f.store.Pending(), f.store.Footprint()
	}
	s, most := &e.files, e.limits.Pending/flushShare
	s.pending += pending - f.pending
	s.footprint += footprint - f.footprint
	s.pressure += min(footprint, most) - min(f.footprint, most)
	f.pending, f.footprint = pending, footprint
}

// mayFeed reports whether there is memory for more of g's deltas.
func (e *Engine) mayFeed(g *group) bool {
	return !g.file.damaged && (g.lead != nil || e.files.pending < 2*e.limits.Pending)
}

// feed takes in the entry after file.fed.
func (e *Engine) feed(g *group, entry *pb.Entry) {
	f, index := g.file, entry.GetIndex()
	delta, isMark, err := f.unit.Add(entry)
	if err != nil {
		panic(fmt.Sprintf("entry %d: %v", index, err))
	}
	if len(delta.First) > 0 {
		e.store(g).Commit(index, delta.First, delta.Rest...)
		f.lastDelta, f.changedAt = index, e.now
		f.unsynced += max(0, f.store.Pending()-f.pending)
		e.measure(f)
	}
	f.fed = index
	if !f.unit.InUnit() {
		f.whole = index
	}
	if f.lastDelta <= f.flushed && !f.working {
		f.flushed = f.whole
	}
	if f.store == nil && index >= f.blurredTo {
		f.blurredTo = 0 // none of those entries touched the file
	}
	if isMark && f.readable() {
		e.startDigest(g, index)
	}
}

// work runs a job on the group's file. done is called only if it succeeded and the file is still
// the group's.
func (e *Engine) work(g *group, job func() error, done func()) {
	f := g.file
	f.working = true
	e.files.working++
	e.background(job, func(err error) {
		defer e.contain(g)
		e.files.working--
		e.files.checkpointing -= int(bit(f.checkpointing))
		f.working, f.checkpointing = false, false
		e.files.changed = true
		switch {
		case f.afterwards != nil:
			f.afterwards()
		case errors.Is(err, raftlog.ErrDamaged):
			e.retire(0, err)
		case f.damaged || g.broken || g.file != f:
		case errors.Is(err, pages.ErrDamaged):
			e.damage(g, err)
		case err != nil:
			f.retryAt = e.now + time.Second
			e.files.complain(e, err)
		default:
			done()
		}
		if len(g.requests) > 0 && !g.frozen {
			e.touched.add(g)
		}
	})
}

// replay feeds the next entries that the file has missed: all since its checkpoint after a
// restart, or those for which there was no memory.
func (e *Engine) replay(g *group) {
	feed := func(missed []*pb.Entry) {
		e.replays.Pay(entries.DataBytes(missed))
		for _, entry := range missed {
			if entry.GetIndex() == g.file.fed+1 {
				e.feed(g, entry)
			}
		}
	}
	next, batch := g.file.fed+1, 4*e.limits.Chunk
	if next >= g.firstInMemory() {
		feed(g.tail.Slice(next, g.applied+1, uint64(batch)))
		e.files.changed = true
		e.touched.add(g)
		return
	}
	read := g.log.Read(next, g.applied+1, batch)
	if read == nil {
		e.files.awaitsLog = true // they are being written again
		return
	}
	var stored []raftlog.Entry
	e.work(g, func() (err error) {
		stored, err = read.Run()
		return err
	}, func() {
		feed(entries.FromLog(stored))
		e.files.replays = append(e.files.replays, nominee{g: g}) // there may be more
	})
}

// mayFlush reports whether a flush would get anywhere. If it is the commit index that is not
// durable yet, it sees to that: after a crash, replay must know of all that reached the file.
func (e *Engine) mayFlush(g *group) bool {
	f := g.file
	if f.lastDelta <= f.flushed {
		return f.store != nil && f.blurredTo != 0 && f.fed >= f.blurredTo
	}
	if g.durableCommit < f.lastDelta {
		e.files.awaitsLog = true
		if g.log.State().Commit < f.lastDelta {
			e.saveState(g)
		}
	}
	return min(g.durableCommit, f.whole) > f.flushAsked
}

// flush writes fed deltas into the file. With checkpoint, it goes on to sync the file and to move
// the log's base up to it.
func (e *Engine) flush(g *group, checkpoint bool) {
	f, store := g.file, g.file.store
	upTo := min(g.durableCommit, f.whole)
	complete, lastDelta := upTo >= f.lastDelta, f.lastDelta
	boundary := f.whole
	settle := f.blurredTo != 0 && f.fed >= f.blurredTo && complete
	var index uint64
	var version pages.Version
	f.checkpointing = checkpoint
	e.files.checkpointing += int(bit(checkpoint))
	e.work(g, func() (err error) {
		if index, version, err = store.Flush(upTo); err != nil {
			return err
		}
		if settle {
			err = store.Settle()
		}
		if checkpoint && err == nil {
			// The log is about to drop these entries, so a power loss must not take them back.
			err = store.Sync()
		}
		return err
	}, func() {
		if complete {
			index = boundary
			if f.lastDelta == lastDelta {
				index = f.whole
			}
		}
		f.flushed, f.flushAsked, f.flushedVersion = max(f.flushed, index), upTo, version
		e.measure(f)
		if settle {
			f.blurredTo = 0
		}
		if checkpoint {
			f.version = version
			e.saveBase(g, f.flushed)
		}
	})
}

// damage takes a file out of use. It is kept until the leader's copy has replaced it.
func (e *Engine) damage(g *group, why error) {
	f := g.file
	e.logger.Warn("a database file is damaged and will be rebuilt",
		"database", g.config.Name, "why", why)
	if g.lead != nil {
		e.endTenure(g)
	}
	f.damaged, f.blurredTo, f.unit = true, 0, entries.Assembler{}
	e.closeStore(f)
	e.saveBase(g, g.log.Base().Index)
	e.counters.changes++
	dir := g.dir(f)
	e.whenSynced(func() {
		e.background(func() error { return e.pool.Quarantine(dir) }, func(error) {})
	})
	g.follows.peer = nil // asking for the leader brings a heartbeat, and the answer tells it
	e.wake(g)
}

// discard removes a file that the log has durably stopped naming.
func (e *Engine) discard(g *group, f *replicaFile) {
	dir := g.dir(f)
	remove := func() { e.removeDir(dir) }
	if f.working {
		f.afterwards = remove
	} else {
		remove()
	}
}

// removeDir needs no sync and no success: the next start removes what the log does not name.
func (e *Engine) removeDir(dir string) {
	e.files.removing++
	e.background(func() error { return e.fs.RemoveAll(dir) }, func(error) { e.files.removing-- })
}
