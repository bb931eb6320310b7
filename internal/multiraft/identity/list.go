package identity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// shortAfter is how long a keeper must be away before a list goes down to one, or in a cell of five or more
// to two. Otherwise it is dropped at once, so that the node is ready for the next failure. But a list of two
// lets none be silent at a start, so nodes that restart or lose power at about the same time must not write
// one. With a list of one, that keeper's next pause stops the node.
const shortAfter = 10 * time.Second

// list is some keepers, each on another node.
type list []keeper

func (l list) count(is func(keeper) bool) (n int) {
	for _, k := range l {
		if is(k) {
			n++
		}
	}
	return n
}

func (l list) disks() (disks []Disk) {
	for _, k := range l {
		disks = append(disks, Disk{Node: k.name, Incarnation: k.incarnation})
	}
	return disks
}

func (l list) equal(other list) bool {
	return len(l) == len(other) && l.count(func(k keeper) bool { return slices.Contains(other, k) }) == len(l)
}

// at returns the keeper on a node.
func (l list) at(p *Peer) (keeper, bool) {
	i := slices.IndexFunc(l, func(k keeper) bool { return k.Peer == p })
	if i < 0 {
		return keeper{}, false
	}
	return l[i], true
}

func (s *Self) listOf(disks []Disk) (l list) {
	for _, disk := range disks {
		l = append(l, keeper{s.Peer(disk.Node), disk.Incarnation})
	}
	return l
}

func (ks *keepers) setLists(next, before list, changedAt uint64) {
	ks.list, ks.before, ks.changedAt = next, before, changedAt
	for _, p := range ks.s.peers {
		p.listed = false
	}
	for _, k := range slices.Concat(next, before) {
		k.listed = true
	}
}

// Listed reports whether the peer is one of this node's keepers.
func (p *Peer) Listed() bool { return p.listed }

// Keepers returns the list that this node declares.
func (s *Self) Keepers() []Disk { return s.keepers.list.disks() }

// Enlisting reports whether the list in force may still lack a node of the cell that is present.
func (s *Self) Enlisting() bool {
	unlisted := func(p *Peer) bool { return p.Mate && p.Presence != Away && !p.listed }
	return s.keepers.before != nil || slices.ContainsFunc(s.peers, unlisted)
}

// change puts another list in the open batch. It takes effect once before has kept that.
func (ks *keepers) change(next, before list) {
	ks.setLists(next, before, ks.s.sealed.Position+1)
	ks.s.changed = true
}

// Enlist is called with the other members of a replica that the node is being given. If it has no
// keeper yet they are among its first, so that no snapshot has the replica and nobody to ask.
func (s *Self) Enlist(members []Disk) {
	if s.keepers.needed = true; len(s.keepers.list)+len(s.keepers.before) > 0 {
		return
	}
	first, _ := s.keepers.candidates()
	for _, k := range s.listOf(members) {
		if _, twice := first.at(k.Peer); !twice && !s.givenUp(k) {
			first, k.presentAt = append(first, k), s.loop.Now()
		}
	}
	if first != nil {
		s.keepers.change(first, nil)
	}
}

// provisional reports whether the peer's node runs on a new disk, while most of its replicas are on
// another. That one may yet be mounted over it.
func (s *Self) provisional(p *Peer) bool {
	for incarnation, replicas := range p.replicas {
		if replicas > p.replicas[p.Incarnation()] && !s.refuses(p, incarnation) {
			return true
		}
	}
	return false
}

// candidate returns the disk of a peer that is fit to be a keeper now, if it has one.
func (ks *keepers) candidate(p *Peer) (k keeper, fit bool) {
	current := keeper{p, p.Incarnation()}
	listed, _ := ks.list.at(p)
	switch {
	case p.Presence == Away || ks.s.givenUp(current):
		return k, false
	case len(ks.list) == 0 || p.Presence != Starting && !ks.s.provisional(p):
		return current, true
	}
	return listed, listed.Peer != nil && listed.runs() && !ks.s.givenUp(listed)
}

func (s *Self) mates() (n int) {
	for _, p := range s.peers {
		n += int(codec.Bit(p.Mate))
	}
	return n
}

// candidates returns the disks that are fit to be keepers now, and the keepers that are not.
func (ks *keepers) candidates() (fit, away list) {
	// Until the node knows its cell, the nodes that share a group stand in for it.
	hasCell := ks.s.mates() > 0
	for _, p := range ks.s.peers {
		if candidate, ok := ks.candidate(p); ok && (p.Mate || !hasCell && len(p.replicas) > 0) {
			fit, p.presentAt = append(fit, candidate), ks.s.loop.Now()
		} else if listed, ok := ks.list.at(p); ok && !ks.s.givenUp(listed) {
			away = append(away, listed)
		}
	}
	return fit, away
}

// review changes the list if others should be on it, and both lists have enough that are present.
func (ks *keepers) review() {
	now := ks.s.loop.Now()
	next, away := ks.candidates()
	if len(ks.list) == 0 && len(next) < ks.s.mates() && (len(next) < 3 || ks.s.JustAdmitted(askFor)) && !ks.needed {
		return // a new node has promised nothing, and would depend on the first peers that it happens to hear
	}
	large := len(ks.list) > 3 || ks.s.mates() > 3
	slices.SortStableFunc(away, func(a, b keeper) int { return cmp.Compare(b.presentAt, a.presentAt) })
	for _, late := range away {
		short := len(next) == 1 || len(next) == 2 && large
		if len(next) == 0 || short && now-late.presentAt < shortAfter {
			next = append(next, late)
		}
	}
	switch {
	case next.equal(ks.list) || ks.before != nil || ks.s.changed || !ks.suffices(ks.list) || !ks.suffices(next):
		ks.proposed = nil
	case ks.proposed == nil || !next.equal(ks.proposed):
		// Those that seem present may have failed with the one that is away, and not be missed yet.
		ks.proposed, ks.proposedAt = append(list{}, next...), ks.s.AskEcho()
		fallthrough
	default:
		unproven := false
		for _, n := range next {
			if n.present() && n.echoed < ks.proposedAt {
				n.ping, unproven = true, true
			}
		}
		if !unproven {
			ks.change(next, ks.list)
		}
	}
}

// Loaded is called once the node's replicas have been mentioned. A log from before there were keepers
// gets as its list one disk of each node that shares a group, or failing those of each that it has met.
// One whose keepers were all named as lost gets the former.
func (s *Self) Loaded(hasReplicas bool) {
	if len(s.store.Meta(metaPledge)) > 0 {
		s.store.SetMeta(metaPledge, nil) // or an earlier build that is put back would obey it again
	}
	if s.keepers.needed = hasReplicas; len(s.keepers.list) > 0 {
		return
	}
	var sharing, met list
	for _, p := range s.peers {
		k := keeper{p, p.Incarnation()}
		if k.incarnation == 0 && len(p.replicas) > 0 {
			k.incarnation = slices.Min(slices.Collect(maps.Keys(p.replicas)))
		}
		switch {
		case k.incarnation == 0 || s.givenUp(k):
		case len(p.replicas) > 0:
			sharing = append(sharing, k)
		case hasReplicas && s.start.unlisted:
			met = append(met, k)
		}
	}
	if sharing == nil {
		sharing = met
	}
	if sharing != nil || s.start.unlisted {
		s.start.unlisted = true
		s.keepers.change(sharing, nil)
	}
}
