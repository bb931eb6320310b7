package multiraft

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/replica/catchup"
)

// Voters that change one at a time pass through sets that nobody has chosen: four in three zones have two in
// one, and stop with it. So a move waits until all its newcomers are level, and swaps them in by one joint
// configuration. That outlasts whatever both the old and the new voters do. Raft takes no other change of
// configuration meanwhile, so it is left at once.

// swapPatience is how long an outgoing leader tries to hand over, before it leaves the others to elect.
const swapPatience = 2 * transferPatience

// awayFor is how long a move waits for all its newcomers while a voter is away, hung or full. Its zone may be failing, and a
// newcomer there be about to go too.
const awayFor = 10 * time.Second

// swap is a leader's part in one.
type swap struct {
	// levelAt is an entry by which all newcomers had their files, or zero.
	levelAt uint64
	// since is when it first found itself outgoing, or zero.
	since time.Duration
}

// planSwap makes next the joint configuration, if the group is ready for that. With wait, it will be, and has all its
// voters meanwhile. If it is neither, its voters had better change one at a time.
func (l *leader) planSwap(next *Config, working map[uint64]bool) (ready, wait bool) {
	g := l.g
	unwanted := func(m *member) bool { return !m.Learner && !g.wants(m.Node) }
	if g.n.allowed < format.Third || min(g.config.Voters(), len(g.config.Want)) < 3 || !g.members.any(unwanted) ||
		g.members.any((*member).lost) {
		return false, false
	}
	var newcomers, level, atWork int
	for _, node := range g.config.Want {
		m := g.config.MemberAt(node)
		works := m != nil && working[m.Replica]
		if atWork += bit(works); m == nil || m.Learner {
			newcomers, level = newcomers+1, level+bit(works)
		}
	}
	whole := l.hasAllVoters()
	if newcomers == 0 || level < newcomers || 2*atWork <= len(g.config.Want) {
		l.swap.levelAt = 0
		return false, newcomers > 0 && whole
	}
	if l.swap.levelAt = cmp.Or(l.swap.levelAt, l.last); g.keepsChanges(l.swap.levelAt) {
		return false, whole
	}
	l.swap = swap{}
	for i := range next.Members {
		if m := &next.Members[i]; m.Learner {
			m.Learner, m.Swap = false, membership.Incoming
		} else if !g.wants(m.Node) {
			m.Swap = membership.Outgoing
		}
	}
	return true, false
}

// hasAllVoters reports whether none is damaged, or has taken no entries for awayFor.
func (l *leader) hasAllVoters() bool {
	g, whole := l.g, true
	for i := range g.members {
		m := &g.members[i]
		if m.Learner {
			continue
		}
		if whole = whole && !m.damaged; m.takesEntries(g.now()) {
			m.idleSince = 0
			continue
		}
		if m.idleSince = cmp.Or(m.idleSince, g.now()); g.now()-m.idleSince > awayFor ||
			!m.reachable() && g.now()-m.peer.ViewSince() > awayFor {
			whole = false
		} else {
			g.sched.remind(catchup.OfferEvery)
		}
	}
	return whole
}

// beginSwap proposes what planSwap has made.
func (l *leader) beginSwap(joint Config) {
	change := &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum()}
	for _, m := range joint.Members {
		switch m.Swap {
		case membership.Incoming:
			change.Changes = slices.Concat(change.Changes, singleChange(pb.ConfChangeAddNode, m.Replica).Changes)
		case membership.Outgoing:
			change.Changes = slices.Concat(change.Changes, singleChange(pb.ConfChangeAddLearnerNode, m.Replica).Changes)
		}
	}
	l.proposeConfig(joint, change, func(error) {})
}

// endSwap demotes the outgoing voters, unless this one is about to hand over.
func (l *leader) endSwap() {
	g := l.g
	if g.members.find(g.replica).Swap == membership.Outgoing {
		l.swap.since = cmp.Or(l.swap.since, g.now())
		if l.considerTransfer(); l.transfer.phase != noTransfer && g.now()-l.swap.since < swapPatience {
			return
		}
	}
	next := g.config.Clone()
	for i := range next.Members {
		m := &next.Members[i]
		m.Learner, m.Swap = m.Learner || m.Swap == membership.Outgoing, membership.Staying
	}
	l.proposeConfig(next, new(pb.ConfChangeV2), func(error) {})
}
