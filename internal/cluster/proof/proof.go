// Package proof decides what a cluster may conclude from what it knows: whether a replica may be
// destroyed, whether a database may be rescued, and whether a node may be removed. It does no I/O.
//
// A copy is destroyed only on its own group's word: a configuration that replaces it, a tombstone,
// or a majority of founders that were never told that the group had been created (invariant 13).
// The directory's rows, silence, a new incarnation and an operator's naming a node as lost can each
// be reason to go on without a copy, and then it is set aside.
package proof

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Verdict is what is to become of a replica.
type Verdict int

const (
	// Wait means that there is no telling yet.
	Wait Verdict = iota
	Keep
	SetAside
	Destroy
)

func (v Verdict) String() string {
	return [...]string{"wait", "keep", "set aside", "destroy"}[v]
}

// ByConfig judges a node's replica by a configuration that its group has committed, given its own.
func ByConfig(c, own *multiraft.Config, node string, replica uint64) Verdict {
	switch {
	case rescues(c) < rescues(own):
		return Wait // it is the word of a majority that was given up for lost
	case slices.Contains(c.Want, node):
		return Keep // if the group has dropped this replica, it will offer the node another
	case c.Replaced(replica):
		return Destroy
	case c.Member(replica) == nil && c.Placed():
		return SetAside // a rescue dropped it, and it may hold writes that the survivor lacked
	}
	return Wait
}

// ByTombstone judges a replica by its group's last configuration, given its own.
func ByTombstone(tombstone, own *multiraft.Config, replica uint64) Verdict {
	// A majority that was given up for lost may have deleted what was rescued and is in use.
	if Supersedes(tombstone, replica) && rescues(own) <= rescues(tombstone) {
		return Destroy
	}
	return SetAside
}

// Supersedes reports whether a committed configuration proves that a replica is needed no more.
func Supersedes(c *multiraft.Config, replica uint64) bool {
	return c.Replaced(replica) || c.Deleted && c.Member(replica) != nil
}

// Rank orders the configurations of a group. Their indexes alone do not in one that an earlier release
// rescued in place, which went back to the log of a replica that lagged.
func Rank(c *multiraft.Config) uint64 { return rescues(c)<<indexBits | c.Index }

const indexBits = 40

// Outlived reports whether a group has been rescued in place from before a deletion, given a Rank of its
// own and the count of rescues that the deletion knew. It has then been in use since.
func Outlived(rank, rescues uint64) bool { return rank>>indexBits > rescues }

func rescues(c *multiraft.Config) uint64 { return c.Rescue.Count }

// Unlisted judges the replicas of a group that the directory neither lists, nor is still creating,
// nor knows to be deleted. It will not serve again, so what remains is whether it ever has.
func Unlisted(s Standing) Verdict {
	switch {
	case s.Config == nil || s.Config.Deleted:
		return Wait
	case !s.published && s.majority(s.untold):
		// A creation succeeds only once a majority has been told, and any use tells a replica too.
		return Destroy
	case !s.published && len(s.Silent) > 0 && !s.majority(s.disclaimed):
		return Wait
	}
	return SetAside
}
