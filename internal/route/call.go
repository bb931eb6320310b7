package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// The pause between passes doubles from minPause to maxPause, a small part of an election.
const (
	minPause = 5 * time.Millisecond
	maxPause = 80 * time.Millisecond
	// doubtRouteAfter is how long a leader may be missing before the directory is asked again.
	doubtRouteAfter = time.Second
)

// A search is what the calls to one group share while it seems to have no leader. They start passes
// one at a time and the rest wait, or a silent node's calls would swamp the others with questions.
type search struct {
	began, failed time.Duration // when its first and its latest pass came to nothing
	nextPass      time.Duration
}

// running is false again if no pass fails for a while: the last one has then been taken by a leader
// that is slow to answer it, or by a replica that is being elected.
func (s *search) running(now time.Duration) bool { return now-s.failed < 2*maxPause }

func (s *search) fail(now time.Duration) {
	if !s.running(now) {
		s.began = now
	}
	s.failed = now
}

// mayStartPass reports whether a call may start a pass now, and if so makes the others wait.
func (s *search) mayStartPass(now time.Duration) bool {
	if !s.running(now) {
		return true
	}
	if now < s.nextPass {
		return false
	}
	s.nextPass = now + min(max(now-s.began, minPause), maxPause)
	return true
}

// A call looks for its leader in passes: it asks the supposed leader, follows hints, asks the other
// replicas, pauses, and starts again. It has at most one attempt outstanding, and is in exactly
// one of these places: a contact's pending, Router.here, Router.paused, a lookup's
// waiters, or the list that unlock works off.
type call struct {
	database.Call
	name    string // empty if the directory is not involved
	done    func(database.Reply)
	arrived time.Duration
	excused time.Duration // of its age, which a leader spent on it before being deposed
	place   *place        // nil until the name is resolved
	crowd   *crowding     // which counts it, from its first attempt on

	// doubt is set once an attempt may have been applied, or may yet be. Only an inquiry clears it.
	doubt bool
	// relayed marks another node's call, which we pass on once and whose outcome we do not judge.
	relayed bool
	// background marks one of Flotilla's own that was begun after Drain, which does not wait for it.
	background bool
	final      bool // see [Router.MakeFinal]
	// retriesStranded marks one that looks whether its database is still without a majority.
	retriesStranded bool

	unknown []database.Origin // attempts that await a verdict: see verdicts.go

	// The latest attempt.
	attempt database.Origin // the node that it was handed to, and its number
	target  string          // the node asked to run it
	relay   string          // the node it went through, if any
	sent    time.Duration
	bulk    bool // the attempt, or its reply, is on transport.Bulk

	// While it is visiting: the leader that referred it, and the nodes that are left.
	referrer string
	visits   []string

	// This pass.
	passes    int
	asked     []string // nodes that did not run it
	absent    int      // how many of those have no replica
	refusal   string   // why one of them thinks that waiting will not help
	unreached []string // those of them that never saw it, being out of reach
	detours   int      // how often those have been tried again,
	through   *contact // by way of this node, unless a better one is known
	wake      time.Duration
	why       string // why it still waits, for the message if patience runs out

	finished bool
	reply    database.Reply
	next     *call
	local    *localAttempt
}

// newCall uses the memory of one that has finished, if it can.
func (r *Router) newCall(name string, dc *database.Call, done func(database.Reply)) *call {
	c, _ := r.spare.Get().(*call)
	if c == nil {
		c = new(call)
	}
	c.Call, c.name, c.done = *dc, name, done
	return c
}

// handBack ends a call that is finished, and in none of its places any more.
func (r *Router) handBack(c *call) {
	c.done(c.reply)
	*c = call{local: c.local}
	r.spare.Put(c)
}

// repeatable reports whether the call can be sent again without knowing how it fared.
func (c *call) repeatable() bool {
	return !c.relayed && (c.ReadOnly || c.Stage == database.Visiting || c.Key != "" || c.OnlyCommits())
}

// traceable reports whether a leader can be asked how it fared.
func (c *call) traceable() bool { return !c.relayed && c.HasTicket() }

func (r *Router) admit(c *call, now time.Duration) bool {
	c.arrived = now
	full := r.calls >= maxCalls || r.calls > 0 && r.bytes+len(c.Body) > maxBytes || r.lacksConnection(c, 0)
	if full && r.calls < 2*maxCalls && r.bytes+len(c.Body) <= 2*maxBytes {
		full = !c.Finishes()
	}
	if r.calls++; c.holdsConnection() {
		r.holding++
	}
	if c.background = c.System && r.draining; c.background {
		r.background++
	}
	r.bytes += len(c.Body)
	if full && !c.System {
		r.refuse(c, tooManyCalls)
		return false
	}
	return true
}

