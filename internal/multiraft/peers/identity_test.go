package peers

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const admissionWait = 1500 * time.Millisecond

// restart boots b on a disk. The clock of a real boot would start at zero, so admission's wait is
// over for this one at once.
func (p *pair) restart(disk store) { p.b = p.boot("b", disk) }

func (p *pair) wantRetired() {
	p.t.Helper()
	if !p.b.Retiring() || p.a.Retiring() || p.a.other.View().Boot == p.b.boot() {
		p.t.Fatalf("a retires: %v, and b: %v; a sees %+v", p.a.Retiring(), p.b.Retiring(), p.a.other.view)
	}
}

func TestAdmissionWaitsForAnAnswerOrATimeout(t *testing.T) {
	for _, answers := range []bool{true, false} {
		p := &pair{t: t, loop: looptest.New(1)}
		p.carry = p.deliver
		p.a, p.b = p.boot("a", store{}), p.boot("b", store{})
		p.a.paused = !answers
		before := maps.Clone(p.b.disk)
		if p.b.promise(); !maps.EqualFunc(before, p.b.disk, slices.Equal) {
			t.Error("a node that is not admitted has left a trace")
		}
		if p.run(admissionWait - loop.Tick); p.b.Admitted() != answers {
			t.Errorf("answered %v, admitted %v", answers, p.b.Admitted())
		}
		if p.run(loop.Tick); !p.b.Admitted() {
			t.Error("it waits for ever")
		}
	}
}

func TestRestartKeepsTheIdentity(t *testing.T) {
	p := newPair(t)
	was := p.a.other.View().Boot
	p.restart(p.b.disk)
	p.work()
	if p.wantUp(); len(p.a.other.Incarnations()) != 1 || p.a.other.View().Boot == was {
		t.Errorf("incarnations %v, %+v", p.a.other.Incarnations(), p.a.other.View())
	}
}

// The witness may have restarted too, and the old copy may have synced its way past where the real
// disk stood before any objection reaches it.
func TestRolledBackDiskRetires(t *testing.T) {
	for _, witnessAway := range []bool{false, true} {
		p := newPair(t)
		backup := maps.Clone(p.b.disk)
		p.work()
		p.restart(backup)
		if p.a.paused = witnessAway; witnessAway {
			for range 3 {
				p.work()
			}
			p.a = p.boot("a", p.a.disk)
		}
		p.run(time.Second)
		p.wantRetired()
	}
}

func TestUnheardObjectionDoesNotLetTheEvidenceBeOverwritten(t *testing.T) {
	p := newPair(t)
	backup, real := maps.Clone(p.b.disk), p.b.disk
	p.work()
	p.restart(backup)
	p.loseFrom("a")
	for range 3 {
		p.work()
	}
	p.carry = p.deliver
	p.run(time.Second)
	p.wantRetired()
	p.restart(real)
	p.work()
	p.wantUp()
}

func TestRealDiskComesBackAfterAnEmptyOne(t *testing.T) {
	p := newPair(t)
	real, first := p.b.disk, p.b.Incarnation()
	p.restart(store{})
	p.work()
	second := p.b.Incarnation()
	if p.wantUp(); !p.a.other.Displaced(first) || p.a.other.Displaced(second) {
		t.Error("the empty disk has not displaced the real one")
	}
	p.restart(real)
	p.work()
	if p.wantUp(); !slices.Equal(p.a.other.Incarnations(), []uint64{first, second}) {
		t.Errorf("incarnations %v", p.a.other.Incarnations())
	}
}

func TestEvidenceAboutAMemberOutlastsAnyNumberOfOtherDisks(t *testing.T) {
	p := newPair(t)
	p.a.Mention("b", p.b.Incarnation(), 1)
	backup := maps.Clone(p.b.disk)
	p.work()
	for range 20 {
		p.restart(store{})
		p.work()
	}
	p.restart(backup)
	p.run(time.Second)
	p.wantRetired()
}

func TestDisownedNodeRetiresAndMayReturnAsAnother(t *testing.T) {
	p := newPair(t)
	p.b.paused = true
	p.a.Disown("a", p.a.other.Peer, p.b.Incarnation())
	p.a.Silence(p.a.other)
	p.wantB(Down, "disowned")
	p.run(loop.Tick)
	p.a = p.boot("a", p.a.disk)
	p.restart(p.b.disk)
	p.run(time.Second)
	p.wantRetired()
	p.restart(store{})
	p.work()
	p.wantUp()
}

