package identity

import (
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// To keep a position is no promise of the keeper's own, so a keeper that is restored can pass its start and
// have forgotten what it kept. It learns that again from the disk itself, if that one serves. For any other,
// each answer to its start says how far the sender has seen that disk get. A disk that stands short of this is
// doubted, and may not take this one's word in place of a silent keeper's.
//
// Hearsay retires nobody, since it may come from a history that an operator has given up. And it never holds
// up a disk that has forgotten nothing. journal/decisions/hearsay.md has what it cannot catch.

// metaHearsay is its record. The keeper that told it may be dead and off the list by the next start.
const metaHearsay = "hearsay"

// hearsay has, by incarnation, the standings that only others have seen. Positions alone do not tell two histories of a
// disk apart, so from format.Fifth on the disk is shown those, and looks them up itself. One from before has no boot.
type hearsay map[uint64]witness.Sightings

// furthest returns the highest position that is told of an incarnation.
func (h hearsay) furthest(incarnation uint64) (position uint64) {
	for _, at := range h[incarnation] {
		position = max(position, at.Position)
	}
	return position
}

// Allow says which formats every node understands.
func (s *Self) Allow(v format.Version) { s.allowed = v }

// Answer returns what this node says to the start of a boot, in a cluster of some version.
func (s *Self) Answer(boot uint64, allowed format.Version) wire.Answer {
	answer := wire.Answer{Boot: boot}
	if allowed >= format.Fourth {
		seen := s.sightings()
		for _, incarnation := range slices.Sorted(maps.Keys(seen)) {
			answer.Seen = append(answer.Seen, seen[incarnation])
		}
	}
	return answer
}

// sightings returns what [Self.remembered] does, for every incarnation of every peer.
func (s *Self) sightings() map[uint64]witness.Standing {
	seen := map[uint64]witness.Standing{}
	add := func(r *witness.Record) {
		for _, incarnation := range r.Incarnations() {
			if at := r.Of(incarnation); at.Position > 0 {
				seen[incarnation] = at
			}
		}
	}
	add(&s.former)
	for _, p := range s.peers {
		add(&p.record)
	}
	return seen
}

// takeHearsay stores what is news in an answer to this start. It is durable no later than the next list, until
// which another start would have to ask the same keepers.
func (s *Self) takeHearsay(told witness.Sightings) {
	seen, news := s.sightings(), false
	for _, at := range told {
		serves := func(p *Peer) bool { return p.admitted && p.Incarnation() == at.Incarnation }
		own, heard := seen[at.Incarnation], s.hearsay[at.Incarnation]
		differs := at.Position > own.Position || at.Boot != own.Boot && s.allowed >= format.Fifth
		if differs && at.Incarnation != s.Incarnation() && !slices.ContainsFunc(s.peers, serves) && heard.Add(at) {
			s.hearsay[at.Incarnation], news = heard, true
		}
	}
	if news {
		s.saveHearsay()
		s.unsaved = true
	}
}

// doubts reports whether others have seen one of a peer's incarnations further on than this node has.
func (s *Self) doubts(p *Peer, incarnation uint64) bool {
	return len(s.hearsay) > 0 && s.hearsay.furthest(incarnation) > s.remembered(p, incarnation).Position
}

// toShow returns the hearsay that an incarnation must look up.
func (s *Self) toShow(incarnation uint64) witness.Sightings {
	if s.allowed < format.Fifth {
		return nil
	}
	return s.hearsay[incarnation]
}

// doubted reports whether a frame has a doubt that this start must heed. One that overrules a returning volume
// (standin.go) also overrules what that has told the others.
func (s *Self) doubted(h *wire.Header) bool {
	unknown := func(at witness.Standing) bool { return at.Boot != 0 && !s.Knows(at) }
	return (h.Flags&wire.FlagDoubted != 0 || slices.ContainsFunc(h.Hearsay, unknown)) && s.start.silenced == nil
}

// outdatesHearsay reports whether there is some about a peer that serves. Its own standing is then the better
// evidence, even if that is lower, as after a confirmation.
func (s *Self) outdatesHearsay(p *Peer) bool { return p.admitted && s.hearsay[p.Incarnation()] != nil }

// savePeer puts a peer's record in the open batch, in place of the hearsay that it outdates.
func (s *Self) savePeer(p *Peer) {
	if p.save(s.store); s.outdatesHearsay(p) {
		delete(s.hearsay, p.Incarnation())
		s.saveHearsay()
	}
}

func (s *Self) saveHearsay() {
	var all witness.Sightings
	positions := codec.AppendUints(nil, format.Hearsay)
	for _, incarnation := range slices.Sorted(maps.Keys(s.hearsay)) {
		all = append(all, s.hearsay[incarnation]...)
		positions = codec.AppendUints(positions, incarnation, s.hearsay.furthest(incarnation))
	}
	if s.allowed < format.Fifth {
		s.store.SetMeta(metaHearsay, positions)
	} else {
		s.store.SetMeta(metaHearsay, all.Append(codec.AppendUints(nil, format.HearsayWithBoots)))
	}
}

func (s *Self) loadHearsay() error {
	stored := s.store.Meta(metaHearsay)
	if stored == nil {
		return nil
	}
	var all witness.Sightings
	d := codec.NewDecoder(stored)
	switch d.Uint() {
	case format.HearsayWithBoots:
		all = witness.DecodeSightings(&d)
	case format.Hearsay:
		for len(d.Rest()) > 0 {
			all = append(all, witness.Standing{Incarnation: d.Uint(), Position: d.Uint()})
		}
	default:
		return codec.ErrVersion
	}
	for _, at := range all {
		s.hearsay[at.Incarnation] = append(s.hearsay[at.Incarnation], at)
	}
	return d.Err()
}
