package files

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Whatever ails one file may be ailing all three of its group. So a file that goes out of use loses
// nothing: it stays where it is, and keeps the entries since its checkpoint, for a later try or for
// salvage. It gives those up only if the log needs the room, a sound file has gone further, and
// the leader says that a majority with usable files has them on disk.

const (
	// retryAfter is how long a file is left alone after a job on it has failed. After faultyAfter
	// such jobs in a row it is faulty, and the wait doubles with each further one, up to maxRetryAfter.
	retryAfter, maxRetryAfter = time.Second, 8 * time.Second
	faultyAfter               = 3
)

// loss is how far the group has gone since a file went out of use.
type loss struct {
	// at was the replica's last entry then, and ownTerm the last term in which it may have led.
	at, ownTerm uint64
	// made is the last entry since then that another replica has made from its own file. That one may
	// not have synced it, so kept is the last that a majority is known to have.
	made, kept uint64
	// superseded is the lower of the two, once that is beyond at.
	superseded uint64
}

func (l *loss) note(entry *pb.Entry) {
	if entry.GetIndex() > l.at && entry.GetTerm() > l.ownTerm &&
		entry.GetType() == pb.EntryNormal && len(entry.Data) > 0 {
		l.advance(entry.GetIndex(), l.kept)
	}
}

func (l *loss) advance(made, kept uint64) {
	if l.made, l.kept = made, kept; min(made, kept) > l.at {
		l.superseded = min(made, kept)
	}
}

// KeptElsewhere reports that a majority with usable files has all entries through index on disk.
func (f *File) KeptElsewhere(index uint64) {
	if f.Unusable() {
		f.loss.advance(f.loss.made, max(f.loss.kept, index))
	}
}

// failed takes the error of a job.
func (f *File) failed(err error) {
	switch {
	case errors.Is(err, loop.ErrPanic):
		panic(err) // for the owner to contain
	case errors.Is(err, raftlog.ErrDamaged), errors.Is(err, pages.ErrAhead):
		f.s.node.LogDamaged(err)
		return
	case errors.Is(err, pages.ErrDamaged):
		f.damage(err)
		return
	case errors.Is(err, pages.ErrStale) && !f.Unusable():
		// Not recorded as damage, which would outlast the return of the right file.
		f.s.loop.Logger.Warn("a database file is damaged, or has been replaced by an older copy",
			"database", f.owner.Config().Name, "why", err)
		f.s.damageFound++
		f.fault(err)
		return
	}
	f.s.loop.Fail("work on a database's file", err)
	f.retryAt = f.s.retryTime()
	// Another copy would not fit on a full disk either.
	if errors.Is(err, syscall.ENOSPC) {
		f.outOfSpaceAt = cmp.Or(f.outOfSpaceAt, f.s.loop.Now())
		return
	}
	if f.failures++; f.failures >= faultyAfter {
		f.fault(err)
	}
}

// fault takes the file out of use for a while. No job may be running.
func (f *File) fault(why error) {
	if !f.Unusable() {
		f.s.loop.Logger.Warn("a database file cannot be used; it will be tried again, or replaced",
			"database", f.owner.Config().Name, "why", why)
	}
	f.withdraw(faulty)
	f.failures = max(f.failures, faultyAfter)
	f.retryAt = f.s.loop.Now() + min(retryAfter<<min(f.failures-faultyAfter, 8), maxRetryAfter)
}

// damage takes the file out of use until the leader's copy has replaced it.
func (f *File) damage(why error) {
	f.s.loop.Logger.Warn("a database file is damaged and will be rebuilt",
		"database", f.owner.Config().Name, "why", why)
	f.s.damageFound++
	f.condemn()
}

// condemn may be repeated.
func (f *File) condemn() {
	switch {
	case f.state != damaged:
		Ruin{f}.note()
		f.withdraw(damaged)
	case f.forgone:
		f.forgone = false
		f.Close()
	default:
		return
	}
	f.SaveRecord()
	g := f.generation
	f.s.log.WhenSynced(func() { f.quarantine(g) })
}

