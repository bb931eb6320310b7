package multiraft

import (
	"slices"
	"time"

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

type priority uint8

const (
	priorityEndangered priority = iota // the group has no quorum without this replica
	priorityBusy
	priorityQuiet
)

type recovery struct {
	group, replica uint64
	// The leader that last offered it.
	leader   uint64
	peer     *peer
	term     uint64
	priority priority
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
	copy       *fileCopy
	generation uint32
	stage      *pages.Stage
	offset     int64
	writing    bool
}

type recoveryQueue struct {
	// byGroup holds every recovery, waiting or running; so there is at most one per group.
	byGroup map[uint64]*recovery
	running []*recovery
	pace    pace
	// turn is the peer, in peerTable.list, whose waiting recoveries are looked at first.
	turn int
}

// supplier is a peer as the source of recoveries. Each is drawn on at its own pace, so that the
// cost of a node's return is spread evenly, whichever offers came first.
type supplier struct {
	// waiting may still list a recovery that has since started, moved up or changed its peer.
	waiting [priorityQuiet + 1][]*recovery
	pace    pace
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

func (e *Engine) receiveOffer(p *peer, it item, o offer) {
	g := e.groups[it.group]
	if g != nil && g.replica < it.to {
		// A node has one member of a group at a time, so the old one has been removed.
		e.destroy(g, nil)
		g = nil
	}
	if e.founding[it.group] ||
		g != nil && (g.replica != it.to || g.frozen || o.term < g.hard.Term) {
		return
	}
	q := &e.recoveries
	r := q.byGroup[it.group]
	if r != nil && r.id != 0 {
		return
	}
	if r == nil {
		r = &recovery{group: it.group, priority: o.priority}
		q.byGroup[it.group] = r
	}
	if r.peer != p || o.priority < r.priority {
		r.priority = o.priority
		p.supplier.waiting[r.priority] = append(p.supplier.waiting[r.priority], r)
	}
	r.replica, r.leader, r.peer, r.term, r.left = it.to, it.from, p, o.term, o.bytes
}

func (e *Engine) scheduleRecoveries() {
	q := &e.recoveries
	if len(q.byGroup) == 0 || !e.serving() {
		return
	}
	e.earn(&q.pace, e.pullRate(), e.counters.usage)
	for _, p := range e.peers.list {
		e.earn(&p.supplier.pace, supplyFloor, p.usage)
	}
	for _, r := range slices.Clone(q.running) {
		switch {
		case r.due && e.mayPull(r.peer, r.priority):
			e.pull(r)
		case !r.due && r.deadline != 0 && (e.now > r.deadline || !r.peer.view.reachable):
			e.endRecovery(r)
		}
	}
	for e.startRecovery(priorityEndangered) {
	}
	// One slot is kept for quiet groups, so that busy ones cannot starve them.
	if !slices.ContainsFunc(q.running, func(r *recovery) bool { return r.priority == priorityQuiet }) {
		e.startRecovery(priorityQuiet)
	}
	for e.startRecovery(priorityBusy) {
	}
	for !e.busyOnesWait() && e.startRecovery(priorityQuiet) {
	}
}

func (e *Engine) busyOnesWait() bool {
	return slices.ContainsFunc(e.peers.list,
		func(p *peer) bool { return len(p.supplier.waiting[priorityBusy]) > 0 })
}

func (e *Engine) mayPull(p *peer, class priority) bool {
	paid := e.recoveries.pace.credit > 0 && p.supplier.pace.credit > 0
	return (paid || class == priorityEndangered) && e.log.Buffered() < maxUnsynced/4
}

// hasSlot reports whether another recovery of a class may start from a peer.
func (e *Engine) hasSlot(p *peer, class priority) bool {
	running := e.recoveries.running
	if class == priorityEndangered {
		return len(running) < 2*recoverySlots
	}
	all, busy := 0, 0
	for _, r := range running {
		all += int(bit(r.peer == p))
		busy += int(bit(r.peer == p && r.priority == priorityBusy))
	}
	return len(running) < recoverySlots && !e.full.Load() && e.mayPull(p, class) &&
		(!e.cellBusy() || all < supplySlots && (class == priorityQuiet || busy < busySlots))
}

// startRecovery starts one of a class, taking the peers in turn, and reports whether it could.
func (e *Engine) startRecovery(class priority) bool {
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
	request := pull{id: r.id, needFile: true, blank: g == nil, offset: r.offset}
	if g != nil && r.copy == nil {
		// Committed entries are the only ones that are sure to match the leader's.
		request.after, request.needFile = max(r.after, g.hard.Commit), g.file.damaged
	}
	if g != nil && g.file.damaged {
		e.writer.lagSeenAt = e.now // the copy is of use only with the entries that arrive meanwhile
	}
	r.due, r.deadline = false, e.now+pullWait
	r.peer.send(item{r.group, r.replica, r.leader, request})
}

// keepsTailForCopy reports whether a damaged replica holds on to the entries that arrive while its
// new file does. Other groups may turn the log over in less time than that takes. Beyond a bound,
// which the log must have room for, they are left to the log.
func (e *Engine) keepsTailForCopy(g *group) bool {
	q, most := &e.recoveries, min(keptChunks*e.limits.Chunk, int(e.limits.Segment))
	r := q.byGroup[g.id]
	return r != nil && r.id != 0 && g.tail.bytes < most/len(q.running)
}

func (e *Engine) charge(r *recovery, bytes int) {
	e.recoveries.pace.credit -= int64(bytes)
	r.peer.supplier.pace.credit -= int64(bytes)
	e.counters.recovered(e.now, bytes)
}

// answered returns the recovery that waits for this answer, or nil.
func (e *Engine) answered(group, id uint64) *recovery {
	if r := e.recoveries.byGroup[group]; r != nil && r.id == id && !r.due && r.deadline != 0 {
		return r
	}
	return nil
}

func (e *Engine) receiveDecline(it item, d decline) {
	if r := e.answered(it.group, d.id); r != nil {
		e.endRecovery(r)
	}
}

func (e *Engine) receiveLogPiece(g *group, p *peer, piece logPiece) {
	r, m := e.answered(g.id, piece.id), piece.message.Message
	if r == nil || r.copy != nil {
		return
	}
	e.receiveRaft(g, p, m)
	e.charge(r, dataBytes(m.Entries))
	r.after, r.left, r.due = m.GetIndex()+uint64(len(m.Entries)), piece.left, true
	if piece.left == 0 || m.GetTerm() != r.term || e.congested(g) && !g.opensTerm(m) {
		e.endRecovery(r)
	}
}

func (e *Engine) receiveFilePiece(it item, piece filePiece) {
	r := e.answered(it.group, piece.id)
	if r == nil || piece.offset != r.offset || r.copy != nil && r.copy.index != piece.copy.index {
		return
	}
	if r.copy == nil {
		r.copy, r.generation = &piece.copy, e.rand.Uint32()
		e.recoveries.pace.credit -= int64(e.limits.Chunk) // however small it is, it takes syncs
	}
	e.charge(r, len(piece.data))
	r.offset += int64(len(piece.data))
	r.left, r.deadline, r.writing = r.copy.version.Size-r.offset, 0, true

	dir, last := replicaPath(r.group, r.replica, r.generation), r.left <= 0
	var version pages.Version
	stage := r.stage
	e.background(func() (err error) {
		if stage == nil {
			if stage, err = e.pool.Stage(dir); err != nil {
				return err
			}
		}
		if _, err = stage.Write(piece.data); err == nil && last {
			version, err = stage.Finish()
		}
		return err
	}, func(err error) {
		r.stage, r.writing = stage, false
		switch {
		case r.over || err != nil || last && (version != r.copy.version || !e.installCopy(r)):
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
