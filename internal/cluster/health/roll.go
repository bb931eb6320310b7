package health

import "slices"

// A Roll accounts for databases without regard to who leads them. While thousands elect leaders, the nodes' sums
// never agree on those, and a large shard has too many to judge one by one. So each database is also counted by
// the first of its voters that is there.
type Roll struct {
	// Called are the databases that were so counted, and Unconfirmed is as in a [Tally].
	Called, Unconfirmed Checksum
	// Unled counts them by what is known without a leader, less those that a leader has counted.
	Unled Counts
}

// NoteAll counts replicas that are all like r, which is on a node and has its Voters.
func (roll *Roll) NoteAll(r Replica, node string, copies int, databases Checksum) {
	var present []string
	r.Voters = slices.Clone(r.Voters)
	for i, v := range r.Voters {
		if v.Fault != Absent {
			r.Voters[i].Fault, present = Sound, append(present, v.Node)
		}
	}
	place, unled := slices.Index(present, node), 0
	if place >= 0 && (r.Fault == Sound || r.Fault == Behind) {
		roll.Unconfirmed.Add(databases, -1)
	}
	if place == 0 {
		roll.Called.Add(databases, 1)
		roll.Unconfirmed.Add(databases, int64(len(present)))
		unled++
	}
	if r.Leading {
		unled--
	}
	if r.Leading = false; unled != 0 {
		roll.Unled.addTo(r.Believed(copies), unled*int(databases.Count))
	}
}

func (roll *Roll) add(other Roll) {
	roll.Called.Add(other.Called, 1)
	roll.Unconfirmed.Add(other.Unconfirmed, 1)
	roll.Unled.Add(other.Unled)
}

// Estimate is for a tally that does not account for the listed databases. If it is only their leaders that do not
// add up, it returns counts that are off by no more than the elections between the nodes' answers. They never
// say that all is well.
func (t *Tally) Estimate(listed Checksum) (c Counts, ok bool) {
	if t.Roll.Called != listed || t.Roll.Unconfirmed != (Checksum{}) {
		return c, false
	}
	c.Add(t.Counts)
	for condition, n := range t.Roll.Unled.By {
		if n > 0 {
			c.addTo(condition, n)
		}
	}
	if troubled := c.In(AtRisk, Unavailable); t.Behind > troubled {
		c.addTo(OneBehind, t.Behind-troubled)
	} else if troubled == 0 {
		c.addTo(Leaderless, 1)
	}
	// Some may have been counted twice. Those are taken to be the best off.
	excess := c.In(Healthy, AtRisk, Unavailable) - int(listed.Count)
	for _, condition := range []Condition{Fine, OneZone, OneBehind, Short} {
		if n := min(excess, c.By[condition]); n > 0 {
			if excess, c.By[condition] = excess-n, c.By[condition]-n; c.By[condition] == 0 {
				delete(c.By, condition)
			}
		}
	}
	return c, excess == 0
}
