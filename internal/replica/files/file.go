// Package files owns the replicas' files: how committed entries reach them (file.go), how one comes
// into being and when it is thrown away (lifecycle.go), and which is worked on next (scheduler.go).
// It also searches them for rot (scrub.go).
//
//	applied ─feed→ in memory ─checkpoint→ durable, and free to leave the log ─fold→ a plain file
//
// Each step is as lazy as memory, the log and the disk's space allow, since a page that changes a
// hundred times in between is written once. A checkpoint holds only entries that the local log
// durably knows to be committed, and a stream's base moves only behind a checkpoint.
package files

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Owner is the replica that a [File] belongs to.
type Owner interface {
	Config() *membership.Config
	Role() Role
	// Heir reports whether it is the follower that would lead next.
	Heir() bool
	// ActiveAt returns when a client last used it.
	ActiveAt() time.Duration
	// Awaited reports whether a request waits for work on the file.
	Awaited() bool
	// InUse reports whether it leads, and may need the file at any moment.
	InUse() bool
	// Settled reports that the file has had every entry for a while, so that none need stay in memory.
	Settled()
	// Sleep is called once its idle file is closed, and reports whether nothing is left to do.
	Sleep() bool

	// Replacing reports whether another copy of the file is on its way.
	Replacing() bool

	// Progressed reports that the file has got further, or has been set back.
	Progressed()
	// Unusable reports that the file is about to go out of use, and Usable that it is back.
	Unusable()
	Usable()
	// Doubt reports that the file waits for something that may never come.
	Doubt()
	// Contain is deferred by whatever works for the replica, and recovers from a panic.
	Contain()
}

// Role is what a replica is doing, as far as its file is concerned.
type Role uint8

const (
	Follower Role = iota
	Leader
	Suspended // for now, or because the node is stopping
	Ended     // by a bug, or by its removal
)

// state is the condition of one generation of a file.
type state uint8

const (
	// sound files are fed and read.
	sound state = iota
	// recovering ones may have a checkpoint as late as recoverTo, which the log's base does not show
	// yet after a crash. They are fed, but not read until replay has got there.
	recovering
	// probing ones are recovering too, and have been faulty. They count as that until a checkpoint works.
	probing
	// faulty ones cannot be read or written: their disk gives errors, they are not there, or an older
	// copy is in their place. That says nothing about their own bytes, so it is not recorded, and
	// they are tried again.
	faulty
	// damaged ones have failed their hashes, or have given up the entries that would bring them level.
	// With either kind the replica goes on voting and keeping its log, and asks for another copy.
	damaged
	// obsolete ones have been replaced, destroyed or set aside.
	obsolete
)

// successors lists the states that may follow each.
var successors = [...][]state{
	sound:      {faulty, damaged, obsolete},
	recovering: {sound, faulty, damaged, obsolete},
	probing:    {sound, faulty, damaged, obsolete},
	faulty:     {faulty, probing, damaged, obsolete},
	damaged:    {obsolete},
	obsolete:   {},
}

// job is what runs on a file, off the loop. There is at most one at a time.
type job uint8

const (
	noJob job = iota
	replayJob
	passJob // belongs to no one file
	retryJob
	standbyJob
	sweepJob
	scrubJob
	repairJob
	checkpointJob
	foldJob
)

// File is a replica's file, through all the copies that replace it.
type File struct {
	s              *Scheduler
	owner          Owner
	log            *wal.Stream
	group, replica uint64

	allSlot, dirtySlot, hurriedSlot, unfoldedSlot, sleeperSlot loop.Slot
	Space                                                      Reservation
	// pieces is its part of assembly.bytes.
	pieces int64
	// unloaded says that its replica has become dormant. It gets another File when it is loaded.
	unloaded bool
	// preparedUntil is when the last [File.Prepare] runs out, and heirAt when it was last seen to be the heir's.
	preparedUntil, heirAt time.Duration
	// generation is nil until the first is installed.
	*generation

	// commitTimes ascend. See NoteCommitted.
	commitTimes []commitTime
}

