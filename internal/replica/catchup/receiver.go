// Package catchup owns both ends of a recovery, by which a replica that its leader cannot bring
// level from memory gets entries from another's disk, or the pages of its file.
//
// The leader only offers. The replica's node decides when, because it alone knows how many others
// are waiting. It pulls a piece at a time, so nothing piles up anywhere:
//
//	offer → queue → pull → piece of the log → ... → level
//	                    ↘ hashes → pages that differ → ... → install → pull the log
//
// The leader supplies them if it can, and else any other replica.
package catchup

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

const (
	// OfferEvery is how often a leader repeats its offer.
	OfferEvery = time.Second
	// pullWait is how long a pull may go unanswered. The recovery is then dropped, and offered
	// again. If it was receiving a file, it goes on from where it was.
	pullWait = 3 * time.Second

	// slots is how many recoveries run at once. Groups without a quorum may double it. Each pull
	// that goes unanswered takes one away, down to minSlots: the link may be too slow for so many.
	// Each recovery whose pulls were all answered within quickPull gives one back.
	slots, minSlots = 24, 2
	quickPull       = pullWait / 3
	// While clients are busy, a node pulls as fast as its CPU and the supplier's can spare: see [load.Spare]. However
	// short they are, it pulls pullRate chunks a second, which is 32 MiB/s by default, and one peer supplies
	// fileRate, or passRate for a volley. That peer is short because this node is away, and supplying takes little.
	pullRate, fileRate, passRate = 64, 90, 60
	// A file's byte costs the receiver less than an entry's, and counts for filePercent. So files come at 80 MiB/s or more.
	filePercent = 40
	// For welcomeTime after its start it pulls only at trickleRate, since all its clients are connecting anew.
	welcomeTime, trickleRate = 3 * time.Second, 6

	// maxTransfers bounds the files that a node sends at once. More pulls are declined.
	maxTransfers = 64
	// transferWait is how long a file stays pinned for a receiver that has stopped pulling.
	transferWait = 10 * time.Second
	// fileCost is what sending a file counts for besides its bytes: it takes several syncs.
	fileCost = 512 << 10
	// keptChunks is the memory that all of a node's transfers share for the entries that follow
	// their files. Beyond it those are left to the log.
	keptChunks = 64
)

// Options configure a [Receiver] or a [Sender].
type Options struct {
	Loop  *loop.Loop
	Peers *peers.Table
	Log   *wal.Writer
	Files *files.Scheduler
	Space *space.Ledger
	Load  *load.Meter
	// Chunk is the most that one pull brings, and Segment the size of one file of the log.
	Chunk   int
	Segment int64
}

// Replicas are those of the node that receives.
type Replicas interface {
	// Follower returns a group's replica, or nil if the node has none.
	Follower(group uint64) Follower
	// Install makes a complete copy a replica's file. It reports whether it could, and if so calls
	// done later.
	Install(group, replica uint64, of wire.FileCopy, c *files.Copy, done func()) bool
}

// Follower is a replica that may be behind.
type Follower interface {
	Log() *wal.Stream
	File() *files.File
	Config() *membership.Config
	// Append passes a leader's append on to Raft, and reports whether there is room for more.
	Append(from *peers.Peer, m *pb.Message) bool
}

// phase is how far a recovery has come.
type phase uint8

const (
	queued   phase = iota
	due            // the next pull can go out
	pulling        // its answer is awaited, until deadline
	storing        // the disk is
	finished       // whether or not it succeeded
)

type recovery struct {
	group, replica uint64
	// The leader that last offered it.
	leader uint64
	// supplier is the replica that it pulls from, on peer.
	supplier uint64
	peer     *peers.Peer
	// leaderAt is the leader's node, and term its term.
	leaderAt *peers.Peer
	term     uint64
	priority wire.Priority
	left     int64
	system   bool

	phase phase
	// id is set once it runs. An answer with another id is stale.
	id uint64
	// The last pull went out at pulledAt, for a chunk halved so many times.
	pulledAt, deadline time.Duration
	halvings           int
	// slow says that some answer has taken longer than quickPull.
	slow bool
	// silenced says that the peer has been out of reach since the last pull.
	silenced bool
	// needsFile says that some entry is too large for the link.
	needsFile bool
	// inStep says that it is in the volley of its peer, and not among those that run.
	inStep bool
	// after is the last entry pulled.
	after uint64

	// expectsFile says that entries will probably not do, and whole that no page is to be kept.
	expectsFile, whole bool
	// room is what a repair was last found to need.
	room int64
	arrival
}

