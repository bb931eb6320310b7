package multiraft

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// PeerState is what a node thinks of another. It guides routing and elections, never safety.
type PeerState uint8

const (
	// PeerUnknown is a node that is not watched, or has not been for long enough to tell.
	PeerUnknown PeerState = iota
	PeerUp
	// PeerDown is silent, deaf to this node, still starting, or stuck on its disk.
	PeerDown
)

const (
	pingEvery = 150 * time.Millisecond
	// silentAfter allows for a ping and two TCP retransmissions.
	silentAfter = 750 * time.Millisecond
	// A busy node pings at every tick, and what waits for it piles up quickly.
	busySilentAfter = silentAfter - pingEvery
	// An idle node's pings are most of what it costs, so it leaves restPause more between them,
	// and says so.
	restPause = 250 * time.Millisecond
	// lateFrames is how long frames may trail the news that their link broke.
	lateFrames = 100 * time.Millisecond
)

type peer struct {
	name string

	// witnessed is its last standing that this node has seen, and saved the last one in the log.
	witnessed, saved witness.Standing
	// syncedAt is when witnessed last moved.
	syncedAt time.Duration
	// vouched is its memory of this node, found true. answered says that it has been asked.
	vouched  witness.Standing
	answered bool
	// challenged is the last of its boots that was asked at once to vouch for witnessed.
	challenged uint64

	// groups counts the mentions of it in local configurations; mate is set by Watch.
	groups int
	mate   bool
	// watchedSince is when it was last not watched, and askedAt when it last asked for pings.
	watchedSince, askedAt time.Duration

	// heard says that a frame came at heardAt, with these two, and the link has not broken since.
	heard   bool
	heardAt time.Duration
	flags   wire.Flags
	usage   wire.Usage
	// mutedUntil keeps the last frames of a dead process from bringing it back to life.
	mutedUntil time.Duration
	// view is the verdict that the groups have last been told.
	view peerView
	// viewSince is when it last came into reach or went out of it.
	viewSince time.Duration
	state     PeerState

	supplier supplier

	// out holds this round's items for it. pingNow sends a frame even if there are none.
	out     []byte
	pingNow bool
}

type peerView struct {
	boot uint64
	// reachable peers are sent messages. healthy ones are also fit to lead.
	reachable, healthy bool
	full, jammed       bool
}

type peerTable struct {
	byName   map[string]*peer
	list     []*peer
	nextPing time.Duration
	// states is replaced, never changed, so that it can be read off the loop.
	states atomic.Pointer[map[string]PeerState]
}

// excuse keeps a pause of this node from counting as the silence of all others.
func (t *peerTable) excuse(pause time.Duration) {
	for _, p := range t.list {
		p.heardAt += pause
	}
}

func (e *Engine) peer(node string) *peer {
	p := e.peers.byName[node]
	if p == nil {
		p = &peer{name: node, watchedSince: e.now, askedAt: -time.Hour, pingNow: true}
		e.peers.byName[node] = p
		e.peers.list = append(e.peers.list, p)
	}
	return p
}

// Peer returns a node's state. It may be called off the loop.
func (e *Engine) Peer(node string) PeerState {
	if node == e.name {
		return PeerUp
	}
	return (*e.peers.states.Load())[node]
}

