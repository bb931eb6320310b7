package route

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// To ask the directory takes two round trips, and then the leader is still to be found. So a node that has no route for a
// name first polls all nodes of the name's cell, in one. It takes a route from them only if:
//
//  1. One of them leads a group that the directory has listed under the name (listings.go).
//  2. Every one of them has answered, and has the same [Cell.Stamp] as the node that asks.
//  3. That node has not been told to forget the name meanwhile.
//
// Otherwise it asks the directory, which alone can say that no database has a name. No call is sent on a poll's behalf,
// and the leader judges its token as ever. A name leaves its group in three ways, and none lets a poll lead back there:
//
//   - By a tombstone, which the group itself commits. It then runs nothing, whoever finds it.
//   - By a deletion without one, which has every node that is not given up forget the name, before and after.
//   - By a rescue, which seals the copies on all nodes that are not given up. One that rebuilds a shard may leave a group
//     behind whose nodes return, and changes the stamp.
//
// That leaves nodes that were given up and still run, with their listings. Before a name passes on without them, all
// others learn of that, and their stamp changes. A cell has all replicas of the name's shard. So either one of those who are
// polled refuses, or the shard is among the nodes that were given up, and would have given the same route.
// See journal/decisions/cold-routes.md.

const (
	// pollWait is how long a poll waits for the last answer. A node that has not given it is spared polls for freshFor.
	pollWait = 100 * time.Millisecond
	// linkedFor is less than an idle link lasts. To dial a whole cell would take longer than to ask the directory.
	linkedFor = 20 * time.Second
)

// A Cell is the nodes that hold a name's database and its shard of the directory. The zero Cell is not to be polled.
type Cell struct {
	Nodes []string
	// Stamp is the same at two nodes only if they agree on those nodes, on the shard, and on [Cells.Losses].
	Stamp uint64
}

// Cells is one version of the cluster's map, and never changes.
type Cells struct {
	// Losses changes whenever an operator goes on without a disk, or without a majority of a system database.
	Losses uint64
	Of     func(name string) Cell
	// Home returns the number of the cell whose shard of the directory has a name. It may be nil.
	Home func(name string) int
}

// SetCells gives the Router the latest map. Until then it polls nobody, and refuses all polls.
func (r *Router) SetCells(cells Cells) {
	r.mu.Lock()
	defer r.unlock()
	if cells.Losses != r.cells.Losses {
		r.listings.forgetAll()
	}
	r.cells = cells
}

func (r *Router) cellOf(name string) Cell {
	if r.cells.Of == nil || r.closed {
		return Cell{}
	}
	return r.cells.Of(name)
}

// A poll is the first step of a lookup.
type poll struct {
	question
	lookup  *lookup
	sent    time.Duration
	awaited []string // the nodes that have not answered
	leader  string   // empty until one has claimed the name
	claim   claim
}

type question struct {
	id    uint64
	stamp uint64
	name  string
}

type answer struct {
	id     uint64
	agrees bool // with the stamp
	claim  claim
}

// A claim is a leader's word that its group has the name. It is zero from all other nodes.
type claim struct {
	Route
	position receipts.Position
}

// beginPoll reports whether it has taken charge of a lookup, which it may end at once.
func (r *Router) beginPoll(l *lookup, now time.Duration) bool {
	cell := r.cellOf(l.name)
	if len(cell.Nodes) == 0 || slices.ContainsFunc(cell.Nodes, func(node string) bool { return !r.answersPolls(node, now) }) {
		return false
	}
	r.lastID++
	q := question{id: r.lastID, stamp: cell.Stamp, name: l.name}
	r.header = q.append(r.header[:0])
	for _, node := range cell.Nodes {
		if node != r.name && !r.send(r.contact(node), 0, false, nil) {
			return false
		}
	}
	l.poll = &poll{question: q, lookup: l, sent: now, awaited: slices.Clone(cell.Nodes)}
	r.lookups.polls[q.id], r.kick = l.poll, true
	r.sweepBy(now, now+pollWait)
	if slices.Contains(cell.Nodes, r.name) {
		r.consider(q, func(a answer) { r.answered(r.name, a) })
	}
	return true
}

func (r *Router) answersPolls(node string, now time.Duration) bool {
	if node == r.name {
		return true
	}
	p := r.contact(node)
	linked := r.host.Peer(node) == multiraft.PeerUp || now-p.answered < linkedFor
	return linked && !r.unfit(p) && now-p.ignoredPoll >= freshFor
}

// asked answers another node's poll.
func (r *Router) asked(p *contact, q question) {
	r.consider(q, func(a answer) {
		r.header = a.append(r.header[:0])
		r.send(p, 0, false, nil)
		p.seen, r.kick = r.now(), true
	})
}

// consider calls say under mu, now or later.
func (r *Router) consider(q question, say func(answer)) {
	agrees := func() bool {
		cell := r.cellOf(q.name)
		return len(cell.Nodes) > 0 && cell.Stamp == q.stamp
	}
	group := r.listings.groupOf(q.name)
	if group == 0 {
		say(answer{id: q.id, agrees: agrees()})
		return
	}
	r.host.Look(group, func(s multiraft.Status) {
		r.mu.Lock()
		defer r.unlock()
		a := answer{id: q.id, agrees: agrees()}
		leads := s.Leading && s.Config.Name == q.name && !s.Config.Deleted
		if leads && r.listings.groupOf(q.name) == group {
			a.claim = claim{Route{Group: group, Nodes: s.Config.Nodes()}, receipts.Position{Term: s.Term, Index: s.Commit}}
		}
		say(a)
	})
}

// answered takes a node's answer, which also shows that calls may be sent there.
func (r *Router) answered(node string, a answer) {
	p := r.lookups.polls[a.id]
	if p == nil {
		return
	}
	p.awaited = slices.DeleteFunc(p.awaited, func(other string) bool { return other == node })
	claims := a.claim.Group != 0
	if contested := claims && p.leader != "" && a.claim.Group != p.claim.Group; contested || !a.agrees {
		r.failPoll(p)
		return
	}
	if node != r.name {
		r.heard(r.contact(node), p.sent)
	}
	if claims && a.claim.position.Term >= p.claim.position.Term {
		p.leader, p.claim = node, a.claim
	}
	switch {
	case len(p.awaited) > 0:
	case p.leader == "" || r.cellOf(p.name).Stamp != p.stamp:
		r.failPoll(p)
	default:
		r.concludePoll(p)
	}
}

func (r *Router) concludePoll(p *poll) {
	delete(r.lookups.polls, p.id)
	delete(r.lookups.byName, p.name)
	r.metrics.polled.Inc()
	place := r.learn(p.name, p.claim.Route)
	place.leader = p.leader
	place.notePosition(p.claim.position, p.leader)
	now := r.now()
	for _, c := range p.lookup.waiters {
		c.why = ""
		r.advance(c, now)
	}
}

// failPoll leaves the lookup to the directory.
func (r *Router) failPoll(p *poll) {
	delete(r.lookups.polls, p.id)
	p.lookup.poll = nil
	r.enqueue(p.lookup)
}

func (r *Router) expirePolls(now time.Duration) {
	for _, p := range r.lookups.polls {
		if due := p.sent + pollWait; now < due && !r.closed {
			r.sweepBy(now, due)
			continue
		}
		for _, node := range p.awaited {
			if node != r.name {
				r.contact(node).ignoredPoll = now
			}
		}
		r.failPoll(p)
	}
}
