package peers

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A starting node is admitted once every disk that shares a group with it has answered. But one may
// be dead for good, so unless the node is strict it goes on without the silent ones if those that
// answer would have noticed a rollback. That takes two things:
//
//  1. One of them was in touch with it up to the end of its log. Had the node run on from there, that
//     one would have seen it, because a node's standing moves even while it is idle.
//  2. If this disk has been started before, one of them saw that. So they must be more than half of
//     its peers, or half and among them all that were in touch at the end. One peer of two will do if
//     it has not gone on with the other since this node left, which only one of them can say.
//
// What is left is a disk from the very moment at which the node lost touch with those that answer.
// Nothing can tell that from a power loss at that moment, which the silent ones did not survive.

const (
	// admissionWait is the least that a starting node waits for peers that do not answer.
	admissionWait = 1500 * time.Millisecond
	// awayAfter is how far apart nodes may be seen to fail, and still have failed together.
	awayAfter = 500 * time.Millisecond
	// missedFor is longer than a replica's pause between two campaigns.
	missedFor = 5 * time.Second

	metaPresence = "presence"
)

// Disk is one incarnation of another node.
type Disk struct {
	Node        string
	Incarnation uint64
}

// admission is what decides whether this node may speak for its replicas.
type admission struct {
	// strict says that no silent disk is given up on.
	strict bool
	// unvouched says that the disk is known to be a copy, and nobody has vouched for it yet.
	unvouched bool
	// still says that the standing does not move while the node is idle.
	still bool
	// scarce says that the log has no room for each step of the peers' standings.
	scarce bool
	// overdue says that the node has been considered for admission since admissionWait ran out.
	overdue    bool
	removed    []string
	admittedAt time.Duration
}

// presence is what the log says of a peer's comings and goings. It changes only while this node
// serves.
type presence struct {
	// watcher is the incarnation that sees this node's standing move, or zero if the peer is away.
	watcher uint64
	// served is the one that served last, or zero once this node has gone on with others.
	served uint64
}

// testimony is what a peer has done for this boot's admission.
type testimony struct {
	// answeredAs are the incarnations that have answered. One disk's answer says nothing for another.
	answeredAs []uint64
	// retired have run on the same directories before, and are gone for good. Those in spokenFor left
	// behind what they had seen, which is no objection. The others may have lost it with their logs.
	retired, spokenFor []uint64
	// sawEnd is the incarnation that was its watcher when the log ended, before this boot.
	sawEnd uint64
	// dispensable says that the node would have been admitted without them, or that an operator has
	// let it go on so.
	dispensable bool
	// excused are those for which an operator has ended a wait, and which have not been back since.
	excused []uint64
	// missed is one for which some replica has had to wait since the admission, last at missedAt.
	missed   uint64
	missedAt time.Duration
	// Until overdueUntil, some such wait has been so long that it counts even if the disk is in touch.
	overdueUntil time.Duration
	// tellAt is when it may next be told where this node's logs end.
	tellAt    time.Duration
	inTouchAt time.Duration
}

// inTouch reports whether the peer can record what this node says. Another disk in the place of one
// that holds replicas does not count.
func (p *Peer) inTouch() bool {
	return p.heard && p.Says(wire.FlagHearsYou) && !p.Says(wire.FlagStalled) && !p.replaced()
}

func (p *Peer) replaced() bool { return len(p.replicas) > 0 && p.replicas[p.Incarnation()] == 0 }

// Met reports whether one of the peer's disks has heard this boot, and had no objection.
func (p *Peer) Met(incarnation uint64) bool { return slices.Contains(p.answeredAs, incarnation) }

// RetiredUnmet reports whether the peer gave an incarnation up before this boot had met it.
func (p *Peer) RetiredUnmet(incarnation uint64) bool {
	return slices.Contains(p.retired, incarnation) && !p.Met(incarnation)
}

func (t *Table) loadPresence() error {
	d := codec.NewDecoder(t.self.store.Meta(metaPresence))
	for len(d.Rest()) > 0 {
		p := t.Get(d.Text())
		p.presence = presence{d.Uint(), d.Uint()}
		p.sawEnd = p.watcher
	}
	return d.Err()
}

// notePresence puts it in the open batch if some peer has come or gone.
func (t *Table) notePresence() {
	if t.self.phase != admitted || t.loop.Draining() {
		return
	}
	var accompaniedAt time.Duration
	for _, p := range t.list {
		if p.inTouch() && p.view.Reachable {
			accompaniedAt = max(accompaniedAt, p.heardAt)
		}
	}
	changed := false
	for _, p := range t.list {
		now := p.presence
		switch {
		case p.inTouch():
			if now.watcher = p.Incarnation(); p.view.Reachable {
				now.served = now.watcher
			}
		case accompaniedAt >= p.inTouchAt+awayAfter:
			now = presence{}
		case t.loop.Since(p.inTouchAt) >= awayAfter:
			now.watcher = 0
		}
		if t.self.still || t.self.scarce || p.Says(wire.FlagScarce) {
			now.watcher = 0
		}
		p.presence, changed = now, changed || now != p.presence
	}
	if !changed {
		return
	}
	var b []byte
	for _, p := range t.list {
		if p.presence != (presence{}) {
			b = codec.AppendUints(codec.AppendBytes(b, p.name), p.watcher, p.served)
		}
	}
	t.self.store.SetMeta(metaPresence, b)
}

