package membership

import "slices"

// Swap is a voter's part in a joint configuration, which needs a majority of the old voters and one of the new.
// The values are stored.
type Swap uint8

// A voter is among both of those, or only the new, or only the old.
const (
	Staying Swap = iota
	Incoming
	Outgoing
)

// Joint reports whether some voters are being swapped for others.
func (c *Config) Joint() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Swap != Staying })
}

// Votes counts voters in each of the two sets, which are the same unless the configuration is joint.
type Votes struct{ old, next int }

// Add counts one more.
func (v *Votes) Add(s Swap) {
	if s != Incoming {
		v.old++
	}
	if s != Outgoing {
		v.next++
	}
}

// Carry reports whether they are enough of all to commit or elect.
func (v Votes) Carry(all Votes) bool { return 2*v.old > all.old && 2*v.next > all.next }

// CarryEither reports whether they were enough before the swap, or will be after it.
func (v Votes) CarryEither(all Votes) bool { return 2*v.old > all.old || 2*v.next > all.next }

// Quorum reports whether the voters described are enough to commit or elect.
func (c *Config) Quorum(is func(Member) bool) bool {
	var all, votes Votes
	for _, m := range c.Members {
		if !m.Learner {
			if all.Add(m.Swap); is(m) {
				votes.Add(m.Swap)
			}
		}
	}
	return votes.Carry(all)
}
