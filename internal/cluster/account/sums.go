package account

import (
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Sums are the tallies of a node's tenants, kept up to date one replica at a time. They hold for as
// long as their [Local] does, apart from its Replicas.
type Sums struct {
	local Local
	// Replicas that add the same are of one class, so that little need be remembered of each.
	classes  []class
	numbers  map[classKey]int
	replicas map[uint64]member
}

type classKey struct {
	shard uint64
	part  health.Part
	nodes string // the members' names, if this node minds the database
}

type class struct {
	classKey
	databases health.Checksum
	bytes     int64
}

type member struct {
	class int
	bytes int64
}

// NewSums returns those of no replica.
func NewSums(l Local) *Sums {
	l.findZones()
	return &Sums{local: l, numbers: map[classKey]int{}, replicas: map[uint64]member{}}
}

// Set counts a tenant's replica, in the place of what was counted of its group. With minded, it also
// counts towards the shares.
func (sums *Sums) Set(s *multiraft.Status, minded bool) {
	sums.Remove(s.Group)
	t, r := sums.local.Topology, sums.local.describe(s, s.Leading)
	key := classKey{shard: t.ShardFor(s.Config.Name).From, part: r.Part(votes(s), t.Replicas)}
	if minded {
		// Members, not Want: a replica takes no room until it has arrived.
		nodes := s.Config.Nodes()
		slices.Sort(nodes)
		key.nodes = strings.Join(nodes, " ")
	}
	number, known := sums.numbers[key]
	if !known {
		number = len(sums.classes)
		sums.numbers[key], sums.classes = number, append(sums.classes, class{classKey: key})
	}
	m := member{number, placement.Footprint(s.Size)}
	sums.replicas[s.Group] = m
	sums.add(s.Group, m, 1)
}

// Remove takes a group's replica out, if one is counted.
func (sums *Sums) Remove(group uint64) {
	if m, ok := sums.replicas[group]; ok {
		delete(sums.replicas, group)
		sums.add(group, m, -1)
	}
}

func (sums *Sums) add(group uint64, m member, times int64) {
	c := &sums.classes[m.class]
	c.databases.Add(health.ChecksumOf(group), times)
	c.bytes += times * m.bytes
}

// AddTo adds the replicas to an answer's tallies, and to the shares, which are by their nodes.
func (sums *Sums) AddTo(a *Answer, shares map[string]placement.Share) {
	for _, c := range sums.classes {
		if c.databases.Count == 0 {
			continue
		}
		if a.tallyOf(c.shard).NoteAll(c.part, c.databases); c.nodes != "" {
			shares[c.nodes] = placement.Share{Nodes: strings.Fields(c.nodes), Bytes: shares[c.nodes].Bytes + c.bytes}
		}
	}
}
