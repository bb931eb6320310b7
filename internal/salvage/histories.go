package salvage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// Terms and indexes order only copies of one history, and show that none is newer only if a majority of
// the voters is among them. A choice that lacks either is not sound.

// Membership is what a copy's log says of its group.
type Membership struct {
	Replica uint64 `json:"replica"`
	// Voters has the node of each voting replica.
	Voters map[uint64]string `json:"voters,omitempty"`
	// Swaps has those of them that are being swapped for others.
	Swaps map[uint64]membership.Swap `json:"swaps,omitempty"`
	// Terms are those that began in its committed entries, of which Commit and CommitTerm name the last.
	Terms      []membership.TermStart `json:"terms,omitempty"`
	Commit     uint64                 `json:"commit"`
	CommitTerm uint64                 `json:"commit_term"`
}

// membership takes the voters from one of the replica's configurations.
func (r replica) membership(config membership.Config) Membership {
	m := Membership{Replica: r.base.Replica, Voters: map[uint64]string{}, Swaps: map[uint64]membership.Swap{}, Commit: r.committed()}
	for _, member := range config.Members {
		if !member.Learner {
			m.Voters[member.Replica] = member.Node
		}
		if member.Swap != membership.Staying {
			m.Swaps[member.Replica] = member.Swap
		}
	}
	var starts []membership.TermStart
	m.CommitTerm = r.stream.Base().Term
	for index := r.stream.Base().Index + 1; index <= m.Commit; index++ {
		if term, _ := r.stream.Term(index); term > m.CommitTerm {
			starts = append(starts, membership.TermStart{Index: index, Before: m.CommitTerm, Term: term})
			m.CommitTerm = term
		}
	}
	m.Terms = membership.WithTerms(r.base.Config.Terms, m.Commit, starts...)
	return m
}

// withoutForks leaves out the forked copies that differ from an unmarked one. A disk marks all its copies, also
// those of groups that never parted, so the others stay. They say nothing of other groups, and are in doubt
// unless they continue every unmarked one.
func withoutForks(reports []Report) {
	living := map[uint64][]membership.Tip{}
	for _, r := range reports {
		for _, c := range r.Copies {
			if !c.Forked && c.intact() {
				living[c.Group] = append(living[c.Group], c.tip())
			}
		}
	}
	for i := range reports {
		r := &reports[i]
		r.Copies = slices.DeleteFunc(r.Copies, func(c Copy) bool {
			return c.Forked && (slices.ContainsFunc(living[c.Group], c.tip().Differs) || c.Kind == Deleted || c.isSystem())
		})
		for j := range r.Copies {
			c := &r.Copies[j]
			if !c.Forked {
				continue
			}
			strays := func(t membership.Tip) bool { return !c.tip().Continues(t) }
			if c.Origin = 0; len(living[c.Group]) == 0 || slices.ContainsFunc(living[c.Group], strays) {
				c.fault(errors.New("it was set aside because its database may have gone on with another history"))
			}
		}
	}
}

func (c *Copy) tip() membership.Tip {
	m := c.Membership
	return membership.Tip{
		Lineage: membership.Lineage{Rescue: c.Rescues, Terms: m.Terms},
		Commit:  m.Commit, CommitTerm: m.CommitTerm, Last: c.LastIndex, LastTerm: c.LastTerm,
	}
}

// checkMajority returns an error if the voters of which there is no sound copy may have committed a write alone.
func checkMajority(best candidate, all []candidate) error {
	var missing []string
	var voters, absent membership.Votes
	for replica, node := range best.Membership.Voters {
		voters.Add(best.Membership.Swaps[replica])
		if !slices.ContainsFunc(all, func(c candidate) bool {
			return c.Group == best.Group && c.Membership.Replica == replica && c.Sound() && !c.Forked
		}) {
			missing = append(missing, node)
			absent.Add(best.Membership.Swaps[replica])
		}
	}
	if !absent.CarryEither(voters) {
		return nil
	}
	slices.Sort(missing)
	return fmt.Errorf("it may lack writes, or have been deleted, since there is no sound copy from %s; "+
		"salvage those nodes too", strings.Join(missing, " or "))
}
