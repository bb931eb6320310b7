package sim

import (
	"strings"
	"testing"
	"time"
)

// The answers to an earlier read's check are late. They must not vouch for a later read.
func TestLateAnswersConfirmNoLaterRead(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.read(s.a), nil)
		s.link(s.b, s.a).clogged, s.link(s.c, s.a).cut = true, true
		s.begin(s.a, s.db, call{})
		s.run(20 * time.Millisecond)
		s.a.paused = true
		late := s.link(s.b, s.a).held
		s.link(s.b, s.a).held = nil
		s.cut(s.a, s.nodes...)
		s.writeAtOneOf(s.b, s.c)
		read := s.begin(s.a, s.db, call{})
		s.a.resume()
		s.run(5 * time.Millisecond)
		for _, frame := range late {
			s.transmit(s.b, s.a, frame)
		}
		s.check(s.finish(read) != nil, "a deposed leader answered")
	})
}

// containing picks the frames that have any of the words.
func containing(words ...string) func(frame string) bool {
	return func(frame string) bool {
		for _, word := range words {
			if strings.Contains(frame, word) {
				return true
			}
		}
		return false
	}
}

// c learns of b's term from a refusal, and is asked for its vote in that term only later.
func TestVoteInAKnownTermIsSaved(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		term, toC := s.status(s.a).Term, s.link(s.b, s.c)
		s.link(s.a, s.b).watch = func(frame string) {
			if strings.Contains(frame, "MsgTimeoutNow") {
				s.link(s.a, s.b).watch, toC.clogged = nil, true
				s.cut(s.a, s.nodes...)
			}
		}
		s.insist("b does not campaign", func() { s.transfer(s.a, s.b) },
			func() bool { return s.status(s.b).Term > term })
		s.run(30 * time.Millisecond)
		request := toC.held
		toC.held, toC.clogged = nil, false
		s.link(s.b, s.c).drops = containing("MsgPreVote{", "MsgVote{")
		s.link(s.c, s.b).drops = containing("MsgVote")
		s.resetLink(s.c, s.a)
		s.until("c to learn the term", func() bool { return s.status(s.c).Term > term })
		s.link(s.c, s.b).cut = true
		s.run(30 * time.Millisecond)
		toC.drops = nil
		for _, frame := range request {
			s.transmit(s.b, s.c, frame)
		}
		s.run(30 * time.Millisecond)
		s.link(s.c, s.b).drops = nil
		s.c.crash(true)
		vote := s.c.syncedStream(s.db).State().Vote
		s.check(vote == s.status(s.b).Replica, "c has forgotten its vote")
	})
}

// a sleeps while d joins, votes and is removed again. It wakes with its offer to d still open.
func TestDeposedLeaderRevivesNoReplica(t *testing.T) {
	perform(t, func(s *scene) {
		s.link(s.a, s.d).drops = containing("Offer")
		s.move(s.a, s.nodes...)
		s.until("d to be named", func() bool { return len(s.status(s.b).Config.Members) == 4 })
		s.run(100 * time.Millisecond)
		s.a.paused = true
		s.cut(s.a, s.nodes...)
		s.writeAtOneOf(s.b, s.c)
		s.until("d to vote", func() bool { return s.voters(s.d) == 4 })
		s.insist("d does not leave", func() { s.place(s.db, []*node{s.a, s.b, s.c}) },
			func() bool { return s.voters(s.d) == 0 })
		s.link(s.a, s.d).drops = containing("MsgApp", "MsgHeartbeat")
		s.link(s.a, s.b).cut, s.link(s.a, s.c).cut = true, true
		s.mend(s.a, s.d)
		s.a.resume()
		revived := s.runUntil(5*time.Second, func() bool { return s.voters(s.d) > 0 })
		s.check(!revived, "a removed replica came back")
		s.link(s.a, s.d).drops = nil
	})
}
