package route

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// A call that is sent to a dead node ends unknown, while one that is held back can go elsewhere.
// So calls go only to a node that has lately answered us, which also shows that both directions
// work. Replies prove that under load. Otherwise an inquiry does, which at the same time asks
// after slow calls: no timeout has to guess how long a statement may take.
const (
	freshFor     = time.Second            // an answer vouches for its node this long
	suspectAfter = 100 * time.Millisecond // unless it then leaves every call unanswered this long
	inquireAfter = 250 * time.Millisecond // without an answer
	probeWait    = 100 * time.Millisecond // calls wait this long for a first answer
	// Calls to the directory wait longer outside the cell, where links must first be dialled both
	// ways. Otherwise a slow network would have every node dial every replica of every shard.
	remoteProbeWait = 750 * time.Millisecond

	// How long after an unanswered inquiry the calls at that node are given up: soon if they can
	// be tried elsewhere, later if giving up only makes their outcome unknown.
	repeatAfter  = 750 * time.Millisecond
	abandonAfter = 2 * time.Second
	// A node whose disk hangs answers inquiries, but a call that hangs in a read there never ends.
	unfitFor = 10 * time.Second

	// maxInquiry bounds the calls that one inquiry names. The others get their turn by chance.
	maxInquiry = 1024
)

// A contact is our dealings with one other node, in both directions.
type contact struct {
	name string

	pending     map[uint64]*call // sent there, by attempt
	answered    time.Duration    // when we sent the latest message that it has answered
	unheard     time.Duration    // when we first sent a call after its last answer; zero if never
	lost        time.Duration    // when a link last broke; older messages vouch for nothing
	inquired    time.Duration    // when we last inquired
	silent      time.Duration    // when we made the oldest unanswered inquiry; zero if none
	fitAt       time.Duration    // when it was last found fit, with calls pending
	givenUp     bool             // it is unfit, and the calls that waited for it have been told
	ignoredPoll time.Duration    // when it last left one unanswered
	via         *contact         // a node that could reach it when we could not

	serving map[uint64]*atomic.Bool // its calls that are running here, with their [database.Call.Gone]
	seen    time.Duration           // when we last answered it, after which it may send calls
	mayCall bool                    // we are closing, and it has not yet agreed to stop calling
}

func (r *Router) contact(node string) *contact {
	p := r.contacts[node]
	if p == nil {
		p = &contact{name: node, pending: map[uint64]*call{}, serving: map[uint64]*atomic.Bool{}}
		r.contacts[node] = p
	}
	return p
}

func (r *Router) anyContact(is func(*contact) bool) bool {
	for _, p := range r.contacts {
		if is(p) {
			return true
		}
	}
	return false
}

type distance int

const (
	near    distance = iota // it answers
	probing                 // it has just been asked whether it does
	far
)

// unfit reports what inquiries cannot show, such as a node that answers while its disk is stuck.
func (r *Router) unfit(p *contact) bool {
	state := r.host.Peer(p.name)
	return state == multiraft.PeerDown || state == multiraft.PeerUnknown && slices.Contains(r.lost, p.name)
}

func (r *Router) reach(c *call, p *contact, now time.Duration) distance {
	if r.unfit(p) {
		return far
	}
	if now-p.answered < freshFor && now-cmp.Or(p.unheard, now) < suspectAfter {
		return near
	}
	wait := probeWait
	if c.System && r.host.Peer(p.name) == multiraft.PeerUnknown {
		wait = remoteProbeWait
	}
	// A failed inquiry is repeated sooner than usual, so that a restarted node is soon in use.
	if p.silent == 0 || now-p.inquired >= wait {
		r.inquire(p, now)
	}
	if now-p.silent < wait && now-p.lost >= freshFor {
		return probing
	}
	return far
}

// forward reports whether the call may have been sent.
func (r *Router) forward(c *call, p *contact, now time.Duration) bool {
	r.lastID++
	m := callMessage{id: r.lastID, call: c.Call}
	if m.carryClock(); c.relay != "" {
		m.onward = c.target
		r.metrics.relayed.Inc()
	}
	r.header = m.appendHeader(r.header[:0])
	c.bulk = len(c.Body) > maxSmall
	if !r.send(p, c.Group, c.bulk, c.Body) {
		return false
	}
	r.metrics.forwarded.Inc()
	if c.Finishes() {
		r.host.Hurry() // it may hold its database's write lock
	}
	c.attempt = database.Origin{Node: p.name, Attempt: m.id}
	c.sent, p.pending[m.id], r.kick = now, c, true
	p.unheard, p.fitAt = cmp.Or(p.unheard, now), now
	r.sweepBy(now, now+inquireAfter)
	return true
}

// send sends r.header and a body. On Bulk, databases take turns.
func (r *Router) send(p *contact, group uint64, bulk bool, body []byte) bool {
	if bulk {
		return r.transport.SendFor(p.name, group, r.header, body)
	}
	return r.transport.Send(p.name, transport.Calls, r.header, body)
}

// tell sends a message that does not wait for the engine's next round.
func (r *Router) tell(p *contact, m noteMessage) bool { return r.tellOn(transport.Calls, p, m) }

func (r *Router) tellOn(ch transport.Channel, p *contact, m noteMessage) bool {
	r.header = m.append(r.header[:0])
	r.flush = true
	return r.transport.Send(p.name, ch, r.header)
}

