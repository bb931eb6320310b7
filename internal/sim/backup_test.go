package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A backedScene gives each process a real saver. Those have goroutines, so the scene runs in a bubble of
// package synctest, and they take turns with it. Their order is not drawn from the seed.
type backedScene struct {
	*scene
	t       *testing.T
	bucket  string
	archive *backup.Archive
	// turn is held by the scene, except while time passes for the savers.
	turn   sync.Mutex
	savers map[*node]*simSaver
	// spools outlast their processes, if there are any.
	spools map[*node]*disk.Mem
	// asksFormer lets a leader mend from the reserves of nodes that the database has left.
	asksFormer bool
}

// A simSaver is also its own [saver.Source].
type simSaver struct {
	*saver.Saver
	s    *backedScene
	p    *process
	kill func()
	// buffer belongs to whoever has the turn.
	buffer   *commit.Buffer
	diskFull atomic.Bool
}

func performBacked(t *testing.T, script func(*backedScene)) {
	eachTake(t, func(seed uint64) { performBackedSeed(t, seed, script) })
}

func performBackedSeed(t *testing.T, seed uint64, script func(*backedScene)) {
	synctest.Test(t, func(t *testing.T) {
		parallel.Store(t, true) // which a bubble cannot be
		performSeed(t, seed, func(s *scene) {
			b := &backedScene{scene: s, t: t, bucket: t.TempDir(), savers: map[*node]*simSaver{}}
			at, err := store.Parse("file://" + b.bucket)
			s.expect(err, nil)
			b.archive, err = backup.Create(t.Context(), at, nil)
			s.expect(err, nil)
			s.limits.Segment, s.limits.Log = 1<<20, 8<<20 // so that entries outlast a checkpoint, as on real nodes
			for _, n := range s.nodes {
				n.retention = commit.UntilReleased // as package node has it
			}
			s.restart(s.nodes...)
			s.awaitWrite(s.db)
			s.makeLeader(s.a)
			b.turn.Lock()
			defer func() {
				for _, saver := range b.savers {
					saver.kill()
				}
				b.turn.Unlock()
				time.Sleep(time.Minute) // in which they end
				b.turn.Lock()
				for _, n := range s.nodes {
					if n.retention = commit.NoConsumer; n.process != nil {
						n.process.engine.Retainer().Retain(n.retention)
					}
				}
			}()
			b.pass(time.Second)
			script(b)
		})
	})
}

// pass lets time pass for the scene and its savers alike.
func (s *backedScene) pass(d time.Duration) {
	const step = 50 * time.Millisecond
	for ; d > 0 && s.err == nil; d -= step {
		for _, n := range s.nodes {
			if old := s.savers[n]; old != nil && old.p != n.process {
				old.kill()
				delete(s.savers, n)
			}
			if s.savers[n] == nil && n.process != nil {
				s.startSaver(n)
			}
			if n.process != nil {
				s.savers[n].diskFull.Store(n.stats().DiskFull)
			}
		}
		s.run(step)
		s.turn.Unlock()
		time.Sleep(step)
		s.turn.Lock()
	}
}

func (s *backedScene) startSaver(n *node) {
	ctx, cancel := context.WithCancel(s.t.Context())
	source := &simSaver{s: s, p: n.process}
	source.kill = func() {
		if source.buffer != nil { // a process that is killed makes no last pack
			source.buffer.Take()
		}
		cancel()
	}
	source.Saver = saver.New(saver.Options{
		Archive: s.archive.Location(), Node: n.name, Source: source, Log: slog.New(slog.DiscardHandler),
		Spool:      backup.SpoolDisk{FS: cmp.Or(s.spools[n], disk.NewMem(nil)), Pacer: pages.FlatOut{}, Guard: func(w io.Writer) io.Writer { return w }},
		SpoolLimit: 1 << 20, Spare: func() int64 {
			if ctx.Err() != nil || source.diskFull.Load() {
				return 0
			}
			return 1 << 30
		},
	})
	for _, db := range s.databases[1:] { // which no saver knows of
		n.process.engine.Retainer().Release(db.id, math.MaxUint64)
	}
	s.savers[n] = source
	go source.Run(ctx)
}

