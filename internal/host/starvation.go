package host

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// The node is held up while the rounds want to run for leastWanted of the time or more, and the whole process gets a CPU
// for less than mostGiven of that.
const leastWanted, mostGiven = 0.75, 0.45

// starvation measures that for the engine. Only the verdicts may be read off the loop.
type starvation struct {
	// rested is how long the rounds have waited by their own choice since the CPU's time was used.
	rested, used time.Duration
	verdict      atomic.Bool
	// newcomer is [multiraft.Engine.Newcomer].
	newcomer atomic.Bool
}

// rest runs a wait that is to end by due. For any longer it was kept waiting.
func (s *starvation) rest(due time.Time, wait func()) {
	began := time.Now()
	wait()
	s.rested += min(time.Since(began), due.Sub(began))
}

// measure takes the time since the last call.
func (s *starvation) measure(e *multiraft.Engine, elapsed time.Duration) {
	used := machine.CPUTime()
	wanted, given := float64(elapsed-s.rested), float64(used-s.used)/min(machine.CPUs(), 1)
	e.NoteWork(elapsed - s.rested)
	s.rested, s.used = 0, used
	e.NoteHeldUp(wanted >= leastWanted*float64(elapsed) && given < mostGiven*wanted)
	s.verdict.Store(e.Starved())
	s.newcomer.Store(e.Newcomer())
}
