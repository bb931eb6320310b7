package account

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Question asks a node about its replicas.
type Question struct {
	// Tally asks for the tenants' to be summed up, and for the system databases' in full.
	Tally bool `json:",omitempty"`
	// Spans asks for the tenants' whose names hash into one of them.
	Spans []Span `json:",omitempty"`
	// Groups asks for those of some groups, in full.
	Groups []uint64 `json:",omitempty"`
	// Except are the cells not to ask.
	Except []int `json:"-"`
}

// Span is the hashes in [From, To).
type Span struct{ From, To uint64 }

func (s Span) has(hash uint64) bool { return s.From <= hash && hash < s.To }

// Concerns reports whether a replica is among those that the question asks for by its name or its group.
func (q Question) Concerns(s *multiraft.Status) bool {
	hash := topology.Hash(s.Config.Name)
	return slices.Contains(q.Groups, s.Group) || slices.ContainsFunc(q.Spans, func(span Span) bool { return span.has(hash) })
}

// Answer is one node's.
type Answer struct {
	// Tallies is keyed by where each shard of the directory begins.
	Tallies  map[uint64]*health.Tally `json:",omitempty"`
	Replicas []health.Replica         `json:",omitempty"`
}

// Local is a node as it answers.
type Local struct {
	Name     string
	Topology *topology.Topology
	Replicas []multiraft.Status
	Down     func(node string) bool
	// LowOnSpace says that its tenants' databases have no room, and SystemLowOnSpace that the cluster's own
	// have none either, although they may use the reserve.
	LowOnSpace, SystemLowOnSpace bool

	zoned bool // as health.Zoned says
}

// Answer says what the node knows. It wakes nothing.
func (l Local) Answer(q Question) *Answer {
	a, asked := &Answer{Tallies: map[uint64]*health.Tally{}}, map[uint64]bool{}
	for _, group := range q.Groups {
		asked[group] = true
	}
	l.findZones()
	for i := range l.Replicas {
		s := &l.Replicas[i]
		hash, tenant := topology.Hash(s.Config.Name), !topology.IsSystem(s.Config.Name)
		switch {
		case asked[s.Group] || q.Tally && !tenant:
			a.Replicas = append(a.Replicas, l.describe(s, true))
		case !tenant || s.Unpublished && len(q.Spans) > 0:
			// It may never have been created. If the directory lists it, it is asked for by id.
		case slices.ContainsFunc(q.Spans, func(span Span) bool { return span.has(hash) }):
			follows := !s.Leading && s.Leader != "" && !l.Down(s.Leader)
			a.Replicas = append(a.Replicas, l.describe(s, !follows))
		case q.Tally && !s.Config.Deleted:
			tally, r := a.tallyOf(l.Topology.ShardFor(s.Config.Name).From), l.describe(s, true)
			tally.Note(&r, votes(s), l.Topology.Replicas)
			tally.Roll.NoteAll(r, l.Name, l.Topology.Replicas, health.ChecksumOf(s.Group))
		}
	}
	return a
}

func (a *Answer) tallyOf(shard uint64) *health.Tally {
	if a.Tallies[shard] == nil {
		a.Tallies[shard] = new(health.Tally)
	}
	return a.Tallies[shard]
}

func (l *Local) findZones() {
	var zones []string
	for _, n := range l.Topology.Members() {
		zones = append(zones, n.Zone)
	}
	l.zoned = health.Zoned(zones)
}

func votes(s *multiraft.Status) bool {
	self := s.Config.Member(s.Replica)
	return self != nil && !self.Learner
}

func (l Local) describe(s *multiraft.Status, withVoters bool) health.Replica {
	r := health.Replica{
		Group: s.Group, Name: s.Config.Name, Term: s.Term, Applied: s.Applied, Leading: s.Leading,
		Fault: l.fault(s, l.Name), Deleted: s.Config.Deleted, Moving: !s.Config.Placed(),
	}
	for _, m := range s.Config.Members {
		if withVoters && !m.Learner {
			r.Voters = append(r.Voters, health.Voter{Node: m.Node, Fault: l.fault(s, m.Node), Swap: m.Swap})
		}
	}
	r.OneZone = l.zoned && l.needsOneZone(&s.Config)
	return r
}

// needsOneZone reports whether a group could not elect without some zone. During a swap that takes the old voters too.
func (l Local) needsOneZone(c *multiraft.Config) bool {
	return slices.ContainsFunc(c.Members, func(m multiraft.Member) bool {
		lost := l.Topology.Node(m.Node)
		return lost != nil && !c.Quorum(func(voter multiraft.Member) bool {
			n := l.Topology.Node(voter.Node)
			return n != nil && n.Zone != lost.Zone
		})
	})
}

func (l Local) fault(s *multiraft.Status, node string) health.Fault {
	lowOnSpace := l.LowOnSpace
	if s.Config.System() {
		lowOnSpace = l.SystemLowOnSpace
	}
	switch {
	case l.Down(node) || slices.Contains(s.Lost, node):
		return health.Absent
	case node == l.Name && lowOnSpace:
		return health.LowOnSpace
	case slices.Contains(s.Behind, node):
		return health.Behind
	case node == l.Name && s.Damaged:
		return health.Damaged
	}
	return health.Sound
}
