package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A follower that returns must be probed, by a RawNode, and be sent what it has missed. That costs as much as several
// writes, and a node may lead a thousand busy groups. So they take their turns, one in each rejoinEvery, for as long as each
// can commit without it. Quiet groups have theirs in the backlog.
const rejoinEvery = 5 * time.Millisecond

// awaitTurn is for a follower that has just come into reach. One that has a turn keeps it, or a link that flaps would
// put all turns off further and further.
func (l *leader) awaitTurn(m *member) {
	if n := l.g.n; n.load.Busy() && l.g.active() && m.rejoinAt <= l.g.now() {
		n.rejoinAt = max(n.rejoinAt, l.g.now()) + rejoinEvery
		m.rejoinAt = n.rejoinAt
	}
}

// putsOff reports whether a follower's turn has yet to come.
func (l *leader) putsOff(m *member) bool {
	if l.g.now() >= m.rejoinAt || l.g.n.leaving {
		return false
	}
	return l.commitsWith(func(other *member, _ tracker.Progress) bool { return other != m })
}
