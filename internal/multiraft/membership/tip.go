package membership

import "slices"

// A Tip is how far one copy of a group has got: its last committed entry, and the last in its log.
type Tip struct {
	Lineage
	Commit, CommitTerm uint64
	Last, LastTerm     uint64
}

// Differs reports whether two copies are known to have committed different entries.
func (t Tip) Differs(other Tip) bool {
	excludes := func(a, b Tip) bool { return b.CommitTerm != 0 && a.Contradicts(b.Lineage, b.Commit, b.CommitTerm) }
	return excludes(t, other) || excludes(other, t)
}

// Continues reports whether a copy is known to have the whole log of another. Neither this nor
// [Tip.Differs] may hold, since a lineage forgets terms, and the other's last entries may not have committed.
func (t Tip) Continues(other Tip) bool {
	reached := other.LastTerm == t.LastTerm || slices.ContainsFunc(t.Terms, func(s TermStart) bool {
		return s.Before == other.LastTerm && other.Last < s.Index
	})
	return reached && other.Last <= t.Last && t.Rescue == other.Rescue && !t.Differs(other)
}
