package account

import (
	"encoding/binary"
	"slices"
	"strconv"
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
	numbers  map[string]int // by key
	replicas map[uint64]member
	buffer   []byte
}

type class struct {
	example   multiraft.Status
	minded    bool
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
	return &Sums{local: l, numbers: map[string]int{}, replicas: map[uint64]member{}}
}

// Rebase makes them hold for another Local with the same shards, without a look at any replica.
func (sums *Sums) Rebase(l Local, minds func(*multiraft.Status) bool) {
	l.findZones()
	sums.local = l
	clear(sums.numbers)
	for i := range sums.classes {
		c := &sums.classes[i]
		c.minded = minds(&c.example)
		sums.numbers[string(sums.key(&c.example, c.minded))] = i
	}
}

func (sums *Sums) shard(s *multiraft.Status) uint64 {
	return sums.local.Topology.ShardFor(s.Config.Name).From
}

// key has all of a status that the sums depend on. It is valid until the next call.
func (sums *Sums) key(s *multiraft.Status, minded bool) []byte {
	k := binary.AppendUvarint(sums.buffer[:0], sums.shard(s))
	note := func(node string, facts ...bool) {
		k = append(append(k, node...), ' ')
		for _, fact := range facts {
			k = strconv.AppendBool(k, fact)
		}
	}
	note(s.Leader, minded, s.Leading, s.Damaged, s.Config.Placed(), votes(s))
	for _, m := range s.Config.Members {
		note(m.Node, m.Learner, slices.Contains(s.Lost, m.Node), slices.Contains(s.Behind, m.Node))
		k = append(k, byte(m.Swap))
	}
	sums.buffer = k
	return k
}

// Set counts a tenant's replica, in the place of what was counted of its group. With minded, it also
// counts towards the shares.
func (sums *Sums) Set(s *multiraft.Status, minded bool) {
	if old, ok := sums.replicas[s.Group]; ok {
		sums.add(s.Group, old, -1)
	}
	key := sums.key(s, minded)
	number, known := sums.numbers[string(key)]
	if !known {
		number = len(sums.classes)
		sums.numbers[string(key)], sums.classes = number, append(sums.classes, class{example: *s, minded: minded})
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
		s, copies := &c.example, sums.local.Topology.Replicas
		tally, r := a.tallyOf(sums.shard(s)), sums.local.describe(s, true)
		tally.NoteAll(r.Part(votes(s), copies), c.databases)
		tally.Roll.NoteAll(r, sums.local.Name, copies, c.databases)
		if c.minded {
			// Members, not Want: a replica takes no room until it has arrived.
			nodes := slices.Sorted(slices.Values(s.Config.Nodes()))
			names := strings.Join(nodes, " ")
			shares[names] = placement.Share{Nodes: nodes, Bytes: shares[names].Bytes + c.bytes}
		}
	}
}
