package multiraft

import (
	"io"
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/roster"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A file becomes a replica's in four steps, so that a crash leaves the old one or the new one:
//
//  1. It is synced under a temporary name, in a directory of its own.
//  2. A base record that names the directory is synced. This is the moment of change.
//  3. It is renamed. Whoever opens it after a crash finishes this.
//  4. The replica, frozen until now, takes part in its group again.
//
// A new group's first file skips step 3 until it is published, since its creation may yet fail.

// foundingGrace keeps a new group's followers from campaigning before its first leader exists.
const foundingGrace = time.Minute

// Found makes this node's replica of a new group, with the content of file, or empty if that is
// nil. It must be called at most once per node and group: a second call could bring back a voter
// that has forgotten its votes. With campaign, the replica stands for election at once.
// The file does not have the database's name until [Engine.Publish].
func (e *Engine) Found(id uint64, c Config, file io.Reader, campaign bool, done func(error)) {
	self := c.MemberAt(e.name)
	switch {
	case e.closed != nil || e.self.retiring:
		done(ErrStopped)
		return
	case self == nil || self.Incarnation != e.self.Incarnation:
		done(ErrIncarnation)
		return
	case e.groups[id] != nil || e.founding[id] || e.recoveries.byGroup[id] != nil:
		done(ErrExists)
		return
	case e.full.Load():
		done(ErrDiskFull)
		return
	}
	first := wire.FileCopy{Index: 1, Term: 1, Config: roster.Founding(c)}
	generation := e.rand.Uint32()
	dir := datadir.Replica(id, self.Replica, generation)
	e.founding[id] = true
	e.background(func() (err error) {
		if file != nil {
			first.Version, err = e.stageFirstFile(dir, file)
		}
		return err
	}, func(err error) {
		if err == nil && (e.closed != nil || e.self.retiring) {
			err = ErrStopped
		}
		delete(e.founding, id)
		if err != nil {
			e.removeDir(dir)
			done(err)
			return
		}
		g := e.addGroup(id, self.Replica)
		e.install(g, first, generation, true, func(err error) {
			g.election = election{due: e.now + foundingGrace}
			if campaign && err == nil {
				g.election.due, g.activeAt = e.now, e.now-activeFor+time.Second
				e.wake(g)
				e.touched.add(g)
			}
			done(err)
		})
	})
}

func (e *Engine) stageFirstFile(dir string, file io.Reader) (pages.Version, error) {
	stage, err := e.pool.Stage(dir)
	if err != nil {
		return pages.Version{}, err
	}
	var version pages.Version
	if _, err = io.CopyBuffer(stage, file, make([]byte, 256<<10)); err == nil {
		version, err = stage.Finish()
	}
	if err != nil {
		stage.Abort()
	}
	return version, err
}

// installCopy installs the file that a recovery has staged, and reports whether it could.
func (e *Engine) installCopy(r *recovery) bool {
	g, self := e.groups[r.group], r.copy.Config.Member(r.replica)
	switch {
	case !e.serving() || self == nil || self.Incarnation != e.self.Incarnation:
		return false
	case g == nil:
		// Only a learner may start from nothing.
		if !self.Learner || e.founding[r.group] {
			return false
		}
		g = e.addGroup(r.group, r.replica)
	case g.replica != r.replica || g.frozen || g.lead != nil:
		return false
	case r.copy.Index <= g.applied && (!g.file.damaged || r.copy.Index+1 < g.first()):
		return false // it is of no use, or the entries that follow it are gone
	}
	r.stage = nil
	e.install(g, *r.copy, r.generation, false, func(error) {
		r.copy, r.offset, r.after, r.due = nil, 0, 0, true
	})
	return true
}

// install takes steps 2 to 4 for a staged file.
func (e *Engine) install(
	g *group, c wire.FileCopy, generation uint32, unpublished bool, done func(error),
) {
	old := g.file
	e.closeStore(old)
	e.halt(g, &NotLeaderError{})
	g.file = newReplicaFile(generation, c.Index, c.Version)
	g.file.unpublished = unpublished
	if old == nil || c.Config.Index > g.config.Index {
		e.setConfig(g, c.Config)
	}
	if g.hard.Term < c.Term {
		g.hard.Term, g.hard.Vote = c.Term, 0
	}
	g.hard.Commit, g.applied = max(g.hard.Commit, c.Index), max(g.applied, c.Index)

	base := g.base(c.Index, c.Term)
	if g.log == nil {
		g.log = e.log.Create(g.id, base, g.hard)
	} else if term, ok := g.log.Term(c.Index); ok && term == c.Term {
		g.log.SetBase(base)
	} else if term, ok := g.term(c.Index); ok && term == c.Term {
		// The log has turned over while the copy came. One batch takes both changes, so no crash
		// loses an entry that was acknowledged.
		since := g.tail.Slice(c.Index+1, g.log.Last()+1, math.MaxUint64)
		g.log.Reset(base)
		e.appendToLog(g, since)
	} else {
		// The copy is committed, so whatever disagrees with it never can be.
		g.log.Reset(base)
		g.tail = entries.Tail{}
	}
	e.saveState(g)
	f := g.file
	e.whenSynced(func() {
		if old != nil {
			e.discard(g, old)
		}
		if unpublished {
			e.thaw(g, done)
			return
		}
		e.nameFile(g, f, func() {
			if obsolete, ok := e.dir.Replaced(g.id); ok {
				e.removeDir(obsolete)
			}
			e.thaw(g, done)
		})
	})
}

// nameFile takes step 3. If that fails, the first use of the file tries again.
func (e *Engine) nameFile(g *group, f *replicaFile, done func()) {
	dir, name, version := g.dir(f), g.config.Name, f.version
	e.files.removing++
	e.background(func() error { return e.pool.Install(dir, name, version) }, func(error) {
		e.files.removing--
		if e.groups[g.id] != g || g.file != f {
			e.whenSynced(func() { e.discard(g, f) }) // its removal may have come too early
		}
		done()
	})
}

// Publish gives a founding replica's file its name. The caller must know that the creation of the
// group has succeeded. Any use of the group shows that too, and has the same effect.
func (e *Engine) Publish(id uint64, done func(error)) {
	if g := e.groups[id]; g != nil {
		e.publishFile(g, func() { done(nil) })
	} else {
		done(ErrNoGroup)
	}
}

func (e *Engine) publishFile(g *group, done func()) {
	f := g.file
	if !f.unpublished || g.frozen || e.err != nil {
		done()
		return
	}
	f.unpublished = false
	e.nameFile(g, f, func() {
		if !g.frozen {
			e.saveBase(g, g.log.Base().Index)
		}
		done()
	})
}

// thaw restarts a frozen replica from its log, as if the node had restarted.
func (e *Engine) thaw(g *group, done func(error)) {
	if e.groups[g.id] != g || e.self.retiring {
		done(ErrNoGroup)
		return
	}
	defer e.contain(g)
	g.raft, g.frozen, g.broken = nil, false, false
	if g.log.Last() > g.log.Base().Index {
		e.dirty.add(g)
	}
	if g.config.Index > 0 || g.log.Last() > 1 {
		e.wake(g)
		e.touched.add(g)
	}
	e.counters.changes++
	done(nil)
}

// AnyReplica tells Destroy that the whole group is gone.
const AnyReplica = 0

// Destroy removes a replica, if this node has it. The caller must know that its group is gone for
// good, or has committed a configuration without it. While the caller was finding that out, the
// node may have been given a new replica of the same group, which is left alone.
func (e *Engine) Destroy(id, replica uint64, done func(error)) {
	if g := e.groups[id]; g != nil && (replica == g.replica || replica == AnyReplica) {
		e.destroy(g, func() { done(nil) })
	} else {
		done(nil)
	}
}

func (e *Engine) destroy(g *group, done func()) {
	why := error(ErrNoGroup)
	if g.config.Deleted {
		why = ErrDeleted
	}
	delete(e.groups, g.id)
	e.halt(g, why)
	e.closeStore(g.file)
	e.all.remove(g)
	e.dirty.remove(g)
	e.mention(&g.config, -1)
	e.counters.changes++
	if r := e.recoveries.byGroup[g.id]; r != nil {
		e.endRecovery(r)
	}
	e.endSupplies(func(s *supply) bool { return s.g == g })
	g.log.Remove()
	g.broken = true
	e.whenSynced(func() {
		e.discard(g, g.file)
		if done != nil {
			done()
		}
	})
}

// Rescue makes this replica its group's only voter, with whatever its log holds. Writes that only
// the others had are lost. It is for an operator who knows that they will never return.
func (e *Engine) Rescue(id uint64, done func(error)) {
	// The lost majority may have got further than this replica knows, in terms and in ids.
	const leap = 1 << 20
	g := e.groups[id]
	switch {
	case g == nil || g.broken:
		done(ErrNoGroup)
		return
	case g.file.damaged || g.frozen:
		done(ErrDamaged)
		return
	}
	e.halt(g, &NotLeaderError{})
	next := g.config.Clone()
	next.Members = []Member{{Replica: g.replica, Node: e.name, Incarnation: e.self.Incarnation}}
	next.Index, next.NextReplica = g.log.Last()+1, next.NextReplica+leap
	if !g.wants(e.name) {
		next.Want = append(next.Want[min(1, len(next.Want)):], e.name)
	}
	e.setConfig(g, next)
	g.hard = raftlog.State{Term: g.hard.Term + leap, Commit: g.hard.Commit}
	e.saveBase(g, g.log.Base().Index)
	e.whenSynced(func() {
		e.thaw(g, func(err error) {
			if err != nil {
				done(err)
				return
			}
			e.await(id, needLead, 0, func(_ *group, err error) { done(err) })
		})
	})
}
