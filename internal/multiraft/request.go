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

// request waits until this replica leads its group and has what the caller needs.
type request struct {
	need need
	// index is an entry that must have been applied too.
	index uint64
	since time.Duration
	// done is called with the leading group, or with the reason for giving up.
	done func(*group, error)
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

// await wakes a group, has it elect a leader if it has none, and calls done in due course.
func (e *Engine) await(id uint64, need need, index uint64, done func(*group, error)) {
	g := e.groups[id]
	switch {
	case e.closed != nil || e.err != nil || e.self.retiring:
		done(nil, &NotLeaderError{})
	case g == nil || g.broken:
		done(nil, ErrNoGroup)
	case g.frozen:
		done(nil, &NotLeaderError{})
	case len(g.requests) >= maxRequests:
		done(nil, ErrOverloaded)
	default:
		if el := g.election; len(g.requests) == 0 && (el.tries != 1 || el.due > e.now+leaderWait) {
			g.election = election{} // do not sit out a long backoff, or a new group's grace
		}
		g.requests = append(g.requests, request{need, index, e.now, done})
		e.wake(g)
		e.touched.add(g)
	}
}

// serveRequests answers the requests that can be answered, and works towards the rest.
func (e *Engine) serveRequests(g *group) {
	if g.lead == nil && e.awake.has(g) {
		e.seekLeader(g)
	}
	if len(g.requests) == 0 {
		return
	}
	if p := e.leaderOf(g); p != nil {
		e.failRequests(g, &NotLeaderError{Leader: p.name})
		return
	}
	if g.lead == nil || g.lead.transferring {
		return
	}
	requests := g.requests
	g.requests = nil
	for _, r := range requests {
		switch {
		case g.lead == nil:
			r.done(nil, &NotLeaderError{})
		case g.config.Deleted && r.need >= needFile:
			r.done(nil, ErrDeleted)
		case e.meets(g, r):
			r.done(g, nil)
		default:
			g.requests = append(g.requests, r)
		}
	}
}

func (e *Engine) meets(g *group, r request) bool {
	if g.applied < r.index || r.need != needCopy && !g.established() {
		return false
	}
	f := g.file
	switch r.need {
	case needConfig:
		return g.applied >= g.lead.lastConfig
	case needCopy, needFile:
		if f.readable() && f.fed == g.applied {
			return true
		}
	case needHead:
		if f.readable() && f.fed >= g.lead.lastUnit && g.lead.unproposed == 0 {
			return true
		}
	default:
		return true
	}
	e.dirty.add(g)
	e.hurried.add(g)
	e.files.changed = true
	return false
}

// wantsFile reports whether a request waits for work on the file.
func (g *group) wantsFile() bool {
	return slices.ContainsFunc(g.requests, func(r request) bool { return r.need >= needCopy })
}

func (e *Engine) failRequests(g *group, err error) {
	requests := g.requests
	g.requests = nil
	for _, r := range requests {
		r.done(nil, err)
	}
}

func (e *Engine) expireRequests(g *group) {
	for len(g.requests) > 0 {
		r := g.requests[0]
		waited := e.now - r.since
		var err error
		switch {
		case waited < leaderWait:
			return
		case !g.hasQuorum((*member).reachable):
			err = ErrNoQuorum
		case !g.established() || g.lead.transferring:
			err = &NotLeaderError{}
		case g.file.damaged:
			err = ErrDamaged
		case e.full.Load() && e.now < g.file.retryAt+leaderWait:
			err = ErrDiskFull // the file cannot be brought up to date
		case waited < requestWait:
			return
		default:
			err = ErrOverloaded
		}
		g.requests = g.requests[1:]
		r.done(nil, err)
	}
}

// awaitCurrent is await for a linearizable view: when done is called, the replica has applied all
// that any leader committed before the call.
func (e *Engine) awaitCurrent(id uint64, need need, done func(*group, error)) {
	e.await(id, need, 0, func(g *group, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		e.propose(g, nil, func(err error) {
			if err != nil {
				done(nil, &NotLeaderError{})
				return
			}
			e.await(id, need, g.hard.Commit, done)
		})
	})
}