func (f *File) withdraw(next state) {
	if !f.Unusable() {
		f.loss = loss{at: f.log.Last(), ownTerm: f.loss.ownTerm}
		if f.owner.Role() == Leader {
			f.loss.ownTerm = f.log.Hard().Term
		}
		f.owner.Unusable()
	}
	if f.become(next); next == damaged {
		f.setUnfolded(0)
	}
	f.Close()
	f.rewind(f.log.Base())
	f.owner.Progressed()
	f.Watch()
}

// quarantine renames a damaged file, so that nobody takes it for a replica.
func (f *File) quarantine(g *generation) {
	if g.state != damaged || g.forgone {
		return
	}
	dir := f.dir(g)
	g.users++
	f.s.housekeeper.run(func() error { return f.s.pool.Quarantine(dir) }, func(err error) {
		g.release()
		if g.quarantined = err == nil; err != nil {
			f.s.housekeeper.retry("renaming a damaged file", err, func() { f.quarantine(g) })
		}
	})
}

// probe tries a faulty file again, as a restart would.
func (f *File) probe() {
	dir := f.dir(f.generation)
	// A checkpoint would not meet a bad sector, and the file would be back before it was replaced.
	var reread func() (int64, bool, error)
	if f.unreadableAt != nil {
		reread = f.scrubFrom(*f.unreadableAt)
	}
	f.run(retryJob, func() error {
		err := f.s.pool.Unquarantine(dir) // a crash may have come as it was being set aside
		if err == nil && reread != nil {
			_, _, err = reread()
		}
		return err
	}, func() {
		f.unreadableAt = nil
		f.become(probing)
		f.recoverTo = f.log.Applied()
		f.Space.promiseTail()
		f.open()
	})
}

// letGo moves the base of an unusable file past the entries that a sound one is known to have had.
// The last replica of a group to fail sees no such entry, and so keeps all of its own.
func (f *File) letGo() {
	if index := f.loss.superseded; index > f.log.Base() {
		f.condemn()
		f.saveBase(index)
	}
}

// Dispensable reports whether the replica could do without the entries that it has applied: they are
// all in its synced file, which stays, or a majority with usable files has them. If the group has committed an entry
// that the replica lacks, a majority of the others has had all before it. So it need not wait for a checkpoint that does not fit.
func (f *File) Dispensable(lacksCommitted bool) bool {
	if f.Unusable() {
		return f.job == noJob && f.loss.kept >= f.log.Last()
	}
	checkpointed := !f.changedSinceBase() && !f.behind()
	return f.job == noJob && f.state == sound && !f.unpublished && (checkpointed || lacksCommitted && f.OutOfSpace())
}

// skipUncheckpointedAfter is longer than a leader waits before it has a follower skip. So one that would keep a
// file with all its entries goes first.
const skipUncheckpointedAfter = 15 * time.Second

// refusals are those of entries for lack of room that have come without a pause.
type refusals struct{ since, last time.Duration }

// RefuseEntries notes that the replica has no room for what its group needs it to take, and reports whether it may skip that.
func (f *File) RefuseEntries(lacksCommitted bool) (maySkip bool) {
	r, now := &f.refusals, f.s.loop.Now()
	if r.last == 0 || now-r.last > skipUncheckpointedAfter/2 {
		r.since = now
	}
	r.last = now
	return f.Dispensable(lacksCommitted && now-r.since >= skipUncheckpointedAfter)
}

// Lacks reports whether the replica's log is without a committed entry.
func (f *File) Lacks(index, term uint64) bool {
	have, _ := f.log.Term(index)
	return index > f.log.Commit() && have != term
}

// Forgo takes a dispensable file out of use, like a damaged one, so that it needs no more room. If the
// log lacks the committed entry that is named, it starts again after that. If not, the file may have
// entries that an absent replica lacks, and so can still be copied. The replica must be suspended
// until the log has been synced.
func (f *File) Forgo(index, term uint64) {
	skips := f.Lacks(index, term)
	if !skips && f.state == sound {
		f.forgone = true
		f.withdraw(damaged)
		f.SaveRecord()
	} else if skips || !f.forgone {
		f.condemn()
	}
	if skips {
		f.log.Restore(raftlog.Base{Index: index, Term: term, Data: f.record()})
		f.rewind(index)
		f.loss = loss{at: index, ownTerm: f.loss.ownTerm}
	}
	f.Space.settle()
}
