// Package health judges a cluster: each database from what its replicas say, the whole from those
// and the nodes, and whether a node should be given requests. It is pure.
//
// A cluster is [Healthy] only if every database in the directory is accounted for and could take a
// write, also with any one more node or zone stopped, and no migration has failed. What cannot be
// found out counts against it.
package health

import (
	"cmp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// State is the verdict on a database or a cluster.
type State string

// The states, from best to worst.
const (
	Healthy     State = "healthy"
	AtRisk      State = "at_risk"     // it takes writes, but one more failure could stop it
	Unavailable State = "unavailable" // it takes no writes, or cannot be shown to
)

// Level is 0 for Healthy, 1 for AtRisk and 2 for Unavailable.
func (s State) Level() int { return slices.Index([]State{Healthy, AtRisk, Unavailable}, s) }

// Condition is the reason for a database's State.
type Condition string

// The conditions of a database.
const (
	Fine Condition = "fine"

	Lost       Condition = "lost"        // its nodes answer, and none has a replica
	NoMajority Condition = "no_majority" // too many of its replicas are down or gone
	AllDamaged Condition = "all_damaged" // no replica in reach has a file that could serve
	NoRoom     Condition = "no_room"     // its majority needs a full disk or a stuck log
	CatchingUp Condition = "catching_up" // its majority needs a replica that is behind

	Short         Condition = "short"       // a replica is down or gone
	OneDamaged    Condition = "damaged"     // a replica's file is damaged or cannot be used
	OneLowOnSpace Condition = "low_on_room" // a replica has a full disk or a stuck log
	OneBehind     Condition = "behind"      // a replica has yet to catch up
	Leaderless    Condition = "no_leader"   // it can elect one, but until then nobody knows who is level
	OneZone       Condition = "one_zone"    // it has no majority without one of the cluster's zones
)

// State returns the verdict that the condition stands for.
func (c Condition) State() State {
	switch c {
	case Fine:
		return Healthy
	case Lost, NoMajority, AllDamaged, NoRoom, CatchingUp:
		return Unavailable
	}
	return AtRisk
}

// Fault is what keeps a voter from doing its part.
type Fault uint8

// The faults of a voter, from mild to grave.
const (
	Sound      Fault = iota
	Damaged          // it acknowledges writes, but cannot lead
	Behind           // it must catch up before it can acknowledge a write
	LowOnSpace       // its node's disk is full, or its log is stuck
	Absent           // its node is down, or no longer has the replica
	faults
)

// Voter is a voting member of a group, as another replica sees it.
type Voter struct {
	Node  string
	Fault Fault           `json:",omitempty"`
	Swap  membership.Swap `json:",omitempty"`
}

// Replica is what a node says of its replica of a database.
type Replica struct {
	Node          string `json:"-"` // set by whoever asked
	Group         uint64
	Name          string
	Term, Applied uint64
	Leading       bool `json:",omitempty"`
	Deleted       bool `json:",omitempty"`
	Moving        bool `json:",omitempty"`
	// OneZone says that the voters that it knows of have no majority without one of the cluster's zones.
	OneZone bool `json:",omitempty"`
	// Fault is its own, as far as it knows.
	Fault Fault `json:",omitempty"`
	// Voters may be left out by a follower whose leader is up. Only a leader knows who else is Behind.
	Voters []Voter `json:",omitempty"`
}

// Believed returns the condition of a database by one replica's word alone. It should have copies
// voters, which is fewer than three only in a cluster for trials.
func (r *Replica) Believed(copies int) Condition {
	var count [faults]int
	for _, v := range r.Voters {
		count[v.Fault]++
	}
	switch {
	case len(r.Voters) == 0:
		return Leaderless
	case !r.quorumWithout(Absent):
		return NoMajority
	case !r.quorumWithout(Absent, LowOnSpace):
		return NoRoom
	case count[Sound] == 0 && count[Damaged] > 0:
		return AllDamaged
	case !r.quorumWithout(Absent, LowOnSpace, Behind):
		return CatchingUp
	case count[Absent] > 0 || len(r.Voters) < copies:
		return Short
	case count[Damaged] > 0:
		return OneDamaged
	case count[LowOnSpace] > 0:
		return OneLowOnSpace
	case count[Behind] > 0:
		return OneBehind
	case !r.Leading:
		return Leaderless
	case r.OneZone:
		return OneZone
	}
	return Fine
}

// quorumWithout reports whether the voters that have none of some faults are a majority.
func (r *Replica) quorumWithout(faults ...Fault) bool {
	var all, votes membership.Votes
	for _, v := range r.Voters {
		if all.Add(v.Swap); !slices.Contains(faults, v.Fault) {
			votes.Add(v.Swap)
		}
	}
	return votes.Carry(all)
}

// Judge returns the condition of a database from all of its replicas that answered, of which there
// is at least one, and the replica that knows most. A sleeping leader does not hear that a follower
// has lost its replica or found it damaged, so each voter has to speak for itself too. And one that has not
// heard that a move is over would still ask the old voters to elect it.
func Judge(replicas []Replica, copies int) (Condition, Replica) {
	best := slices.MaxFunc(replicas, func(a, b Replica) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.rank(), b.rank()),
			cmp.Compare(a.Applied, b.Applied))
	})
	best.Voters = slices.Clone(best.Voters)
	for i := range best.Voters {
		v := &best.Voters[i]
		own := slices.IndexFunc(replicas, func(r Replica) bool { return r.Node == v.Node })
		if own < 0 {
			v.Fault = Absent
		} else {
			v.Fault = max(v.Fault, replicas[own].Fault)
			best.OneZone = best.OneZone || replicas[own].OneZone
		}
	}
	return best.Believed(copies), best
}

func (r *Replica) rank() int {
	switch {
	case r.Leading:
		return 2
	case len(r.Voters) > 0:
		return 1
	}
	return 0
}
