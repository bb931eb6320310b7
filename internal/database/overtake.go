package database

import (
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A statement that may write cannot give up its turn, however long it runs. So once a turn has lasted
// for Options.readPatience, the reads that wait for it overtake it. They have the leader confirmed by
// themselves, and run on snapshots of what is committed by then. That has every acknowledged write, and
// nothing of the head, which is the statement's alone.
//
// Flotilla's own reads never overtake. A revocation sends one to wait for the writes that have begun.

// A loan of the tenant's queue, waiting and held lasts while its worker runs a call's SQL. Whoever has
// the lock meanwhile may change them, and use the leadership. It is taken before Manager.mu.
type loan struct {
	sync.Mutex
	open bool
}

func (l *loan) set(open bool) {
	l.Lock()
	l.open = open
	l.Unlock()
}

// An overtaker is a read that has been taken out of its line.
type overtaker struct {
	job    *job
	stream stream.State // as its baton has it, less the stored SQL
	reader *reader      // which it may turn out not to need
}

// considerOvertaking needs Manager.mu.
func (t *tenant) considerOvertaking(now time.Duration) {
	if !t.overtaking && t.m.scheduler.Overdue(&t.slot, t.m.options.readPatience, now) {
		t.overtaking = true
		go t.panics(t.overtake)
	}
}

func (t *tenant) overtake() {
	m := t.m
	t.loan.Lock()
	defer t.loan.Unlock()
	m.mu.Lock()
	t.overtaking = false
	inbox, x := t.slot.Inbox(), m.newExecutor()
	m.mu.Unlock()
	defer m.retire(x)
	if !t.loan.open {
		return // the next sweep tries again
	}
	leadership := t.leadership
	refused := leadership.Admit(false)
	if refused == multiraft.ErrOverloaded {
		return
	}

	var overtakers []overtaker
	settings, now := leadership.Settings(), m.now()
	take := func(j *job) bool {
		if t.refuseUnrecorded(j, now) {
			return true
		}
		if j.newerThan(t.cutoff(settings)) {
			return false // see dispatch
		}
		o, ok := t.overtakerFor(x, j)
		if !ok {
			return false
		}
		if r, bad := t.refuseToken(j, settings); bad {
			o.answer(r)
		} else if refused != nil {
			o.answer(refusal(refused))
		} else {
			overtakers = append(overtakers, o)
		}
		return true
	}
	t.held = slices.DeleteFunc(t.held, take)
	takeOrRefuse := func(j *job) bool { return take(j) || t.refuseLate(j, now) }
	t.queue.DeleteFunc(takeOrRefuse)
	for t.waiting.len() > 0 && t.refuseLate(t.waiting.peek(), now) {
		t.waiting.pop()
	}
	t.expireUnrecorded(now)
	looked := len(inbox)
	inbox = slices.DeleteFunc(inbox, takeOrRefuse)
	m.mu.Lock()
	t.slot.Overtaken(looked, inbox, t.queue.Len())
	m.mu.Unlock()
	if len(overtakers) == 0 {
		return
	}

	leadership.Count(len(overtakers))
	leadership.Confirm(func(err error) {
		var at multiraft.Commit
		if err == nil {
			at = leadership.Announce()
		}
		for _, o := range overtakers {
			go t.attend(o.job, func() {
				if err != nil {
					o.answer(Reply{Status: NotLeader})
				} else {
					o.start(at)
				}
			})
		}
	})
}

// overtakerFor reports whether a call may overtake now, and then forgets what its turn has made of it.
func (t *tenant) overtakerFor(x *executor, j *job) (o overtaker, ok bool) {
	if j.staysInLine || j.System || j.needsWriter || j.wrote || j.Stage == Inquiring {
		return o, false
	}
	if o.reader = t.snapshots.newReader(); o.reader == nil {
		return o, false
	}
	t.panics(func() {
		defer x.reset()
		if x.load(j) == nil && !x.seemsToWrite() {
			s := &x.stream
			ok = s.Home != "" || s.NeedsSnapshot || s.Step.Txn == 0 && !x.seemsToBegin()
			o.job, o.stream = j, s.WithoutSQL()
		}
	})
	if j.staysInLine = !ok; !ok {
		o.reader.close()
		return o, false
	}
	if j.reader != nil {
		j.reader.close()
	}
	j.response, j.reader, j.sharer = nil, nil, nil
	return o, true
}

func (o overtaker) answer(r Reply) {
	o.reader.close()
	o.reader.t.answer(o.job, r)
}

// start is the part of dispatch that needs no turn. What it cannot decide goes back in line.
func (o overtaker) start(at multiraft.Commit) {
	t, j, s := o.reader.t, o.job, &o.stream
	j.admitted, j.recorded = true, s.Step.CommitRow != 0
	if t.refer(s, j) {
		o.reader.close()
		return
	}
	r, taken := t.snapshots.unpark(s, j)
	switch {
	case taken:
		o.reader.close()
		r.start(j)
		return
	case r != nil || s.Step.Txn != 0 && !s.NeedsSnapshot:
		j.staysInLine = true
	default:
		if o.reader.snapshot = t.snapshots.pinAt(at); o.reader.snapshot == nil {
			break
		}
		if s.NeedsSnapshot && !t.snapshots.beginOn(o.reader, s.Step) {
			j.staysInLine = true
			break
		}
		o.reader.checksKey = j.Key != ""
		o.reader.start(j)
		return
	}
	o.reader.close()
	t.requeue(j)
}

// refuseUnrecorded reports whether it has refused a keyed call that has failed on a reader, and waited
// too long to record that. Its error may not be given unrecorded, since it would be taken as final.
func (t *tenant) refuseUnrecorded(j *job, now time.Duration) bool {
	if j.unrecorded == nil || j.response != nil || now-j.arrived <= t.m.options.readPatience {
		return false
	}
	t.answer(j, notApplied("the call failed, and that cannot be recorded under its key while "+
		"another is writing; retry, or send it without a key to see the error"))
	return true
}

func (t *tenant) expireUnrecorded(now time.Duration) {
	if q := &t.waiting.closing; q.Len() > 0 && now-q.Peek().arrived > t.m.options.readPatience {
		q.DeleteFunc(func(j *job) bool { return t.refuseUnrecorded(j, now) })
	}
}

// refuseLate reports whether it has refused a call that would get no other answer after the turn, which may take minutes.
func (t *tenant) refuseLate(j *job, now time.Duration) bool {
	late := !j.System && now-j.arrived > t.m.options.maxWait()
	if late {
		t.answer(j, notApplied(waitedTooLong))
	}
	return late
}
