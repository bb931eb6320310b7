package files

import (
	"io"
	"io/fs"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A copy becomes a replica's file in three steps, so that a crash leaves the old one or the new one:
//
//  1. It is synced under a temporary name, in a directory of its own.
//  2. A base record that names the directory is synced. This is the moment of change.
//  3. It is renamed. Whoever opens it after a crash finishes this.
//
// A new group's first file skips step 3 until it is published, since its creation may yet fail.

// NewFile returns the file of a new replica. It is of no use until [File.Install].
func (s *Scheduler) NewFile(group, replica uint64, log *wal.Stream, owner Owner) *File {
	return &File{s: s, owner: owner, log: log, group: group, replica: replica}
}

// LoadFile returns the file that a stream named when the log was opened. It is replayed later, in
// the background or on first use.
func (s *Scheduler) LoadFile(group uint64, base datadir.Base, log *wal.Stream, owner Owner) *File {
	f := s.NewFile(group, base.Replica, log, owner)
	f.generation = newGeneration(base.Generation, log.Base(), base.Version)
	f.unpublished = base.Unpublished
	if base.Damaged {
		f.state = damaged
	} else if log.Commit() > log.Base() {
		f.state, f.blurredTo = blurred, log.Commit()
	}
	if log.Last() > log.Base() {
		f.Watch()
	}
	return f
}

// Sweep removes the directories that none of the loaded files has, and notices those that are gone.
// It does its own I/O.
func (s *Scheduler) Sweep(loaded []*File) error {
	named := map[string]bool{}
	for _, f := range loaded {
		named[f.dir(f.generation)] = true
	}
	present, err := s.dir.Sweep(named)
	if err != nil {
		return err
	}
	for _, f := range loaded {
		if !present[f.dir(f.generation)] && f.version.Size > 0 {
			f.damage(fs.ErrNotExist)
		}
	}
	return nil
}

// Copy is a file in step 1.
type Copy struct {
	s          *Scheduler
	dir        string
	generation uint32
	stage      *pages.Stage
	version    pages.Version
	writing    bool
}

// NewCopy returns an empty copy for a replica.
func (s *Scheduler) NewCopy(group, replica uint64) *Copy {
	generation := s.loop.Rand.Uint32()
	return &Copy{s: s, dir: datadir.Replica(group, replica, generation), generation: generation}
}

// Version returns the version of a copy that is complete.
func (c *Copy) Version() pages.Version { return c.version }

// Fill makes the copy of all that content has. If that is nil, it stays empty.
func (c *Copy) Fill(content io.Reader, done func(error)) {
	c.s.loop.Go(func() error {
		if content == nil {
			return nil
		}
		stage, err := c.s.pool.Stage(c.dir)
		if err != nil {
			return err
		}
		if _, err = io.CopyBuffer(stage, content, make([]byte, 256<<10)); err == nil {
			c.version, err = stage.Finish()
		}
		if err != nil {
			stage.Abort()
		}
		return err
	}, done)
}

// Discard removes a copy that was filled.
func (c *Copy) Discard() { c.s.removeDir(c.dir) }

// Write appends to the copy, and completes it if that was the last. One may run at a time.
func (c *Copy) Write(data []byte, last bool, done func(error)) {
	c.writing = true
	c.s.loop.Go(func() (err error) {
		if c.stage == nil {
			if c.stage, err = c.s.pool.Stage(c.dir); err != nil {
				return err
			}
		}
		if _, err = c.stage.Write(data); err == nil && last {
			c.version, err = c.stage.Finish()
		}
		return err
	}, func(err error) {
		c.writing = false
		done(err)
	})
}

// Abort removes a copy that was written. During a Write it does nothing, and must be called again.
func (c *Copy) Abort() {
	if !c.writing && c.stage != nil {
		stage := c.stage
		c.stage = nil
		c.s.housekeep(func() error { stage.Abort(); return nil }, func() {})
	}
}

// Install takes steps 2 and 3 for a complete copy of the group's file as of a committed entry. The
// replica must be suspended until done is called.
func (f *File) Install(c *Copy, index, term uint64, unpublished bool, done func()) {
	f.Close()
	old, g := f.generation, newGeneration(c.generation, index, c.version)
	if old != nil {
		old.become(obsolete)
	}
	f.generation, g.unpublished = g, unpublished
	f.log.Restore(raftlog.Base{Index: index, Term: term, Data: f.record()})
	f.s.log.WhenSynced(func() {
		if old != nil {
			f.discard(old)
		}
		if unpublished {
			done()
			return
		}
		f.rename(g, func() {
			if retired, ok := f.s.dir.Replaced(f.group); ok {
				f.s.removeDir(retired)
			}
			done()
		})
	})
}

// rename takes step 3. If that fails, the first use of the file tries again.
func (f *File) rename(g *generation, done func()) {
	dir, name, version := f.dir(g), f.owner.Config().Name, g.version
	f.s.housekeep(func() error { return f.s.pool.Install(dir, name, version) }, func() {
		if g.state == obsolete {
			f.s.log.WhenSynced(func() { f.discard(g) }) // its removal may have come too early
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
	f.rename(f.generation, func() {
		if f.running() {
			f.SaveRecord()
		}
		done()
	})
}

// damage takes the file out of use. It is kept until the leader's copy has replaced it.
func (f *File) damage(why error) {
	s, dir := f.s, f.dir(f.generation)
	s.loop.Logger.Warn("a database file is damaged and will be rebuilt",
		"database", f.owner.Config().Name, "why", why)
	f.owner.Damaged()
	f.become(damaged)
	f.unit = entries.Assembler{}
	f.Close()
	f.SaveRecord()
	s.log.WhenSynced(func() {
		s.loop.Go(func() error { return s.pool.Quarantine(dir) }, func(error) {})
	})
}

// Destroy removes the file and its stream. The replica must have ended. done is called once no
// restart would bring it back.
func (f *File) Destroy(done func()) {
	f.Close()
	f.become(obsolete)
	f.s.dirty.Remove(f)
	f.log.Remove()
	f.s.log.WhenSynced(func() {
		f.discard(f.generation)
		done()
	})
}

// discard removes a generation that the log has durably stopped naming.
func (f *File) discard(g *generation) {
	dir := f.dir(g)
	remove := func() { f.s.removeDir(dir) }
	if g.job != noJob {
		g.afterwards = remove
	} else {
		remove()
	}
}

// removeDir needs no sync and no success: the next start removes what the log does not name.
func (s *Scheduler) removeDir(dir string) {
	s.housekeep(func() error { return s.fs.RemoveAll(dir) }, func() {})
}

// housekeep runs work on names, which a clean stop waits for.
func (s *Scheduler) housekeep(work func() error, done func()) {
	s.housekeeping++
	s.loop.Go(work, func(error) {
		s.housekeeping--
		done()
	})
}