// generation is one copy of a file, in a directory of its own.
//
//	log.Base() <= whole <= fed <= log.Applied()
type generation struct {
	id    uint32
	state state
	// repairBy is when the last [File.AwaitRepair] runs out.
	repairBy time.Duration
	// recoverTo is the last entry that a recovering file may have.
	recoverTo uint64
	// A forgone file is damaged only in that it has no room to grow. The log still continues it.
	forgone bool
	// A quarantined file is damaged, and has lost its name for that.
	quarantined bool
	// An unrepairable file has had a repair fail, and so needs a whole copy.
	unrepairable bool
	// An unpublished file is still under its temporary name, and has no store.
	unpublished bool
	// store is nil only while the file is exactly as it was checkpointed.
	store *pages.Store
	// version is that of the checkpoint. unfolded is zero if that is a plain file, and else the bytes
	// that it has beside that, or at least one.
	version  pages.Version
	unfolded int64
	// baseChanged is the last entry up to the log's base that changed the file.
	baseChanged uint64

	// fed is the last entry taken in, and whole the last of them that is not inside a unit.
	fed, whole uint64
	unit       entries.Assembler
	// lastDelta is the last entry that changed the file, and changedAt is when it was fed. usedAt is
	// that, or a later time at which the file was wanted.
	lastDelta         uint64
	changedAt, usedAt time.Duration
	// checkpointedAt is when it last had nothing pending, or a checkpoint began.
	checkpointedAt time.Duration
	// asked is how far the last checkpoint was allowed to go, if it got there.
	asked uint64
	// size is the database's with all that is fed, and pending the bytes of that since the checkpoint.
	size, pending int64
	// footprint adds what the leader's head holds for them, as of the last feed or checkpoint.
	footprint int64
	standby   standby
	// capturedUntil is set while its checkpoint waits: see capture.go.
	capturedUntil time.Duration

	job job
	// users counts the job and any renames. afterwards is called once there are none.
	users      int
	afterwards func()
	// failures counts the jobs in a row that have failed. The next waits until retryAt.
	failures int
	retryAt  time.Duration
	// outOfSpaceAt is when its jobs began to find the disk full, or zero.
	outOfSpaceAt time.Duration
	refusals     refusals
	// foldAt is when a fold that a snapshot was in the way of may be tried again.
	foldAt time.Duration
	// unreadableAt is where the search for rot could not read it, until a probe can.
	unreadableAt *int64
	loss         loss
}

// release ends one use of the generation's directory.
func (g *generation) release() {
	if g.users--; g.users == 0 && g.afterwards != nil {
		g.whenUnused(g.afterwards)
	}
}

func (g *generation) whenUnused(f func()) {
	if g.afterwards = f; g.users == 0 {
		g.afterwards = nil
		f()
	}
}

// rewind forgets all that has come since the checkpoint, which is at index.
func (g *generation) rewind(index uint64) {
	g.fed, g.whole, g.asked, g.lastDelta = index, index, index, 0
	g.unit, g.size = entries.Assembler{}, g.version.Size
}

func newGeneration(id uint32, index uint64, version pages.Version) *generation {
	g := &generation{id: id, version: version}
	g.rewind(index)
	return g
}

func (g *generation) become(next state) {
	if !slices.Contains(successors[g.state], next) {
		panic(fmt.Sprintf("a file cannot go from state %d to %d", g.state, next))
	}
	g.state = next
}

// Group returns the id of the file's group.
func (f *File) Group() uint64 { return f.group }

// Unusable reports whether the file is faulty or damaged, so that the replica wants another.
func (f *File) Unusable() bool { return probing <= f.state && f.state <= damaged }

// Damaged reports whether only another copy can take its place.
func (f *File) Damaged() bool { return f.state == damaged }

// Forgone reports whether it may be pinned all the same, as of the log's base.
func (f *File) Forgone() bool { return f.state == damaged && f.forgone }

// fedOn reports whether entries are going into the file.
func (f *File) fedOn() bool { return f.state <= probing }

// Unpublished reports whether the file is still under its temporary name.
func (f *File) Unpublished() bool { return f.unpublished }

// Size returns the database's size, with the entries that the file has been fed.
func (f *File) Size() int64 { return f.size }

