package peers

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/identity"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const maxFrame = 1000

// store is a node's disk. A clone is a backup.
type store map[string][]byte

func (s store) Meta(key string) []byte           { return s[key] }
func (s store) MetaKeys() []string               { return slices.Sorted(maps.Keys(s)) }
func (s store) SetMeta(key string, value []byte) { s[key] = value }

// pair is two nodes, a and b, that share a group.
type pair struct {
	t    *testing.T
	loop *looptest.Loop
	a, b *node
	// first has the incarnation of each that the group counts on.
	first map[string]uint64
	// founder is a, until it has been told that of b.
	founder *node
	// carry takes each frame that is sent. By default it delivers it.
	carry func(frame)
}

type frame struct {
	from *node
	*wire.Frame
	size int
}

// node is one boot of a node.
type node struct {
	*Table
	*identity.Self
	pair  *pair
	name  string
	disk  store
	other *Peer

	flags            wire.Flags
	usage            wire.Usage
	activity         Activity
	unstable, paused bool
	faltered         int
	outgoing         []frame
	received         []wire.Item
}

func (n *node) Activity() Activity        { return n.activity }
func (n *node) DiskUnstable() bool        { return n.unstable }
func (n *node) PeerSlowed()               {}
func (n *node) ViewChanged(*Peer, View)   {}
func (n *node) StateChanged(string, bool) {}

func (n *node) Send(_ string, parts ...[]byte) {
	decoded, err := wire.Decode(slices.Concat(parts...))
	if err != nil {
		n.pair.t.Fatal(err)
	}
	n.outgoing = append(n.outgoing, frame{n, decoded, len(slices.Concat(parts[1:]...))})
}

// promise syncs something that the node must not forget.
func (n *node) promise() {
	n.BeforeSeal(true)
	n.AfterSync()
}

// boot returns the number that it has drawn.
func (n *node) boot() uint64 { return n.Header(n.other.Peer, 0).Boot }

func (n *node) flush() {
	n.Flush(n.flags|wire.FlagStarting.If(!n.Admitted()), n.usage)
	outgoing := n.outgoing
	n.outgoing = nil
	for _, f := range outgoing {
		n.pair.carry(f)
	}
}

// newPair returns two nodes that are up, and have each seen the other promise something.
func newPair(t *testing.T) *pair {
	p := &pair{t: t, loop: looptest.New(1)}
	p.carry = p.deliver
	p.a, p.b = p.boot("a", store{}), p.boot("b", store{})
	p.work()
	p.wantUp()
	return p
}

func (p *pair) boot(name string, disk store) *node {
	n := &node{pair: p, name: name, disk: disk, activity: Working}
	n.Self = identity.New(p.loop.Loop, func(error) { n.Retire() })
	n.Table = NewTable(p.loop.Loop, n.Self, n, maxFrame)
	if err := n.Boot(disk, nil); err != nil {
		p.t.Fatal(err)
	}
	other := map[string]string{"a": "b", "b": "a"}[name]
	n.other = n.Get(other)
	if p.first == nil {
		p.first = map[string]uint64{}
	}
	p.first[name] = cmp.Or(p.first[name], n.Incarnation())
	n.Mention(other, p.first[other], 1)
	if name == "a" && p.first["b"] == 0 {
		p.founder = n
	} else if p.founder != nil {
		p.founder.other.Mention(p.first["b"], 1)
		p.founder = nil
	}
	return n
}

func (p *pair) deliver(f frame) {
	to := map[string]*node{"a": p.b, "b": p.a}[f.from.name]
	if to.paused {
		return
	}
	if !to.Table.Hear(to.other, &f.Header) {
		return
	}
	if to.Asked(to.other.Peer, &f.Header) {
		to.other.Tell(wire.Item{Body: wire.Answer{Boot: f.Header.Boot}})
	}
	for _, it := range f.Items {
		if answer, ok := it.Body.(wire.Answer); ok {
			to.Answered(to.other.Peer, answer)
		} else if f.Header.Flags&wire.FlagStarting == 0 {
			to.received = append(to.received, it)
		}
	}
}

// loseFrom loses the frames of one node, and returns where it keeps them.
func (p *pair) loseFrom(name string) *[]frame {
	var lost []frame
	p.carry = func(f frame) {
		if f.from.name == name {
			lost = append(lost, f)
		} else {
			p.deliver(f)
		}
	}
	return &lost
}

func (p *pair) run(d time.Duration) {
	for ; d > 0; d -= loop.Tick {
		p.loop.Pass(loop.Tick)
		for _, n := range []*node{p.a, p.b} {
			if !n.paused {
				n.Table.Tick()
				n.Self.Tick(false)
				n.BeforeSeal(false)
				n.AfterSync()
				n.flush()
			}
		}
	}
}

// work lets the nodes meet, promise something and hear of that.
func (p *pair) work() {
	p.run(time.Second)
	p.a.promise()
	p.b.promise()
	p.run(time.Second)
}

func (p *pair) wantUp() {
	p.t.Helper()
	for _, n := range []*node{p.a, p.b} {
		if !n.Admitted() || n.State(n.other.Name()) != Up {
			p.t.Fatalf("%s is admitted: %v, and sees %+v", n.name, n.Admitted(), n.other.view)
		}
	}
}

