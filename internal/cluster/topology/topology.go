// Package topology owns the one document that says what a cluster is made of: its nodes, their
// cells, and where the root database and the directory's shards live.
//
// The root database holds the true copy, and changes it only by compare-and-swap on Version. Every
// node caches one, on disk too. The package does no I/O, and a published Topology is never
// modified: edit a [Topology.Clone].
package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
)

// Topology is one version of the document.
type Topology struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Version uint64 `json:"version"`
	// Changed is the last version to have changed anything but Nodes and Shards: see changes.go.
	Changed uint64 `json:"changed,omitempty"`
	// ClusterVersion says which formats the nodes may write. It only rises.
	ClusterVersion format.Version `json:"cluster_version"`
	// Replicas is how many copies every tenant has: three, or fewer in a cluster for trials.
	Replicas int     `json:"replicas"`
	Nodes    []Node  `json:"nodes"`  // sorted by name
	Root     System  `json:"root"`   // the database that holds this document
	Shards   []Shard `json:"shards"` // in order; their spans cover every hash once
	// Tunings are by cell, and Pins has the cells to which operators have moved names.
	Tunings map[int]Tuning `json:"tunings,omitempty"`
	Pins    map[string]int `json:"pins,omitempty"`
	// Rescues counts the rescues of system databases, after which nodes check their replicas.
	Rescues int `json:"rescues,omitempty"`
	// Floor is the least epoch of every database's tokens. Only an earlier release raised it.
	Floor int64 `json:"floor,omitempty"`
	// Revoked are the tokens that were revoked one by one.
	Revoked auth.Revoked `json:"revoked,omitzero"`
	// Disowned are the identities that operators have gone on without. They never vote again.
	Disowned []Identity `json:"disowned,omitempty"`
	// Confirmed has the last confirmation of each node's disk that the version has leapt for.
	Confirmed map[string]uint64 `json:"confirmed,omitempty"`
	// Leaps are the last versions to which it has leapt for a possible fork.
	Leaps []uint64 `json:"leaps,omitempty"`
	// Founding is a digest of the --init that the cluster was founded with. Older ones have none.
	Founding string `json:"founding,omitempty"`
	// Migrations changes with the released migrations, so that no cell has to poll the root for them.
	Migrations uint64 `json:"migrations,omitempty"`
	Backup     Backup `json:"backup,omitzero"`
	// Feed is the setting of the change feed for all databases. It needs format.Fourth.
	Feed feed.Setting `json:"feed,omitzero"`
	// Parted names the archives that it has left in conflict, or before it knew that they were its own.
	Parted []string `json:"parted,omitempty"`
	// Former only shrinks, as its archives are marked.
	Former    []Former  `json:"former,omitempty"`
	Recovered Recovered `json:"recovered,omitzero"`
}

// State is what an operator has decided about a node. Whether it is alive is not recorded.
type State string

// The states of a node.
const (
	Active   State = ""
	Draining State = "draining"
	// A Removed node stays in the document, so that "not listed" can only mean "my copy is old".
	Removed State = "removed"
)

// Node is a member of the cluster, or a former one.
type Node struct {
	Name  string `json:"name"`
	Peer  string `json:"peer"`
	HTTP  string `json:"http"`
	Zone  string `json:"zone,omitempty"`
	Cell  int    `json:"cell"` // from 1; 0 once removed
	State State  `json:"state,omitempty"`
	// Joined is higher for a node that joined later.
	Joined int `json:"joined"`
	// Lost is set when an operator names the node as lost. Only the node itself can clear it.
	Lost bool `json:"lost,omitempty"`
	// Init is the [Digest] of the --init that it last ran with, by which it is known on an empty disk.
	Init    string `json:"init,omitempty"`
	Changed uint64 `json:"changed,omitempty"` // a version
}

// Digest stands for a list of founders and their addresses. It is empty for an empty one.
func Digest(founders map[string]string) string {
	if len(founders) == 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Append(nil, founders)) // which sorts them
	return hex.EncodeToString(sum[:8])
}

// System locates one of Flotilla's own databases.
type System struct {
	Group uint64   `json:"group"`
	Nodes []string `json:"nodes"` // a hint: the group's own configuration is the truth
	Index uint64   `json:"index"` // the rank of the configuration that Nodes is from
	Cell  int      `json:"cell"`  // where it should live, and so should the databases that a shard lists
}