// advance makes the call's next attempt, or has it wait for one.
func (r *Router) advance(c *call, now time.Duration) {
	if r.expire(c, now) || !r.resolve(c) || c.Stage == database.Visiting && r.visit(c, now) {
		return
	}
	if r.refuseStranded(c, now) || r.refuseCrowded(c, now) {
		return
	}
	if s := &c.place.search; len(c.asked) == 0 && !s.mayStartPass(now) {
		c.why = noLeader
		r.pause(c, now, s.nextPass-now)
		return
	}
	for {
		node, ok := c.candidate()
		if !ok {
			r.endPass(c, now)
			return
		}
		c.target, c.relay, c.sent = node, "", now
		if r.issueTicket(c, now); node == r.name {
			c.target = r.name
			r.attemptHere(c, now)
			return
		}
		p := r.contact(node)
		c.target = p.name // so all places come to share one copy of it, which stays in the processor's cache
		switch r.reach(c, p, now) {
		case near:
			if r.forward(c, p, now) {
				return
			}
		case probing:
			r.pause(c, now, maxPause) // cut short by its answer
			return
		case far:
			if r.sendAround(c, p, now) {
				return
			}
			c.unreached = append(c.unreached, node)
		}
		c.asked = append(c.asked, node)
	}
}

// sendAround sends a call for a node that is out of reach through another, or has it wait to. It
// reports whether it did.
func (r *Router) sendAround(c *call, p *contact, now time.Duration) bool {
	via := p.via
	if c.through != nil && (via == nil || r.unfit(via)) {
		via = c.through
	}
	if via == nil || via == p || c.through == nil && p.name != c.place.leader {
		return false
	}
	switch r.reach(c, via, now) {
	case near:
		c.relay = via.name
		return r.forward(c, via, now)
	case probing:
		r.pause(c, now, minPause)
		return true
	}
	return false
}

// candidate returns the next node to ask in this pass. Every node tries the replicas in the same
// order, so that calls to a leaderless group start one election and not three.
func (c *call) candidate() (node string, ok bool) {
	if leader := c.place.leader; leader != "" && !slices.Contains(c.asked, leader) {
		return leader, true
	}
	for _, node := range c.place.nodes {
		if !slices.Contains(c.asked, node) {
			return node, true
		}
	}
	return "", false
}

func (r *Router) endPass(c *call, now time.Duration) {
	if c.name == "" && c.absent == len(c.asked) {
		r.finish(c, database.Reply{Status: database.NoGroup})
		return
	}
	s := &c.place.search
	overdue := s.running(now) && now-s.began > doubtRouteAfter
	if c.name != "" && (c.absent > 0 || overdue || c.refusal != "") {
		r.refresh(c.name, c.place, now)
	}
	if c.refusal != "" { // which later calls may be given while this one looks for a detour
		c.place.stranding.note(c.refusal, now)
	}
	if (overdue || c.refusal != "") && r.detour(c, now) {
		return
	}
	if c.refusal != "" {
		r.refuse(c, c.refusal)
		return
	}
	s.fail(now)
	r.backOff(c, now, noLeader)
}

// detour tries the replicas that were out of reach again, through a node that need not have one.
// It reports whether it does.
func (r *Router) detour(c *call, now time.Duration) bool {
	if len(c.unreached) == 0 || c.detours == 2 || c.detours == 1 && c.retriesStranded {
		return false
	}
	if c.through == nil {
		up := r.host.PeersUp()
		if len(up) == 0 {
			return false
		}
		c.through = r.contact(up[rand.IntN(len(up))])
	}
	c.asked = slices.DeleteFunc(c.asked, func(node string) bool {
		return slices.Contains(c.unreached, node)
	})
	c.unreached = c.unreached[:0]
	// A relay does not wait to learn whether a node answers it, so it gets a second chance.
	if c.detours++; c.detours == 1 {
		r.advance(c, now)
	} else {
		r.pause(c, now, maxPause)
	}
	return true
}

const noLeader = "the database has no leader that this node can reach"

// found notes who has run a call, and sends on the calls that were waiting to know.
func (r *Router) found(p *place, leader string) {
	p.leader, p.stranding.why = leader, ""
	if p.search != (search{}) {
		p.search = search{}
		r.resume(r.now(), func(c *call) bool { return c.place == p })
	}
}

func (r *Router) backOff(c *call, now time.Duration, why string) {
	c.asked, c.absent, c.why = c.asked[:0], 0, why
	c.unreached, c.detours, c.through = nil, 0, nil
	r.pause(c, now, min(minPause<<min(c.passes, 8), maxPause))
	c.passes++
}

func (r *Router) pause(c *call, now, d time.Duration) {
	c.wake = now + d
	r.paused = append(r.paused, c)
	r.sweepBy(now, c.wake)
}

