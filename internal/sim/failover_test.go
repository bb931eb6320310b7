package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// rush has a node write and read for a while, and returns what that sent to another.
func (s *scene) rush(leader, follower *node, length time.Duration) (bytes int) {
	before := s.link(leader, follower).bytes
	for end := s.now + length; s.now < end && s.err == nil; s.run(20 * time.Millisecond) {
		s.expect(s.write(leader), nil)
		s.expect(s.read(leader), nil)
	}
	return s.link(leader, follower).bytes - before
}

func (s *scene) followerLeads() bool { return s.status(s.b).Leading || s.status(s.c).Leading }

func TestLeaderWithAHungDiskHandsOver(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.stalled = true
		for end := s.now + 900*time.Millisecond; s.now < end; s.run(20 * time.Millisecond) {
			if s.status(s.a).Leading {
				s.begin(s.a, s.db, call{write: true})
			}
		}
		b, c := s.b.process.engine.Stats(), s.c.process.engine.Stats()
		s.check(b.Handovers+c.Handovers == 1 && b.Elections+c.Elections == 0, "no handover")
		s.a.stalled = false
	})
}

func TestStalledFollowerIsSparedUntilItIsNeeded(t *testing.T) {
	perform(t, func(s *scene) {
		s.writeSize = 1000
		usual := s.rush(s.a, s.b, time.Second)
		s.b.stalled = true
		s.rush(s.a, s.b, 1500*time.Millisecond)
		s.check(s.rush(s.a, s.b, time.Second) < usual/2, "it is still sent entries")
		s.run(time.Second)
		s.check(s.a.process.engine.Stats().Awake == 0, "it keeps its leader awake")
		s.c.crash(true)
		s.b.stalled = false
		s.writeAtOneOf(s.a)
	})
}

func TestNewLeaderDoesNotRepeatEntriesThatWaitForASync(t *testing.T) {
	perform(t, func(s *scene) {
		s.transfer(s.a, s.b)
		s.c.stalled = true
		s.until("the handover", func() bool { return s.status(s.b).Leading })
		// A write of more pieces than b keeps in memory would have c recover, once and rightly.
		s.expect(s.finish(s.begin(s.b, s.db, call{write: true, size: 500})), nil)
		toA, toC := s.link(s.b, s.a).bytes, s.link(s.b, s.c).bytes
		for range 50 {
			s.expect(s.read(s.b), nil)
		}
		toA, toC = s.link(s.b, s.a).bytes-toA, s.link(s.b, s.c).bytes-toC
		s.check(toC < 2*toA, "each read sent it the entries again")
		s.c.stalled = false
	})
}

func TestHandoverIsNotCountedAsAnElection(t *testing.T) {
	perform(t, func(s *scene) {
		s.transfer(s.a, s.b)
		s.until("the handover", func() bool { return s.status(s.b).Leading })
		stats := s.b.process.engine.Stats()
		s.check(stats.Handovers == 1 && stats.Elections == 0, "the handover was miscounted")
	})
}

func TestQuietGroupLeavesAStalledLeaderThatIsQuickToAnswer(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.d, s.a)
		other.hurt = true
		s.awaitSilence()
		s.run(5 * time.Second)
		s.a.stalled = true
		s.begin(s.a, other, call{write: true})
		for range 100 {
			// The followers hear each other a little later than they hear the leader.
			s.link(s.b, s.c).busyUntil = s.now + 30*time.Millisecond
			s.link(s.c, s.b).busyUntil = s.now + 30*time.Millisecond
			s.run(15 * time.Millisecond)
		}
		s.check(s.followerLeads(), "the stalled node still leads")
		s.a.stalled = false
	})
}

func TestBusyLeaderGoesAroundACutLinkOnce(t *testing.T) {
	perform(t, func(s *scene) {
		s.run(3 * time.Second)
		term := s.status(s.a).Term
		s.cut(s.a, s.b)
		for end := s.now + 8*time.Second; s.now < end && s.err == nil; {
			s.writeAtOneOf(s.a, s.c)
			s.run(50 * time.Millisecond)
		}
		s.check(s.status(s.c).Leading && s.status(s.c).Term == term+1, "c did not take over, once")
		s.mend(s.a, s.b)
	})
}

