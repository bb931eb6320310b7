package flotilla

import "time"

// When a database's leader has failed, one call goes to find the next, and the others wait for it. Each would otherwise
// hold a connection to another node for the whole election, and leave none for the databases that are well.

// scoutPatience is about the longest failover. The scout may be a slow statement too.
const scoutPatience = time.Second

// awaitScout returns nil if the call may go on, perhaps as the scout, or else what is closed once that is back.
// No call is held up twice, nor one that is part of a transaction.
func (c *call) awaitScout() <-chan struct{} {
	leader := c.leader.Load()
	if c.metScout || c.once || c.endsTransaction || leader == nil || !c.client.nodes.hasFailed(leader) {
		return nil
	}
	c.metScout = true
	for back := make(chan struct{}); !c.isScout; c.isScout = c.scout.CompareAndSwap(nil, &back) {
		if other := c.scout.Load(); other != nil {
			return *other
		}
	}
	return nil
}

// endScouting comes as the call ends.
func (c *call) endScouting() {
	if c.isScout {
		close(*c.scout.Swap(nil))
	}
}

// noteLeader takes the node that an answer has named, which may be nil. One that has failed, but still leads, is forgotten.
func (c *call) noteLeader(named *node, definite bool) {
	nodes := c.client.nodes
	if known := c.leader.Load(); named != nil && !nodes.hasFailed(named) {
		c.leader.Store(named)
	} else if definite && known != nil && nodes.hasFailed(known) {
		c.leader.CompareAndSwap(known, nil)
	}
}
