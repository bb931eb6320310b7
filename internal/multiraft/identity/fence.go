package identity

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// keepWithin is how long a refusal waits for the keepers of the disk that makes it.
const keepWithin = 3 * time.Second

// A disk that an operator names as lost may still run. But it commits nothing without w of its keepers or
// all three voters, answers no read without an echo from w, and cannot shorten its list without w. So it
// is fenced once all but w-1 of its newest list refuse it. A list that none of those has seen has not
// taken effect.
//
// A disk that is restored forgets its refusals. So a refusal moves its position, which makes the snapshot
// old, and until a start has been checked the disk's word counts for no list that needs two keepers. A peer
// that needs one gains nothing by it if it is the only one that is lost, since it then has no majority.

// Refusal is a disk's word that it will never listen to a lost one again.
type Refusal struct {
	// By is the disk that refuses, and the one that it keeps for, if any.
	By []Disk
	// Keepers is the lost disk's list as of Position, the last that it was seen at.
	Position uint64
	Keepers  []Disk
	// Unkept says that the refusing disk's own keepers do not have it, or that a restore could pass unnoticed
	// all the same: see exposure.
	Unkept bool
}

// Fenced reports whether some refusals of one disk show that it can never answer again, even if one of
// the disks that refuse it is restored. lost is how many nodes have been named as lost at once.
func Fenced(refusals []Refusal, lost int) bool {
	var newest Refusal
	var refusing, unkept []Disk
	for _, r := range refusals {
		if refusing = append(refusing, r.By...); r.Position >= newest.Position && r.Keepers != nil {
			newest = r
		}
		if r.Unkept {
			unkept = append(unkept, r.By...)
		}
	}
	open := slices.DeleteFunc(slices.Clone(newest.Keepers), func(d Disk) bool { return slices.Contains(refusing, d) })
	kept := !slices.ContainsFunc(newest.Keepers, func(d Disk) bool { return slices.Contains(unkept, d) })
	switch {
	case !kept && len(refusals) > 1: // to restore the only disk that knows is beyond any rule
		return false
	case width(len(newest.Keepers)) < 2:
		return len(newest.Keepers) > 0 && len(open) == 0 && lost == 1
	case len(open) == 0:
		return true
	}
	// It has one keeper left, and one that forgets would be the second. That one's start may go on with
	// any one disk silent, so two others must be there to object.
	return len(open) == 1 && len(newest.Keepers) > 3
}

// HeldBackBy reports whether no further promise of the peer's can count without one of some disks. That holds
// even if an operator confirms it, which shortens no list.
func (p *Peer) HeldBackBy(some func(Disk) bool) bool {
	all := p.declared[p.Incarnation()].Keepers
	return len(slices.DeleteFunc(slices.Clone(all), some)) < width(len(all))
}

// metaExposure is the record of an exposure.
const metaExposure = "exposure"

// An exposure begins when so many keepers are given up that fewer than w are left. What those few keep
// then counts, but a start may find them all silent. So the disks that were given up could admit a snapshot
// from just before, which has forgotten every refusal since.
type exposure struct {
	// to are the disks that would listen to such a snapshot: they have kept nothing past position.
	position uint64
	to       list
}

func (s *Self) loadExposure() error {
	stored := s.store.Meta(metaExposure)
	if stored == nil {
		return nil
	}
	d := codec.NewDecoder(stored)
	d.ExpectFormat(format.Witness)
	s.keepers.exposure = exposure{d.Uint(), s.listOf(witness.DecodeDisks(&d))}
	return d.Err()
}

func (s *Self) saveExposure() {
	e := &s.keepers.exposure
	s.store.SetMeta(metaExposure, witness.AppendDisks(codec.AppendUints(nil, format.Witness, e.position), e.to.disks()))
}

// giveUp is called when an operator has let the node go on without some more keepers.
func (s *Self) giveUp() {
	k := &s.keepers
	if tooFew := func(l list) bool { return s.keepers.need(l) < width(len(l)) }; tooFew(k.list) || tooFew(k.before) {
		k.exposure = exposure{position: s.sealed.Position}
		for _, p := range s.peers {
			k.exposure.to = append(k.exposure.to, keeper{p, p.Incarnation()})
		}
		s.saveExposure()
	}
	s.keepers.count()
}

