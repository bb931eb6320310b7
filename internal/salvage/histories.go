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
	// Terms are those that began in its committed entries, of which Commit and CommitTerm name the last.
	Terms      []membership.TermStart `json:"terms,omitempty"`
	Commit     uint64                 `json:"commit"`
	CommitTerm uint64                 `json:"commit_term"`
}

// membership is that of the entry which the replay has reached.
func (r *replay) membership() Membership {
	m := Membership{Replica: r.base.Replica, Voters: map[uint64]string{}, Commit: r.committed()}
	for _, member := range r.config.Members {
		if !member.Learner {
			m.Voters[member.Replica] = member.Node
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

// withoutForks leaves out the copies of histories that were given up. One whose group has no other that is
// intact stays, as a copy in doubt which says nothing of other groups.
func withoutForks(reports []Report) {
	living := map[uint64]bool{}
	for _, r := range reports {
		for _, c := range r.Copies {
			living[c.Group] = living[c.Group] || !c.Forked && c.intact()
		}
	}
	for i := range reports {
		r := &reports[i]
		r.Copies = slices.DeleteFunc(r.Copies, func(c Copy) bool {
			return c.Forked && (living[c.Group] || c.Kind == Deleted || c.isSystem())
		})
		for j := range r.Copies {
			if c := &r.Copies[j]; c.Forked {
				c.Origin = 0
				c.fault(errors.New("it was set aside because its database had gone on with another history"))
			}
		}
	}
}

// differs reports whether two sound copies of a group have committed different entries.
func (c *Copy) differs(other *Copy) bool {
	lineage := func(c *Copy) membership.Lineage {
		return membership.Lineage{Rescue: c.Rescues, Terms: c.Membership.Terms}
	}
	excludes := func(a, b *Copy) bool {
		return b.Membership.CommitTerm != 0 && lineage(a).Contradicts(lineage(b), b.Membership.Commit, b.Membership.CommitTerm)
	}
	return excludes(c, other) || excludes(other, c)
}

// checkMajority returns an error if the voters of which there is no sound copy may have committed a write alone.
func checkMajority(best candidate, all []candidate) error {
	var missing []string
	for replica, node := range best.Membership.Voters {
		if !slices.ContainsFunc(all, func(c candidate) bool {
			return c.Group == best.Group && c.Membership.Replica == replica && c.Sound()
		}) {
			missing = append(missing, node)
		}
	}
	if 2*len(missing) <= len(best.Membership.Voters) {
		return nil
	}
	slices.Sort(missing)
	return fmt.Errorf("it may lack writes, or have been deleted, since there is no sound copy from %s; "+
		"salvage those nodes too", strings.Join(missing, " or "))
}
