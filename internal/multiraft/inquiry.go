package multiraft

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// Package receipts says why these calls prove what became of an attempt.

func (g *group) noteReceipts(entry *pb.Entry) {
	if list, err := entries.Receipts(entry); err == nil {
		g.n.receipts.Note(&g.receipts, entry.GetIndex(), list)
	}
}

// Position is what later tickets can be made from.
func (t *Proposer) Position() receipts.Position {
	return receipts.Position{Term: t.leader.term, Index: t.group.receipts.Applied()}
}

// Honours reports whether an attempt may run. If it then writes, it must be committed before the next Inquire.
func (t *Proposer) Honours(ticket receipts.Ticket) bool {
	return t.leader.term <= ticket.Term && !t.leader.fence.Has(ticket.ID)
}

// Enclose gives the next Commit the receipts of its delta. Their memory is in use for as long as that is.
func (t *Proposer) Enclose(list []byte) { t.enclosed = list }

// Inquire finds out what became of an attempt. One that is absent will never be applied. done is called on the loop.
func (t *Proposer) Inquire(ticket receipts.Ticket, done func(_ receipts.Outcome, answer []byte, _ error)) {
	g, l := t.group, t.leader
	ended := l.term > ticket.Term || l.term == ticket.Term && l.fence.Add(ticket.ID)
	g.n.loop.Post(func() {
		t.inquiries.await(g, func(err error) {
			outcome, answer := g.n.receipts.Find(&g.receipts, ticket)
			if err != nil || outcome == receipts.Absent && !ended {
				outcome, answer = receipts.Unknown, nil
			}
			done(outcome, answer, err)
		})
	})
}

// inquiries share their waits for a current view, since all of a database's calls may be asked about at once.
// They belong to the loop.
type inquiries struct {
	underWay bool
	next     []func(error) // those that came after the present wait began
}

func (q *inquiries) await(g *group, done func(error)) {
	if q.next = append(q.next, done); !q.underWay {
		q.beginWait(g)
	}
}

func (q *inquiries) beginWait(g *group) {
	waiting := q.next
	q.next, q.underWay = nil, true
	g.requests.awaitCurrent(needLead, func(err error) {
		if q.underWay = false; len(q.next) > 0 {
			q.beginWait(g)
		}
		for _, done := range waiting {
			done(err)
		}
	})
}