// endExposure is called when a peer has kept more.
func (s *Self) endExposure(p *Peer) {
	e := &s.keepers.exposure
	if i := slices.Index(e.to, keeper{p, p.Incarnation()}); i >= 0 && p.kept > e.position {
		e.to = slices.Delete(e.to, i, i+1)
		s.saveExposure()
	}
}

// Disown records that an operator has named a peer's incarnation as lost. It is never listened to again,
// and is told to retire. The refusal holds once the next batch is durable. own is this node's name.
func (s *Self) Disown(own string, p *Peer, incarnation uint64) Refusal {
	if p.unsaved, s.unsaved = true, true; !p.Disowned(incarnation) {
		s.refused = true
		p.record.Disown(incarnation)
		s.giveUp()
	}
	return p.refusalBy(s, own, incarnation)
}

// WouldRefuse foresees the refusals of some disks that are given up together, and changes nothing.
func (s *Self) WouldRefuse(own string, lost []Disk) []Refusal {
	stays := func(k keeper) bool { return !slices.Contains(lost, Disk{Node: k.name, Incarnation: k.incarnation}) }
	tooFew := func(l list) bool {
		return l.count(func(k keeper) bool { return stays(k) && s.keepers.serves(l, k) }) < width(len(l))
	}
	unkept := !s.Admitted() || tooFew(s.keepers.list) || tooFew(s.keepers.before)
	all := make([]Refusal, len(lost))
	for i, disk := range lost {
		if p := s.byName[disk.Node]; p != nil {
			all[i] = p.refusalBy(s, own, disk.Incarnation)
			all[i].Unkept = all[i].Unkept || unkept
		}
	}
	return all
}

func (p *Peer) refusalBy(s *Self, own string, incarnation uint64) Refusal {
	r := Refusal{
		By:       []Disk{{Node: own, Incarnation: s.Incarnation()}},
		Position: p.record.Of(incarnation).Position, Keepers: p.declared[incarnation].Keepers,
		Unkept: slices.Contains(s.keepers.exposure.to, keeper{p, incarnation}),
	}
	// What the former incarnation saw came without a list, so it stands in only once this one has seen more.
	if former := s.former.Current().Incarnation; former != 0 && r.Position >= s.former.Of(incarnation).Position {
		r.By = append(r.By, Disk{Node: own, Incarnation: former})
	}
	return r
}

// A refusalWait ends when a position counts, or at a time.
type refusalWait struct {
	position uint64
	until    time.Duration
	done     func(kept bool)
}

// WhenKept calls done once the refusals that are durable count, or when they have not for a while.
func (s *Self) WhenKept(done func(kept bool)) {
	if !s.Admitted() {
		done(false) // they have moved no position
		return
	}
	position := s.sealed.Position + codec.Bit(s.refused)
	s.refusals = append(s.refusals, refusalWait{position, s.loop.Now() + keepWithin, done})
}

func (s *Self) tickRefusals() {
	for len(s.refusals) > 0 {
		w := s.refusals[0]
		kept := s.keepers.counted >= w.position
		if !kept && s.loop.Now() < w.until {
			s.Want()
			return
		}
		s.refusals = s.refusals[1:]
		w.done(kept)
	}
}

// Disowned reports whether an operator has named one of a peer's incarnations as lost.
func (p *Peer) Disowned(incarnation uint64) bool { return p.record.Disowns(incarnation) }

func (s *Self) refuses(p *Peer, incarnation uint64) bool {
	return p.Disowned(incarnation) || s.former.Disowns(incarnation)
}

// Forgo names the nodes that have been removed from the cluster.
func (s *Self) Forgo(nodes []string) {
	s.removed = nodes
	more := false
	for _, p := range s.peers {
		was := p.removed
		p.removed = slices.Contains(nodes, p.name)
		more = more || p.removed && !was
	}
	if more {
		s.giveUp()
	}
}

// givenUp reports whether an operator has let a running node go on without a keeper.
func (s *Self) givenUp(k keeper) bool { return k.removed || s.refuses(k.Peer, k.incarnation) }
