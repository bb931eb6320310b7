package files

import (
	"errors"
	"slices"
	"time"
)

// A leader's checkpoint writes out what its head shows: see [pages.Store.Capture]. On a busy leader that is ahead of
// what the log durably knows to be committed, which is all that a file may hold. So such a checkpoint ends early,
// keeps its place among the jobs, and begins again a few rounds later.

// captureWait is how long it waits. Then it makes do with the deltas.
const captureWait = 500 * time.Millisecond

var errCaptured = errors.New("the checkpoint waits for a commit")

// awaitCapture takes a file whose checkpoint has ended with errCaptured.
func (s *Scheduler) awaitCapture(f *File) {
	f.capturedUntil = s.loop.Now() + captureWait
	s.captured = append(s.captured, capturedFile{f, f.generation})
}

type capturedFile struct {
	file       *File
	generation *generation
}

// checkpointing counts the checkpoints that are under way.
func (s *Scheduler) checkpointing() int { return s.jobs[checkpointJob] + len(s.captured) }

// resumeCaptured goes on with those that need wait no longer.
func (s *Scheduler) resumeCaptured() {
	if s.captured = slices.DeleteFunc(s.captured, capturedFile.resume); len(s.captured) > 0 {
		s.awaitLog()
	}
}

// resume reports whether the wait is over.
func (c capturedFile) resume() (over bool) {
	f, g := c.file, c.generation
	over = true
	defer f.owner.Contain()
	if f.generation != g || f.store == nil {
		g.capturedUntil = 0
		return true
	}
	index, committed := f.store.Captured()
	if committed && f.running() {
		f.log.SaveCommit(index)
	}
	durable := committed && min(f.log.DurableCommit(), f.whole) >= index
	if !durable && f.s.loop.Now() < g.capturedUntil && f.owner.Role() == Leader && !f.s.loop.Draining() {
		return false
	}
	if g.capturedUntil = 0; f.workable() && f.mayCheckpoint() {
		f.writeCheckpoint(false)
	} else {
		f.store.DropCapture()
	}
	return true
}