// source is a peer as the sender of recoveries. Each is drawn on at its own pace, so that the
// cost of a node's return is spread evenly, whichever offers came first.
type source struct {
	// waiting may still list a recovery that has since started, moved up or changed its peer.
	waiting [wire.PriorityQuiet + 1][]*recovery
	volley  volley
	pace    rate.Pace
	// gauge is for one boot of the peer. Pulls that its death cut short say nothing of the link.
	gauge gauge
	boot  uint64
}

// Receiver runs the recoveries of one node's replicas.
type Receiver struct {
	o        Options
	replicas Replicas

	// byGroup holds every recovery, waiting or running; so there is at most one per group.
	byGroup map[uint64]*recovery
	running []*recovery
	// parked were dropped in the middle of a file, or need one. Each is kept until its deadline.
	parked []*recovery
	// sources is parallel to the table of peers. Those of turn are looked at first.
	sources []*source
	turn    int
	// slots is how many may run just now.
	slots int

	pace   rate.Pace
	pulled uint64
	speed  rate.Meter
}

// NewReceiver returns one that has been offered nothing.
func NewReceiver(o Options, replicas Replicas) *Receiver {
	return &Receiver{o: o, replicas: replicas, byGroup: map[uint64]*recovery{}, slots: slots}
}

// Progress sums up a node's recoveries.
type Progress struct {
	// Replicas counts those that are being brought level or wait to be, and Lacking their bytes.
	Replicas int
	Lacking  int64
	// Pulled is all that has come since the start.
	Pulled uint64
	// Left estimates the time that they will take at the recent rate.
	Left time.Duration
}

// Progress returns it as it is now.
func (rc *Receiver) Progress() Progress {
	p := Progress{Replicas: len(rc.byGroup), Pulled: rc.pulled}
	for _, r := range rc.byGroup {
		p.Lacking += r.left
	}
	if speed := rc.speed.Value(rc.o.Loop.Now()); speed >= 1 {
		p.Left = time.Duration(min(float64(p.Lacking)/speed, 1e6) * float64(time.Second))
	}
	return p
}

// Idle reports whether no recovery runs or waits.
func (rc *Receiver) Idle() bool { return len(rc.byGroup) == 0 }

// Backlogged reports whether there are more than can run at once.
func (rc *Receiver) Backlogged() bool { return len(rc.byGroup) > slots }

// Has reports whether one of a group does.
func (rc *Receiver) Has(group uint64) bool { return rc.byGroup[group] != nil }

// KeepsTail reports whether a replica that waits for a file should hold on to a tail of this size:
// the entries that arrive meanwhile. Other groups may turn the log over in less time than the file
// takes. Beyond a bound, which the log must have room for, they are left to the log.
func (rc *Receiver) KeepsTail(group uint64, bytes int) bool {
	r, most := rc.byGroup[group], min(keptChunks*rc.o.Chunk, int(rc.o.Segment))
	return r != nil && r.phase != queued && !r.inStep && bytes < most/len(rc.running)
}

// Cancel ends a group's recovery, if it has one.
func (rc *Receiver) Cancel(group uint64) {
	if r := rc.byGroup[group]; r != nil {
		rc.end(r)
	}
	rc.discard(func(r *recovery) bool { return r.group == group })
}

// CancelAll ends them all.
func (rc *Receiver) CancelAll() {
	for _, r := range slices.Clone(rc.running) {
		rc.end(r)
	}
	rc.discard(func(*recovery) bool { return true })
	clear(rc.byGroup)
	rc.sources = nil
}

