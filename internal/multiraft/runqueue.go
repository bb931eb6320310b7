package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

const (
	// The backlog wakes this many groups per tick, on a busy cluster and on a quiet one.
	backlogBusy, backlogQuiet = 10, 100
	// With more than manyAwake groups awake, the cell cannot keep up with the faster pace.
	manyAwake = 4096
	// headStart lets the busy groups deal with a change in a peer before the quiet ones begin to.
	headStart = 500 * time.Millisecond
)

// runQueue says which groups get the CPU. A quiet group is nowhere in it.
//
// A group is ticked only while it is awake, and it is awake only while a tick could help it: a
// leader until its followers are level, a follower while it looks for a leader. What is not urgent
// goes through the backlog, so that the death of a node does not wake thousands of groups at once.
type runQueue struct {
	// touched groups may have output in this round.
	touched, awake loop.Set[*group]
	// backlog has sleeping groups with something to do that can wait. Each is in it once.
	backlog []reminder
}

type reminder struct {
	group uint64
	at    time.Duration
}

func newRunQueue() runQueue {
	return runQueue{
		touched: loop.NewSet(func(g *group) *loop.Slot { return &g.sched.touched }),
		awake:   loop.NewSet(func(g *group) *loop.Slot { return &g.sched.awake }),
	}
}

func (q *runQueue) idle() bool { return q.awake.Len()+len(q.backlog) == 0 }

func (q *runQueue) drainBacklog(n *node) {
	now, turns := n.loop.Now(), backlogQuiet
	if n.load.CellBusy() || q.awake.Len() > manyAwake {
		turns = backlogBusy
	}
	for visits := visitsPerTick; min(turns, visits, len(q.backlog)) > 0 && q.backlog[0].at <= now; visits-- {
		id := q.backlog[0].group
		if q.backlog = q.backlog[1:]; len(q.backlog) == 0 {
			q.backlog = nil
		}
		if d := n.dormancy.byGroup[id]; d != nil && d.led() {
			d.reminded = false // its leader has come back meanwhile
		} else if g := n.group(id); g != nil {
			g.sched.reminded = false
			g.sched.wake()
			turns--
		}
	}
}

// remind puts a group in the backlog, unless it is listed.
func (q *runQueue) remind(group uint64, listed *bool, at time.Duration) {
	if !*listed {
		*listed, q.backlog = true, append(q.backlog, reminder{group, at})
	}
}

// schedule is one group's place in the run queue.
type schedule struct {
	g              *group
	touched, awake loop.Slot
	// reminded says that the group is in the backlog.
	reminded bool
	nap      nap
}

// touch has the group processed in this round.
func (s *schedule) touch() {
	if s.g.state == running {
		s.g.n.queue.touched.Add(s.g)
		s.g.n.tally.markActive(s.g)
	}
}

// wake has it ticked.
func (s *schedule) wake() {
	if s.g.state == running {
		s.nap = nap{}
		s.g.n.queue.awake.Add(s.g)
		s.g.n.tally.markActive(s.g)
	}
}

// rouse does both.
func (s *schedule) rouse() {
	s.wake()
	s.touch()
}

// remind wakes it after the delay, once those before it in the backlog have had their turn.
func (s *schedule) remind(delay time.Duration) {
	s.g.n.queue.remind(s.g.id, &s.reminded, s.g.now()+delay)
}

// attend wakes a busy group at once, and any other in its turn.
func (s *schedule) attend() {
	switch {
	case s.g.active() || s.g.n.queue.awake.Has(s.g):
		s.wake()
	case s.g.n.load.CellBusy():
		s.remind(headStart)
	default:
		s.remind(0)
	}
}
