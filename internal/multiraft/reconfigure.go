package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// maxEvicted bounds the removed replicas that a leader keeps telling so.
const maxEvicted = 4

func (g *group) wants(node string) bool { return slices.Contains(g.config.Want, node) }

func (g *group) surplus() bool { return g.config.Voters() > len(g.config.Want) }

// settled reports whether the group has the members that it wants, and none is lost.
func (g *group) settled() bool { return g.config.Placed() && !g.members.any((*member).lost) }

// setConfig adopts a configuration, and watches the nodes that it mentions.
func (g *group) setConfig(c Config) {
	next := make(members, len(c.Members))
	for i, m := range c.Members {
		next[i].Member, next[i].peer = m, g.n.holder(m)
		if known := g.members.find(m.Replica); known != nil {
			next[i].followerState = known.followerState
			next[i].noFileAt, next[i].denied = known.noFileAt, known.denied
		}
	}
	g.n.mention(&g.config, -1)
	g.n.mention(&c, +1)
	c.Terms = g.config.Terms // another replica's may tell of entries that this one lacks
	g.config, g.members = c, next
	g.n.tally.changed(g)
}

// holder returns a member's [member.peer].
func (n *node) holder(m Member) *peers.Peer {
	if m.Node != n.name {
		return n.peers.Get(m.Node)
	} else if m.Incarnation != n.identity.Incarnation() {
		return peers.Former
	}
	return nil
}

func (n *node) mention(c *Config, count int) {
	for _, node := range c.Want {
		if node != n.name {
			n.peers.Mention(node, 0, count)
		}
	}
	for _, m := range c.Members {
		if m.Node != n.name {
			n.peers.Mention(m.Node, m.Incarnation, count)
		}
	}
}

// reconcile takes the next step from the members that a group has to those that it wants, and
// reports whether it should be asked again soon. A move adds a learner, promotes it once it is
// level, demotes the old voter, and only then removes it. Where it can, it does the middle two at once: see swap.go.
// A member that is gone for good is no use
// to anyone, and goes first. A voter whose node runs on another disk stays until its replacement is
// level, because its own disk may yet come back.
//
// The demotion is what lets the old replica go. Until the others know that it has committed they
// count on that vote, and if only the leader knew, its failure would leave them without a quorum.
// The removal's entry carries that news, so a majority has it on disk once the removal commits.
func (l *leader) reconcile() bool {
	g := l.g
	if g.config.Deleted || !g.members.quorum((*member).present) || g.settled() {
		return false
	}
	if !l.established() || g.log.Applied() < l.lastConfig || l.transferring() {
		return true
	}
	if g.config.Joint() {
		l.endSwap()
		return true
	}
	next := g.config.Clone()
	kind, replica := l.nextChange(&next)
	if next.Joint() {
		l.beginSwap(next)
		return true
	} else if replica == 0 {
		return l.swap.levelAt != 0
	}
	if next.Voters() < g.config.Voters() && g.keepsChanges(g.config.Index) {
		return true
	}
	if kind == pb.ConfChangeRemoveNode {
		if m := g.members.find(replica); m.absent && !m.Learner && !l.hasQuorumWithout(m) {
			return true
		}
		next.Members = slices.DeleteFunc(next.Members,
			func(m Member) bool { return m.Replica == replica })
	}
	l.proposeConfig(next, singleChange(kind, replica), func(error) {})
	return true
}

// keepsChanges reports whether an old voter's log may have to keep changes that a newcomer's lacks, if that
// begins by an entry.
func (g *group) keepsChanges(index uint64) bool {
	return !g.config.System() && g.log.AwaitsRelease(min(index, g.file.Changed()))
}

func singleChange(kind pb.ConfChangeType, replica uint64) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: &replica}}}
}

// hasQuorumWithout reports whether a majority has answered since a voter was found absent, and asks
// if not. Should another voter have just been lost, a restart may bring this one back in time to
// commit its own removal, and leave the group without a majority for good.
func (l *leader) hasQuorumWithout(m *member) bool {
	switch {
	case m.check == 0:
		l.askCheck()
		m.check = l.checks.asked
		l.g.sched.touch()
	case m.check > l.checks.confirmed:
		l.heartbeat()
	}
	return m.check <= l.checks.confirmed
}