// SetStill says whether the node has stopped moving its standing while it is idle. Its peers then
// cannot tell how old a copy of its disk is.
func (t *Table) SetStill(still bool) { t.self.still = still }

// SetScarce says whether the log is too short of room to be written just for what the node has
// witnessed, unless that is a new boot. Its peers are told, and do not count on it as their watcher.
func (t *Table) SetScarce(scarce bool) {
	t.self.unsaved = t.self.unsaved || t.self.scarce && !scarce
	t.self.scarce = scarce
}

// BeStrict has the node wait for every disk that shares a group, for as long as that takes.
func (t *Table) BeStrict() { t.self.strict = true }

// Distrust reports that the disk is a copy. That makes this boot strict, and if the node has no
// peer to ask, it waits for an operator.
func (t *Table) Distrust() { t.self.strict, t.self.unvouched = true, true }

// Forgo names the nodes that have been removed from the cluster. None of them is waited for.
func (t *Table) Forgo(nodes []string) { t.self.removed = nodes }

// EndWait is an operator's word that this node's disk is its latest. It goes on without those that
// it is waiting for, and they may return as they are.
func (t *Table) EndWait() {
	disks := t.unanswered()
	if t.self.phase != starting {
		disks = t.Awaited()
	}
	for _, disk := range disks {
		p := t.byName[disk.Node]
		p.excused, p.dispensable, p.overdueUntil = append(p.excused, disk.Incarnation), true, 0
	}
	t.self.unvouched = false
	t.admit()
}

// Asks reports whether a frame is from a node that is due to be sent [wire.Ends], by [Peer.Tell].
func (t *Table) Asks(p *Peer, h wire.Header) bool {
	if h.Flags&wire.FlagAsking == 0 || !t.listensTo(p, h) || t.loop.Now() < p.tellAt {
		return false
	}
	p.tellAt = t.loop.Now() + lateFrames
	return true
}

// Answers takes a frame's [wire.Ends], and reports whether that is the peer's answer to this start.
// If so, the caller must act on it at once, for the node may now be admitted.
func (t *Table) Answers(p *Peer, h wire.Header, ends wire.Ends) bool {
	if ends.Boot != t.self.boot || !t.listensTo(p, h) || p.Met(p.Incarnation()) {
		return false
	}
	if ends.Former != 0 && !p.Disowned(ends.Former) {
		if !t.self.Knows(ends.FormerSaw) {
			t.node.Retire(fmt.Errorf("%s had seen it further on before it retired", p.name))
			return false
		}
		p.spokenFor = append(p.spokenFor, ends.Former)
	}
	p.answeredAs, p.retired = append(p.answeredAs, p.Incarnation()), append(p.retired, ends.Retired...)
	if t.self.phase != starting {
		return false
	}
	if p.vouched.Position > 0 {
		t.self.unvouched = false
	}
	t.admit()
	return true
}

// givenUp reports whether an operator has let the node go on without a disk.
func (t *Table) givenUp(p *Peer, incarnation uint64) bool {
	return slices.Contains(p.excused, incarnation) || p.Disowned(incarnation) ||
		slices.Contains(t.self.removed, p.name)
}

// witnesses returns the disks of a peer that may alone know how far this node had got.
func (t *Table) witnesses(p *Peer) []uint64 {
	disks := slices.Sorted(maps.Keys(p.replicas))
	if len(disks) == 0 && t.self.soleVoter && p.Incarnation() != 0 && (p.watched() || p.sawEnd != 0) {
		disks = append(disks, p.Incarnation())
	}
	return slices.DeleteFunc(disks, func(incarnation uint64) bool { return t.givenUp(p, incarnation) })
}

// unanswered returns those that have yet to have their say. Unless the node is strict, one in whose
// place another has answered is taken for destroyed, and an answer lasts only while the peer is
// heard: a later start may rely on it to have seen this one.
func (t *Table) unanswered() (disks []Disk) {
	for _, p := range t.list {
		for _, incarnation := range t.witnesses(p) {
			answered := p.heard && len(p.answeredAs) > 0
			if t.self.strict {
				answered = p.Met(incarnation) || slices.Contains(p.spokenFor, incarnation)
			}
			if !answered {
				disks = append(disks, Disk{p.name, incarnation})
			}
		}
	}
	return disks
}

