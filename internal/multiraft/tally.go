package multiraft

import (
	"iter"
	"slices"
)

// tally keeps the node's sums, and the list of groups whose [Status] may have changed. With those, nobody
// who asks about the node has the loop look at a group that is quiet.
type tally struct {
	elections, handovers uint64

	// census is the sum of each group's counted. Those in uncounted are counted again at each tick, and before it is read.
	census    [traits]int
	uncounted []*group
	// loaded includes the leaders whose load is not yet negligible.
	loaded []*leader

	// active lists the groups that have had anything happen to them in this period. If nobody takes the
	// list, it is given up once it is far longer than that of all groups, and complete is unset.
	active   []uint64
	period   uint32
	complete bool
}

// tallied is a group's part in that.
type tallied struct {
	counted   [traits]bool
	uncounted bool
	// listedUntil is the first period whose list does not have the group.
	listedUntil uint32
}

// The traits by which [Stats] counts groups.
const (
	leads = iota
	leaderless
	unavailable
	atRisk
	damaged
	goesAside
	traits
)

// negligibleLoad is the calls a second below which a group counts as having none.
const negligibleLoad = 0.001

// markActive notes that a group's status may have changed.
func (t *tally) markActive(g *group) { t.list(g.n, g.id, &g.tallied) }

// list is markActive for a replica that need not be loaded.
func (t *tally) list(n *node, group uint64, part *tallied) {
	if part.listedUntil == t.period+1 {
		return
	}
	if len(t.active) > 2*(n.all.Len()+n.dormancy.all.Len())+1024 {
		t.active, t.complete = t.active[:0], false
	}
	part.listedUntil, t.active = t.period+1, append(t.active, group)
}

// changed notes that its traits may have too.
func (t *tally) changed(g *group) {
	if t.markActive(g); !g.tallied.uncounted {
		g.tallied.uncounted, t.uncounted = true, append(t.uncounted, g)
	}
}

// recount brings the census up to date.
func (t *tally) recount() {
	for _, g := range t.uncounted {
		g.tallied.uncounted = false
		t.count(g)
	}
	t.uncounted = nil
}

// count brings a group's part in the census up to date.
func (t *tally) count(g *group) {
	var has [traits]bool
	if g.state != removed {
		has[goesAside] = g.state == departing
		has[damaged] = (g.file.Unusable() || g.ended()) && !has[goesAside]
		has[unavailable] = !g.members.quorum((*member).reachable)
		has[leads] = g.lead != nil
		has[leaderless] = g.lead == nil && g.follower.believed() == nil
		has[atRisk] = g.lead != nil && g.members.workingVoters() < len(g.config.Want)
	}
	t.set(&g.tallied, has)
}

func (t *tally) set(part *tallied, has [traits]bool) {
	for trait, had := range part.counted {
		t.census[trait] += bit(has[trait]) - bit(had)
	}
	part.counted = has
}

func (ms members) workingVoters() (n int) {
	for i := range ms {
		n += bit(!ms[i].Learner && ms[i].working() && !ms[i].damaged)
	}
	return n
}

// watchLoad is for a leader that takes calls.
func (t *tally) watchLoad(l *leader) {
	if !l.loaded {
		l.loaded, t.loaded = true, append(t.loaded, l)
	}
}

// load returns the sum of [Status.Load].
func (t *tally) load() (sum float64) {
	t.loaded = slices.DeleteFunc(t.loaded, func(l *leader) bool {
		if l.g.lead != l {
			return true
		}
		if l.proposer != nil && l.g.n.throttle.Lately() {
			l.countCalls(l.proposer.calls.Swap(0)) // no commit may come to carry the refused ones
		}
		load := l.load.Value(l.g.now())
		sum, l.loaded = sum+load, load >= negligibleLoad || l.proposer != nil
		return !l.loaded
	})
	return sum
}

// GroupIDs returns the groups that have a replica here now. The result may be read off the loop.
func (e *Engine) GroupIDs() iter.Seq[uint64] {
	groups, dormants := slices.Clone(e.all.Members()), slices.Clone(e.dormancy.all.Members())
	return func(yield func(uint64) bool) {
		for _, g := range groups {
			if !yield(g.id) {
				return
			}
		}
		for _, d := range dormants {
			if !yield(d.stored.Group()) {
				return
			}
		}
	}
}

// TakeChanged returns the groups whose [Status] may have changed since the last call, or that have come
// or gone. If complete is false, any other may have too. There can be only one caller.
func (e *Engine) TakeChanged() (groups []uint64, complete bool) {
	t := &e.tally
	groups, complete = t.active, t.complete
	t.active, t.period, t.complete = nil, t.period+1, true
	return groups, complete
}