func TestObjectionOfADisownedNodeCountsForNothing(t *testing.T) {
	p := newPair(t)
	backup := maps.Clone(p.a.disk)
	p.work()
	p.a = p.boot("a", backup)
	p.a.Disown("a", p.a.other.Peer, p.b.Incarnation())
	p.loseFrom("a")
	if p.run(time.Second); p.a.Retiring() {
		t.Error("it has been listened to")
	}
}

func TestOldCopyCannotVouchWithALateFrame(t *testing.T) {
	p := newPair(t)
	late := p.loseFrom("a")
	p.run(pingEvery)
	p.carry = p.deliver
	backup := maps.Clone(p.b.disk)
	p.work()
	p.restart(backup)
	p.loseFrom("a")
	p.deliver((*late)[0])
	if p.work(); p.a.other.View().Boot == p.b.boot() {
		t.Error("it is listened to")
	}
}

func TestItemsOfAStartingNodeDoNotCount(t *testing.T) {
	p := newPair(t)
	p.a.flags = wire.FlagStarting
	p.a.other.Send(item(1, 0))
	if p.run(loop.Tick); len(p.b.received) > 0 {
		t.Error(p.b.received)
	}
}

func TestItemsReachOnlyTheIncarnationThatTheyWereMeantFor(t *testing.T) {
	for _, left := range []bool{true, false} {
		p := newPair(t)
		late := p.loseFrom("a")
		if p.restart(store{}); left {
			p.a.other.Send(wire.Item{Group: 1, Body: wire.Probe{}})
		}
		p.a.flush()
		p.carry = p.deliver
		p.b.flush()
		p.a.flush()
		if !left {
			// It is still in the outbox when the new incarnation is first believed.
			p.a.other.Send(wire.Item{Group: 1, Body: wire.Probe{}})
		}
		p.b.flush()
		p.work()
		for _, f := range *late {
			p.deliver(f)
		}
		// It would answer that the replica is absent, and so have a voter removed.
		if p.wantUp(); len(p.b.received) > 0 {
			t.Errorf("left in time %v: the new incarnation got %v", left, p.b.received)
		}
	}
}

// b moves among its disks, while frames are lost, repeated and overtaken, and some come minutes late.
func TestUnreliableNetworkNeitherRetiresTheInnocentNorAdmitsTheGuilty(t *testing.T) {
	for seed := range uint64(100) {
		p, rng := newPair(t), looptest.Rand(seed)
		var sent []frame
		p.carry = func(f frame) {
			if sent = append(sent, f); rng.IntN(3) > 0 {
				p.deliver(f)
			}
			if rng.IntN(3) == 0 {
				p.deliver(sent[rng.IntN(len(sent))])
			}
		}
		disks, backup := []store{p.b.disk, {}, {}}, maps.Clone(p.b.disk)
		for range 8 {
			if rng.IntN(4) == 0 {
				p.a = p.boot("a", p.a.disk)
			}
			p.restart(disks[rng.IntN(len(disks))])
			p.run(time.Duration(rng.IntN(20)) * loop.Tick)
			if p.b.promise(); p.a.Retiring() || p.b.Retiring() {
				t.Fatalf("seed %d: a node that forgot nothing has retired", seed)
			}
		}
		unreliable := p.carry
		p.carry = p.deliver
		p.restart(disks[0])
		p.work()
		p.wantUp()
		for _, f := range sent {
			if p.deliver(f); p.a.other.View().Boot != p.b.boot() || p.a.other.Incarnation() != p.b.Incarnation() {
				t.Fatalf("seed %d: a late frame has brought an earlier boot back", seed)
			}
		}
		p.carry = unreliable
		p.restart(backup)
		p.run(5 * time.Second)
		p.wantRetired()
	}
}

func TestANodeThatItsNextTickAdmitsIsNotWaiting(t *testing.T) {
	for _, copied := range []bool{false, true} {
		p := &pair{t: t, loop: looptest.New(1)}
		n := p.boot("a", store{})
		n.Mention("b", 1, 1)
		if copied {
			n.Distrust()
		}
		n.Self.Tick(false)
		if p.loop.Pass(admissionWait + loop.Tick); n.Admitted() || n.Waiting() {
			t.Errorf("before the tick: admitted %v, waiting %v", n.Admitted(), n.Waiting())
		}
		if n.Self.Tick(false); n.Admitted() == copied || n.Waiting() != copied {
			t.Errorf("copied %v: admitted %v, waiting %v", copied, n.Admitted(), n.Waiting())
		}
	}
}
