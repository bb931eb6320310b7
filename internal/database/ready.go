package database

import "time"

// readyQueue has the databases that wait for a turn, each at most once. Those whose next call is likely
// bulk work stand in a line of their own, which gets a turn when the other is empty, and one in each promptLag.
type readyQueue struct {
	small, bulk queue[*tenant]
	bulkAt      time.Duration // when it last had one
}

func (q *readyQueue) len() int { return q.small.len() + q.bulk.len() }

// lineOf takes nil for a database that is not open.
func (q *readyQueue) lineOf(t *tenant) *queue[*tenant] {
	if t != nil && t.bulky {
		return &q.bulk
	}
	return &q.small
}

// lag is how long the first of t's line has waited.
func (q *readyQueue) lag(t *tenant, now time.Duration) time.Duration {
	if line := q.lineOf(t); line.len() > 0 {
		return now - line.peek().readyAt
	}
	return 0
}

func (q *readyQueue) pop(now time.Duration) *tenant {
	if q.bulk.len() == 0 || q.small.len() > 0 && now-q.bulkAt < promptLag {
		return q.small.pop()
	}
	q.bulkAt = now
	return q.bulk.pop()
}
