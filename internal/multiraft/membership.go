package multiraft

import (
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/roster"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// maxEvicted bounds the removed replicas that a leader keeps telling so.
const maxEvicted = 4

func (g *group) wants(node string) bool { return slices.Contains(g.config.Want, node) }

func (g *group) surplus() bool { return g.config.Voters() > len(g.config.Want) }

// lost reports whether a voter is known to be gone for good.
func (m *member) lost() bool {
	return m.peer != nil && (m.peer.witnessed.Incarnation > m.Incarnation || m.absent && !m.Learner)
}

// settled reports whether the group has the members that it wants, and none is lost.
func (g *group) settled() bool {
	return g.config.Placed() &&
		!slices.ContainsFunc(g.members, func(m member) bool { return m.lost() })
}

// reconcile takes the next step from the members that a group has to those that it wants, and
// reports whether it should be asked again soon. A move adds a learner, promotes it once it is
// level, demotes the old voter, and only then removes it. A lost member is no use to anyone, and
// goes first.
//
// The demotion is what lets the old replica go. Until the others know that it has committed they
// count on that vote, and if only the leader knew, its failure would leave them without a quorum.
// The removal's entry carries that news, so a majority has it on disk once the removal commits.
func (e *Engine) reconcile(g *group) bool {
	if g.config.Deleted || !g.hasQuorum((*member).reachable) || g.settled() {
		return false
	}
	if !g.established() || g.applied < g.lead.lastConfig || g.lead.transferring {
		return true
	}
	next := g.config.Clone()
	kind, replica := e.nextChange(g, &next)
	if replica == 0 {
		return false
	}
	if kind == pb.ConfChangeRemoveNode {
		next.Members = slices.DeleteFunc(next.Members,
			func(m Member) bool { return m.Replica == replica })
	}
	e.proposeConfig(g, next, kind, replica, func(error) {})
	return true
}

// nextChange picks a change and, unless it is a removal, makes it in next.
func (e *Engine) nextChange(g *group, next *Config) (pb.ConfChangeType, uint64) {
	var level, spare *member
	for i := range g.members {
		if m := &g.members[i]; m.lost() || m.Learner && !g.wants(m.Node) {
			return pb.ConfChangeRemoveNode, m.Replica
		}
	}
	working := map[uint64]bool{g.replica: true}
	g.eachFollower(func(m *member, progress tracker.Progress) {
		working[m.Replica] = m.reachable() && !m.absent && !m.damaged && progress.Match > 0 &&
			progress.Match+1 >= g.firstInMemory()
		if m.Learner && working[m.Replica] {
			level = m
		}
		if !m.Learner && !g.wants(m.Node) && (spare == nil || !working[m.Replica]) {
			spare = m
		}
	})
	if spare != nil && g.surplus() {
		staying := 0
		for _, m := range g.members {
			staying += int(bit(!m.Learner && m.Replica != spare.Replica && working[m.Replica]))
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
		if p := e.peers.byName[node]; p != nil && p.view.healthy && next.MemberAt(node) == nil {
			replica := next.NextReplica
			next.NextReplica++
			learner := Member{
				Replica: replica, Node: node, Incarnation: p.witnessed.Incarnation, Learner: true,
			}
			next.Members = append(next.Members, learner)
			return pb.ConfChangeAddLearnerNode, replica
		}
	}
	return 0, 0
}

// proposeConfig proposes next, which is the current configuration changed as kind says. The entry
// carries all of it, with the Index of its predecessor.
func (e *Engine) proposeConfig(
	g *group, next Config, kind pb.ConfChangeType, replica uint64, done func(error),
) {
	err := g.raft.ProposeConfChange(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: &replica}},
		Context: next.Append(nil),
	})
	if err != nil {
		done(&NotLeaderError{})
		return
	}
	e.awaitEntry(g, done)
	g.lead.lastConfig = g.lead.last
}

