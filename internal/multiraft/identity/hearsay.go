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

// hearsay has, by incarnation, the furthest position that only others have seen.
type hearsay map[uint64]uint64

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
		known := max(seen[at.Incarnation].Position, s.hearsay[at.Incarnation])
		if at.Position > known && at.Incarnation != s.Incarnation() && !slices.ContainsFunc(s.peers, serves) {
			s.hearsay[at.Incarnation], news = at.Position, true
		}
	}
	if news {
		s.saveHearsay()
		s.unsaved = true
	}
}

// doubts reports whether others have seen one of a peer's incarnations further on than this node has.
func (s *Self) doubts(p *Peer, incarnation uint64) bool {
	told, ok := s.hearsay[incarnation]
	return ok && told > s.remembered(p, incarnation).Position
}

// doubted reports whether a frame has a doubt that this start must heed. One that overrules a returning volume
// (standin.go) also overrules what that has told the others.
func (s *Self) doubted(h *wire.Header) bool {
	return h.Flags&wire.FlagDoubted != 0 && s.start.silenced == nil
}

// outdatesHearsay reports whether there is some about a peer that serves. Its own standing is then the better
// evidence, even if that is lower, as after a confirmation.
func (s *Self) outdatesHearsay(p *Peer) bool { return p.admitted && s.hearsay[p.Incarnation()] > 0 }

// savePeer puts a peer's record in the open batch, in place of the hearsay that it outdates.
func (s *Self) savePeer(p *Peer) {
	if p.save(s.store); s.outdatesHearsay(p) {
		delete(s.hearsay, p.Incarnation())
		s.saveHearsay()
	}
}

func (s *Self) saveHearsay() {
	b := codec.AppendUints(nil, format.Hearsay)
	for _, incarnation := range slices.Sorted(maps.Keys(s.hearsay)) {
		b = codec.AppendUints(b, incarnation, s.hearsay[incarnation])
	}
	s.store.SetMeta(metaHearsay, b)
}

func (s *Self) loadHearsay() error {
	stored := s.store.Meta(metaHearsay)
	if stored == nil {
		return nil
	}
	d := codec.NewDecoder(stored)
	for d.ExpectFormat(format.Hearsay); len(d.Rest()) > 0; {
		incarnation := d.Uint()
		s.hearsay[incarnation] = d.Uint()
	}
	return d.Err()
}
