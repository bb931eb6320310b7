package identity

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// A disk that runs tells its position to every peer, so a keeper that was restored soon knows it again. One that
// has been replaced, by an old copy or by an empty disk, tells nobody, and yet a snapshot of it may be restored
// at any later time. So the disk that runs in its place speaks for it: peers tell it how far they have seen
// the node's other disks get, and it declares that to all. A disk that starts is shown what was declared of it.
//
// That is evidence, not a ban. The replaced disk itself knows all those standings, and can come back.

// learn adds what a peer has seen of this node's other disks to the declaration.
func (s *Self) learn(seen witness.Sightings) {
	for _, at := range seen {
		if at.Incarnation != s.Incarnation() && s.predecessors.Add(at) {
			s.changed = true
		}
	}
}

// lacks reports whether a standing is this incarnation's, and not in its history.
func (s *Self) lacks(at witness.Standing) bool {
	return at.Incarnation == s.Incarnation() && !s.Knows(at)
}

// untold returns what is known of a peer's disks that one of them must check, or has yet to declare.
func (s *Self) untold(p *Peer, to uint64) witness.Sightings {
	var all witness.Sightings
	incarnations := p.record.Incarnations()
	for _, incarnation := range incarnations {
		if incarnation != to {
			all.Add(p.record.Of(incarnation))
		}
	}
	for _, incarnation := range incarnations {
		for _, at := range p.declared[incarnation].Predecessors {
			all.Add(at)
			all.Add(s.former.Of(at.Incarnation))
		}
	}
	return slices.DeleteFunc(all, func(at witness.Standing) bool {
		return at.Incarnation != to && !p.declared[to].Predecessors.Gains(at)
	})
}
