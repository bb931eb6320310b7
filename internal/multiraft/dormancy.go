package multiraft

import (
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// A sleeping replica takes over 3 KB in some thirty objects, all of which the garbage collector visits. So a
// node keeps only [Limits.Loaded] of them, and the others are dormant (dormant.go), in a fifth of that.
// Whoever looks a group up gets it loaded, with no I/O, and no peer or caller can tell the difference.
// See journal/decisions/a-million-databases.md.

const (
	// A tick looks at this many loaded replicas, and at as many dormant ones. It is several times what the
	// backlogs of a cell can wake, and takes up to a millisecond.
	visitsPerTick = 1024
	// foldsAtOnce is how many replicas beyond the limit are loaded for their files to be folded.
	foldsAtOnce = 1024
	// maxUnvouched is how many a stop loads to find out whether their files are complete.
	maxUnvouched = 16 << 10
)

// dormancy is a node's dormant replicas. No group is both here and in [node.groups].
type dormancy struct {
	n       *node
	byGroup map[uint64]*dormant
	all     loop.Set[*dormant]
	// The next tick goes on from these places in node.all and in all.
	loadedAt, dormantAt int
	// unloading says that the last tick has found some to unload.
	unloading bool
	// reviewed says that a stop has loaded those that nobody vouches for.
	reviewed bool
	scratch  [dormantMembers]member
}

func newDormancy(n *node) dormancy {
	return dormancy{
		n: n, byGroup: map[uint64]*dormant{}, all: loop.NewSet(func(d *dormant) *loop.Slot { return &d.slot }),
	}
}

// group returns the node's replica of a group, which it loads if need be, or nil.
func (n *node) group(id uint64) *group {
	if g := n.groups[id]; g != nil {
		return g
	}
	if d := n.dormancy.byGroup[id]; d != nil {
		return n.dormancy.load(d)
	}
	return nil
}

// File implements [files.Dormancy], as do Base and WithContent.
func (ds *dormancy) File(id uint64) *files.File {
	if g := ds.n.group(id); g != nil {
		return g.file
	}
	return nil
}

func (ds *dormancy) Base(id uint64) *files.DormantBase {
	if d := ds.byGroup[id]; d != nil {
		return &files.DormantBase{Base: d.base(), Index: d.end().Index}
	}
	return nil
}

func (ds *dormancy) WithContent() (groups []uint64) {
	for _, d := range ds.all.Members() {
		if !d.file.Empty {
			groups = append(groups, d.stored.Group())
		}
	}
	return groups
}

// excess returns how many more replicas are loaded than should be.
func (ds *dormancy) excess() int { return ds.n.all.Len() - ds.n.limits.Loaded }

// tick unloads what is beyond the limit, and loads replicas whose file is due to be folded.
func (ds *dormancy) tick() {
	n := ds.n
	if ds.unloading = false; !n.serving() || n.leaving {
		return
	}
	for visits := min(visitsPerTick, n.all.Len()); visits > 0 && ds.excess() > 0; visits-- {
		if g := previous(&n.all, &ds.loadedAt); ds.mayUnload(g) {
			ds.unload(g)
			ds.unloading = true
		}
	}
	for visits := min(visitsPerTick, ds.all.Len()); visits > 0; visits-- {
		if n.files.Dormant.Unfolded() == 0 || ds.excess() >= foldsAtOnce {
			break
		}
		if d := previous(&ds.all, &ds.dormantAt); n.files.Dormant.WouldFold(d.file) {
			ds.load(d)
		}
	}
}

// previous goes round a set that is not empty.
func previous[T any](set *loop.Set[T], at *int) T {
	if *at <= 0 || *at > set.Len() {
		*at = set.Len()
	}
	*at--
	return set.Members()[*at]
}

// mayUnload reports whether a [dormant] could hold all that matters of a replica.
func (ds *dormancy) mayUnload(g *group) bool {
	n := ds.n
	troubled := func(m *member) bool { return m.denied || m.lost() }
	switch {
	case g.state != running, n.queue.awake.Has(g), n.queue.touched.Has(g):
	case g.lead == nil && (g.raft != nil || g.isSteady()), g.active():
	case g.tallied.uncounted, g.viewChanges != n.sweep.changes:
	case len(g.requests.waiting)+len(g.proposals.waiting) > 0, n.receiver.Has(g.id):
	case g.log.Last() == 1, !g.log.AtRest(): // a new group's followers must go on waiting for its first leader
	case !mayBeDormant(&g.config), g.members.any(troubled):
	default:
		return n.files.Dormant.MayUnload(g.file) && (g.lead == nil || g.lead.suspended().leads)
	}
	return false
}

// unload leaves g as one that takes part in nothing, for whoever still holds it.
func (ds *dormancy) unload(g *group) {
	n := ds.n
	d := &dormant{
		stored: g.log.Stored(), replica: g.replica, file: n.files.Dormant.Unload(g.file), founded: g.founded,
		leader: g.follower.leader, tallied: g.tallied, viewChanges: g.viewChanges, reminded: g.sched.reminded,
	}
	if d.receipts.CopyFrom(&g.receipts); g.lead != nil {
		d.lead = g.lead.suspended()
	}
	g.become(stopped)
	g.lead, g.raft = nil, nil
	delete(n.groups, g.id)
	n.all.Remove(g)
	ds.add(d)
}

func (ds *dormancy) add(d *dormant) {
	ds.byGroup[d.stored.Group()] = d
	ds.all.Add(d)
}

// adopt takes a stream of a log that has just been opened, if its replica can start dormant.
func (ds *dormancy) adopt(stored *raftlog.Stream, base *datadir.Base) (files.Unloaded, bool) {
	n, at := ds.n, stored.Base()
	switch {
	case ds.excess() < 0, stored.Last() != at.Index, stored.State().Commit != at.Index:
	case stored.Rot() != nil, base.Damaged, base.Unpublished, !mayBeDormant(&base.Config):
	default:
		d := &dormant{stored: stored, replica: base.Replica, file: n.files.Dormant.Add(*base), viewChanges: n.sweep.changes}
		ds.add(d)
		n.mention(&base.Config, +1)
		n.tally.list(n, stored.Group(), &d.tallied)
		d.count(n, d.members(n, &base.Config))
		return files.Unloaded{
			Group: stored.Group(), Dir: datadir.Replica(stored.Group(), base.Replica, base.Generation),
			End: datadir.End{Term: at.Term, Index: at.Index}, Empty: d.file.Empty,
		}, true
	}
	return files.Unloaded{}, false
}

// load brings a replica back as it was.
func (ds *dormancy) load(d *dormant) (g *group) {
	n, id, base := ds.n, d.stored.Group(), d.base()
	d.hear(n)
	delete(ds.byGroup, id)
	ds.all.Remove(d)

	g = n.addGroup(id, d.replica)
	g.log = n.wal.ResumeStream(d.stored, replica{g})
	g.file = n.files.Dormant.Reload(d.file, id, base, g.log, replica{g})
	g.setConfig(base.Config)
	n.mention(&base.Config, -1) // it had stayed counted
	g.config.Terms, g.founded, g.follower.leader = base.Config.Terms, d.founded, d.leader
	g.tallied.counted, g.sched.reminded = d.tallied.counted, d.reminded
	g.receipts.CopyFrom(&d.receipts)

	defer g.contain()
	if d.lead.leads {
		d.lead.resume(g)
	}
	if n.ends.question != 0 {
		n.ends.about[g] = g.config.Index
	}
	if n.identity.Retiring() || n.loop.Err() != nil {
		g.halt(stopped, &NotLeaderError{})
	} else if n.closing {
		g.final.begin()
	}
	return g
}

// resign ends the leaderships of a node that serves no more.
func (ds *dormancy) resign() {
	for _, d := range ds.all.Members() {
		if has := d.tallied.counted; d.lead.leads {
			d.lead = dormantLead{}
			has[leads], has[atRisk], has[leaderless] = false, false, true
			ds.n.tally.set(&d.tallied, has)
			ds.n.tally.list(ds.n, d.stored.Group(), &d.tallied)
		}
	}
}

// review is for a node that is stopping. Once its peers have said where their logs end, or are late, it loads the
// replicas for which that does not settle the matter. It reports whether it still waits for them.
func (ds *dormancy) review(late bool) (waiting bool) {
	n := ds.n
	if ds.reviewed || ds.all.Len() == 0 || !n.serving() {
		return false
	}
	for _, p := range n.peers.All() {
		if p.View().Reachable && !n.answered(p) && !late {
			return true
		}
	}
	ds.reviewed = true
	ds.all.Each(func(d *dormant) {
		if ds.excess() < maxUnvouched && !d.vouchedFor(n) {
			ds.load(d)
		}
	})
	return false
}

// finish loads the replicas whose file a stop has to fold, and counts the other files that may lack writes.
func (ds *dormancy) finish() (unproven int) {
	ds.resign()
	ds.all.Each(func(d *dormant) {
		if d.file.Unfolded {
			ds.load(d)
		} else if !d.vouchedFor(ds.n) {
			unproven++
		}
	})
	return unproven
}
