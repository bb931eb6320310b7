package files

import (
	"errors"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
)

// A repair is a [Copy] that is made in the file's own directory, and keeps every page that is right
// already. It takes the same three steps. From its survey to its end it is the file's job, so no
// checkpoint changes what it relies on.
type repair struct {
	*pages.Repair
	f *File
	g *generation
	// damaged says that it has checked each page that it keeps.
	damaged bool
	// begun says that it has claimed its room.
	begun bool
}

// Repairable reports whether a file has pages that are worth keeping, and no reader that needs the
// others. One whose disk gives errors is better made anew.
func (s *Scheduler) Repairable(f *File) bool {
	return (f.state <= recovering && f.failures == 0 || f.state == damaged) && !f.unrepairable && !f.unpublished &&
		f.version.Size > int64(s.limits.Chunk) && f.owner.Role() == Follower && (f.store == nil || !f.store.Pinned())
}

// A busy file's own entries change the same pages as those that it has missed. So a repair from its last checkpoint pulls
// hardly more than one from their end, and spares the disk reading the log and writing those pages twice.

// repairWait is how long a call of [File.AwaitRepair] lasts.
const repairWait = 3 * time.Second

// AwaitRepair says that a busy file is going to be repaired. Its entries stay in the log meanwhile.
func (f *File) AwaitRepair() { f.repairBy = f.s.loop.Now() + repairWait }

// awaitsRepair is false once memory or the log needs a checkpoint.
func (f *File) awaitsRepair() bool {
	s := f.s
	return s.loop.Now() < f.repairBy && s.Repairable(f) && !s.rushing() && !s.log.Tight() && !s.Tight()
}

// NewRepair returns a repair of a repairable file, and calls done once that can take a plan. It returns nil
// while the file has other work to do first: what a quiet one's own log has need not be sent.
func (s *Scheduler) NewRepair(f *File, done func(error)) *Copy {
	own := f.workable() && f.outOfSpaceAt == 0 && !f.awaitsRepair()
	switch {
	case f.users > 0, s.settling():
		return nil
	case own && f.wantsReplay():
		f.replay()
		return nil
	case own && f.mayCheckpoint():
		f.checkpoint()
		return nil
	}
	g := f.generation
	r := &repair{Repair: s.pool.Repair(f.dir(g)), f: f, g: g, damaged: f.state == damaged}
	c := &Copy{s: s, dir: f.dir(g), generation: g.id, stage: r, repair: r, claim: s.space.Claim(0), writing: true}
	g.job = repairJob
	g.users++
	name, at := f.owner.Config().Name, pages.Position{Index: f.log.Base(), Version: f.version}
	if r.damaged {
		c.work(func() error { return r.SurveyDamaged(name) }, done)
		return c
	}
	survey := func() { c.work(func() error { return r.Survey(name, at) }, done) }
	if f.unfolded > 0 {
		survey()
		return c
	}
	f.setUnfolded(1) // so that after a crash a fold clears away what was added
	f.SaveRecord()
	s.log.WhenSynced(survey)
	return c
}

// Plan gives a repair the position to reach and the hashes of that. It returns the space that this takes.
func (c *Copy) Plan(to pages.Position, hashes []byte) (room int64, _ error) {
	if err := c.repair.Plan(to, hashes); err != nil {
		return 0, err
	}
	return c.repair.Room(), nil
}

// Wanted returns the first bytes that a repair lacks, up to a number, and Lacks the size of them all.
func (c *Copy) Wanted(most int64) []pages.Range { return c.repair.Wanted(most) }
func (c *Copy) Lacks() int64                    { return c.repair.Lacks() }

// Current reports whether a complete copy may be installed. A repair may not if its file has since been
// found damaged, or is being renamed.
func (c *Copy) Current() bool {
	r := c.repair
	return r == nil || r.g.users == 1 && (r.g.state <= recovering || r.damaged && r.g.state == damaged)
}

// failed takes the error of some of its work. Unless there is a cure, the next try is a whole copy.
func (r *repair) failed(err error) {
	defer r.f.owner.Contain()
	if errors.Is(err, pages.ErrDamaged) && r.g.state <= recovering && r.f.running() {
		r.f.damage(err)
	} else if !errors.Is(err, syscall.ENOSPC) {
		r.g.unrepairable = true
	}
}

func (r *repair) release() {
	r.g.job, r.f.s.changed = noJob, true
	r.g.release()
}

// complete takes step 3 for the generation that it has made. If that fails, the first use of the file
// tries again.
func (r *repair) complete(g *generation, at pages.Position, done func()) {
	f := r.f
	dir, name := f.dir(g), f.owner.Config().Name
	f.rename(g, func() error {
		if r.damaged { // this syncs, or a power loss could keep only the second rename
			if err := f.s.pool.Unquarantine(dir); err != nil {
				return err
			}
		}
		return f.s.pool.CompleteRepair(dir, name, at)
	}, done)
}