func (rc *Receiver) source(p *peers.Peer) *source {
	for len(rc.sources) <= p.Index() {
		rc.sources = append(rc.sources, &source{})
	}
	return rc.sources[p.Index()]
}

// Offer queues a recovery.
func (rc *Receiver) Offer(p *peers.Peer, it wire.Item, o wire.Offer) {
	r := rc.byGroup[it.Group]
	if r != nil && r.phase == pulling && r.silenced && r.term < o.Term {
		rc.end(r) // no answer will come
		r = nil
	}
	if r == nil {
		r = &recovery{group: it.Group, priority: o.Priority}
		rc.byGroup[it.Group] = r
	} else if r.phase != queued {
		if r.inStep {
			r.priority = o.Priority
		}
		return
	}
	moves := r.peer != p || o.Priority < r.priority
	if moves {
		r.priority = o.Priority
	}
	r.replica, r.leader, r.peer, r.term, r.left = it.To, it.From, p, o.Term, o.Bytes
	r.supplier, r.leaderAt, r.system, r.expectsFile = it.From, p, o.System, o.File
	if o.File && o.Priority != wire.PriorityQuiet && rc.repairable(r) {
		rc.replicas.Follower(r.group).File().AwaitRepair()
	}
	if rc.pullsInStep(r) {
		rc.joinVolley(r)
	} else if moves {
		waiting := &rc.source(p).waiting[r.priority]
		*waiting = slices.Insert(*waiting, rc.placeAmong(*waiting, it.Group, o), r)
	}
}

// placeAmong returns where an offer goes among those that wait. Of busy groups the largest go first, or
// one of them would be left to run alone at the end.
func (rc *Receiver) placeAmong(waiting []*recovery, group uint64, o wire.Offer) int {
	if rc.parkedAt(group) >= 0 {
		return 0 // its sender will not wait for long
	}
	at := len(waiting)
	for o.Priority == wire.PriorityBusy && at > 0 && waiting[at-1].left < o.Bytes && rc.parkedAt(waiting[at-1].group) < 0 {
		at--
	}
	return at
}

// Run sends the round's pulls.
func (rc *Receiver) Run() {
	rc.discard(func(r *recovery) bool { return rc.o.Loop.Now() > r.deadline })
	if rc.Idle() {
		return
	}
	o := &rc.o
	bounds := rate.AtLeast(float64(pullRate * o.Chunk))
	if o.Log.NearlyFull() || o.Loop.Now() < welcomeTime {
		bounds = rate.Fixed(float64(trickleRate * o.Chunk))
	}
	o.Load.Earn(&rc.pace, bounds, o.Load.Usage())
	for _, p := range o.Peers.All() {
		o.Load.Earn(&rc.source(p).pace, rate.AtLeast(float64(fileRate*o.Chunk)), p.Usage())
		rc.runVolley(p)
	}
	few := len(rc.running) <= minSlots
	for _, r := range slices.Clone(rc.running) {
		if rc.watch(r, few); r.phase == due && rc.mayPull(rc.paceOf(r), r.priority) {
			rc.pull(r)
		}
	}
	for rc.start(wire.PriorityEndangered) {
	}
	// One slot is kept for quiet groups, so that busy ones cannot starve them. Under load it is half of them: small files
	// cost the disk operations and large ones bytes, so both kinds are done sooner side by side.
	kept := 1
	if o.Load.CellBusy() {
		kept = rc.slots / 2
	}
	for quiet := rc.count(func(r *recovery) bool { return r.priority == wire.PriorityQuiet }); quiet < kept && rc.start(wire.PriorityQuiet); {
		quiet++
	}
	for rc.start(wire.PriorityBusy) {
	}
	for rc.start(wire.PriorityQuiet) {
	}
}

func (rc *Receiver) count(which func(*recovery) bool) (n int) {
	for _, r := range rc.running {
		if which(r) {
			n++
		}
	}
	return n
}

