package peers

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

func item(number, size int) wire.Item {
	return wire.Item{Group: uint64(number), Body: wire.FilePiece{Data: make([]byte, size)}}
}

func TestFramesAreBoundedAndKeepTheOrder(t *testing.T) {
	p := newPair(t)
	frames := 0
	p.carry = func(f frame) {
		if frames++; len(f.Items) == 0 || f.size > maxFrame && len(f.Items) > 1 {
			t.Errorf("a frame has %d items in %d bytes", len(f.Items), f.size)
		}
		p.deliver(f)
	}
	sizes := []int{3 * maxFrame, 400, 400, 400, 0, 3 * maxFrame, 0, 0}
	for i, size := range sizes {
		p.a.other.Send(item(i, size))
	}
	if p.a.flush(); frames != 5 || len(p.b.received) != len(sizes) {
		t.Fatalf("%d items in %d frames", len(p.b.received), frames)
	}
	for i, it := range p.b.received {
		if it.Group != uint64(i) {
			t.Errorf("item %d came as number %d", it.Group, i)
		}
	}
}

func TestBudgetCountsWhatHasLeftUntilTheNextTick(t *testing.T) {
	p := newPair(t)
	for range 2 {
		n := 0
		for ; p.a.other.HasRoom() && n < 100; n++ {
			if p.a.other.Send(item(n, maxFrame)); n%3 == 0 {
				p.a.flush()
			}
		}
		if p.a.flush(); n != framesPerTick {
			t.Errorf("room for %d frames", n)
		}
		p.run(loop.Tick)
	}
}

func TestNothingIsKeptForAPeerOutOfReach(t *testing.T) {
	p := newPair(t)
	p.a.LinkBroke("b")
	p.a.other.Send(item(1, 0))
	if p.work(); len(p.b.received) > 0 {
		t.Error(p.b.received)
	}
}

func TestRetiringNodeSendsNothing(t *testing.T) {
	p := newPair(t)
	sent := p.loseFrom("a")
	p.a.other.Send(item(1, 0))
	p.a.Retire()
	if p.run(pingEvery); len(*sent) > 0 {
		t.Error(*sent)
	}
}

// The table never forgets a peer, though it may have been removed for good.
func TestPeerOutOfReachKeepsNoBuffer(t *testing.T) {
	p := newPair(t)
	p.a.other.Send(item(1, maxFrame/2))
	p.a.flush()
	p.a.other.Send(item(2, 0))
	p.loseFrom("b")
	p.a.LinkBroke("b")
	if p.run(time.Second); cap(p.a.other.items) > 0 {
		t.Errorf("it keeps %d bytes", cap(p.a.other.items))
	}
}