// New describes a cluster of founders, whose system databases are yet to be placed.
func New(cluster string, founders []Node) *Topology {
	t := &Topology{
		Format: format.Topology, Cluster: cluster, Version: 1, Replicas: min(3, len(founders)),
		ClusterVersion: format.First,
	}
	for _, n := range founders {
		t.add(n)
	}
	t.MendZones(nil)
	return t
}

// Encode returns the document's JSON.
func (t *Topology) Encode() []byte {
	b, _ := json.Marshal(t) // it holds nothing that can fail
	return b
}

// Decode reads a document and checks all that the other methods rely on.
func Decode(b []byte) (*Topology, error) {
	t := &Topology{ClusterVersion: format.First} // the documents of commit d1d15c9 have none
	if err := json.Unmarshal(b, t); err != nil {
		return nil, fmt.Errorf("reading the topology: %w", err)
	}
	if err := t.check(); err != nil {
		return nil, err
	}
	return t, nil
}

func (t *Topology) check() error {
	if t.Format != format.Topology {
		return fmt.Errorf("%w: %d; see \"From a build with other formats\" in CHANGELOG.md", ErrFormat, t.Format)
	}
	if reads := format.Readable(); !reads.Has(t.ClusterVersion) {
		return fmt.Errorf("%w: the cluster is at version %d, and this build reads %v. "+
			"Start the node with a build for which 'flotilla version' lists %[2]d", ErrFormat, t.ClusterVersion, reads)
	}
	end := uint64(0)
	for _, s := range t.Shards {
		if s.From != end || s.To <= s.From || s.Heir != nil && (s.Cut <= s.From || s.Cut >= s.To) {
			return errors.New("the topology's shards overlap or leave a gap")
		}
		end = s.To
	}
	sorted := slices.IsSortedFunc(t.Nodes, func(a, b Node) int {
		return cmp.Compare(a.Name, b.Name)
	})
	if end != hashes || !sorted || t.Cluster == "" || t.Replicas < 1 {
		return errors.New("the topology is incomplete")
	}
	return nil
}

// ErrFormat reports a document written by a version of Flotilla that this one does not know.
var ErrFormat = errors.New("unknown topology format")

// Allows reports whether every node reads what a version has brought, so that it may be written.
func (t *Topology) Allows(v format.Version) bool { return t.ClusterVersion >= v }

// Clone returns a copy that may be edited. Its maps and lists of names are replaced, never modified.
func (t *Topology) Clone() *Topology {
	c := *t
	c.Nodes = slices.Clone(t.Nodes)
	c.Shards = slices.Clone(t.Shards)
	for i, s := range c.Shards {
		if s.Heir != nil {
			c.Shards[i].Heir = new(*s.Heir)
		}
	}
	return &c
}

// Node returns the node of that name, even a removed one, or nil.
func (t *Topology) Node(name string) *Node {
	if i, ok := t.search(name); ok {
		return &t.Nodes[i]
	}
	return nil
}

func (t *Topology) search(name string) (int, bool) {
	return sort.Find(len(t.Nodes), func(i int) int { return strings.Compare(name, t.Nodes[i].Name) })
}

// Members returns the nodes that have not been removed.
func (t *Topology) Members() []Node {
	return t.filter(func(n *Node) bool { return n.State != Removed })
}

// Active returns the nodes that may be given replicas.
func (t *Topology) Active() []Node {
	return t.filter(func(n *Node) bool { return n.State == Active })
}

// Cell returns the members of a cell.
func (t *Topology) Cell(cell int) []Node {
	return t.filter(func(n *Node) bool { return n.State != Removed && n.Cell == cell })
}

func (t *Topology) filter(keep func(*Node) bool) []Node {
	var nodes []Node
	for i := range t.Nodes {
		if keep(&t.Nodes[i]) {
			nodes = append(nodes, t.Nodes[i])
		}
	}
	return nodes
}

// Cells returns the cells that have members, in order.
func (t *Topology) Cells() []int {
	var cells []int
	for _, n := range t.Nodes {
		if n.State != Removed {
			cells = append(cells, n.Cell)
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// Systems returns the root, the shards and their heirs.
func (t *Topology) Systems() []*System {
	systems := []*System{&t.Root}
	for i := range t.Shards {
		systems = append(systems, &t.Shards[i].System)
		if heir := t.Shards[i].Heir; heir != nil {
			systems = append(systems, heir)
		}
	}
	return systems
}

// System returns the system database with that group id, or nil.
func (t *Topology) System(group uint64) *System {
	for _, s := range t.Systems() {
		if s.Group == group {
			return s
		}
	}
	return nil
}

// Names returns the names of nodes.
func Names(nodes []Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}