// Readable reports whether the file can be read as of an entry, or a later one.
func (f *File) Readable(index uint64) bool { return f.state == sound && f.fed >= index }

// Whole returns the last applied entry that is not known to be inside an unfinished unit.
func (f *File) Whole() uint64 {
	if f.fed == f.log.Applied() {
		return f.whole
	}
	return f.log.Applied()
}

// AwaitsUnit reports whether all is checkpointed but a unit that has begun.
func (f *File) AwaitsUnit() bool { return f.unit.InUnit() && f.lastDelta <= f.log.Base() }

// Failing reports whether a job on the file has failed within that time.
func (f *File) Failing(within time.Duration) bool { return f.s.loop.Now() < f.retryAt+within }

// OutOfSpace reports whether it has changes for whose checkpoint the disk has no room.
func (f *File) OutOfSpace() bool { return f.outOfSpaceAt != 0 && f.changedSinceBase() }

// Head opens the file for a leader's writes. It must be readable.
func (f *File) Head() *pages.Head {
	f.standby = standby{coldHead: !f.standsBy()}
	return f.open().Head()
}

// Pin returns a snapshot of a readable or forgone file, for copying, and the entry at which it stands.
func (f *File) Pin() (*pages.Snapshot, uint64) { return f.open().Pin().ForCopying(), f.whole }

// PinForQuery returns a snapshot of a readable file, to be read in any order.
func (f *File) PinForQuery() *pages.Snapshot {
	f.KeepAwake()
	return f.open().PinUnstaged()
}

// Digest calls done with the hash of the file at a recent mark.
func (f *File) Digest(index uint64, done func(digest.Sum, error)) {
	ahead := f.fed < index && !f.Unusable()
	f.s.digests.Await(f.s.loop.Now(), f.mark(index), ahead, done)
}

func (f *File) mark(index uint64) digest.Mark {
	return digest.Mark{Group: f.group, Index: index, Rescue: f.owner.Config().Rescue.Below}
}

// Watch has the scheduler look at the file until it has nothing more to do.
func (f *File) Watch() { f.s.dirty.Add(f) }

// KeepAwake does the same, and starts the time for which the replica must be idle over.
func (f *File) KeepAwake() {
	f.usedAt = f.s.loop.Now()
	f.Watch()
}

// Hurry puts the file first, for as long as its owner says that it is awaited.
func (f *File) Hurry() {
	f.Watch()
	f.s.hurried.Add(f)
	f.s.changed = true
}

// Apply offers the file the entry that has just been applied. One that has fallen behind gets it
// from the log, when its turn comes.
func (f *File) Apply(entry *pb.Entry) {
	if f.Unusable() {
		f.loss.note(entry)
	}
	if f.fed+1 == entry.GetIndex() && f.mayFeed() {
		f.feed(entry)
	}
}

// String describes the file for people who debug.
func (f *File) String() string {
	return fmt.Sprintf("state %d, watched %v, fed %d, whole %d, delta %d, recover to %d, unfolded %d",
		f.state, f.s.dirty.Has(f), f.fed, f.whole, f.lastDelta, f.recoverTo, f.unfolded)
}

func (f *File) dir(g *generation) string { return datadir.Replica(f.group, f.replica, g.id) }

func (f *File) running() bool { return f.owner.Role() <= Leader }

// logged returns the checkpoint that the log names.
func (f *File) logged() pages.Position {
	return pages.Position{Index: f.log.Base(), Version: f.version}
}

// open returns the file's store. It stays open until the replica has been idle and checkpointed.
func (f *File) open() *pages.Store {
	if f.s.Cache.sleepers.Has(f) {
		f.wake()
	}
	if f.store == nil {
		f.Publish(func() {})
		f.store = f.s.pool.Store(f.dir(f.generation), f.owner.Config().Name, f.logged())
		f.store.Expect(f.log.Commit())
		f.KeepAwake()
	}
	return f.store
}

// Close closes the store, if there is one.
func (f *File) Close() {
	if f.generation != nil && f.store != nil {
		f.store.Close()
		f.store = nil
		f.measure()
	}
	f.s.Cache.sleepers.Remove(f)
	f.s.assembly.book(f, 0)
}