func TestQuietGroupSleepsThroughACutLink(t *testing.T) {
	perform(t, func(s *scene) {
		s.run(6 * time.Second)
		s.cut(s.a, s.b)
		s.run(2 * time.Second)
		stats := s.b.process.engine.Stats()
		s.check(stats.Awake+stats.Backlog == 0 && s.status(s.a).Leading, "b keeps campaigning")
		s.a.crash(true)
		s.until("an election", s.followerLeads)
		s.mend(s.a, s.b)
	})
}

func TestFollowerWithAFullLogIsSpared(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Tail = 1000 // so that the leader has the entries to send again
		s.fileSize = 1000    // so that no one write puts b far behind, or fills a's log too
		s.restart(s.a)
		s.writeAtOneOf(s.a, s.b, s.c)
		s.makeLeader(s.a)
		s.until("b to be level", func() bool {
			return s.status(s.b).Applied == s.status(s.a).Applied
		})
		s.b.trap = failWritesToFiles
		for s.status(s.b).Applied+10 >= s.status(s.a).Applied && s.err == nil {
			s.rush(s.a, s.b, time.Millisecond)
		}
		sent := 0
		s.link(s.a, s.b).watch = func(frame string) { sent += strings.Count(frame, "MsgApp{") }
		s.rush(s.a, s.b, 3*time.Second)
		s.check(sent < 22, "the leader keeps sending what is dropped")
		s.b.trap = nil
	})
}

func TestAnyReplicaOfAQuietGroupCampaignsAtOnceForARequest(t *testing.T) {
	for _, asked := range []int{1, 2} {
		perform(t, func(s *scene) {
			s.run(6 * time.Second)
			s.cut(s.a, s.nodes[asked]) // so that the other has no reason to wake
			s.run(2 * time.Second)
			began := s.now
			s.finish(s.begin(s.nodes[asked], s.db, call{}))
			s.check(s.now-began < 50*time.Millisecond, "it waited for a replica that was asleep")
			s.mend(s.a, s.nodes[asked])
		})
	}
}

func TestSurvivorsOfASilentLeaderElectAtTheFirstTry(t *testing.T) {
	perform(t, func(s *scene) {
		s.rush(s.a, s.b, time.Second)
		turnedDown := false
		watch := func(frame string) { turnedDown = turnedDown || strings.Contains(frame, "led{") }
		s.link(s.b, s.c).watch, s.link(s.c, s.b).watch = watch, watch
		s.cut(s.a, s.b, s.c)
		s.until("an election", s.followerLeads)
		s.check(!turnedDown, "the first to notice was turned down")
		s.mend(s.a, s.b, s.c)
	})
}

func TestSlowRoundsAreNotTakenForASlowDisk(t *testing.T) {
	perform(t, func(s *scene) {
		for range 20 {
			s.begin(s.a, s.db, call{write: true})
			s.a.process.roundAt = s.now // so that nothing starts a round before the next one here
			s.run(140 * time.Millisecond)
			s.a.process.roundAt = 0
			s.a.process.round()
		}
		s.check(!s.a.process.engine.Stats().DiskSlow, "the disk got the blame")
	})
}

func TestDisksThatStallTogetherMoveNoLeader(t *testing.T) {
	for _, length := range []time.Duration{800, 1100, 2000, 5000} {
		perform(t, func(s *scene) {
			term := s.status(s.a).Term
			post := func(length time.Duration) {
				for end := s.now + length; s.now < end && s.err == nil; {
					s.begin(s.a, s.db, call{write: true, size: 1})
					s.run(20 * time.Millisecond)
				}
			}
			for _, n := range []*node{s.a, s.b, s.c} {
				s.after(s.around(20*time.Millisecond), func() {
					n.stalled = true
					s.after(length*time.Millisecond+s.around(50*time.Millisecond),
						func() { n.stalled = false })
				})
			}
			post(length*time.Millisecond + 3*time.Second)
			s.check(s.status(s.a).Term == term, "the leader changed")
			s.expect(s.write(s.a), nil)
		})
	}
}

func TestLeaderWhoseLogStaysFullHandsOver(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.trap = failWritesToFiles
		for range 400 {
			s.writeAtOneOf(s.a, s.b, s.c)
		}
		s.check(!s.status(s.a).Leading, "a's log did not fill")
		s.a.trap = nil
	})
}

func failWritesToFiles(op disk.Op, name string) error {
	if op == disk.OpWrite && strings.HasPrefix(name, "db/") {
		return syscall.ENOSPC
	}
	return nil
}

