package host

import (
	"sync"

	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// A round runs fewer than handOverFrom callbacks itself, which is quicker than to wake a thread.
const handOverFrom = 4

// A helper runs callbacks that need not be on the loop, in order, once the round that called them has ended.
type helper struct {
	// afterBatch follows each batch that was run off the loop.
	afterBatch func()

	// These belong to the loop.
	gathered []outcome
	closed   bool

	mu      sync.Mutex
	handed  []outcome // bounded like the inbox, by the calls that are outstanding
	running bool      // a goroutine will run all that is handed
	ended   sync.WaitGroup
}

type outcome struct {
	done func(error)
	err  error
}

// Beside returns a callback for the engine that has done run on any goroutine, and possibly after the engine's later
// callbacks. On a node with many CPUs, that takes its time off the rounds.
func (h *Host) Beside(done func(error)) func(error) {
	if !machine.ManyCPUs() {
		return done
	}
	return func(err error) { h.helper.gather(outcome{done, err}) }
}

func (h *helper) gather(o outcome) {
	if h.closed {
		o.done(o.err)
		return
	}
	h.gathered = append(h.gathered, o)
}

// endRound runs what has gathered, or hands it over.
func (h *helper) endRound() {
	if len(h.gathered) == 0 {
		return
	}
	h.mu.Lock()
	handsOver := h.running || len(h.gathered) >= handOverFrom
	if handsOver {
		h.handed = append(h.handed, h.gathered...)
		if !h.running {
			h.running = true
			h.ended.Go(h.work)
		}
	}
	h.mu.Unlock()
	if !handsOver {
		runAll(h.gathered)
	}
	clear(h.gathered)
	h.gathered = h.gathered[:0]
}

func (h *helper) work() {
	defer logging.ExitOnPanic()
	for batch := h.take(nil); len(batch) > 0; batch = h.take(batch) {
		runAll(batch)
		h.afterBatch()
	}
}

// take exchanges a batch that has been run for the next. If that is empty, the goroutine must end.
func (h *helper) take(spent []outcome) (batch []outcome) {
	clear(spent)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.running = len(h.handed) > 0; !h.running {
		h.handed = spent[:0]
		return nil
	}
	batch, h.handed = h.handed, spent[:0]
	return batch
}

func runAll(batch []outcome) {
	for _, o := range batch {
		o.done(o.err)
	}
}

// close returns once all has been run. What comes later runs at once.
func (h *helper) close() {
	h.endRound()
	h.ended.Wait()
	h.closed = true
}
