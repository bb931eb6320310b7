package host

import (
	"errors"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/transport"
)

const (
	// pulseEvery is how often a busy node looks whether its round is long, and pings if it is.
	pulseEvery = 30 * time.Millisecond
	// A round that has taken maxPulsed may never end, and the peers had better go on without this node.
	maxPulsed = 750 * time.Millisecond
	// A busy engine pings all that watch it within pingedWithin.
	pingedWithin = 150 * time.Millisecond
	// A node that they have left takes about backWithin to mend its links, and to learn that it leads nothing.
	backWithin = time.Second
)

// A pulse keeps a busy node from falling silent during a long round, since its peers give it little time. It repeats
// the header of the last frame to each. That tells them nothing new, and any frame may arrive twice.
type pulse struct {
	links links
	timer *time.Timer

	mu   sync.Mutex
	last map[string]*sentHeader // by node
	// roundAt is when the last round ended, and busy what it said. set says that the timer is.
	roundAt   time.Time
	busy, set bool
	// backAt is when a busy node's rounds last went on, after they had stopped for maxPulsed.
	backAt time.Time
}

// links is what a pulse needs of a [transport.Transport].
type links interface {
	Send(node string, ch transport.Channel, parts ...[]byte) bool
	Flush()
}

type sentHeader struct {
	bytes []byte
	// after is the end of the round before the one that sent it.
	after time.Time
}

func (p *pulse) init(l links) {
	p.links, p.last = l, map[string]*sentHeader{}
	p.timer = time.AfterFunc(time.Hour, p.beat)
	p.timer.Stop()
}

// noteHeader must come before its frame is sent, so that no older header follows that.
func (p *pulse) noteHeader(node string, header []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent := p.last[node]
	if sent == nil {
		sent = new(sentHeader)
		p.last[node] = sent
	}
	sent.bytes, sent.after = append(sent.bytes[:0], header...), p.roundAt
}

// noteRound is called as one ends.
func (p *pulse) noteRound(busy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.stopped(now) {
		p.backAt = now
	}
	if p.roundAt, p.busy = now, busy; busy && !p.set {
		p.set = true
		p.timer.Reset(pulseEvery)
	}
}

// Quiet is the opposite of [multiraft.Engine.Busy], as of the last round. It does not wait for one.
func (h *Host) Quiet() bool {
	h.pulse.mu.Lock()
	defer h.pulse.mu.Unlock()
	return !h.pulse.busy
}

// stopped needs mu.
func (p *pulse) stopped(now time.Time) bool { return p.busy && now.Sub(p.roundAt) >= maxPulsed }

// left reports whether the peers have gone on without this node, and it has yet to catch up with that.
func (p *pulse) left() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stopped(time.Now()) || time.Since(p.backAt) < backWithin
}

// Unfit says why clients had better go to other nodes just now, or returns nil.
func (h *Host) Unfit() error {
	switch {
	case h.starvation.verdict.Load():
		return errors.New("this node gets little of its CPU")
	case h.starvation.newcomer.Load():
		return errors.New("this node has just started, and has no CPU to spare yet")
	case h.pulse.left():
		return errors.New("this node has just been standing still")
	}
	return nil
}

func (p *pulse) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	took := time.Since(p.roundAt)
	if p.set = p.busy && took < maxPulsed; !p.set {
		return
	}
	p.timer.Reset(pulseEvery)
	if took < pulseEvery {
		return
	}
	for node, sent := range p.last {
		if p.roundAt.Sub(sent.after) < pingedWithin+maxPulsed {
			p.links.Send(node, transport.Raft, sent.bytes)
		}
	}
	p.links.Flush()
}
