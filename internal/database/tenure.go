package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
)

// A headState says what a leadership's head is still good for. It only ever rises, until the next grant.
type headState uint8

const (
	headSound   headState = iota
	headFailed            // it can take no further call, but what it has may be committed
	headSuspect           // nothing may be committed from it, since it has met a panic
)

// A grant is the host's answer to Lead.
type grant struct {
	leadership leadership
	err        error
}

// grantWait is how long a call waits for a leadership. An election or a hand-over has ended by then,
// one way or the other. A replay may take longer than clients wait, and they would not learn that
// their calls never ran.
const grantWait = 3 * time.Second

// refuseOverdue leaves the request to the host standing, so that the replay is still hurried.
func (t *tenant) refuseOverdue(now time.Duration) {
	if now-t.askedAt < grantWait {
		return
	}
	overdue := func(j *job) bool { return !j.System && now-j.arrived >= grantWait }
	for t.waiting.len() > 0 && overdue(t.waiting.peek()) {
		t.answer(t.waiting.pop(), notApplied(notReady))
	}
	for range t.queue.len() {
		if j := t.queue.pop(); overdue(j) {
			t.answer(j, notApplied(notReady))
		} else {
			t.queue.push(j)
		}
	}
}

func (t *tenant) ask(now time.Duration) {
	t.asking, t.askedAt, t.large.untidy = true, now, false
	lost := func() { t.notify(func() {}) }
	t.m.host.Lead(t.group, lost, func(granted leadership, err error) {
		if !t.notify(func() { t.grant = &grant{granted, err} }) && err == nil {
			granted.Release()
		}
	})
}

func (t *tenant) accept(g *grant, now time.Duration) {
	t.asking = false
	if g.err != nil {
		t.refuseAll(refusal(g.err))
		return
	}
	t.leadership, t.head, t.headState = g.leadership, g.leadership.Head(), headSound
	t.repairState = unchecked
	t.head.WaitWith(t.awaitMemory)
	t.large.tidy(now)
}

// releaseLeadership ends the leadership, and with it all that was made from its head.
func (t *tenant) releaseLeadership() {
	t.disconnect()
	t.leadership.Release()
	t.leadership, t.head = nil, nil
}

// A new leader that inherits more than minInherited of deltas replays them in its first turns, and reads
// its keys. That is the node's work, so for takeOverTime a long turn is not taken for a slow query.
const minInherited, takeOverTime = 64 << 10, time.Second

// beginTakeOver and takingOver need Manager.mu.
func (t *tenant) beginTakeOver(head *pages.Head, now time.Duration) {
	if head.Inherited() > minInherited {
		t.takeOverEnd = now + takeOverTime
	}
}

func (t *tenant) takingOver(now time.Duration) bool { return now < t.takeOverEnd }