// watch deals with a recovery whose peer is out of reach or late. With linkAtFault, the others do not explain that.
func (rc *Receiver) watch(r *recovery, linkAtFault bool) {
	switch now := rc.o.Loop.Now(); {
	case r.phase == due && !r.peer.View().Reachable:
		rc.park(r)
	case r.phase == pulling && now > r.deadline:
		rc.giveUp(r, linkAtFault)
	case r.phase == pulling && !r.peer.View().Reachable:
		// Its pings may only be waiting behind this very piece.
		rc.source(r.peer).gauge.failed(now, r.halvings)
		if !r.silenced && r.halvings == maxHalvings {
			rc.slots = max(rc.slots-1, minSlots)
		}
		r.silenced = true
	}
}

// giveUp drops a recovery whose pull is unanswered, and asks less of the link. Fewer recoveries are the
// cure for a long queue, and smaller pieces for a peer that falls silent behind one.
func (rc *Receiver) giveUp(r *recovery, linkAtFault bool) {
	if !r.silenced && !r.inStep {
		rc.slots = max(rc.slots-1, minSlots)
	}
	if gauge := &rc.source(r.peer).gauge; r.silenced || linkAtFault {
		// An entry cannot be cut any smaller, but a file can.
		r.needsFile = r.file == nil && r.halvings == maxHalvings && gauge.late
		gauge.failed(rc.o.Loop.Now(), r.halvings)
		gauge.late = true
	}
	rc.park(r)
}

// park ends a recovery, but keeps what the next one of its group can use.
func (rc *Receiver) park(r *recovery) {
	if r.file != nil && r.copy != nil || r.needsFile {
		kept := *r
		kept.deadline, r.copy = rc.o.Loop.Now()+transferWait, nil
		rc.parked = append(rc.parked, &kept)
	}
	rc.end(r)
}

func (rc *Receiver) parkedAt(group uint64) int {
	return slices.IndexFunc(rc.parked, func(r *recovery) bool { return r.group == group })
}

// resume gives a recovery the file that the same leader had begun to send, and reports whether there
// was one. If that has let go of it since, it will decline.
func (rc *Receiver) resume(r *recovery) bool {
	at := rc.parkedAt(r.group)
	if at < 0 {
		return false
	}
	old := rc.parked[at]
	rc.parked = slices.Delete(rc.parked, at, at+1)
	if old.file == nil || old.replica != r.replica || old.supplier != r.supplier || old.term != r.term {
		r.needsFile, r.room = old.needsFile, old.room
		old.discardCopy()
		return false
	}
	r.id, r.arrival, r.left = old.id, old.arrival, old.left
	r.slow = true
	return true
}

func (rc *Receiver) discard(which func(*recovery) bool) {
	rc.parked = slices.DeleteFunc(rc.parked, func(r *recovery) bool {
		if !which(r) {
			return false
		}
		r.discardCopy()
		return true
	})
}

func (rc *Receiver) mayPull(supplier *rate.Pace, class wire.Priority) bool {
	paid := rc.pace.HasCredit() && supplier.HasCredit()
	return (paid || class == wire.PriorityEndangered) && rc.o.Log.RoomToCatchUp()
}

// hasSlot reports whether another recovery of a class may start from a peer.
func (rc *Receiver) hasSlot(p *peers.Peer, class wire.Priority) bool {
	if class == wire.PriorityEndangered {
		return len(rc.running) < 2*rc.slots
	}
	// A peer with more under way would only take longer over each, and their groups fall behind meanwhile.
	crowded := rc.o.Load.CellBusy() && rc.count(func(r *recovery) bool { return r.peer == p && r.priority == class }) >= slots/2
	return len(rc.running) < rc.slots && !crowded && rc.mayPull(&rc.source(p).pace, class)
}

// start starts a recovery of a class, taking the peers in turn, and reports whether it could.
func (rc *Receiver) start(class wire.Priority) bool {
	all := rc.o.Peers.All()
	for i := range all {
		at := (rc.turn + i) % len(all)
		p := all[at]
		for waiting := &rc.source(p).waiting[class]; len(*waiting) > 0 && rc.hasSlot(p, class); {
			r := (*waiting)[0]
			if *waiting = (*waiting)[1:]; r.phase != queued || r.peer != p {
				continue
			}
			if !rc.resume(r) {
				if !rc.mayFit(r, class) {
					continue
				}
				r.id = rc.o.Loop.Rand.Uint64() | 1
			}
			rc.running, rc.turn = append(rc.running, r), at+1
			rc.pull(r)
			return true
		}
	}
	return false
}

