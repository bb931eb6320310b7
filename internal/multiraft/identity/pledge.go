package identity

import "slices"

// A node that stops after the other voters of a database must show that they have not served since, and no
// silence or refused connection shows that. The rule of starts does: a node has not been admitted again while
// w of its keepers have not answered it.
//
// The very last node of a cell is one keeper short of that. So the last but one pledges itself to it, on disk:
// it answers no other start, and does not end its own, until it has heard from that node again.

const metaPledge = "pledge"

// pledge is this disk's, if to is not nil. It is durable from the position at.
type pledge struct {
	to *Peer
	at uint64
}

// Pledge is called as the node ceases to log. It pledges itself if all its peers but one have stopped or are
// stopping, that one answers, and its word alone would not do for them all.
func (s *Self) Pledge(leaves, answers func(*Peer) bool) {
	var staying []*Peer
	needed := width(len(s.keepers.list)) > 1
	for _, p := range s.peers {
		switch {
		case leaves(p):
			needed = needed || width(len(p.keepers())) > 1
		case p.listed || len(p.replicas) > 0:
			staying = append(staying, p)
		}
	}
	if needed && len(staying) == 1 && answers(staying[0]) && staying[0].Presence != Away {
		s.start.pledge, s.changed = pledge{staying[0], s.sealed.Position + 1}, true
		s.store.SetMeta(metaPledge, []byte(staying[0].name))
	}
}

// Pledging reports whether a pledge has yet to be synced.
func (s *Self) Pledging() bool { return s.history.Position < s.start.pledge.at }

// PledgedTo returns this node's boot, and whether a peer may count on its pledge.
func (s *Self) PledgedTo(p *Peer) (boot uint64, ok bool) {
	return s.boot, s.start.pledge.to == p && !s.Pledging()
}

func (p *Peer) keepers() []Disk { return p.declared[p.Incarnation()].Keepers }

// NeedsOneOf reports whether the peer's start would have needed an answer from one of some disks.
func (p *Peer) NeedsOneOf(some func(Disk) bool) bool {
	all := p.keepers()
	others := slices.DeleteFunc(slices.Clone(all), some)
	return len(all) > 0 && len(all)-len(others) >= width(len(all))
}

func (s *Self) loadPledge() {
	if node := s.store.Meta(metaPledge); len(node) > 0 {
		s.start.pledge.to = s.Peer(string(node))
	}
}

// awaited returns the node to which the disk is pledged, until that has answered on any disk.
func (l pledge) awaited() list {
	if l.to == nil || l.at == 0 && len(l.to.answered) > 0 {
		return nil
	}
	return list{{l.to, l.to.Incarnation()}}
}

// bars reports whether the start of a peer must go unanswered.
func (l pledge) bars(p *Peer) bool { return l.awaited() != nil && p != l.to }

// endPledge is called as the node is admitted.
func (s *Self) endPledge() {
	if s.start.pledge.to != nil {
		s.start.pledge = pledge{}
		s.store.SetMeta(metaPledge, nil)
	}
}