// on runs f in the savers' turn, unless the process has died.
func (v *simSaver) on(f func(*multiraft.Engine) error) error {
	v.s.turn.Lock()
	defer v.s.turn.Unlock()
	if !v.p.alive() {
		return errDown
	}
	return f(v.p.engine)
}

// ask is on for a call that is answered later.
func (v *simSaver) ask(ctx context.Context, start func(*multiraft.Engine, func(error))) error {
	answer := make(chan error, 1)
	if err := v.on(func(e *multiraft.Engine) error {
		v.p.Post(func() { start(e, func(err error) { answer <- err }) })
		return nil
	}); err != nil {
		return err
	}
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (v *simSaver) Replicas() (all []saver.Replica) {
	v.on(func(e *multiraft.Engine) error {
		if c, ok := e.Committed(v.s.db.id); ok {
			all = append(all, saver.Replica{
				Database: backup.Database{Name: c.Config.Name, Group: c.Group}, Current: c.Current, Position: c.Position,
				Retains:   c.Retains,
				Overtaken: c.Overtaken, Applied: c.Applied,
			})
		}
		return nil
	})
	return all
}

func (v *simSaver) Tap(b *commit.Buffer) {
	v.on(func(e *multiraft.Engine) error { e.Tap(b); v.buffer = b; return nil })
}

func (v *simSaver) Retain(r commit.Retention) {
	v.on(func(e *multiraft.Engine) error { e.Retainer().Retain(r); return nil })
}

func (v *simSaver) Release(indexes map[uint64]uint64) {
	for group, index := range indexes {
		v.on(func(e *multiraft.Engine) error { e.Retainer().Release(group, index); return nil })
	}
}

func (v *simSaver) AskLeaders(_ context.Context, q saver.Question, answer func(map[uint64]uint64)) {
	for _, other := range v.members() {
		answer(other.Answer(q))
	}
}

// members returns the savers that run beside the database's replicas.
func (v *simSaver) members() (savers []*simSaver) {
	v.on(func(e *multiraft.Engine) error {
		c, _ := e.Committed(v.s.db.id)
		for _, name := range c.Config.Nodes() {
			if saver := v.s.savers[v.s.node(name)]; saver != nil {
				savers = append(savers, saver)
			}
		}
		return nil
	})
	return savers
}

func (v *simSaver) Pin(_ context.Context, group uint64) (saver.Snapshot, commit.Position, error) {
	var pinned multiraft.Pinned
	err := v.on(func(e *multiraft.Engine) (err error) {
		if pinned, err = e.PinCommitted(group); err == nil {
			v.p.snapshots++
		}
		return err
	})
	return inTurn{pinned.Snapshot, v}, pinned.At, err
}

// inTurn reads a simulated disk only while the scene stands still.
type inTurn struct {
	*pages.Snapshot
	v *simSaver
}

func (f inTurn) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.v.on(func(*multiraft.Engine) (err error) { n, err = f.Snapshot.ReadAt(p, offset); return err })
	return n, err
}

func (f inTurn) Close() {
	f.v.on(func(*multiraft.Engine) error { f.Snapshot.Close(); f.v.p.snapshots--; return nil })
}

func (v *simSaver) ReadChanges(ctx context.Context, group, after uint64, most int) (*commit.Run, error) {
	var run *commit.Run
	if err := v.ask(ctx, func(e *multiraft.Engine, done func(error)) {
		e.ReadChanges(group, after, most, func(r *commit.Run, err error) { run = r; done(err) })
	}); err != nil {
		return nil, err
	}
	return run, nil
}

func (v *simSaver) MendElsewhere(ctx context.Context, group uint64, head backup.Point) *backup.Object {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for _, other := range v.members() {
		if o, err := other.MendFrom(ctx, group, head); o != nil && err == nil {
			return o
		}
	}
	return nil
}

