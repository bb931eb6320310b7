package topology

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
)

// Each node and shard carries the version that last changed it, and so does the rest of the document as a
// whole. Neither list ever loses an entry. So any copy can say what an older one lacks, with no history.

// Changes take a document from some earlier version to a later one.
type Changes struct {
	Version uint64 `json:"version"`
	Floor   int64  `json:"floor,omitempty"`
	// Checksum is that of the result. After a rescue two documents may have had the same version, and
	// those of earlier releases do not say what has changed.
	Checksum uint64    `json:"checksum"`
	Nodes    []Node    `json:"nodes,omitempty"`
	Shards   []Shard   `json:"shards,omitempty"`
	Rest     *Topology `json:"rest,omitempty"`
}

// ErrOtherHistory reports changes that do not fit the document.
var ErrOtherHistory = errors.New("the changes are to another topology")

// Succeed makes an edited clone of base the next version, and reports whether it differs at all.
func (t *Topology) Succeed(base *Topology) (differs bool) {
	differs = t.Version != base.Version || t.Floor != base.Floor
	stamp := func(changed *uint64, was uint64, same bool) {
		if *changed = was; !same {
			*changed, differs = t.Version+1, true
		}
	}
	for i := range t.Nodes {
		n, old := &t.Nodes[i], cmp.Or(base.Node(t.Nodes[i].Name), new(Node))
		n.Changed = old.Changed
		stamp(&n.Changed, old.Changed, *n == *old)
	}
	for i := range t.Shards {
		s, old := &t.Shards[i], base.shardAt(t.Shards[i].From)
		s.Changed = old.Changed
		stamp(&s.Changed, old.Changed, bytes.Equal(s.appendTo(nil), old.appendTo(nil)))
	}
	stamp(&t.Changed, base.Changed, bytes.Equal(t.rest().Encode(), base.rest().Encode()))
	if differs {
		t.Version++
	}
	return differs
}

// rest returns what is neither listed nor sent with all changes.
func (t *Topology) rest() *Topology {
	rest := *t
	rest.Version, rest.Floor, rest.Nodes, rest.Shards = 0, 0, nil, nil
	return &rest
}

// After returns what has changed after a version.
func (t *Topology) After(version uint64) *Changes {
	c := &Changes{Version: t.Version, Floor: t.Floor, Checksum: t.checksum()}
	c.Nodes = t.filter(func(n *Node) bool { return n.Changed > version })
	for _, s := range t.Shards {
		if s.Changed > version {
			c.Shards = append(c.Shards, s)
		}
	}
	if t.Changed > version {
		c.Rest = t.rest()
	}
	return c
}

// With returns the document that some changes make of t.
func (t *Topology) With(c *Changes) (*Topology, error) {
	next := *cmp.Or(c.Rest, t)
	next.Version, next.Floor = c.Version, c.Floor
	next.Nodes = overlay(t.Nodes, c.Nodes, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	next.Shards = overlay(t.Shards, c.Shards, func(a, b Shard) int { return cmp.Compare(a.From, b.From) })
	if next.checksum() != c.Checksum {
		return nil, ErrOtherHistory
	}
	return &next, next.check()
}

// overlay returns a sorted list with some entries replaced or added. It leaves the list itself alone.
func overlay[T any](list, changed []T, compare func(a, b T) int) []T {
	if len(changed) > 0 {
		list = append(make([]T, 0, len(list)+1), list...)
	}
	for _, entry := range changed {
		if i, found := slices.BinarySearchFunc(list, entry, compare); found {
			list[i] = entry
		} else {
			list = slices.Insert(list, i, entry)
		}
	}
	return list
}

// checksum covers all but the Floor, which a node may have raised by itself. JSON would take twenty times as long.
func (t *Topology) checksum() uint64 {
	sum, b := xxh3.HashSeed(t.rest().Encode(), t.Version), make([]byte, 0, 256)
	for i := range t.Nodes {
		sum += xxh3.Hash(t.Nodes[i].appendTo(b))
	}
	for i := range t.Shards {
		sum += xxh3.Hash(t.Shards[i].appendTo(b))
	}
	return sum
}

func (n *Node) appendTo(b []byte) []byte {
	if n.Lost {
		b = append(b, 0)
	}
	b = appendTexts(b, n.Name, n.Peer, n.HTTP, n.Zone, string(n.State), n.Init)
	return appendNumbers(b, uint64(n.Cell), uint64(n.Joined), n.Changed)
}

func (s *Shard) appendTo(b []byte) []byte {
	for _, system := range []*System{&s.System, s.Heir} {
		if system != nil {
			b = appendNumbers(appendTexts(b, system.Nodes...), system.Group, system.Index, uint64(system.Cell))
		}
	}
	return appendNumbers(b, s.From, s.To, s.Cut, s.Changed)
}

func appendTexts(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = append(append(b, text...), 0)
	}
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return b
}
