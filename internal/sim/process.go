package sim

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// roundCost is the least time between two rounds, so that time passes even if the engine spins.
	roundCost = 10 * time.Microsecond
	// answerWait is how long any call may go unanswered by a node that is running.
	answerWait = 90 * time.Second
)

// process drives one engine, as host.Host does, and is its multiraft.Env.
type process struct {
	node     *node
	disk     *disk.Mem
	engine   *multiraft.Engine
	bootedAt time.Duration
	books    books

	inbox []func()
	// roundAt is when the next round is due, or zero.
	roundAt time.Duration
	// jobs have not begun.
	jobs []*job

	sessions map[*database]*session
	// ready are the sessions with calls to run in the next round.
	ready []*session
	// unanswered holds the calls into the engine whose callback is still to come.
	unanswered []*question

	// snapshots counts those that the engine has handed out, and that are still open.
	snapshots int
	// blankPulls are the recoveries that it was asked to supply to a node without a replica.
	blankPulls map[uint64]inquiry
	// readingSince is when a call began a read that hangs, or zero.
	readingSince time.Duration
	// acks counts the acknowledgements of entries that it has sent.
	acks int
	// shown has the term of each entry at which an append that it has received ends.
	shown map[shownEntry]uint64

	// working is the job whose code is on top of the stack, if any.
	working *job
	// inJob is set while that code itself runs, and not the world that goes on beside it.
	// inRound is set while the engine is in Round.
	inJob, inRound bool
	troubles

	stopping, syncFailed bool
	// afterRot says that it started from a log that may have rotted.
	afterRot bool
	// wreck is the disk as it was when the process was struck dead in the middle of some work.
	// That work runs on, against a disk that no longer matters.
	wreck *disk.Mem
	// stoppedWhileFull says that the job that stopped it met a full disk, which may have room now.
	stoppedWhileFull bool
}

// job is a piece of disk work.
type job struct {
	work, done func()
	syncFailed bool
}

type question struct {
	what  string
	since time.Duration
}

func (p *process) alive() bool { return p.node.process == p && p.wreck == nil }

func (p *process) Send(to string, parts ...[]byte) {
	w := p.node.w
	if p.alive() {
		w.send(p.node, w.node(to), parts)
	}
}

func (p *process) Post(f func()) {
	p.inbox = append(p.inbox, f)
	p.wakeIn(p.node.w.around(p.node.w.roundDelay))
}

func (p *process) Go(work, done func()) {
	j := &job{work: work, done: done}
	p.jobs = append(p.jobs, j)
	w := p.node.w
	delay := w.around(w.diskLatency) + p.node.diskDelay
	if p.node.slow {
		delay += 150 * time.Millisecond
	}
	w.after(delay, func() { p.runJob(j) })
}

func (p *process) runJob(j *job) {
	n, w := p.node, p.node.w
	if !p.alive() {
		return
	}
	if n.stalled || n.paused {
		w.after(w.around(20*time.Millisecond), func() { p.runJob(j) })
		return
	}
	p.jobs = slices.DeleteFunc(p.jobs, func(other *job) bool { return other == j })
	outer := p.working
	p.working, p.inJob = j, true
	full := n.full
	j.work()
	full = full || n.full
	p.working, p.inJob = outer, false
	if p.wreck != nil {
		return
	}
	w.after(w.around(w.diskLatency/4), func() {
		p.Post(func() {
			running := p.engine.Err() == nil
			if j.done(); j.syncFailed && p.engine.Err() == nil {
				w.failf("durability: %s carries on after a failed sync", n.name)
			}
			if running && p.engine.Err() != nil {
				p.stoppedWhileFull = full
			}
		})
	})
}

// readsHang stands in for [disk.Watched], which needs a second goroutine.
func (p *process) readsHang(time.Duration) bool {
	if !p.node.readsHang {
		p.readingSince = 0
	}
	return p.readingSince != 0 && p.node.w.now-p.readingSince > disk.ReadHangsAfter
}

// intercept sees every call to the disk.
func (p *process) intercept(op disk.Op, path string) (err error) {
	n := p.node
	// The log holds a lock while it makes a temporary file.
	if p.working != nil && (op == disk.OpWrite || op == disk.OpSync) &&
		(!strings.HasSuffix(path, ".tmp") || strings.HasPrefix(path, "db/")) {
		inJob := p.inJob
		p.inJob = false
		n.w.overlap()
		p.inJob = inJob
	}
	if p.wreck != nil {
		return nil
	}
	if op != disk.OpRead && op != disk.OpOpen && n.w.trace != nil {
		n.w.tracef("%s disk: %s %s", n.name, op, path)
	}
	switch {
	case op == disk.OpRename && strings.HasSuffix(path, ".v2"):
		n.w.marks["log segment recycled"]++
	case op == disk.OpSync && strings.HasSuffix(path, "/checkpoint.tmp"):
		n.w.marks["checkpoint"]++
	case op == disk.OpRemove && strings.HasSuffix(path, "/hot"):
		n.w.marks["fold"]++
	case op == disk.OpRename && strings.HasPrefix(path, "log/spill-"):
		n.w.marks["entries spilled"]++
	case op == disk.OpRename && strings.HasPrefix(path, "db/"):
		n.w.delicate(n, "delicate: file renamed")
	}
	if op == disk.OpOpen && strings.HasSuffix(path, ".db") ||
		op == disk.OpRename && strings.HasSuffix(path, "/staged") {
		n.w.checkPublished(path)
	}
	if op == disk.OpRemove {
		p.checkRemoval(path)
	}
	if n.trap != nil {
		err = n.trap(op, path)
	}
	if err == nil {
		err = p.fail(n.failure, op, path)
	}
	if err != nil && (op == disk.OpSync || op == disk.OpSyncDir) {
		if p.syncFailed = true; p.working != nil {
			p.working.syncFailed = true
		}
	}
	return err
}

