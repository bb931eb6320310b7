package health

import "slices"

// Checksum stands for a set of databases. Group ids are random, so two sets with equal checksums
// are the same, but for a chance of one in four billion.
type Checksum struct{ Count, Sum int64 }

// IDMask selects the bits of a group id that a Checksum adds up.
const IDMask = 1<<32 - 1

// ChecksumOf returns that of one database.
func ChecksumOf(group uint64) Checksum { return Checksum{1, int64(group & IDMask)} }

// Add puts a set in so many times, or with -1 takes it out.
func (c *Checksum) Add(other Checksum, times int64) {
	c.Count, c.Sum = c.Count+times*other.Count, c.Sum+times*other.Sum
}

// Counts sorts databases by their condition.
type Counts struct {
	By     map[Condition]int `json:",omitempty"`
	Moving int               `json:",omitempty"`
}

// Note counts one database.
func (c *Counts) Note(condition Condition, moving bool) {
	c.addTo(condition, 1)
	if moving {
		c.Moving++
	}
}

// Add counts other's databases too.
func (c *Counts) Add(other Counts) {
	for condition, n := range other.By {
		c.addTo(condition, n)
	}
	c.Moving += other.Moving
}

func (c *Counts) addTo(condition Condition, n int) {
	if c.By == nil {
		c.By = map[Condition]int{}
	}
	c.By[condition] += n
}

// In returns how many databases are in any of some states.
func (c Counts) In(states ...State) (total int) {
	for condition, n := range c.By {
		if slices.Contains(states, condition.State()) {
			total += n
		}
	}
	return total
}

// Tally sums up replicas in a fixed size, so that accounting for every database takes no list of
// them. The tallies of all nodes add up.
type Tally struct {
	// Led are the databases whose leader was counted, and Counts what those leaders believe.
	Led    Checksum
	Counts Counts
	// Unconfirmed are the voters that leaders count on, less those that say that they are sound or
	// only behind. Behind counts the latter.
	Unconfirmed Checksum
	Behind      int  `json:",omitempty"`
	Roll        Roll `json:",omitzero"`
}

// Part is what a replica adds to a Tally, apart from its id.
type Part struct {
	// Condition is empty unless it leads.
	Condition      Condition
	Moving, Behind bool
	Unconfirmed    int64
}

// oneZoneWeight is more than any group has voters, so that those who differ from their leader on whether the
// group needs a zone do not confirm it.
const oneZoneWeight = 64

// Part returns the replica's. voting says that it takes itself for a voter.
func (r *Replica) Part(voting bool, copies int) Part {
	p := Part{Behind: voting && r.Fault == Behind}
	weight := int64(1)
	if r.OneZone {
		weight = oneZoneWeight
	}
	if voting && r.Fault == Sound || p.Behind {
		p.Unconfirmed -= weight
	}
	if !r.Leading {
		return p
	}
	p.Condition, p.Moving = r.Believed(copies), r.Moving
	for _, v := range r.Voters {
		if v.Fault != Absent {
			p.Unconfirmed += weight
		}
	}
	return p
}

// Note counts a replica.
func (t *Tally) Note(r *Replica, voting bool, copies int) {
	t.NoteAll(r.Part(voting, copies), ChecksumOf(r.Group))
}

// NoteAll counts the replicas of some databases, which all have the same part.
func (t *Tally) NoteAll(p Part, databases Checksum) {
	n := int(databases.Count)
	if t.Unconfirmed.Add(databases, p.Unconfirmed); p.Behind {
		t.Behind += n
	}
	if p.Moving {
		t.Counts.Moving += n
	}
	if p.Condition != "" {
		t.Led.Add(databases, 1)
		t.Counts.addTo(p.Condition, n)
	}
}

// Add counts another node's replicas too.
func (t *Tally) Add(other Tally) {
	t.Led.Add(other.Led, 1)
	t.Counts.Add(other.Counts)
	t.Unconfirmed.Add(other.Unconfirmed, 1)
	t.Behind += other.Behind
	t.Roll.add(other.Roll)
}

// Accounts reports whether Counts is the truth about the listed databases: each has exactly one
// leader, and the voters that it counts on are there, and no more are behind than it can know of. If
// not, they must be judged one by one.
func (t *Tally) Accounts(listed Checksum) bool {
	return t.Led == listed && t.Unconfirmed == Checksum{} &&
		t.Behind <= t.Counts.In(AtRisk, Unavailable)
}