// Abandon is for a replica that has hit a bug. Its file is left as it is, and its entries are kept.
func (f *File) Abandon() {
	if f.generation != nil && f.state != obsolete {
		f.Close()
		f.Space.settle()
		f.Watch()
	}
}

// measure updates the books of the memory that the file takes.
func (f *File) measure() {
	var pending, footprint int64
	if f.store != nil {
		pending, footprint, f.size = f.store.Pending(), f.store.Footprint(), f.store.Size()
	}
	f.s.memory.Change(pending-f.pending, f.footprint, footprint)
	if pending < f.pending {
		f.standby.checkpointed(f.pending - pending)
	}
	f.pending, f.footprint = pending, footprint
}

// mayFeed reports whether there is memory for more of the file's deltas.
func (f *File) mayFeed() bool {
	return f.fedOn() && (f.s.memory.HasRoom() && f.s.assembly.mayAssemble(f) || f.owner.Role() == Leader)
}

// feed takes in the entry after fed.
func (f *File) feed(entry *pb.Entry) {
	index := entry.GetIndex()
	delta, isMark, err := f.unit.Add(entry)
	if err != nil {
		panic(fmt.Errorf("entry %d: %w", index, err))
	}
	if len(delta.First) > 0 {
		if !f.changedSinceBase() {
			f.checkpointedAt = f.s.loop.Now()
		}
		f.s.tap.tell(f, delta, entry)
		f.open().Commit(index, delta.First, delta.Rest...)
		f.lastDelta, f.changedAt, f.usedAt = index, f.s.loop.Now(), f.s.loop.Now()
		f.measure()
	}
	f.fed = index
	f.s.assembly.countPieces(f)
	if !f.unit.InUnit() {
		f.whole = index
	}
	if f.recovered() && f.store == nil {
		f.become(sound) // none of those entries touched the file
	}
	if isMark && f.state == sound && !f.s.loop.Draining() {
		f.s.digests.Reach(f.s.loop.Now(), f.mark(index),
			func() digest.File { return f.open().Pin().ForCopying() })
	}
}

// recovered reports whether a recovering file needs only to be opened.
func (f *File) recovered() bool { return f.state == recovering && f.fed >= f.recoverTo }

// probed reports whether one checkpoint would make a probing file sound.
func (f *File) probed() bool { return f.state == probing && f.fed >= f.recoverTo }

// run runs a job on the file. done is called only if it succeeded and the file is still in use.
func (f *File) run(kind job, work func() error, done func()) { f.s.runJob(f, kind, work, done, nil) }

// runJob is [File.run], and calls last however the job ends, unless that is nil.
func (s *Scheduler) runJob(f *File, kind job, work func() error, done func(), last func(error)) {
	g := f.generation
	g.job = kind
	g.users++
	timed := func(error) {}
	if kind == checkpointJob {
		timed = s.timeCheckpoint(f.cost())
	}
	s.jobs[kind]++
	s.loop.Go(work, func(err error) {
		defer f.owner.Contain()
		if last != nil {
			defer last(err)
		}
		timed(err)
		s.jobs[kind]--
		g.job, s.changed = noJob, true
		g.release()
		switch {
		case g.state >= damaged || f.owner.Role() == Ended:
		case errors.Is(err, errCaptured):
			s.awaitCapture(f)
		case err != nil:
			f.failed(err)
		default:
			done()
		}
		f.owner.Progressed()
	})
}

// replay feeds the next entries that the file has missed: all since its checkpoint after a
// restart, or those for which there was no memory. It ends a recovery by seeing that the file is
// there, and fits the log.
func (f *File) replay() {
	defer f.owner.Contain()
	s := f.s
	if f.recovered() {
		f.run(retryJob, f.open().Retry, func() {
			f.become(sound)
			f.failures = 0
		})
		return
	}
	next, end, batch := f.fed+1, f.log.Applied()+1, replayChunks*s.limits.Chunk
	if next >= f.log.FirstInMemory() {
		feedMissed(f, f.log.Slice(next, end, uint64(batch)))
		s.changed = true
		f.owner.Progressed()
		return
	}
	read := f.log.Read(next, end, batch)
	if read == nil {
		s.awaitLog() // they are being written again
		return
	}
	if !f.owner.Awaited() {
		read.InBackground(s.InBackground)
	}
	var stored []raftlog.Entry
	f.run(replayJob, func() (err error) {
		stored, err = read.Run()
		return err
	}, func() {
		feedMissed(f, entries.FromLog(stored))
		s.replays = append(s.replays, candidate{file: f}) // there may be more
	})
}