// PeersUp returns the watched nodes that are up, in no order. It may be called off the loop.
func (e *Engine) PeersUp() (nodes []string) {
	for node, state := range *e.peers.states.Load() {
		if state == PeerUp {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Watch names the nodes to exchange pings with, besides those that share a group with this one.
func (e *Engine) Watch(nodes []string) {
	for _, node := range nodes {
		if node != e.name {
			e.peer(node)
		}
	}
	for _, p := range e.peers.list {
		p.mate = slices.Contains(nodes, p.name)
	}
}

// LinkBroke reports that frames to or from a node may have been lost. This is how the death of a
// process is noticed long before its silence would be.
func (e *Engine) LinkBroke(node string) {
	if p := e.peers.byName[node]; p != nil {
		p.heard, p.mutedUntil = false, e.now+lateFrames
		e.judge(p)
	}
}

func (p *peer) watched() bool { return p.groups > 0 || p.mate }

// holds reports whether the peer is still the node that was given a replica.
func (p *peer) holds(m Member) bool { return p.witnessed.Incarnation == m.Incarnation }

// hear takes a frame's header and reports whether its items count.
func (e *Engine) hear(p *peer, h wire.Header) bool {
	if h.Flags&wire.FlagWatching != 0 {
		p.askedAt = e.now
	}
	before := p.witnessed
	trusted := e.witness(p, h)
	if p.witnessed != before {
		p.syncedAt = e.now
	}
	e.admit()
	if !trusted {
		return false
	}
	if e.now >= p.mutedUntil || p.view.boot != h.Sender.Boot {
		p.pingNow = p.pingNow || !p.heard || p.view.boot != h.Sender.Boot
		if h.Flags&^p.flags&wire.FlagSlow != 0 {
			e.writer.open.aboutGroups = true // a sync shows whether this disk does any better
		}
		p.heard, p.heardAt, p.flags, p.usage = true, e.now, h.Flags, h.Usage
		e.judge(p)
	}
	return h.Flags&wire.FlagStarting == 0
}

func (e *Engine) tickPeers() {
	e.admit()
	ping := e.now >= e.peers.nextPing
	if ping {
		e.peers.nextPing = e.now + e.pingPause()
	}
	for _, p := range e.peers.list {
		if !p.watched() {
			p.watchedSince = e.now
		}
		patience := p.patience()
		p.heard = p.heard && e.now-p.heardAt < patience
		p.pingNow = p.pingNow || ping && (p.watched() || e.now-p.askedAt < patience)
		e.judge(p)
	}
}

func (e *Engine) pingPause() time.Duration {
	switch {
	case e.Busy():
		return tick
	case e.serving() && len(e.awake.groups)+len(e.dirty.groups)+len(e.backlog) == 0:
		return pingEvery + restPause
	}
	return pingEvery
}

func (p *peer) patience() time.Duration {
	if p.flags&wire.FlagBusy != 0 {
		return busySilentAfter
	}
	return silentAfter + restPause*time.Duration(bit(p.flags&wire.FlagResting != 0))
}

// suspect takes another node's word that a peer is silent, if this one was about to say the same.
// Otherwise the first to notice would be turned down, and have to campaign again.
func (e *Engine) suspect(p *peer) {
	if p != nil && e.now-p.heardAt >= p.patience()-tick {
		p.heard = false
		e.judge(p)
	}
}

// judge forms a view of the peer, and has the groups act on a change.
func (e *Engine) judge(p *peer) {
	was, view := p.view, peerView{boot: p.witnessed.Boot, full: p.flags&wire.FlagFull != 0}
	view.reachable = p.heard && p.flags&(wire.FlagHearsYou|wire.FlagStarting) == wire.FlagHearsYou
	view.jammed = p.flags&wire.FlagJammed != 0
	view.healthy = view.reachable && (p.flags&wire.FlagStalled == 0 || e.shaky())
	if p.view = view; view.reachable != was.reachable {
		p.viewSince = e.now
	}
	if view != was && p.groups > 0 {
		e.counters.changes++
		e.all.each(func(g *group) { e.peerChanged(g, p, was) })
	}

	state := PeerUnknown
	switch {
	case !p.watched():
	case view.healthy:
		state = PeerUp
	case p.state != PeerUnknown || e.now-p.watchedSince > silentAfter:
		state = PeerDown
	}
	if state != p.state {
		e.publish(p, state)
	}
}

func (e *Engine) publish(p *peer, state PeerState) {
	if state == PeerDown || p.state == PeerDown && state == PeerUp {
		e.logger.Info("a peer's state changed", "peer", p.name, "up", state == PeerUp)
	}
	p.state = state
	states := maps.Clone(*e.peers.states.Load())
	states[p.name] = state
	e.peers.states.Store(&states)
	for _, events := range e.events {
		if events.Peer != nil && state != PeerUnknown {
			events.Peer(p.name, state == PeerUp)
		}
	}
}

// cellBusy reports whether this node or a peer serves enough writes to be worth sparing.
func (e *Engine) cellBusy() bool {
	return e.Busy() || slices.ContainsFunc(e.peers.list, func(p *peer) bool {
		return p.heard && p.flags&wire.FlagBusy != 0
	})
}

// send queues a message for another replica of g. One for a node out of reach is dropped.
func (e *Engine) send(g *group, to uint64, body wire.Body) {
	if p := g.peerOf(to); p != nil {
		p.send(wire.Item{Group: g.id, From: g.replica, To: to, Body: body})
	}
}

func (e *Engine) reply(p *peer, to wire.Item, body wire.Body) {
	p.send(wire.Item{Group: to.Group, From: to.To, To: to.From, Body: body})
}

func (p *peer) send(it wire.Item) {
	if p.view.reachable {
		p.out = it.Append(p.out)
	}
}

func (e *Engine) ownFlags() wire.Flags {
	return wire.FlagStarting.If(!e.serving()) |
		e.diskFlags() |
		wire.FlagLeaving.If(e.leaving) |
		wire.FlagResting.If(e.peers.nextPing-e.now > pingEvery) |
		wire.FlagBusy.If(e.Busy())
}

func (e *Engine) sendFrames() {
	const keptBuffer = 4 << 20
	own := e.ownFlags()
	for _, p := range e.peers.list {
		if e.self.retiring || len(p.out) == 0 && !p.pingNow {
			continue
		}
		h := wire.Header{
			Flags: own, Sender: e.self.Standing, Remembered: p.witnessed, Vouched: p.vouched,
			Usage: e.counters.usage,
		}
		h.Flags |= wire.FlagHearsYou.If(p.heard) | wire.FlagWatching.If(p.watched())
		e.scratch = h.Append(e.scratch[:0])
		e.env.Send(p.name, e.scratch, p.out)
		p.out, p.pingNow = p.out[:0], false
		if cap(p.out) > keptBuffer {
			p.out = nil
		}
	}
}
