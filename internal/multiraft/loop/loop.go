// Package loop owns what all parts of the engine share: the time, the source of chance, and the way
// to run disk work beside them. It also knows whether the engine still runs.
//
// "The loop" is whatever calls the engine's methods, one at a time. No part starts a goroutine or
// reads a clock, so that a whole cluster can run from one seed.
package loop

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Tick is how often the parts look at whatever has work left.
const Tick = 50 * time.Millisecond

// Env runs things for a [Loop].
type Env interface {
	// Go runs work, which may block on the disk, away from the loop, and then done on the loop.
	Go(work, done func())
	// Post runs f on the loop, after the current call into the engine and in the order of posting.
	// It is the only method that is also called from outside the loop.
	Post(f func())
}

// Loop is not safe for concurrent use, except for Post.
type Loop struct {
	Rand   *rand.Rand
	Logger *slog.Logger

	env Env
	// now never goes back. wall may jump, and is only ever recorded.
	now    time.Duration
	wall   time.Time
	rounds uint64

	failures []failure
	draining bool
	err      error
}

// New returns a loop whose clock starts at zero, and at wall.
func New(env Env, rand *rand.Rand, logger *slog.Logger, wall time.Time) *Loop {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return &Loop{Rand: rand, Logger: logger, env: env, wall: wall}
}

// Now returns the time since the engine was opened.
func (l *Loop) Now() time.Duration { return l.now }

// Since returns how long ago Now was at.
func (l *Loop) Since(at time.Duration) time.Duration { return l.now - at }

// Wall returns the time by the calendar. Nothing may depend on it being right.
func (l *Loop) Wall() time.Time { return l.wall }

// Advance sets both clocks.
func (l *Loop) Advance(now time.Duration, wall time.Time) { l.now, l.wall = now, wall }

// BeginRound counts a round.
func (l *Loop) BeginRound() { l.rounds++ }

// Rounds returns how many have begun.
func (l *Loop) Rounds() uint64 { return l.rounds }

// Post is [Env.Post].
func (l *Loop) Post(f func()) { l.env.Post(f) }

// ErrPanic marks the error of work that panicked.
var ErrPanic = errors.New("panic")

// Go runs work off the loop, and then done with its error, unless the engine has stopped by then.
// A failed sync stops it, and so do a disk that was swapped and anything on it that this build cannot read.
func (l *Loop) Go(work func() error, done func(error)) {
	var err error
	l.env.Go(func() {
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack())
			}
		}()
		err = work()
	}, func() { l.finish(err, done) })
}

func (l *Loop) finish(err error, done func(error)) {
	if errors.Is(err, disk.ErrSync) || errors.Is(err, disk.ErrUnknownFormat) ||
		errors.Is(err, disk.ErrReplaced) {
		l.Stop(err)
	}
	if l.err == nil {
		done(err)
	}
}

// A Syncer is an Env that has a cheaper way than Go to write and sync a piece.
type Syncer interface {
	// Sync is [disk.Syncer.Start], with done run on the loop.
	Sync(p disk.Piece, done func(error)) bool
}

// Sync is Go for work that would only write and sync p.
func (l *Loop) Sync(p disk.Piece, work func() error, done func(error)) {
	syncer, ok := l.env.(Syncer)
	if !ok || !syncer.Sync(p, func(err error) {
		if err == disk.ErrUnwritten && l.err == nil {
			l.Go(work, done)
		} else {
			l.finish(err, done)
		}
	}) {
		l.Go(work, done)
	}
}

// A Budgeted Env knows what the disk can afford.
type Budgeted interface {
	// DiskDebt returns how long the disk's allowance has been spent for, or zero if some is left.
	DiskDebt() time.Duration
}

// DiskDebt is [Budgeted.DiskDebt]. A disk of which nothing is known has nothing to spare.
func (l *Loop) DiskDebt() time.Duration {
	if budgeted, ok := l.env.(Budgeted); ok {
		return budgeted.DiskDebt()
	}
	return time.Hour
}

// Drain tells the parts to finish what they owe to the disk, and to start nothing else.
func (l *Loop) Drain() { l.draining = true }

// Draining reports whether Drain has been called.
func (l *Loop) Draining() bool { return l.draining }

// Stop ends the engine. The first reason is kept, unless a sync fails later.
func (l *Loop) Stop(why error) {
	if l.err == nil || errors.Is(why, disk.ErrSync) && !errors.Is(l.err, disk.ErrSync) {
		l.err = why
	}
}

// Err returns why the engine has stopped, or nil. A stopped engine sends and writes nothing.
func (l *Loop) Err() error { return l.err }
