package multiraft

import (
	"slices"
	"time"
)

const (
	// leaderWait is how long a request waits for an election.
	leaderWait = 2 * time.Second
	// requestWait also allows for replaying the file.
	requestWait = 15 * time.Second
	// maxRequests bounds those that wait on one group. More are refused.
	maxRequests = 256
)

// requests are a replica's callers who wait until it leads and has what they need, oldest first.
type requests struct {
	g       *group
	waiting []request
	// sole is the last proposer that [Engine.Seize] has granted.
	sole *Proposer
}

type request struct {
	need need
	// index is an entry that must have been applied too.
	index uint64
	since time.Duration
	// done is called while the replica leads, or with the reason for giving up.
	done func(error)
}

type need uint8

const (
	// needLead is met once all earlier terms are applied.
	needLead need = iota
	// needConfig also waits until the configuration may be changed.
	needConfig
	// needCopy is met once the file can be read as of the last entry applied, even if the term has
	// committed nothing: it may not be able to until a follower has been sent the file.
	needCopy
	// needFile is needLead and needCopy together.
	needFile
	// needHead waits until the store holds every delta that was ever proposed.
	needHead
)

// await wakes the group, has it elect a leader if it has none, and calls done in due course.
func (rs *requests) await(need need, index uint64, done func(error)) {
	switch g := rs.g; {
	case g.n.closing || g.n.stopping():
		done(&NotLeaderError{})
	case g.ended():
		done(ErrNoGroup)
	case g.state != running:
		done(&NotLeaderError{})
	case len(rs.waiting) >= maxRequests:
		done(ErrOverloaded)
	default:
		if len(rs.waiting) == 0 {
			g.follower.election.Requested(g.now())
		}
		rs.waiting = append(rs.waiting, request{need, index, g.now(), done})
		g.sched.rouse()
	}
}

// awaitCurrent is await for a linearizable view: when done is called, the replica has applied all
// that any leader committed before the call.
func (rs *requests) awaitCurrent(need need, done func(error)) {
	rs.await(need, 0, func(err error) {
		if err != nil {
			done(err)
			return
		}
		rs.g.proposals.add(nil, func(err error) {
			if err != nil {
				done(&NotLeaderError{})
				return
			}
			rs.await(need, rs.g.log.Commit(), done)
		})
	})
}

// serve answers the requests that can be answered, and works towards the rest.
func (rs *requests) serve() {
	g := rs.g
	if len(rs.waiting) == 0 {
		return
	}
	if p := g.follower.believed(); p != nil {
		rs.fail(&NotLeaderError{Leader: p.Name()})
		return
	}
	if g.lead != nil && !g.lead.transferring() {
		rs.serveAsLeader()
	}
	if len(rs.waiting) > 0 {
		rs.refuseIfStranded()
	}
	if len(rs.waiting) > 0 && g.lead != nil {
		g.lead.leaveIfReplaying()
	}
}

func (rs *requests) serveAsLeader() {
	g, waiting := rs.g, rs.waiting
	rs.waiting = nil
	for _, r := range waiting {
		switch {
		case g.lead == nil:
			r.done(&NotLeaderError{})
		case g.config.Deleted && r.need >= needFile:
			r.done(ErrDeleted)
		case rs.met(r):
			r.done(nil)
		default:
			rs.waiting = append(rs.waiting, r)
		}
	}
}

// refuseIfStranded spares clients the wait for an election or a commit that cannot come. They would take up the connections
// and the places of those whose databases have a majority.
func (rs *requests) refuseIfStranded() {
	g := rs.g
	mayVote := func(m *member) bool { return m.peer == nil || !g.n.peers.Gone(m.peer) }
	if !g.n.serving() || g.config.System() || g.members.quorum(mayVote) {
		return
	}
	waiting := rs.waiting
	rs.waiting = nil
	for _, r := range waiting {
		if r.need == needHead {
			r.done(ErrNoQuorum)
		} else {
			rs.waiting = append(rs.waiting, r)
		}
	}
}

func (rs *requests) met(r request) bool {
	g, applied := rs.g, rs.g.log.Applied()
	if applied < r.index || r.need != needCopy && !g.lead.established() {
		return false
	}
	var met bool
	switch r.need {
	case needLead:
		return true
	case needConfig:
		return applied >= g.lead.lastConfig && !g.config.Joint()
	case needCopy, needFile:
		met = g.file.Readable(applied)
	case needHead:
		if rs.seized() || g.lead.deleting {
			return false
		}
		met = g.file.Readable(g.lead.lastUnit) && g.proposals.unproposed == 0
	}
	if !met {
		g.file.Hurry()
	}
	return met
}

// wantFile reports whether a request waits for work on the file.
func (rs *requests) wantFile() bool {
	return slices.ContainsFunc(rs.waiting, func(r request) bool { return r.need >= needCopy })
}

func (rs *requests) fail(err error) {
	waiting := rs.waiting
	rs.waiting = nil
	for _, r := range waiting {
		r.done(err)
	}
}

func (rs *requests) expire() {
	for g := rs.g; len(rs.waiting) > 0; {
		r := rs.waiting[0]
		waited := g.now() - r.since
		var err error
		switch {
		case waited < leaderWait:
			return
		case !g.members.quorum((*member).reachable):
			err = ErrNoQuorum
		case g.lead == nil || !g.lead.established() || g.lead.transferring():
			err = &NotLeaderError{}
		case g.file.Unusable():
			err = ErrDamaged
		case g.n.space.Full() && g.file.Failing(leaderWait):
			err = ErrDiskFull // the file cannot be brought up to date
		case waited < requestWait:
			return
		default:
			err = ErrOverloaded
		}
		rs.waiting = rs.waiting[1:]
		r.done(err)
	}
}