func (e *Engine) applyConfig(g *group, entry *pb.Entry) {
	var change pb.ConfChangeV2
	err := proto.Unmarshal(entry.Data, &change)
	d := codec.NewDecoder(change.Context)
	next := roster.Decode(&d)
	if err := cmp.Or(err, d.Err()); err != nil {
		panic(fmt.Sprintf("configuration in entry %d: %v", entry.GetIndex(), err))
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
	e.setConfig(g, next)
	g.raft.ApplyConfChange(&change)
	e.saveBase(g, g.log.Base().Index)
	e.wake(g)
	if next.Deleted {
		e.doubt(g)
	}
	if g.lead == nil {
		return
	}
	g.lead.prodded = true
	if g.lead.confirmed < g.lead.asked {
		e.checkQuorum(g) // Raft would go on waiting for the answer of a voter that has been removed
	}
	if next.Deleted {
		e.endTenure(g)
	} else if g.lead.tenure != nil {
		g.lead.tenure.settings.Store(new(next.Settings))
		e.updateAdmission(g)
	}
	for _, events := range e.events {
		if events.Config != nil {
			events.Config(e.status(g))
		}
	}
}

// evict tells a replica that it has been removed, if it has, and reports whether it did. That
// waits until the configuration is durable, or a power loss could leave us needing its vote.
func (e *Engine) evict(g *group, p *peer, replica uint64) bool {
	if !g.config.Removed(replica) || g.durableCommit < g.config.Index {
		return false
	}
	p.send(wire.Item{Group: g.id, From: g.replica, To: replica, Body: wire.Removed{}})
	return true
}

// notifyEvicted is called once the remaining replicas know the configuration, so that they no
// longer count on the removed ones. It reports whether any has yet to confirm.
func (e *Engine) notifyEvicted(g *group) (waiting bool) {
	for _, m := range g.lead.evicted {
		if m.reachable() {
			e.evict(g, m.peer, m.Replica)
			waiting = true
		}
	}
	return waiting
}

func (lead *leadership) forgetEvicted(replica uint64) {
	lead.evicted = slices.DeleteFunc(lead.evicted,
		func(m member) bool { return m.Replica == replica })
}

// amend commits a change to anything but the members. done is called once it is applied here.
func (e *Engine) amend(id uint64, change func(*Config), done func(error)) {
	e.await(id, needConfig, 0, func(g *group, err error) {
		if err != nil {
			done(err)
			return
		}
		if g.config.Deleted {
			done(ErrDeleted)
			return
		}
		next := g.config.Clone()
		change(&next)
		index := g.lead.last + 1
		e.proposeConfig(g, next, pb.ConfChangeUpdateNode, 0, func(err error) {
			if err != nil || g.lead == nil {
				done(err)
				return
			}
			e.await(id, needLead, index, func(g *group, err error) {
				if g := e.groups[id]; err != nil && g != nil && g.lead != nil {
					e.endTenure(g) // it must not go on under the old settings
				}
				done(nil)
			})
		})
	})
}

// Place commits where a group's replicas should be. Its leaders then move them there.
func (e *Engine) Place(group uint64, nodes []string, done func(error)) {
	want := slices.Compact(slices.Sorted(slices.Values(nodes)))
	if len(want) == 0 {
		done(fmt.Errorf("%w: a group needs a node", ErrNotApplied))
		return
	}
	e.amend(group, func(c *Config) { c.Want = want }, done)
}

// Configure commits a change to a group's settings.
func (e *Engine) Configure(group uint64, change func(*Settings), done func(error)) {
	e.amend(group, func(c *Config) { change(&c.Settings) }, done)
}

// Tombstone commits that a group is deleted. No replica grants a tenure after that.
func (e *Engine) Tombstone(group uint64, done func(error)) {
	e.amend(group, func(c *Config) { c.Deleted = true }, func(err error) {
		if err == ErrDeleted {
			err = nil
		}
		done(err)
	})
}

// Confirm returns a group's configuration, linearizably.
func (e *Engine) Confirm(id uint64, done func(Config, error)) {
	e.awaitCurrent(id, needLead, func(g *group, err error) {
		if err != nil {
			done(Config{}, err)
			return
		}
		config := g.config
		if g.durableCommit >= config.Index {
			done(config, nil)
			return
		}
		// The caller may destroy a replica on the strength of it: see evict.
		e.saveState(g)
		e.whenSynced(func() { done(config, nil) })
	})
}
