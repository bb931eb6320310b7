package identity

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/format"
)

// Hearsay reaches a restored keeper only if its start asks the disk that it kept for, or that one's other keeper. One
// that lacks either on its own list could pass its start and have forgotten. So such a keeper makes a promise of what it
// keeps: it moves its own position, and says that it has kept the other's only once its own keepers have stored that.
// To restore it is then caught like any other restore.
//
// Two such keepers may keep for each other. So a position that was moved only for this needs no more than to be stored,
// which a header tells apart from being kept. journal/decisions/firm-keeping.md has the argument, and what is left.

// firmness is how far this node may say that it has kept a peer's position.
type firmness struct {
	// firm is the last of the peer's positions that a restore of this disk could not hide. next will be, once this
	// node's keepers have stored its position nextAt. Both are zero if none is on its way.
	firm, next, nextAt uint64
	// declaredAt is the peer's position when its list was first heard in this session, and wasWide says that
	// the one before needed two keepers. That one is in force until the position counts.
	declaredAt uint64
	wasWide    bool
}

// Allow says which formats every node understands.
func (s *Self) Allow(v format.Version) { s.allowed = v }

// cautious reports whether this node keeps for a peer only as far as is firm.
func (s *Self) cautious(p *Peer) bool {
	if s.allowed < format.Fifth {
		return false
	}
	theirs := p.declared[p.Incarnation()].Keepers
	if p.wasWide && p.counted < p.declaredAt {
		return true
	}
	k := &s.keepers
	return width(len(theirs)) > 1 && !(s.covers(k.list, p, theirs) && (k.before == nil || s.covers(k.before, p, theirs)))
}

// covers reports whether one of this node's lists has a peer and all of that one's other keepers.
func (s *Self) covers(own list, p *Peer, theirs []Disk) bool {
	lacks := func(d Disk) bool {
		isOwn := d.Incarnation == s.Incarnation() || d.Incarnation == s.former.Current().Incarnation
		return !isOwn && !slices.ContainsFunc(own, func(k keeper) bool { return k.incarnation == d.Incarnation })
	}
	return slices.Contains(own, keeper{p, p.Incarnation()}) && !slices.ContainsFunc(theirs, lacks)
}

// owesFirmness reports whether the next batch should make a peer's position firm.
func (s *Self) owesFirmness(p *Peer) bool {
	position := p.Standing().Position
	return p.boot != 0 && p.nextAt == 0 && max(p.counted, p.firm) < position && s.Admitted() && s.cautious(p)
}

// advanceFirmness comes whenever the keepers may have stored more.
func (ks *keepers) advanceFirmness() {
	if ks.stored >= ks.toStore {
		return
	}
	stored := func(k keeper) uint64 { return k.stored }
	reached := ks.lastOf(ks.list, ks.s.history.Position, stored)
	if ks.before != nil {
		reached = min(reached, ks.lastOf(ks.before, ks.s.history.Position, stored))
	}
	ks.stored = max(ks.stored, reached)
	for _, p := range ks.s.peers {
		if p.nextAt != 0 && p.nextAt <= ks.stored {
			p.firm, p.next, p.nextAt, p.ping = p.next, 0, 0, true
			ks.s.keeping = ks.s.keeping || p.waits && ks.s.owesFirmness(p)
		}
	}
}

// awaitsStore reports whether a keeper is asked to sync this node's position for another's sake.
func (ks *keepers) awaitsStore(p *Peer) bool {
	wanted := min(ks.toStore, ks.s.history.Position)
	return ks.stored < wanted && p.stored < wanted
}