func (v *simSaver) MendFromFormer(ctx context.Context, group uint64, head backup.Point) *backup.Object {
	v.s.turn.Lock()
	savers := slices.Collect(maps.Values(v.s.savers))
	if !v.s.asksFormer {
		savers = nil
	}
	v.s.turn.Unlock()
	for _, other := range savers {
		if o, err := other.MendFrom(ctx, group, head); o != nil && err == nil {
			return o
		}
	}
	return nil
}

func (v *simSaver) Confirm(ctx context.Context, group uint64) error {
	return v.ask(ctx, func(e *multiraft.Engine, done func(error)) {
		e.Confirm(group, func(_ multiraft.Config, err error) { done(err) })
	})
}

func (v *simSaver) Document(_ context.Context, db backup.Database) (any, error) {
	return &backup.Settings{Name: db.Name}, nil
}

func (v *simSaver) Conflict(why error)                                   { v.s.t.Error(why) }
func (v *simSaver) Ended(context.Context, backup.Database) (bool, error) { return false, nil }
func (v *simSaver) Keep() time.Duration                                  { return time.Hour }
func (v *simSaver) Drill(context.Context, func(disk.File) error) error   { return errors.ErrUnsupported }
func (v *simSaver) AskForKey(context.Context, func([]byte))              {}
func (v *simSaver) Near(string) bool                                     { return true }
func (v *simSaver) Standing(string) (up, removed bool)                   { return true, false }
func (v *simSaver) Steward() bool                                        { return false }

// restoreOrGap returns what the archive gives for an entry.
func (s *backedScene) restoreOrGap(index uint64) (_ *version, gap *backup.Gap) {
	f, _ := disk.NewMem(nil).Open("file", disk.Create)
	at := backup.At{Bookmark: backup.Bookmark{Group: s.db.id, Index: index}}
	_, err := s.archive.Packs(nil).Restore(s.t.Context(), backup.Database{Name: s.db.name, Group: s.db.id}, at, time.Time{}, f)
	if errors.As(err, &gap) {
		return nil, gap
	}
	s.expect(err, nil)
	size, _ := f.Size()
	v, _ := s.db.identify(io.NewSectionReader(f, 0, size), 0, size)
	return v, nil
}

func TestEveryAcknowledgedWriteIsRestoredRightlyOrInAListedGap(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		acknowledged, last, away := map[uint64]*version{}, uint64(0), false
		early, baseDue := uint64(0), time.Now().Add(10*time.Second) // no later write may precede the first base
		toggleOutage := func() {
			from, to := s.bucket, s.bucket+".away"
			if away = !away; !away {
				from, to = to, from
			}
			s.expect(os.Rename(from, to), nil)
		}
		write := func() (leader *node) {
			s.awaitWrite(s.db)
			s.until("a leader that has applied it", func() bool {
				for _, n := range s.nodes {
					if p, err := n.process.engine.PinCommitted(s.db.id); err == nil {
						if v, _ := s.db.identify(p, 0, 0); v != nil && v.extends(s.db.tip) {
							leader, last, acknowledged[p.At.Index] = n, p.At.Index, v
						}
						p.Close()
					}
				}
				return leader != nil
			})
			if time.Now().Before(baseDue) {
				early = last
			}
			return leader
		}
		for range 25 {
			switch leader := write(); {
			case s.err != nil:
				return
			case s.oneIn(4):
				leader.crash(s.oneIn(2))
				leader.boot()
			case s.oneIn(4):
				to := names(s.someNodes(3))
				s.operate(leader, func(e *multiraft.Engine, done func(error)) { e.Place(s.db.id, to, done) })
			case s.oneIn(6) || away:
				toggleOutage()
			}
			s.pass(s.aroundMillis(100, 3000))
		}
		if away {
			toggleOutage()
		}
		s.pass(40 * time.Second)
		write()
		s.pass(10 * time.Second)
		missing, gaps := 0, 0
		for index, want := range acknowledged {
			if got, gap := s.restoreOrGap(index); gap != nil && index != last {
				if gap.Before != nil || gap.Cause != nil || index > early { // or else the history had yet to begin
					missing++
				}
			} else if got != want {
				s.failf("backup: entry %d is restored as %v, and was %v", index, got, want)
			}
		}
		s.turn.Unlock()
		for _, saver := range s.savers {
			gaps += saver.Report(s.t.Context()).Gaps
		}
		s.turn.Lock()
		s.t.Logf("%d of %d states are missing, in %d gaps", missing, len(acknowledged), gaps)
		s.check(missing == 0 || gaps > 0, "states are missing, and no gap is listed")
	})
}

