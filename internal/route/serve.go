package route

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// receive may run on the engine's loop, and so must never wait for it.
func (r *Router) receive(from string, msg []byte) {
	defer logging.ExitOnPanic()
	d := newDecoder(msg)
	switch kind := d.kind(); kind {
	case kindCall:
		if m := d.call(); d.ok {
			m.call.Body = buffers.Clone(m.call.Body)
			r.serve(from, m)
		}
	case kindReply:
		if m := d.reply(); d.ok {
			m.reply.Body = buffers.Clone(m.reply.Body)
			r.mu.Lock()
			r.replied(r.contact(from), m)
			r.unlock()
		}
	case kindPoll:
		if q := d.question(); d.ok {
			r.mu.Lock()
			r.asked(r.contact(from), q)
			r.unlock()
		}
	case kindAnswer:
		if a := d.answer(); d.ok {
			r.mu.Lock()
			r.answered(from, a)
			r.unlock()
		}
	default:
		if m := d.note(kind); d.ok {
			r.mu.Lock()
			r.noted(r.contact(from), m, r.now())
			r.unlock()
		}
	}
	if !d.ok {
		r.complaint.Do(func() { r.log.Warn("dropped an unreadable message", "from", from) })
	}
}

// serve runs another node's call here, or passes it on if it was sent this way round a cut link.
func (r *Router) serve(from string, m callMessage) {
	m.adoptClock()
	r.mu.Lock()
	p, id, group, body := r.contact(from), m.id, m.call.Group, m.call.Body
	m.call.Gone, m.call.Origin = new(atomic.Bool), database.Origin{Node: from, Attempt: id}
	p.serving[id] = m.call.Gone
	loan, lent := borrowFor(&m.call)
	done := func(reply database.Reply) {
		if loan > 0 {
			machine.Relayed.Repay(group, loan)
		}
		r.answer(p, id, group, reply, len(body) > maxSmall)
		buffers.Free(body)
		buffers.Free(reply.Body)
	}
	closed := r.draining || r.closed
	if !closed && lent && m.onward != "" {
		c := r.newCall("", &m.call, done)
		c.relayed, c.target = true, m.onward
		r.passOn(c)
	}
	r.unlock()

	switch {
	case closed:
		done(database.Reply{Status: database.NotLeader, Leader: m.onward})
	case !lent:
		done(database.Reply{Status: database.NotApplied, Message: "too many large calls are in flight between the nodes; retry shortly"})
	case m.onward == "":
		r.databases.Submit(m.call, done)
	}
}

// freeBody is the largest that needs no loan, as at the node that has the client.
const freeBody = 16 << 10

// borrowFor charges the body of another node's call to this one. An inquiry is never refused, since only it can end a doubt.
func borrowFor(c *database.Call) (loan int64, lent bool) {
	switch loan = int64(len(c.Body)); {
	case loan <= freeBody || c.System:
		return 0, true
	case c.Stage == database.Inquiring:
		machine.Relayed.Book(c.Group, loan)
	case !machine.Relayed.Borrow(c.Group, loan):
		return 0, false
	}
	return loan, true
}

// passOn never waits or retries: that is for the node at which the call arrived.
func (r *Router) passOn(c *call) {
	now, p := r.now(), r.contact(c.target)
	if r.admit(c, now) && (r.reach(c, p, now) != near || !r.forward(c, p, now)) {
		r.finish(c, database.Reply{Status: database.NotLeader, Leader: c.target})
	}
	if !c.finished {
		r.book.PassedOn(c.Origin, c.attempt, now)
	}
}

// answer sends a reply and forgets the call in one step, so that no report can overtake the
// reply. If the reply cannot be sent, the caller's next inquiry finds the call gone.
func (r *Router) answer(p *contact, id, group uint64, reply database.Reply, cameInBulk bool) {
	now := r.now()
	r.mu.Lock()
	defer r.unlock()
	delete(p.serving, id)
	r.book.Answered(database.Origin{Node: p.name, Attempt: id}, group, &reply, now)
	r.header = (&replyMessage{id: id, reply: reply}).appendHeader(r.header[:0])
	bulk := cameInBulk || len(reply.Body) > maxSmall
	if r.send(p, group, bulk, reply.Body) && bulk && !cameInBulk {
		r.tell(p, noteMessage{kind: kindMoved, ids: []uint64{id}})
	}
	p.seen, r.kick, r.flush = now, true, r.closed
}

func (r *Router) noted(p *contact, m noteMessage, now time.Duration) {
	switch m.kind {
	case kindInquiry:
		if r.closed {
			r.tell(p, noteMessage{kind: kindLeaving})
			return
		}
		p.seen = now
		r.tell(p, noteMessage{kind: kindReport, stamp: m.stamp, ids: p.missing(m.ids)})
	case kindBulkInquiry:
		if ids := p.missing(m.ids); len(ids) > 0 && !r.closed {
			r.tellOn(transport.Bulk, p, noteMessage{kind: kindBulkReport, stamp: m.stamp, ids: ids})
		}
	case kindReport, kindBulkReport:
		r.reported(p, m, now)
	case kindGone:
		for _, id := range m.ids {
			if gone := p.serving[id]; gone != nil {
				gone.Store(true)
			}
		}
	case kindMoved:
		for _, id := range m.ids {
			if c := p.pending[id]; c != nil {
				c.bulk = true
			}
		}
	case kindLeaving:
		p.lost, p.answered = now, 0
		large := false // such a call takes longest to arrive
		for _, c := range p.pending {
			large = large || len(c.Body) > maxSmall
		}
		r.tellOn(channel(large), p, noteMessage{kind: kindFarewell})
		r.resumeFor(p, now)
	case kindFarewell: // it follows the node's last call, which has been answered
		p.mayCall = false
	}
}

// missing keeps the ids of calls that are not running here.
func (p *contact) missing(ids []uint64) []uint64 {
	return slices.DeleteFunc(ids, func(id uint64) bool {
		_, running := p.serving[id]
		return running
	})
}

// takeLeave asks a node to stop calling, if it might still take us to be near.
func (r *Router) takeLeave(p *contact, now time.Duration) {
	if now-p.seen < freshFor || len(p.serving) > 0 {
		p.mayCall = r.tell(p, noteMessage{kind: kindLeaving})
	}
}
