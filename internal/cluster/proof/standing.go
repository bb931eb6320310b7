package proof

import (
	"cmp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// Presence is what came of asking a node.
type Presence int

const (
	// Silent nodes may be working, on the other side of a cut.
	Silent Presence = iota
	// Lost nodes are silent too, but an operator has named them as lost, or removed them.
	Lost
	Answering
)

// Node is one node's part of an Inventory.
type Node struct {
	Presence Presence
	// The rest is known only of a node that answers.
	Incarnation uint64
	Hears       []string
}

// Copy is a replica in service, by its own word.
type Copy struct {
	Node string
	multiraft.Status
}

// Further orders the copies of a group as Raft does for an election, so that the furthest has every
// committed entry that any has.
func Further(a, b Copy) int {
	return cmp.Or(cmp.Compare(rescues(&a.Config), rescues(&b.Config)),
		cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// Inventory is what nodes have said of some groups.
type Inventory struct {
	Nodes    map[string]Node     // one that is missing is Silent
	Copies   map[uint64][]Copy   // by group
	SetAside map[uint64][]string // the nodes that have set a copy of the group aside
}

// Hearer returns a node that answers and either is the given one or hears it, or "".
func (inv *Inventory) Hearer(node string) (hearer string) {
	if inv.Nodes[node].Presence == Answering {
		return node
	}
	for name, n := range inv.Nodes {
		if slices.Contains(n.Hears, node) && (hearer == "" || name < hearer) {
			hearer = name
		}
	}
	return hearer
}

// Silent returns those of some nodes that neither answer nor are lost.
func (inv *Inventory) Silent(nodes []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
		return inv.Nodes[node].Presence != Silent
	})
}

// Standing is what an Inventory shows of one group.
type Standing struct {
	// Config is the newest that any copy has; nil if there is no copy.
	Config *multiraft.Config
	// Copies leaves the damaged out.
	Copies []Copy
	// Silent names the nodes that may have a voter, and neither answer nor are lost.
	Silent []string
	// Missing are the members whose identity is not answering. Should their disks return, they
	// would vote.
	Missing []topology.Identity
	// SetAside names the nodes that have set a copy aside.
	SetAside []string

	nodes     []string // where the group is known or hinted to be
	published bool     // some copy knows that the group's creation succeeded
	logs      []Copy   // of the voters, damaged or not

	// Of the voters: those whose replica is there, those of them that are not damaged, and those
	// whose node is silent.
	voters, present, sound, silent membership.Votes
	// disclaimed counts those whose node has forgotten nothing, and yet has no such replica.
	// untold counts those whose node vouches that it never heard of the creation's success.
	disclaimed, untold membership.Votes
}

// Standing sums up a group. Hinted is where the directory has it, which may be newer than any copy
// that answers.
func (inv *Inventory) Standing(group uint64, hinted []string) Standing {
	copies := inv.Copies[group]
	s := Standing{SetAside: inv.SetAside[group], nodes: slices.Clone(hinted)}
	for i, c := range copies {
		if s.Config == nil || Rank(&c.Config) > Rank(s.Config) {
			s.Config = &copies[i].Config
		}
		s.nodes = append(s.nodes, c.Config.Nodes()...)
		if s.published = s.published || !c.Unpublished; !c.Damaged {
			s.Copies = append(s.Copies, c)
		}
	}
	if s.Config != nil {
		for _, m := range s.Config.Members {
			s.count(m, inv.Nodes[m.Node], copies)
		}
	}
	slices.Sort(s.nodes)
	s.nodes = slices.Compact(s.nodes)
	s.Silent = inv.Silent(s.nodes)
	return s
}

func (s *Standing) count(m multiraft.Member, n Node, copies []Copy) {
	same := n.Presence == Answering && n.Incarnation == m.Incarnation
	if !same {
		s.Missing = append(s.Missing, topology.Identity{Node: m.Node, Incarnation: m.Incarnation})
	}
	if m.Learner {
		return
	}
	s.voters.Add(m.Swap)
	i := slices.IndexFunc(copies, func(c Copy) bool {
		return c.Node == m.Node && c.Replica == m.Replica
	})
	switch {
	case i >= 0:
		s.present.Add(m.Swap)
		s.logs = append(s.logs, copies[i])
		if !copies[i].Damaged {
			s.sound.Add(m.Swap)
		}
		if copies[i].Unpublished {
			s.untold.Add(m.Swap)
		}
	case same:
		s.disclaimed.Add(m.Swap)
		if !slices.Contains(s.SetAside, m.Node) {
			s.untold.Add(m.Swap)
		}
	case n.Presence == Silent:
		s.silent.Add(m.Swap)
	}
}

func (s *Standing) majority(votes membership.Votes) bool { return votes.Carry(s.voters) }

// votesOf counts some of the logs.
func (s *Standing) votesOf(logs []Copy) (votes membership.Votes) {
	for _, c := range logs {
		votes.Add(s.Config.Member(c.Replica).Swap)
	}
	return votes
}

// HasMajority reports whether a majority of the voters' replicas are on nodes that answer.
func (s *Standing) HasMajority() bool { return s.majority(s.present) }

// HasMajorityWithout is HasMajority if the replicas on some nodes do not count.
func (s *Standing) HasMajorityWithout(nodes []string) bool {
	return s.majority(s.votesOf(slices.DeleteFunc(slices.Clone(s.logs), func(c Copy) bool {
		return slices.Contains(nodes, c.Node)
	})))
}

// Serviceable reports whether the group has a majority, and a sound replica among them.
func (s *Standing) Serviceable() bool { return s.HasMajority() && s.sound != membership.Votes{} }

// SoundAt reports whether a node has a copy that is not damaged.
func (s *Standing) SoundAt(node string) bool {
	return slices.ContainsFunc(s.Copies, func(c Copy) bool { return c.Node == node })
}

// Level reports whether a majority of the voters have, in sound copies, all the writes that had been
// acknowledged by an earlier standing, which must have had a majority. One of those logs had each
// write, and so has every log that is as up to date as all of them. There must be at least so many
// such copies, since a rescued group has one voter at first.
func (s *Standing) Level(earlier *Standing, least int) bool {
	var level []Copy
	for _, c := range s.logs {
		if !c.Damaged && !slices.ContainsFunc(earlier.logs, func(other Copy) bool {
			return cmp.Or(cmp.Compare(c.LastTerm, other.LastTerm),
				cmp.Compare(c.LastIndex, other.LastIndex)) < 0
		}) {
			level = append(level, c)
		}
	}
	return s.majority(s.votesOf(level)) && len(level) >= least
}

// Published reports whether any copy knows that the group's creation succeeded.
func (s *Standing) Published() bool { return s.published }

// Tombstone returns the group's last configuration if it was deleted, and else nil.
func (s *Standing) Tombstone() *multiraft.Config {
	if s.Config != nil && s.Config.Deleted {
		return s.Config
	}
	return nil
}

// Prospect says whether a group may be rescued.
type Prospect int

const (
	// Unneeded is a group that has a majority, or was deleted.
	Unneeded Prospect = iota
	// Impaired is one whose majority includes damaged replicas. It may yet mend itself, and only
	// asking it can tell.
	Impaired
	// Unproven is one that may have a majority, or a better copy, on the Silent nodes.
	Unproven
	// NoCopy is one that has nothing to be rescued from, in service or set aside.
	NoCopy
	Rescuable
)

// Prospect judges a rescue.
func (s *Standing) Prospect() Prospect {
	switch {
	case s.Tombstone() != nil || s.majority(s.sound):
		return Unneeded
	case s.HasMajority():
		return Impaired
	}
	return s.ProspectWithoutMajority()
}

// ProspectWithoutMajority is Prospect for an Impaired group that has failed to elect a leader.
func (s *Standing) ProspectWithoutMajority() Prospect {
	switch {
	case len(s.Silent) > 0:
		return Unproven
	case len(s.Copies) == 0 && len(s.SetAside) == 0:
		return NoCopy
	}
	return Rescuable
}

// Needs reports whether a node's return may be the group's only way back to a majority.
func (s *Standing) Needs(node string) bool {
	return slices.Contains(s.nodes, node) && s.Prospect() != Unneeded && !s.Serviceable()
}
