package identity

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const (
	// hurryFor is how long a leader that has had to wait for keepers expects to do so again.
	hurryFor = 250 * time.Millisecond
	// shortFor is how long too few keepers may be present before the node says so.
	shortFor = time.Second
	// stuckFor is how long a keeper may seem present and keep nothing, as one does that crashes again and again.
	stuckFor = 5 * time.Second
)

// keepers has the list of this node's keepers, and how far its promises count.
//
//	counted <= Standing().Position, and echoed <= asked
type keepers struct {
	s *Self
	// list is the one that the node declares. Until before has kept the position changedAt, before is in force.
	list, before list
	changedAt    uint64
	// needed says that the node has had a replica since it started.
	needed bool
	// proposed is the next list, once all on it that are present have echoed the request proposedAt.
	proposed   list
	proposedAt uint64

	// counted is the last position that counts, and wanted the last that somebody waits for.
	counted, wanted uint64
	// asked numbers the last request for an echo, and echoed the last that enough keepers have answered.
	asked, echoed uint64
	// unsent says that no frame has carried asked yet, so that another read may share it.
	unsent bool
	// Until hurryUntil, this node and its followers want each position as soon as it is synced.
	hurryUntil time.Duration
	// movedAt is when counted last rose, or nobody waited for it to.
	movedAt time.Duration
	// enoughAt is when enough keepers were last present, and short says that this is too long ago.
	enoughAt time.Duration
	short    bool

	exposure exposure
}

// keeper is a disk on a list.
type keeper struct {
	*Peer
	incarnation uint64
}

// runs reports whether the boot that is listened to is this disk's, or keeps in its place.
func (k keeper) runs() bool { return k.incarnation == k.Incarnation() || k.incarnation == k.former }

func (k keeper) present() bool { return k.runs() && k.Presence != Away }

// heeds reports whether a keeper's word counts towards a list: see fence.go.
func (l list) heeds(k keeper) bool { return k.runs() && (k.admitted || width(len(l)) == 1) }

// serves reports whether one of a list can be counted on.
func (ks *keepers) serves(l list, k keeper) bool {
	stuck := ks.counted < ks.wanted && ks.s.loop.Since(ks.movedAt) > stuckFor
	return k.present() && l.heeds(k) && !ks.s.givenUp(k) && !(stuck && k.kept <= ks.counted)
}

// width is the w of the rule, for a list of so many keepers.
func width(keepers int) int {
	if keepers >= 3 {
		return 2
	}
	return min(keepers, 1)
}

// need returns how many of a list must keep a promise: w, or all that an operator has not given up.
func (ks *keepers) need(l list) int {
	return min(width(len(l)), l.count(func(k keeper) bool { return !ks.s.givenUp(k) }))
}

// suffices reports whether enough of a list can be counted on.
func (ks *keepers) suffices(l list) bool {
	return l.count(func(k keeper) bool { return ks.serves(l, k) }) >= ks.need(l)
}

// reached returns the last position that enough of a list have on disk, and the last request that
// enough have echoed.
func (ks *keepers) reached(l list) (kept, echoed uint64) {
	keptBy, echoedBy := [3]uint64{ks.s.history.Position}, [3]uint64{ks.asked}
	rank := func(by *[3]uint64, value uint64) { by[1], by[2] = max(by[1], value), max(by[2], min(by[1], value)) }
	left := 0
	for _, k := range l {
		if ks.s.givenUp(k) {
			continue
		}
		if left++; l.heeds(k) {
			rank(&keptBy, k.kept)
			rank(&echoedBy, k.echoed)
		}
	}
	need := min(width(len(l)), left)
	return keptBy[need], echoedBy[need]
}

// count brings counted and echoed up to date.
func (ks *keepers) count() {
	if !ks.s.Admitted() {
		return
	}
	kept, echoed := ks.reached(ks.list)
	if ks.before != nil {
		if keptBefore, echoedBefore := ks.reached(ks.before); keptBefore < ks.changedAt {
			kept, echoed = keptBefore, min(echoed, echoedBefore)
		} else {
			kept = max(kept, ks.changedAt-1)
			ks.setLists(ks.list, nil, 0)
			ks.s.saveKeepers() // or a restart would need the old list again
			ks.s.unsaved = true
		}
	}
	kept = ks.s.marks.share(kept)
	if ks.echoed = max(ks.echoed, echoed); kept > ks.counted {
		ks.counted, ks.movedAt = kept, ks.s.loop.Now()
		for _, p := range ks.s.peers {
			p.ping = p.ping || p.hurries && p.Presence != Away
		}
	}
}