// nextChange picks a change and, unless it is a removal, makes it in next. It returns none for a swap.
func (l *leader) nextChange(next *Config) (pb.ConfChangeType, uint64) {
	g := l.g
	var level, spare *member
	for i := range g.members {
		if m := &g.members[i]; m.gone() || m.Learner && (m.lost() || !g.wants(m.Node)) {
			return pb.ConfChangeRemoveNode, m.Replica
		}
	}
	working := map[uint64]bool{g.replica: true}
	l.eachFollower(func(m *member, progress tracker.Progress) {
		working[m.Replica] = m.present() && !m.damaged && progress.Match > 0 &&
			progress.Match+1 >= g.log.FirstInMemory() && (!m.Learner || progress.Match >= l.givenUp)
		if m.Learner && working[m.Replica] {
			level = m
		}
		if !m.Learner && !g.wants(m.Node) && (spare == nil || !working[m.Replica] || working[spare.Replica] && !m.takesEntries(g.now())) {
			spare = m
		}
	})
	for i := range g.members {
		if m := &g.members[i]; m.lost() && (level != nil && level.Node == m.Node ||
			!g.wants(m.Node) && (level != nil || g.surplus())) {
			return pb.ConfChangeRemoveNode, m.Replica
		}
	}
	if ready, wait := l.planSwap(next, working); ready {
		return 0, 0
	} else if wait {
		level = nil
	}
	if spare != nil && g.surplus() {
		staying := 0
		for _, m := range g.members {
			staying += bit(!m.Learner && m.Replica != spare.Replica && working[m.Replica])
		}
		if staying > (g.config.Voters()-1)/2 {
			next.Member(spare.Replica).Learner = true
			return pb.ConfChangeAddLearnerNode, spare.Replica
		}
	}
	if level != nil {
		next.Member(level.Replica).Learner = false
		return pb.ConfChangeAddNode, level.Replica
	}
	for _, node := range g.config.Want {
		p := g.n.peers.Find(node)
		if p != nil && p.View().Healthy && !g.members.any(func(m *member) bool { return m.peer == p && m.held() }) {
			replica := next.NextReplica
			next.NextReplica++
			learner := Member{
				Replica: replica, Node: node, Incarnation: p.Incarnation(), Learner: true,
			}
			next.Members = append(next.Members, learner)
			return pb.ConfChangeAddLearnerNode, replica
		}
	}
	return 0, 0
}

// proposeConfig proposes next, which is the current configuration after a change. The entry
// carries all of it, with the Index of its predecessor.
func (l *leader) proposeConfig(next Config, change *pb.ConfChangeV2, done func(error)) {
	next.Terms = nil
	change.Context, l.swap.levelAt = next.Append(nil), 0
	if err := l.g.loadRaft().ProposeConfChange(change); err != nil {
		done(&NotLeaderError{})
		return
	}
	l.g.proposals.addProposed(done)
	l.lastConfig = l.last
}

func (g *group) applyConfig(entry *pb.Entry) {
	next, change, err := membership.FromEntry(entry)
	if err != nil {
		panic(err) // the log and the link have vouched for these bytes
	}
	if next.Index != g.config.Index {
		return // a copied file or a rescue has brought a later configuration
	}
	next.Index = entry.GetIndex()
	if lead := g.lead; lead != nil {
		for _, m := range g.members {
			if next.Member(m.Replica) == nil && m.peer != nil && !m.lost() {
				lead.evicted = append(lead.evicted[max(0, len(lead.evicted)+1-maxEvicted):], m)
			}
		}
	}
	g.setConfig(next)
	g.raft.ApplyConfChange(change)
	g.file.SaveRecord()
	g.n.files.Aside.PurgeReplaced(g.id, &g.config)
	g.sched.wake()
	if next.Deleted {
		g.doubt()
	}
	if g.lead == nil {
		return
	}
	g.lead.probing = true
	if g.lead.checks.pending() {
		// Raft would go on waiting for the answer of a voter that has been removed.
		g.lead.askCheck()
	}
	if next.Deleted {
		g.lead.endProposer()
	} else if g.lead.proposer != nil {
		g.lead.proposer.settings.Store(new(next.Settings))
		g.lead.updateAdmission()
	}
	for _, events := range g.n.events {
		if events.Config != nil {
			events.Config(g.status())
		}
	}
}

// evict tells a replica that it has been removed, if it has, and reports whether it did. That
// waits until the configuration is durable, or a power loss could leave us needing its vote.
func (g *group) evict(p *peers.Peer, replica uint64) bool {
	if !g.config.Removed(replica) || g.log.DurableCommit() < g.config.Index {
		return false
	}
	news := wire.Removed{Replaced: g.config.Replaced(replica), Lineage: g.config.Lineage()}
	p.Send(wire.Item{Group: g.id, From: g.replica, To: replica, Body: news})
	return true
}

// notifyEvicted is called once the remaining replicas know the configuration, so that they no
// longer count on the removed ones. It reports whether any has yet to confirm.
func (l *leader) notifyEvicted() (waiting bool) {
	for _, m := range l.evicted {
		if m.reachable() {
			l.g.evict(m.peer, m.Replica)
			waiting = true
		}
	}
	return waiting
}

func (l *leader) forgetEvicted(replica uint64) {
	l.evicted = slices.DeleteFunc(l.evicted, func(m member) bool { return m.Replica == replica })
}

// amend commits a change to anything but the members. done is called once it is applied here.
func (l *leader) amend(change func(*Config), done func(error)) {
	g := l.g
	if g.config.Deleted {
		done(ErrDeleted)
		return
	}
	next := g.config.Clone()
	if change(&next); next.Deleted {
		l.stopProposing()
		l.deleting = true
	}
	index := l.last + 1
	l.proposeConfig(next, singleChange(pb.ConfChangeUpdateNode, 0), func(err error) {
		if err != nil || g.lead == nil {
			l.deleting = l.deleting && l.lastConfig >= index // unless Raft has not taken it
			done(err)
			return
		}
		g.requests.await(needLead, index, func(err error) {
			if err != nil && g.lead != nil {
				g.lead.endProposer() // it must not go on under the old settings
			}
			done(nil)
		})
	})
}