// vouchedFor reports whether the peers that are in touch, apart from one, can stand in for the rest.
func (t *Table) vouchedFor(without *Peer) bool {
	var known, present, watchers, watchersPresent int
	var last bool
	for _, p := range t.list {
		watcher := p.sawEnd != 0 && !t.givenUp(p, p.sawEnd)
		if !watcher && len(t.witnesses(p)) == 0 || p.heard && p.replaced() {
			continue
		}
		if known++; watcher {
			watchers++
		}
		if p != without && p.inTouch() && p.Met(p.Incarnation()) {
			if present++; p.sawEnd == p.Incarnation() {
				watchersPresent++
			}
			last = !p.Says(wire.FlagOutlived) && !t.Admitted() // it stops saying so once this one serves
		}
	}
	switch {
	case t.self.strict || watchersPresent == 0:
		return false
	case 2*present != known:
		return 2*present > known
	case known == 2:
		return last
	}
	return watchersPresent == watchers
}

// admit lets the node speak for its replicas, if the time has come.
func (t *Table) admit() {
	t.self.overdue = t.loop.Now() > admissionWait
	if t.self.phase != starting || t.self.unvouched {
		return
	}
	silent := func(p *Peer) bool { return (p.groups > 0 || t.self.soleVoter) && len(p.answeredAs) == 0 }
	complete := len(t.unanswered()) == 0
	if t.loop.Now() < admissionWait && (!complete || slices.ContainsFunc(t.list, silent)) ||
		!complete && !t.vouchedFor(nil) {
		return
	}
	for _, p := range t.list {
		if len(p.answeredAs) > 0 {
			p.dispensable, p.inTouchAt = p.dispensable || t.vouchedFor(p), t.loop.Now()
		}
	}
	t.self.phase, t.self.admittedAt = admitted, t.loop.Now()
	t.PingSoon()
}

// away reports whether a disk takes no part in its groups, and is not just about to.
func (t *Table) away(p *Peer, incarnation uint64) bool {
	return !p.inTouch() || p.Incarnation() != incarnation ||
		p.Says(wire.FlagStarting) && t.loop.Since(t.self.admittedAt) >= admissionWait
}

// spares reports whether the node may do without a disk that answered it. That is so if the disk is
// away now, and the others would have let the node start without it, then or now.
func (t *Table) spares(p *Peer, incarnation uint64) bool {
	destroyed := slices.Contains(p.spokenFor, incarnation) ||
		!t.self.strict && (p.Displaced(incarnation) || slices.Contains(p.retired, incarnation))
	return t.givenUp(p, incarnation) ||
		t.away(p, incarnation) && (destroyed || p.dispensable || t.vouchedFor(p))
}

// Needs reports whether a replica must wait for a disk which had entries that it lacks. It has
// waited for so long already.
func (t *Table) Needs(p *Peer, incarnation uint64, waited time.Duration) bool {
	if t.spares(p, incarnation) {
		return false
	}
	if p.missed, p.missedAt = incarnation, t.loop.Now(); waited >= missedFor {
		p.overdueUntil = t.loop.Now() + missedFor
	}
	return true
}

// Misses reports whether a replica must wait for an operator, since a disk has lost entries that it
// lacks. Unless the node is strict it goes on, as it would had all of that disk been destroyed.
func (t *Table) Misses(p *Peer, incarnation uint64) bool {
	return t.self.strict && !t.givenUp(p, incarnation)
}

// JustAdmitted reports whether the node has served for less than some time.
func (t *Table) JustAdmitted(within time.Duration) bool {
	return t.Admitted() && t.loop.Since(t.self.admittedAt) < within
}

// Waiting reports whether the node's start is taking longer than one that needs no help. The time alone
// does not tell, since the next tick may admit it.
func (t *Table) Waiting() bool { return t.self.phase == starting && t.self.overdue }

// Awaited returns the disks for which the node or some of its replicas wait, and that are away or
// have kept them waiting for long.
func (t *Table) Awaited() (disks []Disk) {
	if t.Waiting() {
		return t.unanswered()
	}
	for _, p := range t.list {
		switch {
		case t.self.phase != admitted:
		case p.missed != 0 && t.loop.Since(p.missedAt) < missedFor &&
			(t.away(p, p.missed) || t.loop.Now() < p.overdueUntil) && !t.spares(p, p.missed):
			disks = append(disks, Disk{p.name, p.missed})
		case t.keepers.overdue(t.loop.Now()) && t.mayKeep(p):
			disks = append(disks, Disk{p.name, p.Incarnation()})
		}
	}
	return disks
}

// Starting returns the peers that run, but do not serve.
func (t *Table) Starting() (nodes []string) {
	for _, p := range t.list {
		if p.heard && p.Says(wire.FlagStarting) {
			nodes = append(nodes, p.name)
		}
	}
	return nodes
}
