package identity

import "github.com/flotilla-db/flotilla/internal/multiraft/wire"

// A start that has passed its check has forgotten nothing that counted. The keeper that was silent may still
// have seen positions that never did, and cannot tell. Its late objection is heeded all the same, since after
// several restores it may hold the last copy of a write, and a rebuild of one node is cheap.
//
// Neither is true of a volume that returns after another disk has stood in for it. Its groups have gone on
// as if it were destroyed. And its return has just cost them the stand-in, so that this disk would be the
// second of three. So it counts as the silent keeper that it was, and its objection is overruled.

// returned reports whether a frame is from a disk in whose place another has been given replicas, since this
// node's log parted from what the sender remembers.
func (s *Self) returned(p *Peer, h *wire.Header) bool {
	sender, replaced := h.Sender.Incarnation, false
	for incarnation := range p.replicas {
		replaced = replaced || incarnation != sender
	}
	since := s.start.history.PartedFrom(h.Remembered) || s.Admitted() && p.boot != 0
	return replaced && since && sender != p.Incarnation() && p.record.Of(sender).Position > 0
}

// overrule reports whether the objection in a frame is no reason to retire.
func (s *Self) overrule(p *Peer, h *wire.Header) bool {
	st := &s.start
	switch {
	case h.Remembered == p.overruled:
		return true
	case st.confirmed && !s.maySpare(len(s.unanswered())), !s.returned(p, h):
		return false
	case !s.Admitted():
		maySilence := s.maySpare(1) || !p.listed && !st.strict && !st.unlisted
		if st.silenced == nil && maySilence {
			st.silenced = p
		}
		return st.silenced == p
	}
	s.loop.Logger.Warn("this node's disk was restored, says a peer's that has returned; "+
		"it goes on, since the other keepers know of no promise that it lacks", "peer", p.name)
	p.overruled, s.skipTo, s.changed = h.Remembered, max(s.skipTo, h.Remembered.Position), true
	return true
}

// vouches reports whether the peer may replace its memory of this node by the present standing. A witness
// takes a lower position for a late frame, so the log must first have skipped past one that is overruled.
func (s *Self) vouches(p *Peer, h *wire.Header) bool {
	return s.Knows(h.Remembered) || h.Remembered == p.overruled && s.history.Position > p.overruled.Position
}
