package files

import (
	"io/fs"
	"strings"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A copy becomes a replica's file in three steps, so that a crash leaves the old one or the new one:
//
//  1. It is synced under a temporary name, in a directory of its own unless it is a repair (repair.go).
//  2. A base record that names the directory and the version is synced. This is the moment of change.
//  3. It is renamed. Whoever opens it after a crash finishes this.
//
// A new group's first file skips step 3 until it is published, since its creation may yet fail.
//
// A file is thrown away in only these cases, each with proof that it is not the last good copy:
//
//   - [File.Install] has replaced it by the leader's copy, which with the entries that follow it is
//     at least as new.
//   - [File.Destroy]: its group has committed its own deletion, has replaced this replica
//     (membership.Config.Replaced), or was never in use. The caller has that proof; nothing here checks it.
//   - [Aside.PurgeReplaced] has the same proof for a copy that was set aside.
//   - [Aside.Purge] is an operator's order, or has such proof from the caller.
//   - [Copy.Discard]: it never became a replica's.
//   - [Scheduler.Reconcile], after a start, finishes what a crash has cut short of those: it deletes what
//     the log has given up, and a copy in step 1 that the log does not name.
//
// In every other case it is kept, in place (faults.go) or set aside (aside.go).

// metaObsolete begins the key of a directory that the log has given up, until that is gone.
const metaObsolete = "obsolete/"

// NewFile returns the file of a new replica. It is of no use until [File.Install].
func (s *Scheduler) NewFile(group, replica uint64, log *wal.Stream, owner Owner) *File {
	f := &File{s: s, owner: owner, log: log, group: group, replica: replica}
	f.Space.f = f
	return f
}

// LoadFile returns the file that a stream named when the log was opened. It is replayed later, in
// the background or on first use.
func (s *Scheduler) LoadFile(group uint64, base datadir.Base, log *wal.Stream, owner Owner) *File {
	f := s.NewFile(group, base.Replica, log, owner)
	f.generation = newGeneration(base.Generation, log.Base(), base.Version)
	f.unpublished, f.baseChanged = base.Unpublished, base.Changed
	s.all.Add(f)
	f.setUnfolded(base.Unfolded)
	// A leader's last entries may have reached only the others, and it may have led in any earlier term.
	if f.loss.ownTerm = log.Hard().Term; log.Hard().Vote != f.replica {
		f.loss.ownTerm--
	}
	if base.Damaged {
		f.state, f.forgone, f.loss.at = damaged, base.Forgone, log.Last()
	} else if log.Commit() > log.Base() {
		f.state, f.recoverTo = recovering, log.Commit()
	}
	f.Space.settle()
	if log.Last() > log.Base() {
		f.Watch()
	}
	f.Space.promiseTail()
	return f
}

// Reconcile makes the directories agree with the files, loaded or not, and with the keys of the
// log's node-wide records. It does its own I/O. Directories that the log does not want are left to
// the first [Scheduler.Run], since the log may yet turn out to be an old one.
func (s *Scheduler) Reconcile(loaded []*File, keys []string, unloaded ...Unloaded) error {
	count := len(loaded) + len(unloaded)
	claims, ends := make(map[string]datadir.Claim, count), make(map[string]datadir.End, count)
	for _, u := range unloaded {
		claims[u.Dir], ends[u.Dir] = datadir.Current, u.End
	}
	for _, key := range keys {
		if dir, ok := strings.CutPrefix(key, metaObsolete); ok {
			claims[dir] = datadir.Obsolete
		}
	}
	for _, f := range loaded {
		term, _ := f.log.StoredTerm(f.log.Last())
		ends[f.dir(f.generation)] = datadir.End{Term: term, Index: f.log.Last()}
		if claims[f.dir(f.generation)] = datadir.Current; f.state == damaged && !f.forgone {
			claims[f.dir(f.generation)] = datadir.Quarantined
		}
	}
	present, others, err := s.dir.Reconcile(claims, ends)
	if err != nil {
		return err
	}
	s.leftovers.strays++
	s.atFirstRun = func() { s.Aside.tidy(others, claims, func() { s.leftovers.strays-- }) }
	copies, err := s.dir.Copies()
	if err != nil {
		return err
	}
	if s.Aside.add(copies...); len(copies) > 0 {
		s.loop.Logger.Warn("this node has copies of databases that are set aside",
			"copies", len(copies), "latest", copies[len(copies)-1].Reason)
	}
	for _, u := range unloaded {
		if s.Aside.groups[u.Group] > 0 || !u.Empty && !present[u.Dir] {
			loaded = append(loaded, s.Dormant.replicas.File(u.Group))
		} else if !u.Empty {
			s.checker.dormant = append(s.checker.dormant, u.Group)
		}
	}
	for _, f := range loaded {
		s.Aside.PurgeReplaced(f.group, f.owner.Config())
		if f.state == damaged {
			f.quarantine(f.generation)
		} else if !present[f.dir(f.generation)] && f.version.Size > 0 {
			f.fault(fs.ErrNotExist)
		} else if f.version.Size > 0 {
			s.checker.left = append(s.checker.left, f)
		}
	}
	return nil
}

// Install takes steps 2 and 3 for a complete copy of the group's file as of a committed entry. The
// replica must be suspended until done is called.
func (f *File) Install(c *Copy, index, term uint64, unpublished bool, done func()) {
	if c.repair != nil {
		f.Close()
	} else {
		f.closeForGood()
	}
	old, g := f.generation, newGeneration(c.generation, index, c.version)
	g.baseChanged = c.Changed
	if old != nil {
		Ruin{f}.forget()
		f.setUnfolded(0)
		old.become(obsolete)
	}
	f.generation, g.unpublished = g, unpublished
	if r := c.repair; r != nil {
		f.setUnfolded(r.Hot() + max(0, old.version.Size-c.version.Size)) // only a fold cuts the end off
		r.Close()
		r.release()
	} else if old != nil {
		f.discard(old)
	}
	f.s.all.Add(f)
	f.log.Restore(raftlog.Base{Index: index, Term: term, Data: f.record()})
	c.claim.Release()
	f.Space.close() // it was the old file's
	f.Space.settle()
	f.Space.promiseTail()
	f.s.log.WhenSynced(func() {
		switch {
		case unpublished || g.state == obsolete:
			done()
		case c.repair != nil:
			c.repair.complete(g, pages.Position{Index: index, Version: c.version}, done)
		default:
			f.rename(g, f.s.naming(f, g), done)
		}
	})
}

// naming returns the work of step 3 for a whole copy.
func (s *Scheduler) naming(f *File, g *generation) func() error {
	dir, name, version := f.dir(g), f.owner.Config().Name, g.version
	return func() error { return s.pool.Install(dir, name, version) }
}

// rename takes step 3. If that fails, the first use of the file tries again.
func (f *File) rename(g *generation, work func() error, done func()) {
	g.users++
	f.s.housekeeper.run(work, func(err error) {
		defer f.owner.Contain()
		if g.release(); err != nil {
			f.s.loop.Fail("naming a database's file", err)
		}
		done()
	})
}

// Publish gives a new group's first file its name, if it has none yet.
func (f *File) Publish(done func()) {
	if !f.unpublished || !f.running() || f.s.loop.Err() != nil {
		done()
		return
	}
	f.unpublished = false
	f.rename(f.generation, f.s.naming(f, f.generation), func() {
		if f.running() {
			f.SaveRecord()
		}
		done()
	})
}

// Destroy removes the file and its stream. The replica must have ended. done is called once no
// restart would bring it back.
func (f *File) Destroy(done func()) {
	f.closeForGood()
	Ruin{f}.forget()
	f.setUnfolded(0)
	f.become(obsolete)
	f.Space.settle()
	f.s.dirty.Remove(f)
	f.s.all.Remove(f)
	f.log.Remove()
	f.discard(f.generation)
	f.s.log.WhenSynced(done)
}

// closeForGood is Close for a file that is about to be deleted. The queries that read it may go on.
func (f *File) closeForGood() {
	if f.generation != nil && f.store != nil {
		f.store.Discard()
		f.s.lease(f.store, f.owner.Config().Deleted)
	}
	f.Close()
}

// discard deletes a generation, once the open batch has durably stopped naming it. That batch also
// says that this is meant, so that a restart finishes the job and does not set the file aside.
func (f *File) discard(g *generation) {
	s, dir := f.s, f.dir(g)
	s.log.SetMeta(metaObsolete+dir, []byte{1})
	s.leftovers.strays++
	s.log.WhenSynced(func() { g.whenUnused(func() { s.remove(dir) }) })
}

func (s *Scheduler) remove(dir string) {
	s.housekeeper.run(func() error { return s.dir.Remove(dir) }, func(err error) {
		if err != nil {
			s.housekeeper.retry("deleting a database's file", err, func() { s.remove(dir) })
		} else {
			s.log.SetMeta(metaObsolete+dir, nil)
			s.leftovers.strays--
		}
	})
}