// settle takes the outcome of an attempt. An attempt that went unanswered is settled as Unknown.
func (r *Router) settle(c *call, reply database.Reply) {
	if c.relayed || reply.Status == database.Unknown {
		r.noteUnsure(c)
	}
	if c.relayed {
		r.finish(c, reply)
		return
	}
	if reply.Status == database.Unknown {
		r.noteUnknown(c, &reply)
	}
	if c.Stage == database.Visiting {
		if !r.settleVisit(c, reply) {
			r.advance(c, r.now())
		}
		return
	}
	c.place.notePosition(reply.Position, c.target)
	if c.Stage == database.Inquiring && reply.Status == database.NotApplied && reply.Message != database.NoReceipt {
		r.backOff(c, r.now(), reply.Message) // only an inquiry can end the doubt, so a busy leader is asked again
		return
	}
	switch reply.Status {
	case database.Referred:
		r.beginVisits(c, reply)
	case database.NotLeader:
		c.excuse(r.now())
		c.refusal = cmp.Or(reply.Message, c.refusal)
		r.redirect(c, reply.Leader)
	case database.NoGroup:
		c.absent++
		r.redirect(c, "")
	case database.Deleted:
		if c.name == "" {
			r.finish(c, reply)
			return
		}
		// The name may be in use again, and only the directory can say that it is not.
		c.place.stale = true
		r.backOff(c, r.now(), "the database is being deleted")
		return
	case database.Unknown:
		c.doubt = !c.ReadOnly
		switch {
		case c.repeatable():
		case c.traceable():
			c.Stage = database.Inquiring
			c.excuse(r.now())
		default:
			r.finish(c, reply)
			return
		}
		c.asked = append(c.asked, c.target)
	case database.Void:
		if c.Stage == database.Inquiring {
			c.Stage, c.doubt = database.First, false
			r.judge(c, false)
		}
		c.asked, c.absent, c.refusal = c.asked[:0], 0, ""
		r.reached(c)
	default:
		if reply.Leader = c.target; reply.Crowded() {
			c.place.crowding.note(reply.Message, r.now())
		}
		r.finish(c, reply)
		r.reached(c)
		return
	}
	r.metrics.retries.Inc()
	r.advance(c, r.now())
}

func (c *call) excuse(now time.Duration) {
	if took := now - c.sent; took > longRun && c.excused == 0 {
		c.excused = took
	}
}

// reached notes that the target leads, and the way there.
func (r *Router) reached(c *call) {
	if c.relay != "" {
		r.contact(c.target).via = r.contact(c.relay)
	}
	r.found(c.place, c.target)
}

// redirect notes that the target did not run the call, and whom it named instead.
func (r *Router) redirect(c *call, leader string) {
	c.asked = append(c.asked, c.target)
	switch {
	case leader == c.target:
		if c.relay != "" { // it is the relay that speaks: it cannot reach the leader either
			r.contact(leader).via, c.unreached = nil, append(c.unreached, leader)
		}
	case leader == "":
		if c.place.leader == c.target {
			c.place.leader = ""
		}
	default:
		c.place.leader = leader
		if c.relay != "" || c.target == r.name || leader == r.name {
			return
		}
		// A follower hears from its leader. If we do not, go through the follower.
		if p := r.contact(leader); r.reach(c, p, r.now()) == far {
			p.via = r.contact(c.target)
			isLeader := func(node string) bool { return node == leader }
			c.asked = slices.DeleteFunc(c.asked, isLeader)
			c.unreached = slices.DeleteFunc(c.unreached, isLeader)
		}
	}
}

func (r *Router) hasTime(c *call, now time.Duration) bool {
	age := now - c.arrived
	return age-c.excused < patience && (!c.doubt || age < r.keyTrust)
}

// expire ends a call that may make no further attempt.
func (r *Router) expire(c *call, now time.Duration) bool {
	switch {
	case r.closed:
		r.refuse(c, "this node is shutting down")
	case c.final:
		r.refuse(c, "an operator cancelled the call")
	case c.IsGone() && !c.doubt && !c.Finishes():
		r.refuse(c, "the client had hung up")
	case !r.hasTime(c, now):
		if c.why == noLeader {
			c.place.stranding.note(noLeader, now)
		}
		r.refuse(c, cmp.Or(c.why, "the database's leader did not answer"))
	default:
		return false
	}
	return true
}

func (r *Router) refuse(c *call, why string) {
	r.finish(c, database.Reply{Status: database.NotApplied, Message: why})
}

// finish is the only way out. Whatever a later attempt says of itself, even an error from SQLite,
// says nothing of an unanswered one, which may still be on its way. Only a recorded result
// speaks for all attempts.
func (r *Router) finish(c *call, reply database.Reply) {
	if c.doubt && !reply.Recorded && reply.Status != database.Unknown {
		reply = unanswered
	}
	switch reply.Status {
	case database.OK:
		r.judge(c, reply.Message == database.Replayed)
	case database.NotApplied:
		r.metrics.refused.Inc()
	case database.Unknown:
		r.metrics.unknown.Inc()
	}
	if r.calls--; c.background {
		r.background--
	}
	if c.holdsConnection() {
		r.holding--
	}
	r.bytes -= len(c.Body)
	c.crowd.leave()
	c.finished, c.reply = true, reply
	r.later(c)
}

var unanswered = database.Reply{
	Status:  database.Unknown,
	Message: "the database's leader was lost before it answered",
}