func TestSurvivorThatWasTurnedDownDoesNotTieWithTheOther(t *testing.T) {
	for _, first := range []int{1, 2} {
		perform(t, func(s *scene) {
			s.rush(s.a, s.b, time.Second)
			term := s.status(s.a).Term
			s.cut(s.a, s.b, s.c)
			s.latency = 10 * time.Millisecond
			s.resetLink(s.nodes[first], s.a)
			s.run(15 * time.Millisecond)
			s.resetLink(s.nodes[3-first], s.a)
			s.until("an election", s.followerLeads)
			s.check(max(s.status(s.b).Term, s.status(s.c).Term) == term+1, "the vote was split")
			s.mend(s.a, s.b, s.c)
		})
	}
}

func TestPreVotesThatCrossSplitNoVote(t *testing.T) {
	perform(t, func(s *scene) {
		s.rush(s.a, s.b, time.Second)
		term := s.status(s.a).Term
		s.link(s.b, s.c).clogged, s.link(s.c, s.b).clogged = true, true
		s.a.crash(false)
		s.run(200 * time.Millisecond) // both have had their turn
		s.mend(s.b, s.c)
		s.until("an election", s.followerLeads)
		s.check(max(s.status(s.b).Term, s.status(s.c).Term) == term+1, "the vote was split")
	})
}

func TestSlowSyncsDoNotStartAnElectionOver(t *testing.T) {
	perform(t, func(s *scene) {
		s.rush(s.a, s.b, time.Second)
		term := s.status(s.a).Term
		s.b.slow, s.c.slow = true, true
		s.a.crash(false)
		s.until("an election", s.followerLeads)
		s.check(max(s.status(s.b).Term, s.status(s.c).Term) == term+1, "a vote was thrown away")
		s.b.slow, s.c.slow = false, false
	})
}

// Each of c's campaigns brings two heartbeats from a, one by way of b. The second starts the next.
func TestFollowerOfTwoStalledNodesDoesNotSpin(t *testing.T) {
	perform(t, func(s *scene) {
		s.latency = 100 * time.Microsecond
		link, asked := s.link(s.a, s.c), 0
		link.drops = func(frame string) bool { return strings.Contains(frame, "MsgTimeoutNow") }
		s.a.stalled, s.b.stalled = true, true
		s.begin(s.a, s.db, call{write: true, size: 1})
		s.run(1500 * time.Millisecond)
		s.link(s.c, s.a).watch = func(frame string) { asked += strings.Count(frame, "MsgPreVote{") }
		for range 20 {
			s.run(50 * time.Millisecond)
			s.check(asked <= 7, "c campaigns as fast as it is answered")
			asked = 0
		}
		s.a.stalled, s.b.stalled, link.drops = false, false, nil
	})
}

// Failing a spill, only the rest of a unit can free a log that is full of its beginning. So that
// log is not spared.
func TestFollowerWhoseLogIsFullOfOneUnitGetsTheRest(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log *= 8
		s.restart(s.a, s.c)
		s.limits.Log /= 8
		s.writeAtOneOf(s.a, s.c, s.b)
		s.restUnder(s.a)
		s.b.trap = failSpills
		s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: 2 * int(s.limits.Log)})), nil)
		applied := s.status(s.a).Applied
		s.until("b's log to fill", func() bool {
			return s.b.process.engine.Stats().LogBytes > s.limits.Log
		})
		s.b.crash(false)
		s.b.trap = failSpills
		s.b.boot()
		s.until("b to catch up", func() bool { return s.status(s.b).Applied >= applied })
	})
}

// When no node's checkpoints keep up, writes are refused while the followers can still take what
// was accepted, and leaders stay where they are.
func TestLogsThatAllFillOnlyRefuseWrites(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log = 2 << 20
		nodes := []*node{s.a, s.b, s.c}
		s.restart(nodes...)
		s.writeAtOneOf(nodes...)
		s.run(time.Second)
		leader := s.node(s.status(s.a).Leader)
		term := s.status(leader).Term
		for _, n := range nodes {
			n.trap = failWritesToFiles
		}
		for s.write(leader) == nil && s.err == nil {
			s.run(20 * time.Millisecond)
		}
		for range 50 {
			s.expect(s.write(leader), multiraft.ErrOverloaded)
			s.run(100 * time.Millisecond)
		}
		for _, n := range nodes {
			stats := n.process.engine.Stats()
			s.check(stats.LogBytes < stats.LogLimit-3*s.limits.Segment, n.name+"'s log is full")
			s.check(s.status(n).Term == term, "the group changed hands")
			n.trap = nil
		}
	})
}
