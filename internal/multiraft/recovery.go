package multiraft

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A replica that its leader cannot bring level from memory has to recover. The leader only offers;
// the replica's node decides when, because it alone knows how many others are waiting. It pulls a
// piece at a time, so nothing piles up anywhere:
//
//	offer → queue → pull → piece of the log → ... → level
//	                    ↘ piece of the file → ... → install → pull the log

const (
	// recoverySlots is how many recoveries run at once. Groups without a quorum may double it.
	recoverySlots = 16
	// While clients are busy, one peer supplies at most supplySlots of them, and busySlots of busy
	// groups. Those are best done one after another, since they fall behind while they wait.
	supplySlots, busySlots = 4, 2
	// recoveryCost is what sending a file counts for besides its bytes: it takes several syncs.
	recoveryCost = 512 << 10
	// pullWait is how long a pull may go unanswered. The recovery is then dropped, and offered
	// again.
	pullWait = 3 * time.Second
	// offerEvery is how often a leader repeats its offer.
	offerEvery = time.Second
)

type recovery struct {
	group, replica uint64
	// The leader that last offered it.
	leader   uint64
	peer     *peer
	term     uint64
	priority wire.Priority
	left     int64
	over     bool

	// id is set once it runs. An answer with another id is stale.
	id uint64
	// due says that the next pull can go out. Otherwise the answer or the disk is awaited; in the
	// first case until deadline.
	due      bool
	deadline time.Duration
	// after is the last entry pulled.
	after uint64

	// While a file arrives: its description, its place, and how much of it is there.
	copy       *wire.FileCopy
	generation uint32
	stage      *pages.Stage
	offset     int64
	writing    bool
}

type recoveryQueue struct {
	// byGroup holds every recovery, waiting or running; so there is at most one per group.
	byGroup map[uint64]*recovery
	running []*recovery
	pace    rate.Pace
	// turn is the peer, in peerTable.list, whose waiting recoveries are looked at first.
	turn int
}

// supplier is a peer as the source of recoveries. Each is drawn on at its own pace, so that the
// cost of a node's return is spread evenly, whichever offers came first.
type supplier struct {
	// waiting may still list a recovery that has since started, moved up or changed its peer.
	waiting [wire.PriorityQuiet + 1][]*recovery
	pace    rate.Pace
}

func (e *Engine) endRecoveries() {
	for _, r := range slices.Clone(e.recoveries.running) {
		e.endRecovery(r)
	}
	clear(e.recoveries.byGroup)
	for _, p := range e.peers.list {
		p.supplier = supplier{}
	}
}

func (e *Engine) receiveOffer(p *peer, it wire.Item, o wire.Offer) {
	g := e.groups[it.Group]
	if g != nil && g.replica < it.To {
		// A node has one member of a group at a time, so the old one has been removed.
		e.destroy(g, nil)
		g = nil
	}
	if e.founding[it.Group] ||
		g != nil && (g.replica != it.To || g.frozen || o.Term < g.hard.Term) {
		return
	}
	q := &e.recoveries
	r := q.byGroup[it.Group]
	if r != nil && r.id != 0 {
		return
	}
	if r == nil {
		r = &recovery{group: it.Group, priority: o.Priority}
		q.byGroup[it.Group] = r
	}
	if r.peer != p || o.Priority < r.priority {
		r.priority = o.Priority
		p.supplier.waiting[r.priority] = append(p.supplier.waiting[r.priority], r)
	}
	r.replica, r.leader, r.peer, r.term, r.left = it.To, it.From, p, o.Term, o.Bytes
}

func (e *Engine) scheduleRecoveries() {
	q := &e.recoveries
	if len(q.byGroup) == 0 || !e.serving() {
		return
	}
	e.earn(&q.pace, e.pullRate(), e.counters.usage)
	for _, p := range e.peers.list {
		e.earn(&p.supplier.pace, supplyBase, p.usage)
	}
	for _, r := range slices.Clone(q.running) {
		switch {
		case r.due && e.mayPull(r.peer, r.priority):
			e.pull(r)
		case !r.due && r.deadline != 0 && (e.now > r.deadline || !r.peer.view.reachable):
			e.endRecovery(r)
		}
	}
	for e.startRecovery(wire.PriorityEndangered) {
	}
	// One slot is kept for quiet groups, so that busy ones cannot starve them.
	quiet := func(r *recovery) bool { return r.priority == wire.PriorityQuiet }
	if !slices.ContainsFunc(q.running, quiet) {
		e.startRecovery(wire.PriorityQuiet)
	}
	for e.startRecovery(wire.PriorityBusy) {
	}
	for !e.busyOnesWait() && e.startRecovery(wire.PriorityQuiet) {
	}
}

func (e *Engine) busyOnesWait() bool {
	return slices.ContainsFunc(e.peers.list,
		func(p *peer) bool { return len(p.supplier.waiting[wire.PriorityBusy]) > 0 })
}

func (e *Engine) mayPull(p *peer, class wire.Priority) bool {
	paid := e.recoveries.pace.HasCredit() && p.supplier.pace.HasCredit()
	return (paid || class == wire.PriorityEndangered) && e.log.Buffered() < maxUnsynced/4
}

