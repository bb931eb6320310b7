package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A group is ticked only while it is awake, and it is awake only while a tick could help it: a
// leader until its followers are level, a follower while it looks for a leader. What is not urgent
// goes through the backlog, so that the death of a node does not wake thousands of groups at once.

const (
	// activeFor is how long after a client's last write a group counts as busy.
	activeFor = 5 * time.Second
	// The backlog wakes this many groups per tick, on a busy cluster and on a quiet one.
	backlogBusy, backlogQuiet = 10, 100
	// headStart lets the busy groups deal with a change in a peer before the quiet ones begin to.
	headStart = 500 * time.Millisecond
	// doubtEvery is how often a replica asks whether its group still exists.
	doubtEvery = 5 * time.Second
)

type reminder struct {
	g  *group
	at time.Duration
}

func (e *Engine) active(g *group) bool { return e.now-g.activeAt < activeFor }

func (e *Engine) wake(g *group) {
	if !g.frozen {
		e.awake.add(g)
	}
}

// remind wakes a group after the delay, once those before it in the backlog have had their turn.
func (e *Engine) remind(g *group, delay time.Duration) {
	if !g.reminded {
		g.reminded = true
		e.backlog = append(e.backlog, reminder{g, e.now + delay})
	}
}

// attend wakes a busy group at once, and any other in its turn.
func (e *Engine) attend(g *group) {
	if e.active(g) {
		e.wake(g)
	} else if !e.awake.has(g) {
		e.remind(g, headStart*time.Duration(bit(e.cellBusy())))
	}
}

func (e *Engine) drainBacklog() {
	turns := backlogQuiet
	if e.cellBusy() {
		turns = backlogBusy
	}
	for ; turns > 0 && len(e.backlog) > 0 && e.backlog[0].at <= e.now; turns-- {
		g := e.backlog[0].g
		e.backlog[0], g.reminded = reminder{}, false
		e.backlog = e.backlog[1:]
		e.wake(g)
	}
}

func (e *Engine) tickGroup(g *group) {
	defer e.contain(g)
	e.expireRequests(g)
	e.expireProposals(g)
	if !e.serving() {
		return
	}
	var busy bool
	if g.lead != nil {
		busy = e.tickLeader(g)
	} else {
		busy = e.seekLeader(g)
		e.reportDamage(g)
	}
	if g.config.Deleted {
		e.doubt(g)
		busy = true
	}
	if len(g.requests)+len(g.proposals) > 0 {
		e.touched.add(g)
	} else if !busy {
		e.awake.remove(g)
	}
}

// reportDamage asks for heartbeats, whose answers tell the leader, until the file is replaced.
func (e *Engine) reportDamage(g *group) {
	if !g.file.damaged {
		return
	}
	if e.leaderOf(g) != nil && e.recoveries.byGroup[g.id] == nil {
		e.send(g, g.follows.replica, wire.Probe{})
	}
	e.remind(g, offerEvery)
}

// peerChanged lets one group react to a new view of a peer.
func (e *Engine) peerChanged(g *group, p *peer, was peerView) {
	if g.frozen || !g.mentions(p) {
		return
	}
	if g.lead != nil {
		e.followerChanged(g, p, was)
		return
	}
	if e.leaderOf(g) != nil {
		return
	}
	if p.view.reachable != was.reachable {
		g.ballotEnds = 0 // a vote may have been lost with the link
	}
	if g.log.Last() == 1 && !g.settled() {
		g.election = election{} // a founder is lost, so there is no point in a new group's grace
	}
	if !e.active(g) && len(g.requests) == 0 {
		e.attend(g)
		return
	}
	g.election = election{}
	e.wake(g)
	e.touched.add(g) // so that it campaigns in this very round
}

func (g *group) mentions(p *peer) bool {
	for i := range g.members {
		if g.members[i].peer == p {
			return true
		}
	}
	for _, node := range g.config.Want {
		if node == p.name {
			return true
		}
	}
	return g.follows.peer == p
}

func (e *Engine) doubt(g *group) {
	if e.now < g.doubtAt {
		return
	}
	g.doubtAt = e.now + doubtEvery
	for _, events := range e.events {
		if events.Doubt != nil {
			events.Doubt(g.id)
		}
	}
}