// mayFit is fits for a recovery that is about to start.
func (rc *Receiver) mayFit(r *recovery, class wire.Priority) bool {
	if r.expectsFile && rc.repairable(r) {
		if r.room > 2*r.left { // the database has shrunk
			r.room = 0
		}
		return rc.repairFits(r, max(r.room, 1))
	}
	// Entries that a majority waits for are judged one by one, as any others.
	return class == wire.PriorityEndangered || rc.fits(r, space.Footprint(r.left))
}

// fits reports whether the disk has room for so many bytes of a recovery, and ends it if not. One
// that stops every database's writes would do more harm than good, unless its own can answer nothing.
func (rc *Receiver) fits(r *recovery, bytes int64) bool {
	use := space.Copy
	if r.system || rc.frees(r) > bytes {
		use = space.System
	} else if r.priority == wire.PriorityEndangered {
		use = space.Needed
	}
	if rc.o.Space.Fits(use, bytes) {
		return true
	}
	rc.o.Loop.Fail("finding room for a recovery", space.Lack("a replica", bytes, rc.o.Space.Room(use)))
	rc.endForRoom(r)
	return false
}

// frees returns by how much a repair makes its replica's file smaller. That may be all that has filled the disk,
// as when a large write has been refused after this replica had staged some of it.
func (rc *Receiver) frees(r *recovery) int64 {
	switch f := rc.replicas.Follower(r.group); {
	case f == nil:
		return 0
	case r.step == lackingPages:
		return f.File().Size() - r.file.Version.Size
	case r.phase == queued && r.expectsFile && rc.repairable(r):
		return f.File().Size() - r.left
	}
	return 0
}

// endForRoom ends a recovery that the disk cannot take. A leader that waits for it must not count on it.
func (rc *Receiver) endForRoom(r *recovery) {
	if f := rc.replicas.Follower(r.group); f != nil && r.priority == wire.PriorityEndangered {
		news := wire.NoRoom{Last: f.Log().Last(), MaySkip: f.File().RefuseEntries(true)}
		r.leaderAt.Send(wire.Item{Group: r.group, From: r.replica, To: r.leader, Body: news})
	}
	rc.end(r)
}

func (rc *Receiver) pull(r *recovery) {
	if r.copy == nil && (r.expectsFile || r.needsFile) && rc.repairable(r) {
		rc.survey(r)
		return
	}
	f := rc.replicas.Follower(r.group)
	request := wire.Pull{ID: r.id, NeedFile: true, Blank: f == nil, Offset: r.offset, Term: r.term, Hashes: r.step == hashesOnly}
	if f != nil && r.file == nil {
		// Committed entries are the only ones that are sure to match the leader's.
		request.After, request.NeedFile = max(r.after, f.Log().Commit()), f.File().Unusable()
		request.NeedFile = request.NeedFile || r.needsFile
	}
	if f != nil && f.File().Unusable() {
		rc.o.Log.NoteLag() // the copy is of use only with the entries that arrive meanwhile
	}
	from, now := rc.source(r.peer), rc.o.Loop.Now()
	if boot := r.peer.View().Boot; boot != from.boot {
		from.gauge, from.boot = gauge{}, boot
	}
	r.phase, r.pulledAt, r.deadline = pulling, now, now+from.gauge.wait()
	r.halvings, r.silenced = from.gauge.halvings, false
	request.Most = int64(rc.o.Chunk >> r.halvings)
	if r.step == lackingPages {
		request.Ranges = r.copy.Wanted(request.Most)
	}
	r.peer.Send(wire.Item{Group: r.group, From: r.replica, To: r.supplier, Body: request})
}