// mayCheckpoint reports whether a checkpoint would get anywhere. If it is the commit index that is
// not durable yet, it sees to that: after a crash, the log must know of all that the file has.
func (f *File) mayCheckpoint() bool {
	if !f.changedSinceBase() {
		return f.probed()
	}
	if f.log.DurableCommit() < f.lastDelta {
		f.s.awaitLog()
		f.log.SaveCommit(f.lastDelta)
	}
	return min(f.log.DurableCommit(), f.whole) > f.asked
}

// checkpoint makes fed deltas durable in the file, and moves the stream's base up to them.
func (f *File) checkpoint() { f.writeCheckpoint(f.owner.Role() == Leader) }

func (f *File) writeCheckpoint(captures bool) {
	store, caching := f.open(), f.s.Cache.caching(f)
	beginsStandby := !f.standsBy() && f.mayBeginStandby()
	if beginsStandby {
		f.standby = standby{stoodBy: f.pending}
	}
	upTo, lastDelta, boundary, probed := min(f.log.DurableCommit(), f.whole), f.lastDelta, f.whole, f.probed()
	f.checkpointedAt = f.s.loop.Now()
	var out pages.Outcome
	f.run(checkpointJob, func() (err error) {
		if captures && !store.Capture(upTo) {
			return errCaptured
		}
		if beginsStandby {
			if _, err := store.StandBy(upTo, caching); err != nil {
				return err
			}
		}
		out, err = store.Checkpoint(upTo, caching)
		return err
	}, func() {
		f.outOfSpaceAt = 0
		f.s.noteCheckpoint(f.s.loop.Since(f.checkpointedAt))
		index := max(out.Index, f.log.Base())
		if index >= lastDelta {
			if index = boundary; f.lastDelta == lastDelta {
				index = f.whole
			}
		}
		if index > f.log.Base() {
			f.baseChanged = max(f.baseChanged, min(lastDelta, index))
		}
		if f.asked = index; !out.Partial {
			f.asked = max(index, upTo)
		}
		f.wrote(index, out)
		if probed {
			f.become(sound)
			f.s.loop.Logger.Info("a database file can be used again", "database", f.owner.Config().Name)
			f.owner.Usable()
		}
	})
}

// wrote takes the outcome of a checkpoint or a fold, after which the file is durable up to an index.
func (f *File) wrote(index uint64, out pages.Outcome) {
	f.version, f.failures = out.Version, 0
	f.s.leftovers.wrote = true
	if f.setUnfolded(0); !out.Plain {
		f.setUnfolded(max(out.Hot, 1))
	}
	f.saveBase(index)
	f.measure()
	f.Space.settle()
}

func (f *File) setUnfolded(bytes int64) {
	if f.s.folder.hotBytes, f.unfolded = f.s.folder.hotBytes+bytes-f.unfolded, bytes; bytes > 0 {
		f.s.folder.unfolded.Add(f)
	} else {
		f.s.folder.unfolded.Remove(f)
	}
}

func (f *File) record() []byte {
	return datadir.Base{
		Replica: f.replica, Generation: f.id, Version: f.version, Unfolded: f.unfolded, Config: *f.owner.Config(),
		Damaged: f.state == damaged, Forgone: f.Forgone(), Unpublished: f.unpublished, Changed: f.baseChanged,
	}.Encode()
}

func (f *File) saveBase(index uint64) { f.log.SaveBase(index, f.record()) }

// SaveRecord puts the replica's base record in the log again, with its current configuration.
func (f *File) SaveRecord() { f.saveBase(f.log.Base()) }
