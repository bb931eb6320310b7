package scheduler

import "time"

// A transaction holds its lock through a wait for each of its steps. So once the ordinary line is longLag long, a database
// that is in one goes ahead, for up to turnsAhead turns after each that it has waited for.
const longLag, turnsAhead = 100 * time.Millisecond, 4

// readyLines have the databases that wait for a turn, each at most once. Those whose next call is likely
// bulk work stand in a line of their own, which gets a turn when the other is empty, and one in each promptLag.
type readyLines[D any, C Call] struct {
	small, bulk Queue[*Slot[D, C]]
	ahead       Queue[*Slot[D, C]] // of the small ones
	bulkAt      time.Duration      // when it last had one
	bulkTurns   int
}

func (q *readyLines[D, C]) len() int { return q.ahead.Len() + q.small.Len() + q.bulk.Len() }

// lag is how long the first of the ordinary line has waited.
func (q *readyLines[D, C]) lag(now time.Duration) time.Duration {
	if q.small.Len() == 0 {
		return 0
	}
	return now - q.small.Peek().readyAt
}

// lineOf takes nil for a database that has no slot.
func (q *readyLines[D, C]) lineOf(slot *Slot[D, C]) *Queue[*Slot[D, C]] {
	if slot != nil && slot.Bulk {
		return &q.bulk
	}
	return &q.small
}

func (q *readyLines[D, C]) push(slot *Slot[D, C], now time.Duration) {
	if slot.InTransaction && !slot.Bulk && slot.wentAhead < turnsAhead && q.lag(now) >= longLag {
		slot.wentAhead++
		q.ahead.Push(slot)
		return
	}
	slot.wentAhead = 0
	q.lineOf(slot).Push(slot)
}

func (q *readyLines[D, C]) pop(now time.Duration) *Slot[D, C] {
	if q.ahead.Len() > 0 {
		return q.ahead.Pop()
	}
	if q.bulk.Len() == 0 || q.small.Len() > 0 && now-q.bulkAt < promptLag {
		return q.small.Pop()
	}
	q.bulkAt = now
	q.bulkTurns++
	return q.bulk.Pop()
}
