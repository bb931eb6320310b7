package multiraft

import (
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/catchup"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

const (
	// queuedPieces bounds a group's uncommitted deltas. Each counts as no more than
	// uncommittedPieces, so that one large transaction does not turn away the small ones behind it.
	queuedPieces = 128
	maxProposals = 4096
)

// A Proposer has the right to change a group's file. There is one only once the store holds every
// earlier delta, and ends with the term at the latest. So a delta made on its head is valid exactly
// where it is proposed. Its methods may be called off the loop.
type Proposer struct {
	group  *group
	leader *leader
	head   *pages.Head
	share  load.Share
	onLost func()
	system bool
	// enclosed belongs to whoever calls Commit.
	enclosed  []byte
	inquiries inquiries

	lost, held atomic.Bool
	calls      atomic.Int64
	// progress says whether a call has begun since the last Commit.
	progress atomic.Int32
	// The engine keeps these current for Admit.
	noQuorum, noRoom, noLogRoom, fewFiles, backlogged, outruns, owes atomic.Bool
	settings                                                         atomic.Pointer[Settings]
}

// The values of [Proposer.progress].
const (
	noCall = iota
	callBegun
	// callSeen is one that the engine has found under way before.
	callSeen
)

// lingers reports whether a call that was under way when it was last asked has still not committed.
func (t *Proposer) lingers() bool {
	return !t.progress.CompareAndSwap(callBegun, callSeen) && t.progress.CompareAndSwap(callSeen, noCall)
}

// startProposer ends any earlier one.
func (l *leader) startProposer(lost func()) *Proposer {
	g := l.g
	l.endProposer()
	t := &Proposer{group: g, leader: l, head: g.file.Head(), onLost: lost, system: g.config.System()}
	if t.system {
		t.head.Exempt()
	}
	t.settings.Store(new(g.config.Settings))
	t.progress.Store(callBegun)
	l.proposer, g.activeAt = t, g.now()
	l.updateAdmission()
	return t
}

// Head is the file as it will be once all that was passed to Commit has committed.
func (t *Proposer) Head() *pages.Head { return t.head }

// Settings returns the group's current settings.
func (t *Proposer) Settings() Settings { return *t.settings.Load() }

// System reports whether the group is one of Flotilla's own.
func (t *Proposer) System() bool { return t.system }

// Lost reports whether the proposer has ended.
func (t *Proposer) Lost() bool { return t.lost.Load() }

// Admit says whether work should be started, so that it can be refused before it has any effect.
func (t *Proposer) Admit(write bool) error {
	t.progress.CompareAndSwap(noCall, callBegun)
	switch {
	case t.lost.Load():
		return &NotLeaderError{}
	case t.noQuorum.Load():
		return ErrNoQuorum
	case write && !t.system && t.fewFiles.Load():
		return ErrTooFewFiles
	case write && t.outruns.Load():
		return ErrOutruns
	case write && !t.system && (t.noRoom.Load() || t.group.n.space.Full()):
		return ErrDiskFull
	case t.backlogged.Load() || write && t.logsFull():
		return ErrOverloaded
	}
	return nil
}

// logsFull reports whether this node takes no write of the group's, or a majority could not log one.
func (t *Proposer) logsFull() bool {
	if t.system {
		return t.group.n.systemShut.Load()
	}
	return t.group.n.throttle.None() || t.noLogRoom.Load()
}

// AdmitInPlace is Admit for a write that will be undone if it makes the file any larger. A full disk
// takes those for as long as its log is safe, since they are how a tenant makes room.
func (t *Proposer) AdmitInPlace() error {
	err := t.Admit(true)
	if n := t.group.n; err == ErrDiskFull && n.space.Level() != space.Exhausted {
		if t.logsFull() {
			return ErrOverloaded
		}
		return t.Admit(false)
	}
	return err
}

// AdmitSize says whether writes that were admitted may be kept, now that the size of their delta is
// known. While a follower has yet to make up for a large one, only small ones may.
func (t *Proposer) AdmitSize(bytes int) error {
	if t.owes.Load() && bytes > t.group.n.limits.Chunk {
		return ErrOutruns
	}
	return nil
}

// Throttle says whether it is the turn of a transaction that is about to begin, should it write. While
// the disk is behind, only some are.
func (t *Proposer) Throttle() error {
	if !t.system && !t.group.n.throttle.Admit(&t.share) {
		return ErrOverloaded
	}
	return nil
}

// Charge says whether a call that has turned out to change much may be kept, or must be undone.
func (t *Proposer) Charge(bytes int) error {
	if !t.system && !t.group.n.throttle.Charge(bytes) {
		return ErrOverloaded
	}
	return nil
}

// Commit proposes a delta. Every one sealed on the head must be passed here, in order. done is
// called on the loop, in the same order: with nil once the delta is durable on a majority, which
// also shows that all that was read before this call was current; else with ErrNotApplied or
// ErrUnknown. By then the engine has finished with the delta's memory. If the disks have no room for
// it, the error is both ErrNotApplied and ErrDiskFull, and the proposer ends.
//
// With a nil delta it only confirms reads: done gets nil once all earlier deltas have committed
// and a majority has acknowledged this leader after the call, and otherwise ErrNotApplied.
func (t *Proposer) Commit(delta []byte, done func(error)) {
	t.progress.Store(noCall)
	receipts := t.enclosed
	t.enclosed = nil
	t.submit(delta, receipts, done)
}

// Confirm is Commit with a nil delta, for reads that go past a call which is still under way.
func (t *Proposer) Confirm(done func(error)) { t.submit(nil, nil, done) }

func (t *Proposer) submit(delta, receipts []byte, done func(error)) {
	g := t.group
	g.n.loop.Post(func() {
		if g.lead == nil || g.lead.proposer != t {
			done(ErrNotApplied)
			return
		}
		g.activeAt = g.now()
		g.lead.countCalls(max(1, t.calls.Swap(0)))
		if g.lead.retention.Wrote(g.now(), len(delta), g.n.limits.Chunk) {
			g.lead.updateAdmission()
		}
		g.proposals.add(delta, done).receipts = receipts
	})
}

func (l *leader) countCalls(calls int64) {
	l.load.Add(l.g.now(), float64(calls))
	l.g.n.load.NoteCalls(uint64(calls))
}

// Announce returns the last commit, and tells the followers of it. It is for Commit's done to call.
func (t *Proposer) Announce() Commit {
	g := t.group
	if g.lead != nil {
		g.lead.heartbeat()
	}
	return Commit{Index: g.log.Commit(), Rescue: g.config.Rescue.Below}
}

// Count says how many calls the next Commit stands for, with those that were refused for want of
// the disk. Leaders are balanced by them.
func (t *Proposer) Count(calls int) { t.calls.Add(int64(calls)) }

// Hold asks voluntary changes of leader to wait a little, because a transaction is open.
func (t *Proposer) Hold(held bool) { t.held.Store(held) }

// Release ends the proposer, so that the group's file can close. Commits already made still finish.
func (t *Proposer) Release() {
	t.group.n.loop.Post(func() {
		if g := t.group; g.lead != nil && g.lead.proposer == t {
			t.onLost = nil
			g.lead.endProposer()
		}
	})
}

func (l *leader) endProposer() {
	t := l.proposer
	if t == nil {
		return
	}
	l.proposer = nil
	t.lost.Store(true)
	t.head.Close()
	if t.onLost != nil {
		t.onLost()
	}
}

func (l *leader) updateAdmission() {
	g, t := l.g, l.proposer
	if t == nil {
		return
	}
	// What is committed but not yet on the local disk is still in memory, and counts too.
	queued := g.log.Bytes(g.log.Applied()+1, g.log.Commit()+1)
	piece := int64(g.n.limits.Piece)
	for _, p := range g.proposals.waiting {
		queued += min(p.size, uncommittedPieces*piece)
	}
	t.backlogged.Store(queued > queuedPieces*piece || len(g.proposals.waiting) > maxProposals)
	t.noQuorum.Store(!g.members.quorum((*member).reachable))
	t.fewFiles.Store(l.followerAtSpillLimit())
	t.outruns.Store(l.retention.Refuses(g.now()))
	t.noLogRoom.Store(!g.members.quorum(hasLogRoom))
	if t.owes.Store(l.retention.RefusesLarge(g.now())); t.outruns.Load() || t.owes.Load() || t.noLogRoom.Load() {
		g.sched.remind(catchup.OfferEvery) // the wait may run out, and refused writes do not wake the group
	}
	t.noRoom.Store(!g.members.quorum((*member).roomy))
}