// hasSlot reports whether another recovery of a class may start from a peer.
func (e *Engine) hasSlot(p *peer, class wire.Priority) bool {
	running := e.recoveries.running
	if class == wire.PriorityEndangered {
		return len(running) < 2*recoverySlots
	}
	all, busy := 0, 0
	for _, r := range running {
		all += int(bit(r.peer == p))
		busy += int(bit(r.peer == p && r.priority == wire.PriorityBusy))
	}
	return len(running) < recoverySlots && !e.full.Load() && e.mayPull(p, class) &&
		(!e.cellBusy() || all < supplySlots && (class == wire.PriorityQuiet || busy < busySlots))
}

// startRecovery starts one of a class, taking the peers in turn, and reports whether it could.
func (e *Engine) startRecovery(class wire.Priority) bool {
	q := &e.recoveries
	for i := range e.peers.list {
		at := (q.turn + i) % len(e.peers.list)
		p := e.peers.list[at]
		for waiting := &p.supplier.waiting[class]; len(*waiting) > 0 && e.hasSlot(p, class); {
			r := (*waiting)[0]
			if *waiting = (*waiting)[1:]; r.over || r.id != 0 || r.peer != p {
				continue
			}
			r.id, q.turn = e.rand.Uint64()|1, at+1
			q.running = append(q.running, r)
			e.pull(r)
			return true
		}
	}
	return false
}

func (e *Engine) pull(r *recovery) {
	g := e.groups[r.group]
	request := wire.Pull{ID: r.id, NeedFile: true, Blank: g == nil, Offset: r.offset}
	if g != nil && r.copy == nil {
		// Committed entries are the only ones that are sure to match the leader's.
		request.After, request.NeedFile = max(r.after, g.hard.Commit), g.file.damaged
	}
	if g != nil && g.file.damaged {
		e.writer.lagSeenAt = e.now // the copy is of use only with the entries that arrive meanwhile
	}
	r.due, r.deadline = false, e.now+pullWait
	r.peer.send(wire.Item{Group: r.group, From: r.replica, To: r.leader, Body: request})
}

// keepsTailForCopy reports whether a damaged replica holds on to the entries that arrive while its
// new file does. Other groups may turn the log over in less time than that takes. Beyond a bound,
// which the log must have room for, they are left to the log.
func (e *Engine) keepsTailForCopy(g *group) bool {
	q, most := &e.recoveries, min(keptChunks*e.limits.Chunk, int(e.limits.Segment))
	r := q.byGroup[g.id]
	return r != nil && r.id != 0 && g.tail.Bytes() < most/len(q.running)
}

func (e *Engine) charge(r *recovery, bytes int) {
	e.recoveries.pace.Pay(bytes)
	r.peer.supplier.pace.Pay(bytes)
	e.counters.recovered(e.now, bytes)
}

// answered returns the recovery that waits for this answer, or nil.
func (e *Engine) answered(group, id uint64) *recovery {
	if r := e.recoveries.byGroup[group]; r != nil && r.id == id && !r.due && r.deadline != 0 {
		return r
	}
	return nil
}

func (e *Engine) receiveDecline(it wire.Item, d wire.Decline) {
	if r := e.answered(it.Group, d.ID); r != nil {
		e.endRecovery(r)
	}
}

func (e *Engine) receiveLogPiece(g *group, p *peer, piece wire.LogPiece) {
	r, m := e.answered(g.id, piece.ID), piece.Message.Message
	if r == nil || r.copy != nil {
		return
	}
	e.receiveRaft(g, p, m)
	e.charge(r, entries.DataBytes(m.Entries))
	r.after, r.left, r.due = m.GetIndex()+uint64(len(m.Entries)), piece.Left, true
	if piece.Left == 0 || m.GetTerm() != r.term || e.congested(g) && !g.opensTerm(m) {
		e.endRecovery(r)
	}
}

func (e *Engine) receiveFilePiece(it wire.Item, piece wire.FilePiece) {
	r := e.answered(it.Group, piece.ID)
	if r == nil || piece.Offset != r.offset || r.copy != nil && r.copy.Index != piece.Copy.Index {
		return
	}
	if r.copy == nil {
		r.copy, r.generation = &piece.Copy, e.rand.Uint32()
		e.recoveries.pace.Pay(e.limits.Chunk) // however small it is, it takes syncs
	}
	e.charge(r, len(piece.Data))
	r.offset += int64(len(piece.Data))
	r.left, r.deadline, r.writing = r.copy.Version.Size-r.offset, 0, true

	dir, last := datadir.Replica(r.group, r.replica, r.generation), r.left <= 0
	var version pages.Version
	stage := r.stage
	e.background(func() (err error) {
		if stage == nil {
			if stage, err = e.pool.Stage(dir); err != nil {
				return err
			}
		}
		if _, err = stage.Write(piece.Data); err == nil && last {
			version, err = stage.Finish()
		}
		return err
	}, func(err error) {
		r.stage, r.writing = stage, false
		switch {
		case r.over || err != nil || last && (version != r.copy.Version || !e.installCopy(r)):
			e.endRecovery(r)
		case !last:
			r.due = true
		}
	})
}

// endRecovery frees a recovery's slot, whether it succeeded or not. If the replica is not level
// yet, its leader will offer again.
func (e *Engine) endRecovery(r *recovery) {
	q := &e.recoveries
	if !r.over {
		r.over = true
		delete(q.byGroup, r.group)
		q.running = slices.DeleteFunc(q.running, func(other *recovery) bool { return other == r })
	}
	if stage := r.stage; stage != nil && !r.writing {
		r.stage = nil
		e.files.removing++
		e.background(func() error { stage.Abort(); return nil }, func(error) { e.files.removing-- })
	}
}