// wantB checks what a thinks of b.
func (p *pair) wantB(state State, when string) {
	p.t.Helper()
	if got := p.a.State("b"); got != state {
		p.t.Fatalf("%s: state %d, want %d", when, got, state)
	}
}

func TestSilenceIsNoticedAsSoonAsPingsAllow(t *testing.T) {
	for activity, flags := range []wire.Flags{Resting: 0, Working: 0, Busy: wire.FlagBusy} {
		p := newPair(t)
		p.b.activity, p.b.flags = Activity(activity), flags
		for range 100 {
			p.run(loop.Tick)
			p.wantUp()
		}
		p.b.paused = true
		patience := []time.Duration{silentAfter + restPause, silentAfter, busySilentAfter}[activity]
		p.run(patience - p.loop.Since(p.a.other.heardAt) - loop.Tick)
		p.wantB(Up, "just before its time is up")
		p.run(loop.Tick)
		p.wantB(Down, "silent")
		p.b.paused = false
		p.run(time.Second)
		p.wantUp()
	}
}

func TestOnlyAStallMakesANodeMorePatient(t *testing.T) {
	const stall = busySilentAfter + 4*loop.Tick
	for name, c := range map[string]struct {
		silence, since time.Duration
		broke          bool
		next           State
	}{
		"a stall":          {silence: stall, since: time.Second, next: Up},
		"a stall long ago": {silence: stall, since: 30 * time.Second, next: Down},
		"a broken link":    {silence: stall, since: time.Second, broke: true, next: Down},
		"an outage":        {silence: 2 * maxStall, since: time.Second, next: Down},
	} {
		p := newPair(t)
		p.b.activity, p.b.flags = Busy, wire.FlagBusy
		p.run(time.Second)
		if p.b.paused = true; c.broke {
			p.a.LinkBroke("b")
		}
		p.run(c.silence)
		p.wantB(Down, name)
		p.b.paused = false
		p.run(c.since)
		p.wantUp()
		p.b.paused = true
		p.run(stall)
		p.wantB(c.next, "silent again after "+name)
		p.run(2 * maxStall)
		p.wantB(Down, "silent for long after "+name)
	}
}

func TestPeerThatCannotHearIsDown(t *testing.T) {
	p := newPair(t)
	p.loseFrom("a")
	p.run(silentAfter + 2*pingEvery)
	p.wantB(Down, "deaf")
}

func TestLastFramesOfADeadProcessDoNotReviveIt(t *testing.T) {
	p := newPair(t)
	late := p.loseFrom("b")
	p.run(pingEvery)
	p.a.LinkBroke("b")
	p.wantB(Down, "its link broke")
	p.deliver((*late)[0])
	p.wantB(Down, "after a late frame")
}

func TestOwnPauseIsNotTheSilenceOfOthers(t *testing.T) {
	p := newPair(t)
	p.a.Excuse(p.loop.Now() + time.Minute)
	p.loop.Pass(time.Minute)
	p.a.Table.Tick()
	p.wantB(Up, "after a pause")
}

func TestStalledDiskIsJudgedOnlyFromASoundOne(t *testing.T) {
	p := newPair(t)
	p.b.flags = wire.FlagStalled
	p.run(pingEvery)
	p.wantB(Down, "stalled")
	if !p.a.other.View().Reachable || !p.a.AnyAway() {
		t.Error("a stalled peer is away, but is still sent messages")
	}
	p.a.unstable = true
	p.run(loop.Tick)
	p.wantB(Up, "both in trouble")
}

func TestAFailedDiskSetsNobodysShareOfWrites(t *testing.T) {
	p := newPair(t)
	p.b.usage = wire.Usage{Calls: 100, Excess: 700}
	for _, c := range []struct {
		flags    wire.Flags
		unstable bool
		want     uint64
	}{
		{0, false, 700}, {wire.FlagSlow, false, 0}, {wire.FlagSlow, true, 700},
		{wire.FlagLogFull, true, 0}, {wire.FlagFull, false, 0}, {wire.FlagStalled, false, 0},
	} {
		p.b.flags, p.a.unstable = c.flags, c.unstable
		if p.run(2 * pingEvery); p.a.Excess(100) != c.want {
			t.Errorf("%+v: the excess is %d", c, p.a.Excess(100))
		}
	}
	p.b.flags = 0
	if p.run(2 * pingEvery); p.a.Excess(3000) != 0 {
		t.Error("a node that leads next to nothing holds back the others")
	}
}

func TestSuspicionOnlyHastensAVerdict(t *testing.T) {
	p := newPair(t)
	p.a.Suspect(p.a.other)
	p.wantB(Up, "just heard")
	p.b.paused = true
	p.run(silentAfter - p.loop.Since(p.a.other.heardAt) - loop.Tick)
	p.a.Suspect(p.a.other)
	p.wantB(Down, "nearly silent")
}

func TestUnwatchedPeerHasNoStateButGetsThePingsThatItWants(t *testing.T) {
	p := newPair(t)
	p.a.Mention("b", p.b.Incarnation(), -1)
	p.run(5 * time.Second)
	p.wantB(Unknown, "not watched")
	if p.b.State("a") != Up {
		t.Error("b watches a, and does not see it")
	}
	p.a.Watch([]string{"b"})
	p.run(loop.Tick)
	p.wantUp()
}
