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

// Restores is what a node knows of the disks that have been found old.
type Restores struct {
	// KeeperWasSilent says that this start was admitted without the word of one, as those of two old disks can be.
	KeeperWasSilent bool
	// own says that this boot follows one.
	own bool
	// of are the peers that have told of one, and news says that a second or later has been added.
	of   []*Peer
	news bool
}

// admits reports whether a frame to the peer must say that this node's disk was restored.
func (r *Restores) admits(p *Peer) bool {
	return r.own || p.overruled.Position > 0 && p.vouched == p.overruled
}

// note takes the first header of a boot that is listened to.
func (r *Restores) note(p *Peer, h *wire.Header) {
	if h.Flags&wire.FlagRestored != 0 && !slices.Contains(r.of, p) {
		r.of, r.news = append(r.of, p), len(r.of) > 0
	}
}

// Several reports whether a second disk has been found restored since the last call.
func (r *Restores) Several() (found bool) {
	found, r.news = r.news, false
	return found
}

// forget does so once all are in touch.
func (r *Restores) forget(s *Self) {
	missing := func(p *Peer) bool {
		return (p.Mate || p.listed || len(p.replicas) > 0) && !p.removed && p.Presence <= Starting
	}
	if (r.own || r.of != nil) && !slices.ContainsFunc(s.peers, missing) {
		r.own, r.of = r.own && len(s.keepers.list) == 0, nil // a new log has yet to learn who they are
	}
}
