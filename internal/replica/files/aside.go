package files

import (
	"errors"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
)

// ErrNoCopy means that no copy of that id is set aside.
var ErrNoCopy = errors.New("no such copy is set aside")

// Aside keeps the copies that are set aside, until they are purged.
type Aside struct {
	loop        *loop.Loop
	log         *wal.Writer
	dir         *datadir.Dir
	housekeeper *housekeeper

	copies []datadir.Copy
	// groups counts them by group, since every change of a configuration asks.
	groups map[uint64]int
	// work waits for its turn, the first being under way. Sets are made and removed one at a time.
	work []func()
}

func (a *Aside) add(copies ...datadir.Copy) {
	for _, c := range copies {
		a.copies = append(a.copies, c)
		a.groups[c.Group]++
	}
}

func (a *Aside) find(id string) int {
	return slices.IndexFunc(a.copies, func(c datadir.Copy) bool { return c.ID == id })
}

func (a *Aside) remove(at int) {
	group := a.copies[at].Group
	if a.groups[group]--; a.groups[group] == 0 {
		delete(a.groups, group)
	}
	a.copies = slices.Delete(a.copies, at, at+1)
}

// inTurn runs start once all earlier work has called next.
func (a *Aside) inTurn(start func()) {
	if a.work = append(a.work, start); len(a.work) == 1 {
		start()
	}
}

func (a *Aside) next() {
	if a.work = a.work[1:]; len(a.work) > 0 {
		a.work[0]()
	}
}

// Copies returns those that are set aside, oldest first. The caller must not change the slice.
func (a *Aside) Copies() []datadir.Copy { return a.copies }

// SetAside moves the file and its entries out of the node's use, and keeps them. The replica must
// have ended. It calls removed as the stream goes, from when the group can have a new replica here,
// and done once no restart would bring this one back. If the disk fails, it tries until it can.
func (f *File) SetAside(reason string, removed, done func()) {
	s, g := f.s, f.generation
	f.Close()
	Ruin{f}.forget()
	f.setUnfolded(0)
	f.become(obsolete)
	f.Space.settle()
	f.Watch() // until then, it must not hold the log
	var attempt func()
	attempt = func() {
		s.Aside.inTurn(func() {
			extract, now := f.log.Extract(), s.loop.Wall()
			var kept datadir.Copy
			s.housekeeper.run(func() (err error) {
				kept, err = s.dir.Keep(extract, reason, now)
				return err
			}, func(err error) {
				defer s.Aside.next()
				if err != nil {
					s.housekeeper.retry("setting a replica aside", err, attempt)
					return
				}
				s.loop.Logger.Warn("a replica has been set aside", "database", kept.Name,
					"copy", kept.ID, "why", reason)
				s.Aside.add(kept)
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
func (a *Aside) Purge(id string, done func(error)) {
	// Not before the log has let go of it, or a restart would miss its file.
	a.log.WhenSynced(func() {
		a.inTurn(func() {
			at := a.find(id)
			if at < 0 {
				done(ErrNoCopy)
				a.next()
				return
			}
			c := a.copies[at]
			a.housekeeper.run(func() error { return a.dir.Purge(c) }, func(err error) {
				defer a.next()
				if err == nil {
					a.remove(a.find(id))
				}
				done(err)
			})
		})
	})
}

// PurgeReplaced deletes the copies of a group that a committed configuration shows to be replaced.
func (a *Aside) PurgeReplaced(group uint64, c *membership.Config) {
	if a.groups[group] == 0 {
		return
	}
	for _, kept := range a.copies {
		if kept.Group == group && kept.KnownTo(c) && c.Replaced(kept.Replica) {
			a.purgeOrRetry(kept.ID)
		}
	}
}

func (a *Aside) purgeOrRetry(id string) {
	a.Purge(id, func(err error) {
		if err != nil && err != ErrNoCopy {
			a.housekeeper.retry("deleting a copy that has been replaced", err, func() { a.purgeOrRetry(id) })
		}
	})
}

// tidy repeats [datadir.Dir.Tidy] until it has worked, and then calls done.
func (a *Aside) tidy(dirs []string, claims map[string]datadir.Claim, done func()) {
	forgetObsolete := func() {
		defer done()
		for _, dir := range slices.Sorted(maps.Keys(claims)) {
			if claims[dir] == datadir.Obsolete {
				a.log.SetMeta(metaObsolete+dir, nil)
			}
		}
	}
	if len(dirs)+len(a.Copies()) == 0 { // a copy may have yet to be quarantined
		forgetObsolete()
		return
	}
	a.inTurn(func() {
		var copies []datadir.Copy
		now := a.loop.Wall()
		a.housekeeper.run(func() (err error) {
			failed := a.dir.Tidy(dirs, claims, now)
			copies, err = a.dir.Copies()
			return errors.Join(failed, err)
		}, func(err error) {
			defer a.next()
			for _, c := range copies {
				if a.find(c.ID) < 0 && slices.ContainsFunc(dirs, c.WasAt) {
					a.loop.Logger.Warn("a file that the log does not know has been set aside",
						"database", c.Name, "copy", c.ID)
					a.add(c)
				}
			}
			if err != nil {
				a.housekeeper.retry("clearing away files that are not in use", err, func() { a.tidy(dirs, claims, done) })
			} else {
				forgetObsolete()
			}
		})
	})
}
