package database

import "time"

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
	if now-t.askedAt < grantWait || t.m.options.patient {
		return
	}
	overdue := func(j *job) bool { return !j.System && now-j.arrived >= grantWait }
	for t.waiting.len() > 0 && overdue(t.waiting.peek()) {
		t.answer(t.waiting.pop(), notApplied(notReady))
	}
	for range t.queue.Len() {
		if j := t.queue.Pop(); overdue(j) {
			t.answer(j, notApplied(notReady))
		} else {
			t.queue.Push(j)
		}
	}
}

func (t *tenant) ask(now time.Duration) {
	t.asking, t.askedAt, t.large.untidy = true, now, false
	lost := func() { t.notify(func() {}) }
	// Clients' calls may be waiting for one of Flotilla's own.
	mayWait := t.queue.Len() > 0 && !t.queue.Peek().System
	t.m.host.Lead(t.group, lost, func(granted leadership, err error) {
		deliver := func() {
			if t.grant = (&grant{granted, err}); err == nil && mayWait {
				t.m.scheduler.ScheduleOpening(&t.slot, t.m.now())
			}
		}
		if !t.notify(deliver) && err == nil {
			granted.Release()
		}
	})
}

func (t *tenant) accept(g *grant, w *worker, now time.Duration) {
	t.asking = false
	if g.err != nil {
		t.refuseAll(refusal(g.err))
		return
	}
	t.leadership, t.head, t.headState = g.leadership, g.leadership.Head(), headSound
	t.repairState = unchecked
	t.head.WaitWith(t.awaitMemory)
	t.head.BeforeWaiting(w.beforeWaiting) // its first page is read at once
	t.large.tidy(now)
}

// releaseLeadership ends the leadership, and with it all that was made from its head.
func (t *tenant) releaseLeadership() {
	t.lose(leaderChanged)
	t.leadership.Release()
	t.leadership, t.head = nil, nil
}
