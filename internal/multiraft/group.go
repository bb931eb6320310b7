package multiraft

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
	"github.com/flotilla-db/flotilla/internal/multiraft/steady"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// doubtEvery is how often a replica asks whether its group still exists.
const doubtEvery = 5 * time.Second

// state says whether a replica takes part in its group. Only a running one does.
type state uint8

const (
	running state = iota
	// restarting waits for the log to record a new file or a rescue.
	restarting
	// stopped went down with its node, or has become dormant and gets another group when it is loaded.
	stopped
	// broken hit a bug, or rot in its entries. It answers as if it were absent, so that its group
	// replaces it.
	broken
	// departing is being set aside.
	departing
	// removed is gone from the node.
	removed
)

// successors lists the states that may follow each. Any other change is ignored.
var successors = [...][]state{
	running:    {restarting, stopped, broken, departing, removed},
	restarting: {running, stopped, broken, departing, removed},
	stopped:    {broken},
	broken:     {departing, removed},
	departing:  {removed},
	removed:    {},
}

// group is this node's replica of one Raft group.
type group struct {
	n           *node
	id, replica uint64
	state       state
	slot        loop.Slot // in [node.all]
	sched       schedule
	tallied     tallied
	// viewChanges is [sweep.changes] as of the last news of a peer that it was told.
	viewChanges uint32
	// rot is why it cannot read its entries, if so. See rot.go.
	rot error
	// mendAt is when its damaged file may next be mended, or zero. See mend.go.
	mendAt time.Duration
	// held is an entry that it treats as acknowledged, committed or not. See fork.go.
	held uint64

	// config is the last one applied. members is parallel to config.Members.
	config  Config
	members members
	// outsider is the last replica heard from that config does not know yet. It may be the leader.
	outsider struct {
		replica uint64
		peer    *peers.Peer
	}

	// raft is nil in a replica that is steady, and in a follower that rests.
	raft *raft.RawNode
	log  *wal.Stream
	file *files.File

	// lead is set exactly while this replica is the leader in the log's term.
	lead      *leader
	follower  follower
	requests  requests
	proposals proposals
	receipts  receipts.Chain

	// activeAt is when the group last had a request or an entry from a client, and doubtAt when it
	// may next raise Events.Doubt.
	activeAt, doubtAt time.Duration
	final             final
	// founded is [Committed.Founded].
	founded *commit.Position
	// departure is nil until it has heard of its removal.
	departure *departure
}

// addGroup returns a replica that has neither a log nor a file yet.
func (n *node) addGroup(id, replica uint64) *group {
	g := &group{n: n, id: id, replica: replica, activeAt: -time.Hour, viewChanges: n.sweep.changes}
	g.follower.g, g.requests.g, g.proposals.g, g.final.g, g.sched.g = g, g, g, g, g
	n.groups[id] = g
	n.all.Add(g)
	n.tally.changed(g)
	return g
}

func (g *group) now() time.Duration { return g.n.loop.Now() }

func (g *group) active() bool { return g.now()-g.activeAt < load.ActiveFor }

// ended reports whether the replica is to be treated as absent.
func (g *group) ended() bool { return g.state >= broken }

// become changes the state if that is allowed, and reports whether it was.
func (g *group) become(next state) bool {
	allowed := slices.Contains(successors[g.state], next)
	if allowed {
		g.state = next
	}
	return allowed
}

// halt takes the replica out of service and answers all who wait on it.
func (g *group) halt(next state, why error) {
	g.become(next)
	g.resign(why)
	g.follower.steady = steady.Follower{}
	g.n.tally.changed(g)
	g.n.queue.touched.Remove(g)
	g.n.queue.awake.Remove(g)
}

// resign ends the replica's leadership without learning how its proposals end.
func (g *group) resign(why error) {
	g.stopLeading()
	g.proposals.abandon()
	g.requests.fail(why)
}

// contain, deferred, keeps a bug that hits one group from taking the others down.
func (g *group) contain() { g.fail(recover()) }

// fail takes the cause of a panic, or nil if there was none.
func (g *group) fail(cause any) {
	if cause == nil {
		return
	}
	if err, ok := cause.(error); ok && errors.Is(err, disk.ErrUnknownFormat) {
		// Not a bug, and every other replica of this build would meet it too.
		g.n.loop.Stop(fmt.Errorf("database %s: %w", g.config.Name, err))
		g.halt(stopped, &NotLeaderError{})
		return
	}
	err := fmt.Errorf("%v\n%s", cause, debug.Stack())
	g.n.loop.Logger.Error("a replica is out of service", "database", g.config.Name, "error", err)
	g.breakDown()
	for _, events := range g.n.events {
		if events.Broken != nil {
			events.Broken(g.id, err)
		}
	}
}

// breakDown takes the replica out of service, and leaves its file and its entries as they are.
func (g *group) breakDown() {
	g.halt(broken, &NotLeaderError{})
	g.n.receiver.Cancel(g.id)
	g.file.Abandon()
	g.broadcast(wire.Absent{Ended: true})
	g.n.broken = append(g.n.broken, g)
}

