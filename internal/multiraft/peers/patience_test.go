package peers

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// busyPair returns one in which b has been busy for a time.
func busyPair(t *testing.T, d time.Duration) *pair {
	p := newPair(t)
	p.b.activity, p.b.flags = Busy, wire.FlagBusy
	p.run(d)
	return p
}

func (n *node) listen() { n.Listen(func(*Peer) { n.faltered++ }) }

// silence pauses b, and returns how long after its last frame a has found something. a has a round in each millisecond.
func (p *pair) silence(until func() bool) time.Duration {
	p.b.paused = true
	for last := p.a.other.heardAt; ; p.a.listen() {
		if until() || p.loop.Since(last) > time.Minute {
			return p.loop.Since(last)
		}
		p.loop.Pass(time.Millisecond)
	}
}

func TestPatienceWithABusyPeerIsLearned(t *testing.T) {
	const learned = 2 * learningTime
	for name, c := range map[string]struct{ busy, stall, since, want time.Duration }{
		"not yet":           {busy: time.Second, want: busySilentAfter},
		"a steady machine":  {busy: learned, want: leastBusySilence},
		"short stalls":      {learned, 100 * time.Millisecond, time.Minute, leastBusySilence},
		"a stall":           {learned, 150 * time.Millisecond, time.Minute, 300 * time.Millisecond},
		"a long stall":      {learned, time.Second, time.Minute, mostBusySilence},
		"a stall long ago":  {learned, time.Second, 2 * stallsKept, leastBusySilence},
		"an outage is none": {learned, 10 * time.Second, time.Second, leastBusySilence},
	} {
		p := busyPair(t, c.busy)
		p.b.paused = true
		p.run(c.stall - loop.Tick)
		p.b.paused = false
		p.run(c.since)
		if got := p.silence(func() bool { return p.a.State("b") == Down }); got != c.want {
			t.Errorf("%s: down after %v, want %v", name, got, c.want)
		}
	}
}

func TestFirstSignOfSilenceIsToldOnce(t *testing.T) {
	p := busyPair(t, time.Minute)
	if got := p.silence(func() bool { return p.a.faltered > 0 }); got != faltersAfter {
		t.Errorf("told after %v", got)
	}
	p.wantB(Up, "at the first sign")
	p.silence(func() bool { return p.a.State("b") == Down })
	p.b.paused = false
	if p.run(time.Second); p.a.faltered != 1 {
		t.Errorf("told %d times", p.a.faltered)
	}
	p.a.LinkBroke("b")
	if p.a.listen(); p.a.faltered != 2 {
		t.Error("a broken link is no sign")
	}
}

func TestOwnStallIsNeitherSilenceNorALesson(t *testing.T) {
	for _, stall := range []time.Duration{60 * time.Millisecond, leastBusySilence, time.Second} {
		p := busyPair(t, time.Minute)
		p.a.Excuse(p.loop.Now() + stall)
		p.loop.Pass(stall)
		p.a.listen()
		p.wantB(Up, "after a stall of its own")
		p.b.other.Ping()
		p.b.flush() // which has waited in the socket
		p.run(time.Second)
		if got := p.silence(func() bool { return p.a.State("b") == Down }); got != leastBusySilence {
			t.Errorf("after a stall of %v, down after %v", stall, got)
		}
	}
}

func TestANewLinkEndsTheDoubtAfterABreak(t *testing.T) {
	p := busyPair(t, time.Second)
	p.a.LinkBroke("b")
	p.a.LinkMade("b")
	p.run(loop.Tick)
	p.wantB(Up, "linked again")
	p.a.Refuse("b")
	p.a.LinkMade("b")
	p.run(time.Second)
	p.wantB(Down, "refused")
}

func TestAnOverloadedNodeIsPatient(t *testing.T) {
	for name, c := range map[string]struct {
		round   time.Duration
		samples int
		want    time.Duration
	}{
		"short rounds": {4 * time.Millisecond, 100, leastBusySilence},
		"a hitch":      {time.Second, 1, leastBusySilence},
		"an overload":  {50 * time.Millisecond, 100, mostStrained},
	} {
		p := busyPair(t, time.Minute)
		for range c.samples {
			p.loop.BeginRound()
			p.a.NoteWork(c.round)
		}
		if got := p.silence(func() bool { return p.a.State("b") == Down }); got != c.want {
			t.Errorf("%s: down after %v, want %v", name, got, c.want)
		}
	}
}

func TestSilencesDuringAnOverloadTeachNothing(t *testing.T) {
	p := busyPair(t, time.Minute)
	work := func(round time.Duration) {
		for range 100 {
			p.loop.BeginRound()
			p.a.NoteWork(round)
		}
	}
	work(longRound)
	p.b.paused = true
	p.run(leastBusySilence)
	p.b.paused = false
	p.run(10 * time.Second)
	work(0)
	if got := p.silence(func() bool { return p.a.State("b") == Down }); got != leastBusySilence {
		t.Errorf("down after %v", got)
	}
}
