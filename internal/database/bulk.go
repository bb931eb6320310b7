package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Nobody knows the size of a write until it has run. So that is when it is charged: a large one is kept
// only if the node has room for it, and is otherwise undone. Only its place in the line is a guess.
const (
	// A call is bulk work if it changes over bulkBytes, takes over bulkTime without the disk's doing, or has
	// to be undone. A worker loses some milliseconds to each before it is detached, so behind a hundred of
	// them a small call would wait for a second.
	bulkBytes, bulkTime = 256 << 10, 250 * time.Millisecond
	// A write within bulkMemory of bulk work is taken for more of it, unless a small write came between.
	bulkMemory = 10 * time.Second
	// A read that is stuck in one function keeps the writer for a fifth of a second before it is moved. So
	// for stuckMemory, the database's other reads begin on a snapshot.
	stuckMemory = 30 * time.Second
	// A large write that was undone is a debt, which its database pays off at debtRate bytes a second
	// before it may write again. That bounds the CPU that retries waste.
	debtRate = 4 << 20
	// A node throttles writes by their number. While bulk work makes over bulkRatio times the bytes of all
	// other writes, refusing those would gain nothing.
	bulkRatio = 8
)

// written has the bytes that calls have changed in the last few seconds.
type written struct{ bulk, small counter }

// fade is called at each sweep.
func (w *written) fade() {
	w.bulk.Add(-w.bulk.Load() / 16)
	w.small.Add(-w.small.Load() / 16)
}

// bulkAccount is a database's part. It belongs to the turn.
type bulkAccount struct {
	t                                  *tenant
	likelyUntil, debtUntil, stuckUntil time.Duration
	// yielded is the call for which it last went to the line of the bulk work.
	yielded *job
}

// noteCall follows a call that has run. A read changes nothing in the account.
func (b *bulkAccount) noteCall(now time.Duration, bulk bool, changed int) {
	if bulk {
		b.likelyUntil = now + bulkMemory
		b.t.m.written.bulk.Add(int64(changed))
	} else if changed > 0 {
		b.likelyUntil = 0
		b.t.m.written.small.Add(int64(changed))
	}
}

// yield puts a call that seems to write back, to end the turn, if it belongs in the line of the bulk work.
// Not if that would let those pass it that have waited for a transaction.
func (b *bulkAccount) yield(j *job) bool {
	if j.arrived >= b.likelyUntil || !b.putBack(j) {
		b.yielded = nil
		return false
	}
	return true
}

// yieldUnread is yield for a call that is bulk work even to decode.
func (b *bulkAccount) yieldUnread(j *job) bool {
	return len(j.Body) > bulkBytes && b.t.txn == nil && b.putBack(j)
}

func (b *bulkAccount) putBack(j *job) bool {
	if j.System || b.t.waiting.len() > 0 || b.yielded == j {
		return false
	}
	b.yielded = j
	b.t.queue.PushFront(j)
	return true
}

// yielding reports whether such a call is the next.
func (b *bulkAccount) yielding() bool { return b.t.queue.Len() > 0 && b.t.queue.Peek() == b.yielded }

// mayGetStuck reports whether a call is a read that should not begin on the writer.
func (b *bulkAccount) mayGetStuck(x *executor, j *job) bool {
	return j.arrived < b.stuckUntil && x.seemsOnlyToRead(j)
}

// throttle says whether it is the turn of a call that seems to write.
func (b *bulkAccount) throttle(j *job) error {
	if b.debtUntil > j.arrived && b.debtUntil > b.t.m.now() {
		return multiraft.ErrOverloaded
	}
	err, w := b.t.leadership.Throttle(), &b.t.m.written
	if err == nil {
		j.passedThrottle = true
	} else if w.bulk.Load() > bulkRatio*w.small.Load() {
		return nil
	}
	return err
}

// charge says whether a call that has changed so much may be kept.
func (b *bulkAccount) charge(j *job, changed int) error {
	if err := b.t.leadership.AdmitSize(b.t.head.Unsealed()); err != nil || changed <= bulkBytes {
		return err
	}
	var err error
	if !j.passedThrottle && b.t.txn == nil {
		err = b.t.leadership.Throttle()
	}
	if err == nil {
		err = b.t.leadership.Charge(changed)
	}
	if err != nil {
		b.debtUntil = b.t.m.now() + min(time.Duration(changed)*time.Second/debtRate, bulkMemory)
	}
	return err
}
