package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// maxEvents ends a run in which something spins. The busiest honest run needs a tenth of it.
const maxEvents = 5_000_000

// world is one simulated cluster and all that is known about it.
type world struct {
	settings
	rng *rand.Rand

	now         time.Duration
	events      eventQueue
	scheduled   uint64
	overlapping bool

	nodes     []*node
	databases []*database
	network
	// sheltered is the node, if any, around which no fault may happen for now.
	sheltered *node
	// provoked draws a fault when something delicate begins, at odds of one in temper. It strikes
	// target, the node where that is.
	provoked func()
	target   *node
	// calmAt is when the storm ends, and stricken the node where its climax was, if it had one.
	calmAt   time.Duration
	stricken *node
	// sick is the node, if any, without which the rest must go on just now.
	sick *node
	// unattended is set once the operator has left for good.
	unattended bool
	// moves are the calls that ask for a database to be placed.
	moves []*trip
	// era counts the times that everything was healed. Repairs from before then are void.
	era int
	// strayDisks still exist, but no node will start on them again.
	strayDisks []*disk.Mem
	// mixedBuilds is set once a node has run an older build.
	mixedBuilds bool
	// crashOnAck cuts all power at the moment that the next write is acknowledged.
	crashOnAck bool

	err         error
	trace       io.Writer
	fingerprint uint64
	marks       map[string]int
}

func newWorld(rng *rand.Rand, s settings, trace io.Writer) *world {
	return &world{settings: s, rng: rng, trace: trace, marks: map[string]int{}}
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

// Push and Pop only resize: passing events through an interface would allocate each one.
func (q *eventQueue) Push(any) {}
func (q *eventQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (w *world) after(delay time.Duration, run func()) {
	if w.scheduled++; w.scheduled > maxEvents {
		w.failf("progress: the cluster spins")
	}
	w.events = append(w.events, event{w.now + max(delay, 0), w.scheduled, run})
	heap.Push(&w.events, nil)
}

// run lets time pass.
func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// runUntil lets time pass until done says so, which it reports, but no longer than limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.err == nil; {
		if done() {
			return true
		}
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = max(w.now, end)
			break
		}
		next := w.events[0]
		heap.Pop(&w.events)
		w.now = next.at
		next.run()
	}
	return false
}

// overlap is called from inside a job's write or sync, and lets the whole world go on meanwhile:
// the loop, readers and other jobs. That takes no goroutine, as long as none of them waits for a
// lock that the job holds, which the log and the page store promise.
func (w *world) overlap() {
	if w.overlapping || !w.oneIn(w.overlapOdds) {
		return
	}
	w.marks["world ran inside a disk call"]++
	w.overlapping = true
	w.run(w.around(w.diskLatency + w.latency))
	w.overlapping = false
}

// around returns a duration with the given mean, and sometimes far from it.
func (w *world) around(mean time.Duration) time.Duration {
	// Integers only: floating point differs between processors, and seeds must not.
	d := time.Duration(w.rng.Int64N(int64(mean) + 1))
	if w.oneIn(8) {
		d *= 9
	}
	return d
}

// aroundMillis is around one of several means.
func (w *world) aroundMillis(means ...time.Duration) time.Duration {
	return w.around(pick(w.rng, means...) * time.Millisecond)
}

func (w *world) oneIn(n int) bool { return n > 0 && w.rng.IntN(n) == 0 }

func (w *world) mark(name string) {
	if w.err != nil {
		return
	}
	w.marks[name]++
	w.absorb(xxh3.HashString(name))
	w.tracef("* %s", name)
}

func (w *world) absorb(hash uint64) {
	w.fingerprint = (w.fingerprint^hash)*0x9e3779b97f4a7c15 + uint64(w.now)
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// failf records a broken promise, which ends the run. The message starts with the checker's name.
func (w *world) failf(format string, args ...any) {
	if w.err != nil {
		return
	}
	w.err = fmt.Errorf("%s (at %v)", fmt.Sprintf(format, args...), w.now)
	w.tracef("FAILED: %v", w.err)
	for _, n := range w.nodes {
		if w.trace != nil && n.process != nil && n.process.engine != nil {
			w.tracef("%v", n.process.engine)
		}
	}
	w.trace = nil
}
