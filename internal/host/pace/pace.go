// Package pace owns the trade of latency for CPU.
//
// A round costs much the same for one call as for fifty. So a node with CPU to spare does everything
// at once, and one that is short of it lets work gather between rounds. The wait grows with the share
// of the CPU that is in use, and lowers that share in turn. journal/decisions/rounds.md has the measurements.
package pace

import (
	"math"
	"sync/atomic"
	"time"
)

// Window is how often a Pace should be told the CPU's use.
const Window = 50 * time.Millisecond

// UrgentFor is how long after a step of a transaction more are expected.
const UrgentFor = 20 * time.Millisecond

const (
	// Rounds grow from shortest to longest as the CPU's use grows from paceFrom to paceFully. A shorter
	// wait costs as much to time as it saves. A write waits for five or six rounds, and for only one burst of turns, so
	// the scheduler's bursts take over early: see journal/decisions/late-pace.md.
	shortest, longest   = 300 * time.Microsecond, 2 * time.Millisecond
	paceFrom, paceFully = 0.82, 0.96
	// If that is not enough, they grow by up to overtime as it grows from overtimeFrom to overtimeFully. Each millisecond of it adds
	// some five to a write, so it is not spent for long reads, nor taken from transactions.
	overtime, overtimeFrom, overtimeFully = 5 * time.Millisecond, 0.97, 0.995
	// memory is roughly how long a measurement counts. One collection should not slow the pace.
	memory = 4 * Window
	// An urgent round waits for one part in urgentShare of the time.
	urgentShare = 40
	// Rounds that do not wait at all use so many times the CPU of the longest.
	unpacedCost = 1.4
)

// A Pace starts as that of an idle node. One goroutine may call Note and Needed, and any the rest.
type Pace struct {
	usage      float64
	foreground float64 // the part of it that is not long reads'
	round      atomic.Int64
	overtime   atomic.Int64
	shortage   atomic.Uint64 // a float64
}

// Note takes the shares of the CPU that were in use in the time that has elapsed since the last call.
// The background lengthens rounds too, or it would get little of what short ones spend for latency.
func (p *Pace) Note(foreground, background float64, elapsed time.Duration) {
	weight := min(float64(elapsed)/float64(memory), 1)
	p.usage += (foreground + background - p.usage) * weight
	p.foreground += (foreground - p.foreground) * weight
	p.shortage.Store(math.Float64bits(ramp(p.usage, paceFrom, paceFully)))
	var round float64
	if p.usage > paceFrom {
		round = float64(shortest) * math.Pow(float64(longest)/float64(shortest), p.Shortage())
	}
	p.round.Store(int64(math.Round(round)))
	p.overtime.Store(int64(float64(overtime) * ramp(p.foreground, overtimeFrom, overtimeFully)))
}

// ramp rises from zero to one between two shares.
func ramp(share, from, to float64) float64 { return min(max((share-from)/(to-from), 0), 1) }

// Shortage is zero while there is CPU to spare, and one when there is none.
func (p *Pace) Shortage() float64 { return math.Float64frombits(p.shortage.Load()) }

// Round returns the least time from the start of one round to that of the next.
//
// A round is urgent if a transaction waits for it. Such a client holds its database's write lock
// through many calls, so each wait is multiplied, and then shared by all who queue behind it.
func (p *Pace) Round(urgent bool) time.Duration {
	if urgent {
		return time.Duration(p.round.Load() / urgentShare)
	}
	return time.Duration(p.round.Load() + p.overtime.Load())
}

// Needed estimates the share of the CPU that would be in use with the longest rounds. Work in the
// background may count on the rest, since short rounds give it up as soon as it is wanted.
func (p *Pace) Needed() float64 { return p.foreground / (1 + (unpacedCost-1)*(1-p.Shortage())) }
