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
	// Relist gives the replica's group its name back in the directory.
	Relist
	// RescueFirst is Relist for a group that must revoke its tokens before, and has no majority to.
	RescueFirst
	SetAside
	Destroy
)

func (v Verdict) String() string {
	return [...]string{"wait", "keep", "relist", "rescue first", "set aside", "destroy"}[v]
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

// Rank orders the configurations of a group. Their indexes alone do not, since a rescue goes back
// to the log of a replica that lagged.
func Rank(c *multiraft.Config) uint64 { return rescues(c)<<40 | c.Index }

func rescues(c *multiraft.Config) uint64 { return c.Rescue.Count }

// Rival is the group to which the directory gives a name that another group also has.
type Rival struct {
	Standing
	// Inherited says that it was listed before the directory's last rescue, so that the directory
	// may have forgotten its deletion.
	Inherited bool
	// Revived says that a wait has just been ended, which may also have given it its majority back.
	Revived bool
}

// yields reports whether the rival, for all its majority, was deleted before another got the name.
func (r *Rival) yields(to *multiraft.Config) bool {
	return r.Inherited && r.Revived && r.HasMajority() && later(to, r.Config)
}

// Unlisted judges the replicas of a group that the directory neither lists, nor is still creating,
// nor knows to be deleted. Either its creation failed, or a rescued shard has forgotten it. The
// rival is nil if the name is free.
func Unlisted(s Standing, rival *Rival) Verdict {
	switch {
	case s.Config == nil || s.Config.Deleted:
		return Wait
	case !s.published && s.majority(s.untold):
		// A creation succeeds only once a majority has been told, and any use tells a replica too.
		return Destroy
	case s.majority(s.disclaimed):
		return SetAside // it has moved or was deleted, or the others have set theirs aside
	case !s.published && len(s.Silent) == 0:
		return SetAside
	case !s.published:
		return Wait
	case rival != nil && rival.HasMajority() && !rival.yields(s.Config):
		return SetAside // clients have been using the other one
	case !s.HasMajority() && len(s.Silent) > 0:
		return Wait
	case rival == nil || rival.yields(s.Config):
		return Relist
	case rival.Inherited && rival.finished() && (s.HasMajority() || rival.Config == nil):
		return Relist
	case s.HasMajority() || rival.Config == nil:
		return Wait
	case rival.Inherited && rival.finished() && later(s.Config, rival.Config):
		return Relist
	case len(rival.Copies) > 0 && later(rival.Config, s.Config):
		return SetAside // or it would stand in the way of the later one's rescue
	}
	return Wait
}

// later reports whether one database was given a name after another. Each starts with a cut-off
// above any that the name has had.
func later(a, b *multiraft.Config) bool { return a.Settings.NotBefore > b.Settings.NotBefore }