func (r *Router) inquire(p *contact, now time.Duration) {
	m := noteMessage{kind: kindInquiry, stamp: now}
	bulk := noteMessage{kind: kindBulkInquiry, stamp: now}
	gone := noteMessage{kind: kindGone}
	for id, c := range p.pending {
		if c.IsGone() && len(gone.ids) < maxInquiry {
			gone.ids = append(gone.ids, id)
		}
		switch {
		case now-c.sent < inquireAfter || len(m.ids)+len(bulk.ids) == maxInquiry:
		case c.bulk:
			bulk.ids = append(bulk.ids, id)
		default:
			m.ids = append(m.ids, id)
		}
	}
	if len(gone.ids) > 0 && r.allows != nil && r.allows(format.Fifth) {
		r.tell(p, gone)
	}
	if len(bulk.ids) > 0 {
		r.tellOn(transport.Bulk, p, bulk)
	}
	p.inquired = now
	if p.silent == 0 {
		p.silent = now
	}
	if !r.tell(p, m) {
		p.lost, p.answered = now, 0
	}
}

// heard notes an answer to a message that we sent at the given time.
func (r *Router) heard(p *contact, sent time.Duration) {
	p.silent, p.unheard = 0, 0
	if sent > p.lost {
		p.answered = max(p.answered, sent)
	}
}

func (r *Router) replied(p *contact, m replyMessage) {
	if c := p.pending[m.id]; c != nil {
		delete(p.pending, m.id)
		r.heard(p, c.sent)
		r.settle(c, m.reply)
	}
}

// reported takes the answer to an inquiry: the calls that the node does not have. Messages arrive
// in order on their channel, so either such a call or its reply was lost.
func (r *Router) reported(p *contact, m noteMessage, now time.Duration) {
	if m.stamp > p.inquired {
		return // meant for an earlier run of this node
	}
	r.heard(p, m.stamp)
	for _, id := range m.ids {
		if c := p.pending[id]; c != nil && c.bulk == (m.kind == kindBulkReport) {
			delete(p.pending, id)
			r.settle(c, unanswered)
		}
	}
	r.resumeFor(p, now)
}

func (r *Router) broke(node string) {
	r.mu.Lock()
	defer r.unlock()
	if p := r.contacts[node]; p != nil {
		now := r.now()
		p.lost, p.answered, p.mayCall = now, 0, false
		r.abandon(p.pending, func(*call) bool { return true })
		r.resumeFor(p, now)
	}
}

// abandon stops waiting for the chosen calls at a node.
func (r *Router) abandon(pending map[uint64]*call, chosen func(*call) bool) {
	var calls []*call // settling may add to pending
	for id, c := range pending {
		if chosen(c) {
			delete(pending, id)
			calls = append(calls, c)
		}
	}
	for _, c := range calls {
		r.settle(c, unanswered)
	}
}

// watch looks after the calls that are pending at a node.
func (r *Router) watch(p *contact, now time.Duration) {
	if !r.unfit(p) {
		p.fitAt = now
	}
	switch silence := now - cmp.Or(p.silent, now); {
	case silence >= abandonAfter || now-p.fitAt >= unfitFor:
		r.abandon(p.pending, func(*call) bool { return true })
	case silence >= repeatAfter || r.unfit(p):
		r.abandon(p.pending, func(c *call) bool { return (c.traceable() || c.repeatable()) && r.hasTime(c, now) })
	}
	if now-p.inquired < inquireAfter {
		return
	}
	for _, c := range p.pending {
		if now-c.sent >= inquireAfter {
			r.inquire(p, now)
			return
		}
	}
}

// giveUp has the calls that wait for a silent leader go on as soon as it counts as down. Its followers no
// longer turn them away, so they can all be there when the election ends, and not a turn behind the first.
func (r *Router) giveUp(p *contact, now time.Duration) {
	was := p.givenUp
	if p.givenUp = r.unfit(p); was || !p.givenUp {
		return
	}
	for _, c := range r.paused {
		if c.place != nil && c.place.leader == p.name {
			c.place.search, c.passes, c.wake = search{}, 0, now
		}
	}
}

// PeerDown says that the engine has just taken a node for down. The calls that wait for it go on at once.
func (r *Router) PeerDown() {
	r.mu.Lock()
	defer r.unlock()
	if now := r.now(); r.calls > 0 {
		r.sweepBy(now, now)
	}
}

// sweepBy makes sure that sweep runs no later than due.
func (r *Router) sweepBy(now, due time.Duration) {
	if r.sweepDue == 0 || due < r.sweepDue {
		r.sweepDue = due
		// In a synctest bubble a timer that is due at once can crash the race detector: see journal/decisions/ci.md.
		r.sweeper.Reset(max(due-now, 1))
	}
}

// sweep does all that is due to the passing of time. It runs only while calls are in flight.
func (r *Router) sweep() {
	defer logging.ExitOnPanic()
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	r.sweepDue = 0
	for _, p := range r.contacts {
		if len(p.pending) > 0 {
			r.watch(p, now)
		}
		if len(r.paused) > 0 || p.givenUp {
			r.giveUp(p, now)
		}
	}
	r.watchHere(now)
	r.expireLookups(now)
	r.resume(now, func(c *call) bool { return c.wake <= now })
	switch {
	case len(r.paused) > 0:
		r.sweepBy(now, now+minPause)
	case r.calls > 0:
		r.sweepBy(now, now+inquireAfter/2)
	}
}

// resumeFor advances the calls that wait to learn whether a node answers.
func (r *Router) resumeFor(p *contact, now time.Duration) {
	r.resume(now, func(c *call) bool { return c.target == p.name })
}

func (r *Router) resume(now time.Duration, chosen func(*call) bool) {
	var calls []*call // advancing may add to paused
	r.paused = slices.DeleteFunc(r.paused, func(c *call) bool {
		if chosen(c) {
			calls = append(calls, c)
			return true
		}
		return false
	})
	for _, c := range calls {
		r.advance(c, now)
	}
}
