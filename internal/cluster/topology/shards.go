package topology

import (
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	hashes = 1 << 32

	// minShards lets a small cluster share the directory's work among its nodes.
	minShards = 4
	// nodesPerShard is how the directory grows: 256 shards at 1,000 nodes.
	nodesPerShard = 4
)

// Operators call the system databases _root and _shard-0, _shard-1 and so on, in order of hash.
const (
	RootName    = "_root"
	ShardPrefix = "_shard-"
)

// ShardName returns what operators call the shard at an index.
func ShardName(i int) string { return ShardPrefix + strconv.Itoa(i) }

// IsSystem reports whether a name is that of one of Flotilla's own databases.
func IsSystem(name string) bool { return strings.HasPrefix(name, "_") }

// Shard is the part of the directory that holds the names whose Hash is in [From, To).
type Shard struct {
	System
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Heir, while the shard is being split, is the database that will hold its upper half.
	Heir *System `json:"heir,omitempty"`
}

// Middle is where the shard's upper half begins.
func (s Shard) Middle() uint64 { return (s.From + s.To) / 2 }

// Hash places a database's name in the directory. It is part of the format.
func Hash(name string) uint64 { return xxh3.HashString(name) % hashes }

// ShardFor returns the shard that holds a name.
func (t *Topology) ShardFor(name string) Shard {
	h := Hash(name)
	return t.Shards[sort.Search(len(t.Shards), func(i int) bool { return h < t.Shards[i].To })]
}

// Lay gives a new cluster its root and shards, with cells and group ids but no nodes.
func (t *Topology) Lay(newGroup func() uint64) {
	t.Root = System{Group: newGroup()}
	n := uint64(t.shardsWanted())
	for i := range n {
		t.Shards = append(t.Shards, Shard{
			System: System{Group: newGroup()}, From: i * hashes / n, To: (i + 1) * hashes / n,
		})
	}
	t.spreadSystems()
}

func (t *Topology) shardsWanted() int {
	n, nodes := minShards, len(t.Active())
	for n*nodesPerShard < nodes {
		n *= 2
	}
	return n
}

// Outgrown returns the shards that are too wide for a cluster of this size. The directory never
// shrinks: a sleeping shard costs nothing.
func (t *Topology) Outgrown() []Shard {
	width := hashes / uint64(t.shardsWanted())
	var wide []Shard
	for _, s := range t.Shards {
		if s.To-s.From > width {
			wide = append(wide, s)
		}
	}
	return wide
}

// SetHeir begins to split the shard with that group id. The heir's replicas must exist.
func (t *Topology) SetHeir(group uint64, heir System) {
	for i := range t.Shards {
		if t.Shards[i].Group == group {
			t.Shards[i].Heir = &heir
		}
	}
	t.spreadSystems()
}

// ReplaceShard gives the names of the shard with that group id to another database. A split of it
// is given up. It may be called again.
func (t *Topology) ReplaceShard(group uint64, by System) {
	for i, s := range t.Shards {
		if s.Group == group {
			by.Cell = s.Cell
			t.Shards[i].System, t.Shards[i].Heir = by, nil
		}
	}
}

// Inherit ends a split: the heir with that group id becomes a shard. It may be called again.
func (t *Topology) Inherit(heir uint64) {
	for i, s := range t.Shards {
		if s.Heir != nil && s.Heir.Group == heir {
			t.Shards[i].To, t.Shards[i].Heir = s.Middle(), nil
			t.Shards = slices.Insert(t.Shards, i+1,
				Shard{System: *s.Heir, From: s.Middle(), To: s.To})
			return
		}
	}
}
