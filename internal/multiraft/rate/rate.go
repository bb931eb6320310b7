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
	// A pace rises by its base in paceRise, and falls by as much in paceFall.
	paceRise, paceFall = 500 * time.Millisecond, 200 * time.Millisecond
	// paceBurst is how much unused time a pace can save up.
	paceBurst = 50 * time.Millisecond
)

// A Pace hands out bytes. Work may start while there is credit, and is paid for once its size is
// known.
type Pace struct {
	// extra is the multiple of the base that is allowed on top of it. It may be negative.
	extra  float64
	credit int64
	at     time.Duration
}

// Earn adds credit for the time since the last call, at a rate that moves from base bytes a second
// towards aim times that. Unless limited is set, every debt is forgiven.
func (p *Pace) Earn(now time.Duration, base, aim float64, limited bool) {
	elapsed := min(now-p.at, time.Second).Seconds()
	p.extra = min(max(aim-1, p.extra-elapsed/paceFall.Seconds()), p.extra+elapsed/paceRise.Seconds())
	rate := base * (1 + p.extra)
	burst := 1 + int64(rate*paceBurst.Seconds())
	p.credit, p.at = min(p.credit+int64(rate*elapsed), burst), now
	if !limited {
		p.extra, p.credit = 0, burst
	}
}

// HasCredit reports whether work may start.
func (p *Pace) HasCredit() bool { return p.credit > 0 }

// Pay charges for work, even beyond the credit.
func (p *Pace) Pay(bytes int) { p.credit -= int64(bytes) }
