package database

import (
	"regexp"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
)

// A transaction on a snapshot stays where it is when leadership moves. Its baton names that node, and
// the new leader, once it has admitted a call, refers it there.
//
// A leader that has long reads already also refers a new one to its followers, once it is confirmed.
// Any committed state from the leader's commit index on is as good an answer as the leader's own.

// A follower learns of a commit after its leader. It looks catchUpTries times, catchUpPause apart.
const catchUpTries, catchUpPause = 20, 4 * time.Millisecond

// shareable reports whether any replica could run a long read to its end.
func (x *executor) shareable() bool {
	c := x.call
	standsAlone := c.Key == "" && !c.System && x.pipeline.Baton == nil && x.pipeline.Closes()
	return c.Stage == First && standsAlone && !asksForLimit.Match(c.Body)
}

// asksForLimit finds the one thing that a read can ask, and only the leader knows.
var asksForLimit = regexp.MustCompile(`(?i)max_page_count`)

// share reports whether it has referred a call, whose turn has just committed, to the followers.
func (t *tenant) share(j *job) bool {
	backlog := t.m.scheduler.Reads()
	if j.sharer == nil || backlog == 0 {
		return false
	}
	j.reader.close()
	t.answer(j, Reply{Status: Referred, Referral: Referral{At: j.sharer.Announce(), Backlog: uint64(backlog)}})
	return true
}

// refer reports whether it has sent a call to the node that has its transaction.
func (t *tenant) refer(s *stream.State, j *job) bool {
	home := s.Home
	if home == "" || home == t.m.options.Node || j.Stage != First {
		return false
	}
	t.answer(j, Reply{Status: Referred, Leader: home})
	return true
}

// visit runs a call that the leader has referred to this node, or else turns it away.
func (t *tenant) visit(j *job) {
	t.m.mu.Lock()
	x := t.m.newExecutor()
	t.m.mu.Unlock()
	defer t.m.retire(x)
	if r := t.readerFor(x, j); r != nil {
		t.m.metrics.visits.Inc()
		r.serve(x, j)
	} else {
		t.answer(j, Reply{Status: NotLeader})
	}
}

func (t *tenant) readerFor(x *executor, j *job) *reader {
	if x.load(j) != nil {
		return nil
	}
	if r, taken := t.snapshots.unpark(&x.stream, j); taken {
		return r
	}
	if 2*uint64(t.m.scheduler.Reads()) >= j.Referral.Backlog {
		return nil
	}
	snapshot := t.snapshots.pinAt(j.Referral.At)
	if snapshot == nil {
		return nil
	}
	r := t.snapshots.newReader()
	if r == nil {
		snapshot.Close()
		return nil
	}
	r.snapshot = snapshot
	return r
}
