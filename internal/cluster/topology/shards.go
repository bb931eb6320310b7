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

// Shard is the part of the directory that holds the names whose Hash is in [From, To). The databases
// of those names live in its cell.
type Shard struct {
	System
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Heir, while the shard is being split, is the database that will hold the hashes from Cut on.
	Heir    *System `json:"heir,omitempty"`
	Cut     uint64  `json:"cut,omitempty"`
	Changed uint64  `json:"changed,omitempty"` // a version
}

// SameSpan reports whether two shards are one group, with the same hashes.
func (s Shard) SameSpan(other Shard) bool {
	return s.Group == other.Group && s.From == other.From && s.To == other.To
}

// Hash places a database's name in the directory. It is part of the format.
func Hash(name string) uint64 { return xxh3.HashString(name) % hashes }

// ShardFor returns the shard that holds a name.
func (t *Topology) ShardFor(name string) Shard { return t.shardAt(Hash(name)) }

// HomeOf returns the cell that has a name's shard, or zero before there are any.
func (t *Topology) HomeOf(name string) int {
	if len(t.Shards) == 0 {
		return 0
	}
	return t.ShardFor(name).Cell
}

func (t *Topology) shardAt(h uint64) Shard {
	return t.Shards[sort.Search(len(t.Shards), func(i int) bool { return h < t.Shards[i].To })]
}

// ShardIndex returns the place of the shard with a group id, or -1, as for an heir.
func (t *Topology) ShardIndex(group uint64) int {
	return slices.IndexFunc(t.Shards, func(s Shard) bool { return s.Group == group })
}

// CellFor returns the cell in which the database of a name belongs.
func (t *Topology) CellFor(name string) int {
	s := t.ShardFor(name)
	if s.Heir != nil && Hash(name) >= s.Cut {
		return s.Heir.Cell
	}
	return s.Cell
}

// Lay gives a new cluster its root and shards, with cells and group ids but no nodes. Each cell gets
// the share of the hashes that it has of the nodes.
func (t *Topology) Lay(newGroup func() uint64) {
	cells, size := t.sizes()
	t.Root = System{Group: newGroup(), Cell: cells[0]}
	each := uint64((minShards + len(cells) - 1) / len(cells))
	var from, dealt uint64
	for _, cell := range cells {
		for range each {
			dealt += uint64(size[cell])
			to := dealt * hashes / (each * uint64(len(t.Nodes)))
			t.Shards = append(t.Shards, Shard{System: System{Group: newGroup(), Cell: cell},
				From: from, To: to})
			from = to
		}
	}
}

// ReplaceShard puts another database in the place of the shard or heir with that group id. A split
// of such a shard is given up. It may be called again.
func (t *Topology) ReplaceShard(group uint64, by System) {
	for i, s := range t.Shards {
		if s.Group == group {
			t.Shards[i] = Shard{System: by, From: s.From, To: s.To}
		} else if s.Heir != nil && s.Heir.Group == group {
			t.Shards[i].Heir = &by
		}
	}
}

// Inherit ends a split: the heir with that group id becomes a shard. It may be called again.
func (t *Topology) Inherit(heir uint64) {
	for i, s := range t.Shards {
		if s.Heir != nil && s.Heir.Group == heir {
			t.Shards[i] = Shard{System: s.System, From: s.From, To: s.Cut}
			t.Shards = slices.Insert(t.Shards, i+1,
				Shard{System: *s.Heir, From: s.Cut, To: s.To})
			return
		}
	}
}