// hear takes a header's part in all this, for both directions.
func (ks *keepers) hear(p *Peer, h *wire.Header) {
	kept, echoed, wasAdmitted := p.kept, p.echoed, p.admitted
	p.admitted = p.admitted || h.Flags&wire.FlagStarting == 0 // a node that stops sets the flag again
	if p.admitted && !ks.s.doubted(h) && !slices.Contains(p.passed, p.Incarnation()) {
		p.passed = append(p.passed, p.Incarnation())
	}
	if h.Kept > p.overruled.Position {
		p.kept = max(p.kept, h.Kept)
	}
	if p.counted = max(p.counted, h.Counted); h.Echoed <= ks.asked && h.Echoed > ks.s.boot>>1 {
		p.echoed = max(p.echoed, h.Echoed)
	}
	if p.kept != kept || p.echoed != echoed || p.admitted != wasAdmitted {
		ks.s.endExposure(p)
		if ks.count(); ks.proposed != nil && ks.s.Admitted() {
			ks.review()
		}
	}

	if h.Asked > p.asked {
		p.asked, p.ping = h.Asked, true
	}
	if p.waits = h.Flags&wire.FlagKeep != 0; p.waits {
		ks.s.keeping = ks.s.keeping || p.unsaved
		p.ping = p.ping || p.durable == h.Sender // the answer may have been lost
	}
	if p.hurries = h.Flags&wire.FlagHurry != 0; p.hurries {
		p.ping = p.ping || p.toldCounted < ks.counted
		ks.s.Want()
	}
}

// Counted returns the last of this node's positions whose promises count.
func (s *Self) Counted() uint64 { return s.keepers.counted }

// Counted returns the same of a peer, as far as it has told.
func (p *Peer) Counted() uint64 { return p.counted }

// Want asks the keepers to sync the node's position now. Otherwise they do with their next write or tick.
func (s *Self) Want() {
	if k := &s.keepers; s.Admitted() && k.wanted < s.history.Position {
		if k.counted >= k.wanted {
			k.movedAt = s.loop.Now()
		}
		k.wanted = s.history.Position
		for _, p := range s.peers {
			p.ping = p.ping || s.keepers.awaits(p)
		}
	}
}

// Hurry is Want for a leader that cannot commit without keepers. For a moment it holds for each
// position, and for those of its followers too.
func (s *Self) Hurry() {
	s.keepers.hurryUntil = s.loop.Now() + hurryFor
	s.Want()
}

// Hurrying reports whether that moment lasts.
func (s *Self) Hurrying() bool { return s.loop.Now() < s.keepers.hurryUntil }

// awaits reports whether a peer is asked to sync this node's position.
func (ks *keepers) awaits(p *Peer) bool {
	if !p.listed || ks.counted >= ks.wanted || p.kept >= ks.wanted || p.Presence == Away {
		return false
	}
	fewHaveRoom := func(l list) bool {
		return l.count(func(k keeper) bool { return ks.serves(l, k) && k.Presence != LogLow }) < ks.need(l)
	}
	return p.Presence != LogLow || fewHaveRoom(ks.list) || fewHaveRoom(ks.before)
}

// AskEcho asks the keepers to show that they still listen to this node, and returns the value that
// [Self.Echoed] will then reach. A read waits for that: see fence.go.
func (s *Self) AskEcho() uint64 {
	k := &s.keepers
	if !k.unsent {
		k.asked, k.unsent = k.asked+1, true
		for _, p := range s.peers {
			p.ping = p.ping || p.listed && p.Presence != Away
		}
		s.keepers.count()
	}
	return k.asked
}

// Echoed returns the last request that enough keepers have answered.
func (s *Self) Echoed() uint64 { return s.keepers.echoed }

// Pending reports whether some promise or read has yet to hear from the keepers.
func (s *Self) Pending() bool {
	k := &s.keepers
	return s.Admitted() && (k.counted < s.history.Position || k.echoed < k.asked)
}

// Unkept reports whether it will not for now, since too few of them are present.
func (s *Self) Unkept() bool { return s.keepers.short && s.Pending() }

// tick tells the keepers what they have not heard, or may have missed.
func (ks *keepers) tick() {
	if ks.count(); ks.suffices(ks.list) && ks.suffices(ks.before) {
		ks.enoughAt = ks.s.loop.Now()
	}
	ks.s.tickRefusals()
	ks.short = ks.s.loop.Since(ks.enoughAt) > shortFor
	for _, p := range ks.s.peers {
		behind := p.toldPosition < ks.s.history.Position || ks.echoed < ks.asked && p.echoed < ks.asked
		p.ping = p.ping || p.listed && p.Presence != Away && behind || ks.awaits(p)
	}
}

// lacking returns the keepers that are away from a list of which too few are present.
func (ks *keepers) lacking() (away list) {
	for _, l := range []list{ks.before, ks.list} {
		for _, k := range l {
			if !ks.suffices(l) && !ks.serves(l, k) && !ks.s.givenUp(k) && !slices.Contains(away, k) {
				away = append(away, k)
			}
		}
	}
	return away
}
