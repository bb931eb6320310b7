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

// keepers is how far this node's promises count.
//
//	counted <= Standing().Position, and echoed <= asked
type keepers struct {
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
func (s *Self) serves(l list, k keeper) bool {
	stuck := s.keepers.counted < s.keepers.wanted && s.loop.Since(s.keepers.movedAt) > stuckFor
	return k.present() && l.heeds(k) && !s.givenUp(k) && !(stuck && k.kept <= s.keepers.counted)
}

// width is the w of the rule, for a list of so many keepers.
func width(keepers int) int {
	if keepers >= 3 {
		return 2
	}
	return min(keepers, 1)
}

// need returns how many of a list must keep a promise: w, or all that an operator has not given up.
func (s *Self) need(l list) int {
	return min(width(len(l)), l.count(func(k keeper) bool { return !s.givenUp(k) }))
}

// suffices reports whether enough of a list can be counted on.
func (s *Self) suffices(l list) bool {
	return l.count(func(k keeper) bool { return s.serves(l, k) }) >= s.need(l)
}

// reached returns the last position that enough of a list have on disk, and the last request that
// enough have echoed.
func (s *Self) reached(l list) (kept, echoed uint64) {
	keptBy, echoedBy := [3]uint64{s.history.Position}, [3]uint64{s.keepers.asked}
	rank := func(by *[3]uint64, value uint64) { by[1], by[2] = max(by[1], value), max(by[2], min(by[1], value)) }
	left := 0
	for _, k := range l {
		if s.givenUp(k) {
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
func (s *Self) count() {
	k := &s.keepers
	if !s.Admitted() {
		return
	}
	kept, echoed := s.reached(k.list)
	if k.before != nil {
		if keptBefore, echoedBefore := s.reached(k.before); keptBefore < k.changedAt {
			kept, echoed = keptBefore, min(echoed, echoedBefore)
		} else {
			kept = max(kept, k.changedAt-1)
			s.setLists(k.list, nil, 0)
			s.saveKeepers() // or a restart would need the old list again
			s.unsaved = true
		}
	}
	kept = s.shareMarks(kept)
	if k.echoed = max(k.echoed, echoed); kept > k.counted {
		k.counted, k.movedAt = kept, s.loop.Now()
		for _, p := range s.peers {
			p.ping = p.ping || p.hurries && p.Presence != Away
		}
	}
}

// hearKeeper takes a header's part in all this, for both directions.
func (s *Self) hearKeeper(p *Peer, h *wire.Header) {
	k, kept, echoed, wasAdmitted := &s.keepers, p.kept, p.echoed, p.admitted
	p.admitted = p.admitted || h.Flags&wire.FlagStarting == 0 // a node that stops sets the flag again
	if h.Kept > p.overruled.Position {
		p.kept = max(p.kept, h.Kept)
	}
	if p.counted = max(p.counted, h.Counted); h.Echoed <= k.asked && h.Echoed > s.boot>>1 {
		p.echoed = max(p.echoed, h.Echoed)
	}
	if p.kept != kept || p.echoed != echoed || p.admitted != wasAdmitted {
		s.endExposure(p)
		if s.count(); k.proposed != nil && s.Admitted() {
			s.review()
		}
	}

	if h.Asked > p.asked {
		p.asked, p.ping = h.Asked, true
	}
	if p.waits = h.Flags&wire.FlagKeep != 0; p.waits {
		s.keeping = s.keeping || p.unsaved
		p.ping = p.ping || p.durable == h.Sender // the answer may have been lost
	}
	if p.hurries = h.Flags&wire.FlagHurry != 0; p.hurries {
		p.ping = p.ping || p.toldCounted < k.counted
		s.Want()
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
			p.ping = p.ping || s.awaits(p)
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
func (s *Self) awaits(p *Peer) bool {
	k := &s.keepers
	if !p.listed || k.counted >= k.wanted || p.kept >= k.wanted || p.Presence == Away {
		return false
	}
	fewHaveRoom := func(l list) bool {
		return l.count(func(k keeper) bool { return s.serves(l, k) && k.Presence != Scarce }) < s.need(l)
	}
	return p.Presence != Scarce || fewHaveRoom(k.list) || fewHaveRoom(k.before)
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
		s.count()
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

// tickKeepers tells the keepers what they have not heard, or may have missed.
func (s *Self) tickKeepers() {
	k := &s.keepers
	if s.count(); s.suffices(k.list) && s.suffices(k.before) {
		k.enoughAt = s.loop.Now()
	}
	s.tickRefusals()
	k.short = s.loop.Since(k.enoughAt) > shortFor
	for _, p := range s.peers {
		behind := p.toldPosition < s.history.Position || k.echoed < k.asked && p.echoed < k.asked
		p.ping = p.ping || p.listed && p.Presence != Away && behind || s.awaits(p)
	}
}

// lacking returns the keepers that are away from a list of which too few are present.
func (s *Self) lacking() (away list) {
	for _, l := range []list{s.keepers.before, s.keepers.list} {
		for _, k := range l {
			if !s.suffices(l) && !s.serves(l, k) && !s.givenUp(k) && !slices.Contains(away, k) {
				away = append(away, k)
			}
		}
	}
	return away
}