// strike ends the process where it stands. The caller must see to it that it is buried.
func (p *process) strike() {
	if p.wreck == nil {
		p.wreck = p.disk.Clone()
	}
}

func (p *process) wakeIn(delay time.Duration) {
	w := p.node.w
	at := w.now + max(delay, roundCost)
	if p.roundAt != 0 && p.roundAt <= at {
		return
	}
	p.roundAt = at
	w.after(at-w.now, func() {
		if p.roundAt == at {
			p.roundAt = 0
			p.round()
		}
	})
}

func (p *process) round() {
	n, w, e := p.node, p.node.w, p.engine
	if !p.alive() || n.paused {
		return
	}
	e.Advance(w.now-p.bootedAt, n.wall())
	if e.NoteCPU(float64((w.now - p.bootedAt) / (700 * time.Millisecond) % 2)); n.overloaded {
		e.NoteCPU(1)
	}
	p.drain()
	for _, s := range p.takeReady() {
		s.serve()
	}
	if !w.oneIn(4) { // SQL runs beside the loop, so what it commits may miss the round
		p.drain()
	}
	p.inRound = true
	e.Round()
	p.inRound = false
	p.noteCompany()
	p.checkBooks()
	for _, db := range w.databases {
		if s, ok := e.Status(db.id); p.alive() {
			if db.fileless[n.index] = s.Damaged; ok {
				p.watch(db, s)
			}
		}
	}
	if len(p.unanswered) > 0 && w.now-p.unanswered[0].since > answerWait {
		w.failf("progress: %s never answered %s", n.name, p.unanswered[0].what)
	}
	if e.Err() != nil && p.alive() && p.working == nil {
		p.exit()
		return
	}
	p.wakeIn(e.Deadline() - (w.now - p.bootedAt))
}

// watch sees each replica after each round. No term may have two leaders, not even one node in two
// of its lives.
func (p *process) watch(db *database, s multiraft.Status) {
	n, w, h := p.node, p.node.w, db.history
	if n.real != nil && n.incarnation != n.real.incarnation {
		n.real.replicas = include(n.real.replicas, db)
	}
	if h.noteConfig(s.Config); !s.Damaged {
		db.fileHad[n.index] = max(db.fileHad[n.index], s.Applied)
	}
	if !s.Leading || h.leaders[s.Term] == p {
		return
	}
	if h.leaders[s.Term] != nil {
		w.failf("order: term %d of %s has a second leader, %s", s.Term, db.name, n.name)
	}
	h.leaders[s.Term] = p
	w.delicate(n, "delicate: election won")
}

func (p *process) drain() {
	inbox := p.inbox
	p.inbox = nil
	for _, f := range inbox {
		if p.alive() {
			f()
		}
	}
}

func (p *process) takeReady() (ready []*session) {
	ready, p.ready = p.ready, nil
	return ready
}

// exit closes an engine that has stopped by itself, and has a supervisor start it again.
func (p *process) exit() {
	n, w := p.node, p.node.w
	for ; len(p.jobs) > 0; p.jobs = p.jobs[1:] {
		p.jobs[0].work()
		p.inbox = append(p.inbox, p.jobs[0].done)
	}
	p.drain()
	why := p.engine.Err()
	err := p.engine.Close()
	switch {
	case p.syncFailed:
		w.mark("stopped by a failed sync")
	case errors.Is(why, multiraft.ErrRetired) && n.forgetful:
	case errors.Is(why, multiraft.ErrStopped) && err == nil:
		w.mark("stopped cleanly")
	case p.stoppedWhileFull && errors.Is(why, syscall.ENOSPC):
	case p.mayStopFor(why), errors.Is(why, multiraft.ErrStopped) && p.mayStopFor(err):
		w.mark("stopped by a lasting error")
	case n.lacks != nothingNew && errors.Is(why, disk.ErrUnknownFormat):
		w.mark("stopped by an unknown format")
	default:
		w.failf("identity: %s stopped for no good reason: %v", n.name, errors.Join(why, err))
	}
	// After a retirement the process goes on, with the same arena.
	if left := p.engine.Stats().OffHeapBytes; left != 0 && p.snapshots == 0 && len(p.panicked) == 0 {
		w.failf("bound: the closed engine of %s has not freed %d bytes", n.name, left)
	}
	// What a failed sync did not write is gone, whatever the cache says.
	n.bury(p, p.syncFailed || p.wreck != nil)
	if !p.stopping {
		n.bootSoon()
	}
}

// ask notes a call into the engine. Its callback must call answered, once. That reports whether
// the process still lives, so that anyone can have heard the answer.
func (p *process) ask(what string) (answered func() bool) {
	q := &question{what, p.node.w.now}
	p.unanswered = append(p.unanswered, q)
	return func() bool {
		at := slices.Index(p.unanswered, q)
		if at < 0 {
			p.node.w.failf("bug: %s answered %s twice", p.node.name, what)
			return false
		}
		p.unanswered = slices.Delete(p.unanswered, at, at+1)
		return p.alive()
	}
}
