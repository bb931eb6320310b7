package multiraft

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
)

const (
	// outcomeWait is how long a proposal waits while its group commits nothing.
	outcomeWait = 5 * time.Second
	// uncommittedPieces is how far a group's log may run ahead of its commit index. The rest of a
	// large unit waits, so that other groups' entries get through between its pieces.
	uncommittedPieces = 4
)

// proposal is a caller's wait for an entry to commit, or for a quorum check.
type proposal struct {
	// rest is the part of the delta that Raft does not have yet, and pieces counts the others.
	rest   []byte
	pieces uint64
	size   int64
	// index and term name the entry that decides the outcome. index is zero until it is proposed.
	index, term uint64
	// check is set on a proposal without an entry: the quorum check that must succeed as well.
	check uint64
	since time.Duration
	done  func(error)
}

// propose queues a delta, or a quorum check if it is empty.
func (e *Engine) propose(g *group, delta []byte, done func(error)) {
	g.proposals = append(g.proposals, &proposal{
		rest: delta, size: int64(len(delta)), term: g.lead.term, since: e.now, done: done,
	})
	g.lead.unproposed++
	e.queuedBytes += int64(len(delta))
	e.wake(g)
	e.touched.add(g)
}

// awaitEntry waits for the entry that the leader has just proposed outside any unit.
func (e *Engine) awaitEntry(g *group, done func(error)) {
	lead := g.lead
	lead.last++
	lead.lastNews = lead.last
	p := &proposal{index: lead.last, term: lead.term, since: e.now, done: done}
	at := len(g.proposals) - lead.unproposed
	g.proposals = append(g.proposals, nil)
	copy(g.proposals[at+1:], g.proposals[at:])
	g.proposals[at] = p
	e.wake(g)
	e.touched.add(g)
}

// submitProposals hands queued proposals to Raft, in order. All reads of a round share one check.
func (e *Engine) submitProposals(g *group) {
	lead := g.lead
	if lead == nil || lead.unproposed == 0 || lead.transferring {
		return
	}
	room := uncommittedPieces*int64(e.limits.Piece) - g.log.Bytes(g.hard.Commit+1, g.log.Last()+1)
	check := false
	for lead.unproposed > 0 {
		p := g.proposals[len(g.proposals)-lead.unproposed]
		if p.size == 0 {
			p.index, p.check, check = lead.lastUnit, lead.asked+1, true
			lead.unproposed--
			continue
		}
		n := min(len(p.rest), e.limits.Piece)
		kind := entries.More
		if n == len(p.rest) {
			kind = entries.Last
		}
		if room <= 0 || !e.proposePiece(g, kind, p.pieces, p.rest[:n]) {
			break
		}
		lead.last++
		lead.lastUnit = lead.last
		p.rest, p.pieces, room = p.rest[n:], p.pieces+1, room-int64(n)
		if kind == entries.Last {
			p.rest, p.index = nil, lead.last
			lead.unproposed--
		}
	}
	if check {
		e.checkQuorum(g)
	}
}

// checkQuorum starts a check, whose success stands for all earlier ones too.
func (e *Engine) checkQuorum(g *group) {
	lead := g.lead
	if lead.confirmed == lead.asked {
		lead.confirmedAt = e.now
	}
	lead.asked++
	g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, lead.asked))
}

// proposePiece fails only if Raft has stopped leading, which its next Ready will show.
func (e *Engine) proposePiece(g *group, kind entries.Kind, number uint64, data []byte) bool {
	e.scratch = entries.AppendPiece(e.scratch[:0], kind, number, e.wall, data)
	return g.raft.Propose(e.scratch) == nil // Raft copies it
}

func (lead *leadership) confirm(states []raft.ReadState, now time.Duration) {
	for _, state := range states {
		lead.confirmed = max(lead.confirmed, binary.LittleEndian.Uint64(state.RequestCtx))
	}
	lead.confirmedAt = now
}

// settleProposals answers, in order, the proposals whose outcome is known. It goes by the commit
// index and not by what is applied, so that a leader's own slow disk delays nobody.
func (e *Engine) settleProposals(g *group) {
	for len(g.proposals) > 0 {
		known, err := g.outcome(g.proposals[0])
		if !known {
			return
		}
		e.finishProposal(g, err)
	}
}

func (g *group) outcome(p *proposal) (known bool, err error) {
	leading := g.lead != nil && g.lead.term == p.term
	switch {
	case p.check != 0 && !leading:
		return true, ErrNotApplied
	case p.index == 0, p.check != 0 && p.check > g.lead.confirmed:
		return false, nil
	}
	// Only a committed entry proves anything. Until then another leader may yet commit ours, even
	// if it is gone from this log.
	term, ok := g.log.Term(min(p.index, g.hard.Commit))
	switch {
	case leading && p.index <= g.hard.Commit:
		return true, nil
	case !ok:
		return true, ErrUnknown
	case term > p.term:
		return true, ErrNotApplied
	case p.index > g.hard.Commit:
		return false, nil
	case term < p.term:
		return true, ErrNotApplied
	}
	return true, nil
}

func (e *Engine) finishProposal(g *group, err error) {
	p := g.proposals[0]
	g.proposals[0] = nil
	g.proposals = g.proposals[1:]
	if len(g.proposals) > 0 {
		g.proposals[0].since = e.now
	} else {
		g.proposals = nil
	}
	e.queuedBytes -= p.size
	p.done(err)
}

// dropUnproposed gives up the proposals that Raft does not wholly have. A unit without its last
// piece never takes effect. They are answered in their turn, like checks that have failed.
func (e *Engine) dropUnproposed(g *group) {
	for _, p := range g.proposals[len(g.proposals)-g.lead.unproposed:] {
		p.rest, p.term, p.check = nil, 0, 1
	}
	g.lead.unproposed = 0
	if !g.frozen {
		e.touched.add(g)
	}
}

// abandonProposals answers all proposals now. None may be left unproposed.
func (e *Engine) abandonProposals(g *group) {
	for n := len(g.proposals); n > 0; n-- {
		known, err := g.outcome(g.proposals[0])
		if !known {
			err = ErrUnknown
			if g.proposals[0].check != 0 {
				err = ErrNotApplied
			}
		}
		e.finishProposal(g, err)
	}
}

// expireProposals stops waiting for a group that commits nothing.
func (e *Engine) expireProposals(g *group) {
	if len(g.proposals) == 0 || e.now-g.proposals[0].since < outcomeWait {
		return
	}
	if lead := g.lead; lead != nil {
		// The head is ahead of what will be proposed, so nothing more may be made from it.
		e.endTenure(g)
		torn := lead.unproposed > 0 && g.proposals[len(g.proposals)-lead.unproposed].pieces > 0
		e.dropUnproposed(g)
		// An empty unit takes the place of the torn one, which would hold checkpoints back.
		if torn && e.proposePiece(g, entries.Last, 0, nil) {
			lead.last++
			lead.lastUnit = lead.last
		}
	}
	e.abandonProposals(g)
}

// afterReady keeps a leader's books once Raft has spoken.
func (e *Engine) afterReady(g *group, lastCommit uint64) {
	g.lead.prodded = false
	if g.hard.Commit > lastCommit && len(g.proposals) > 0 {
		g.proposals[0].since = e.now
		if g.lead.unproposed > 0 {
			e.touched.add(g)
		}
	}
}