func (g *group) doubt() {
	if g.now() < g.doubtAt {
		return
	}
	g.doubtAt = g.now() + doubtEvery
	for _, events := range g.n.events {
		if events.Doubt != nil {
			events.Doubt(g.id)
		}
	}
}

// send queues a message for another replica. One for a node out of reach is dropped.
func (g *group) send(to uint64, body wire.Body) {
	if p := g.peerOf(to); p != nil {
		p.Send(wire.Item{Group: g.id, From: g.replica, To: to, Body: body})
	}
}

func (g *group) broadcast(body wire.Body) {
	for i := range g.members {
		g.send(g.members[i].Replica, body)
	}
}

// peerOf returns the node that holds another replica, or nil.
func (g *group) peerOf(replica uint64) *peers.Peer {
	if m := g.members.find(replica); m != nil {
		if m.peer != nil && m.held() {
			return m.peer
		}
	} else if g.outsider.replica == replica {
		return g.outsider.peer
	} else if claim := g.follower.leader; claim.replica == replica {
		return claim.peer // a leader that config does not name
	}
	return nil
}

// receive takes an item for this very replica, which is running.
func (g *group) receive(p *peers.Peer, it wire.Item) {
	switch body := it.Body.(type) {
	case wire.RaftMessage:
		g.receiveRaft(p, body.Message)
	case wire.Absent:
		g.receiveAbsent(it.From, body)
	case wire.Probe:
		g.follower.forget(it.From)
		if !g.evict(p, it.From) {
			g.follower.reassure(it.From)
		}
	case wire.Stranded:
		g.follower.forget(it.From)
	case wire.Committed:
		if g.follower.receiveCommitted(it.From, body); g.lead != nil && body.Term <= g.lead.term {
			g.lead.checkCommitted(it.From, body)
		}
	case wire.SaveCommit:
		g.receiveSaveCommit(it.From, body)
	case wire.CommitSaved:
		g.receiveCommitSaved(it.From, body)
	case wire.Led:
		g.follower.receiveLed(body)
	case wire.Bridge:
		g.receiveBridge(it.From, body)
	case wire.RoomRequest:
		g.receiveRoomRequest(it.From, body)
	case wire.RoomReply:
		g.receiveRoomReply(it.From, body)
	case wire.NoRoom:
		g.receiveNoRoom(it.From, body)
	case wire.NoFile:
		if m := g.members.find(it.From); m != nil {
			m.noFileAt = g.now()
		}
	case wire.AskPage:
		g.receiveAskPage(it.From, body)
	case wire.Page:
		g.n.mending.receive(g, body)
	case wire.Skip:
		g.receiveSkip(body)
	case wire.Pull:
		if g.lead != nil && !body.Blank && body.Offset == 0 {
			g.lead.showEntry(it.From, body.After) // a file would replace another history unseen
		}
		g.n.sender.Pull(replica{g}, p, it, body)
		if g.lead != nil {
			g.lead.updateAdmission()
		}
	case wire.LogPiece:
		g.n.receiver.LogPiece(g.id, p, body)
	}
}

func (g *group) receiveAbsent(replica uint64, answer wire.Absent) {
	g.follower.forget(replica)
	if g.lead != nil {
		g.lead.forgetEvicted(replica)
	}
	m := g.members.find(replica)
	if m == nil {
		return
	}
	if m.denied = true; !m.Learner {
		g.doubt()
	}
	// A founder that had not been made yet when it was asked for its vote may be a sound voter by now.
	// If it is not, it will say so again in answer to the leader.
	if g.lead != nil && !answer.ToCandidate && (!m.absent || answer.Ended != m.ended) {
		m.absent, m.ended, m.check = true, answer.Ended, 0
		g.n.tally.changed(g)
		g.lead.tick()
		g.sched.wake()
	}
}

// tick is called while the group is awake, and lets it sleep once a tick can no longer help it.
func (g *group) tick() {
	if g.now() < g.sched.nap.until && !g.n.leaving {
		return
	}
	g.sched.nap = nap{}
	defer g.contain()
	g.requests.expire()
	g.proposals.expire()
	if !g.n.serving() {
		return
	}
	var busy bool
	if g.lead != nil {
		busy = g.lead.tick()
	} else {
		busy = g.follower.seekLeader()
		g.follower.reportDamage()
	}
	if g.config.Deleted {
		g.doubt()
		busy = true
	} else if g.file.Damaged() {
		g.considerMending()
	}
	if len(g.requests.waiting)+len(g.proposals.waiting) > 0 {
		g.sched.touch()
	} else if !busy {
		g.n.queue.awake.Remove(g)
	}
}

// peerChanged lets the group react to a new view of a peer.
func (g *group) peerChanged(news peerNews) {
	defer g.contain()
	p := news.peer
	mentioned := g.follower.leader.peer == p || g.wants(p.Name()) ||
		slices.ContainsFunc(g.members, func(m member) bool { return m.peer == p })
	switch {
	case g.state == broken && mentioned && p.View().Reachable:
		// A follower that missed this would go on waiting for its leader.
		g.broadcast(wire.Absent{})
	case g.state != running || !mentioned:
	case g.lead != nil:
		g.lead.peerChanged(news)
	default:
		g.follower.peerChanged(news)
	}
}
