// Package rate owns the arithmetic of things per second: a [Meter] that estimates a rate, and a
// [Pace] that limits one. Neither has a clock; both are told the time, which never goes back.
package rate

import (
	"math"
	"time"
)

const (
	// memory is the time in which a meter forgets all but 1/e.
	memory = 4 * time.Second
	// leastAge keeps a meter's first few events from passing for a high rate.
	leastAge = time.Second
	// decayEvery spares a busy meter from working its decay out at each event.
	decayEvery = 50 * time.Millisecond
)

// Meter estimates events per second over the last few seconds, or since its first if that is less.
type Meter struct {
	rate      float64
	at, since time.Duration
}

// Value returns the estimate.
func (m *Meter) Value(now time.Duration) float64 {
	if m.rate == 0 {
		return 0
	}
	// A young meter has filled only part of its memory. Without this a node that had just been given
	// leaders would seem to have room for more.
	return m.decayed(now) / (1 - decay(max(now-m.since, leastAge)))
}

func (m *Meter) decayed(now time.Duration) float64 { return m.rate * decay(now-m.at) }

func decay(d time.Duration) float64 { return math.Exp(-float64(d) / float64(memory)) }

// Add counts events.
func (m *Meter) Add(now time.Duration, events float64) {
	if m.rate == 0 {
		m.since = now
	}
	if now-m.at >= decayEvery {
		m.rate, m.at = m.decayed(now), now
	}
	m.rate += events / memory.Seconds()
}

const (
	// A pace doubles in paceRise, and halves in paceFall.
	paceRise, paceFall = 500 * time.Millisecond, 200 * time.Millisecond
	// paceBurst is how much unused time a pace can save up.
	paceBurst = 50 * time.Millisecond
)

// Bounds are the rates between which a [Pace] stays, in bytes a second.
type Bounds struct{ Least, Most float64 }

// Fixed returns those of a pace that never changes.
func Fixed(rate float64) Bounds { return Bounds{rate, rate} }

// AtLeast returns those of one that has no upper bound.
func AtLeast(rate float64) Bounds { return Bounds{rate, math.Inf(1)} }

// A Pace hands out bytes. Work may start while there is credit, and is paid for once its size is
// known.
type Pace struct {
	rate   float64
	credit int64
	at     time.Duration
}

// Earn adds credit for the time since the last call. The rate falls unless there is something to spare, and then
// rises only while work is in debt. So it is never far above what the work has been seen to take.
func (p *Pace) Earn(now time.Duration, b Bounds, spare bool) {
	elapsed := min(now-p.at, time.Second).Seconds()
	switch {
	case !spare:
		p.rate /= math.Exp2(elapsed / paceFall.Seconds())
	case !p.HasCredit():
		p.rate *= math.Exp2(min(elapsed, paceBurst.Seconds()) / paceRise.Seconds())
	}
	p.rate = max(min(p.rate, b.Most), b.Least)
	p.credit, p.at = min(p.credit+int64(p.rate*elapsed), p.burst()), now
}

func (p *Pace) burst() int64 { return 1 + int64(p.rate*paceBurst.Seconds()) }

// Forgive takes the place of Earn while the work need not be paced.
func (p *Pace) Forgive(now time.Duration, b Bounds) {
	p.rate, p.at = b.Least, now
	p.credit = p.burst()
}

// HasCredit reports whether work may start.
func (p *Pace) HasCredit() bool { return p.credit > 0 }

// Pay charges for work, even beyond the credit.
func (p *Pace) Pay(bytes int) { p.credit -= int64(bytes) }