func TestAnIdleDatabaseGetsNoGapFromElectionsRestartsAndMoves(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.expect(s.write(s.a), nil)
		s.pass(10 * time.Second)
		s.move(s.a, s.a, s.b, s.d)
		for _, n := range []*node{s.d, s.b, s.d} {
			s.pass(20 * time.Second)
			s.restart(s.nodes...)
			s.insist("no read succeeds", func() { s.request(s.db, call{}) }, func() bool {
				return slices.ContainsFunc(s.nodes, func(n *node) bool { return s.status(n).Leading })
			})
			s.makeLeader(n)
		}
		s.restUnder(s.d) // a split vote may have unseated it
		s.pass(30 * time.Second)
		h, err := s.archive.Packs(nil).History(s.t.Context(), backup.Database{Name: s.db.name, Group: s.db.id}, time.Time{})
		if s.expect(err, nil); len(h.Bases) != 1 || len(h.Logs) != 1 {
			s.failf("backup: it has %d bases and %d logs", len(h.Bases), len(h.Logs))
		}
		pinned, err := s.d.process.engine.PinCommitted(s.db.id)
		if s.expect(err, nil); err == nil {
			s.check(pinned.At.Changed == h.Newest().Index, "the moved replica does not know its last change")
			pinned.Close()
		}
	})
}

// restoreInPlace does what a leader does for a restore, to a file that differs in every block.
func (s *scene) restoreInPlace(n *node, size int, seized func()) *error {
	answer := errUnanswered
	n.call(func(p *process) {
		p.engine.Seize(s.db.id, func(t *multiraft.Proposer, err error) {
			if err != nil {
				answer = err
				return
			}
			seized()
			s.after(5*time.Millisecond, func() {
				if !p.alive() {
					return
				}
				began := s.db.moment()
				parent, err := s.db.identify(t.Head(), 0, 1<<30)
				s.expect(err, nil)
				v := s.db.derive(parent, s.noise(size))
				before := t.Head().Pin().ForCopying()
				defer before.Close()
				s.expect(backup.Overwrite(context.Background(), t.Head(), before, io.NewSectionReader(bytes.NewReader(v.content), 0, int64(size))), nil)
				t.Commit(t.Head().Seal(), func(err error) {
					(&session{p: p, db: s.db}).judge(call{write: true}, v, began, err)
					answer = err
					t.GiveBack()
				})
			})
		})
	})
	return &answer
}

// Each cut comes one event of the simulation later than the last, until a restore ends before it.
func TestAPowerCutAtEachStepOfARestoreLeavesNoMixture(t *testing.T) {
	inParallel(t)
	for _, size := range []int{5000, 24_000} {
		for step, finished := 0, false; !finished && !t.Failed(); step++ {
			performSeed(t, 0, func(s *scene) {
				answer, events := s.restoreInPlace(s.a, size, func() {}), 0
				s.runUntil(patience, func() bool { events++; return events > step || *answer != errUnanswered })
				finished = *answer != errUnanswered
				for _, n := range s.nodes[:1+step%2*2] {
					n.crash(true)
					n.boot()
				}
				s.check(!finished || *answer == nil && step > 10, "the restore has failed")
			})
		}
	}
}

func TestCallsWaitForARestore(t *testing.T) {
	perform(t, func(s *scene) {
		var write *error
		restore := s.restoreInPlace(s.a, 5000, func() { write = s.begin(s.a, s.db, call{write: true}) })
		s.expect(s.finish(restore), nil)
		s.expect(*write, errUnanswered)
		s.run(200 * time.Millisecond)
		s.expect(*write, nil)
	})
}

func (*simSaver) Ends(context.Context, uint64, int64) ([]backup.Epitaph, int64, error) {
	return nil, 0, nil
}

func (*simSaver) Remains() []saver.Remains { return nil }
