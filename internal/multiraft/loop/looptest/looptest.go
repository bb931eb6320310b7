// Package looptest lets a test be the loop: time passes, and disk work runs, only when it says so.
package looptest

import (
	"math/rand/v2"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

// Epoch is the calendar's time when a test begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Env is a [loop.Env] that only queues. The zero value is ready.
type Env struct {
	// DiskSpare says that the disk's budget has allowance left.
	DiskSpare bool
	queue     []func()
}

// DiskDebt implements [loop.Budgeted].
func (e *Env) DiskDebt() time.Duration {
	if e.DiskSpare {
		return 0
	}
	return time.Hour
}

// Go implements [loop.Env].
func (e *Env) Go(work, done func()) { e.Post(func() { work(); done() }) }

// Post implements [loop.Env].
func (e *Env) Post(f func()) { e.queue = append(e.queue, f) }

// Step runs the oldest thing that waits, and reports whether there was any.
func (e *Env) Step() bool {
	if len(e.queue) == 0 {
		return false
	}
	f := e.queue[0]
	e.queue = e.queue[1:]
	f()
	return true
}

// Settle steps until nothing waits.
func (e *Env) Settle() {
	for e.Step() {
	}
}

// Loop is a loop with its Env.
type Loop struct {
	*loop.Loop
	Env Env
}

// New returns one at time zero.
func New(seed uint64) *Loop {
	l := &Loop{}
	l.Loop = loop.New(&l.Env, Rand(seed), nil, Epoch)
	return l
}

// Pass moves both clocks on, and runs nothing.
func (l *Loop) Pass(d time.Duration) { l.Advance(l.Now()+d, l.Wall().Add(d)) }

// Rand returns a repeatable source of chance.
func Rand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }
