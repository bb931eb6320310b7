package multiraft

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A node that has returned is given its leaders back by all others at once, and only it knows whether it could run their
// calls without waiting for the disk. So a busy leader invites its successor, and goes on until that has accepted.
// The successor warms its file meanwhile, and accepts one group after another.

const (
	// An invitation is repeated every inviteEvery, and lapses after inviteFor.
	inviteEvery, inviteFor = 2 * loop.Tick, 10 * time.Second
	// A node takes over as many calls as its peer runs in no less than acceptTime.
	acceptTime = 5 * time.Second
	// A file may never become warm, for want of memory. After warmPatience it is accepted, and counts coldWeight times.
	warmPatience, coldWeight = 3 * time.Second, 3
)

type handBacks struct {
	// invitations has at most one for each group that this node leads.
	invitations []invitation
	inviteAt    time.Duration
	// pace is that of the groups that this node accepts, in parts of [wire.WholeLoad].
	pace rate.Pace
}

type invitation struct {
	group, term, successor uint64
	since                  time.Duration
}

// HandBack is [Engine.Transfer] at a time that suits the other node.
func (e *Engine) HandBack(group uint64, node string) {
	g := e.group(group)
	if g == nil || g.lead == nil {
		return
	}
	if !g.active() || !e.load.CellBusy() || e.allowed < format.Fourth {
		e.Transfer(group, node)
	} else if m := g.config.MemberAt(node); m != nil && e.handBacks.find(group) < 0 {
		e.handBacks.invitations = append(e.handBacks.invitations, invitation{group, g.lead.term, m.Replica, g.now()})
	}
}

func (h *handBacks) find(group uint64) int {
	return slices.IndexFunc(h.invitations, func(i invitation) bool { return i.group == group })
}

// invite repeats the invitations that stand, the oldest first.
func (e *Engine) invite() {
	h, now := &e.handBacks, e.loop.Now()
	if len(h.invitations) == 0 || now < h.inviteAt {
		return
	}
	h.inviteAt = now + inviteEvery
	total := max(e.tally.load(), 1)
	h.invitations = slices.DeleteFunc(h.invitations, func(i invitation) bool {
		g := e.group(i.group)
		if g == nil || g.lead == nil || g.lead.term != i.term || now-i.since > inviteFor {
			return true
		}
		share := min(g.lead.load.Value(now)/total, 1)
		g.send(i.successor, wire.Invite{Share: uint64(share * wire.WholeLoad), Overdue: now-i.since > warmPatience})
		return false
	})
}

func (e *Engine) receiveInvite(g *group, p *peers.Peer, it wire.Item, invite wire.Invite) {
	if g.lead != nil || g.file.Unusable() {
		return
	}
	g.file.Prepare()
	pace, cost := &e.handBacks.pace, min(invite.Share, wire.WholeLoad)
	pace.Earn(e.loop.Now(), rate.Fixed(wire.WholeLoad/acceptTime.Seconds()), true)
	warm := g.file.Warm()
	if !warm {
		cost *= coldWeight
	}
	ready := warm || invite.Overdue && g.file.Readable(g.log.Applied())
	if ready && e.hasTimeToSpare() && pace.HasCredit() {
		pace.Pay(int(cost))
		p.Send(it.Reply(wire.Accept{}))
	}
}

// hasTimeToSpare reports whether more calls would be better off here. So no leader moves while every node is overloaded,
// and none to a disk that has yet to work off what it fell behind with.
func (e *Engine) hasTimeToSpare() bool {
	backlog := e.Lagged() && e.files.Patience() == 0
	return !e.load.Short() && !backlog
}

func (e *Engine) receiveAccept(g *group, from uint64) {
	h := &e.handBacks
	at, m := h.find(g.id), g.members.find(from)
	if at >= 0 && m != nil && h.invitations[at].successor == from {
		h.invitations = slices.Delete(h.invitations, at, at+1)
		e.Transfer(g.id, m.Node)
	}
}
