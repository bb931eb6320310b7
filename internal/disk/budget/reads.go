package budget

import (
	"slices"
	"sync"
	"time"
)

// Clients' reads wait for no allowance. But a disk serves its queue in order, so every read in it
// delays the log. They are let in as far as that keeps them quicker than queuedRead.
const (
	minReads, maxReads = 2, 16
	queuedRead         = 10 * time.Millisecond
)

// reads are those that are with the disk, and those that wait their turn.
type reads struct {
	mu      sync.Mutex
	running int
	// cut is how many fewer than maxReads may run.
	cut     float64
	waiting []chan struct{}
}

// Await runs a read that a client waits for.
func (b *Budget) Await(read func() error) error {
	<-b.reads.enter()
	began := time.Now()
	defer func() { b.reads.leave(time.Since(began)) }()
	return read()
}

func (r *reads) enter() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	turn := make(chan struct{})
	r.waiting = append(r.waiting, turn)
	r.admit()
	return turn
}

func (r *reads) leave(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	const step = 1.0 / 8
	if r.running--; took > queuedRead {
		r.cut = min(r.cut+step, maxReads-minReads)
	} else {
		r.cut = max(r.cut-step, 0)
	}
	r.admit()
}

func (r *reads) admit() {
	for len(r.waiting) > 0 && r.running < maxReads-int(r.cut) {
		close(r.waiting[0])
		r.waiting = slices.Delete(r.waiting, 0, 1)
		r.running++
	}
}
