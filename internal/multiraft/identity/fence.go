package identity

import "slices"

// A disk that an operator names as lost may still run. But it commits nothing without w of its keepers or
// all three voters, answers no read without an echo from w, and cannot shorten its list without w. So it
// is fenced once all but w-1 of its newest list refuse it. A list that none of those has seen has not
// taken effect.

// Refusal is a disk's word that it will never listen to a lost one again.
type Refusal struct {
	// By is the disk that refuses, and the one that it keeps for, if any.
	By []Disk
	// Keepers is the lost disk's list as of Position, the last that it was seen at.
	Position uint64
	Keepers  []Disk
}

// Fenced reports whether some refusals of one disk show that it can never answer again.
func Fenced(refusals []Refusal) bool {
	var newest Refusal
	var refusing []Disk
	for _, r := range refusals {
		if refusing = append(refusing, r.By...); r.Position >= newest.Position && r.Keepers != nil {
			newest = r
		}
	}
	open := slices.DeleteFunc(slices.Clone(newest.Keepers), func(d Disk) bool { return slices.Contains(refusing, d) })
	return len(open) < width(len(newest.Keepers))
}

// Disown records that an operator has named a peer's incarnation as lost. It is never listened to again,
// and is told to retire. The refusal holds once the next batch is durable. own is this node's name.
func (s *Self) Disown(own string, p *Peer, incarnation uint64) Refusal {
	p.record.Disown(incarnation)
	p.unsaved, s.unsaved = true, true
	s.count()
	r := Refusal{
		By:       []Disk{{Node: own, Incarnation: s.Incarnation()}},
		Position: p.record.Of(incarnation).Position, Keepers: p.declared[incarnation].Keepers,
	}
	// What the former incarnation saw came without a list, so it stands in only once this one has seen more.
	if former := s.former.Current().Incarnation; former != 0 && r.Position >= s.former.Of(incarnation).Position {
		r.By = append(r.By, Disk{Node: own, Incarnation: former})
	}
	return r
}

// Disowned reports whether an operator has named one of a peer's incarnations as lost.
func (p *Peer) Disowned(incarnation uint64) bool { return p.record.Disowns(incarnation) }

func (s *Self) refuses(p *Peer, incarnation uint64) bool {
	return p.Disowned(incarnation) || s.former.Disowns(incarnation)
}

// Forgo names the nodes that have been removed from the cluster.
func (s *Self) Forgo(nodes []string) {
	s.removed = nodes
	for _, p := range s.peers {
		p.removed = slices.Contains(nodes, p.name)
	}
	s.count()
}

// givenUp reports whether an operator has let a running node go on without a keeper.
func (s *Self) givenUp(k keeper) bool { return k.removed || s.refuses(k.Peer, k.incarnation) }
