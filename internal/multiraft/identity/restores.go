package identity

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// The rule holds for one restored disk at a time. Two can admit each other while the third that knew of a
// write is away, and their groups then go on without it. When that one returns it may have the last copy, and
// need not even know that it was acknowledged. So a node that has been found out says so, and one that hears it of
// two, with no moment between at which the whole cell was in touch, has its replicas hold on to all that they have.
// That decides nothing about who may vote.

// admitsRestore reports whether a frame to the peer must say that this node's disk was restored.
func (s *Self) admitsRestore(p *Peer) bool {
	return s.restored || p.overruled.Position > 0 && p.vouched == p.overruled
}

// noteRestore takes the first header of a boot that is listened to.
func (s *Self) noteRestore(p *Peer, h *wire.Header) {
	if h.Flags&wire.FlagRestored == 0 {
		return
	}
	p.restored = true
	if slices.ContainsFunc(s.peers, func(other *Peer) bool { return other != p && other.restored }) {
		s.severalRestored = true
	}
}

// SeveralRestored reports whether a second disk has been found restored since the last call.
func (s *Self) SeveralRestored() (found bool) {
	found, s.severalRestored = s.severalRestored, false
	return found
}

// forgetRestores does so once all are in touch.
func (s *Self) forgetRestores() {
	missing := func(p *Peer) bool {
		return (p.Mate || p.listed || len(p.replicas) > 0) && !p.removed && p.Presence <= Starting
	}
	if slices.ContainsFunc(s.peers, missing) {
		return
	}
	s.restored = s.restored && len(s.keepers.list) == 0 // a new log has yet to learn who they are
	for _, p := range s.peers {
		p.restored = false
	}
}