func (rc *Receiver) charge(r *recovery, bytes int) {
	carried := bytes
	if v := &rc.source(r.peer).volley; r.inStep {
		v.brought, v.answeredAt = v.brought+bytes, rc.o.Loop.Now()
		carried = v.brought
	}
	if 2*carried >= rc.o.Chunk>>r.halvings { // a small piece says little about the link
		rc.source(r.peer).gauge.answered(rc.o.Loop.Now(), rc.o.Loop.Since(r.pulledAt), r.halvings)
	}
	if r.file != nil {
		rc.pace.Pay(bytes * filePercent / 100)
	} else {
		rc.pace.Pay(bytes)
	}
	rc.paceOf(r).Pay(bytes)
	rc.pulled += uint64(bytes)
	rc.speed.Add(rc.o.Loop.Now(), float64(bytes))
}

// paceOf returns what spares a recovery's supplier.
func (rc *Receiver) paceOf(r *recovery) *rate.Pace {
	if r.inStep {
		return &rc.source(r.peer).volley.pace
	}
	return &rc.source(r.peer).pace
}

// answered returns the recovery that waits for this answer, or nil.
func (rc *Receiver) answered(group, id uint64) *recovery {
	if r := rc.byGroup[group]; r != nil && r.id == id && r.phase == pulling {
		r.slow = r.slow || rc.o.Loop.Since(r.pulledAt) > quickPull
		return r
	}
	return nil
}

// Decline takes a sender's refusal.
func (rc *Receiver) Decline(group uint64, d wire.Decline) {
	if r := rc.answered(group, d.ID); r != nil && !(d.Lacking && rc.askAnother(r)) {
		rc.end(r)
	}
}

// askAnother turns to the next replica in reach, and reports whether there is one.
func (rc *Receiver) askAnother(r *recovery) bool {
	f := rc.replicas.Follower(r.group)
	if f == nil {
		return false // only a leader can tell that a new replica is still wanted
	}
	for _, m := range f.Config().Members {
		asked := m.Replica == r.leader || r.supplier != r.leader && m.Replica <= r.supplier
		if p := rc.o.Peers.Find(m.Node); p != nil && p.View().Reachable && !asked && m.Replica != r.replica {
			r.supplier, r.peer = m.Replica, p
			rc.leaveVolley(r)
			r.startOver()
			return true
		}
	}
	return false
}

// LogPiece takes entries for a replica that the node has.
func (rc *Receiver) LogPiece(group uint64, p *peers.Peer, piece wire.LogPiece) {
	r, m := rc.answered(group, piece.ID), piece.Message.Message
	if r == nil || r.file != nil {
		return
	}
	r.expectsFile = false
	r.discardCopy()
	// Entries can make a file far larger than they are.
	if _, ok := entries.DemandOf(m.Entries); ok && r.priority != wire.PriorityEndangered &&
		!rc.fits(r, space.Footprint(rc.replicas.Follower(group).File().Space.Lacks(m.Entries))) {
		return
	}
	if r.supplier != r.leader { // which could have sent the same: see Sender.standIn
		p, m.From = r.leaderAt, new(r.leader)
	}
	room := rc.replicas.Follower(group).Append(p, m)
	rc.charge(r, entries.DataBytes(m.Entries))
	r.after, r.left, r.phase = m.GetIndex()+uint64(len(m.Entries)), piece.Left, due
	if piece.Left == 0 && !r.slow {
		rc.slots = min(rc.slots+1, slots)
	}
	if piece.Left == 0 || m.GetTerm() != r.term || !room {
		rc.end(r)
	}
}

// end frees a recovery's slot, whether it succeeded or not. If the replica is not level yet, its
// leader will offer again.
func (rc *Receiver) end(r *recovery) {
	if r.phase != finished {
		r.phase = finished
		delete(rc.byGroup, r.group)
		rc.running = slices.DeleteFunc(rc.running, func(other *recovery) bool { return other == r })
	}
	r.discardCopy()
}

// startOver has the next pull begin anew.
func (r *recovery) startOver() {
	r.discardCopy()
	r.phase = due
	r.id += 2 // or a late piece would pass for the first
}
