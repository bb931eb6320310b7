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
		touched: loop.NewSet(func(g *group) *loop.Slot { return &g.slots.touched }),
		awake:   loop.NewSet(func(g *group) *loop.Slot { return &g.slots.awake }),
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
			g.reminded = false
			g.wake()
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

// touch has the group processed in this round.
func (g *group) touch() {
	if g.state == running {
		g.n.queue.touched.Add(g)
		g.n.tally.stir(g)
	}
}

// wake has it ticked.
func (g *group) wake() {
	if g.state == running {
		g.nap = nap{}
		g.n.queue.awake.Add(g)
		g.n.tally.stir(g)
	}
}

// rouse does both.
func (g *group) rouse() {
	g.wake()
	g.touch()
}

// remind wakes it after the delay, once those before it in the backlog have had their turn.
func (g *group) remind(delay time.Duration) { g.n.queue.remind(g.id, &g.reminded, g.now()+delay) }

// attend wakes a busy group at once, and any other in its turn.
func (g *group) attend() {
	switch {
	case g.active() || g.n.queue.awake.Has(g):
		g.wake()
	case g.n.load.CellBusy():
		g.remind(headStart)
	default:
		g.remind(0)
	}
}
