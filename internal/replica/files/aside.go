package files

import (
	"errors"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// ErrNoCopy means that no copy of that id is set aside.
var ErrNoCopy = errors.New("no such copy is set aside")

// aside is the books of the copies that are set aside.
type aside struct {
	copies []datadir.Copy
	// groups counts them by group, since every change of a configuration asks.
	groups map[uint64]int
	// work waits for its turn, the first being under way. Sets are made and removed one at a time.
	work []func()
}

func (a *aside) add(copies ...datadir.Copy) {
	for _, c := range copies {
		a.copies = append(a.copies, c)
		a.groups[c.Group]++
	}
}

func (a *aside) find(id string) int {
	return slices.IndexFunc(a.copies, func(c datadir.Copy) bool { return c.ID == id })
}

func (a *aside) remove(at int) {
	group := a.copies[at].Group
	if a.groups[group]--; a.groups[group] == 0 {
		delete(a.groups, group)
	}
	a.copies = slices.Delete(a.copies, at, at+1)
}

// inTurn runs start once all earlier work has called next.
func (a *aside) inTurn(start func()) {
	if a.work = append(a.work, start); len(a.work) == 1 {
		start()
	}
}

func (a *aside) next() {
	if a.work = a.work[1:]; len(a.work) > 0 {
		a.work[0]()
	}
}

// Copies returns those that are set aside, oldest first. The caller must not change the slice.
func (s *Scheduler) Copies() []datadir.Copy { return s.aside.copies }

// SetAside moves the file and its entries out of the node's use, and keeps them. The replica must
// have ended. It calls removed as the stream goes, from when the group can have a new replica here,
// and done once no restart would bring this one back. If the disk fails, it tries until it can.
func (f *File) SetAside(reason string, removed, done func()) {
	s, g := f.s, f.generation
	f.Close()
	f.setUnfolded(0)
	f.become(obsolete)
	f.settle()
	f.Watch() // until then, it must not hold the log
	var attempt func()
	attempt = func() {
		s.aside.inTurn(func() {
			extract, now := f.log.Extract(), s.loop.Wall()
			var kept datadir.Copy
			s.housekeep(func() (err error) {
				kept, err = s.dir.Keep(extract, reason, now)
				return err
			}, func(err error) {
				defer s.aside.next()
				if err != nil {
					s.retry("setting a replica aside", err, attempt)
					return
				}
				s.loop.Logger.Warn("a replica has been set aside", "database", kept.Name,
					"copy", kept.ID, "why", reason)
				s.aside.add(kept)
				s.dirty.Remove(f)
				s.all.Remove(f)
				f.log.Remove()
				removed()
				s.log.WhenSynced(done)
			})
		})
	}
	f.log.SaveState()
	s.log.WhenSynced(func() { g.whenUnused(attempt) })
}

// Purge deletes a copy that is set aside.
func (s *Scheduler) Purge(id string, done func(error)) {
	// Not before the log has let go of it, or a restart would miss its file.
	s.log.WhenSynced(func() {
		s.aside.inTurn(func() {
			at := s.aside.find(id)
			if at < 0 {
				done(ErrNoCopy)
				s.aside.next()
				return
			}
			c := s.aside.copies[at]
			s.housekeep(func() error { return s.dir.Purge(c) }, func(err error) {
				defer s.aside.next()
				if err == nil {
					s.aside.remove(s.aside.find(id))
				}
				done(err)
			})
		})
	})
}

// PurgeReplaced deletes the copies of a group that a committed configuration shows to be replaced.
func (s *Scheduler) PurgeReplaced(group uint64, c *membership.Config) {
	if s.aside.groups[group] == 0 {
		return
	}
	for _, kept := range s.aside.copies {
		if kept.Group == group && kept.KnownTo(c) && c.Replaced(kept.Replica) {
			s.purgeOrRetry(kept.ID)
		}
	}
}

func (s *Scheduler) purgeOrRetry(id string) {
	s.Purge(id, func(err error) {
		if err != nil && err != ErrNoCopy {
			s.retry("deleting a copy that has been replaced", err, func() { s.purgeOrRetry(id) })
		}
	})
}
